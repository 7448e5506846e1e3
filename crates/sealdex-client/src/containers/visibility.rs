//! A container has no words, and a change by query never labels it. Its name can still tell what its
//! members say, so it is hidden from a caller who may read none of them.

use foldhash::HashSet;
use sealdex_text::query::{Query, Term};

use super::access::build_request;
use super::queries::build_member_query;
use crate::record::relation::{IS_CONTAINER, IS_DELETED, MEMBER_SEPARATOR, Role};
use crate::{Client, Restriction, Result, StoredDocument};

impl Client {
    /// Returns `files` so that a search for it also returns the containers among them.
    pub fn include_containers(&self, files: Query) -> Query {
        Query::all([files, !Query::from_term(IS_DELETED)])
    }

    /// Whether a caller with `restriction` may know that `document` exists.
    pub async fn is_document_visible(
        &self,
        document: &StoredDocument,
        restriction: &Restriction,
    ) -> Result<bool> {
        let is_allowed = restriction.allows_document(document)?;
        let is_container = matches!(document.record.get_role(), Role::Container { .. });
        if !is_container || restriction.is_empty() {
            return Ok(is_allowed);
        }
        // Servers must not learn from the number of searches what a wall hides.
        let members = build_member_query(&document.id);
        let (allowed_count, member_count) = tokio::try_join!(
            self.count_allowed_matches(members.clone(), restriction, None),
            self.count_matches(members, None)
        )?;
        Ok(is_allowed && (allowed_count > 0 || member_count == 0))
    }

    /// Returns the query for the files that match `files` and are not hidden in that way.
    pub async fn exclude_hidden_containers(
        &self,
        files: Query,
        restriction: &Restriction,
    ) -> Result<Query> {
        if restriction.is_empty() {
            return Ok(files);
        }
        let ids = self
            .list_matching_ids(Query::all([files.clone(), Query::from_term(IS_CONTAINER)]))
            .await?;
        if ids.is_empty() {
            return Ok(files);
        }
        let members = Query::any(ids.iter().map(|id| build_member_query(id)));
        let ids = HashSet::from_iter(ids.iter().map(String::as_str));
        let list_containers = async |restriction| {
            let mut results = self.search(build_request(members.clone(), restriction)).await?;
            let mut containers = HashSet::<&str>::default();
            while let Some(batch) = results.next_ids().await? {
                for id in batch.iter() {
                    let mut prefixes =
                        id.rmatch_indices(MEMBER_SEPARATOR).map(|(offset, _)| &id[..offset]);
                    containers.extend(prefixes.find_map(|prefix| ids.get(prefix).copied()));
                }
            }
            Ok::<_, crate::Error>(containers)
        };
        let (unrestricted, readable) =
            (Restriction::default(), list_containers(restriction).await?);
        let hidden = &list_containers(&unrestricted).await? - &readable;
        let mut hidden_ids = Vec::from_iter(hidden.into_iter().map(Term::from));
        hidden_ids.sort_unstable();
        // The role makes the search include the containers.
        let containers =
            Query::all([Query::from_term(IS_CONTAINER), Query::Ids(hidden_ids.into())]);
        Ok(Query::all([files, !containers]))
    }
}
