//! Evaluates one query on a range of a segment's documents.

use std::borrow::Cow;
use std::ops::Range;

use sealdex_text::query::{PART_DISTANCE, Pattern, Span};
use sealdex_text::term::WORD_BREAK;

use super::blocks::BlockCache;
use super::distances::{VALUES_PER_DOCUMENT, WordProximity};
use super::index::TextIndex;
use super::list::{ListSource, Ranges};
use super::names::ListKind;
use super::operands::{Operand, Role, count_bytes};
use super::postings::{Posting, Postings};
use super::query::{Form, TextQuery};
use super::step_limit::StepLimit;

/// For each byte of a selecting list, about this many bytes of a much longer list are read.
pub(super) const CONFIRMING_BYTES_PER_BYTE: usize = 128;
/// Offsets of at most this size are read whole, which saves a round in each later step.
const MAX_SMALL_OFFSETS_BYTES: usize = 4 << 10;

/// How far a query has come in a step.
#[derive(Clone, Default)]
pub(super) enum Progress {
    #[default]
    Selecting,
    /// The positions of the parts that may have a match.
    Confirming(Vec<Range<u32>>),
    Complete,
}

/// Some documents of a segment, and the blocks that were read for them.
pub(super) struct Step<'a> {
    pub index: &'a TextIndex,
    pub cache: &'a mut BlockCache,
    pub ordinals: &'a Range<u32>,
    /// The candidates among `ordinals`, and their positions.
    pub candidates: &'a Ranges,
    pub positions: &'a Ranges,
    pub step_limit: &'a StepLimit,
}

impl<'a> Step<'a> {
    /// Requests the next blocks of `query`. Once none is missing, returns its matches with repeats,
    /// and appends the documents in which it has exceeded its step limit to `undecided`.
    pub fn advance_query(
        &mut self,
        query: &TextQuery,
        operands: &mut [Operand],
        progress: &mut Progress,
        undecided: &mut Vec<u32>,
    ) -> Option<Vec<u32>> {
        // Most of a smaller list would be read anyway, so it does not wait for the selection.
        let max_early_bytes = count_bytes(operands, Role::Selecting) * CONFIRMING_BYTES_PER_BYTE;
        let is_deferred = |operand: &Operand| {
            operand.role == Role::Confirming
                && operand.list.padded_bytes > max_early_bytes
                && matches!(operand.list.source, ListSource::Remote(_))
        };
        if let Progress::Selecting = progress {
            let mut is_complete = true;
            for operand in operands.iter_mut().filter(|operand| !is_deferred(operand)) {
                let ranges = self.get_ranges(operand);
                is_complete &= operand.list.request_postings(self.cache, &ranges);
            }
            if !is_complete {
                for operand in operands.iter().filter(|_| !self.positions.is_empty()) {
                    let all_values = 0..operand.list.format.value_bound;
                    operand.list.prefetch_offsets(
                        self.cache,
                        &[all_values],
                        MAX_SMALL_OFFSETS_BYTES,
                    );
                    if is_deferred(operand) {
                        operand.list.prefetch_offsets(
                            self.cache,
                            self.positions,
                            max_early_bytes / 2,
                        );
                    }
                }
                return None;
            }
            *progress = Progress::Confirming(match operands.iter().any(is_deferred) {
                true => self.select_parts(operands),
                false => self.positions.to_vec(),
            });
        }
        let Progress::Confirming(parts) = progress else { return None };
        let mut is_complete = true;
        for operand in operands.iter_mut().filter(|operand| is_deferred(operand)) {
            is_complete &= operand.list.request_postings(self.cache, parts);
        }
        let mut matches = is_complete.then(|| self.list_decided_matches(query, operands))?;
        if let (Form::Pattern(pattern, _), true) = (&query.0, max_early_bytes > 0) {
            self.append_pattern_matches(pattern, operands, parts, &mut matches, undecided);
        }
        *progress = Progress::Complete;
        Some(matches)
    }

