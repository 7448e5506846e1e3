//! The holds of a cluster at one version of their setting, and what they forbid.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sealdex_protocol::proposal::SettingVersion;
use sealdex_protocol::state::StoredSetting;
use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::search::Formula;
use sealdex_text::ANALYZER_VERSION;
use sealdex_text::list_covering_terms;
use sealdex_text::query::{Grammar, Query};

use super::hold::{Hold, decode_holds};
use super::kept::KeptHolds;
use crate::cluster::Cluster;
use crate::error::{Error, Result};
use crate::formula::{Condition, convert_query};
use crate::record::{HoldId, Record, include_unindexed_text};
pub(super) use crate::settings::HOLDS_SETTING;
use crate::settings::{Setting, decrypt_setting, get_setting};
use crate::snapshot::get_active_analyzer;

pub(crate) struct HoldTable {
    pub(super) version: u64,
    pub(super) holds: Vec<Hold>,
    queries: Vec<Query>,
    /// For each of `queries`, the result of [`Query::include_label_variants`].
    variant_queries: Vec<Query>,
    /// For each of `variant_queries`, the result of [`include_unindexed_text`], and the documents
    /// that reindexing has kept under it.
    covering_queries: Vec<Query>,
    pub kept: KeptHolds,
    /// The disjunction of `covering_queries`.
    pub(super) union: Query,
    /// The result of [`Query::get_min_analyzer`] for `union`.
    min_analyzer: u8,
    /// The latest version, which relies on no earlier analysis, unless a [`HoldCache`] has loaded the table.
    pub(super) active_analyzer: u8,
    formula: OnceLock<Formula<Condition>>,
}

/// The last table that was parsed.
#[derive(Default)]
pub(crate) struct HoldCache(Mutex<Option<Arc<HoldTable>>>);

impl HoldCache {
    /// Returns the table in the log's replica.
    pub fn load_table(&self, cluster: &Cluster) -> Result<Arc<HoldTable>> {
        let version = cluster.read_state(|state| state.get_setting_version(HOLDS_SETTING));
        let mut cached = self.0.lock();
        let is_current = |table: &&Arc<HoldTable>| {
            table.version >= version
                && (table.active_analyzer == ANALYZER_VERSION
                    || table.active_analyzer == get_active_analyzer(cluster))
        };
        if let Some(table) = cached.as_ref().filter(is_current) {
            return Ok(table.clone());
        }
        Ok(cached.insert(HoldTable::load(cluster, get_setting(cluster, HOLDS_SETTING)?)?).clone())
    }

    /// Returns the table in `stored`, which is the setting of an earlier state.
    pub fn load_earlier_table(
        &self,
        cluster: &Cluster,
        stored: &StoredSetting,
    ) -> Result<Arc<HoldTable>> {
        let mut cached = self.0.lock();
        if let Some(table) = cached.as_ref().filter(|table| table.version == stored.version) {
            return Ok(table.clone());
        }
        let table =
            HoldTable::load(cluster, Some(decrypt_setting(cluster, HOLDS_SETTING, stored)?))?;
        Ok(cached.insert(table).clone())
    }
}

impl HoldTable {
    fn load(cluster: &Cluster, setting: Option<Setting>) -> Result<Arc<Self>> {
        let active_analyzer = get_active_analyzer(cluster);
        Ok(Arc::new(Self { active_analyzer, ..Self::parse(setting)? }))
    }

    pub(super) fn parse(setting: Option<Setting>) -> Result<Self> {
        let (version, holds) = match setting {
            Some(setting) => (setting.version, decode_holds(&setting.value)?),
            None => (0, Vec::new()),
        };
        let queries: Vec<_> = holds.iter().map(Hold::parse_query).collect::<Result<_>>()?;
        let variant_queries = Vec::from_iter(queries.iter().map(Query::include_label_variants));
        let mut covering_queries =
            Vec::from_iter(variant_queries.iter().cloned().map(include_unindexed_text));
        let mut kept = KeptHolds::default();
        for (hold, query) in holds.iter().zip(&mut covering_queries) {
            if matches!(hold.grammar, Grammar::V2 | Grammar::V3) {
                *query = include_quoted_labels(query);
            }
            kept.extend_query(hold, query);
        }
        Ok(Self {
            version,
            holds,
            min_analyzer: covering_queries.iter().map(Query::get_min_analyzer).max().unwrap_or(0),
            union: Query::any(covering_queries.clone()),
            queries,
            variant_queries,
            covering_queries,
            kept,
            active_analyzer: ANALYZER_VERSION,
            formula: OnceLock::new(),
        })
    }

