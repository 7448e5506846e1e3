//! Stores the members of a container's file. The caller splits the file, because the parsers are
//! not part of this library.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use sealdex_protocol::limits::{MAX_KEYWORD_BYTES, MAX_MATCH_BATCH_BYTES};
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Grammar;
use sealdex_text::{ExtractedText, UNVERIFIED_PREFIX, normalize_keyword};

use super::change::ContainerChange;
use super::damaged_items::{DamagedItems, PriorVersion};
use super::queries::{build_member_query, hash_member_key, list_member_ids, select_members};
use super::refusals::{
    DELETED_ATTACHMENT_WARNING, DELETED_VERSION_WARNING, build_refusal_key, is_refusal,
};
use super::replacement::create_deletion;
use crate::cluster::run_blocking;
use crate::document::{FOLDER_PREFIX, hash_content};
use crate::holds::HoldTable;
use crate::indexer::check_build_memory;
use crate::record::Record;
use crate::record::relation::{
    FamilyRole, IS_DELETED, IS_UNREAD, PendingChange, Relation, Role, WAS_UNREAD,
};
use crate::update::{Records, Uploaded};
use crate::{
    Body, BodyKind, Client, Document, Error, QUARANTINE_LABEL, Restriction, Result, StoredDocument,
    build_unverified_label,
};

/// The number of members whose [`SplitMember::body`] is awaited at once.
pub const MAX_CONCURRENT_MEMBERS: usize = 8;

/// One member of a file.
pub struct SplitMember<F> {
    /// Identifies the member in every version of the file.
    pub key: String,
    /// The keys whose labels or deletion it takes if it is new: that of an earlier copy in the file, and
    /// for an attachment those of its message.
    pub original_keys: Vec<String>,
    /// Set for a message whose attachments are members, and for those.
    pub family_role: Option<FamilyRole>,
    /// The values of its labels `folder:`, if it is new.
    pub folders: Vec<String>,
    /// Whether its sender may have chosen `folders`, which then grant no access.
    pub has_unverified_folders: bool,
    /// The SHA-256 of its bytes.
    pub content_hash: [u8; 32],
    /// Whether some of its bytes could not be read from the file.
    pub is_unread: bool,
    /// Whether an equal file or member was deleted. See [`Body::apply_copy_rules`].
    pub is_copy_of_deleted: bool,
    /// Whether that holds for an attachment that remains in it.
    pub has_deleted_attachment: bool,
    /// The labels that it gets besides the container's, if it is new.
    pub inherited_labels: Vec<String>,
    /// Gives its [`Body::File`]. It is awaited only if the member has to be stored.
    pub body: F,
}

/// A member that has to be stored.
struct ChangedMember<F> {
    /// The value of [`ContainerSplit::seen_count`] after it.
    seen_count: u64,
    id: String,
    member: SplitMember<F>,
    /// Set if an empty member with this warning stands for it.
    refusal: Option<&'static str>,
}

/// The split of one version of a container. Its methods fail with [`Error::Superseded`] if another
/// client has finished it, or the container has changed.
pub struct ContainerSplit {
    change: ContainerChange,
    document: StoredDocument,
    /// The container with only its labels, walls and holds.
    template: Arc<Record>,
    /// The members that existed at the start, and that the file has not had so far.
    unseen_ids: HashSet<String>,
    deleted_ids: HashSet<String>,
    damaged_items: DamagedItems,
    /// The number of members of the file so far, and of those among them that are deleted.
    seen_count: u64,
    deleted_count: u64,
}

/// Members that are encoded, but not committed yet.
#[derive(Default)]
struct MemberBatch {
    records: HashMap<DocumentHash, Record>,
    streamed: Vec<Uploaded>,
    byte_count: usize,
}

impl<F> SplitMember<F> {
    /// Makes this the empty member that stands for it.
    fn convert_to_refusal(&mut self) {
        self.key = build_refusal_key(&self.key);
        (self.content_hash, self.is_unread) = (hash_content(&[]), false);
        self.original_keys.clear();
    }
}

