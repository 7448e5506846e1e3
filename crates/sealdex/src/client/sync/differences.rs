//! Compares listed files with their entries in batches, and keeps only what differs.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::Result;
use futures::StreamExt;
use sealdex_api::{
    EntryKey, EntryOperation, FileEntry, FileState, FileStatus, PathDigest, digest_path, hash_label,
};

use super::entries::commit_records;
use super::listing_depth::update_depth;
use super::local_file::{LocalFile, hash_file};
use super::marker::{DisplacedMarker, is_writable};
use super::new_directories::NewDirectories;
use super::report::Outcome;
use super::rules::Rename;
use super::session::Session;
use super::siblings::SiblingLabels;
use super::spool::Spool;

const MAX_CONCURRENT_READS: usize = 32;
const MAX_BATCH_FILES: usize = 4096;

/// A directory that was listed with all its subdirectories.
#[derive(Clone)]
pub(super) struct ListedTree {
    pub source: String,
    pub path_digest: PathDigest,
    /// If only a link leads to it, the start of the IDs of the documents that `--delete` applies to.
    pub id_filter: Option<String>,
}

/// How the given paths differ from their entries.
#[derive(Default)]
pub(super) struct Differences {
    /// The files that need a decision, by their sources, with their hashes.
    pub files: BTreeMap<String, LocalFile>,
    /// The files of directories that have no entry, until each joins `files` or is found unrelated.
    pub new_files: Spool<LocalFile>,
    /// The digests of the bytes and the birth times of the entries whose files are missing or have changed,
    /// and the names of the missing ones.
    pub left_attributes: HashSet<u64>,
    /// The files that exist, but cannot be stored.
    pub rejected_files: Vec<LocalFile>,
    /// The entries whose paths have no file.
    pub missing_keys: HashSet<EntryKey>,
    pub new_directories: NewDirectories,
    /// The directories with the only marker of another path. Each precedes those under it.
    pub marker_renames: Vec<Rename>,
    /// The sources of the directories in which a file with a document has stayed.
    pub unmoved_directories: BTreeSet<String>,
    /// Those markers, and the copied ones.
    pub displaced_markers: Vec<DisplacedMarker>,
    /// The states that unchanged files get unless their directories are lost.
    pub confirmations: Vec<(EntryKey, FileState)>,
    /// Those of the unchanged files with a new birth time. The former one is evidence until the plan.
    pub recreated_files: Vec<(EntryKey, FileState)>,
    pub trees: Vec<ListedTree>,
    /// By the sources of the given directories, the protected labels that the files around them have.
    pub surrounding_labels: HashMap<String, Vec<String>>,
    /// By the sources of the directories that have a new file.
    pub sibling_labels: HashMap<String, SiblingLabels>,
    /// The sources of the files that this command has stored with the labels of another document,
    /// with the ID of that one, which has changed since.
    pub outdated_copies: HashMap<String, String>,
    /// Whether a file or a directory could not be read. Any missing file may have moved there.
    pub is_incomplete: bool,
    /// Whether a file has failed because it may be any missing one that has a protected label.
    pub depends_on_vanished_files: bool,
}

impl Differences {
    /// Whether `path` is in a listed directory.
    pub fn contains_path(&self, path: &[u64]) -> bool {
        self.trees.iter().any(|tree| path.starts_with(&tree.path_digest))
    }

    /// Takes the `markers` that the listing has met, in the order of their sources.
    pub fn set_displaced_markers(&mut self, markers: Vec<DisplacedMarker>) {
        let mut counts = HashMap::<_, usize>::new();
        markers.iter().for_each(|marker| *counts.entry(&marker.name).or_default() += 1);
        // A read-only marker stays displaced after its rename has been followed.
        let renamed = markers.iter().filter(|marker| {
            !marker.is_copy
                && counts[&marker.name] == 1
                && (is_writable(&marker.directory)
                    || self.new_directories.contains_directory(&digest_path(&marker.source)))
        });
        // A marker that has joined other files does not stand for their directory.
        let has_unmoved_file = |source: &String| {
            let mut later = self.unmoved_directories.range::<String, _>(source..);
            later.next().is_some_and(|directory| directory.starts_with(source))
        };
        self.marker_renames = Vec::from_iter(renamed.map(|marker| Rename {
            old_path: digest_path(&marker.name),
            old_source: Some(marker.name.clone()),
            new_source: marker.source.clone(),
            is_proven: !has_unmoved_file(&marker.source),
        }));
        self.displaced_markers = markers;
    }

