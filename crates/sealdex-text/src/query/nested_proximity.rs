//! Decides a proximity whose operands have proximities. No token serves two of its words.
//!
//! A pass in linear time ignores the order and the reuse of tokens, and so finds windows that contain
//! every match. A backtracking search then looks for a match in each window.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::pattern::Pattern;
use super::proximity::{Proximity, Span, count_breaks, retain_outermost_spans};
use super::steps::ExtraSteps;

/// A part of a text may take these steps for each of its windows and each token in any of them, and
/// its [`ExtraSteps`].
const MAX_STEPS_PER_WINDOW: u64 = 1 << 10;
const MAX_STEPS_PER_TOKEN: u64 = 1 << 6;
/// It also gets the squared distance from its first window to its last, up to this.
/// So a long text can have an expensive window, and a short one stays cheap.
const MAX_STEPS_FOR_LENGTH: u64 = 1 << 18;
/// Most windows are decided within these further steps, and so need no search of each operand.
const MAX_STEPS_BEFORE_PRUNING: u64 = 1 << 7;

/// A word, prefix or phrase of the pattern.
struct Leaf<'a> {
    /// Ascending.
    spans: Cow<'a, [Span]>,
    max_token_count: u64,
}

enum Node<'a> {
    Leaf(usize),
    Any(Vec<Self>),
    /// `first_index` is that of the operand with fewer occurrences.
    Near {
        operands: Box<[Self; 2]>,
        proximity: Proximity<'a>,
        first_index: usize,
    },
}

/// Where a match may start and end.
#[derive(Clone)]
struct Bounds {
    starts: RangeInclusive<u64>,
    ends: RangeInclusive<u64>,
}

impl Bounds {
    fn from_window(start: u64, end: u64) -> Self {
        Self { starts: start..=end, ends: start..=end }
    }

    fn contains(&self, span: Span) -> bool {
        self.starts.contains(&span.start) && self.ends.contains(&span.end)
    }

    /// Returns the bounds of an operand that completes `first` to a match within `self`.
    fn select_partner(&self, first: Span, max_gap: u64, side: Option<Side>) -> Self {
        let [mut min_start, mut max_end] = [*self.starts.start(), *self.ends.end()];
        let [mut max_start, mut min_end] =
            [first.end + max_gap, first.start.saturating_sub(max_gap)];
        match side {
            Some(Side::After) => min_start = first.end,
            Some(Side::Before) => max_end = first.start,
            None => {}
        }
        if first.start > *self.starts.end() {
            max_start = *self.starts.end();
        }
        if first.end < *self.ends.start() {
            min_end = *self.ends.start();
        }
        Self { starts: min_start..=max_start.min(max_end), ends: min_end..=max_end }
    }
}

#[derive(Clone, Copy)]
enum Side {
    Before,
    After,
}

/// Returns the steps that one or more `windows`, whose starts and ends ascend, get without extra ones.
fn count_base_steps(windows: &[Span]) -> u64 {
    let mut previous_end = 0;
    let step_counts = windows.iter().map(|window| {
        let start = window.start.max(std::mem::replace(&mut previous_end, window.end));
        MAX_STEPS_PER_WINDOW + MAX_STEPS_PER_TOKEN * window.end.saturating_sub(start)
    });
    let length = windows[windows.len() - 1].end - windows[0].start;
    step_counts.sum::<u64>() + length.saturating_pow(2).min(MAX_STEPS_FOR_LENGTH)
}

pub(super) struct NestedProximity<'a> {
    root: Node<'a>,
    leaves: Vec<Leaf<'a>>,
    breaks: &'a [Span],
    can_reuse_words: bool,
    /// The spans of the leaves of the partial match.
    used_spans: RefCell<Vec<Span>>,
    /// `None` once a step was refused.
    remaining_steps: Cell<Option<u64>>,
}