impl Client {
    /// Applies the pending change of the container `id` as far as that needs no parser, and returns
    /// the split that remains. If `id` is a container of an earlier release, its members inherit its
    /// holds, and those of `denied_keywords` that cover it.
    pub async fn open_split(
        &self,
        id: &str,
        denied_keywords: Vec<(String, Grammar)>,
    ) -> Result<Option<ContainerSplit>> {
        if self.get_document(id).await?.is_some_and(|stored| stored.record.awaits_expansion()) {
            self.begin_expansion(id, denied_keywords).await?;
        }
        let Some(change) = self.apply_pending_change(id).await? else { return Ok(None) };
        let document = self.get_document(id).await?.ok_or(Error::Superseded)?;
        let relation = document.record.get_relation().unwrap_or_default();
        if relation.pending.as_ref().is_none_or(|pending| pending.id != change.pending.id) {
            return Err(Error::Superseded);
        }
        let relation = Relation { role: Role::NEW_CONTAINER, ..relation };
        let list_ids =
            async |query| Ok::<_, Error>(HashSet::from_iter(self.list_matching_ids(query).await?));
        let unseen_ids = list_ids(build_member_query(id)).await?;
        let deleted_ids = list_ids(select_members(id, &[IS_DELETED])).await?;
        let unread_ids = match unseen_ids.is_empty() && deleted_ids.is_empty() {
            true => Vec::new(),
            false => self.list_matching_ids(select_members(id, &[IS_UNREAD, WAS_UNREAD])).await?,
        };
        Ok(Some(ContainerSplit {
            template: Arc::new(document.record.replace_relation(Some(relation))),
            unseen_ids,
            damaged_items: DamagedItems::new(unread_ids, &deleted_ids),
            deleted_ids,
            seen_count: 0,
            deleted_count: 0,
            change,
            document,
        }))
    }

    /// Fails if a hold covers a member of the container `id` that a new file would remove or change.
    /// `content_hashes` has the SHA-256 for the key of each member of that file. An unread member
    /// survives only if the file `is_extension` of the stored one, because its bytes are unknown.
    pub async fn check_surviving_members(
        &self,
        id: &str,
        content_hashes: Vec<(String, [u8; 32])>,
        is_extension: bool,
        restriction: &Restriction,
    ) -> Result<()> {
        let content_hashes =
            HashMap::from_iter(content_hashes.into_iter().flat_map(|(key, content_hash)| {
                list_member_ids(id, &key)
                    .map(move |member_id| (hash_member_key(&member_id), content_hash))
            }));
        // The error of a hold must not depend on members that the caller may not see.
        self.count_allowed_members(id, restriction).await?;
        let holds = self.0.holds.load_table(&self.0.cluster)?;
        let keep_if_equal = |old: &Record| {
            let content_hash = content_hashes.get(&hash_member_key(&old.get_id())).copied();
            let is_unread = matches!(old.get_role(), Role::Member { is_unread: true, .. });
            let is_equal = content_hash == old.get_content_hash() && (is_extension || !is_unread);
            Ok((is_equal || is_refusal(old)).then(|| old.clone()))
        };
        self.check_member_replacements(id, (restriction, &holds), keep_if_equal).await
    }
}

impl ContainerSplit {
    /// Returns the container, whose content is the file to split.
    pub fn get_document(&self) -> &StoredDocument {
        &self.document
    }

    /// Whether the split needs [`SplitMember::is_copy_of_deleted`] and [`SplitMember::inherited_labels`].
    pub fn has_copy_rules(&self) -> bool {
        self.change.pending.split_options.inherits_labels || self.inherits_only_own_labels()
    }

    /// Whether the labels of other containers and of files stay out of [`SplitMember::inherited_labels`].
    pub fn inherits_only_own_labels(&self) -> bool {
        self.change.pending.split_options.inherits_own_labels
    }

