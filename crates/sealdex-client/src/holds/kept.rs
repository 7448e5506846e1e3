//! Keeps a document under a hold of an earlier release, when its new analysis no longer matches.

use sealdex_text::query::Query;

use crate::record::{HoldId, Record, build_kept_hold_term};

/// The holds of earlier releases that depend on more than labels, each with what it covers.
#[derive(Default)]
pub(crate) struct KeptHolds(Vec<(HoldId, Query)>);

impl KeptHolds {
    /// Adds the hold `id`, and extends its covering `query` to the documents that are kept under it.
    pub(super) fn extend_query(&mut self, id: HoldId, query: &mut Query) {
        if !query.has_leaf(Query::depends_on_analysis) {
            return;
        }
        let labels = query.remove_leaves(Query::depends_on_analysis);
        let kept = Query::all([Query::from_term(build_kept_hold_term(&id)), labels]);
        *query = Query::any([query.clone(), kept]);
        self.0.push((id, query.clone()));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `new`, as covered by each hold that covers `old`, its earlier analysis.
    pub fn keep_coverage(&self, old: &Record, new: Record) -> Record {
        // No hold has decided on a document of which only the words were known.
        if self.is_empty() || old.get_analyzer_version() == 0 {
            return new;
        }
        let old = old.upgrade();
        let lost = self.0.iter().filter(|(_, query)| {
            old.is_covered_by(query) && !new.matches_without_extra_steps(query)
        });
        let lost_ids = lost.map(|(id, _)| *id).collect();
        new.keep_holds(lost_ids)
    }
}
