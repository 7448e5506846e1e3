//! Keyword rules that limit which documents a caller may access, and which labels it may remove.

mod keyword_set;
mod label_test;
mod missing_labels;
mod version_test;
mod wall_labels;

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use quick_cache::sync::Cache;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::{KeywordDigest, LookupKeys};
use sealdex_scheme::search::Formula;
use sealdex_text::ANALYZER_VERSION;
use sealdex_text::query::{ExtraSteps, Grammar, Query};
use sealdex_text::term::is_range_term;

use self::keyword_set::build_walls;
pub(crate) use self::keyword_set::list_denials;
pub use self::keyword_set::{KeywordSet, SharedSets};
pub(crate) use self::label_test::{LabelRule, LabelTest};
pub(crate) use self::version_test::VersionTest;
pub(crate) use self::wall_labels::WallDigest;
pub use self::wall_labels::WallLabels;
use crate::formula::{Condition, Wall, convert_query};
use crate::holds::HoldTable;
use crate::record::Record;
use crate::{Error, Result};

/// Enough for the documents that one caller has on several pages.
const MAX_CACHED_DECISIONS: usize = 128;

/// What one caller may access. The default allows everything. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Restriction(Option<Arc<Rule>>);

#[derive(Clone, Debug, Default)]
struct Rule {
    required: KeywordSet,
    granted: Vec<KeywordSet>,
    denied: Vec<KeywordSet>,
    /// Further denied sets, in a list that all callers share.
    shared_denied: Arc<SharedSets>,
    /// The ascending indexes of the sets in `shared_denied` that do not apply.
    exempt_indexes: Vec<usize>,
    protected_labels: Option<WallLabels>,
    protects_content: bool,
    /// What `required` and `granted` demand.
    requirement: OnceLock<Formula<Condition>>,
    walls: OnceLock<RuleWalls>,
    /// See [`Restriction::set_active_analyzer`].
    active_analyzer: Option<u8>,
    /// See [`Restriction::get_min_analyzer`].
    min_analyzer: OnceLock<u8>,
    /// See [`Restriction::load_decision`].
    decisions: OnceLock<Arc<Cache<(RunId, u32), bool>>>,
}

/// How the walls of a rule differ from the `term_walls` of its [`SharedSets`].
#[derive(Clone, Debug)]
struct RuleWalls {
    added: Box<[Wall]>,
    exempt: Box<[Wall]>,
}

impl Rule {
    fn compute_walls(&self, keys: &LookupKeys) -> RuleWalls {
        let compound = self.shared_denied.compound_queries.iter();
        let compound =
            compound.filter(|(index, _)| self.exempt_indexes.binary_search(index).is_err());
        let compound = build_walls(keys, compound.map(|(_, query)| query));
        let own = self.denied.iter().flat_map(|set| set.get_walls(keys));
        RuleWalls {
            added: Wall::merge_walls(own.chain(&compound)),
            exempt: build_walls(
                keys,
                self.shared_denied.iter_exclusive_terms(&self.exempt_indexes),
            ),
        }
    }

    fn iter_shared_denied(&self) -> impl Iterator<Item = &KeywordSet> + Clone {
        let exempt_indexes = self.exempt_indexes.iter().copied();
        let starts = [0].into_iter().chain(exempt_indexes.clone().map(|index| index + 1));
        let ends = exempt_indexes.chain([self.shared_denied.sets.len()]);
        starts.zip(ends).flat_map(|(start, end)| &self.shared_denied.sets[start..end])
    }
}

impl PartialEq for Rule {
    fn eq(&self, other: &Self) -> bool {
        let is_list_identical = Arc::ptr_eq(&self.shared_denied, &other.shared_denied)
            && self.exempt_indexes == other.exempt_indexes;
        self.required == other.required
            && self.granted == other.granted
            && self.denied == other.denied
            && self.protected_labels.is_some() == other.protected_labels.is_some()
            && (is_list_identical || self.iter_shared_denied().eq(other.iter_shared_denied()))
    }
}

impl Restriction {
    /// Allows the documents that have every label of `require` and none of `deny`.
    pub fn new(require: &[String], deny: &[String]) -> Result<Self> {
        Self::from_stored(require, deny, Grammar::V6)
    }

