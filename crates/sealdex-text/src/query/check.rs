//! Decides phrases, proximity and further dates from a document's record.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};

use foldhash::{HashMap, HashSet};

use super::pattern::Pattern;
use crate::date::DocumentDate;
use crate::extracted::FileDate;
use crate::stream::{Symbol, iter_selected_symbols};

/// A condition that no keyword decides.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Check(pub Condition);

/// What a [`Check`] requires.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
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
    /// Whether the condition holds for `document`.
    pub fn matches(&self, document: DocumentText) -> bool {
        match &self.0 {
            Condition::Pattern(pattern) => {
                !Occurrences::collect(pattern, document).find_parts(pattern).is_empty()
            }
            Condition::AnyDate(days) => {
                document.dates.iter().any(|date| days.contains(&date.get_day()))
            }
            Condition::AnyFileDate(days) => {
                let mut dates = document.file_dates.iter();
                dates.any(|&date| days.contains(&DocumentDate::from(date).get_day()))
            }
        }
    }
}

/// Returns the tokens of each match of `pattern`, ascending, in a `document` of one part.
pub(super) fn find_token_ranges(pattern: &Pattern, document: DocumentText) -> Vec<Range<usize>> {
    let spans = Occurrences::collect(pattern, document).find_spans(pattern).into_owned();
    spans.iter().map(|span| span.start as usize..span.end as usize).collect()
}

/// The positions of two parts differ by more than any distance.
pub const PART_DISTANCE: u64 = 1 << 32;

/// Each proximity among alternatives can add other spans at every token, so with more of them, only
/// the extreme spans are kept.
const MAX_UNPRUNED_PROXIMITIES: usize = 16;

/// Consecutive tokens.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    /// The position of the first.
    pub start: u64,
    /// The position after the last.
    pub end: u64,
}

impl Span {
    fn get_part_index(self) -> usize {
        (self.start / PART_DISTANCE) as usize
    }
}

impl Pattern {
    /// Returns the ascending indexes of the parts with a match among some occurrences of `words`,
    /// which may repeat. `gaps` are the positions among them that follow a [`Symbol::Gap`].
    pub fn find_parts(&self, words: Vec<(&str, Vec<Span>)>, mut gaps: Vec<u64>) -> Vec<usize> {
        gaps.sort_unstable();
        let mut occurrences = Occurrences { gaps, ..Occurrences::default() };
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
        occurrences.find_parts(self)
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
            _ => pattern.get_parts().iter().for_each(|part| self.register_pattern(part)),
        }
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

    /// Returns the parts with a match of `pattern`, ascending. A proximity stops at its first in each.
    fn find_parts(&self, pattern: &Pattern) -> Vec<usize> {
        let is_same_part =
            |left: &Span, right: &Span| left.get_part_index() == right.get_part_index();
        let (Some(proximity), [left, right]) = (Proximity::new(pattern), pattern.get_parts())
        else {
            let spans = self.find_spans(pattern);
            return spans.chunk_by(is_same_part).map(|spans| spans[0].get_part_index()).collect();
        };
        let [left, right] = [left, right].map(|operand| self.find_spans(operand));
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
            Pattern::Near { operands, .. } => {
                let [left, right] = operands.each_ref().map(|operand| self.find_spans(operand));
                let proximity = Proximity::new(pattern).expect("the pattern is a proximity");
                proximity.join_spans(&left, &right).collect()
            }
        };
        // The stable sort merges ascending runs in linear time.
        spans.sort();
        spans.dedup();
        spans.into()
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
                retain_extreme_spans(spans);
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

/// Keeps the shortest and the longest of the ascending `spans` at each start and at each end. As in
/// [`Proximity::join_spans`], the others lie inside those.
fn retain_extreme_spans(spans: &mut Vec<Span>) {
    let get_extremes = |group: &[Span]| [group[0], group[group.len() - 1]];
    let by_start = spans.chunk_by(|left, right| left.start == right.start);
    let mut extremes = Vec::from_iter(by_start.flat_map(get_extremes));
    spans.sort_by_key(|span| span.end);
    extremes.extend(spans.chunk_by(|left, right| left.end == right.end).flat_map(get_extremes));
    extremes.sort();
    extremes.dedup();
    *spans = extremes;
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

/// Like `partition_point`, but takes constant time if the result is at or just after `hint`.
fn find_partition_point(spans: &[Span], hint: usize, predicate: impl Fn(&Span) -> bool) -> usize {
    const MAX_LINEAR_STEPS: usize = 32;
    let offset = spans[hint..].iter().take(MAX_LINEAR_STEPS).position(|span| !predicate(span));
    match offset {
        Some(offset) if spans[..hint].last().is_none_or(&predicate) => hint + offset,
        _ => spans.partition_point(predicate),
    }
}

struct Proximity {
    distance: u64,
    is_ordered: bool,
    /// In `a w/5 b w/5 c`, the third word may stand between the other two.
    allows_overlap: bool,
}

impl Proximity {
    fn new(pattern: &Pattern) -> Option<Self> {
        let &Pattern::Near { distance, is_ordered, .. } = pattern else { return None };
        let allows_overlap = pattern.get_proximity_depth() > 1;
        Some(Self { distance: distance.into(), is_ordered, allows_overlap })
    }

    /// Joins each span with its farthest partner on either side. Nearer partners give spans inside
    /// those, which no enclosing operator needs, so the result is linear in the operands.
    fn join_spans<'a>(&'a self, left: &'a [Span], right: &'a [Span]) -> impl Iterator<Item = Span> {
        [false, true].into_iter().flat_map(move |is_swapped| {
            let (spans, partners) = if is_swapped { (right, left) } else { (left, right) };
            let mut by_end = Cow::from(partners);
            if !by_end.is_sorted_by_key(|partner| partner.end) {
                by_end.to_mut().sort_unstable_by_key(|partner| partner.end);
            }
            let [mut start_index, mut end_index] = [0; 2];
            spans.iter().flat_map(move |&span| {
                end_index = find_partition_point(partners, end_index, |next| {
                    self.reaches_span(span, *next)
                });
                start_index = find_partition_point(&by_end, start_index, |next| {
                    !self.reaches_span(*next, span)
                });
                let farthest = [partners[..end_index].last(), by_end.get(start_index)];
                farthest.map(Option::<&Span>::copied).into_iter().flatten().filter_map(
                    move |partner| {
                        if is_swapped {
                            self.join_pair(partner, span)
                        } else {
                            self.join_pair(span, partner)
                        }
                    },
                )
            })
        })
    }

    fn reaches_span(&self, earlier: Span, later: Span) -> bool {
        later.start < earlier.end + self.distance
    }

    fn join_pair(&self, left: Span, right: Span) -> Option<Span> {
        let is_arranged = left.end <= right.start
            || !self.is_ordered && (right.end <= left.start || self.allows_overlap);
        (is_arranged && self.reaches_span(left, right) && self.reaches_span(right, left))
            .then(|| Span { start: left.start.min(right.start), end: left.end.max(right.end) })
    }
}
