//! Reads file entries with their documents, as far as a caller may see them.

use std::sync::Arc;

use sealdex_api::{
    ContentDigest, DirectoryRule, EntryDocument, EntryKey, FileEntry, FileQuery, FileStatus,
    FindEntriesBody, FindEntriesResponse, FoundEntry, ListEntriesBody, ListEntriesResponse,
    digest_path, hash_labels,
};
use sealdex_client::{Client, DocumentRole, RecordedFile, Restriction, StoredDocument};

use super::evidence::{Evidence, SharedEvidence};
use super::protected_hashes::ProtectedHashes;
use super::protection::{LabelFinder, ProtectedLabels};
use super::rules::{RuleSet, select_rules};
use crate::context::RequestContext;
use crate::error::ApiError;

/// The records that are in memory at once.
const MAX_READ_DOCUMENTS: usize = 64;

/// An entry whose document has been read, so that `entry.has_document` is exact.
pub(crate) struct ResolvedEntry {
    pub entry: FileEntry,
    /// `None` also if the caller may not read it.
    pub document: Option<EntryDocument>,
}

/// The entries at one index, for one request.
pub(crate) struct EntryReader {
    pub client: Client,
    pub restriction: Restriction,
    pub protected: ProtectedLabels,
    pub shared: SharedEvidence,
    rules: Vec<DirectoryRule>,
}

impl EntryReader {
    pub async fn open(context: &RequestContext) -> Result<Self, ApiError> {
        let client = context.state.client.clone();
        let entries = client.load_file_entries().await?;
        let directory_entries = context.state.access.directory.list_replica_entries()?;
        let protected = ProtectedLabels::new(&directory_entries, &client.get_hold_query()?);
        let evidence =
            Arc::new(Evidence { entries, protected: ProtectedHashes::new(protected.0.clone()) });
        Ok(Self {
            client,
            restriction: context.caller.restriction.clone(),
            protected,
            shared: SharedEvidence { evidence, user: context.get_user_share() },
            rules: select_rules(directory_entries),
        })
    }

