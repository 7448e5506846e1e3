//! Finds the entries that a file may derive from, although matching has not paired them. No I/O.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::path::Path;

use sealdex_api::{ContentDigest, FileStatus, PathDigest};

use super::evidence::{ChangedFile, Evidence, KnownEntry, Presence};
use super::local_file::LocalFile;
use super::matching::{Matching, Origin, index_renames, map_path};
use super::overlap::{Overlap, get_overlap};

const MAX_VANISHED_ARCHIVES: usize = 64;

pub(super) struct Relations<'a> {
    pub evidence: &'a Evidence,
    pub matching: &'a Matching,
    by_content: HashMap<ContentDigest, Vec<usize>>,
    /// The entries whose files are missing and were not found elsewhere.
    by_name: HashMap<u64, Vec<usize>>,
    /// The entries whose birth time neither their own path nor their successor has.
    by_birth_time: HashMap<u64, Vec<usize>>,
    /// The entries of renamed directories, by their paths under the new names.
    by_renamed_path: HashMap<PathDigest, Vec<usize>>,
    /// The first of the ZIP files in `by_name` that this command has listed. Their members are not compared.
    vanished_archives: Vec<usize>,
    /// The entries that a changed file at another path may continue.
    continued_entries: OnceCell<HashSet<usize>>,
}

impl<'a> Relations<'a> {
    pub fn new(evidence: &'a Evidence, matching: &'a Matching) -> Self {
        let (by_content, by_name, by_birth_time, by_renamed_path, continued_entries) =
            Default::default();
        let mut relations = Self {
            evidence,
            matching,
            by_content,
            by_name,
            by_birth_time,
            by_renamed_path,
            vanished_archives: Vec::new(),
            continued_entries,
        };
        let new_paths = index_renames(&matching.renames);
        let files = evidence.files.iter().map(|changed| &changed.file);
        let birth_times: HashMap<_, _> =
            files.map(|file| (&file.path_digest, file.state.birth_time)).collect();
        for (index, entry) in evidence.entries.iter().enumerate() {
            relations.by_content.entry(entry.key.content).or_default().push(index);
            if let Some(path) = map_path(&new_paths, &entry.path).filter(|_| !entry.state.has_moved)
            {
                relations.by_renamed_path.entry(path).or_default().push(index);
            }
            // Outside the listing, nothing shows whether a file that failed has left its path.
            if entry.state.is_refused && !entry.is_tombstone() && !entry.is_listed {
                continue;
            }
            let successor = matching.successors.get(&index).map(|&file| &evidence.files[file].file);
            if entry.presence == Presence::Missing && successor.is_none() && !entry.state.has_moved
            {
                let name = entry.path.last().copied().unwrap_or_default();
                relations.by_name.entry(name).or_default().push(index);
                let is_archive = entry.document.as_ref().is_some_and(|document| {
                    document.is_container && has_extension(Path::new(&document.id), &["zip"])
                });
                if is_archive
                    && entry.is_listed
                    && relations.vanished_archives.len() < MAX_VANISHED_ARCHIVES
                {
                    relations.vanished_archives.push(index);
                }
            }
            // A copy can have taken the path of the file.
            let has_other_file = match birth_times.get(&entry.path) {
                Some(&birth_time) => birth_time != entry.state.birth_time,
                None => {
                    entry.presence != Presence::Present
                        || evidence.probe_results.recreated_paths.contains(&entry.path)
                }
            };
            if has_other_file
                && entry.state.birth_time != 0
                && successor.is_none_or(|file| !file.has_birth_time(&entry.state))
            {
                relations.by_birth_time.entry(entry.state.birth_time).or_default().push(index);
            }
        }
        relations
    }

