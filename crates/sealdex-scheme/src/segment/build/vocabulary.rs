//! Replaces keywords by their ranks: first the resident ones, then the others, each by descending count.

use std::cmp::Reverse;
use std::mem::take;
use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;
use sealdex_segment::format::bits::{decode_integer, read_word};

use super::partition::{Rows, divide_range, split_slice};
use super::residents::CommonResidents;
use super::source::{MAX_PAIR_COUNT, MIN_LONG_DOCUMENT_KEYWORDS, SegmentSource};
use crate::keys::Keys;
use crate::segment::ciphers::Keyword;

/// Each task hashes its own distinct keywords, so more tasks cost more CPU time in total.
const MAX_TASKS: usize = 8;
const MIN_TASK_DOCUMENTS: usize = 256;

/// The keywords of a range of documents, numbered in order of first appearance.
#[derive(Default)]
struct LocalVocabulary<'a> {
    keywords: Vec<Keyword>,
    texts: Vec<&'a [u8]>,
    counts: Vec<u32>,
    /// The keyword numbers of all documents.
    numbers: Vec<u32>,
    document_lengths: Vec<u32>,
}

pub(super) struct RankedKeyword<'a> {
    pub text: &'a [u8],
    pub digest: Keyword,
    pub count: u32,
}

pub(super) struct Ranking<'a> {
    /// The keyword of each rank.
    pub ranked: Vec<RankedKeyword<'a>>,
    /// The ascending ranks of each document's keywords.
    pub documents: Rows<u32>,
    pub resident_count: usize,
}

struct InternedKeyword {
    number: u32,
    count: u32,
    last_ordinal: u32,
}

impl<'a> LocalVocabulary<'a> {
    fn new(keys: &Keys, source: &'a impl SegmentSource, ordinals: Range<usize>) -> Self {
        let mut local = Self::default();
        let mut short_keywords = HashMap::default();
        let mut long_keywords = HashMap::default();
        for ordinal in ordinals.start as u32..ordinals.end as u32 {
            let start = local.numbers.len();
            for keyword in source.get_keywords(ordinal) {
                let create_entry = || {
                    let number = local.keywords.len() as u32;
                    local.keywords.push(keys.digest_keyword(keyword).into());
                    local.texts.push(keyword);
                    InternedKeyword { number, count: 0, last_ordinal: u32::MAX }
                };
                let entry = match pack_short_keyword(keyword) {
                    Some(packed) => short_keywords.entry(packed).or_insert_with(create_entry),
                    None => long_keywords.entry(keyword).or_insert_with(create_entry),
                };
                if std::mem::replace(&mut entry.last_ordinal, ordinal) != ordinal {
                    entry.count += 1;
                    local.numbers.push(entry.number);
                }
            }
            local.document_lengths.push((local.numbers.len() - start) as u32);
        }
        local.counts.resize(local.keywords.len(), 0);
        for entry in short_keywords.values().chain(long_keywords.values()) {
            local.counts[entry.number as usize] = entry.count;
        }
        local
    }
}

/// Encodes a keyword of at most 15 bytes as a distinct integer. Comparing such a key follows no
/// pointer, which saves a cache miss for each pair.
#[inline]
pub(super) fn pack_short_keyword(keyword: &[u8]) -> Option<u128> {
    let length = keyword.len();
    // The two reads overlap, with equal bytes.
    let bytes = match length {
        0..4 => read_word(keyword, 0).into(),
        4..8 => {
            decode_integer::<4>(*keyword.first_chunk()?)
                | decode_integer::<4>(*keyword.last_chunk()?) << (8 * (length - 4))
        }
        8..16 => {
            decode_integer::<8>(*keyword.first_chunk()?)
                | decode_integer::<8>(*keyword.last_chunk()?) << (8 * (length - 8))
        }
        _ => return None,
    };
    Some(bytes | (length as u128) << 120)
}

/// Returns the ordinals of each task that numbers keywords.
pub(super) fn divide_documents(source: &impl SegmentSource) -> Vec<Range<usize>> {
    let document_count = source.document_count() as usize;
    let max_tasks = rayon::current_num_threads().min(MAX_TASKS);
    divide_range(document_count, (document_count / MIN_TASK_DOCUMENTS).clamp(1, max_tasks))
}