    /// Stores the next `members` of the file, except those that are deleted or unchanged.
    pub async fn store_members<E: From<Error>, F: Future<Output = Result<Body, E>>>(
        &mut self,
        members: Vec<SplitMember<F>>,
    ) -> Result<(), E> {
        let changed = self.select_changed_members(members).await?;
        let (client, template) = (&self.change.client, &self.template);
        let container_id_bytes = self.change.id.len();
        let encode_member = async |changed: ChangedMember<F>| {
            let ChangedMember { seen_count, id, member, refusal } = changed;
            let suffix_bytes = (id.len() - container_id_bytes) as u32;
            let role = Role::Member { suffix_bytes, is_unread: member.is_unread };
            let (client, template) = (client.clone(), template.clone());
            let mut body = match refusal {
                Some(warning) => {
                    let extracted =
                        ExtractedText { warning: Some(warning.into()), ..ExtractedText::default() };
                    Body::from_extracted_file(member.key.clone(), Bytes::new(), extracted)
                }
                None => member.body.await?,
            };
            let family_role = member.family_role.filter(|_| id.ends_with(&member.key));
            if let Body::File { extracted: Some(extracted), .. } = &mut body
                && family_role != member.family_role
            {
                let cause = "another document has its ID, so it is in no family";
                extracted.warning = Some(
                    extracted.warning.iter().fold(cause.into(), |all, next| all + "; " + next),
                );
            }
            body.set_relation(Relation { role, family_role, ..Relation::default() });
            let mut keywords = member.inherited_labels;
            let is_unverified = member.has_unverified_folders;
            for label in
                member.folders.iter().filter_map(|name| build_folder_label(name, is_unverified))
            {
                // Searches and deletions find the folder, and this further label cancels its grants.
                if is_unverified && !template.list_labels().contains(&label.as_str()) {
                    keywords.push(build_unverified_label(&label));
                }
                keywords.push(label);
            }
            let encode = move || encode_member(&client, &template, Document { id, keywords, body });
            Ok::<_, E>((seen_count, run_blocking(usize::MAX, encode).await??))
        };
        let tasks = Vec::from_iter(changed.into_iter().map(encode_member));
        let mut encoded = futures::stream::iter(tasks).buffered(MAX_CONCURRENT_MEMBERS);
        // Each batch rewrites the container, which has all of the text until it is expanded.
        let max_bytes = MAX_MATCH_BATCH_BYTES.max(self.change.record.0.len());
        let mut batch = MemberBatch::default();
        while let Some(result) = encoded.next().await {
            let (seen_count, (record, uploaded)) = result?;
            batch.byte_count += record.0.len();
            batch.streamed.extend(uploaded);
            batch
                .records
                .insert(client.0.cluster.keys.hash_document_id(record.get_header().id), record);
            if batch.byte_count >= max_bytes
                || batch.records.len() >= client.get_max_batch_members()
            {
                self.commit_members(std::mem::take(&mut batch), seen_count).await?;
            }
        }
        if self.seen_count > self.change.pending.stored_count.unwrap_or(0) {
            self.commit_members(batch, self.seen_count).await?;
        }
        Ok(())
    }

    /// Ends the split. If it `is_complete`, this deletes the members that the file lacks. Returns
    /// the number of members of the file that stay deleted.
    pub async fn finish(self, is_complete: bool) -> Result<u64> {
        let Self { change, document, mut unseen_ids, damaged_items, deleted_count, .. } = self;
        if is_complete {
            unseen_ids.retain(|id| !damaged_items.may_be_intact_version(id));
            change.delete_members(&Vec::from_iter(unseen_ids)).await?;
        }
        change.finish_split(&document, deleted_count).await?;
        Ok(deleted_count)
    }

    /// Makes the file an ordinary document, because it cannot be split.
    pub async fn keep_single_document(self) -> Result<()> {
        let replace_container = |record: &Record, relation| {
            let relation =
                Relation { role: Role::Single, pending: Some(create_deletion(false)), ..relation };
            Some(record.replace_relation(Some(relation)))
        };
        self.change.commit_container(replace_container).await?;
        self.change.client.apply_pending_change(&self.change.id).await.map(drop)
    }

