//! Finds out where the file of an entry is, if no changed file has its path.
//!
//! An entry with the bytes or the birth time of a changed file is present only if a probe after the
//! listing finds its file. The listing itself proves nothing: the file may have moved meanwhile.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};

use sealdex_api::{ContentDigest, EntryDocument, EntryKey, FileEntry, PathDigest};

use super::local_file::{LocalFile, hash_file};
use super::prober::{PathKind, Prober};

/// Where the file of an entry is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Presence {
    Present,
    /// Its path has a file with other bytes.
    Overwritten,
    Missing,
    Unknown,
}

/// What the probes have found besides the presence of entries.
#[derive(Default)]
pub(super) struct ProbeResults {
    /// Why each file fails that may have come from a path that cannot be verified, by its source.
    pub failures: BTreeMap<String, String>,
    /// The paths that a changed file has come from, and that have another file which was not read.
    pub reused_paths: BTreeMap<PathDigest, PathBuf>,
    /// The paths whose files have the bytes of their entries, but another birth time.
    pub recreated_paths: HashSet<PathDigest>,
}

pub(super) struct PresenceFinder<'a> {
    /// The changed files, each with whether its path has no entry.
    by_content: HashMap<ContentDigest, Vec<(&'a LocalFile, bool)>>,
    by_birth_time: HashMap<u64, Vec<(&'a LocalFile, bool)>>,
    /// Whether the listing has failed to read any path.
    is_incomplete: bool,
    pub results: ProbeResults,
}

impl<'a> PresenceFinder<'a> {
    /// Each of `files` comes with whether its path has no entry.
    pub fn new(files: impl Iterator<Item = (&'a LocalFile, bool)>, is_incomplete: bool) -> Self {
        let (by_content, by_birth_time, results) = Default::default();
        let mut finder = Self { by_content, by_birth_time, is_incomplete, results };
        for item @ (file, _) in files {
            if let Some(content) = file.get_content_identity() {
                finder.by_content.entry(content).or_default().push(item);
            }
            if file.state.birth_time != 0 {
                finder.by_birth_time.entry(file.state.birth_time).or_default().push(item);
            }
        }
        finder
    }

    /// `is_listed` tells whether the listing has covered the path of `entry` without missing it.
    pub fn find_presence(
        &mut self,
        entry: &FileEntry,
        document: Option<&EntryDocument>,
        is_listed: bool,
        prober: &mut Prober,
    ) -> Presence {
        let FileEntry { key, state, .. } = entry;
        let equal = self.by_content.get(&key.content).map_or(&[][..], Vec::as_slice);
        let coeval = self.by_birth_time.get(&state.birth_time).map_or(&[][..], Vec::as_slice);
        if is_listed && equal.is_empty() && coeval.is_empty() {
            return Presence::Present;
        }
        let has_name = |file: &LocalFile| file.path_digest.last() == key.path.last();
        // Files that were created together share a birth time, so that alone relates none.
        let namesakes = coeval.iter().filter(|(file, _)| has_name(file));
        let successors = equal.iter().chain(namesakes).filter(|_| document.is_some());
        let mut fail_successors = |cause: &str| {
            let moved =
                successors.clone().filter(|(file, is_new)| *is_new || file.has_birth_time(state));
            for (file, _) in moved {
                let id = document.map_or("", |document| &document.id);
                let reason = format!("it may be the file of {id:?}, whose path {cause}");
                self.results.failures.entry(file.source.clone()).or_insert(reason);
            }
            Presence::Unknown
        };
        let unreadable = "cannot be read; run the command again when it can";
        match prober.probe_path(&key.path) {
            PathKind::Unknown if !is_listed => Presence::Unknown,
            PathKind::Unknown if self.is_incomplete => fail_successors(unreadable),
            PathKind::Unknown => Presence::Present,
            PathKind::Directory | PathKind::Missing if !is_listed || !coeval.is_empty() => {
                Presence::Missing
            }
            // Its volume may have been unmounted.
            PathKind::Directory | PathKind::Missing => {
                fail_successors("has failed, or has changed during this command; run it again")
            }
            PathKind::File => {
                let Ok(path) = prober.find_path(&key.path) else { return Presence::Unknown };
                let mut new_files = equal.iter().chain(coeval).filter(|(_, is_new)| *is_new);
                if new_files.any(|(file, _)| has_name(file) && is_linked_path(&path, &file.path)) {
                    return Presence::Missing;
                }
                let is_same_file = |birth_time| birth_time == state.birth_time;
                if coeval.is_empty() || prober.probe_birth_time(&key.path).is_none_or(is_same_file)
                {
                    return Presence::Present;
                }
                match read_presence(key, prober) {
                    Presence::Unknown => fail_successors(unreadable),
                    Presence::Overwritten => {
                        if successors.clone().any(|(file, _)| file.has_birth_time(state)) {
                            self.results.reused_paths.insert(key.path.clone(), path);
                        }
                        Presence::Overwritten
                    }
                    presence => {
                        self.results.recreated_paths.insert(key.path.clone());
                        presence
                    }
                }
            }
        }
    }
}

/// Reads the file at the path of `key`, if there is one.
pub(super) fn read_presence(key: &EntryKey, prober: &mut Prober) -> Presence {
    match prober.probe_path(&key.path) {
        PathKind::Unknown => return Presence::Unknown,
        PathKind::Directory | PathKind::Missing => return Presence::Missing,
        PathKind::File => {}
    }
    // Opening a pipe would block.
    let path = prober.find_path(&key.path).ok().filter(|path| path.is_file());
    match path.and_then(|path| hash_file(&path).ok()) {
        Some((sha256, _)) if ContentDigest::from_sha256(&sha256) == key.content => {
            Presence::Present
        }
        Some(_) => Presence::Overwritten,
        None => Presence::Unknown,
    }
}

/// Whether the directories of two files with one name, but with different sources, are one directory.
pub(super) fn is_linked_path(left: &Path, right: &Path) -> bool {
    let resolve_parent = |path: &Path| path.with_file_name(".").canonicalize().ok();
    resolve_parent(left).is_some_and(|parent| Some(parent) == resolve_parent(right))
}