/// Whether most pairs are in long `documents`.
pub(super) fn has_long_documents(documents: &Rows<u32>) -> bool {
    let lengths = documents.iter_lengths().filter(|&length| length >= MIN_LONG_DOCUMENT_KEYWORDS);
    2 * lengths.sum::<usize>() > documents.values.len()
}

/// Makes about `target_resident_count` keywords resident, or twice as many for long documents.
pub(super) fn rank_keywords<'a>(
    keys: &Keys,
    source: &'a impl SegmentSource,
    target_resident_count: usize,
    common: &CommonResidents,
) -> Ranking<'a> {
    let mut locals: Vec<_> = divide_documents(source)
        .into_par_iter()
        .map(|ordinals| LocalVocabulary::new(keys, source, ordinals))
        .collect();
    let pair_count: usize = locals.iter().map(|local| local.numbers.len()).sum();
    assert!(pair_count <= MAX_PAIR_COUNT, "{pair_count} pairs exceed a segment");

    let mut documents = Rows::new(locals.iter().flat_map(|local| &local.document_lengths).copied());
    let factor = if has_long_documents(&documents) { 2 } else { 1 };
    let (ranked, ranks_by_task, resident_count) =
        merge_vocabularies(&mut locals, target_resident_count.saturating_mul(factor), common);
    let parts = split_slice(&mut documents.values, locals.iter().map(|local| local.numbers.len()));
    (locals, ranks_by_task, parts).into_par_iter().for_each(|(local, ranks, part)| {
        for (rank, &number) in part.iter_mut().zip(&local.numbers) {
            *rank = ranks[number as usize];
        }
        let lengths = local.document_lengths.iter().map(|&length| length as usize);
        let rows = split_slice(part, lengths).into_par_iter().with_min_len(MIN_TASK_DOCUMENTS);
        rows.for_each(|row| row.sort_unstable());
    });
    Ranking { ranked, documents, resident_count }
}

/// Returns the ranked keywords, the rank of each keyword number of each of `locals`, and the number
/// of resident keywords. Frees the `keywords` and `counts` of `locals`.
fn merge_vocabularies<'a>(
    locals: &mut [LocalVocabulary<'a>],
    target_resident_count: usize,
    common: &CommonResidents,
) -> (Vec<RankedKeyword<'a>>, Vec<Vec<u32>>, usize) {
    let mut occurrences = Vec::with_capacity(locals.iter().map(|local| local.counts.len()).sum());
    for (task, local) in (0_u32..).zip(&mut *locals) {
        let entries = (0_u32..).zip(take(&mut local.keywords)).zip(take(&mut local.counts));
        occurrences
            .extend(entries.map(|((number, keyword), count)| (keyword, count, task, number)));
    }
    occurrences.par_sort_unstable_by_key(|&(keyword, ..)| Reverse(keyword));
    let get_group = |&(_, start, end): &(u32, u32, u32)| &occurrences[start as usize..end as usize];
    // The count of each keyword, and the range of its occurrences.
    let mut groups = Vec::with_capacity(occurrences.len());
    let mut end = 0;
    groups.extend(occurrences.chunk_by(|left, right| left.0 == right.0).map(|group| {
        let start = end;
        end += group.len() as u32;
        (group.iter().map(|&(_, count, ..)| count).sum::<u32>(), start, end)
    }));
    groups.sort_by_key(|&(count, ..)| Reverse(count));
    let get_digest = |group: &_| get_group(group)[0].0.into();
    let resident_count = common.choose_residents(&mut groups, get_digest, target_resident_count);

    let mut ranks_by_task: Vec<_> = locals.iter().map(|local| vec![0; local.texts.len()]).collect();
    for (rank, group) in (0..).zip(&groups) {
        for &(_, _, task, number) in get_group(group) {
            ranks_by_task[task as usize][number as usize] = rank;
        }
    }
    let ranked = groups.iter().map(|group @ &(count, ..)| {
        let (digest, _, task, number) = get_group(group)[0];
        RankedKeyword { text: locals[task as usize].texts[number as usize], digest, count }
    });
    (ranked.collect(), ranks_by_task, resident_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_keyword_holds_every_byte_and_the_length() {
        let text = b"abcdefghijklmnop";
        for length in 0..16 {
            let mut expected = [0; 16];
            expected[..length].copy_from_slice(&text[..length]);
            expected[15] = length as u8;
            assert_eq!(pack_short_keyword(&text[..length]), Some(u128::from_le_bytes(expected)));
        }
        assert_eq!(pack_short_keyword(text), None);
    }
}