    /// Returns the number of terms in the queries of the holds and in `added_query`.
    pub(super) fn count_terms_with(&self, added_query: &Query) -> usize {
        self.queries.iter().chain([added_query]).map(Query::count_leaves).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.holds.is_empty()
    }

    /// Whether each update has to look up the versions that it replaces: the cluster has had a hold
    /// or a container. See [`Client::require_guards`](crate::Client).
    pub fn requires_guards(&self) -> bool {
        self.version > 0
    }

    /// Returns a query without patterns that every covered document matches.
    pub fn select_candidates(&self) -> Query {
        let is_pattern =
            |leaf: &Query| matches!(leaf, Query::Check(_) | Query::Prefix(_) | Query::Date(_));
        self.union.include_documents_before(self.get_required_analyzer()).remove_leaves(is_pattern)
    }

    /// Returns the IDs of the holds whose covering query satisfies `predicate`.
    pub fn list_hold_ids(&self, predicate: impl Fn(&Query) -> bool) -> Vec<HoldId> {
        let holds = self.holds.iter().zip(&self.covering_queries);
        let selected = holds.filter(|(_, query)| predicate(query));
        selected.map(|(hold, _)| hold.get_tombstone().into_bytes()).collect()
    }

    /// Returns the condition under which the servers accept a command that this table allows.
    pub fn get_required_setting(&self) -> SettingVersion {
        SettingVersion { name: HOLDS_SETTING.into(), version: self.version }
    }

    /// Returns a formula that every covered document matches, unless it is outdated.
    pub(super) fn get_formula(&self, keys: &LookupKeys) -> &Formula<Condition> {
        self.formula.get_or_init(|| convert_query(keys, &self.union))
    }

    /// Returns the analyzer version without which a document may be covered, or 0 if labels decide.
    pub(super) fn get_required_analyzer(&self) -> u8 {
        match self.min_analyzer {
            0 => 0,
            version => version.max(self.active_analyzer),
        }
    }

    /// Whether a hold covers `record`.
    fn covers_record(&self, record: &Record) -> bool {
        !self.is_empty()
            && record.may_match(&self.union, self.active_analyzer)
            && !record.get_role().is_deleted()
    }

    /// Fails unless each hold that covers `old` also covers `new`, with the same content.
    pub fn check_replacement(&self, old: &Record, new: Option<&Record>) -> Result<()> {
        if !self.covers_record(old) {
            return Ok(());
        }
        let has_content = |new: &&Record| {
            new.hash_content() == old.hash_content() && !new.conceals_content(old)
                || new.extends_container(old)
        };
        let new = new.filter(has_content).map(Record::upgrade);
        // An outdated file may match any word, but its next analysis need not restore one that it lacks.
        let is_violated = |query: &Query| {
            let is_lost = |matches: &dyn Fn(&Record) -> bool| {
                matches(old) && !new.as_ref().is_some_and(matches)
            };
            is_lost(&|record| record.may_match(query, self.active_analyzer))
                || is_lost(&|record| record.matches_without_extra_steps(query))
        };
        // A document with a warning stays covered without an indexed word, but searches would lose it.
        let index = (0..self.holds.len()).find(|&index| {
            let readings = [&self.queries, &self.variant_queries, &self.covering_queries];
            readings.iter().any(|queries| is_violated(&queries[index]))
        });
        index.map_or(Ok(()), |index| {
            let hold = Some(self.holds[index].name.clone());
            let is_uncertain = !old.matches_without_extra_steps(&self.variant_queries[index]);
            Err(Error::OnHold { id: old.get_id(), hold, is_uncertain })
        })
    }
}

/// Extends `query` to the documents that it excludes only by a quoted label without a name, such
/// as `"draft"` for `-draft`. Before the fourth release no term matched that label.
fn include_quoted_labels(query: &Query) -> Query {
    query.replace_leaves(&|leaf, is_positive| match leaf {
        Query::Term(term) if !is_positive && !term.contains(':') => {
            let variant_term = list_covering_terms(term).into_iter().nth(1);
            Query::all([leaf.clone(), !Query::any(variant_term.map(Query::Term))])
        }
        _ => leaf.clone(),
    })
}
