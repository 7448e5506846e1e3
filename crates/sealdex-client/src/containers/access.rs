//! Decides what a caller may do with a container, from the state of its members.
//!
//! | Request | Effect | Refused |
//! |---|---|---|
//! | Get a container's bytes or text | They are never edited | unless the caller may read every member (403), or once a member was deleted (404) |
//! | Change a container's labels | The same labels are added to and removed from every member | if a member would leave a hold (409) |
//! | Replace a container | Members that remain keep their IDs, own labels and deletions. Those that the file lacks are deleted, unless it is damaged | if a held member would change or vanish, and in an import if any is held, unless a backup records that the file has kept them. If a hold covers the container itself, as one on its labels does, an upload may only append to it (409) |
//! | Delete a container, or replace it with another kind of document | Deletes its members | while any member is held (409), or if that document is an empty file over an archive or a file with a warning, which may be a damaged copy (400) |
//! | Move a container with `add --sync` | Its members get its new ID, and keep their labels and deletions | while any member is held (409), or in a swap with another container (400) |
//! | Change a member's labels | Changes only that member | |
//! | Replace a member's content | | always (400) |
//! | Delete a member | Also deletes the container's bytes | while any member is held (409), or if those bytes are the only copy of an unreadable member that is not deleted with it (400) |
//!
//! Only a caller who may access every member can change a container, or delete a member while the
//! bytes exist. A deleted member stays deleted until its container is: while a replacement still
//! has it, nobody gets the [new bytes](super::content). Its ID, and digests of its bytes and labels, remain in the cluster and in
//! backups. `sealdex export` has the members and the container but no deletions, and omits the
//! container for a caller who may not get its bytes. An import stores only the members whose lines
//! it has, and reports each container that lacks some: to get those, upload the file.

use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use sealdex_transport::Lane;

use super::queries::{build_member_query, select_any, select_members};
use crate::cluster::run_concurrently;
use crate::read::TailLookup;
use crate::record::Record;
use crate::record::relation::{
    FamilyRole, IS_CONTAINER, IS_DELETED, IS_UNEXPANDED, Role, build_container_term,
};
use crate::{Client, Error, Restriction, Result, SearchRequest, StoredDocument};

const MAX_CONCURRENT_READS: usize = 64;

/// What a stored document is to a mailbox or an archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DocumentRole {
    /// Neither a container nor a member.
    Single,
    /// A container whose members are not all stored yet.
    Unexpanded,
    /// A container. Its bytes are deleted with the first of its members.
    Container { has_content: bool },
    /// A member of this container.
    Member { container_id: String },
    /// The record of a deletion, which only a scan returns.
    Deleted,
}

impl StoredDocument {
    /// Returns what this version is to a mailbox or an archive.
    pub fn get_role(&self) -> DocumentRole {
        let relation = self.record.get_relation().unwrap_or_default();
        match (relation.role, self.record.get_container_id()) {
            (role, _) if role.is_deleted() => DocumentRole::Deleted,
            (_, Some(id)) => DocumentRole::Member { container_id: id.to_owned() },
            _ if relation.get_stored_count().is_some() || self.record.awaits_expansion() => {
                DocumentRole::Unexpanded
            }
            (Role::Container { deleted_content_hash, .. }, _) => {
                DocumentRole::Container { has_content: deleted_content_hash.is_none() }
            }
            _ => DocumentRole::Single,
        }
    }

    /// Returns `None` unless this is a message whose attachments are documents, or one of those.
    pub fn get_family_role(&self) -> Option<FamilyRole> {
        self.record.get_relation()?.family_role
    }

    /// Whether this is a container whose attachments are members.
    pub fn expands_attachments(&self) -> bool {
        self.record.get_relation().is_some_and(|relation| relation.expands_attachments)
    }
}

/// Whether a caller who may read a document can get its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentAccess {
    /// Always the case unless the document is a container.
    Allowed,
    /// The bytes have a deleted member, so they are deleted or withheld.
    Deleted,
    /// No member was deleted, but the bytes have one that was never stored, such as the copy of a deleted
    /// document. An admin may store that anyway, and so gets them.
    Withheld,
    /// The caller may not read every member.
    Hidden,
    /// The members are being changed.
    Undecided,
}

impl ContentAccess {
    /// Returns the error for a request for the content of `id`.
    pub fn into_result(self, id: &str) -> Result<()> {
        match self {
            Self::Allowed => Ok(()),
            Self::Deleted | Self::Withheld => Err(Error::ContentDeleted { id: id.to_owned() }),
            Self::Hidden => Err(Error::HiddenMembers { id: id.to_owned() }),
            Self::Undecided => Err(Error::from_busy_container(id)),
        }
    }
}