    /// Like [`Self::new`], for a rule that was stored in `grammar`.
    pub fn from_stored(require: &[String], deny: &[String], grammar: Grammar) -> Result<Self> {
        let required = KeywordSet::from_allowed(require)?;
        let mut restriction = Self::default();
        if !required.get_queries().is_empty() {
            restriction.get_rule_mut().required = required;
        }
        restriction.add_denied(KeywordSet::from_denied(deny, grammar)?);
        Ok(restriction)
    }

    fn get_rule_mut(&mut self) -> &mut Rule {
        let rule = Arc::make_mut(self.0.get_or_insert_default());
        rule.walls.take();
        rule.min_analyzer.take();
        rule.requirement.take();
        rule.decisions.take();
        rule
    }

    /// Returns what the rule denies. `keys` must be equal in all calls.
    pub(crate) fn get_walls(&self, keys: &LookupKeys) -> Cow<'_, [Wall]> {
        let Some(rule) = &self.0 else { return Cow::Borrowed(&[]) };
        let RuleWalls { added, exempt } = rule.walls.get_or_init(|| rule.compute_walls(keys));
        let SharedSets { term_counts, term_walls, .. } = &*rule.shared_denied;
        let mut walls = Cow::Borrowed(&**added);
        // A copy for each search costs less than one that each caller keeps
        // (`journal/decisions/access/shared-rules.md`).
        for wall in term_walls.get_or_init(|| build_walls(keys, term_counts.keys())) {
            walls.to_mut().extend(wall.subtract_walls(exempt));
        }
        walls
    }

    /// Adds a granted set. Once there is one, a document needs a keyword of any of them.
    pub fn add_granted(&mut self, set: KeywordSet) {
        self.get_rule_mut().granted.push(set);
    }

    /// Hides the documents with a keyword of `set`.
    pub fn add_denied(&mut self, set: KeywordSet) {
        if !set.get_queries().is_empty() {
            self.get_rule_mut().denied.push(set);
        }
    }

    /// Denies all `sets` but those at the strictly ascending `exempt_indexes`, without a copy.
    pub fn set_shared_denied(&mut self, sets: &Arc<SharedSets>, exempt_indexes: Vec<usize>) {
        if exempt_indexes.len() < sets.get_sets().len() {
            let rule = self.get_rule_mut();
            rule.shared_denied = sets.clone();
            rule.exempt_indexes = exempt_indexes;
        }
    }

    /// Forbids removing any of `labels` from a document, unless `labels` is empty now.
    pub fn protect_labels(&mut self, labels: &WallLabels) {
        if !labels.is_empty() {
            self.get_rule_mut().protected_labels = Some(labels.clone());
        }
    }

    /// Undoes [`Self::protect_labels`], for a caller that compares the versions itself.
    pub(crate) fn without_protected_labels(&self) -> Self {
        let mut restriction = self.clone();
        if self.get_protected_labels().is_some() {
            restriction.get_rule_mut().protected_labels = None;
        }
        restriction
    }

    /// Returns a restriction that allows every document, and protects the same labels.
    pub(crate) fn keep_only_protected_labels(&self) -> Self {
        let mut restriction = Self::default();
        self.get_protected_labels()
            .into_iter()
            .for_each(|labels| restriction.protect_labels(labels));
        restriction
    }

    pub(crate) fn get_protected_labels(&self) -> Option<&WallLabels> {
        self.0.as_ref()?.protected_labels.as_ref()
    }

    pub(crate) fn protects_label(&self, label: &str) -> bool {
        self.get_protected_labels().is_some_and(|labels| labels.contains_label(label))
    }

    /// Whether any change of labels, even an addition, may take a document out of a wall.
    pub(crate) fn protects_compound_queries(&self) -> bool {
        self.get_protected_labels().is_some_and(WallLabels::has_compound_queries)
    }

    /// Whether every document is allowed.
    pub fn is_empty(&self) -> bool {
        self.get_required_set().is_none()
            && self.get_granted_sets().is_empty()
            && self.iter_denied_sets().next().is_none()
    }

    /// Whether an update must read the versions that it replaces.
    pub fn needs_records(&self) -> bool {
        self.0.is_some()
    }

    /// Also forbids replacing a document that has content with one that has none.
    pub fn with_protected_content(mut self) -> Self {
        Arc::make_mut(self.0.get_or_insert_default()).protects_content = true;
        self
    }

    pub(crate) fn may_erase_protected_content(&self, new: Option<&Record>) -> bool {
        self.0.as_ref().is_some_and(|rule| rule.protects_content)
            && new.is_some_and(|new| !new.has_content())
    }

    /// Returns the set whose queries an allowed document all matches.
    pub fn get_required_set(&self) -> Option<&KeywordSet> {
        Some(&self.0.as_ref()?.required).filter(|set| !set.get_queries().is_empty())
    }

    /// Unless there are none, an allowed document matches a query of one of these sets.
    pub fn get_granted_sets(&self) -> &[KeywordSet] {
        self.0.as_ref().map_or(&[], |rule| &rule.granted)
    }

    /// An allowed document matches no query of these sets.
    pub fn iter_denied_sets(&self) -> impl Iterator<Item = &KeywordSet> + Clone {
        self.0.iter().flat_map(|rule| rule.denied.iter().chain(rule.iter_shared_denied()))
    }

    /// Returns the queries that an allowed document matches, with the grants as one.
    pub fn iter_required(&self) -> impl Iterator<Item = Query> {
        let sets = self.get_granted_sets();
        let granted = (!sets.is_empty())
            .then(|| Query::any(sets.iter().flat_map(KeywordSet::get_queries).cloned()));
        self.get_required_set()
            .into_iter()
            .flat_map(KeywordSet::get_queries)
            .cloned()
            .chain(granted)
    }

    /// Returns the queries that it does not match.
    pub fn iter_denied(&self) -> impl Iterator<Item = &Query> + Clone {
        self.iter_denied_sets().flat_map(KeywordSet::get_queries)
    }

    /// Returns the greatest [`Query::get_min_analyzer`] of the denied queries. Unless it is 0,
    /// reindexing can hide a document.
    pub(crate) fn get_min_analyzer(&self) -> u8 {
        let compute = || self.iter_denied().map(Query::get_min_analyzer).max().unwrap_or(0);
        self.0.as_ref().map_or(0, |rule| *rule.min_analyzer.get_or_init(compute))
    }

    /// Whether a denied query has a term that the runs of the previous release lack.
    pub(crate) fn needs_current_runs(&self) -> bool {
        self.iter_denied().any(Query::needs_current_runs)
    }

    /// Lets denied words be decided by the analysis of `version`, which is a result of
    /// [`Client::get_active_analyzer`](crate::Client::get_active_analyzer). By default, gets and
    /// updates wait for the latest analysis.
    pub fn set_active_analyzer(&mut self, version: u8) {
        if self.get_active_analyzer() != version && self.get_min_analyzer() > 0 {
            self.get_rule_mut().active_analyzer = Some(version);
        }
    }

    fn get_active_analyzer(&self) -> u8 {
        self.0.as_ref().and_then(|rule| rule.active_analyzer).unwrap_or(ANALYZER_VERSION)
    }

    /// Like [`Self::allows_record`], but fails if `record` is allowed only by an outdated analysis.
    pub(crate) fn decide_access(&self, record: &Record) -> Result<bool> {
        let is_allowed = self.allows_record(record);
        if is_allowed
            && record.is_outdated()
            && self.get_min_analyzer() > 0
            && self.iter_denied().any(|query| record.may_match(query, self.get_active_analyzer()))
        {
            let reason =
                "a denied word may hide a document that is being indexed again; retry later";
            return Err(Error::Unavailable { reason: reason.into() });
        }
        Ok(is_allowed)
    }

    /// Returns whether the record at a run's ordinal is allowed, and awaits `decision` only if that is
    /// not cached. A run never changes.
    pub(crate) async fn load_decision(
        &self,
        location: (RunId, u32),
        decision: impl Future<Output = Result<bool>>,
    ) -> Result<bool> {
        let Some(rule) = &self.0 else { return Ok(true) };
        let cache = rule.decisions.get_or_init(|| Arc::new(Cache::new(MAX_CACHED_DECISIONS)));
        cache.get_or_insert_async(&location, decision).await
    }

    /// Fails unless both versions of a document are allowed, and `new` keeps each protected label.
    pub(crate) fn check_replacement(
        &self,
        old: Option<&Record>,
        new: Option<&Record>,
    ) -> Result<()> {
        self.check_records(old)?;
        // The caller supplies `new`, so an outdated analysis of it discloses nothing.
        if let Some(new) = new.filter(|new| !self.allows_record(new)) {
            return Err(Error::Forbidden { id: Some(new.get_id()) });
        }
        if self.may_erase_protected_content(new)
            && let Some(old) = old.filter(|old| old.has_content())
        {
            return Err(Error::from_erased_content(&old.get_id()));
        }
        let Some((labels, (old, new))) = self.get_protected_labels().zip(old.zip(new)) else {
            return Ok(());
        };
        if let Some((label, meaning)) = labels.list_removed_labels(old, new).into_iter().next() {
            let label = if is_range_term(&meaning) { label } else { meaning };
            return Err(Error::ProtectedLabel { id: old.get_id(), label });
        }
        match labels.is_match_removed(old, new) {
            true => Err(Error::ProtectedMatch { id: old.get_id() }),
            false => Ok(()),
        }
    }

    /// Like [`Self::check_replacement`], and also fails if `holds` forbid the replacement.
    pub(crate) fn check_operation(
        &self,
        old: Option<&Record>,
        new: Option<&Record>,
        holds: Option<&HoldTable>,
    ) -> Result<()> {
        self.check_replacement(old, new)?;
        let Some((old, holds)) = old.zip(holds) else { return Ok(()) };
        match holds.check_replacement(old, new) {
            // The name of a hold can reveal a matter that is behind the caller's wall.
            Err(Error::OnHold { id, is_uncertain, .. }) if !self.is_empty() => {
                Err(Error::OnHold { id, hold: None, is_uncertain })
            }
            result => result,
        }
    }

    /// Returns the test of a version for which [`Self::check_replacement`] has the same result without
    /// its record, unless the update erases its protected content. Without a rule, every version has.
    pub(crate) fn build_version_test(&self, keys: &LookupKeys) -> Option<VersionTest> {
        let rule = self
            .0
            .as_ref()
            .filter(|_| !self.is_empty() || self.get_protected_labels().is_some())?;
        let labels = rule.protected_labels.as_ref();
        let mut test = labels.map(|labels| labels.build_version_test(keys)).unwrap_or_default();
        test.needs_current_runs = self.needs_current_runs();
        let requirement =
            rule.requirement.get_or_init(|| convert_query(keys, &Query::all(self.iter_required())));
        test.forbidden.push(Formula::Not(Box::new(requirement.clone())));
        if self.get_min_analyzer() > 0 {
            let required = self.get_min_analyzer().max(self.get_active_analyzer());
            test.forbidden.push(convert_query(keys, &Query::select_documents_before(required)));
        }
        test.forbidden
            .extend(self.get_walls(keys).into_owned().into_iter().map(|wall| wall.formula));
        Some(test)
    }

    /// See [`WallLabels::list_kept_labels`].
    pub(crate) fn list_kept_labels(
        &self,
        keys: &LookupKeys,
        new: Option<&Record>,
    ) -> Option<Vec<KeywordDigest>> {
        Some(self.get_protected_labels()?.list_kept_labels(keys, new?))
    }

    /// Fails with [`Error::Forbidden`] unless all `records` are allowed.
    pub(crate) fn check_records<'a>(
        &self,
        records: impl IntoIterator<Item = &'a Record>,
    ) -> Result<()> {
        records.into_iter().try_for_each(|record| match self.decide_access(record)? {
            true => Ok(()),
            false => Err(Error::Forbidden { id: Some(record.get_id()) }),
        })
    }

    pub(crate) fn allows_record(&self, record: &Record) -> bool {
        if self.is_empty() {
            return true;
        }
        let record = record.upgrade();
        let terms = HashSet::from_iter(record.get_header().iter_keywords());
        let evaluate_query = |query| {
            record.evaluate_with_terms(query, ExtraSteps::Zero, |term| Some(terms.contains(term)))
        };
        let matches = |query| evaluate_query(query) == Some(true);
        let granted = self.get_granted_sets();
        self.get_required_set().is_none_or(|set| set.get_queries().iter().all(matches))
            && (granted.is_empty() || granted.iter().flat_map(KeywordSet::get_queries).any(matches))
            && self.iter_denied().all(|query| evaluate_query(query) == Some(false))
    }
}
