//! Asks a facet index for the values that some documents have in one label field.

use sealdex_scheme::ordinals::OrdinalSet;
use serde::{Deserialize, Serialize};

use super::owner_calls::RunQuestion;
use crate::snapshot::{RunView, Snapshots};

#[derive(Serialize, Deserialize)]
pub(crate) struct ListValues {
    pub field: String,
    /// For each run.
    pub ordinals: Vec<Vec<u32>>,
}

/// Returns the values of `field` for each of `ordinals`, unless this gateway lacks the index of `run`.
pub(crate) fn list_field_values(
    run: &RunView,
    field: &str,
    ordinals: &[u32],
) -> Option<Vec<Vec<String>>> {
    let index = run.get_resident_index().and(Some(run))?.get_index().get_facet_index().ok()?;
    let list_values = index.convert_values(field, &OrdinalSet::default(), str::to_owned);
    Some(ordinals.iter().map(|&ordinal| list_values(ordinal).into_vec()).collect())
}

impl RunQuestion for ListValues {
    const METHOD: &'static str = "list-values";
    /// For each run, the result of [`list_field_values`].
    type Answer = Vec<Option<Vec<Vec<String>>>>;

    fn compute_answer(&self, _: &Snapshots, runs: &[Option<RunView>]) -> Self::Answer {
        let runs = runs.iter().zip(&self.ordinals);
        runs.map(|(run, ordinals)| list_field_values(run.as_ref()?, &self.field, ordinals))
            .collect()
    }

    fn estimate_work(&self, _: &[Option<RunView>]) -> usize {
        self.ordinals.iter().map(Vec::len).sum::<usize>() * 256
    }
}