    fn iter_entries<'b>(
        &'b self,
        indexes: Option<&'b Vec<usize>>,
    ) -> impl Iterator<Item = (usize, &'a KnownEntry)> + Clone + use<'a, 'b> {
        indexes.into_iter().flatten().map(|&index| (index, &self.evidence.entries[index]))
    }

    /// Iterates over the entries with the bytes of `file`, unless it is empty.
    pub fn iter_equal_entries(
        &self,
        file: &LocalFile,
    ) -> impl Iterator<Item = (usize, &'a KnownEntry)> + Clone + use<'a, '_> {
        self.iter_entries(
            file.get_content_identity().and_then(|content| self.by_content.get(&content)),
        )
    }

    /// Returns the missing files of which `changed` may be an edited version, with what they share.
    /// Names recur, so that of a file that left before this command counts only without `has_rule`.
    pub fn list_former_versions(
        &self,
        changed: &ChangedFile,
        has_rule: bool,
    ) -> Vec<(&'a KnownEntry, &'static str)> {
        let versions = self.list_former_entries(changed, has_rule).into_iter();
        versions.map(|(index, feature)| (&self.evidence.entries[index], feature)).collect()
    }

    /// Like [`Self::list_former_versions`], with the indexes of the entries.
    pub fn list_former_entries(
        &self,
        changed: &ChangedFile,
        has_rule: bool,
    ) -> Vec<(usize, &'static str)> {
        let ChangedFile { file, own_entry } = changed;
        let own_entry = own_entry.map(|index| &self.evidence.entries[index]);
        // Files that were created together share a birth time, so the file's own entry decides.
        let equal_entries = self
            .iter_equal_entries(file)
            .map(|(_, entry)| entry)
            .filter(|entry| !entry.state.is_refused);
        if own_entry.into_iter().chain(equal_entries).any(|own| file.has_birth_time(&own.state)) {
            return Vec::new();
        }
        let by_birth_time = self.iter_entries(self.by_birth_time.get(&file.state.birth_time));
        let by_name = self.by_name.get(&file.get_name_digest()).filter(|_| own_entry.is_none());
        let by_name = self.iter_entries(by_name).filter(|(_, entry)| {
            entry.document.is_some()
                || entry.is_newly_missing()
                || entry.state.status == FileStatus::Retired && !has_rule
        });
        let by_birth_time = by_birth_time.map(|(index, _)| (index, "birth time"));
        let by_path = self.iter_entries(self.by_renamed_path.get(&file.path_digest));
        // Only its members may have protected labels, and the entries of an archive show none of those.
        let is_new_archive = !has_rule
            && own_entry.is_none()
            && has_extension(&file.path, &["zip"])
            && self.iter_equal_entries(file).next().is_none();
        let archives = self.vanished_archives.iter().filter(|_| is_new_archive);
        by_path
            .map(|(index, _)| (index, "path"))
            .chain(by_birth_time)
            .chain(by_name.map(|(index, _)| (index, "file name")))
            .chain(archives.map(|&index| (index, "file type")))
            .collect()
    }

    /// Returns the entries of other paths whose documents `file` may continue. `index` is `None` for
    /// a file that was rejected before the plan, and so perhaps not read.
    pub fn list_continued_entries(&self, file: &LocalFile, index: Option<usize>) -> Vec<usize> {
        let Self { evidence, matching, .. } = self;
        let rejected;
        let changed = match index {
            Some(index) => &evidence.files[index],
            None => {
                rejected = ChangedFile { file: file.clone(), own_entry: None };
                &rejected
            }
        };
        let versions = self.list_former_entries(changed, false).into_iter();
        let mut entries = Vec::from_iter(versions.map(|(entry, _)| entry));
        match index.map(|index| &matching.origins[index]) {
            Some(Origin::Ambiguous(candidates)) => entries.extend(candidates),
            Some(Origin::Moved(entry) | Origin::Copied(entry)) => entries.push(*entry),
            Some(Origin::Own) => {}
            None => entries.extend(self.iter_equal_entries(file).map(|(entry, _)| entry)),
        }
        if let Some(index) = index {
            let compared = evidence.message_overlaps.range((index, 0)..=(index, usize::MAX));
            let compared = compared.map(|(&(_, entry), _)| entry);
            entries.extend(compared.filter(|&entry| match get_overlap(evidence, index, entry) {
                Overlap::Partial => evidence.entries[entry].presence == Presence::Missing,
                overlap => overlap == Overlap::Complete,
            }));
        }
        entries.retain(|&entry| evidence.entries[entry].path != file.path_digest);
        entries
    }

    /// Whether a changed file at another path may continue the document of `entry`.
    pub fn may_have_moved(&self, entry: usize) -> bool {
        let list_entries = || {
            let files = self.evidence.files.iter().enumerate();
            files
                .flat_map(|(index, changed)| {
                    self.list_continued_entries(&changed.file, Some(index))
                })
                .collect()
        };
        self.continued_entries.get_or_init(list_entries).contains(&entry)
    }

    /// Iterates over the entries whose file `file` may be: by its bytes, its name or its birth time.
    pub fn iter_candidates(&self, file: &LocalFile) -> impl Iterator<Item = usize> + use<'a, '_> {
        let by_content = self.by_content.get(&file.content).filter(|_| file.length > 0);
        let by_name = self.by_name.get(&file.get_name_digest());
        let by_birth_time = self.by_birth_time.get(&file.state.birth_time);
        [by_content, by_name, by_birth_time].into_iter().flatten().flatten().copied()
    }
}

/// Whether `path` has one of `extensions`, in any letter case.
pub(super) fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension()
        .is_some_and(|own| extensions.iter().any(|other| own.eq_ignore_ascii_case(other)))
}