    pub fn add_missing_entry(&mut self, entry: FileEntry) {
        if entry.has_document || is_file_expected(&entry.state) {
            self.add_left_attributes(&entry);
            self.left_attributes.extend(entry.key.path.last());
            self.missing_keys.insert(entry.key);
        }
    }

    fn add_left_attributes(&mut self, entry: &FileEntry) {
        self.left_attributes.extend([entry.key.content.get_prefix(), entry.state.birth_time]);
    }

    pub fn record_read_error(&mut self, session: &mut Session, path: &Path, error: &anyhow::Error) {
        self.is_incomplete = true;
        session.report.record_failure(path, error);
    }

    pub fn add_file(&mut self, file: LocalFile) {
        match self.files.get_mut(&file.source) {
            Some(first) => first.add_listing(&file),
            None => _ = self.files.insert(file.source.clone(), file),
        }
    }
}

/// Whether the last synchronization found the entry's file.
pub(super) fn is_file_expected(state: &FileState) -> bool {
    matches!(state.status, FileStatus::Present | FileStatus::Skipped)
}

/// A listed file, with the entries of its path.
pub(super) struct ListedFile {
    pub file: LocalFile,
    pub entries: Vec<FileEntry>,
    /// Whether it is read even if its metadata is unchanged.
    pub is_verified: bool,
    /// Whether it is on the command line, so that `entries` were not listed.
    pub is_given: bool,
}

impl ListedFile {
    /// Returns the entries that state what became of the file: those with documents, if any has one.
    fn iter_current_entries(&self) -> impl Iterator<Item = &FileEntry> + Clone {
        let has_document = self.entries.iter().any(|entry| entry.has_document);
        self.entries.iter().filter(move |entry| match has_document {
            true => entry.has_document,
            false => is_file_expected(&entry.state),
        })
    }

    /// Whether it is the file of its path's document, and not just an equal one.
    fn has_stayed(&self) -> bool {
        self.entries.iter().any(|FileEntry { key, state, has_document, .. }| {
            let has_no_birth_time = state.birth_time == 0 || self.file.state.birth_time == 0;
            let is_equal = self.has_recorded_stamp() || self.file.content == key.content;
            *has_document && (self.file.has_birth_time(state) || has_no_birth_time && is_equal)
        })
    }

    fn has_recorded_stamp(&self) -> bool {
        let stamp = self.file.state.stamp;
        let mut entries = self.iter_current_entries().peekable();
        // A pending rename or a claim needs a decision, and so the hash.
        stamp != 0
            && entries.peek().is_some()
            && entries.all(|FileEntry { state, .. }| {
                state.stamp == stamp && !state.is_rename_pending && !state.is_claimed()
            })
    }
}

#[derive(Default)]
pub(super) struct Comparison {
    pub differences: Differences,
    batch: Vec<ListedFile>,
}

impl Comparison {
    pub async fn add_file(&mut self, session: &mut Session<'_>, file: ListedFile) -> Result<()> {
        self.batch.push(file);
        if self.batch.len() >= MAX_BATCH_FILES {
            self.compare_batch(session).await?;
        }
        Ok(())
    }

