//! Joins the matches of the two operands of one proximity.

use std::borrow::Cow;
use std::cmp::Reverse;

use super::pattern::Pattern;

/// The positions of two parts differ by more than any distance.
pub const PART_DISTANCE: u64 = 1 << 32;

/// Consecutive tokens.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    /// The position of the first.
    pub start: u64,
    /// The position after the last.
    pub end: u64,
}

impl Span {
    pub(super) fn get_part_index(self) -> usize {
        (self.start / PART_DISTANCE) as usize
    }

    pub(super) fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }
}

/// Sorts `spans`, and removes each that lies inside another.
pub(super) fn retain_outermost_spans(spans: &mut Vec<Span>) {
    spans.sort_by_key(|span| (span.start, Reverse(span.end)));
    let mut max_end = 0;
    spans.retain(|span| {
        let is_outermost = span.end > max_end;
        max_end = max_end.max(span.end);
        is_outermost
    });
}

/// Returns the number of the ascending `breaks` at the positions from `start` to before `end`.
pub(super) fn count_breaks(breaks: &[Span], start: u64, end: u64) -> u64 {
    let rest = &breaks[breaks.partition_point(|next| next.start < start)..];
    rest.partition_point(|next| next.start < end) as u64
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

pub(super) struct Proximity<'a> {
    pub distance: u64,
    pub is_ordered: bool,
    /// In `a w/5 b w/5 c`, the third word may stand between the other two.
    allows_overlap: bool,
    /// The occurrences of [`WORD_BREAK`](crate::term::WORD_BREAK).
    breaks: &'a [Span],
}

impl<'a> Proximity<'a> {
    pub fn new(pattern: &Pattern, breaks: &'a [Span]) -> Self {
        let (&Pattern::Near { distance, is_ordered, .. }
        | &Pattern::NotNear { distance, is_ordered, .. }) = pattern
        else {
            unreachable!("the pattern is a proximity")
        };
        let allows_overlap = pattern.get_proximity_depth() > 1;
        Self { distance: distance.into(), is_ordered, allows_overlap, breaks }
    }

    /// Returns the proximity that takes its operands in any order, and also if they overlap.
    pub fn remove_arrangement(&self) -> Self {
        Self { is_ordered: false, allows_overlap: true, ..*self }
    }

    /// Joins each span with its farthest partner on either side. Nearer partners give spans inside
    /// those, so the result is linear in the operands.
    pub fn join_spans(&'a self, left: &'a [Span], right: &'a [Span]) -> impl Iterator<Item = Span> {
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

    /// Returns those of `spans` that none of `others` is near or overlaps, or if ordered, follows
    /// closely. Both ascend.
    pub fn select_distant_spans(
        &self,
        spans: &[Span],
        others: &[Span],
    ) -> impl Iterator<Item = Span> {
        // Of the `others` that start before some position, this one reaches the farthest.
        let farthest =
            Vec::from_iter(others.iter().scan(None, |best: &mut Option<Span>, &next| {
                *best = best.filter(|best| best.end > next.end).or(Some(next));
                *best
            }));
        spans.iter().copied().filter(move |&span| {
            let index = others.partition_point(|other| other.start < span.end);
            let is_followed = others.get(index).is_some_and(|&next| self.reaches_span(span, next));
            let is_preceded =
                farthest[..index].last().is_some_and(|&last| self.reaches_span(last, span));
            !is_followed && (self.is_ordered || !is_preceded)
        })
    }

    /// Whether fewer than `distance` words stand between the spans. A broken word counts once.
    fn reaches_span(&self, earlier: Span, later: Span) -> bool {
        let limit = earlier.end + self.distance;
        later.start < limit
            || !self.breaks.is_empty()
                && earlier.get_part_index() == later.get_part_index()
                && later.start < limit + count_breaks(self.breaks, earlier.end + 1, later.start)
    }

    /// Returns the span from `left` to `right`, if they are a match.
    pub fn join_pair(&self, left: Span, right: Span) -> Option<Span> {
        let is_arranged = left.end <= right.start
            || !self.is_ordered && (right.end <= left.start || self.allows_overlap);
        (is_arranged && self.reaches_span(left, right) && self.reaches_span(right, left))
            .then(|| Span { start: left.start.min(right.start), end: left.end.max(right.end) })
    }
}
