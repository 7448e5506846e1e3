//! Decides phrases, proximity and further dates from a document's record.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::nested_proximity::NestedProximity;
use super::pattern::Pattern;
use super::proximity::{PART_DISTANCE, Proximity, Span, retain_outermost_spans};
use super::steps::ExtraSteps;
use crate::date::DocumentDate;
use crate::extracted::FileDate;
use crate::limits::PASSAGE_CONTEXT_WORDS;
use crate::stream::{Symbol, iter_selected_symbols};
use crate::term::{CUT_MARK, WORD_BREAK};

/// A condition that no keyword decides.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Check(pub Condition);

/// What a [`Check`] requires.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    /// The text has a match.
    Pattern(Pattern),
    /// One of the document's own dates is among these days.
    AnyDate(RangeInclusive<i32>),
    /// Only holds of earlier releases match the dates of attachments.
    AnyFileDate(RangeInclusive<i32>),
}

/// What an [`Analyzer`](crate::Analyzer) produced for a document, and its dates.
#[derive(Clone, Copy)]
pub struct DocumentText<'a> {
    /// The distinct words.
    pub words: &'a [&'a [u8]],
    /// The token stream.
    pub stream: &'a [u8],
    /// The document's own dates.
    pub dates: &'a [DocumentDate],
    /// All dates in its file.
    pub file_dates: &'a [FileDate],
}

impl Check {
    /// Whether the condition holds for `document`. `None` means that a nested proximity has exceeded
    /// its step limit.
    pub fn evaluate_document(&self, document: DocumentText) -> Option<bool> {
        self.evaluate_with_steps(document, ExtraSteps::PerPart)
    }

    /// Like [`Self::evaluate_document`], with another step limit.
    pub fn evaluate_with_steps(
        &self,
        document: DocumentText,
        extra_steps: ExtraSteps,
    ) -> Option<bool> {
        Some(match &self.0 {
            Condition::Pattern(_) if extra_steps.is_cancelled() => return None,
            Condition::Pattern(pattern) => {
                let occurrences =
                    Occurrences { extra_steps, ..Occurrences::collect(pattern, document) };
                let parts = occurrences.classify_parts(pattern);
                if parts.matching.is_empty()
                    && (!parts.undecided.is_empty() || extra_steps.is_cancelled())
                {
                    return None;
                }
                !parts.matching.is_empty()
            }
            Condition::AnyDate(days) => {
                document.dates.iter().any(|date| days.contains(&date.get_day()))
            }
            Condition::AnyFileDate(days) => {
                let mut dates = document.file_dates.iter();
                dates.any(|&date| days.contains(&DocumentDate::from(date).get_day()))
            }
        })
    }
}

/// Indexes of the parts of some texts, by the outcome of a pattern.
pub struct PartMatches {
    /// The parts with a match, ascending.
    pub matching: Vec<usize>,
    /// The parts in which a nested proximity has exceeded its step limit. They may repeat, and may
    /// also be in `matching`.
    pub undecided: Vec<usize>,
}

/// Returns the tokens of each match of `pattern`, ascending, in a `document` of one part.
pub(super) fn find_token_ranges(pattern: &Pattern, document: DocumentText) -> Vec<Range<usize>> {
    let spans = Occurrences::collect(pattern, document).find_spans(pattern).into_owned();
    spans.iter().map(|span| span.start as usize..span.end as usize).collect()
}

/// Each proximity among the alternatives of a highlight can add other spans at every token, so with
/// more of them, only the outermost spans are kept.
const MAX_UNPRUNED_PROXIMITIES: usize = 16;

