//! Pairs changed files with the entries that they continue, and finds renamed directories. No I/O.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;

use sealdex_api::{ContentDigest, PathDigest, digest_path, iter_source_directories};

use super::differences::{Differences, is_file_expected};
use super::evidence::{ChangedFile, Evidence, KnownEntry, Presence};
use super::local_file::LocalFile;
use super::new_directories::NewDirectories;
use super::options::AddOptions;
use super::overlap::{Overlap, get_overlap, is_container};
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

impl Origin {
    /// Returns the entry that the file is paired with.
    pub fn get_entry(&self) -> Option<usize> {
        match self {
            Self::Moved(entry) | Self::Copied(entry) => Some(*entry),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Matching {
    /// For each file.
    pub origins: Vec<Origin>,
    /// For each entry of a [`Origin::Moved`] or [`Origin::Copied`], the file.
    pub successors: HashMap<usize, usize>,
    /// Each precedes those under it.
    pub renames: Vec<Rename>,
    /// The paired files that may as well be unrelated to the file of their entry's document.
    pub guesses: HashSet<usize>,
    /// The entries whose successors have the same path under a renamed directory.
    renamed_entries: HashSet<usize>,
    /// The unpaired files with the birth time of another path's document, and not that of their own.
    displaced_files: HashSet<usize>,
    /// For each entry with a document, the file that has its path.
    occupants: HashMap<usize, usize>,
}

impl Matching {
    pub fn get_occupant(&self, entry: usize) -> Option<usize> {
        self.occupants.get(&entry).copied()
    }

    /// Whether the document or the tombstone of `entry` leaves its path.
    pub fn is_moving(&self, entry: usize) -> bool {
        self.successors.get(&entry).is_some_and(|&file| self.origins[file] == Origin::Moved(entry))
    }

    /// Whether `file` is known to come from another path, so that it is no version of its own path's file.
    pub fn has_other_origin(&self, file: usize) -> bool {
        self.origins[file].get_entry().is_some() || self.displaced_files.contains(&file)
    }

    /// Whether `entry` has moved with its directory.
    pub fn is_renamed(&self, entry: usize) -> bool {
        self.renamed_entries.contains(&entry)
    }

    /// Whether the successor of `entry` is its file itself, and not just an equal one.
    pub fn is_same_file(&self, evidence: &Evidence, entry: usize) -> bool {
        let successor = self.successors.get(&entry).map(|&file| &evidence.files[file].file);
        self.is_renamed(entry)
            || successor.is_some_and(|file| file.has_birth_time(&evidence.entries[entry].state))
    }

    /// Whether the members of the container `entry` are nowhere, and a new file has its path.
    pub fn is_container_recreated(&self, evidence: &Evidence, entry: usize) -> bool {
        self.get_occupant(entry).is_some_and(|occupant| {
            is_container(&evidence.entries[entry])
                && !self.successors.contains_key(&entry)
                && self.origins[occupant] == Origin::Own
                && !evidence.files[occupant].file.has_birth_time(&evidence.entries[entry].state)
                && get_overlap(evidence, occupant, entry) == Overlap::Disjoint
        })
    }
}

/// The paired files that have one path under an old and a new directory.
#[derive(Default)]
struct RenameVotes<'a> {
    count: usize,
    old_source: Option<&'a str>,
    new_path: &'a [u64],
    /// Whether the content of one of them shows which file it is.
    is_identified: bool,
    /// Whether that one has no other birth time than its entry.
    is_proven: bool,
}

struct Matcher<'a> {
    evidence: &'a Evidence,
    options: &'a AddOptions,
    matching: Matching,
    /// The files and the entries that may still be paired.
    files: Vec<usize>,
    entries: Vec<usize>,
    /// The bytes of the documents whose files are still there.
    present_contents: HashSet<ContentDigest>,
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
    matcher.pair_mailboxes(true);
    matcher.pair_equal_files();
    matcher.pair_mailboxes(false);
    matcher.pair_files_by_name();
    matcher.find_guesses();
    matcher.find_renames(&differences.new_directories, is_directory_missing);
    matcher.add_marker_renames(&differences.marker_renames);
    matcher.pair_files_of_renamed_directories();
    if options.allow_missing_labels && differences.trees.is_empty() {
        matcher.remove_disputed_pairs();
    }
    matcher.find_displaced_files();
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
        let occupants = evidence.files.iter().enumerate();
        let occupants = occupants.filter_map(|(index, changed)| Some((changed.own_entry?, index)));
        let matching = Matching { origins, occupants: occupants.collect(), ..Matching::default() };
        let originals =
            evidence.entries.iter().filter(|entry| entry.document.is_some() && !entry.has_left());
        let present_contents = originals.map(|entry| entry.key.content).collect();
        Self {
            evidence,
            options,
            matching,
            files: files.collect(),
            entries: entries.collect(),
            present_contents,
        }
    }

