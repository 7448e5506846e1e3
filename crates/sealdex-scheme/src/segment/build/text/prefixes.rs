//! Lists the documents of each short prefix and each longer word, and the words of each stem.

use fixedbitset::FixedBitSet;
use rayon::prelude::*;
use sealdex_text::term::can_match_prefix;

use super::inversion::{divide_documents, invert_values, pack_record, unpack_record};
use super::words::Words;
use super::writer::{ListCollector, ListWriter};
use crate::segment::build::partition::Rows;
use crate::segment::build::source::SegmentSource;
use crate::segment::build::vocabulary::Vocabulary;
use crate::segment::text::names::{
    ListKind, MAX_PREFIX_CHARACTERS, STEM_LENGTHS, WORD_END, get_prefix,
};

/// Lists with a posting for this many documents are united in a bitmap, and shorter ones by sorting.
const DOCUMENTS_PER_DENSE_POSTING: usize = 1024;

/// The documents of each word, without those that only have a label of that text.
struct WordDocuments {
    frequent: Rows<u32>,
    /// The ascending ranks of the other words, each with the end of its documents in `rare_ordinals`.
    rare_ends: Vec<(u32, usize)>,
    rare_ordinals: Vec<u32>,
}

/// A word in the order of the texts.
struct SortedWord<'a> {
    text: &'a str,
    rank: u32,
    ordinals: &'a [u32],
}

impl WordDocuments {
    fn new(source: &impl SegmentSource, vocabulary: &Vocabulary, frequent_count: usize) -> Self {
        let tasks = divide_documents(source.document_count());
        let iter_documents = |task: usize| {
            tasks[task].clone().filter_map(|ordinal| {
                let word_count = source.get_text(ordinal as u32)?.word_count as usize;
                Some((ordinal as u32, &vocabulary.documents.get_row(ordinal)[..word_count]))
            })
        };
        let outputs = (0..tasks.len()).into_par_iter().map(|task| {
            let (mut counts, mut records) = (vec![0; frequent_count], Vec::new());
            for (ordinal, words) in iter_documents(task) {
                words.iter().for_each(|&word| match counts.get_mut(word as usize) {
                    Some(count) => *count += 1,
                    None => records.push(pack_record(word, ordinal)),
                });
            }
            (counts, records)
        });
        let (task_counts, records): (Vec<_>, Vec<_>) = outputs.unzip();
        let frequent = invert_values(&task_counts, 0..frequent_count, |task, cursors| {
            for (ordinal, words) in iter_documents(task) {
                let frequent = words.iter().filter(|&&word| (word as usize) < frequent_count);
                frequent.for_each(|&word| cursors.write_value(word as usize, ordinal));
            }
        });
        let mut records = records.concat();
        records.par_sort_unstable();
        let (mut rare_ends, mut rare_ordinals) = (Vec::new(), Vec::with_capacity(records.len()));
        for records in
            records.chunk_by(|&left, &right| unpack_record(left).0 == unpack_record(right).0)
        {
            rare_ordinals.extend(records.iter().map(|&record| unpack_record(record).1));
            rare_ends.push((unpack_record(records[0]).0, rare_ordinals.len()));
        }
        Self { frequent, rare_ends, rare_ordinals }
    }

    fn sort_words<'a>(&'a self, words: &Words<'a>) -> Vec<SortedWord<'a>> {
        let frequent = 0..words.count_frequent_words();
        let frequent = frequent.map(|rank| (rank as u32, self.frequent.get_row(rank)));
        let mut start = 0;
        let rare = self.rare_ends.iter().map(|&(rank, end)| {
            (rank, &self.rare_ordinals[std::mem::replace(&mut start, end)..end])
        });
        let present = frequent.chain(rare).filter(|(_, ordinals)| !ordinals.is_empty());
        let mut sorted = Vec::from_iter(present.map(|(rank, ordinals)| SortedWord {
            text: words.get_text(rank),
            rank,
            ordinals,
        }));
        sorted.par_sort_unstable_by_key(|word| word.text);
        sorted
    }
}

pub(super) fn encode_prefixes(
    collector: &ListCollector,
    source: &impl SegmentSource,
    vocabulary: &Vocabulary,
    words: &Words,
) {
    let document_count = source.document_count();
    let documents = WordDocuments::new(source, vocabulary, words.count_frequent_words());
    let mut sorted = documents.sort_words(words);
    let is_matchable = |word: &SortedWord| can_match_prefix(word.text.as_bytes());
    sorted.retain(|word| words.token_counts[word.rank as usize] > 0 || is_matchable(word));
    visit_prefixes(collector, &sorted, &STEM_LENGTHS, |writer, stem, members| {
        let mut list = Vec::new();
        for word in members {
            list.extend_from_slice(&word.text.as_bytes()[stem.len()..]);
            list.push(WORD_END);
        }
        let (key, get_digest) = words.name_text(ListKind::Expansions, stem);
        writer.add_bytes(key, get_digest, list);
    });

    sorted.retain(is_matchable);
    let lengths = Vec::from_iter(1..=MAX_PREFIX_CHARACTERS);
    visit_prefixes(collector, &sorted, &lengths, |writer, prefix, members| {
        let (key, get_digest) = words.name_text(ListKind::PrefixDocuments, prefix);
        writer.add_values(
            key,
            get_digest,
            document_count,
            &unite_documents(members, document_count),
        );
    });
    let long_words =
        sorted.par_iter().filter(|word| get_prefix(word.text, MAX_PREFIX_CHARACTERS + 1).is_some());
    long_words.for_each_init(
        || collector.create_writer(),
        |writer, &SortedWord { rank, ordinals, .. }| {
            let key = words.derive_key(ListKind::Documents, 0, &[rank]);
            let get_digest = || words.digest_name(ListKind::Documents, &[rank]);
            writer.add_values(key, get_digest, document_count, ordinals);
        },
    );
}

/// Calls `visit` with each prefix of `sorted` that has one of `lengths`, and with its words.
fn visit_prefixes<'a>(
    collector: &ListCollector,
    sorted: &[SortedWord<'a>],
    lengths: &[usize],
    visit: impl Fn(&mut ListWriter, &'a str, &[SortedWord]) + Sync,
) {
    lengths.par_iter().for_each(|&length| {
        let groups = sorted.par_chunk_by(|left, right| {
            get_prefix(left.text, length).is_some_and(|prefix| right.text.starts_with(prefix))
        });
        groups.for_each_init(
            || collector.create_writer(),
            |writer, members| {
                if let Some(prefix) = get_prefix(members[0].text, length) {
                    visit(writer, prefix, members);
                }
            },
        );
    });
}

/// Returns the ascending documents of any of `words`.
fn unite_documents(words: &[SortedWord], document_count: u32) -> Vec<u32> {
    let ordinals = words.iter().flat_map(|word| word.ordinals).copied();
    let posting_count: usize = words.iter().map(|word| word.ordinals.len()).sum();
    if words.len() > 1 && posting_count * DOCUMENTS_PER_DENSE_POSTING > document_count as usize {
        let mut bitmap = FixedBitSet::with_capacity(document_count as usize);
        ordinals.for_each(|ordinal| bitmap.insert(ordinal as usize));
        return bitmap.ones().map(|ordinal| ordinal as u32).collect();
    }
    let mut united = Vec::with_capacity(posting_count);
    words.iter().for_each(|word| united.extend_from_slice(word.ordinals));
    united.sort_unstable();
    united.dedup();
    united
}