impl Pattern {
    /// Returns the parts with a match among some occurrences of `words`,
    /// which may repeat. `gaps` are the positions among them that follow a [`Symbol::Gap`].
    /// `part_documents` identifies the document of each part.
    pub fn find_parts(
        &self,
        words: Vec<(&str, Vec<Span>)>,
        mut gaps: Vec<u64>,
        part_documents: &[u32],
        extra_steps: ExtraSteps,
    ) -> PartMatches {
        gaps.sort_unstable();
        let mut occurrences =
            Occurrences { gaps, part_documents, extra_steps, ..Occurrences::default() };
        occurrences.register_pattern(self);
        for (word, spans) in words {
            let list_index = occurrences.register_word(word.as_bytes());
            match &mut occurrences.spans[list_index] {
                list if list.is_empty() => *list = spans,
                list => list.extend(spans),
            }
        }
        for spans in &mut occurrences.spans {
            spans.sort();
            spans.dedup();
        }
        occurrences.classify_parts(self)
    }
}

/// Where the words and prefixes of one pattern occur in one document.
#[derive(Default)]
struct Occurrences<'a> {
    /// For each word of the pattern or with one of its prefixes, an index into `spans`.
    list_indexes: HashMap<&'a [u8], usize>,
    prefixes: Vec<&'a [u8]>,
    spans: Vec<Vec<Span>>,
    /// The positions that follow a [`Symbol::Gap`], ascending.
    gaps: Vec<u64>,
    /// By part index. It is empty if all parts are of one document.
    part_documents: &'a [u32],
    extra_steps: ExtraSteps<'a>,
    undecided_parts: RefCell<Vec<usize>>,
}

impl<'a> Occurrences<'a> {
    fn collect(pattern: &'a Pattern, document: DocumentText<'a>) -> Self {
        let mut occurrences = Self::default();
        occurrences.register_pattern(pattern);
        let list_indexes = Vec::from_iter(document.words.iter().map(|&word| {
            if occurrences.prefixes.iter().any(|prefix| word.starts_with(prefix)) {
                occurrences.register_word(word);
            }
            occurrences.list_indexes.get(word).map(|&list_index| list_index as u32)
        }));
        let mut position = 0;
        let selected = (0..).zip(&list_indexes).filter_map(|(index, list)| list.map(|_| index));
        for (skipped_count, symbol) in iter_selected_symbols(document.stream, selected) {
            position += skipped_count;
            let mut add_span = |word_index: u32, token_count: u32| {
                if let Some(list_index) = list_indexes[word_index as usize] {
                    let span = Span { start: position, end: position + u64::from(token_count) };
                    occurrences.spans[list_index as usize].push(span);
                }
            };
            match symbol {
                Symbol::Word(word_index) => {
                    add_span(word_index, 1);
                    position += 1;
                }
                Symbol::JoinedWord { word_index, token_count } => add_span(word_index, token_count),
                Symbol::Gap => occurrences.gaps.push(position),
                Symbol::PartEnd => position += PART_DISTANCE,
            }
        }
        occurrences
    }

    fn register_pattern(&mut self, pattern: &'a Pattern) {
        match pattern {
            Pattern::Word(word) | Pattern::Attached { word, .. } => {
                self.register_word(word.as_bytes());
            }
            Pattern::Prefix(prefix) => self.prefixes.push(prefix.as_bytes()),
            Pattern::Near { .. } => _ = self.register_word(WORD_BREAK.as_bytes()),
            Pattern::NotNear { .. } => {
                _ = [WORD_BREAK, CUT_MARK].map(|word| self.register_word(word.as_bytes()));
            }
            Pattern::Sequence(_) | Pattern::Any(_) => {}
        }
        pattern.get_parts().iter().for_each(|part| self.register_pattern(part));
    }

    fn register_word(&mut self, word: &'a [u8]) -> usize {
        *self.list_indexes.entry(word).or_insert_with(|| {
            self.spans.push(Vec::new());
            self.spans.len() - 1
        })
    }

    fn get_word_spans(&self, word: &str) -> &[Span] {
        &self.spans[self.list_indexes[word.as_bytes()]]
    }

    fn classify_parts(&self, pattern: &Pattern) -> PartMatches {
        let matching = self.find_parts(pattern);
        PartMatches { matching, undecided: self.undecided_parts.take() }
    }

