//! Searches the updates that are not in a run yet.
//!
//! Each search does that itself, on a capture of the tail. It counts its steps, and continues on a
//! blocking thread once it has used those that a small search may have.

use std::cell::{Cell, LazyCell};
use std::sync::Arc;

use foldhash::HashSet;
use sealdex_text::query::{ExtraSteps, Query, StepBudget};
use sealdex_text::term::HAS_ONE_READING;
use sealdex_transport::runtimes::get_large_runtime;

use super::request::PreparedSearch;
use super::scope::Scope;
use crate::record::Record;
use crate::snapshot::{CapturedTail, HashedRecord, TailCandidate, get_hash_prefix};
use crate::{Error, Result};

/// A step is about one lookup of a term in the tail's index.
const MAX_INLINE_STEPS: u64 = 1 << 17;
const STEPS_PER_DECODED_RECORD: u64 = 8;
const STEPS_PER_LABEL: u64 = 4;
const SCANNED_TERMS_PER_STEP: u64 = 4;
const SCANNED_BYTES_PER_STEP: u64 = 16;

/// The search for the documents of a tail that the caller may see, and that match but for their
/// phrases and prefixes. [`check_tail_candidates`] tests those.
#[derive(Default)]
pub(super) struct TailSearch {
    /// `None` once `candidates` is complete.
    tail: Option<CapturedTail>,
    /// `candidates` has those of the parts before this one.
    next_part_index: usize,
    remaining_steps: u64,
    candidates: Vec<HashedRecord>,
}

impl TailSearch {
    pub fn new(tail: CapturedTail) -> Self {
        Self { tail: Some(tail), remaining_steps: MAX_INLINE_STEPS, ..Self::default() }
    }

    pub fn is_complete(&self) -> bool {
        self.tail.is_none()
    }

    pub fn get_candidates(&self) -> &[HashedRecord] {
        assert!(self.is_complete(), "the candidates of the tail are read before they are found");
        &self.candidates
    }

    /// Searches on this thread, and returns whether the remaining steps have sufficed.
    pub fn try_find_candidates(&mut self, search: &PreparedSearch, scope: Scope) -> bool {
        self.search_parts(search, scope, ExtraSteps::Zero)
    }

    /// Completes the search, which stops if the future is dropped.
    pub async fn find_candidates(
        &mut self,
        search: &Arc<PreparedSearch>,
        scope: Scope,
    ) -> Result<()> {
        if !self.try_find_candidates(search, scope) {
            let (tail, search) = (self.tail.clone(), search.clone());
            let candidates = self.candidates.clone();
            let mut rest = Self { tail, candidates, remaining_steps: u64::MAX, ..*self };
            let searching = run_cancelable(move |budget| {
                rest.search_parts(&search, scope, ExtraSteps::Shared(budget, &|_| false));
                rest
            });
            *self = Box::pin(searching).await?;
        }
        Ok(())
    }

    /// Returns false if the steps run out, or if `no_extra_steps` is canceled.
    fn search_parts(
        &mut self,
        search: &PreparedSearch,
        scope: Scope,
        no_extra_steps: ExtraSteps,
    ) -> bool {
        let Some(tail) = &self.tail else { return true };
        if self.remaining_steps == 0 {
            return false;
        }
        let relaxed = needs_tail_checks(search).then(|| search.query.remove_leaves(reads_text));
        let query = relaxed.as_ref().unwrap_or(&search.query);
        let walls = LazyCell::new(|| WallTest::new(search.restriction.iter_denied()));
        let remaining_steps = Cell::new(std::mem::take(&mut self.remaining_steps));
        let spend_steps = |step_count: u64| {
            remaining_steps.set(remaining_steps.get().saturating_sub(step_count));
            remaining_steps.get() > 0
        };
        for part_index in self.next_part_index..tail.count_parts() {
            let earlier_count = self.candidates.len();
            for candidate in tail.iter_candidates(part_index, query) {
                let (hash, record) = (candidate.get_hash(), candidate.get_record());
                let evaluate_any = |queries: &[&Query]| {
                    let find_term = |term: &[u8]| Some(candidate.has_term(term));
                    let admit_leaf = |leaf: &Query| spend_steps(estimate_steps(leaf, candidate));
                    record.evaluate_any(queries, no_extra_steps, find_term, admit_leaf)
                };
                let is_allowed = || {
                    let scan_steps =
                        u64::from(record.get_header().keyword_count) / SCANNED_TERMS_PER_STEP;
                    let lookup_steps = walls.terms.len() as u64;
                    spend_steps(lookup_steps.min(scan_steps))
                        && match lookup_steps <= scan_steps {
                            true => !walls.terms.iter().any(|term| candidate.has_term(term)),
                            false => !walls.has_denied_term(record),
                        }
                        && evaluate_any(&walls.others) == Some(false)
                };
                if scope.ends_after_prefix(get_hash_prefix(hash))
                    && evaluate_any(&[query]) == Some(true)
                    && tail.is_live(candidate)
                    && is_allowed()
                {
                    self.candidates.push(HashedRecord { hash, record: record.clone() });
                }
                if !spend_steps(1) || no_extra_steps.is_cancelled() {
                    self.candidates.truncate(earlier_count);
                    self.next_part_index = part_index;
                    return false;
                }
            }
        }
        self.tail = None;
        true
    }
}

