//! Bloom filters of the pairs of adjacent words in each document of a run.
//!
//! They are stored transposed: a row holds a few bits of every document, so a search reads one row
//! to test a pair in the whole run. `journal/phrases.md` has the measurements.

use sealdex_text::visit_adjacent_words;
use serde::{Deserialize, Serialize};

use crate::record::Record;

const ROW_COUNT: u64 = 4096;
/// A document has one bit in each row for this many bytes of its record. That needs no stored
/// offsets, and gives a text 10 to 20 bits for each distinct pair.
const RECORD_BYTES_PER_COLUMN: u32 = 1536;
/// The bits that each pair sets.
pub(crate) const PROBES_PER_PAIR: usize = 2;

/// Describes the filters of one run.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PairFilter {
    /// Secret and random, so that servers cannot compute the rows of a pair.
    key: [u8; 32],
    /// 0 if no document of the run has text.
    row_bytes: u64,
}

/// One of the bits that a pair sets in a document's filter.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    pub row: u64,
    /// The position among the document's columns, in units of 2^-32.
    fraction: u32,
}

impl Probe {
    pub fn select_column(self, first_column: u64, column_count: u64) -> usize {
        (first_column + ((u64::from(self.fraction) * column_count) >> 32)) as usize
    }
}

/// A record without a column has no filter.
pub(crate) fn count_columns(record_bytes: u32) -> u64 {
    u64::from((record_bytes + RECORD_BYTES_PER_COLUMN / 2) / RECORD_BYTES_PER_COLUMN)
}

impl PairFilter {
    /// Returns the description and the rows for `records`, which are ordered by ordinal.
    pub fn build<'a>(records: impl Iterator<Item = &'a Record> + Clone) -> (Self, Vec<u8>) {
        let mut filter = Self { key: rand::random(), row_bytes: 0 };
        let has_text = |record: &Record| {
            record.get_details().is_some_and(|details| !details.stream.is_empty())
        };
        if !records.clone().any(has_text) {
            return (filter, Vec::new());
        }
        let records = records.map(|record| (record, count_columns(record.0.len() as u32)));
        filter.row_bytes = records.clone().map(|(_, count)| count).sum::<u64>().div_ceil(8);
        let mut rows = vec![0; filter.count_bytes() as usize];
        let mut first_column = 0;
        for (record, column_count) in records.filter(|&(_, count)| count > 0) {
            let details = record.get_details().unwrap_or_default();
            let words = record.get_header().iter_keywords().take(details.word_count as usize);
            let hashes = Vec::from_iter(words.map(|word| filter.hash_word(word)));
            visit_adjacent_words(details.stream, |first, second| {
                for probe in mix_hashes(hashes[first as usize], hashes[second as usize]) {
                    let column = probe.select_column(first_column, column_count);
                    rows[(probe.row * filter.row_bytes) as usize + column / 8] |= 1 << (column % 8);
                }
            });
            first_column += column_count;
        }
        (filter, rows)
    }

    pub fn count_bytes(&self) -> u64 {
        ROW_COUNT * self.row_bytes
    }

    pub fn get_row_bytes(&self) -> u64 {
        self.row_bytes
    }

    pub fn list_probes(&self, pair: [&str; 2]) -> [Probe; PROBES_PER_PAIR] {
        let [first, second] = pair.map(|word| self.hash_word(word.as_bytes()));
        mix_hashes(first, second)
    }

    fn hash_word(&self, word: &[u8]) -> [u64; 4] {
        let hash = blake3::keyed_hash(&self.key, word);
        std::array::from_fn(|index| u64::from_le_bytes(hash.as_bytes().as_chunks().0[index]))
    }
}

/// Each word has independent random values for either position and each probe. With XOR instead of
/// a product, the rows of four pairs would show servers that they share single words.
fn mix_hashes(first: [u64; 4], second: [u64; 4]) -> [Probe; PROBES_PER_PAIR] {
    std::array::from_fn(|index| {
        let product = u128::from(first[index]) * u128::from(second[PROBES_PER_PAIR + index]);
        let bits = product as u64 ^ (product >> 64) as u64;
        Probe { row: (bits >> 32) % ROW_COUNT, fraction: bits as u32 }
    })
}
