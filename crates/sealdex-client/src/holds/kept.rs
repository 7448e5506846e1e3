//! Keeps a document under a hold that precedes the analyzer, when its new analysis no longer matches.

use sealdex_text::query::Query;

use super::hold::Hold;
use crate::record::{HoldId, Record, build_kept_hold_term};

/// The holds that precede the analyzer and depend on more than labels, each with what it covers.
#[derive(Default)]
pub(crate) struct KeptHolds(Vec<(HoldId, Query)>);

impl KeptHolds {
    /// Extends the covering `query` of `hold` to the documents that are kept under it, and adds the
    /// hold if it precedes the analyzer.
    pub(super) fn extend_query(&mut self, hold: &Hold, query: &mut Query) {
        if !query.has_leaf(Query::depends_on_analysis) {
            return;
        }
        let id = hold.get_tombstone().into_bytes();
        let labels = query.remove_leaves(Query::depends_on_analysis);
        let kept = Query::all([Query::from_term(build_kept_hold_term(&id)), labels]);
        *query = Query::any([query.clone(), kept]);
        self.0.extend(hold.has_earlier_analyzer().then(|| (id, query.clone())));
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
