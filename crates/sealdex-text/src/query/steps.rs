//! Limits the backtracking steps of nested proximities, in one text and in all texts of a search.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// The search is exponential in the operands that compete for the same tokens. After this many extra
/// steps in one part of a text, the part is undecided.
const MAX_STEPS_PER_PART: u64 = 1 << 22;
/// A [`StepBudget`] starts with this many steps.
const INITIAL_BUDGET_STEPS: u64 = 1 << 25;
/// Each part adds this many to it, so that only a query that is expensive in most parts exhausts it.
const BUDGET_STEPS_PER_PART: u64 = 1 << 16;

/// The extra steps that remain for some texts of one search. Once exhausted, it stays so.
pub struct StepBudget {
    remaining: AtomicU64,
    is_cancelled: AtomicBool,
}

impl Default for StepBudget {
    fn default() -> Self {
        Self { remaining: INITIAL_BUDGET_STEPS.into(), is_cancelled: false.into() }
    }
}

impl StepBudget {
    /// Stops the matching of a document that uses this budget. Each pattern is then undecided.
    pub fn cancel_matching(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }
}

/// The steps that a part of a text may take beyond those for its windows.
#[derive(Clone, Copy, Default)]
pub enum ExtraSteps<'a> {
    /// Each part has its own limit.
    #[default]
    PerPart,
    /// No part takes any.
    Zero,
    /// The parts whose index the function accepts share the budget. The others take none.
    Shared(&'a StepBudget, &'a dyn Fn(usize) -> bool),
}

impl ExtraSteps<'_> {
    /// Whether nobody waits for the result, so that spans may be omitted.
    pub fn is_cancelled(self) -> bool {
        matches!(self, Self::Shared(budget, _) if budget.is_cancelled.load(Ordering::Relaxed))
    }

    /// Returns the extra steps that the part at `part_index` may take.
    pub(super) fn get_limit(self, part_index: usize) -> u64 {
        match self {
            Self::Zero => 0,
            Self::Shared(budget, is_selected)
                if !is_selected(part_index) || budget.remaining.load(Ordering::Relaxed) == 0 =>
            {
                0
            }
            _ => MAX_STEPS_PER_PART,
        }
    }

    /// Records that a part has taken `step_count` extra steps.
    pub(super) fn spend_steps(self, step_count: u64) {
        if let (Self::Shared(budget, _), 1..) = (self, step_count) {
            _ = budget.remaining.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |remaining| {
                (remaining > 0)
                    .then(|| (remaining + BUDGET_STEPS_PER_PART).saturating_sub(step_count))
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_expensive_parts_exhaust_the_budget() {
        let budget = StepBudget::default();
        let steps = ExtraSteps::Shared(&budget, &|part_index| part_index == 1);
        assert_eq!([0, 1].map(|index| steps.get_limit(index)), [0, MAX_STEPS_PER_PART]);
        (0..10_000).for_each(|_| steps.spend_steps(BUDGET_STEPS_PER_PART));
        (0..8).for_each(|_| steps.spend_steps(MAX_STEPS_PER_PART));
        assert_eq!(steps.get_limit(1), MAX_STEPS_PER_PART);
        steps.spend_steps(MAX_STEPS_PER_PART);
        steps.spend_steps(1);
        assert_eq!(steps.get_limit(1), 0);
    }
}
