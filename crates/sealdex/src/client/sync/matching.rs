//! Pairs changed files with the entries that they continue, and finds renamed directories. No I/O.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;

use sealdex_api::{PathDigest, digest_path, iter_source_directories};

use super::differences::{Differences, is_file_expected};
use super::evidence::{ChangedFile, Evidence, KnownEntry, Presence};
use super::local_file::LocalFile;
use super::new_directories::NewDirectories;
use super::options::AddOptions;
use super::rules::Rename;

/// How a file relates to the entries of other paths.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum Origin {
    /// It is new, or continues the entry of its own path.
    #[default]
    Own,
    /// The file of this entry has moved here. Its document or its tombstone follows.
    Moved(usize),
    /// Likewise, but the entry's document stays, so the file gets a new one with the same labels.
    Copied(usize),
    /// It continues one of these entries, which differ in their labels or in having a document.
    Ambiguous(Vec<usize>),
}

pub(super) struct Matching {
    /// For each file.
    pub origins: Vec<Origin>,
    /// For each entry of a [`Origin::Moved`] or [`Origin::Copied`], the file.
    pub successors: HashMap<usize, usize>,
    /// Each precedes those under it.
    pub renames: Vec<Rename>,
}

struct Matcher<'a> {
    evidence: &'a Evidence,
    options: &'a AddOptions,
    matching: Matching,
    /// The files and the entries that may still be paired.
    files: Vec<usize>,
    entries: Vec<usize>,
}

/// `is_directory_missing` asks the file system about a path.
pub(super) fn match_files(
    evidence: &Evidence,
    options: &AddOptions,
    differences: &Differences,
    is_directory_missing: impl FnMut(&[u64]) -> bool,
) -> Matching {
    let mut matcher = Matcher::new(evidence, options);
    if let Some(&entry) = options.moved_from.as_ref().and_then(|id| evidence.entries_by_id.get(id))
    {
        if evidence.files.first().is_some_and(|first| first.own_entry != Some(entry)) {
            matcher.add_pair(0, entry);
        }
        return matcher.matching;
    }
    for (index, ChangedFile { file, .. }) in evidence.files.iter().enumerate() {
        let original = differences
            .outdated_copies
            .get(&file.source)
            .and_then(|id| evidence.entries_by_id.get(id));
        if let Some(&entry) =
            original.filter(|&&entry| evidence.entries[entry].key.content == file.content)
        {
            matcher.add_pair(index, entry);
            matcher.matching.origins[index] = Origin::Copied(entry);
        }
    }
    matcher.pair_equal_files();
    matcher.pair_edited_files(|path, birth_time| {
        Some((*path.last()?, Some(birth_time).filter(|&time| time != 0)?))
    });
    matcher.find_renames(&differences.new_directories, is_directory_missing);
    matcher.pair_files_of_renamed_directories();
    matcher.keep_documents_in_place();
    matcher.matching
}

impl<'a> Matcher<'a> {
    fn new(evidence: &'a Evidence, options: &'a AddOptions) -> Self {
        let files = (0..evidence.files.len()).filter(|&index| {
            let own_entry = evidence.files[index].own_entry.map(|own| &evidence.entries[own]);
            !options.skip && own_entry.is_none_or(KnownEntry::has_left)
        });
        let entries = (0..evidence.entries.len()).filter(|&index| {
            let entry = &evidence.entries[index];
            entry.has_left() && (entry.document.is_some() || options.sync && entry.is_tombstone())
        });
        let origins = vec![Origin::Own; evidence.files.len()];
        let matching = Matching { origins, successors: HashMap::new(), renames: Vec::new() };
        Self { evidence, options, matching, files: files.collect(), entries: entries.collect() }
    }

