//! Lists the positions of each word, each pair of adjacent words, and each phrase that extends a
//! common one by a word. No phrase of a query then needs the positions of a common pair.

use std::ops::Range;

use rayon::prelude::*;
use smallvec::SmallVec;

use super::encoder::Occurrences;
use super::groups::{Group, Grouper, WordGroups};
use super::inversion::{select_records, unpack_record};
use super::tokens::{Side, Tokens};
use super::words::Words;
use super::writer::{ListCollector, ListWriter};
use crate::segment::text::copies::COPY_COUNT;
use crate::segment::text::directory::TextDirectory;
use crate::segment::text::names::{ListKind, MAX_PHRASE_WORDS};
use crate::segment::text::partition::ListFormat;
use crate::segment::text::postings::Posting;

/// The words are inverted in about this many passes over the tokens, which bounds the memory.
const PASS_COUNT: usize = 16;
const MIN_PASS_POSTINGS: usize = 1 << 21;
/// An irregular posting takes the memory of this many others.
const IRREGULAR_POSTING_WEIGHT: usize = 8;
/// Smaller tasks would spend their time on their buffers.
const MIN_TASK_POSTINGS: usize = 1 << 17;
/// A rare word takes more memory than its few postings, so a task holds only this many.
const TASK_RARE_WORDS: usize = 1 << 14;

pub(super) struct Phrases<'a> {
    pub collector: &'a ListCollector,
    pub directory: &'a TextDirectory,
    pub words: &'a Words<'a>,
    pub tokens: &'a Tokens,
    pub min_common_count: u32,
    /// The words with lists of distances, whose positions have no copies.
    pub common_words: &'a [u32],
}

/// The buffers of one task.
struct Worker<'a> {
    writer: ListWriter<'a>,
    grouper: Grouper,
}

impl<'a> Phrases<'a> {
    /// Encodes all lists, given the result of [`Tokens::invert_irregular_tokens`].
    pub fn encode_lists(&self, irregular_records: &[u64]) {
        for Range { start, end } in self.divide_words(irregular_records) {
            let rare_start = self.words.count_frequent_words().clamp(start, end);
            self.encode_words(start..rare_start, irregular_records);
            (rare_start..end).into_par_iter().step_by(TASK_RARE_WORDS).for_each(|first| {
                self.encode_words(first..end.min(first + TASK_RARE_WORDS), irregular_records);
            });
        }
    }

    /// Encodes the lists of `words`, and of the phrases that extend them.
    fn encode_words(&self, words: Range<usize>, irregular_records: &[u64]) {
        let records = select_records(irregular_records, words.clone()).par_iter();
        let irregular = records.flat_map_iter(|&record| self.list_postings(record)).unzip();
        let frequent_count = self.words.count_frequent_words();
        let words = words.start.min(frequent_count)..words.end.min(frequent_count);
        let inversion = (!words.is_empty()).then(|| self.tokens.invert_short_tokens(words.clone()));
        let rows = inversion
            .iter()
            .flat_map(|inversion| (0..words.len()).map(|row| inversion.get_row(row)));
        let plain = (words.start as u32..).zip(rows.map(|(plain, neighbors)| Occurrences {
            plain,
            neighbors,
            irregular: &[],
        }));
        let groups = WordGroups::merge_groups(plain, &irregular);
        self.encode_groups(&[], Side::Right, &groups, &mut self.create_worker());
    }

    /// Returns the words of each pass.
    fn divide_words(&self, irregular_records: &[u64]) -> Vec<Range<usize>> {
        let mut weights =
            Vec::from_iter(self.words.token_counts.iter().map(|&count| count as usize));
        for &record in irregular_records {
            weights[unpack_record(record).0 as usize] += IRREGULAR_POSTING_WEIGHT - 1;
        }
        let max_weight = (weights.iter().sum::<usize>() / PASS_COUNT).max(MIN_PASS_POSTINGS);
        divide_weights(weights.into_iter(), max_weight)
    }

    /// Returns the word of an irregular `record` with each of its postings at that position.
    fn list_postings(&self, record: u64) -> impl Iterator<Item = (u32, Posting)> {
        let (word, value) = unpack_record(record);
        let (position, mut postings) = (value >> 1, SmallVec::<[_; 1]>::new());
        let token = if value & 1 == 0 { word + 1 } else { self.tokens.get_token(position) };
        self.tokens.visit_words(position, token, Side::Right, |other, shape| {
            let mut posting = Posting::from_value(position);
            posting.shapes[0] = shape;
            postings.extend((other == word).then_some((word, posting)));
        });
        postings.into_iter()
    }

