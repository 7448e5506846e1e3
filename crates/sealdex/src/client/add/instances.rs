//! Records which file had a version, which is a source with one SHA-256. Unlike the inodes of a source,
//! these records outlast another file at that path.

use std::collections::{HashMap, HashSet};

use sealdex_api::hash_text;

use super::added_files::{FileChanges, FileHistory, FileSet, hash_source};
use super::input::{Input, InputFile};
use super::stored::{StoredFile, StoredFiles, is_file_changed};

/// Bounds the instances, the inodes and the modification times of a version whose document was deleted.
pub(super) const MAX_EARLIER_STATES: usize = 16;

/// In place of a source, this states that `add` has removed the last document of an instance.
const RETIRED_MARKER: &str = "retired";

/// Each value has a [`hash_instance`], and then the [`hash_source`] of a source or of a marker.
pub(super) fn build_instance_key(sha256: &str) -> u64 {
    hash_text(&format!("instances of {sha256}"))
}

/// Tells `file` from its copies. Without a birth time, a rename of the file changes it too.
pub(super) fn hash_instance(file: &InputFile) -> u32 {
    let hash = file.inode_hash.unwrap_or_else(|| {
        let (inode, _, seconds, nanoseconds) = file.change_stamp;
        hash_text(&format!("{inode} {seconds} {nanoseconds}"))
    });
    (hash >> 32) as u32
}

/// States that an instance is a deleted file, although no version without a document has its inode.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Tombstone {
    /// An unrestricted command has skipped that inode while it stored a copy at its former path.
    Certain,
    /// This fails the file, and never skips it.
    Possible,
}

impl Tombstone {
    /// Returns its instance and its marker. If `file` has no birth time, it applies to each such file
    /// with `time_hash`.
    fn build_record(self, file: &InputFile, instance: u32, time_hash: u32) -> (u32, String) {
        let state = if self == Self::Certain { "deleted" } else { "possibly deleted" };
        (file.inode_hash.map_or(0, |_| instance), format!("{state}, modified at {time_hash}"))
    }
}