/// Returns about how many steps the evaluation of `leaf` on `candidate` takes.
fn estimate_steps(leaf: &Query, candidate: TailCandidate) -> u64 {
    match leaf {
        Query::Term(term) if term != HAS_ONE_READING => 1,
        Query::Ids(_) | Query::Exists(None) => STEPS_PER_DECODED_RECORD,
        Query::Date(_) | Query::Exists(Some(_)) => {
            STEPS_PER_DECODED_RECORD + STEPS_PER_LABEL * u64::from(candidate.count_labels())
        }
        _ => {
            STEPS_PER_DECODED_RECORD
                + candidate.get_record().0.len() as u64 / SCANNED_BYTES_PER_STEP
        }
    }
}

/// Whether a candidate of [`TailSearch`] may fail to match.
pub(super) fn needs_tail_checks(search: &PreparedSearch) -> bool {
    search.query.has_leaf(reads_text)
}

/// Stops the matching within a record, which can take minutes for many patterns and a long text.
struct CancelOnDrop(Arc<StepBudget>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel_matching();
    }
}

/// Runs `work` on a blocking thread, and cancels its budget if the future is dropped.
async fn run_cancelable<T: Send + 'static>(
    work: impl FnOnce(&StepBudget) -> T + Send + 'static,
) -> Result<T> {
    let budget = Arc::<StepBudget>::default();
    let _cancellation = CancelOnDrop(budget.clone());
    Ok(get_large_runtime().spawn_blocking(move || work(&budget)).await?)
}

/// Removes the `candidates` that do not match.
pub(super) async fn check_tail_candidates(
    search: &Arc<PreparedSearch>,
    candidates: &mut Vec<HashedRecord>,
) -> Result<()> {
    if needs_tail_checks(search) {
        let shared_search = search.clone();
        let matches = map_tail_records(search, std::mem::take(candidates), move |hashed, steps| {
            let is_match = hashed.record.evaluate_with_steps(&shared_search.query, steps);
            Ok(is_match.ok_or_else(Error::from_undecided_query)?.then_some(hashed))
        });
        candidates.extend(matches.await?.into_iter().flatten());
    }
    Ok(())
}

/// Applies `evaluate` to `records`. If `search` reads their texts, it runs on a blocking thread that
/// stops if this is dropped.
pub(super) async fn map_tail_records<T: Send + 'static>(
    search: &PreparedSearch,
    records: Vec<HashedRecord>,
    evaluate: impl Fn(HashedRecord, ExtraSteps) -> Result<T> + Send + 'static,
) -> Result<Vec<T>> {
    if records.is_empty() || !needs_tail_checks(search) {
        return records.into_iter().map(|hashed| evaluate(hashed, ExtraSteps::Zero)).collect();
    }
    run_cancelable(move |budget| {
        let extra_steps = ExtraSteps::Shared(budget, &|_| true);
        let records = records.into_iter().take_while(|_| !extra_steps.is_cancelled());
        records.map(|hashed| evaluate(hashed, extra_steps)).collect()
    })
    .await?
}

fn reads_text(leaf: &Query) -> bool {
    matches!(leaf, Query::Check(_) | Query::Prefix(_))
}

/// A test for any of some denied queries, whose time does not grow with the number of plain terms.
#[derive(Default)]
pub(super) struct WallTest<'a> {
    terms: HashSet<&'a [u8]>,
    others: Vec<&'a Query>,
}

impl<'a> WallTest<'a> {
    pub fn new(denied: impl Iterator<Item = &'a Query>) -> Self {
        let mut test = Self::default();
        for query in denied {
            match query {
                Query::Term(term) => _ = test.terms.insert(term.as_bytes()),
                _ => test.others.push(query),
            }
        }
        test
    }

    /// Whether the upgraded `record` is behind a wall, as for [`Record::is_covered_by`].
    pub fn covers_record(&self, record: &Record) -> bool {
        self.has_denied_term(record)
            || record.evaluate_any(&self.others, ExtraSteps::Zero, |_| None, |_| true)
                != Some(false)
    }

    fn has_denied_term(&self, record: &Record) -> bool {
        record.get_header().iter_keywords().any(|keyword| self.terms.contains(keyword))
    }
}