    fn create_worker(&self) -> Worker<'a> {
        let grouper = Grouper::new(self.words.count_frequent_words());
        Worker { writer: self.collector.create_writer(), grouper }
    }

    /// Encodes the phrases that extend `phrase` on `side` by the word of each of `groups`.
    fn encode_groups(&self, phrase: &[u32], side: Side, groups: &[Group], worker: &mut Worker) {
        let encode_task = |groups: &[Group], worker: &mut Worker| {
            let (start, index) = if let Side::Left = side { (1, 0) } else { (0, phrase.len()) };
            let extended = &mut [0; MAX_PHRASE_WORDS][..=phrase.len()];
            extended[start..][..phrase.len()].copy_from_slice(phrase);
            for &(word, occurrences) in groups {
                extended[index] = word;
                self.encode_phrase(extended, occurrences, worker);
            }
        };
        let weights = groups.iter().map(|(_, occurrences)| occurrences.count_postings());
        if weights.clone().sum::<usize>() < 2 * MIN_TASK_POSTINGS {
            return encode_task(groups, worker);
        }
        let tasks = divide_weights(weights, MIN_TASK_POSTINGS).into_par_iter().with_max_len(1);
        tasks.for_each(|range| encode_task(&groups[range], &mut self.create_worker()));
    }

    /// Encodes the lists of `phrase` and of its extensions.
    fn encode_phrase(&self, phrase: &[u32], occurrences: Occurrences, worker: &mut Worker) {
        let (words, kind) = (self.words, ListKind::Positions);
        let get_digest = || words.digest_name(kind, phrase);
        let is_common =
            phrase.len() > 1 && occurrences.count_postings() >= self.min_common_count as usize;
        // A phrase may extend two common ones.
        if is_common && !self.collector.add_common_phrase(get_digest()) {
            return;
        }
        let format = ListFormat::new(self.directory.count_positions(), phrase.len());
        let mut list = worker.writer.encode_postings(format, occurrences, get_digest);
        match *phrase {
            [word] if !self.common_words.contains(&word) => {
                for copy_index in 0..COPY_COUNT {
                    let get_digest = || words.digest_copy(word, copy_index);
                    list.add_entry(words.derive_key(kind, copy_index, phrase), get_digest);
                }
            }
            _ => list.add_entry(words.derive_key(kind, 0, phrase), get_digest),
        }
        if is_common {
            self.encode_documents(phrase, occurrences, &mut worker.writer);
        }
        // A pair is listed once, from its rarer word.
        let word_bounds = match *phrase {
            [word] => [word, word + 1],
            _ if is_common && phrase.len() < MAX_PHRASE_WORDS => [u32::MAX; 2],
            _ => return,
        };
        for (side, word_bound) in [Side::Left, Side::Right].into_iter().zip(word_bounds) {
            let extensions = worker.grouper.extend_phrase(
                self.tokens,
                occurrences,
                phrase.len(),
                side,
                word_bound,
            );
            self.encode_groups(phrase, side, &extensions.list_groups(), worker);
        }
    }

    fn encode_documents(&self, phrase: &[u32], occurrences: Occurrences, writer: &mut ListWriter) {
        let mut part_index = 0;
        let mut ordinals = occurrences.merge_values().0.into_owned();
        for value in &mut ordinals {
            part_index = self.directory.find_part(*value, part_index);
            *value = self.directory.part_ordinals[part_index];
        }
        ordinals.dedup();
        let key = self.words.derive_key(ListKind::Documents, 0, phrase);
        let digest = self.words.digest_name(ListKind::Documents, phrase);
        writer.add_values(key, || digest, self.directory.document_count, &ordinals);
    }
}

/// Divides the indexes of `weights` into ranges of at most `max_weight`, or of one index.
fn divide_weights(weights: impl Iterator<Item = usize>, max_weight: usize) -> Vec<Range<usize>> {
    let mut ranges = Vec::<Range<usize>>::new();
    let mut total = 0;
    for (index, weight) in weights.enumerate() {
        total += weight;
        match ranges.last_mut() {
            Some(range) if total <= max_weight => range.end += 1,
            _ => {
                ranges.push(index..index + 1);
                total = weight;
            }
        }
    }
    ranges
}
