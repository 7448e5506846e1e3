//! The counts of a report, as the matches of each search arrive. It holds no term's matches.

use foldhash::HashMap;
use sealdex_text::DuplicateKey;

use crate::record::relation::FamilyRole;
use crate::search::{DocumentKey, MatchSet};

/// In [`Tally::term_indexes`].
const NO_TERM: u32 = u32::MAX;
const SEVERAL_TERMS: u32 = u32::MAX - 1;
/// In [`Tally::family_indexes`].
const NO_FAMILY: u32 = u32::MAX;

/// What one term finds among some documents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HitCounts {
    /// The documents that match.
    pub hits: u64,
    /// Those that match no other term.
    pub unique_hits: u64,
    /// The hits and the other documents of their families, whatever those match.
    pub hits_with_families: u64,
}

/// What one term finds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupedCounts {
    /// Among all searched documents.
    pub all: HitCounts,
    /// Among those of each group. A document with several values is in several.
    pub groups: Vec<HitCounts>,
}

pub(super) struct Tally {
    /// The searched documents, ascending. The next three have an item for each.
    keys: Vec<DocumentKey>,
    /// The one term so far that matches the document.
    term_indexes: Vec<u32>,
    family_indexes: Vec<u32>,
    group_set_indexes: Vec<u32>,
    /// For each document, the index of the copy that stands for it. Empty unless copies count once.
    first_copies: Vec<u32>,
    /// The documents of each family that the caller may read, searched or not.
    family_sizes: Vec<u32>,
    /// The distinct sets of groups that documents have. The first is empty.
    group_sets: Vec<Vec<u32>>,
    group_count: u32,
    terms: Vec<GroupedCounts>,
}

/// The sizes of some families. Those with a duplicate key in common are copies, and become one.
struct Families {
    /// A disjoint-set forest.
    parents: Vec<u32>,
    /// Valid for the roots.
    sizes: Vec<u32>,
    indexes_by_key: HashMap<DuplicateKey, u32>,
}

impl Families {
    fn new(count: usize) -> Self {
        Self {
            parents: (0..count as u32).collect(),
            sizes: vec![0; count],
            indexes_by_key: HashMap::default(),
        }
    }

    fn add_member(&mut self, index: u32, key: Option<DuplicateKey>) {
        let root = self.find_root(index);
        let Some(copy_index) = key.and_then(|key| self.indexes_by_key.insert(key, root)) else {
            self.sizes[root as usize] += 1;
            return;
        };
        let other_root = self.find_root(copy_index);
        if other_root != root {
            self.parents[root as usize] = other_root;
            self.sizes[other_root as usize] += self.sizes[root as usize];
        }
    }

    fn find_root(&mut self, mut index: u32) -> u32 {
        while self.parents[index as usize] != index {
            self.parents[index as usize] = self.parents[self.parents[index as usize] as usize];
            index = self.parents[index as usize];
        }
        index
    }
}

impl Tally {
    pub fn estimate_memory(document_count: usize, term_count: usize, group_count: usize) -> usize {
        // With an entry in the table of families for each document.
        64 * document_count + size_of::<HitCounts>() * (term_count + 2) * (group_count + 2)
    }

    /// `parents` and `attachments` are all that the caller may read.
    pub fn new(
        documents: &MatchSet,
        parents: &MatchSet,
        attachments: &MatchSet,
        deduplicates: bool,
    ) -> Self {
        let mut keys = Vec::with_capacity(documents.count_matches());
        let (mut first_copies, mut indexes_by_key) = (Vec::new(), HashMap::default());
        documents.visit_matches(|key, document| {
            let index = keys.len() as u32;
            keys.push(key);
            if deduplicates {
                let key = document.get_duplicate_key();
                first_copies
                    .push(key.map_or(index, |key| *indexes_by_key.entry(key).or_insert(index)));
            }
        });
        let mut family_indexes = vec![NO_FAMILY; keys.len()];
        let mut indexes_by_id = HashMap::<[u8; 16], u32>::default();
        let members = [(parents, FamilyRole::Parent), (attachments, FamilyRole::Attachment)];
        let hash_family = |id: &[u8], role: FamilyRole| {
            let hash = blake3::hash(role.get_family_id(&String::from_utf8_lossy(id)).as_bytes());
            *hash.as_bytes().first_chunk().expect("32 bytes")
        };
        for (set, role) in members {
            let mut start = 0;
            set.visit_matches(|key, member| {
                if let Some(index) = find_key(&keys, &mut start, key) {
                    let next_index = indexes_by_id.len() as u32;
                    family_indexes[index] = *indexes_by_id
                        .entry(hash_family(&member.get_id(), role))
                        .or_insert(next_index);
                }
            });
        }
        let mut families = Families::new(indexes_by_id.len());
        for (set, role) in members.into_iter().filter(|_| !indexes_by_id.is_empty()) {
            set.visit_matches(|_, member| {
                if let Some(&index) = indexes_by_id.get(&hash_family(&member.get_id(), role)) {
                    families.add_member(
                        index,
                        deduplicates.then(|| member.get_duplicate_key()).flatten(),
                    );
                }
            });
        }
        for index in family_indexes.iter_mut().filter(|index| **index != NO_FAMILY) {
            *index = families.find_root(*index);
        }
        let family_sizes = families.sizes;
        Self {
            term_indexes: vec![NO_TERM; keys.len()],
            group_set_indexes: vec![0; keys.len()],
            keys,
            first_copies,
            family_indexes,
            family_sizes,
            group_sets: vec![Vec::new()],
            group_count: 0,
            terms: Vec::new(),
        }
    }

