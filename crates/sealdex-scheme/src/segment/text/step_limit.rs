//! Which texts of a run get extra steps for a nested proximity.

use std::sync::Arc;

use sealdex_text::query::{ExtraSteps, StepBudget};

use crate::ordinals::OrdinalSet;

/// A text that needs extra steps and gets none is undecided.
#[derive(Default)]
pub enum StepLimit {
    /// No text gets them.
    #[default]
    Deferred,
    /// These documents share the budget.
    Selected(Arc<StepBudget>, OrdinalSet),
}

impl StepLimit {
    /// Calls `matcher` with this limit. `get_ordinal` returns the document of a part index.
    pub fn run_matcher<T>(
        &self,
        get_ordinal: impl Fn(usize) -> u32,
        matcher: impl FnOnce(ExtraSteps) -> T,
    ) -> T {
        match self {
            Self::Deferred => matcher(ExtraSteps::Zero),
            Self::Selected(budget, ordinals) => {
                matcher(ExtraSteps::Shared(budget, &|index| ordinals.contains(get_ordinal(index))))
            }
        }
    }
}