    fn get_ranges(&self, operand: &Operand) -> Cow<'a, Ranges> {
        let scale_range = |ordinals: &Range<u32>| {
            ordinals.start * VALUES_PER_DOCUMENT..ordinals.end * VALUES_PER_DOCUMENT
        };
        match operand.kind {
            ListKind::Positions => self.positions.into(),
            ListKind::Distances => self.candidates.iter().map(scale_range).collect(),
            _ => std::slice::from_ref(self.ordinals).into(),
        }
    }

    /// Calls `visit` with each of the `postings` of positions, and the index of its part.
    #[inline]
    fn visit_positions(&self, postings: &Postings, mut visit: impl FnMut(Posting, usize)) {
        let mut part_index = 0;
        for &value in &postings.plain {
            part_index = self.index.directory.find_part(value, part_index);
            visit(Posting::from_value(value), part_index);
        }
        part_index = 0;
        for &posting in &postings.shaped {
            part_index = self.index.directory.find_part(posting.value, part_index);
            visit(posting, part_index);
        }
    }

    /// Returns the parts with a posting of a selecting list, and those of its padding.
    fn select_parts(&self, operands: &[Operand]) -> Vec<Range<u32>> {
        let mut part_indexes = Vec::new();
        for operand in operands.iter().filter(|operand| operand.role == Role::Selecting) {
            let postings = operand.list.decode_postings(self.cache, self.positions);
            self.visit_positions(&postings, |_, index| {
                if part_indexes.last() != Some(&index) {
                    part_indexes.push(index);
                }
            });
            self.append_padding_parts(operand, &mut part_indexes);
        }
        part_indexes.sort();
        part_indexes.dedup();
        part_indexes.into_iter().map(|index| self.index.directory.locate_part(index)).collect()
    }

    /// Appends a pseudorandom part for each posting that the padding of `operand` stands for.
    /// Otherwise the reads of the confirming lists would show its true length.
    fn append_padding_parts(&self, operand: &Operand, part_indexes: &mut Vec<usize>) {
        let directory = &self.index.directory;
        operand.visit_padding_positions(self.index, |position| {
            let index = self.positions.partition_point(|range| range.end <= position);
            if self.positions.get(index).is_some_and(|range| range.contains(&position)) {
                part_indexes.push(directory.find_part(position, 0));
            }
        });
    }

    fn list_decided_matches(&self, query: &TextQuery, operands: &[Operand]) -> Vec<u32> {
        let mut matches = Vec::new();
        for operand in operands.iter().filter(|operand| operand.role == Role::Deciding) {
            let postings = operand.list.decode_postings(self.cache, &self.get_ranges(operand));
            match (operand.kind, &query.0) {
                (ListKind::Positions, _) => {
                    let ordinals = &self.index.directory.part_ordinals;
                    self.visit_positions(&postings, |_, index| matches.push(ordinals[index]));
                }
                (ListKind::Distances, Form::Pattern(pattern, _)) => {
                    let pair = WordProximity::from_pattern(pattern).expect("it chose this list");
                    matches
                        .extend(postings.iter_values().filter_map(|value| pair.match_value(value)));
                }
                _ => matches.extend(postings.plain),
            }
        }
        matches
    }

    /// Each posting is an occurrence of each of its words, and the operands cover every word of
    /// every match. So the pattern has the same matches in those occurrences as in the whole text.
    fn append_pattern_matches(
        &self,
        pattern: &Pattern,
        operands: &[Operand],
        parts: &Ranges,
        matches: &mut Vec<u32>,
        undecided: &mut Vec<u32>,
    ) {
        let operands = operands.iter().filter(|operand| operand.role != Role::Deciding);
        let mut lists = Vec::from_iter(
            operands.map(|operand| (operand, operand.list.decode_postings(self.cache, parts))),
        );
        let word_tokens = lists.iter().map(|(_, postings)| postings.count_max_tokens()).max();
        let breaks = lists.iter().find(|(operand, _)| is_word_break(operand));
        let broken_tokens = breaks.map_or(1, |(_, breaks)| count_longest_run(&breaks.plain) + 1);
        let match_tokens = count_max_tokens(pattern, word_tokens.unwrap_or(1), broken_tokens);
        retain_near_postings(&mut lists, match_tokens, |operand| operand.role == Role::Selecting);
        if let Pattern::Near { .. } = pattern {
            retain_near_postings(&mut lists, match_tokens, |operand| {
                operand.role == Role::Confirming || operand.has_both_roles
            });
        }
        let mut occurrences = Vec::new();
        let mut gaps = Vec::new();
        for (operand, postings) in lists {
            let first_index = occurrences.len();
            occurrences.extend(operand.words.iter().map(|word| (word.as_str(), Vec::new())));
            let words = &mut occurrences[first_index..];
            self.visit_positions(&postings, |posting, part_index| {
                let mut start = part_index as u64 * PART_DISTANCE + u64::from(posting.value);
                for ((_, spans), shape) in words.iter_mut().zip(posting.shapes) {
                    let end = start + u64::from(shape.count_tokens());
                    spans.push(Span { start, end });
                    if shape.follows_gap() {
                        gaps.push(start);
                    }
                    start = end;
                }
            });
        }
        let ordinals = &self.index.directory.part_ordinals;
        let parts = self.step_limit.run_matcher(
            |index| ordinals[index],
            |extra_steps| pattern.find_parts(occurrences, gaps, ordinals, extra_steps),
        );
        matches.extend(parts.matching.into_iter().map(|index| ordinals[index]));
        undecided.extend(parts.undecided.into_iter().map(|index| ordinals[index]));
    }
}

fn is_word_break(operand: &Operand) -> bool {
    operand.words == [WORD_BREAK]
}

/// Returns the most consecutive numbers among the ascending `positions`.
fn count_longest_run(positions: &[u32]) -> u32 {
    let runs = positions.chunk_by(|left, right| left + 1 == *right);
    runs.map(|run| run.len() as u32).max().unwrap_or(0)
}

/// Returns the most tokens of a match of `pattern`, if each of its words has at most `word_tokens`,
/// and each word between the operands of a proximity at most `broken_tokens`.
fn count_max_tokens(pattern: &Pattern, word_tokens: u32, broken_tokens: u32) -> u32 {
    let parts = pattern.get_parts().iter();
    let counts = parts.map(|part| count_max_tokens(part, word_tokens, broken_tokens));
    match *pattern {
        Pattern::Any(_) => counts.max().unwrap_or(0),
        Pattern::Sequence(_) => counts.fold(0, u32::saturating_add),
        Pattern::Near { distance, .. } | Pattern::NotNear { distance, .. } => {
            counts.fold(distance.saturating_mul(broken_tokens), u32::saturating_add)
        }
        _ => word_tokens,
    }
}

/// Every match has a posting in a list for which `is_anchor` holds. Keeps of the other lists only
/// the postings within `match_tokens` of one, because the matcher is far slower than this filter.
fn retain_near_postings(
    lists: &mut [(&Operand, Postings)],
    match_tokens: u32,
    is_anchor: impl Fn(&Operand) -> bool,
) {
    let mut anchors = Vec::new();
    for (_, postings) in lists.iter().filter(|(operand, _)| is_anchor(operand)) {
        anchors.extend(postings.iter_values());
    }
    anchors.sort();
    for (_, postings) in lists.iter_mut().filter(|(operand, _)| !is_anchor(operand)) {
        postings.retain_windows(&anchors, |anchor| {
            anchor.saturating_sub(match_tokens)..anchor.saturating_add(match_tokens)
        });
    }
}
