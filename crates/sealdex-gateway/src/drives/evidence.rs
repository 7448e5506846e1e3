//! Selects the entries that bear on a file, among them what earlier releases recorded about it.

use std::collections::HashSet;
use std::sync::Arc;

use sealdex_api::{
    ContentDigest, DeletedName, EntryKey, EntryKind, FileEntry, FileQuery, FileState, FileStatus,
    LABEL_MARKER, digest_path, hash_directory_identity, hash_label_identity, hash_text,
    hash_time_identity, iter_name_identities, iter_source_directories,
};
use sealdex_client::{EntryAttribute, FileEntries, RecordedFile};

use super::protected_hashes::ProtectedHashes;
use crate::admission::UserShare;
use crate::error::ApiError;

/// The entries with one attribute that are all listed, even if they are alike.
const MAX_SIMILAR_ENTRIES: usize = 64;
/// Unrelated files have these bytes, so they say nothing about a file.
pub(super) const EMPTY_FILE_SHA256: &str =
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

/// Runs the inspections of one request on threads that may block.
#[derive(Clone)]
pub(crate) struct SharedEvidence {
    pub evidence: Arc<Evidence>,
    pub user: UserShare,
}

impl SharedEvidence {
    pub async fn inspect_evidence<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&Evidence) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let evidence = self.evidence.clone();
        self.user.run_blocking(move || inspect(&evidence)).await
    }
}

/// Its methods may block.
pub(crate) struct Evidence {
    pub entries: FileEntries,
    pub protected: ProtectedHashes,
}

impl Evidence {
    /// Returns what [`sealdex_api::FindEntriesResponse::entries`] describes.
    pub fn find_related(&self, files: &[FileQuery], keys: &[EntryKey]) -> Vec<RecordedFile> {
        let mut found = Vec::from_iter(keys.iter().filter_map(|key| self.entries.get_file(key)));
        let (mut contents, mut attributes) = (HashSet::new(), HashSet::new());
        for file in files {
            found.extend(self.list_by_path(file));
            let same_id = self.entries.iter_matches(EntryAttribute::Id(hash_text(&file.id)));
            found.extend(same_id.filter(|other| other.entry.has_document));
            if contents.insert(&file.sha256) {
                found.extend(self.list_by_content(&file.sha256));
            }
            found.extend(self.list_released_names(&file.source));
            attributes.extend(digest_path(&file.source).pop().map(EntryAttribute::Name));
            attributes.insert(EntryAttribute::BirthTime(file.birth_time));
        }
        found.extend(attributes.into_iter().flat_map(|attribute| self.list_by_hint(attribute)));
        found.sort_by(|left, right| left.entry.key.cmp(&right.entry.key));
        found.dedup_by(|left, right| left.entry.key == right.entry.key);
        found
    }

    pub fn list_by_path(&self, file: &FileQuery) -> Vec<RecordedFile> {
        let (path, content) = (digest_path(&file.source), ContentDigest::from_sha256(&file.sha256));
        let id_hash = hash_text(&file.source);
        let versions = self.entries.list_fingerprint_values(id_hash).into_iter().map(|prefix| {
            let known = ContentDigest((u128::from(prefix) << 64).to_be_bytes());
            let content = if prefix == content.get_prefix() { content } else { known };
            EntryKey { path: path.clone(), content, id_hash }
        });
        let label_key = EntryKey {
            path: path.clone(),
            content: ContentDigest::default(),
            id_hash: hash_label_identity(&file.source),
        };
        let released = self.describe_fingerprints(versions.collect(), label_key);
        self.entries.iter_path(&path).chain(released).collect()
    }

    pub fn list_by_content(&self, sha256: &str) -> Vec<RecordedFile> {
        if sha256 == EMPTY_FILE_SHA256 {
            return Vec::new();
        }
        let content = ContentDigest::from_sha256(sha256);
        let build_key = |id_hash| EntryKey { path: Vec::new(), content, id_hash };
        let versions = self.entries.iter_fingerprint_keys(content.get_prefix()).map(build_key);
        let mut versions = Vec::from_iter(versions);
        // A deleted file lost its version if it moved, and another file took its path.
        let time_key = hash_time_identity(sha256);
        let mut times = self.entries.list_fingerprint_values(time_key).into_iter();
        if versions.is_empty() && times.any(|value| value as u32 != hash_text("") as u32) {
            versions.push(build_key(time_key));
        }
        let released = self.describe_fingerprints(versions, build_key(hash_label_identity(sha256)));
        self.list_by_digest(content, released)
    }

    /// Returns the entries with `content`, and the `released` ones that fingerprints give.
    pub fn list_by_digest(
        &self,
        content: ContentDigest,
        released: Vec<RecordedFile>,
    ) -> Vec<RecordedFile> {
        let matches = self.entries.iter_matches(EntryAttribute::Content(content.get_prefix()));
        // An upload may have been deleted, so it does not show that its bytes need no label.
        let matches = matches.filter(|RecordedFile { entry, .. }| {
            entry.key.content == content
                && (EntryKind::from_key(&entry.key) != EntryKind::Upload
                    || !self.protected.select_hashes(&entry.label_hashes).is_empty())
        });
        self.select_distinct(matches.chain(released))
    }