    fn get_file(&self, index: usize) -> &'a LocalFile {
        &self.evidence.files[index].file
    }

    fn add_pair(&mut self, file: usize, entry: usize) {
        self.matching.origins[file] = Origin::Moved(entry);
        self.matching.successors.insert(entry, file);
    }

    fn list_pairs(&self) -> Vec<(usize, usize)> {
        let origins = self.matching.origins.iter().enumerate();
        origins.filter_map(|(file, origin)| Some((file, origin.get_entry()?))).collect()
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

    /// Pairs a stored mailbox with the only other file that has all its messages and more, unless the
    /// file at its path or the mailbox at that file's path has a claim.
    fn pair_mailboxes(&mut self, needs_birth_time: bool) {
        let Self { evidence, matching, .. } = &*self;
        let is_unpaired = |file: usize, entry: usize| {
            matching.origins[file] == Origin::Own && !matching.successors.contains_key(&entry)
        };
        let has_claim = |file: usize, entry: usize| {
            is_unpaired(file, entry)
                && is_container(&evidence.entries[entry])
                && get_overlap(evidence, file, entry) != Overlap::Disjoint
        };
        let pairs = evidence.message_overlaps.keys().copied().filter(|&(file, entry)| {
            let (changed, stored) = (&evidence.files[file], &evidence.entries[entry]);
            is_unpaired(file, entry)
                && self.files.binary_search(&file).is_ok()
                && self.entries.binary_search(&entry).is_ok()
                && changed.file.content != stored.key.content
                && !self.present_contents.contains(&changed.file.content)
                && (!needs_birth_time || changed.file.has_birth_time(&stored.state))
                && get_overlap(evidence, file, entry) == Overlap::Complete
                && !changed.own_entry.is_some_and(|own| has_claim(file, own))
                && !matching.get_occupant(entry).is_some_and(|other| has_claim(other, entry))
        });
        let pairs = Vec::from_iter(pairs);
        let (mut file_counts, mut entry_counts) = (HashMap::new(), HashMap::new());
        for &(file, entry) in &pairs {
            *file_counts.entry(file).or_insert(0) += 1;
            *entry_counts.entry(entry).or_insert(0) += 1;
        }
        for (file, entry) in pairs {
            if (file_counts[&file], entry_counts[&entry]) == (1, 1) {
                self.add_pair(file, entry);
            }
        }
    }

    /// Pairs each file with the only document that has its key.
    fn pair_edited_files<K: Eq + Hash>(
        &mut self,
        get_file_key: impl Fn(&'a ChangedFile) -> Option<K>,
        get_entry_key: impl Fn(&'a KnownEntry) -> Option<K>,
    ) {
        let groups = self.group_candidates((&self.files, &self.entries), get_file_key, |entry| {
            get_entry_key(entry).filter(|_| entry.document.is_some())
        });
        for (files, entries) in groups {
            if let ([file], [entry]) = (&files[..], &entries[..]) {
                self.add_pair(*file, *entry);
                self.matching.guesses.insert(*file);
            }
        }
    }

    /// Pairs new files with the missing ones that had their name and their birth time.
    fn pair_files_by_name(&mut self) {
        let get_key = |path: &[u64], birth_time: u64| {
            Some((*path.last()?, Some(birth_time).filter(|&time| time != 0)?))
        };
        self.pair_edited_files(
            |ChangedFile { file, own_entry }| {
                get_key(&file.path_digest, file.state.birth_time).filter(|_| own_entry.is_none())
            },
            |entry| {
                let is_movable = entry.presence == Presence::Missing && entry.is_synchronized;
                get_key(&entry.path, entry.state.birth_time).filter(|_| is_movable)
            },
        );
    }

    /// Without an equal birth time, content identifies a missing file only if no other file has it.
    fn find_guesses(&mut self) {
        let evidence = self.evidence;
        for (index, entry_index) in self.list_pairs() {
            let (file, entry) = (self.get_file(index), &evidence.entries[entry_index]);
            let is_guess = if file.content != entry.key.content {
                // Another mailbox can have all messages of a small one, unless that was truncated
                // beside a copy that is named after it.
                let occupant =
                    self.matching.get_occupant(entry_index).map(|own| self.get_file(own));
                has_other_birth_time(file, entry)
                    && !occupant.is_some_and(|own| {
                        own.has_birth_time(&entry.state) && is_named_after(file, own)
                    })
            } else if file.length == 0 {
                entry.presence == Presence::Missing
                    && file.state.modification_time != entry.state.modification_time
            } else {
                let occupant = self.matching.get_occupant(entry_index);
                match occupant.filter(|&own| self.matching.origins[own] == Origin::Own) {
                    // A move keeps that time. Any file can be edited to the former text of another.
                    Some(own) => {
                        !has_modification_time(file, entry)
                            && !is_named_after(file, self.get_file(own))
                            && !is_container(entry)
                    }
                    None => {
                        entry.presence == Presence::Missing
                            && self.present_contents.contains(&file.content)
                    }
                }
            };
            if is_guess && entry.document.is_some() && !file.has_birth_time(&entry.state) {
                self.matching.guesses.insert(index);
            }
        }
    }

    /// A new directory is the rename of a missing one if it has half of that one's files, those are most
    /// of its moved files, and the content of one identifies it. Copies of a template do not count.
    fn find_renames(
        &mut self,
        new_directories: &NewDirectories,
        mut is_directory_missing: impl FnMut(&[u64]) -> bool,
    ) {
        let mut votes = BTreeMap::<_, RenameVotes>::new();
        let (mut old_counts, mut new_counts) =
            (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
        let mut abstentions = HashSet::new();
        for (file_index, entry_index) in self.list_pairs() {
            let (entry, file) = (&self.evidence.entries[entry_index], self.get_file(file_index));
            let is_identified = !self.matching.guesses.contains(&file_index);
            if !is_identified && !file.has_birth_time(&entry.state) {
                abstentions.insert(entry_index);
                continue;
            }
            let source = entry.document.as_ref().and_then(|document| document.source.as_deref());
            let mut old_sources = source.into_iter().flat_map(iter_source_directories);
            let mut new_sources = iter_source_directories(&file.source);
            let (mut old_path, mut new_path) = (&entry.path[..], &file.path_digest[..]);
            while old_path.len() > 1 && new_path.len() > 1 && old_path.last() == new_path.last() {
                (old_path, new_path) =
                    (&old_path[..old_path.len() - 1], &new_path[..new_path.len() - 1]);
                let vote = votes.entry((new_sources.next().unwrap_or_default(), old_path));
                let vote = vote.or_insert(RenameVotes { new_path, ..RenameVotes::default() });
                vote.count += 1;
                vote.old_source = old_sources.next().or(vote.old_source);
                vote.is_identified |= is_identified;
                vote.is_proven |= is_identified && !has_other_birth_time(file, entry);
            }
            count_ancestors(&mut new_counts, &file.path_digest);
        }
        for &index in self.entries.iter().filter(|index| !abstentions.contains(index)) {
            let entry = &self.evidence.entries[index];
            if entry.document.is_some() || is_file_expected(&entry.state) {
                count_ancestors(&mut old_counts, &entry.path);
            }
        }
        votes.retain(|&(_, old_path), vote| {
            vote.is_identified
                && vote.new_path != old_path
                && vote.count * 2 >= old_counts.get(old_path).copied().unwrap_or_default()
                && vote.count * 2 > new_counts[vote.new_path]
        });
        // In `2 -> 3, 1 -> 2`, the directory 2 is missing for the first rename, and new for the second.
        let paths = Vec::from_iter(votes.iter().map(|(key, vote)| (key.1, vote.new_path)));
        let reversed = Vec::from_iter(paths.iter().map(|&(old, new)| (new, old)));
        let old_paths = select_reachable(&paths, |path| is_directory_missing(path));
        let new_paths =
            select_reachable(&reversed, |path| new_directories.contains_directory(path));
        for ((new_source, old_path), vote) in votes {
            if old_paths.contains(old_path) && new_paths.contains(vote.new_path) {
                self.matching.renames.push(Rename {
                    old_path: old_path.to_vec(),
                    old_source: vote.old_source.map(str::to_owned),
                    new_source: new_source.to_owned(),
                    is_proven: vote.is_proven,
                });
            }
        }
    }

    /// A marker overrides the votes on its old and its new path.
    fn add_marker_renames(&mut self, marker_renames: &[Rename]) {
        let old_paths: HashSet<_> = marker_renames.iter().map(|rename| &rename.old_path).collect();
        let new_sources: HashSet<_> =
            marker_renames.iter().map(|rename| &rename.new_source).collect();
        let renames = &mut self.matching.renames;
        renames.retain(|rename| {
            !old_paths.contains(&rename.old_path) && !new_sources.contains(&rename.new_source)
        });
        renames.extend_from_slice(marker_renames);
        renames.sort_by(|left, right| left.new_source.cmp(&right.new_source));
    }

    /// Pairs the files that have the path of an entry under its renamed directory. If the rename is
    /// proven, that is the file at the entry's path, and so no guess.
    fn pair_files_of_renamed_directories(&mut self) {
        let (evidence, renames) = (self.evidence, &self.matching.renames);
        let proven = Vec::from_iter(renames.iter().filter(|rename| rename.is_proven).cloned());
        let (new_paths, proven_paths) = (index_renames(renames), index_renames(&proven));
        self.pair_edited_files(
            |ChangedFile { file, own_entry }| {
                let is_vacated =
                    |own: usize| map_path(&new_paths, &evidence.entries[own].path).is_some();
                own_entry.is_none_or(is_vacated).then(|| file.path_digest.clone())
            },
            |entry| map_path(&new_paths, &entry.path),
        );
        for (file, entry) in self.list_pairs() {
            let (old_path, new_path) =
                (&evidence.entries[entry].path, &self.get_file(file).path_digest);
            if map_path(&new_paths, old_path).as_ref() == Some(new_path) {
                self.matching.renamed_entries.insert(entry);
            }
            if map_path(&proven_paths, old_path).as_ref() == Some(new_path) {
                self.matching.guesses.remove(&file);
            }
        }
    }

    /// Applies the decision that a given file continues no other path's document, where that is in doubt.
    fn remove_disputed_pairs(&mut self) {
        let evidence = self.evidence;
        for (file, entry) in self.list_pairs() {
            let shares_members = evidence.files[file].own_entry.is_some_and(|own| {
                is_container(&evidence.entries[own])
                    && !self.matching.is_moving(own)
                    && get_overlap(evidence, file, own) != Overlap::Disjoint
            });
            let is_overwritten = evidence.entries[entry].presence == Presence::Overwritten;
            let is_disputed =
                is_container(&evidence.entries[entry]) && (shares_members || is_overwritten);
            if self.matching.guesses.remove(&file) || is_disputed {
                self.matching.origins[file] = Origin::Own;
                self.matching.successors.remove(&entry);
            }
        }
    }

    fn find_displaced_files(&mut self) {
        let Self { evidence, matching, .. } = self;
        let unplaced = self.entries.iter().filter(|&&index| {
            let entry = &evidence.entries[index];
            let files = matching
                .get_occupant(index)
                .into_iter()
                .chain(matching.successors.get(&index).copied());
            entry.document.is_some()
                && files
                    .into_iter()
                    .all(|file| !evidence.files[file].file.has_birth_time(&entry.state))
        });
        let birth_times: HashSet<_> =
            unplaced.map(|&index| evidence.entries[index].state.birth_time).collect();
        for (index, ChangedFile { file, own_entry }) in evidence.files.iter().enumerate() {
            // Its messages show that a mailbox continues its own document.
            let has_other_origin = |own: usize| {
                has_other_birth_time(file, &evidence.entries[own])
                    && !(is_container(&evidence.entries[own])
                        && get_overlap(evidence, index, own) == Overlap::Partial)
            };
            if own_entry.is_some_and(has_other_origin)
                && birth_times.contains(&file.state.birth_time)
            {
                matching.displaced_files.insert(index);
            }
        }
    }

    /// Turns a move into a copy if the document is still needed where it is: as the earlier version of
    /// a new file that has taken its path, because its directory is not synchronized, or because a guess
    /// would replace its content without `--delete`.
    fn keep_documents_in_place(&mut self) {
        let evidence = self.evidence;
        for (index, entry_index) in self.list_pairs() {
            let (entry, file) = (&evidence.entries[entry_index], self.get_file(index));
            let has_new_version = self.matching.get_occupant(entry_index).is_some_and(|occupant| {
                let is_rotated = is_container(entry)
                    && get_overlap(evidence, occupant, entry_index) == Overlap::Disjoint;
                !self.matching.has_other_origin(occupant)
                    && !is_rotated
                    && !self.matching.is_renamed(entry_index)
            });
            let replaces_on_guess = self.matching.guesses.contains(&index)
                && file.content != entry.key.content
                && !self.options.delete;
            // Only a listing shows that its directory is still mounted.
            let may_be_unmounted = !entry.is_listed
                && entry.presence == Presence::Missing
                && !self.matching.is_same_file(evidence, entry_index)
                && !has_modification_time(file, entry);
            if has_new_version
                || may_be_unmounted && entry.document.is_some()
                || replaces_on_guess
                || !entry.is_synchronized && !file.has_birth_time(&entry.state)
            {
                self.matching.origins[index] = Origin::Copied(entry_index);
            }
        }
    }
}

/// A move between volumes keeps that time, and an earlier release recorded none.
pub(super) fn has_modification_time(file: &LocalFile, entry: &KnownEntry) -> bool {
    file.state.modification_time == entry.state.modification_time || entry.state.is_unlisted()
}

/// Whether `file` is in the directory of `original`, and its name has the words and numbers of that
/// one's stem, as that of a backup does.
pub(super) fn is_named_after(file: &LocalFile, original: &LocalFile) -> bool {
    let Some((name, stem)) = file.path.file_name().zip(original.path.file_stem()) else {
        return false;
    };
    let (name, stem) = (name.to_string_lossy(), stem.to_string_lossy());
    let is_joined = |left: &str, right: &str| {
        left.chars().next_back().zip(right.chars().next()).is_some_and(|(left, right)| {
            left.is_numeric() && right.is_numeric() || left.is_lowercase() && right.is_lowercase()
        })
    };
    file.path.parent() == original.path.parent()
        && name.match_indices(&*stem).any(|(offset, _)| {
            !is_joined(&name[..offset], &stem) && !is_joined(&stem, &name[offset + stem.len()..])
        })
}

/// Whether both birth times are known, and differ.
pub(super) fn has_other_birth_time(file: &LocalFile, entry: &KnownEntry) -> bool {
    file.state.birth_time != 0 && entry.state.birth_time != 0 && !file.has_birth_time(&entry.state)
}

/// Returns the starts of `edges` that satisfy `is_root`, and the paths that `edges` lead to from those.
fn select_reachable<'a>(
    edges: &[(&'a [u64], &'a [u64])],
    mut is_root: impl FnMut(&[u64]) -> bool,
) -> HashSet<&'a [u64]> {
    let mut targets = HashMap::<_, Vec<_>>::new();
    edges.iter().for_each(|&(start, end)| targets.entry(start).or_default().push(end));
    let mut pending = Vec::from_iter(targets.keys().copied().filter(|start| is_root(start)));
    let mut reachable = HashSet::new();
    while let Some(path) = pending.pop() {
        reachable.insert(path);
        pending.extend(targets.remove(path).into_iter().flatten());
    }
    reachable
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
