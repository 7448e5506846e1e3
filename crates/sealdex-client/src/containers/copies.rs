//! Finds the stored members that equal a member of another file.
//!
//! `sealdex add` applies the rules for copies to each new member, and to a file that equals a
//! member. Documents are equal if they have the same bytes, or are deliveries of one message, whole or
//! without its attachments. A file in a member, and an expanded attachment, give only `unverified LABEL`.
//!
//! | An equal document | The new member |
//! |---|---|
//! | was deleted by its ID, by that of its container or by a query | is skipped by `--sync`, with a warning, unless its container is held by a label that the deleted one lacked. `add FILE --replace --keep-labels` stores it |
//! | has or had a walled or held label | inherits that label, or `restored:unreviewed` if the wall or hold is on a range. A label of its container, such as `custodian:bob`, replaces one with that name from another container |
//!
//! A member inherits no label of another container if a stored equal member with its name has no
//! walled or held label, as for a circular in a walled and a public mailbox. A member that is
//! already stored inherits nothing from a later one. The members of a container that
//! `--sync --delete` has deleted can return, so remove a mere duplicate that way.

use sealdex_text::DuplicateKey;
use sealdex_text::query::Query;

use super::access::build_request;
use super::plan::MAX_READ_MEMBERS;
use super::queries::build_member_query;
use crate::file_entry::digest_member_path;
use crate::record::relation::{IS_CONTAINER, IS_MEMBER, MEMBER_SEPARATOR};
use crate::{Client, Restriction, Result, SearchRequest, StoredDocument};

/// Other members can have the words of the name, but only copies have the hash in that of a message.
const MAX_CANDIDATES: usize = 16;
const MAX_NAME_WORDS: usize = 16;

impl Client {
    /// Returns a label that `is_selected` and that a member of the container `id` has. Reads nothing
    /// if `id` is no container.
    pub async fn find_member_label(
        &self,
        id: &str,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<Option<String>> {
        let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
        if !self.0.holds.load_table(&self.0.cluster)?.requires_guards()
            || self.read_marked_records(&[hash], &[IS_CONTAINER]).await?.is_empty()
        {
            return Ok(None);
        }
        for ids in self.list_matching_ids(build_member_query(id)).await?.chunks(MAX_READ_MEMBERS) {
            let mut labels =
                self.get_documents(ids).await?.into_iter().flat_map(|next| next.keywords);
            if let Some(label) = labels.find(|label| is_selected(label)) {
                return Ok(Some(label));
            }
        }
        Ok(None)
    }

    /// Returns those of the documents `ids` that have one of `message_keys`, and no inherited wall.
    pub async fn list_equal_messages(
        &self,
        ids: &[String],
        message_keys: &[DuplicateKey],
    ) -> Result<Vec<StoredDocument>> {
        if ids.is_empty() || message_keys.is_empty() {
            return Ok(Vec::new());
        }
        let mut messages = self.get_documents(ids).await?;
        messages.retain(|StoredDocument { record, .. }| {
            record.list_message_keys().iter().any(|key| message_keys.contains(key))
                && record.get_relation().is_none_or(|relation| relation.inherited_walls.is_empty())
        });
        Ok(messages)
    }

    /// Returns some of the members that have the name of `key`, equal the member with that key and
    /// the hexadecimal `sha256`, and have neither one of `excluded_labels` nor an inherited wall.
    pub async fn list_equal_members(
        &self,
        key: &str,
        sha256: &str,
        excluded_labels: &[String],
    ) -> Result<Vec<StoredDocument>> {
        // A further copy in one container has a number, such as ` (2)`.
        let name = key.rsplit('/').next().and_then(|name| name.split(" (").next());
        let words = name.unwrap_or_default().split(|next: char| !next.is_alphanumeric());
        let words = words.filter(|word| !word.is_empty()).take(MAX_NAME_WORDS);
        let mut parts = Vec::from_iter(words.map(Query::from_keyword));
        parts.push(Query::from_term(IS_MEMBER));
        parts.push(!Query::any(excluded_labels.iter().map(|label| Query::from_label(label))));
        let request = build_request(Query::all(parts), &Restriction::default());
        let request = SearchRequest { limit: Some(MAX_CANDIDATES), skip_count: true, ..request };
        let ids = self.search(request).await?.collect_ids().await?;
        let mut members = self.get_documents(&ids).await?;
        let path = digest_member_path(key, sha256);
        members.retain(|StoredDocument { id, record, content_hash, .. }| {
            record.get_container_id().zip(*content_hash).is_some_and(|(container_id, hash)| {
                let key = &id[container_id.len() + MEMBER_SEPARATOR.len()..];
                hex::encode(hash) == sha256 || digest_member_path(key, &hex::encode(hash)) == path
            }) && record.get_relation().is_some_and(|relation| relation.inherited_walls.is_empty())
        });
        Ok(members)
    }
}