    /// An equal name or birth time matters only if it points to a deletion or a protected label.
    pub fn list_by_hint(&self, attribute: EntryAttribute) -> Vec<RecordedFile> {
        self.select_distinct(self.entries.iter_matches(attribute).filter(
            |RecordedFile { entry, .. }| {
                !entry.has_document || !self.protected.select_hashes(&entry.label_hashes).is_empty()
            },
        ))
    }

    /// Returns the protected labels that all recorded files under `directory` had, and whether those
    /// are all under one subdirectory. Returns `None` if it has no recorded file.
    pub fn find_common_labels(&self, directory: &str) -> Option<(Vec<String>, bool)> {
        let path = digest_path(directory);
        let entries = self.entries.iter_subtree(&path, None).map(|file| file.entry);
        // The labels of a file that was never stored are unknown.
        let mut entries = entries.filter(|entry| {
            entry.key.path.len() > path.len()
                && (entry.key.id_hash != 0 || !entry.label_hashes.is_empty())
        });
        let list_names = |hashes: Vec<u64>| {
            Vec::from_iter(
                hashes.into_iter().filter_map(|hash| self.protected.find_label(hash).cloned()),
            )
        };
        let Some(first) = entries.next() else {
            let released = self.entries.list_fingerprint_values(hash_directory_identity(directory));
            return (!released.is_empty()).then(|| (list_names(released), false));
        };
        let get_subdirectory =
            |entry: &FileEntry| entry.key.path[path.len()..].split_last()?.1.first().copied();
        let (mut common, mut subdirectory) =
            (self.protected.select_hashes(&first.label_hashes), get_subdirectory(&first));
        while !common.is_empty()
            && let Some(entry) = entries.next()
        {
            common.retain(|hash| entry.label_hashes.contains(hash));
            subdirectory.take_if(|digest| Some(*digest) != get_subdirectory(&entry));
        }
        Some((list_names(common), subdirectory.is_some()))
    }

    /// Returns what [`sealdex_api::FindEntriesResponse::deleted_names`] describes.
    pub fn list_deleted_names(&self, source: &str) -> Vec<DeletedName> {
        let identities = iter_source_directories(source).zip(iter_name_identities(source));
        let names = identities.flat_map(|(directory, (origin_key, _))| {
            let hashes = self.iter_other_origins(origin_key, source).take(MAX_SIMILAR_ENTRIES);
            hashes.map(|source_hash| DeletedName {
                source: source.to_owned(),
                directory: directory.to_owned(),
                source_hash,
            })
        });
        names.collect()
    }

    /// Iterates over the source hashes under `origin_key`, except that of `source`.
    fn iter_other_origins(&self, origin_key: u64, source: &str) -> impl Iterator<Item = u32> {
        let origins = self.entries.list_fingerprint_values(origin_key).into_iter();
        origins.map(|origin| origin as u32).filter(|&hash| hash != hash_text(source) as u32)
    }

    /// Returns the labels of the other files with the name of `source` whose documents were deleted
    /// under an earlier release. Of their paths, only that name is known.
    fn list_released_names(&self, source: &str) -> impl Iterator<Item = RecordedFile> {
        let identities = iter_name_identities(source).filter(|&(origin_key, _)| {
            self.iter_other_origins(origin_key, source).next().is_some()
        });
        identities.flat_map(|(_, id_hash)| {
            let path = Vec::from_iter(digest_path(source).pop());
            self.describe_fingerprints(
                Vec::new(),
                EntryKey { path, content: ContentDigest::default(), id_hash },
            )
        })
    }

    /// Returns the deleted `versions` with the labels that were recorded under `label_key.id_hash`.
    /// Without any version, those labels get a retired entry with `label_key`.
    fn describe_fingerprints(
        &self,
        versions: Vec<EntryKey>,
        label_key: EntryKey,
    ) -> Vec<RecordedFile> {
        let mut label_hashes = self.entries.list_fingerprint_values(label_key.id_hash);
        label_hashes.retain(|&hash| hash != LABEL_MARKER);
        let (keys, status) = if versions.is_empty() {
            (Vec::from_iter((!label_hashes.is_empty()).then_some(label_key)), FileStatus::Retired)
        } else {
            label_hashes.push(LABEL_MARKER);
            label_hashes.sort_unstable();
            (versions, FileStatus::Present)
        };
        let state = FileState { status, ..FileState::default() };
        let describe =
            |key| FileEntry { key, state, has_document: false, label_hashes: label_hashes.clone() };
        keys.into_iter()
            .map(|key| RecordedFile { entry: describe(key), document_id: None })
            .collect()
    }

    /// Omits the later ones of many `files` that lead to the same decision.
    fn select_distinct(&self, files: impl Iterator<Item = RecordedFile>) -> Vec<RecordedFile> {
        let mut kinds = HashSet::new();
        let selected = files.enumerate().filter(|(index, RecordedFile { entry, .. })| {
            let FileState { status, allows_copies, .. } = entry.state;
            let labels = self.protected.select_hashes(&entry.label_hashes);
            let kind = EntryKind::from_key(&entry.key) as u8;
            kinds.insert((kind, entry.has_document, status, allows_copies, labels))
                || *index < MAX_SIMILAR_ENTRIES
        });
        selected.map(|(_, file)| file).collect()
    }
}