    pub async fn compare_batch(&mut self, session: &mut Session<'_>) -> Result<()> {
        let batch = std::mem::take(&mut self.batch);
        let has_labels = check_rule_labels(session, &batch).await?;
        let read_file = async |(listed, has_labels): (ListedFile, bool)| {
            let path: PathBuf = listed.file.path.clone();
            let hash = match has_labels && listed.has_recorded_stamp() && !listed.is_verified {
                true => None,
                false => Some(tokio::task::spawn_blocking(move || hash_file(&path)).await?),
            };
            anyhow::Ok((listed, has_labels, hash))
        };
        let files = futures::stream::iter(batch.into_iter().zip(has_labels));
        let mut results = files.map(read_file).buffer_unordered(MAX_CONCURRENT_READS);
        let mut records = Vec::new();
        while let Some(result) = results.next().await {
            let (mut listed, has_labels, hash) = result?;
            match hash.transpose() {
                Ok(hash) => hash.into_iter().for_each(|hash| listed.file.set_hash(hash)),
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    let entries = listed.entries.into_iter();
                    entries.for_each(|entry| self.differences.add_missing_entry(entry));
                    continue;
                }
                Err(error) => {
                    self.differences.record_read_error(session, &listed.file.path, &error.into());
                    continue;
                }
            }
            let directory = &listed.file.directory.source;
            if !self.differences.unmoved_directories.contains(directory) && listed.has_stayed() {
                self.differences.unmoved_directories.insert(directory.clone());
            }
            match has_labels && is_unchanged(&listed) {
                true => self.record_unchanged_file(session, &listed, &mut records),
                false if listed.entries.is_empty() && !listed.is_given => {
                    self.differences.new_files.append_value(0, &listed.file)?
                }
                false => {
                    listed
                        .entries
                        .iter()
                        .for_each(|entry| self.differences.add_left_attributes(entry));
                    self.differences.add_file(listed.file)
                }
            }
        }
        match session.options.dry_run {
            true => Ok(()),
            false => commit_records(session.gateway, &records).await,
        }
    }

    fn record_unchanged_file(
        &mut self,
        session: &mut Session,
        listed: &ListedFile,
        records: &mut Vec<EntryOperation>,
    ) {
        let current @ FileState { stamp, birth_time, modification_time, .. } = listed.file.state;
        let mut outcome = Outcome::PreviouslyDeleted;
        for FileEntry { key, state: recorded, has_document, .. } in listed.iter_current_entries() {
            let listing_depth = update_depth(Some(recorded), &current, false);
            let mut state =
                FileState { stamp, birth_time, modification_time, listing_depth, ..*recorded };
            if *has_document {
                (state.status, outcome) = (FileStatus::Present, Outcome::Unchanged);
            }
            let mut early_state = state;
            if ![0, birth_time].contains(&recorded.birth_time) {
                self.differences.recreated_files.push((key.clone(), state));
                early_state.birth_time = recorded.birth_time;
            }
            if early_state != *recorded {
                records.push(EntryOperation::Record { key: key.clone(), state: early_state });
            }
            let listing_depth = update_depth(Some(recorded), &current, true);
            if listing_depth != state.listing_depth {
                self.differences
                    .confirmations
                    .push((key.clone(), FileState { listing_depth, ..state }));
            }
        }
        session.report.record_outcome(&listed.file.path, outcome);
    }
}

/// Whether the file, which is hashed unless it has the recorded stamp, needs no decision.
fn is_unchanged(listed: &ListedFile) -> bool {
    let (file, mut entries) = (&listed.file, listed.iter_current_entries().peekable());
    entries.peek().is_some()
        && entries.all(|entry| {
            // The file of another document may have been renamed onto its deleted duplicate.
            let is_same_file = entry.has_document || listed.has_recorded_stamp();
            is_same_file
                && (file.sha256.is_empty() || file.content == entry.key.content)
                && !entry.state.is_rename_pending
                && (!entry.state.is_claimed() || file.proves_claim(&entry.state))
        })
}

/// Returns for each file whether the command would leave the labels of its documents as they are.
async fn check_rule_labels(session: &Session<'_>, batch: &[ListedFile]) -> Result<Vec<bool>> {
    let Session { options, rules, .. } = session;
    let skips_unchanged = options.sync && options.keeps_labels();
    if !skips_unchanged || !rules.may_give_labels() {
        return Ok(vec![skips_unchanged; batch.len()]);
    }
    let stored_files = batch.iter().filter(|listed| !listed.entries.is_empty());
    let directories = stored_files.flat_map(|listed| listed.file.directory.iter_sources());
    let labels = rules.fetch_labels(directories, false).await?;
    let mut hashes_by_directory = BTreeMap::new();
    let mut has_labels = |ListedFile { file, entries, .. }: &ListedFile| {
        entries.iter().filter(|entry| entry.has_document).all(|entry| {
            let hashes =
                hashes_by_directory.entry(Rc::as_ptr(&file.directory)).or_insert_with(|| {
                    let policy = rules.build_policy(&file.directory, &labels).unwrap_or_default();
                    Vec::from_iter(policy.labels.iter().map(|label| hash_label(label)))
                });
            hashes.iter().all(|hash| entry.label_hashes.binary_search(hash).is_ok())
        })
    };
    Ok(batch.iter().map(&mut has_labels).collect())
}
