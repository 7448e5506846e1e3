//! Keeps a restricted caller from giving a document a source among the files that it may not see.
//!
//! An unrestricted `add --sync` would take that document for an earlier version of the file at its
//! source, and for a sample of the labels that the directory needs.

use sealdex_api::{EntryKey, digest_path, get_source_directory, hash_labels};
use sealdex_client::{Body, Document, RecordedFile};
use sealdex_text::normalize_keyword;

use super::entry_reader::EntryReader;
use super::evidence::Evidence;
use crate::error::{ApiError, ErrorCode};

/// The records that are in memory at once.
const MAX_READ_SOURCES: usize = 64;

/// The source and the labels that a request gives to the document `id`.
pub(super) struct SourceClaim<'a> {
    pub id: &'a String,
    pub source: &'a String,
    pub keywords: &'a [String],
}

impl<'a> SourceClaim<'a> {
    pub fn from_document(Document { id, keywords, body }: &'a Document) -> Option<Self> {
        let (Body::File { source, .. } | Body::Analyzed { source, .. }) = body else { return None };
        Some(Self { id, source: source.as_ref()?, keywords })
    }
}

impl EntryReader {
    /// Fails if one of `claims` moves a document to the path of a hidden one, or into a directory whose
    /// labels are outside the caller's access.
    pub(super) async fn check_sources(&self, claims: Vec<SourceClaim<'_>>) -> Result<(), ApiError> {
        if self.restriction.is_empty() {
            return Ok(());
        }
        let mut finder = self.create_label_finder(Vec::new());
        for chunk in claims.chunks(MAX_READ_SOURCES) {
            let ids = Vec::from_iter(chunk.iter().map(|claim| claim.id.clone()));
            let stored =
                self.client.get_entry_documents(&self.shared.evidence.entries, &[], &ids).await?;
            for &SourceClaim { id, source, keywords } in chunk {
                if stored.get(id).is_some_and(|old| old.source.as_ref() == Some(source)) {
                    continue;
                }
                let labels = keywords.iter().map(|keyword| normalize_keyword(keyword).into_owned());
                let labels = Vec::from_iter(labels);
                let (path, hashes) = (digest_path(source), hash_labels(&labels));
                let neighbors = self.shared.inspect_evidence(move |evidence| {
                    let same_path = evidence.entries.iter_path(&path);
                    Vec::from_iter(
                        same_path.chain(find_protected_sibling(evidence, &path, &hashes)),
                    )
                });
                let neighbors = self.resolve_files(neighbors.await?).await?;
                if neighbors.iter().any(|next| next.entry.has_document && next.document.is_none())
                    || !finder.allows_file(get_source_directory(source), &labels).await?
                {
                    return Err(build_hidden_file_error(id));
                }
            }
        }
        Ok(())
    }
}

/// Returns a stored file of the directory of `path`, if all of those have a protected label that is
/// not among `label_hashes`.
fn find_protected_sibling(
    evidence: &Evidence,
    path: &[u64],
    label_hashes: &[u64],
) -> Option<RecordedFile> {
    let directory = path.split_last()?.1;
    let (mut common_hashes, mut sibling, mut after) = (None::<Vec<u64>>, None, None);
    while let Some(file) = evidence.entries.iter_subtree(directory, after.as_ref()).next() {
        let entry = &file.entry;
        after = Some(entry.key.clone());
        if entry.key.path.len() > path.len() {
            after = after.max(Some(EntryKey::build_subtree_end(&entry.key.path[..path.len()])));
        } else if entry.has_document && entry.key.path.len() == path.len() {
            let common = common_hashes
                .get_or_insert_with(|| evidence.protected.select_hashes(&entry.label_hashes));
            common.retain(|hash| entry.label_hashes.contains(hash) && !label_hashes.contains(hash));
            if common.is_empty() {
                return None;
            }
            sibling = Some(file);
        }
    }
    sibling
}

pub(super) fn build_hidden_file_error(id: &str) -> ApiError {
    let message = format!(
        "{id:?} may belong behind a wall or under a hold, because of files that the caller may not \
         see; a user without a restriction can add it"
    );
    ApiError::new(ErrorCode::Forbidden, message)
}
