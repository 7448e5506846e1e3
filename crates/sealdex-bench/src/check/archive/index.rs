//! A plaintext index of the searched clauses over one chunk of regenerated texts.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;

use crate::check::history::History;
use crate::workload::archive::{
    ArchiveText, Clause, Labels, MAX_PHRASE_LENGTH, PREFIX_LENGTH, PROXIMITY, Word,
};

/// With fewer rows, testing each is faster than intersecting bitmaps.
const MIN_BITMAP_ROWS: usize = 64;

/// Gives each distinct searched clause a dense index.
#[derive(Default)]
pub(super) struct ClauseTable {
    indexes: HashMap<Clause, usize>,
    word_uses: HashMap<Word, WordUses>,
    has_prefixes: bool,
}

/// The clauses that may start at an occurrence of a word.
#[derive(Default)]
struct WordUses {
    word_clause: Option<usize>,
    starts_phrase: bool,
    is_in_proximity: bool,
}

/// One version of a text.
pub(super) struct Row {
    pub number: u32,
    pub version: u8,
    pub is_updated: bool,
    pub labels: Labels,
}

pub(super) struct ChunkIndex {
    /// In ascending order of `number`.
    pub rows: Vec<Row>,
    /// The ascending rows that satisfy each clause.
    lists: Vec<Vec<u32>>,
    /// The same, for the clauses that have at least [`MIN_BITMAP_ROWS`].
    bitmaps: Vec<Option<FixedBitSet>>,
}

impl ClauseTable {
    /// Returns the index of `clause`.
    pub fn add_clause(&mut self, clause: Clause) -> usize {
        let next_index = self.indexes.len();
        let index = *self.indexes.entry(clause).or_insert(next_index);
        let uses = &mut self.word_uses;
        match clause {
            Clause::Label(_) => {}
            Clause::Word(word) => uses.entry(word).or_default().word_clause = Some(index),
            Clause::Phrase([first, ..]) => uses.entry(first).or_default().starts_phrase = true,
            Clause::Prefix(_) => self.has_prefixes = true,
            Clause::Near(first, second) => {
                uses.entry(first).or_default().is_in_proximity = true;
                uses.entry(second).or_default().is_in_proximity = true;
            }
        }
        index
    }

    /// Calls `visit` at least once with the index of each clause that `text` satisfies.
    fn visit_satisfied_clauses(&self, text: &ArchiveText, mut visit: impl FnMut(usize)) {
        let find_index = |clause| self.indexes.get(&clause).copied();
        text.labels.into_iter().map(Clause::Label).filter_map(find_index).for_each(&mut visit);
        for (position, &word) in text.words.iter().enumerate() {
            if self.has_prefixes
                && let Some(index) = find_index(Clause::Prefix(word.get_prefix(PREFIX_LENGTH)))
            {
                visit(index);
            }
            let Some(uses) = self.word_uses.get(&word) else { continue };
            uses.word_clause.map(&mut visit);
            let words = &text.words[position..];
            if uses.starts_phrase {
                let phrases = (2..=MAX_PHRASE_LENGTH).filter_map(|length| words.get(..length));
                phrases.map(Clause::new_phrase).filter_map(find_index).for_each(&mut visit);
            }
            if uses.is_in_proximity {
                let pairs = words[1..].iter().map(|&other| Clause::new_near(word, other));
                pairs.take(PROXIMITY).filter_map(find_index).for_each(&mut visit);
            }
        }
    }
}

impl ChunkIndex {
    /// Indexes every version that the texts `numbers` have during the run.
    pub fn build(history: &History, numbers: Range<u32>, clauses: &ClauseTable) -> Self {
        let mut rows = Vec::new();
        let mut lists = vec![Vec::new(); clauses.indexes.len()];
        for number in numbers {
            for version in history.list_versions(number) {
                let text = ArchiveText::generate_version(history.corpus.seed, number, version);
                let row = rows.len() as u32;
                clauses.visit_satisfied_clauses(&text, |index| {
                    if lists[index].last() != Some(&row) {
                        lists[index].push(row);
                    }
                });
                let is_updated = history.is_updated(number);
                rows.push(Row { number, version, is_updated, labels: text.labels });
            }
        }
        let build_bitmap = |list: &Vec<u32>| {
            (list.len() >= MIN_BITMAP_ROWS).then(|| {
                let mut bitmap = FixedBitSet::with_capacity(rows.len());
                bitmap.extend(list.iter().map(|&row| row as usize));
                bitmap
            })
        };
        let bitmaps = lists.iter().map(build_bitmap).collect();
        Self { rows, lists, bitmaps }
    }

    /// Returns the rows that satisfy all the clauses with `indexes`, in ascending order.
    pub fn find_matches(&self, indexes: &[usize]) -> Vec<&Row> {
        let rarest = indexes.iter().min_by_key(|&&index| self.lists[index].len());
        let rarest = *rarest.expect("a query has a clause");
        if let Some(mut rows) = self.bitmaps[rarest].clone() {
            let bitmaps = indexes.iter().flat_map(|&index| &self.bitmaps[index]);
            bitmaps.for_each(|bitmap| rows.intersect_with(bitmap));
            return rows.ones().map(|row| &self.rows[row]).collect();
        }
        let is_match = |row: &&u32| {
            indexes.iter().all(|&index| match &self.bitmaps[index] {
                Some(bitmap) => bitmap.contains(**row as usize),
                None => self.lists[index].binary_search(row).is_ok(),
            })
        };
        self.lists[rarest].iter().filter(is_match).map(|&row| &self.rows[row as usize]).collect()
    }
}
