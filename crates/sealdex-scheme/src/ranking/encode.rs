//! Encodes the ranking index of a run.
//!
//! ```text
//! index = length_codes lists dictionary dictionary_length
//! ```
//!
//! The dictionary is a finite-state map from each word to the offset of its list. A run without a
//! text has no bytes.

use std::ops::Range;

use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use super::codes::CodeAnalyzer;
use super::list::{ProminenceList, create_entry};

type Entries = SmallVec<[u32; 4]>;

/// The prominent words of a range of ordinals.
pub struct PartialIndex<'a> {
    length_codes: Vec<u8>,
    /// Ascending by word.
    lists: Vec<(&'a [u8], Entries)>,
}

impl<'a> PartialIndex<'a> {
    /// `get_text` returns the words and the token stream of each of `ordinals` that has a text.
    pub fn new<W: Iterator<Item = &'a [u8]>>(
        ordinals: Range<u32>,
        get_text: impl Fn(u32) -> Option<(W, &'a [u8])>,
    ) -> Self {
        let mut analyzer = CodeAnalyzer::default();
        let mut lists = HashMap::<&[u8], Entries>::default();
        let length_codes = Vec::from_iter(ordinals.map(|ordinal| {
            let Some((words, stream)) = get_text(ordinal) else { return 0 };
            let (length_code, prominent) = analyzer.analyze_text(words, stream);
            for (word, code) in prominent {
                lists.entry(word).or_default().push(create_entry(ordinal, code));
            }
            length_code
        }));
        let mut lists = Vec::from_iter(lists);
        lists.sort_unstable_by_key(|&(word, _)| word);
        Self { length_codes, lists }
    }
}

/// Encodes the index of a run whose ordinals `parts` cover in ascending order.
pub fn encode_ranking_index(parts: Vec<PartialIndex>) -> Vec<u8> {
    const IN_MEMORY: &str = "the words ascend, and the output is in memory";
    let mut bytes = Vec::from_iter(parts.iter().flat_map(|part| &part.length_codes).copied());
    if bytes.iter().all(|&code| code == 0) {
        return Vec::new();
    }
    let mut dictionary = fst::MapBuilder::memory();
    let lists = parts.into_iter().map(|part| part.lists);
    let lists = lists.kmerge_by(|left, right| (left.0, left.1[0]) < (right.0, right.1[0]));
    let mut entries = Vec::new();
    for (word, group) in &lists.chunk_by(|&(word, _)| word) {
        entries.clear();
        group.for_each(|(_, part_entries)| entries.extend_from_slice(&part_entries));
        dictionary.insert(word, bytes.len() as u64).expect(IN_MEMORY);
        ProminenceList::encode(&entries, &mut bytes);
    }
    let dictionary = dictionary.into_inner().expect(IN_MEMORY);
    bytes.extend_from_slice(&dictionary);
    bytes.extend((dictionary.len() as u32).to_le_bytes());
    bytes
}

/// Splits an encoded index into its data, which has no word, and its dictionary.
pub(super) fn split_dictionary(bytes: &[u8]) -> (&[u8], &[u8]) {
    match bytes.split_last_chunk() {
        Some((rest, &length)) => rest.split_at(rest.len() - u32::from_le_bytes(length) as usize),
        None => (bytes, bytes),
    }
}