    /// Returns a finder that also applies `given_rules`, whose directories are being added.
    pub fn create_label_finder(&self, given_rules: Vec<DirectoryRule>) -> LabelFinder<'_> {
        LabelFinder {
            client: &self.client,
            evidence: self.shared.clone(),
            restriction: self.restriction.clone(),
            roots: given_rules.iter().map(|rule| rule.directory.clone()).collect(),
            rules: RuleSet::new(given_rules.into_iter().chain(self.rules.iter().cloned())),
            protected: &self.protected,
            cache: Default::default(),
            memory_bytes: 0,
        }
    }

    pub async fn list_entries(
        &self,
        body: ListEntriesBody,
    ) -> Result<ListEntriesResponse, ApiError> {
        let ListEntriesBody { prefix, mut after, limit } = body;
        // An entry has the labels and the path of its container, which the members may still lack.
        let is_listed = |container: &StoredDocument| {
            container
                .source
                .as_deref()
                .is_some_and(|source| digest_path(source).starts_with(&prefix))
        };
        Box::pin(self.client.finish_container_changes(is_listed)).await?;
        let (is_restricted, mut entries) = (!self.restriction.is_empty(), Vec::new());
        loop {
            let (prefix, count) = (prefix.clone(), limit - entries.len());
            let files = self.shared.inspect_evidence(move |evidence| {
                let files = evidence.entries.iter_subtree(&prefix, after.as_ref());
                Vec::from_iter(
                    files.filter(|file| !is_restricted || file.entry.has_document).take(count),
                )
            });
            let files = files.await?;
            after =
                files.last().filter(|_| files.len() == count).map(|last| last.entry.key.clone());
            if is_restricted {
                let resolved = self.resolve_files(files).await?.into_iter();
                entries
                    .extend(resolved.filter(|next| next.document.is_some()).map(|next| next.entry));
            } else {
                entries.extend(files.into_iter().map(|file| file.entry));
            }
            // The cursor of a full page is the key of its last entry, and so never a hidden one.
            if after.is_none() || entries.len() == limit {
                return Ok(ListEntriesResponse { entries, next: after, is_restricted });
            }
        }
    }

    pub async fn find_entries(
        &self,
        body: FindEntriesBody,
    ) -> Result<FindEntriesResponse, ApiError> {
        let ids = Vec::from_iter(body.files.iter().map(|file: &FileQuery| file.id.clone()));
        let is_restricted = !self.restriction.is_empty();
        let inspection = self.shared.inspect_evidence(move |evidence| {
            let files = body.files.iter().filter(|_| !is_restricted);
            let names = files.flat_map(|file| evidence.list_deleted_names(&file.source)).collect();
            let lists_deletions = body.lists_unseen_deletions && !is_restricted;
            let deletions = lists_deletions.then(|| evidence.entries.list_unseen_deletions());
            (evidence.find_related(&body.files, &body.keys), names, deletions)
        });
        let (files, deleted_names, unseen_deletions) = inspection.await?;
        let mut response = FindEntriesResponse {
            deleted_names,
            unseen_deletions,
            ..FindEntriesResponse::default()
        };
        for ResolvedEntry { entry, document } in self.resolve_files(files).await? {
            if document.is_some() || self.restriction.is_empty() {
                let keywords = document.as_ref().map_or(&[][..], |document| &document.keywords);
                let protected_labels =
                    self.shared.evidence.protected.describe_labels(&entry.label_hashes, keywords);
                response.entries.push(FoundEntry { entry, document, protected_labels });
            }
        }
        for chunk in ids.chunks(MAX_READ_DOCUMENTS) {
            let documents =
                self.client.get_entry_documents(&self.shared.evidence.entries, &[], chunk).await?;
            for document in documents.values() {
                response.documents.extend(self.describe_document(document).await?);
            }
        }
        Ok(response)
    }

    /// Returns the entries with `keys` that exist.
    pub async fn resolve_keys(&self, keys: Vec<EntryKey>) -> Result<Vec<ResolvedEntry>, ApiError> {
        let files =
            self.shared.inspect_evidence(move |evidence| evidence.find_related(&[], &keys)).await?;
        self.resolve_files(files).await
    }

    /// Reads the documents of `files`. Omits each earlier version of a file that a put without an entry
    /// has replaced, which nobody has deleted.
    pub async fn resolve_files(
        &self,
        files: Vec<RecordedFile>,
    ) -> Result<Vec<ResolvedEntry>, ApiError> {
        let mut resolved = Vec::new();
        for chunk in files.chunks(MAX_READ_DOCUMENTS) {
            let documents =
                self.client.get_entry_documents(&self.shared.evidence.entries, chunk, &[]).await?;
            for RecordedFile { entry, document_id } in chunk {
                let same_id = document_id.as_ref().and_then(|id| documents.get(id));
                let document = same_id.filter(|document| {
                    let source = document.source.as_deref();
                    source.is_some_and(|source| digest_path(source) == entry.key.path)
                });
                let has_other_bytes = |document: &StoredDocument| {
                    let sha256 = document.content_hash.map(hex::encode);
                    sha256.as_deref().map(ContentDigest::from_sha256) != Some(entry.key.content)
                };
                if document.is_some_and(has_other_bytes) {
                    continue;
                }
                let mut resolved_entry =
                    FileEntry { has_document: document.is_some(), ..entry.clone() };
                // A put without a source has stored the same file again, so nobody has deleted it.
                if let Some(replacement) =
                    same_id.filter(|other| other.source.is_none() && !has_other_bytes(other))
                {
                    resolved_entry.state.status = FileStatus::Retired;
                    resolved_entry.label_hashes = hash_labels(&replacement.keywords);
                }
                resolved.push(ResolvedEntry {
                    entry: resolved_entry,
                    document: match document {
                        Some(found) => self.describe_document(found).await?,
                        None => None,
                    },
                });
            }
        }
        Ok(resolved)
    }

    /// Returns `None` if the caller may not read `document`.
    pub async fn describe_document(
        &self,
        document: &StoredDocument,
    ) -> Result<Option<EntryDocument>, ApiError> {
        if !self.client.is_document_visible(document, &self.restriction).await? {
            return Ok(None);
        }
        Ok(Some(EntryDocument {
            id: document.id.clone(),
            etag: document.get_version(),
            keywords: document.keywords.clone(),
            source: document.source.clone(),
            sha256: document.content_hash.map(hex::encode),
            is_container: matches!(
                document.get_role(),
                DocumentRole::Container { .. } | DocumentRole::Unexpanded
            ),
            is_held: self.client.is_held(document)?
                || self.client.has_held_member(document).await?,
        }))
    }
}
