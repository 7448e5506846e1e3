//! What a run's resident index must show of a version, so that its record need not be read.

use sealdex_scheme::keys::{KeywordDigest, LookupKeys};
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::resident::ResidentIndex;
use sealdex_scheme::search::{Formula, Terms};
use sealdex_text::query::Query;
use serde::{Deserialize, Serialize};

use crate::formula::{Condition, convert_query, retain_possible};

/// The default passes every version.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct VersionTest {
    /// A version satisfies none of these.
    pub(super) forbidden: Vec<Formula<Condition>>,
    /// Whether `forbidden` has a term that the runs of the previous release lack.
    pub needs_current_runs: bool,
    /// A version that is replaced has none of these labels, except those that its successor keeps.
    pub(super) protected_labels: Vec<Terms>,
    /// Nor does it satisfy any of these.
    pub(super) protected_queries: Vec<Formula<Condition>>,
}

impl VersionTest {
    /// Also fails the versions that match `query`.
    pub fn forbid_matches(&mut self, keys: &LookupKeys, query: &Query) {
        self.forbidden.push(convert_query(keys, query));
    }

    /// Whether `index` shows that the documents in `old` pass.
    /// `kept_labels` is `None` unless they are replaced.
    pub fn is_passed(
        &self,
        index: &ResidentIndex,
        old: &OrdinalSet,
        kept_labels: Option<&[KeywordDigest]>,
    ) -> bool {
        let is_impossible = |formula: &Formula<Condition>| {
            let mut possible = old.clone();
            retain_possible(formula, index, &mut possible, true);
            possible.is_empty()
        };
        self.forbidden.iter().all(is_impossible)
            && kept_labels.is_none_or(|kept| {
                let mut removed =
                    self.protected_labels.iter().map(|all| all.exclude_keywords(kept));
                removed.all(|labels| is_impossible(&Formula::Terms(labels)))
                    && self.protected_queries.iter().all(is_impossible)
            })
    }
}
