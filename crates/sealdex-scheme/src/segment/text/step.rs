//! Evaluates one query on a range of a segment's documents.

use std::ops::Range;

use sealdex_text::query::{PART_DISTANCE, Pattern, Span};

use super::blocks::BlockCache;
use super::dictionary::ListKind;
use super::index::TextIndex;
use super::list::{ListSource, Ranges};
use super::operands::{Operand, Role, count_bytes};
use super::partition::Posting;
use super::query::{Form, TextQuery};
use crate::segment::ciphers::visit_encrypted;

/// For each byte of a selecting list, about this many bytes of a much longer list are read.
pub(super) const CONFIRMING_BYTES_PER_BYTE: usize = 128;
/// The size of a posting in a short list.
const SPARSE_POSTING_BYTES: f64 = 3.0;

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
    /// The positions of the candidates among `ordinals`.
    pub positions: &'a Ranges,
}

impl<'a> Step<'a> {
    /// Requests the next blocks of `query`. Once none is missing, returns its matches with repeats.
    pub fn advance_query(
        &mut self,
        query: &TextQuery,
        operands: &mut [Operand],
        progress: &mut Progress,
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
                is_complete &= operand.list.request_postings(self.cache, ranges);
            }
            let needs_padding = operands.iter().any(is_deferred);
            let parts = is_complete.then(|| self.select_parts(operands, needs_padding))?;
            *progress = Progress::Confirming(parts);
        }
        let Progress::Confirming(parts) = progress else { return None };
        let mut is_complete = true;
        for operand in operands.iter_mut().filter(|operand| is_deferred(operand)) {
            is_complete &= operand.list.request_postings(self.cache, parts);
        }
        let mut matches = is_complete.then(|| self.list_decided_matches(operands))?;
        if let (Form::Pattern(pattern, _), false) = (&query.0, parts.is_empty()) {
            self.append_pattern_matches(pattern, operands, parts, &mut matches);
        }
        *progress = Progress::Complete;
        Some(matches)
    }

    fn get_ranges(&self, operand: &Operand) -> &'a Ranges {
        match operand.kind {
            ListKind::Positions => self.positions,
            _ => std::slice::from_ref(self.ordinals),
        }
    }

    /// Calls `visit` with each position of `operand` in `ranges`, and the index of its part.
    #[inline]
    fn visit_positions(
        &self,
        operand: &Operand,
        ranges: &Ranges,
        mut visit: impl FnMut(Posting, usize),
    ) {
        let mut part_index = 0;
        operand.list.visit_postings(self.cache, ranges, |posting| {
            part_index = self.index.directory.find_part(posting.value, part_index);
            visit(posting, part_index);
        });
    }

    /// Returns the parts with a posting of a selecting list.
    fn select_parts(&self, operands: &[Operand], needs_padding: bool) -> Vec<Range<u32>> {
        let mut part_indexes = Vec::new();
        for operand in operands.iter().filter(|operand| operand.role == Role::Selecting) {
            self.visit_positions(operand, self.positions, |_, index| {
                if part_indexes.last() != Some(&index) {
                    part_indexes.push(index);
                }
            });
            if needs_padding {
                self.append_padding_parts(operand, &mut part_indexes);
            }
        }
        part_indexes.sort();
        part_indexes.dedup();
        part_indexes.into_iter().map(|index| self.index.directory.locate_part(index)).collect()
    }

    /// Appends a pseudorandom part for each posting that the padding of `operand` stands for.
    /// Otherwise the reads of the confirming lists would show its true length.
    fn append_padding_parts(&self, operand: &Operand, part_indexes: &mut Vec<usize>) {
        let directory = &self.index.directory;
        let padding_share = 1.0 - operand.digest.get_padding_factor().recip();
        let count = operand.list.padded_bytes as f64 * padding_share / SPARSE_POSTING_BYTES;
        let inputs =
            (0..count.round() as u32).map(|index| operand.digest.0 ^ u128::from(index + 1));
        visit_encrypted(&self.index.ciphers.name, inputs, |_, random| {
            let position = (random as u64 % u64::from(directory.count_positions())) as u32;
            let index = self.positions.partition_point(|range| range.end <= position);
            if self.positions.get(index).is_some_and(|range| range.contains(&position)) {
                part_indexes.push(directory.find_part(position, 0));
            }
        });
    }

    fn list_decided_matches(&self, operands: &[Operand]) -> Vec<u32> {
        let mut matches = Vec::new();
        for operand in operands.iter().filter(|operand| operand.role == Role::Deciding) {
            let ranges = self.get_ranges(operand);
            if operand.kind == ListKind::Positions {
                let ordinals = &self.index.directory.part_ordinals;
                self.visit_positions(operand, ranges, |_, index| matches.push(ordinals[index]));
            } else {
                operand
                    .list
                    .visit_postings(self.cache, ranges, |posting| matches.push(posting.value));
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
    ) {
        let mut occurrences = Vec::new();
        let mut gaps = Vec::new();
        for operand in operands.iter().filter(|operand| operand.role != Role::Deciding) {
            let first_index = occurrences.len();
            occurrences.extend(operand.words.iter().map(|word| (word.as_str(), Vec::new())));
            let words = &mut occurrences[first_index..];
            self.visit_positions(operand, parts, |posting, part_index| {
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
        matches
            .extend(pattern.find_parts(occurrences, gaps).into_iter().map(|index| ordinals[index]));
    }
}