impl Client {
    /// Decides whether a caller with `restriction`, which allows `document`, can get its content.
    pub async fn decide_content_access(
        &self,
        document: &StoredDocument,
        restriction: &Restriction,
    ) -> Result<ContentAccess> {
        let (id, relation) = (&document.id, document.record.get_relation().unwrap_or_default());
        if relation.role.get_deleted_content_hash().is_some() {
            return Ok(ContentAccess::Deleted);
        } else if document.record.is_content_withheld() {
            let is_withheld = restriction.is_empty()
                && self.count_matches(select_members(id, &[IS_DELETED]), None).await? == 0;
            return Ok(if is_withheld { ContentAccess::Withheld } else { ContentAccess::Deleted });
        } else if let Some(pending) = &relation.pending
            && self.may_lose_bytes(id, pending, None).await?
        {
            return Ok(ContentAccess::Undecided);
        } else if let Role::Container { member_count, .. } = relation.role
            && !self.has_withheld_all_contents()
            && self.count_matches(select_members(id, &[IS_DELETED]), None).await? > 0
            && self.count_matches(build_member_query(id), None).await? < member_count
        {
            return Ok(ContentAccess::Deleted);
        } else if restriction.is_empty() || !relation.role.keeps_members() {
            return Ok(ContentAccess::Allowed);
        }
        let allowed_count = match self.count_allowed_members(id, restriction).await {
            Err(Error::HiddenMembers { .. }) => return Ok(ContentAccess::Hidden),
            result => result?,
        };
        // The record of an unexpanded container has the words of the members that are not stored.
        let Role::Container { member_count, .. } = relation.role else {
            return Ok(ContentAccess::Allowed);
        };
        // The members are the same for as long as the container is.
        let current = self.get_document(id).await?.map(|current| current.compute_version_hash());
        Ok(if relation.pending.is_some() || current != Some(document.compute_version_hash()) {
            ContentAccess::Undecided
        } else if allowed_count == member_count {
            ContentAccess::Allowed
        } else {
            // An import has omitted members, which the bytes still have.
            ContentAccess::Hidden
        })
    }

    /// Whether `document` is a container that a hold on one of its members keeps from being moved or deleted.
    pub async fn has_held_member(&self, document: &StoredDocument) -> Result<bool> {
        if !document.record.get_role().keeps_members() {
            return Ok(false);
        }
        let (restriction, holds) =
            (Restriction::default(), self.0.holds.load_table(&self.0.cluster)?);
        match self
            .check_member_replacements(&document.id, (&restriction, &holds), |_| Ok(None))
            .await
        {
            Err(Error::HeldMember { .. }) => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Returns the query for the files that match `files`, and for the members of those.
    pub async fn include_members(&self, files: Query) -> Result<Query> {
        let containers = Query::all([files.clone(), select_any(&[IS_CONTAINER, IS_UNEXPANDED])]);
        let ids = self.list_matching_ids(containers).await?;
        let members = ids.iter().map(|id| Query::Term(build_container_term(id)));
        Ok(Query::any([files].into_iter().chain(members)))
    }

    /// Returns the number of members of `id`, and fails unless `restriction` allows them all.
    pub(super) async fn count_allowed_members(
        &self,
        id: &str,
        restriction: &Restriction,
    ) -> Result<u64> {
        let member_count = self.count_matches(build_member_query(id), None).await?;
        match restriction.is_empty()
            || self.count_allowed_matches(build_member_query(id), restriction, None).await?
                == member_count
        {
            true => Ok(member_count),
            false => Err(Error::HiddenMembers { id: id.to_owned() }),
        }
    }

    /// Returns the matches of a `query` that no reindexing affects.
    pub(super) async fn list_matching_ids(&self, query: Query) -> Result<Vec<String>> {
        self.search(build_request(query, &Restriction::default())).await?.collect_ids().await
    }

    /// Returns those records of `hashes` that have any of `terms`, as of the last read barrier.
    /// Servers see no read of another record, if the resident index can test the terms.
    pub(crate) async fn read_marked_records(
        &self,
        hashes: &[DocumentHash],
        terms: &[&str],
    ) -> Result<Vec<Record>> {
        let cluster = &self.0.cluster;
        let query = select_any(terms);
        let read_records = || async {
            let TailLookup { catalog, records, sealed, .. } =
                self.search_cached_tail(hashes).await?;
            let mut live = catalog.find_live_documents(cluster, sealed).await?;
            let marks = self.load_marks(&catalog).await;
            live.retain(|_, (run, ordinal)| marks.may_have_term(run, *ordinal, terms));
            let reads = live
                .into_values()
                .map(|(run, ordinal)| run.read_record(cluster, ordinal, Lane::Bulk));
            let mut all = run_concurrently(MAX_CONCURRENT_READS, reads.collect()).await?;
            all.extend(records.into_iter().map(|(_, record)| record));
            all.retain(|record| record.get_relation().is_some() && record.matches(&query));
            Ok(all)
        };
        self.0.snapshots.retry_read(read_records).await
    }
}

pub(super) fn build_request(query: Query, restriction: &Restriction) -> SearchRequest {
    SearchRequest {
        query: Some(query),
        restriction: restriction.clone(),
        allow_outdated: true,
        ..SearchRequest::default()
    }
}