    /// Returns the parts with a match of `pattern`, ascending. A proximity stops at its first in each.
    fn find_parts(&self, pattern: &Pattern) -> Vec<usize> {
        let is_same_part =
            |left: &Span, right: &Span| left.get_part_index() == right.get_part_index();
        let (Pattern::Near { operands, .. }, 1) = (pattern, pattern.get_proximity_depth()) else {
            let spans = match pattern {
                Pattern::Near { .. } => self.find_nested_spans(pattern, true).into(),
                _ => self.find_spans(pattern),
            };
            return spans.chunk_by(is_same_part).map(|spans| spans[0].get_part_index()).collect();
        };
        let proximity = Proximity::new(pattern, self.get_word_spans(WORD_BREAK));
        let [left, right] = operands.each_ref().map(|operand| self.find_spans(operand));
        let mut right_parts = right.chunk_by(is_same_part).peekable();
        let parts = left.chunk_by(is_same_part).filter_map(|left| {
            let part_index = left[0].get_part_index();
            while right_parts.next_if(|right| right[0].get_part_index() < part_index).is_some() {}
            let right = right_parts.next_if(|right| right[0].get_part_index() == part_index)?;
            proximity.join_spans(left, right).next().map(|_| part_index)
        });
        parts.collect()
    }

    /// Returns the distinct matches of `pattern`, ascending.
    fn find_spans(&self, pattern: &Pattern) -> Cow<'_, [Span]> {
        let mut spans: Vec<Span> = match pattern {
            _ if self.extra_steps.is_cancelled() => Vec::new(),
            Pattern::Word(word) => return self.get_word_spans(word).into(),
            Pattern::Attached { word, .. } => {
                let is_attached = |span: &Span| self.gaps.binary_search(&span.start).is_err();
                self.get_word_spans(word).iter().copied().filter(is_attached).collect()
            }
            Pattern::Prefix(prefix) => {
                let lists = self.list_indexes.iter();
                let lists = lists.filter(|(word, _)| word.starts_with(prefix.as_bytes()));
                lists.flat_map(|(_, &list_index)| &self.spans[list_index]).copied().collect()
            }
            Pattern::Any(parts) => return self.find_alternatives(parts).into(),
            Pattern::Sequence(parts) => self.find_sequence(parts),
            Pattern::NotNear { operands, .. } => self.find_distant_spans(pattern, operands),
            Pattern::Near { .. } if pattern.get_proximity_depth() > 1 => {
                self.find_nested_spans(pattern, false)
            }
            Pattern::Near { operands, .. } => {
                let [left, right] = operands.each_ref().map(|operand| self.find_spans(operand));
                let proximity = Proximity::new(pattern, self.get_word_spans(WORD_BREAK));
                proximity.join_spans(&left, &right).collect()
            }
        };
        // The stable sort merges ascending runs in linear time.
        spans.sort();
        spans.dedup();
        spans.into()
    }

    /// Returns the matches of the negated proximity `pattern`. An occurrence that is as near to a
    /// [`CUT_MARK`] may be the copy of one that has a neighbor, so it counts only if its document has none.
    fn find_distant_spans(&self, pattern: &Pattern, operands: &[Pattern; 2]) -> Vec<Span> {
        let [spans, others] = operands.each_ref().map(|operand| self.find_spans(operand));
        let proximity = Proximity::new(pattern, self.get_word_spans(WORD_BREAK));
        let mut distant = Vec::from_iter(proximity.select_distant_spans(&spans, &others));
        let marks = self.get_word_spans(CUT_MARK);
        if marks.is_empty() || distant.len() == spans.len() {
            return distant;
        }
        // The cut may divide a phrase, whose remaining words are then inside the passage.
        let word_count = operands[1].count_max_words().min(2 * PASSAGE_CONTEXT_WORDS) as u64;
        let mut cuts = Vec::from_iter(marks.iter().flat_map(|mark| {
            let widen =
                |count| Span { start: mark.start.saturating_sub(count), end: mark.end + count };
            (0..word_count).map(widen)
        }));
        cuts.sort();
        let certain = Vec::from_iter(proximity.select_distant_spans(&distant, &cuts));
        let get_document = |span: &Span| self.part_documents.get(span.get_part_index());
        let near = spans.iter().filter(|span| distant.binary_search(span).is_err());
        let near_documents = HashSet::from_iter(near.map(get_document));
        distant.retain(|span| {
            certain.binary_search(span).is_ok() || !near_documents.contains(&get_document(span))
        });
        distant
    }

    fn find_nested_spans(&self, pattern: &Pattern, is_first_only: bool) -> Vec<Span> {
        let breaks = self.get_word_spans(WORD_BREAK);
        let nested = NestedProximity::new(pattern, breaks, |leaf| self.find_spans(leaf));
        nested.find_spans(is_first_only, self.extra_steps, &mut self.undecided_parts.borrow_mut())
    }

    /// Returns the distinct matches of any of `parts`, ascending. Its memory is linear in the text,
    /// however many `parts` match the same tokens.
    fn find_alternatives(&self, parts: &[Pattern]) -> Vec<Span> {
        let parts = Vec::from_iter({
            let mut distinct = HashSet::default();
            parts.iter().filter(move |part| distinct.insert(*part))
        });
        let proximity_count: usize = parts.iter().copied().map(count_proximities).sum();
        let compact_spans = |spans: &mut Vec<Span>| {
            spans.sort();
            spans.dedup();
            if proximity_count > MAX_UNPRUNED_PROXIMITIES {
                retain_outermost_spans(spans);
            }
        };
        let (mut spans, mut compacted_count) = (Vec::new(), 0);
        for part in parts {
            if spans.len() > 2 * compacted_count {
                compact_spans(&mut spans);
                compacted_count = spans.len();
            }
            spans.extend_from_slice(&self.find_spans(part));
        }
        compact_spans(&mut spans);
        spans
    }

    /// Joins chunks of `parts` of doubling length. Equal chunks are joined once, and unequal ones
    /// seldom start at the same token, so each level is linear in the text, even a repetitive one.
    fn find_sequence(&self, parts: &[Pattern]) -> Vec<Span> {
        let mut level = HashMap::default();
        for chunk in parts.chunks(1) {
            level.entry(chunk).or_insert_with(|| self.find_spans(&chunk[0]));
        }
        let mut half_length = 1;
        while half_length < parts.len() {
            let halves = std::mem::take(&mut level);
            for chunk in parts.chunks(2 * half_length) {
                level.entry(chunk).or_insert_with(|| {
                    match chunk.split_at(half_length.min(chunk.len())) {
                        (only, []) => halves[only].clone(),
                        (first, second) => {
                            concatenate_spans(&halves[first], &halves[second]).into()
                        }
                    }
                });
            }
            half_length *= 2;
        }
        level.remove(parts).unwrap_or_default().into_owned()
    }
}

fn count_proximities(pattern: &Pattern) -> usize {
    let nested_count: usize = pattern.get_parts().iter().map(count_proximities).sum();
    nested_count + usize::from(matches!(pattern, Pattern::Near { .. }))
}

/// Extends each of `first` by those of `second` that start at its end. All ascend by start.
fn concatenate_spans(first: &[Span], mut second: &[Span]) -> Vec<Span> {
    let min_length = first.iter().map(|span| span.end - span.start).min().unwrap_or(0);
    let mut spans = Vec::new();
    for span in first {
        while second.first().is_some_and(|next| next.start < span.start + min_length) {
            second = &second[1..];
        }
        let reachable = second.iter().take_while(|next| next.start <= span.end);
        let adjacent = reachable.filter(|next| next.start == span.end);
        spans.extend(adjacent.map(|next| Span { start: span.start, end: next.end }));
    }
    spans
}