impl<'a> NestedProximity<'a> {
    /// `find_spans` returns the ascending matches of a word, prefix or phrase.
    pub fn new(
        pattern: &Pattern,
        breaks: &'a [Span],
        find_spans: impl Fn(&Pattern) -> Cow<'a, [Span]>,
    ) -> Self {
        let mut nested = Self {
            root: Node::Any(Vec::new()),
            leaves: Vec::new(),
            breaks,
            can_reuse_words: matches!(pattern, Pattern::Near { can_reuse_words: true, .. }),
            used_spans: RefCell::default(),
            remaining_steps: Cell::default(),
        };
        nested.root = nested.build_node(pattern, &mut HashMap::default(), &find_spans).0;
        nested
    }

    /// Returns the ascending windows that have a match, or if `is_first_only` the first of each part.
    /// Appends to `undecided_parts` each part whose search exceeds its steps.
    pub fn find_spans(
        &self,
        is_first_only: bool,
        extra_steps: ExtraSteps,
        undecided_parts: &mut Vec<usize>,
    ) -> Vec<Span> {
        let mut spans = Vec::new();
        let windows = self.find_windows(&self.root, extra_steps);
        for part in windows.chunk_by(|left, right| left.get_part_index() == right.get_part_index())
        {
            let extra_count = extra_steps.get_limit(part[0].get_part_index());
            self.remaining_steps.set(Some(extra_count + count_base_steps(part)));
            let windows = part.iter().take_while(|_| !extra_steps.is_cancelled());
            let matches = windows.filter(|&&window| self.search_window(window));
            let matches = matches.take_while(|_| self.remaining_steps.get().is_some());
            spans.extend(matches.take(if is_first_only { 1 } else { part.len() }));
            extra_steps
                .spend_steps(extra_count.saturating_sub(self.remaining_steps.get().unwrap_or(0)));
            if self.remaining_steps.get().is_none() {
                undecided_parts.push(part[0].get_part_index());
            }
        }
        spans
    }

    /// Returns whether `window` has a match, or no step remains.
    fn search_window(&self, window: Span) -> bool {
        let bounds = Bounds::from_window(window.start, window.end);
        let part_steps = self.remaining_steps.replace(Some(MAX_STEPS_BEFORE_PRUNING));
        let has_match = self.visit_matches(&self.root, &bounds, &mut |_| true);
        match self.remaining_steps.replace(part_steps) {
            Some(_) => has_match,
            None => self.match_operands_first(&self.root, &bounds),
        }
    }

    /// Returns whether `node` has a match within `bounds`, or no step remains. Each operand is first
    /// searched alone, since backtracking would repeat its failure for every match of the others.
    fn match_operands_first(&self, node: &Node, bounds: &Bounds) -> bool {
        let has_match = |operand| self.match_operands_first(operand, bounds);
        match node {
            Node::Leaf(_) => true,
            Node::Any(parts) => parts.iter().any(has_match),
            Node::Near { operands, .. } => {
                operands.iter().all(has_match) && self.visit_matches(node, bounds, &mut |_| true)
            }
        }
    }