    fn get_file(&self, index: usize) -> &'a LocalFile {
        &self.evidence.files[index].file
    }

    fn add_pair(&mut self, file: usize, entry: usize) {
        self.matching.origins[file] = Origin::Moved(entry);
        self.matching.successors.insert(entry, file);
    }

    /// Returns the unpaired ones of `files` and `entries` that share a key, grouped by it.
    fn group_candidates<K: Eq + Hash>(
        &self,
        (files, entries): (&[usize], &[usize]),
        get_file_key: impl Fn(&'a ChangedFile) -> Option<K>,
        get_entry_key: impl Fn(&'a KnownEntry) -> Option<K>,
    ) -> Vec<(Vec<usize>, Vec<usize>)> {
        let mut groups = HashMap::<K, (Vec<_>, Vec<_>)>::new();
        for &index in entries.iter().filter(|index| !self.matching.successors.contains_key(index)) {
            if let Some(key) = get_entry_key(&self.evidence.entries[index]) {
                groups.entry(key).or_default().1.push(index);
            }
        }
        for &index in files.iter().filter(|&&index| self.matching.origins[index] == Origin::Own) {
            let key = get_file_key(&self.evidence.files[index]);
            key.and_then(|key| groups.get_mut(&key))
                .into_iter()
                .for_each(|group| group.0.push(index));
        }
        groups.into_values().filter(|(files, _)| !files.is_empty()).collect()
    }

    /// Pairs files that have the bytes of an entry: by birth time, and then by the most similar path.
    fn pair_equal_files(&mut self) {
        let (evidence, is_sync) = (self.evidence, self.options.sync);
        let find_tombstone = |file| evidence.find_own_tombstone(file).filter(|_| is_sync);
        // A tombstone that an earlier command has missed yields to every other entry.
        let is_current =
            |entry: &KnownEntry| entry.document.is_some() || is_file_expected(&entry.state);
        for pairs_current in [true, false] {
            let groups = self.group_candidates(
                (&self.files, &self.entries),
                |ChangedFile { file, .. }| {
                    let is_known = find_tombstone(file)
                        .is_some_and(|(_, own)| file.has_birth_time(&own.state));
                    (file.state.birth_time != 0 && !is_known)
                        .then_some((file.content, file.state.birth_time))
                },
                |entry| {
                    (is_current(entry) == pairs_current)
                        .then_some((entry.key.content, entry.state.birth_time))
                },
            );
            groups.iter().for_each(|(files, entries)| self.pair_by_path(files, entries));
        }
        let groups = self.group_candidates(
            (&self.files, &self.entries),
            |ChangedFile { file, .. }| find_tombstone(file).is_none().then_some(file.content),
            |entry| {
                (is_current(entry) && (entry.is_listed || entry.is_synchronized))
                    .then_some(entry.key.content)
            },
        );
        groups.iter().for_each(|(files, entries)| self.pair_by_path(files, entries));
    }

    /// Pairs equal files by their longest common suffix, and among those by the longest prefix.
    fn pair_by_path(&mut self, files: &[usize], entries: &[usize]) {
        let depths = files.iter().map(|&index| self.get_file(index).path_digest.len());
        let max_depth = depths.max().unwrap_or_default();
        let is_empty = self.get_file(files[0]).length == 0;
        for suffix_length in (0..=max_depth).rev() {
            let get_suffix = |path: &'a PathDigest, modification_time: u32| {
                let suffix = &path[path.len().checked_sub(suffix_length)?..];
                Some((suffix, (is_empty && suffix.is_empty()).then_some(modification_time)))
            };
            let groups = self.group_candidates(
                (files, entries),
                |ChangedFile { file, .. }| {
                    get_suffix(&file.path_digest, file.state.modification_time)
                },
                |entry| get_suffix(&entry.path, entry.state.modification_time),
            );
            for (files, entries) in groups {
                for prefix_length in (0..=max_depth).rev() {
                    let groups = self.group_candidates(
                        (&files, &entries),
                        |changed| changed.file.path_digest.get(..prefix_length),
                        |entry| entry.path.get(..prefix_length),
                    );
                    groups.iter().for_each(|(files, entries)| self.pair_ties(files, entries));
                }
            }
        }
    }

    /// Pairs candidates that nothing tells apart, unless the choice would matter.
    fn pair_ties(&mut self, files: &[usize], entries: &[usize]) {
        let get_outcome = |index: &usize| {
            let entry = &self.evidence.entries[*index];
            entry.document.as_ref().map(|_| &entry.label_hashes)
        };
        if entries.iter().all(|index| get_outcome(index) == get_outcome(&entries[0])) {
            files.iter().zip(entries).for_each(|(&file, &entry)| self.add_pair(file, entry));
        } else {
            for &file in files {
                self.matching.origins[file] = Origin::Ambiguous(entries.to_vec());
            }
        }
    }

    /// Pairs each new file with the only missing document that has its key. `get_key` takes a path
    /// and a birth time.
    fn pair_edited_files<K: Eq + Hash>(&mut self, get_key: impl Fn(&[u64], u64) -> Option<K>) {
        let groups = self.group_candidates(
            (&self.files, &self.entries),
            |ChangedFile { file, own_entry }| {
                get_key(&file.path_digest, file.state.birth_time).filter(|_| own_entry.is_none())
            },
            |entry| {
                let is_movable = entry.presence == Presence::Missing && entry.document.is_some();
                get_key(&entry.path, entry.state.birth_time).filter(|_| is_movable)
            },
        );
        for (files, entries) in groups {
            if let ([file], [entry]) = (&files[..], &entries[..]) {
                self.add_pair(*file, *entry);
            }
        }
    }

    /// A new directory is the rename of a missing one if it has half of that one's files, and those
    /// are most of its moved files.
    fn find_renames(
        &mut self,
        new_directories: &NewDirectories,
        mut is_directory_missing: impl FnMut(&[u64]) -> bool,
    ) {
        let mut votes = BTreeMap::<_, (usize, Option<&str>, &[u64])>::new();
        let (mut old_counts, mut new_counts) =
            (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
        for (&entry, &file) in &self.matching.successors {
            let (entry, file) = (&self.evidence.entries[entry], self.get_file(file));
            let source = entry.document.as_ref().and_then(|document| document.source.as_deref());
            let mut old_sources = source.into_iter().flat_map(iter_source_directories);
            let mut new_sources = iter_source_directories(&file.source);
            let (mut old_path, mut new_path) = (&entry.path[..], &file.path_digest[..]);
            while old_path.len() > 1 && new_path.len() > 1 && old_path.last() == new_path.last() {
                (old_path, new_path) =
                    (&old_path[..old_path.len() - 1], &new_path[..new_path.len() - 1]);
                let key = (new_sources.next().unwrap_or_default(), old_path);
                let vote = votes.entry(key).or_insert((0, None, new_path));
                (vote.0, vote.1) = (vote.0 + 1, old_sources.next().or(vote.1));
            }
            count_ancestors(&mut new_counts, &file.path_digest);
        }
        for entry in self.entries.iter().map(|&index| &self.evidence.entries[index]) {
            if entry.document.is_some() || is_file_expected(&entry.state) {
                count_ancestors(&mut old_counts, &entry.path);
            }
        }
        for ((new_source, old_path), (count, old_source, new_path)) in votes {
            if count * 2 >= old_counts.get(old_path).copied().unwrap_or_default()
                && count * 2 > new_counts[new_path]
                && new_directories.contains_directory(new_path)
                && is_directory_missing(old_path)
            {
                let (old_source, new_source) =
                    (old_source.map(str::to_owned), new_source.to_owned());
                self.matching.renames.push(Rename {
                    old_path: old_path.to_vec(),
                    old_source,
                    new_source,
                    is_proven: true,
                });
            }
        }
    }

    fn pair_files_of_renamed_directories(&mut self) {
        let new_paths = index_renames(&self.matching.renames);
        self.pair_edited_files(|path, _| {
            map_path(&new_paths, path).or_else(|| Some(path.to_vec()))
        });
    }

    /// Turns a move into a copy if the document is still needed where it is: as the earlier version
    /// of the file that has taken its path, or because its directory is not synchronized.
    fn keep_documents_in_place(&mut self) {
        let Self { evidence, matching: Matching { origins, successors, .. }, .. } = self;
        let mut stored_files = Vec::from_iter(0..origins.len());
        for (&index, &successor) in successors.iter() {
            let (entry, file) = (&evidence.entries[index], &evidence.files[successor].file);
            if !entry.is_synchronized && !file.has_birth_time(&entry.state) {
                origins[successor] = Origin::Copied(index);
            }
        }
        while let Some(index) = stored_files.pop() {
            if let Some(own_entry) = evidence.files[index].own_entry
                && let Some(&successor) = successors.get(&own_entry)
                && !matches!(origins[index], Origin::Moved(_))
                && matches!(origins[successor], Origin::Moved(_))
            {
                origins[successor] = Origin::Copied(own_entry);
                stored_files.push(successor);
            }
        }
    }
}

fn count_ancestors<'a>(counts: &mut HashMap<&'a [u64], usize>, path: &'a [u64]) {
    (1..path.len()).for_each(|length| *counts.entry(&path[..length]).or_default() += 1);
}

/// Returns the new paths of the renamed directories, by their old paths.
pub(super) fn index_renames(renames: &[Rename]) -> HashMap<PathDigest, PathDigest> {
    renames
        .iter()
        .map(|rename| (rename.old_path.clone(), digest_path(&rename.new_source)))
        .collect()
}

/// Returns what `path` has become, if one of its directories is in `new_paths`.
pub(super) fn map_path(
    new_paths: &HashMap<PathDigest, PathDigest>,
    path: &[u64],
) -> Option<PathDigest> {
    (0..path.len())
        .rev()
        .find_map(|length| Some([new_paths.get(&path[..length])?, &path[length..]].concat()))
}
