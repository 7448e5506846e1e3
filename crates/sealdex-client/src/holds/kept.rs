//! Keeps a document under a hold that precedes the analyzer, when its new analysis no longer matches.

use sealdex_text::query::Query;

use super::hold::Hold;
use crate::record::{HoldId, Record, build_kept_hold_term};

/// The holds that depend on more than labels, each with what it covers.
#[derive(Default)]
pub(crate) struct KeptHolds {
    /// Those that precede the analyzer.
    earlier: Vec<(HoldId, Query)>,
    current: Vec<(HoldId, Query)>,
}

impl KeptHolds {
    /// Extends the covering `query` of `hold` to the documents that are kept under it, and adds the hold.
    pub(super) fn extend_query(&mut self, hold: &Hold, query: &mut Query) {
        if !query.has_leaf(Query::depends_on_analysis) {
            return;
        }
        let id = hold.get_tombstone().into_bytes();
        let labels = query.remove_leaves(Query::depends_on_analysis);
        let kept = Query::all([Query::from_term(build_kept_hold_term(&id)), labels]);
        *query = Query::any([query.clone(), kept]);
        let holds = if hold.has_earlier_analyzer() { &mut self.earlier } else { &mut self.current };
        holds.push((id, query.clone()));
    }

    /// Whether no hold precedes the analyzer.
    pub fn is_empty(&self) -> bool {
        self.earlier.is_empty()
    }

    /// Returns `new`, as covered by each hold that covers `old`, its earlier analysis.
    pub fn keep_coverage(&self, old: &Record, new: Record) -> Record {
        // No hold has decided on a document of which only the words were known.
        if self.is_empty() || old.get_analyzer_version() == 0 {
            return new;
        }
        keep_lost_holds(&self.earlier, old, new)
    }

    /// Like [`Self::keep_coverage`], for the holds of every analyzer.
    pub fn keep_all_coverage(&self, old: &Record, new: Record) -> Record {
        keep_lost_holds(&self.current, old, keep_lost_holds(&self.earlier, old, new))
    }
}

fn keep_lost_holds(holds: &[(HoldId, Query)], old: &Record, new: Record) -> Record {
    let old = old.upgrade();
    let lost = holds
        .iter()
        .filter(|(_, query)| old.is_covered_by(query) && !new.matches_without_extra_steps(query));
    let lost_ids = lost.map(|(id, _)| *id).collect();
    new.keep_holds(lost_ids)
}
