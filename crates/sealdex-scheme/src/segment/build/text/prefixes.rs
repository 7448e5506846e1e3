//! Lists the documents of each short prefix and each longer word, and the words of each stem.

use std::borrow::Cow;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rayon::prelude::*;
use sealdex_text::term::can_match_prefix;

use super::inversion::{pack_record, select_records};
use super::words::Words;
use super::writer::{ListCollector, ListWriter};
use crate::segment::build::inverted_index::InvertedIndex;
use crate::segment::build::source::SegmentSource;
use crate::segment::text::names::{
    ListKind, MAX_PREFIX_CHARACTERS, STEM_LENGTHS, WORD_END, get_prefix,
};

/// Lists with a posting for this many documents are united in an array of flags, and shorter ones by sorting.
const DOCUMENTS_PER_DENSE_POSTING: usize = 16;

struct Word<'a> {
    text: &'a str,
    rank: u32,
    /// The documents with the word, without those that only have a label of its text.
    ordinals: Cow<'a, [u32]>,
}

/// Returns the words of all documents, in the order of their texts.
fn list_words<'a>(
    source: &impl SegmentSource,
    index: &'a InvertedIndex,
    words: &Words<'a>,
) -> Vec<Word<'a>> {
    let (vocabulary, ordinals) = (index.vocabulary, (0..source.document_count()).into_par_iter());
    let split_keywords = |ordinal: u32| {
        let word_count = source.get_text(ordinal).map_or(0, |text| text.word_count);
        vocabulary.documents.get_row(ordinal as usize).split_at(word_count as usize)
    };
    let is_word =
        Vec::from_iter(words.token_counts.iter().map(|&count| AtomicBool::new(count > 0)));
    let check_word = |rank: u32| is_word[rank as usize].load(Relaxed);
    ordinals.clone().for_each(|ordinal| {
        let unordered = split_keywords(ordinal).0.iter().filter(|&&rank| !check_word(rank));
        unordered.for_each(|&rank| is_word[rank as usize].store(true, Relaxed));
    });
    let label_records = ordinals.flat_map_iter(|ordinal| {
        let (words, others) = split_keywords(ordinal);
        let mut labels = Vec::from_iter(others.iter().filter(|&&rank| check_word(rank)));
        if !labels.is_empty() {
            let words = foldhash::HashSet::from_iter(words);
            labels.retain(|rank| !words.contains(rank));
        }
        labels.into_iter().map(move |&rank| pack_record(rank, ordinal))
    });
    let mut label_records: Vec<_> = label_records.collect();
    label_records.par_sort_unstable();

    let ranks = (0..is_word.len()).filter(|&rank| check_word(rank as u32));
    let mut sorted = Vec::with_capacity(ranks.clone().count());
    sorted.extend(ranks.map(|rank| {
        let labels = select_records(&label_records, rank..rank + 1);
        let mut ordinals = Cow::from(index.get_documents(rank));
        if !labels.is_empty() {
            let is_label =
                |ordinal| labels.binary_search(&pack_record(rank as u32, ordinal)).is_ok();
            ordinals.to_mut().retain(|&ordinal| !is_label(ordinal));
        }
        Word { text: words.get_text(rank as u32), rank: rank as u32, ordinals }
    }));
    sorted.par_sort_unstable_by_key(|word| word.text);
    sorted
}

pub(super) fn encode_prefixes(
    collector: &ListCollector,
    source: &impl SegmentSource,
    index: &InvertedIndex,
    words: &Words,
) {
    let document_count = source.document_count();
    let mut sorted = list_words(source, index, words);
    let is_matchable = |word: &Word| can_match_prefix(word.text.as_bytes());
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
        let ordinals = unite_documents(members, document_count);
        writer.add_values(key, get_digest, document_count, &ordinals);
    });
    let long_words =
        sorted.par_iter().filter(|word| get_prefix(word.text, MAX_PREFIX_CHARACTERS + 1).is_some());
    long_words.for_each_init(
        || collector.create_writer(),
        |writer, Word { rank, ordinals, .. }| {
            let key = words.derive_key(ListKind::Documents, 0, &[*rank]);
            let get_digest = || words.digest_name(ListKind::Documents, &[*rank]);
            writer.add_values(key, get_digest, document_count, ordinals);
        },
    );
}

/// Calls `visit` with each prefix of `sorted` that has one of `lengths`, and with its words.
fn visit_prefixes<'a>(
    collector: &ListCollector,
    sorted: &[Word<'a>],
    lengths: &[usize],
    visit: impl Fn(&mut ListWriter, &'a str, &[Word]) + Sync,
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
fn unite_documents<'a>(words: &'a [Word], document_count: u32) -> Cow<'a, [u32]> {
    if let [word] = words {
        return Cow::Borrowed(&word.ordinals);
    }
    let posting_count: usize = words.iter().map(|word| word.ordinals.len()).sum();
    if posting_count * DOCUMENTS_PER_DENSE_POSTING > document_count as usize {
        let mut flags = vec![false; document_count as usize];
        for word in words {
            word.ordinals.iter().for_each(|&ordinal| flags[ordinal as usize] = true);
        }
        let (mut united, mut count) = (vec![0; flags.len()], 0);
        for (ordinal, is_member) in (0..).zip(flags) {
            united[count] = ordinal;
            count += usize::from(is_member);
        }
        united.truncate(count);
        return united.into();
    }
    let mut united = Vec::with_capacity(posting_count);
    words.iter().for_each(|word| united.extend_from_slice(&word.ordinals));
    united.sort_unstable();
    united.dedup();
    united.into()
}