    /// Returns those of `members` that have to be stored.
    async fn select_changed_members<F>(
        &mut self,
        members: Vec<SplitMember<F>>,
    ) -> Result<Vec<ChangedMember<F>>> {
        let mut remaining = Vec::new();
        let skips_deleted = self.change.pending.split_options.skips_deleted;
        for mut member in members {
            self.seen_count += 1;
            let mut ids = Vec::from_iter(list_member_ids(&self.change.id, &member.key));
            if let Some(id) = ids.iter().find(|id| self.deleted_ids.contains(*id)) {
                self.damaged_items.add_deleted_member(id);
                self.deleted_count += 1;
                continue;
            }
            let prior_version =
                self.damaged_items.add_member(&ids[0], member.is_unread, &self.unseen_ids);
            member.inherited_labels.extend(prior_version.map(|_| QUARANTINE_LABEL.into()));
            let is_new = !ids.iter().any(|id| self.unseen_ids.contains(id));
            let is_deleted = member.is_copy_of_deleted && skips_deleted
                || self.list_original_ids(&member).iter().any(|id| self.deleted_ids.contains(id));
            let refusal = match prior_version {
                Some(PriorVersion::Deleted) => Some(DELETED_VERSION_WARNING),
                _ => (member.has_deleted_attachment && skips_deleted)
                    .then_some(DELETED_ATTACHMENT_WARNING),
            };
            let refusal = refusal.filter(|_| is_new);
            if is_new && is_deleted || refusal.is_some() {
                self.deleted_count += 1;
                member.convert_to_refusal();
                ids = Vec::from_iter(list_member_ids(&self.change.id, &member.key));
                let is_attachment = member.family_role.take() == Some(FamilyRole::Attachment);
                if is_deleted || is_attachment || ids.iter().any(|id| self.deleted_ids.contains(id))
                {
                    continue;
                }
            }
            if let Some(index) = ids.iter().position(|id| self.unseen_ids.remove(id)) {
                ids = vec![ids.swap_remove(index)];
                member.original_keys.clear();
            }
            if self.seen_count > self.change.pending.stored_count.unwrap_or(0) {
                remaining.push((self.seen_count, ids, member, refusal));
            }
        }
        let mut ids = Vec::from_iter(remaining.iter().flat_map(|(_, ids, member, _)| {
            ids.iter().cloned().chain(self.list_original_ids(member))
        }));
        ids.sort_unstable();
        ids.dedup();
        let stored = self.change.client.get_documents(&ids).await?;
        let stored = HashMap::from_iter(stored.iter().map(|stored| (&stored.id, stored)));
        let mut changed = Vec::new();
        for (seen_count, ids, mut member, refusal) in remaining {
            let originals = self.list_original_ids(&member);
            let originals = originals.iter().flat_map(|id| stored.get(id));
            for old in
                originals.filter(|old| old.record.get_container_id() == Some(&self.change.id))
            {
                let mut labels = old.record.subtract_labels(&self.template);
                // A copy is in a folder of its own.
                let is_folder = |label: &str| {
                    label
                        .strip_prefix(UNVERIFIED_PREFIX)
                        .unwrap_or(label)
                        .starts_with(FOLDER_PREFIX)
                };
                labels.retain(|label| member.folders.is_empty() || !is_folder(label));
                member.inherited_labels.extend(labels);
            }
            let is_available = |id: &String| {
                stored.get(id).is_none_or(|old| {
                    may_become_member(&old.record, &self.change.id, member.content_hash)
                })
            };
            let Some(id) = ids.into_iter().find(is_available) else {
                let reason = format!("of the member {:?} belongs to another document", member.key);
                return Err(Error::from_input("the ID", reason));
            };
            // A warning may end with another extraction, as after the installation of OCR.
            let is_unchanged = stored.get(&id).is_some_and(|old| {
                old.content_hash == Some(member.content_hash)
                    && old.warning.is_none()
                    && old.record.get_container_id().is_some()
                    && matches!((&old.kind, &self.document.kind),
                        (BodyKind::File { name, .. }, BodyKind::File { name: container_name, .. })
                        if name.strip_prefix(container_name).is_some_and(|rest| rest.starts_with('/')))
            });
            changed.extend((!is_unchanged).then_some(ChangedMember {
                seen_count,
                id,
                member,
                refusal,
            }));
        }
        Ok(changed)
    }