pub(super) fn join_hashes(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

/// In place of a source, this states that a deleted file was skipped at the path of `file`. The hash of
/// its modification time takes the place of the instance.
fn build_skip_marker(file: &InputFile) -> String {
    format!("skipped at {}", file.source)
}

/// Like [`build_skip_marker`], with the instance of the skipped file.
fn build_skipped_instance_marker(file: &InputFile) -> String {
    format!("instance skipped at {}", file.source)
}

fn add_record(fingerprints: &mut FileSet, sha256: &str, instance: u32, source: &str) {
    fingerprints.add_value(build_instance_key(sha256), join_hashes(instance, hash_source(source)));
}

#[derive(Default)]
pub(super) struct Instances {
    /// By the [`build_instance_key`] and the [`hash_source`].
    by_version: HashMap<(u64, u32), Vec<u32>>,
    /// The reverse, for the bytes of the changed files and of the outdated documents.
    sources: HashMap<(u64, u32), Vec<u32>>,
    /// The keys of `by_version` that have a document.
    document_versions: HashSet<(u64, u32)>,
    /// How many files of the input have each [`hash_instance`].
    file_counts: HashMap<u32, usize>,
}

impl Instances {
    pub fn new(history: &FileHistory, input: &Input, stored_files: &StoredFiles<'_>) -> Self {
        let mut instances = Self::default();
        let mut needs_sources = HashMap::<_, bool>::new();
        for file in &input.files {
            *instances.file_counts.entry(hash_instance(file)).or_default() += 1;
            *needs_sources.entry(build_instance_key(&file.sha256)).or_default() |=
                is_file_changed(file, stored_files);
        }
        for stored in stored_files.values() {
            let Some((sha256, source_hash)) = stored.get_version() else { continue };
            let key = build_instance_key(sha256);
            instances.document_versions.insert((key, source_hash));
            *needs_sources.entry(key).or_default() |= stored.is_outdated();
        }
        for (key, needs_sources) in needs_sources {
            for value in history.iter_values(key) {
                let (instance, source_hash) = ((value >> 32) as u32, value as u32);
                instances.by_version.entry((key, source_hash)).or_default().push(instance);
                if needs_sources && source_hash != hash_source(RETIRED_MARKER) {
                    instances.sources.entry((key, instance)).or_default().push(source_hash);
                }
            }
        }
        instances
    }

    fn get_instances(&self, sha256: &str, source: &str) -> &[u32] {
        let version = (build_instance_key(sha256), hash_source(source));
        self.by_version.get(&version).map_or(&[], Vec::as_slice)
    }

    /// Returns the [`hash_source`] of each path that had the bytes and the inode of the changed `file`.
    pub fn get_sources(&self, file: &InputFile) -> &[u32] {
        let sources = self.sources.get(&(build_instance_key(&file.sha256), hash_instance(file)));
        // Without a birth time, a copy can reuse the inode number.
        sources.filter(|_| file.inode_hash.is_some()).map_or(&[], Vec::as_slice)
    }

    /// Whether `source` may have had the bytes of `file` in another file, which can be at another path.
    pub fn has_other_instance(&self, file: &InputFile, source: &str) -> bool {
        self.get_instances(&file.sha256, source).iter().any(|&other| other != hash_instance(file))
    }

    fn iter_tombstones(&self, file: &InputFile) -> impl Iterator<Item = Tombstone> {
        [Tombstone::Certain, Tombstone::Possible].into_iter().filter(|tombstone| {
            let (instance, marker) =
                tombstone.build_record(file, hash_instance(file), file.time_hash);
            self.get_instances(&file.sha256, &marker).contains(&instance)
        })
    }

    pub fn find_tombstone(&self, file: &InputFile) -> Option<Tombstone> {
        self.iter_tombstones(file).next()
    }

    /// Whether `add` has removed the last document of `file` while its inode had another source.
    pub fn is_retired(&self, file: &InputFile) -> bool {
        self.get_instances(&file.sha256, RETIRED_MARKER).contains(&hash_instance(file))
    }

    /// Whether a moved deleted file had the path, the bytes and the modification time of `file`.
    pub fn was_skipped(&self, file: &InputFile) -> bool {
        self.get_instances(&file.sha256, &build_skip_marker(file)).contains(&file.time_hash)
    }

    /// Whether that was `file` itself. Any other may be a later copy, or the same file after a restore.
    pub fn was_instance_skipped(&self, file: &InputFile) -> bool {
        let instances = self.get_instances(&file.sha256, &build_skipped_instance_marker(file));
        self.was_skipped(file) && instances.contains(&hash_instance(file))
    }

    /// Records the path and the instance of a moved deleted `file`.
    pub fn add_skipped_file(&self, inserted: &mut FileSet, file: &InputFile) {
        if !self.was_skipped(file) {
            add_record(inserted, &file.sha256, file.time_hash, &build_skip_marker(file));
        }
        self.add_file(inserted, file, &build_skipped_instance_marker(file), false);
    }

    /// Call this for a `file` that fails because it may be a deleted one. If only its path shows that,
    /// it would otherwise be a new copy after a rename.
    pub fn add_refused_file(&self, inserted: &mut FileSet, file: &InputFile) {
        if file.inode_hash.is_some() && self.was_skipped(file) {
            let (instance, marker) =
                Tombstone::Possible.build_record(file, hash_instance(file), file.time_hash);
            add_record(inserted, &file.sha256, instance, &marker);
        }
    }

    /// `is_stored` if this command has changed the content or the source of the document of `file`.
    pub fn add_file(
        &self,
        inserted: &mut FileSet,
        file: &InputFile,
        source: &str,
        is_stored: bool,
    ) {
        let (instance, recorded) = (hash_instance(file), self.get_instances(&file.sha256, source));
        if is_stored || !recorded.contains(&instance) && recorded.len() < MAX_EARLIER_STATES {
            add_record(inserted, &file.sha256, instance, source);
        }
    }

    /// Whether another file had the bytes of `file` as `source`, and this command sees no such document.
    pub fn may_hide_deletion(&self, file: &InputFile, source: &str) -> bool {
        let version = (build_instance_key(&file.sha256), hash_source(source));
        self.has_other_instance(file, source) && !self.document_versions.contains(&version)
    }

    /// Call this before `file` is stored as `source`, if that version has no document. Its other
    /// instances may be deleted files with `times`, and the `deleted_instances` certainly are.
    pub fn add_tombstones(
        &self,
        inserted: &mut FileSet,
        file: &InputFile,
        source: &str,
        times: &[u32],
        deleted_instances: &HashSet<u32>,
    ) {
        let recorded = self.get_instances(&file.sha256, source).iter();
        for &other in recorded.filter(|&&other| other != hash_instance(file)) {
            let is_certain = file.inode_hash.is_some() && deleted_instances.contains(&other);
            let tombstone = if is_certain { Tombstone::Certain } else { Tombstone::Possible };
            for &time_hash in times {
                let (instance, marker) = tombstone.build_record(file, other, time_hash);
                add_record(inserted, &file.sha256, instance, &marker);
            }
        }
    }

    /// Removes the records of the deletes that precede the upload of `file`, unless a link to it may be
    /// the deleted file. Returns the [`hash_source`] of each version at another path that has no other instance.
    pub fn revoke_deletions(&self, removed: &mut FileSet, file: &InputFile) -> Vec<u32> {
        let (key, instance) = (build_instance_key(&file.sha256), hash_instance(file));
        if file.inode_hash.is_none() || self.file_counts[&instance] > 1 {
            return Vec::new();
        }
        for tombstone in self.iter_tombstones(file) {
            let (_, marker) = tombstone.build_record(file, instance, file.time_hash);
            add_record(removed, &file.sha256, instance, &marker);
        }
        let mut sources = self.get_sources(file).to_vec();
        sources.retain(|&source| {
            !file.has_source_hash(source)
                && !self.document_versions.contains(&(key, source))
                && self.by_version[&(key, source)].len() == 1
        });
        sources.iter().for_each(|&source| removed.add_value(key, join_hashes(instance, source)));
        sources
    }

    /// Removes the records that are obsolete because `file` has a document with `source`.
    pub fn remove_obsolete_records(&self, removed: &mut FileSet, file: &InputFile, source: &str) {
        let instance = hash_instance(file);
        for &other in
            self.get_instances(&file.sha256, source).iter().filter(|&&other| other != instance)
        {
            add_record(removed, &file.sha256, other, source);
        }
        if self.was_skipped(file) {
            add_record(removed, &file.sha256, file.time_hash, &build_skip_marker(file));
            let marker = build_skipped_instance_marker(file);
            for &skipped in self.get_instances(&file.sha256, &marker) {
                add_record(removed, &file.sha256, skipped, &marker);
            }
        }
        if self.is_retired(file) {
            add_record(removed, &file.sha256, instance, RETIRED_MARKER);
        }
    }

    /// Records that `add` replaces or deletes `stored`, which has `sha256`.
    pub fn retire_document(&self, changes: &mut FileChanges, stored: &StoredFile, sha256: &str) {
        for &instance in self.get_instances(sha256, stored.get_source()) {
            add_record(&mut changes.removed, sha256, instance, stored.get_source());
            // If the file returns, a delete at its other path may not be the user's last decision.
            let sources = self.sources.get(&(build_instance_key(sha256), instance));
            if sources.is_some_and(|sources| sources.len() > 1)
                && !stored.has_moved_on
                && !self.file_counts.contains_key(&instance)
            {
                add_record(&mut changes.inserted, sha256, instance, RETIRED_MARKER);
            }
        }
    }
}