    /// Returns the node of `pattern`, and an estimate of its occurrences.
    fn build_node<'p>(
        &mut self,
        pattern: &'p Pattern,
        leaf_indexes: &mut HashMap<&'p Pattern, usize>,
        find_spans: &impl Fn(&Pattern) -> Cow<'a, [Span]>,
    ) -> (Node<'a>, usize) {
        match pattern {
            Pattern::Any(parts) => {
                let parts = indexmap::IndexSet::<_>::from_iter(parts).into_iter();
                let nodes = parts.map(|part| self.build_node(part, leaf_indexes, find_spans));
                let (nodes, counts): (_, Vec<_>) = nodes.filter(|&(_, count)| count > 0).unzip();
                (Node::Any(nodes), counts.iter().sum())
            }
            Pattern::Near { operands, .. } => {
                let [(left, left_count), (right, right_count)] = operands
                    .each_ref()
                    .map(|operand| self.build_node(operand, leaf_indexes, find_spans));
                let node = Node::Near {
                    operands: Box::new([left, right]),
                    proximity: Proximity::new(pattern, self.breaks),
                    first_index: usize::from(right_count < left_count),
                };
                (node, left_count.min(right_count))
            }
            _ => {
                let index = *leaf_indexes.entry(pattern).or_insert_with(|| {
                    let spans = find_spans(pattern);
                    let token_counts = spans.iter().map(|span| span.end - span.start);
                    self.leaves
                        .push(Leaf { max_token_count: token_counts.max().unwrap_or(0), spans });
                    self.leaves.len() - 1
                });
                (Node::Leaf(index), self.leaves[index].spans.len())
            }
        }
    }

    /// Returns spans such that each match of `node` lies inside one. Their starts and ends ascend.
    fn find_windows(&self, node: &Node, extra_steps: ExtraSteps) -> Vec<Span> {
        let mut windows = Vec::new();
        match node {
            _ if extra_steps.is_cancelled() => {}
            Node::Leaf(index) => windows.extend_from_slice(&self.leaves[*index].spans),
            Node::Any(parts) => {
                let mut compacted_count = 0;
                for part in parts {
                    if windows.len() > 2 * compacted_count {
                        retain_outermost_spans(&mut windows);
                        compacted_count = windows.len();
                    }
                    windows.extend(self.find_windows(part, extra_steps));
                }
            }
            Node::Near { operands, proximity, .. } => {
                let [left, right] =
                    operands.each_ref().map(|operand| self.find_windows(operand, extra_steps));
                windows.extend(proximity.remove_arrangement().join_spans(&left, &right));
            }
        }
        retain_outermost_spans(&mut windows);
        windows
    }

    /// Calls `accept` with the matches of `node` within `bounds`, and returns whether it accepted one
    /// or no step remains.
    fn visit_matches(
        &self,
        node: &Node,
        bounds: &Bounds,
        accept: &mut dyn FnMut(Span) -> bool,
    ) -> bool {
        let (operands, proximity, first_index) = match node {
            Node::Leaf(index) => return self.visit_leaf(&self.leaves[*index], bounds, accept),
            Node::Any(parts) => {
                return parts.iter().any(|part| self.visit_matches(part, bounds, accept));
            }
            Node::Near { operands, proximity, first_index } => (operands, proximity, *first_index),
        };
        let [start, end] = [*bounds.starts.start(), *bounds.ends.end()];
        let max_gap = proximity.distance - 1 + count_breaks(self.breaks, start, end);
        let side = proximity.is_ordered.then_some([Side::After, Side::Before][first_index]);
        // The first operand of an ordered proximity starts its match, and the second ends it.
        let first_bounds = match side {
            Some(Side::After) => Bounds { starts: bounds.starts.clone(), ends: start..=end },
            Some(Side::Before) => Bounds { starts: start..=end, ends: bounds.ends.clone() },
            None => Bounds::from_window(start, end),
        };
        self.visit_matches(&operands[first_index], &first_bounds, &mut |first| {
            let second_bounds = bounds.select_partner(first, max_gap, side);
            self.visit_matches(&operands[1 - first_index], &second_bounds, &mut |second| {
                let spans = [first, second];
                let span = proximity.join_pair(spans[first_index], spans[1 - first_index]);
                span.is_some_and(|span| bounds.contains(span) && accept(span))
            })
        })
    }

    fn visit_leaf(
        &self,
        leaf: &Leaf,
        bounds: &Bounds,
        accept: &mut dyn FnMut(Span) -> bool,
    ) -> bool {
        let min_start = bounds.ends.start().saturating_sub(leaf.max_token_count);
        let min_start = min_start.max(*bounds.starts.start());
        let later = &leaf.spans[leaf.spans.partition_point(|span| span.start < min_start)..];
        let mut candidates = later.iter().take_while(|span| span.start <= *bounds.starts.end());
        !self.take_step()
            || candidates.any(|&span| {
                let is_used = !self.can_reuse_words
                    && self.used_spans.borrow().iter().any(|used| used.overlaps(span));
                if !self.take_step() {
                    return true;
                } else if is_used || !bounds.contains(span) {
                    return false;
                }
                self.used_spans.borrow_mut().push(span);
                let is_accepted = accept(span);
                self.used_spans.borrow_mut().pop();
                is_accepted
            })
    }

    /// Returns `false` if no step remains.
    fn take_step(&self) -> bool {
        self.remaining_steps.update(|steps| steps?.checked_sub(1));
        self.remaining_steps.get().is_some()
    }
}