    fn list_original_ids<F>(&self, member: &SplitMember<F>) -> Vec<String> {
        member.original_keys.iter().flat_map(|key| list_member_ids(&self.change.id, key)).collect()
    }

    /// Commits `batch`, and records that the first `stored_count` members of the file are stored.
    async fn commit_members(&self, batch: MemberBatch, stored_count: u64) -> Result<()> {
        let MemberBatch { records, streamed, .. } = batch;
        let (hashes, id) = (Vec::from_iter(records.keys().copied()), self.change.id.clone());
        let template = self.template.clone();
        let decide = move |stored: &Records, _: &HoldTable| {
            let replace_member = |new: &Record, old: Option<&Record>| {
                let Some(old) = old else { return Ok(new.clone()) };
                let content_hash = new.get_content_hash().unwrap_or_default();
                if !may_become_member(old, &id, content_hash) || old.get_role().is_deleted() {
                    return Err(Error::Superseded);
                }
                let mut labels = Vec::from_iter(old.list_labels().into_iter().map(str::to_owned));
                if new.get_content_hash() != old.get_content_hash() {
                    labels.extend(new.subtract_labels(&template));
                }
                Ok(new.replace_labels(&labels)?.inherit_protection(old))
            };
            let writes = records
                .iter()
                .map(|(&hash, new)| Ok((hash, Some(replace_member(new, stored.get(&hash))?))));
            writes.collect()
        };
        let record_progress = move |pending: &mut PendingChange| {
            pending.stored_count = pending.stored_count.max(Some(stored_count));
        };
        self.change.commit_members(hashes, &streamed, decide, record_progress).await
    }
}

/// Labels grant access and outsiders write mail, so no folder becomes a label of another field.
fn build_folder_label(folder: &str, is_unverified: bool) -> Option<String> {
    let value = normalize_keyword(&folder.replace(char::is_control, " ")).into_owned();
    let prefix_bytes =
        FOLDER_PREFIX.len() + if is_unverified { UNVERIFIED_PREFIX.len() } else { 0 };
    let value = &value[..value.floor_char_boundary(MAX_KEYWORD_BYTES - prefix_bytes)];
    (!value.is_empty()).then(|| [FOLDER_PREFIX, value].concat())
}

/// Whether a member of `container_id` with `content_hash` may replace `old`, which has its ID. An
/// ordinary document with the same bytes comes from an import that has dropped its analysis.
fn may_become_member(old: &Record, container_id: &str, content_hash: [u8; 32]) -> bool {
    old.get_container_id() == Some(container_id)
        || old.get_relation().is_none() && old.get_content_hash() == Some(content_hash)
}

/// Returns the record of a new member, and the upload of its content if that was streamed.
fn encode_member(
    client: &Client,
    template: &Record,
    mut document: Document,
) -> Result<(Record, Option<Uploaded>)> {
    document.keywords.splice(..0, template.list_labels().into_iter().map(str::to_owned));
    let mut record = Record::encode(&document)?;
    // One member must not keep all others from being stored.
    if let Err(error) = check_build_memory(&record, &client.0.cluster.memory) {
        let warning = Some(format!("its text is not indexed: {error}"));
        document.body.add_extraction(ExtractedText { warning, ..ExtractedText::default() }, None);
        record = Record::encode(&document)?;
    }
    Ok((record.inherit_protection(template), document.body.into_uploaded()))
}