    /// All groups must precede the terms.
    pub fn add_group(mut self, members: &MatchSet) -> Self {
        let mut extended_sets = HashMap::default();
        for index in self.list_indexes(members) {
            let set_index = &mut self.group_set_indexes[index as usize];
            *set_index = *extended_sets.entry(*set_index).or_insert_with(|| {
                let extended =
                    [&self.group_sets[*set_index as usize][..], &[self.group_count]].concat();
                self.group_sets.push(extended);
                self.group_sets.len() as u32 - 1
            });
        }
        self.group_count += 1;
        self
    }

    /// `hits` is `None` for a term that has failed.
    pub fn add_term(mut self, hits: Option<&MatchSet>) -> Self {
        let indexes = hits.map(|hits| self.list_indexes(hits)).unwrap_or_default();
        for &index in &indexes {
            let term_index = &mut self.term_indexes[index as usize];
            *term_index =
                if *term_index == NO_TERM { self.terms.len() as u32 } else { SEVERAL_TERMS };
        }
        self.terms.push(self.count_hits(indexes.into_iter().map(|index| index as usize)));
        self
    }

    /// Returns the counts of all documents, of the hits of any term, and of each term.
    pub fn finish(mut self) -> (GroupedCounts, GroupedCounts, Vec<GroupedCounts>) {
        let documents = self.count_hits((0..self.keys.len()).filter(|&index| {
            self.first_copies.get(index).is_none_or(|&first| first as usize == index)
        }));
        let mut total = self
            .count_hits((0..self.keys.len()).filter(|&index| self.term_indexes[index] != NO_TERM));
        let mut terms = std::mem::take(&mut self.terms);
        for (index, &term_index) in self.term_indexes.iter().enumerate() {
            let Some(term) = terms.get_mut(term_index as usize) else { continue };
            for counts in [term, &mut total] {
                counts.all.unique_hits += 1;
                self.get_groups(index)
                    .iter()
                    .for_each(|&group| counts.groups[group as usize].unique_hits += 1);
            }
        }
        (documents, total, terms)
    }

    /// Returns the indexes in `keys` of the documents of `set`, or of the copies that stand for them.
    fn list_indexes(&self, set: &MatchSet) -> Vec<u32> {
        let (mut indexes, mut start) = (Vec::with_capacity(set.count_matches()), 0);
        set.visit_matches(|key, _| {
            indexes.extend(find_key(&self.keys, &mut start, key).map(|index| index as u32))
        });
        if !self.first_copies.is_empty() {
            indexes.iter_mut().for_each(|index| *index = self.first_copies[*index as usize]);
            indexes.sort_unstable();
            indexes.dedup();
        }
        indexes
    }

    fn get_groups(&self, index: usize) -> &[u32] {
        match &self.group_sets[self.group_set_indexes[index] as usize][..] {
            [] => std::slice::from_ref(&self.group_count),
            groups => groups,
        }
    }

    /// Counts all but the unique hits.
    fn count_hits(&self, indexes: impl Iterator<Item = usize>) -> GroupedCounts {
        let mut all = HitCounts::default();
        let mut groups = vec![all; self.group_count as usize + 1];
        let mut families = Vec::new();
        for index in indexes {
            let family = self.family_indexes[index];
            let add_hit = |counts: &mut HitCounts| {
                counts.hits += 1;
                counts.hits_with_families += u64::from(family == NO_FAMILY);
            };
            add_hit(&mut all);
            for &group in self.get_groups(index) {
                add_hit(&mut groups[group as usize]);
                families.extend(
                    (family != NO_FAMILY).then_some(u64::from(family) << 32 | u64::from(group)),
                );
            }
        }
        families.sort_unstable();
        families.dedup();
        for pairs in families.chunk_by(|left, right| left >> 32 == right >> 32) {
            let size = u64::from(self.family_sizes[(pairs[0] >> 32) as usize]);
            all.hits_with_families += size;
            pairs.iter().for_each(|&pair| groups[pair as u32 as usize].hits_with_families += size);
        }
        GroupedCounts { all, groups }
    }
}

/// Returns the index of `key` in the ascending `keys`, which is at least `start`, and advances that.
fn find_key(keys: &[DocumentKey], start: &mut usize, key: DocumentKey) -> Option<usize> {
    let mut step = 1;
    while keys.get(*start + step).is_some_and(|next| *next <= key) {
        (*start, step) = (*start + step, 2 * step);
    }
    let window = &keys[*start..keys.len().min(*start + step)];
    *start += window.partition_point(|next| *next < key);
    (keys.get(*start) == Some(&key)).then_some(*start)
}
