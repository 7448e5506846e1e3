//! Encodes the ranking index of a run.
//!
//! ```text
//! index = length_codes lists dictionary dictionary_length
//! ```
//!
//! The dictionary is a finite-state map from each word to the offset of its list. A run without a
//! text has no bytes.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use itertools::Itertools;
use sealdex_text::term::{is_internal, strip_title_tag};

use super::codes::CodeAnalyzer;
use super::list::{ProminenceList, create_entry};

/// Encodes the index of a run whose keywords are numbered. `G` returns the keyword with a number.
pub struct RankingEncoder<G> {
    keyword_count: u32,
    get_keyword: G,
    /// For each term of a file name or of a subject, its word in the text.
    title_words: HashMap<u32, u32>,
    /// The keys of `title_words`.
    is_title: FixedBitSet,
}

/// The prominent words of a range of ordinals.
#[derive(Default)]
pub struct PartialIndex {
    /// For each ordinal, its length code and the number of its prominent words.
    texts: Vec<(u8, u32)>,
    numbers: Vec<u32>,
    codes: Vec<u8>,
}

impl<'a, G: Fn(u32) -> &'a [u8]> RankingEncoder<G> {
    pub fn new(keyword_count: u32, get_keyword: G) -> Self {
        let titles = (0..keyword_count)
            .filter_map(|number| Some((strip_title_tag(get_keyword(number))?, number)));
        let titles = titles.into_group_map_with_hasher(foldhash::fast::RandomState::default());
        let title_words = HashMap::from_iter((0..keyword_count).flat_map(|number| {
            let terms = titles.get(get_keyword(number)).into_iter().flatten();
            terms.map(move |&term| (term, number))
        }));
        let is_title = title_words.keys().map(|&number| number as usize).collect();
        Self { keyword_count, get_keyword, title_words, is_title }
    }

    /// `get_text` returns the numbers of the words, and the token stream, of each of `ordinals`.
    pub fn analyze_texts<'b>(
        &self,
        ordinals: Range<u32>,
        get_text: impl Fn(u32) -> (&'b [u32], &'b [u8]),
    ) -> PartialIndex {
        let strip_title =
            |number| self.is_title.contains(number as usize).then(|| self.title_words[&number]);
        let (mut analyzer, mut part) = (CodeAnalyzer::default(), PartialIndex::default());
        for (words, stream) in ordinals.map(get_text) {
            let (length_code, prominent) = analyzer.analyze_text(words, stream, strip_title);
            part.texts.push((length_code, prominent.len() as u32));
            part.numbers.extend(prominent.iter().map(|&(number, _)| number));
            part.codes.extend(prominent.iter().map(|&(_, code)| code));
        }
        part
    }

    /// `parts` cover the ordinals of the run in ascending order.
    pub fn encode_parts(&self, parts: Vec<PartialIndex>) -> Vec<u8> {
        const IN_MEMORY: &str = "the words ascend, and the output is in memory";
        let texts = parts.iter().flat_map(|part| &part.texts);
        let mut bytes = Vec::from_iter(texts.map(|&(length_code, _)| length_code));
        if bytes.iter().all(|&length_code| length_code == 0) {
            return Vec::new();
        }
        let (entries, starts) = self.invert_parts(parts);
        let lists = (0..).zip(starts.array_windows()).filter(|(_, [start, end])| start < end);
        let lists = lists.map(|(number, range)| ((self.get_keyword)(number), range));
        let lists = lists.filter(|(word, _)| !is_internal(word));
        let mut dictionary = fst::MapBuilder::memory();
        for (word, &[start, end]) in lists.sorted_unstable_by_key(|&(word, _)| word) {
            dictionary.insert(word, bytes.len() as u64).expect(IN_MEMORY);
            ProminenceList::encode(&entries[start as usize..end as usize], &mut bytes);
        }
        let dictionary = dictionary.into_inner().expect(IN_MEMORY);
        bytes.extend_from_slice(&dictionary);
        bytes.extend((dictionary.len() as u32).to_le_bytes());
        bytes
    }

    /// Returns the entries by keyword number, and the start of each number's, then their end.
    fn invert_parts(&self, parts: Vec<PartialIndex>) -> (Vec<u32>, Vec<u32>) {
        let mut bounds = vec![0; self.keyword_count as usize + 2];
        for &number in parts.iter().flat_map(|part| &part.numbers) {
            bounds[number as usize + 2] += 1;
        }
        let mut total = 0;
        for bound in &mut bounds {
            total += *bound;
            *bound = total;
        }
        // Filling a list turns its start into the start of the next one.
        let (mut entries, mut ordinals) = (vec![0; total as usize], 0..);
        for part in parts {
            let mut pairs = part.numbers.iter().zip(&part.codes);
            for (&(_, word_count), ordinal) in part.texts.iter().zip(&mut ordinals) {
                for (&number, &code) in pairs.by_ref().take(word_count as usize) {
                    let next = &mut bounds[number as usize + 1];
                    entries[*next as usize] = create_entry(ordinal, code);
                    *next += 1;
                }
            }
        }
        bounds.pop();
        (entries, bounds)
    }
}

/// Encodes the index of a small run, on this thread. `texts` has the words and the token stream of
/// each ordinal with a text.
pub fn encode_ranking_index<'a>(
    texts: impl Iterator<Item = Option<(impl Iterator<Item = &'a [u8]>, &'a [u8])>>,
) -> Vec<u8> {
    let (mut keywords, mut numbers) = (Vec::new(), HashMap::default());
    let mut number_word = |word| {
        *numbers.entry(word).or_insert_with(|| {
            keywords.push(word);
            keywords.len() as u32 - 1
        })
    };
    let texts = Vec::from_iter(texts.map(|text| {
        let text =
            text.map(|(words, stream)| (Vec::from_iter(words.map(&mut number_word)), stream));
        text.unwrap_or_default()
    }));
    let encoder = RankingEncoder::new(keywords.len() as u32, |number| keywords[number as usize]);
    let get_text = |ordinal: u32| (&texts[ordinal as usize].0[..], texts[ordinal as usize].1);
    encoder.encode_parts(vec![encoder.analyze_texts(0..texts.len() as u32, get_text)])
}

/// Splits an encoded index into its data, which has no word, and its dictionary.
pub(super) fn split_dictionary(bytes: &[u8]) -> (&[u8], &[u8]) {
    match bytes.split_last_chunk() {
        Some((rest, &length)) => rest.split_at(rest.len() - u32::from_le_bytes(length) as usize),
        None => (bytes, bytes),
    }
}
