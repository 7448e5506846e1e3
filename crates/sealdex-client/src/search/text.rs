//! Completes the search of prefixes and patterns, in rounds that no other search waits for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::{Either, try_join, try_join_all};
use sealdex_scheme::search::{FetchedLists, RunSearch};
use sealdex_scheme::segment::{StepLimit, TextSearch};
use sealdex_text::query::Query;
use sealdex_text::term::can_match_prefix;
use sealdex_transport::{Lane, TransferWindow};

use super::execute::{Executor, RunGroup};
use super::plan::SearchPlan;
use super::round::{Reply, Round};
use super::scope::Scope;
use super::text_plan::{MAX_INTERACTIVE_BYTES, RecordCheck};
use crate::record::Record;
use crate::snapshot::{CatalogView, run_on_large_runtime};
use crate::{Error, Result};

/// One search awaits at most this much. More would queue on the gateway's link, ahead of the
/// replies to small searches (`journal/measurements/text-lists-at-full-size.md`).
const WINDOW_BYTES: usize = 2 << 20;
/// A round leaves the window after this long, so that slow or distant servers do not empty the link.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(30);
/// At most this many full rounds share the window.
const MAX_FULL_ROUNDS: usize = 4;
/// Checking more bytes of records would delay small searches.
const MAX_FOREGROUND_RECORD_BYTES: usize = 256 << 10;

/// A run index, and the search of that run.
type RunText = (usize, Box<TextSearch>);

/// Bounds the reads of all groups of one search.
struct ReadWindow {
    transfers: TransferWindow,
    max_round_bytes: usize,
}

impl ReadWindow {
    fn new(group_count: usize) -> Self {
        let max_round_bytes = WINDOW_BYTES / group_count.clamp(1, MAX_FULL_ROUNDS);
        Self {
            transfers: TransferWindow::new(WINDOW_BYTES as u32, WINDOW_TIMEOUT),
            max_round_bytes,
        }
    }
}

/// Returns the total matches so far of each prefix and pattern of `plan`.
pub(super) fn count_matches(plan: &SearchPlan, fetched: &[FetchedLists]) -> u64 {
    let searches = fetched.iter().flat_map(|fetched| &fetched.text);
    let sets = searches
        .flat_map(|search| (0..plan.text.queries.len()).map(|index| search.get_matches(index)));
    sets.map(|set| set.count_ordinals() as u64).sum()
}

/// Returns what `plan` reads of the lists that were found, in its whole scope.
pub(super) fn estimate_scope_bytes(
    plan: &SearchPlan,
    catalog: &CatalogView,
    fetched: &[FetchedLists],
) -> u64 {
    let sizes = catalog.runs.iter().zip(fetched).filter_map(|(run, fetched)| {
        let run_bytes = fetched.text.as_ref()?.estimate_bytes() as u64;
        Some(plan.scope.scale_shard_count(run.run.shard, run_bytes))
    });
    sizes.sum()
}

/// Returns the step of `plan` that follows `previous`, and its lane. There is no step until the
/// lists of all runs are found.
pub(super) fn select_step(
    plan: &SearchPlan,
    catalog: &CatalogView,
    fetched: &[FetchedLists],
    previous: Option<Scope>,
) -> (Option<Scope>, Lane) {
    for (run, fetched) in catalog.runs.iter().zip(fetched) {
        let Some(search) = &fetched.text else { continue };
        if run.run.has_segment() && !search.has_found_lists() {
            return (None, Lane::Large);
        }
    }
    let total_bytes = plan.scope.extrapolate_count(estimate_scope_bytes(plan, catalog, fetched));
    let step = match previous {
        Some(previous) => plan.scope.select_next_step(previous, count_matches(plan, fetched)),
        None => plan.scope.select_first_step(total_bytes),
    };
    let is_small = step.scale_count(total_bytes) <= MAX_INTERACTIVE_BYTES;
    (Some(step), if is_small { Lane::Interactive } else { Lane::Large })
}

/// Searches the documents in `step` of the runs at `run_indexes` for the text of the one plan of
/// `executor`. Without a step, it only finds their lists. `fetched` is by run index.
pub(super) async fn search_text(
    executor: &Arc<Executor>,
    catalog: &Arc<CatalogView>,
    run_indexes: Vec<usize>,
    step: Option<Scope>,
    fetched: &mut [FetchedLists],
) -> Result<()> {
    let plan = &executor.plans[0];
    let mut searches = HashMap::from_iter(run_indexes.iter().map(|&index| {
        let search = fetched[index].text.take();
        (index, search.unwrap_or_else(|| plan.text.create_search(&catalog.runs[index])))
    }));
    let groups = executor.partition_runs(catalog, run_indexes);
    let window = Arc::new(ReadWindow::new(groups.len()));
    let groups = Vec::from_iter(groups.into_iter().map(|group| {
        let runs = group.run_indexes.iter().filter_map(|index| searches.remove_entry(index));
        let runs = runs.collect();
        let search =
            search_segments(executor.clone(), catalog.clone(), window.clone(), group, step, runs);
        match executor.lane {
            Lane::Interactive => Either::Left(search),
            _ => Either::Right(run_on_large_runtime(search)),
        }
    }));
    let others =
        Vec::from_iter(searches.into_iter().map(|run| search_records(plan, catalog, step, run)));
    let (groups, others) = try_join(try_join_all(groups), try_join_all(others)).await?;
    for (run_index, search) in groups.into_iter().flatten().chain(others) {
        fetched[run_index].text = Some(search);
    }
    Ok(())
}

async fn search_segments(
    executor: Arc<Executor>,
    catalog: Arc<CatalogView>,
    window: Arc<ReadWindow>,
    group: RunGroup,
    step: Option<Scope>,
    mut searches: Vec<RunText>,
) -> Result<Vec<RunText>> {
    let queries = &executor.plans[0].text.queries;
    let route = executor.create_route(&group);
    let mut round_number = 0_u8;
    loop {
        round_number = round_number.saturating_add(1);
        let mut round = Round::new(&route, round_number);
        let mut reply_bytes = 0;
        for (search_index, (run_index, search)) in searches.iter_mut().enumerate() {
            let run = &catalog.runs[*run_index];
            let index = run.get_text_index().expect("a group has only runs with a segment");
            if !index.has_lists {
                let reason = format!(
                    "phrases and prefixes need the text lists of segment {}, which are being \
                     rebuilt; retry later, or search for whole words",
                    run.run.segment.id
                );
                return Err(Error::Unavailable { reason });
            }
            match step {
                Some(step) => {
                    search.search_documents(index, queries, step.locate_documents(run.get_table()))
                }
                None => search.find_lists(index, queries),
            };
            if let Some(request) = search.take_request(window.max_round_bytes - reply_bytes) {
                reply_bytes += request.count_reply_bytes();
                round.add_read(search_index, run, request);
            }
            if reply_bytes >= window.max_round_bytes {
                break;
            } else if executor.lane != Lane::Interactive {
                // An abandoned search stops here, and other searches get their turn.
                tokio::task::yield_now().await;
            }
        }
        if round.is_empty() {
            return Ok(searches);
        }
        let sent = round.send_requests(|search_index, reply| match reply {
            Reply::Blocks(blocks) => searches[search_index].1.add_blocks(blocks),
            Reply::Postings(_) | Reply::Declined => unreachable!("the round has only reads"),
        });
        window.transfers.run_transfer(reply_bytes as u64, sent).await?;
    }
}

/// Searches a run without a segment, whose records are in memory.
async fn search_records(
    plan: &Arc<SearchPlan>,
    catalog: &Arc<CatalogView>,
    step: Option<Scope>,
    (run_index, mut search): RunText,
) -> Result<RunText> {
    let Some(step) = step else { return Ok((run_index, search)) };
    let run = &catalog.runs[run_index];
    let ordinals = search.claim_documents(step.locate_documents(run.get_table()));
    let no_lists = FetchedLists::default();
    let whole =
        RunSearch { plan: &plan.formula, index: &run.get_index().resident, fetched: &no_lists };
    let survivors = whole.list_survivors();
    let list_candidates = |check: &RecordCheck| {
        let mut set = RunSearch { plan: &check.candidates, ..whole }.list_matches(|_, _| {});
        survivors.iter().for_each(|survivors| set.intersect_with(survivors));
        Vec::from_iter(set.iter_from(ordinals.start).take_while(|&ordinal| ordinal < ordinals.end))
    };
    let checks = &plan.text.record_checks;
    let is_prefix = |check: &&RecordCheck| matches!(check.leaf, Query::Prefix(_));
    // All prefixes have the same candidates.
    let prefix_candidates = checks.iter().find(is_prefix).map_or_else(Vec::new, list_candidates);
    let patterns = checks.iter().enumerate().filter(|(_, check)| !is_prefix(check));
    let candidates = Vec::from_iter(patterns.map(|(index, check)| (index, list_candidates(check))));
    let checked = candidates.iter().flat_map(|(_, ordinals)| ordinals).chain(&prefix_candidates);
    let records = checked.map(|&ordinal| &run.get_resident_records()[ordinal as usize]);
    let record_bytes: usize = records.map(|record| record.0.len()).sum();
    let is_small = record_bytes <= MAX_FOREGROUND_RECORD_BYTES
        && matches!(search.step_limit, StepLimit::Deferred);
    let plan = plan.clone();
    let catalog = catalog.clone();
    let check_records = async move {
        let records = catalog.runs[run_index].get_resident_records();
        search_prefixes(&plan.text.record_checks, records, prefix_candidates, &mut search).await;
        for (query_index, ordinals) in candidates {
            let leaf = &plan.text.record_checks[query_index].leaf;
            let [mut matches, mut undecided] = [Vec::new(), Vec::new()];
            for ordinal in ordinals {
                yield_before_record(&records[ordinal as usize]).await;
                let outcome = search.step_limit.run_matcher(
                    |_| ordinal,
                    |extra_steps| records[ordinal as usize].evaluate_with_steps(leaf, extra_steps),
                );
                match outcome {
                    Some(is_match) => matches.extend(is_match.then_some(ordinal)),
                    None => undecided.push(ordinal),
                }
            }
            search.add_matches(query_index, &matches);
            search.add_undecided(query_index, &undecided);
        }
        Ok((run_index, search))
    };
    match is_small {
        true => check_records.await,
        false => run_on_large_runtime(check_records).await,
    }
}

/// Adds the matches of all prefixes among `checks` to `search`, in one pass over the `records` at `ordinals`.
async fn search_prefixes(
    checks: &[RecordCheck],
    records: &[Record],
    ordinals: Vec<u32>,
    search: &mut TextSearch,
) {
    // The query index and the matches of each prefix.
    let mut prefixes = HashMap::<&[u8], (usize, Vec<u32>)>::default();
    let mut first_bytes = [false; 256];
    for (query_index, check) in checks.iter().enumerate() {
        if let Query::Prefix(prefix) = &check.leaf
            && let Some(&first) = prefix.as_bytes().first()
        {
            first_bytes[usize::from(first)] = true;
            prefixes.insert(prefix.as_bytes(), (query_index, Vec::new()));
        }
    }
    let lengths = BTreeSet::from_iter(prefixes.keys().map(|prefix| prefix.len()));
    for ordinal in ordinals {
        yield_before_record(&records[ordinal as usize]).await;
        let record = records[ordinal as usize].upgrade();
        let may_match = |word: &&[u8]| {
            word.first().is_some_and(|&first| first_bytes[usize::from(first)])
                && can_match_prefix(word)
        };
        for word in record.iter_words().filter(may_match) {
            for &length in lengths.range(..=word.len()) {
                if let Some((_, matches)) = prefixes.get_mut(&word[..length])
                    && matches.last() != Some(&ordinal)
                {
                    matches.push(ordinal);
                }
            }
        }
    }
    prefixes
        .into_values()
        .for_each(|(query_index, matches)| search.add_matches(query_index, &matches));
}

/// An abandoned search stops here, and other searches get their turn.
async fn yield_before_record(record: &Record) {
    match record.0.len() > MAX_FOREGROUND_RECORD_BYTES {
        true => tokio::task::yield_now().await,
        false => tokio::task::coop::consume_budget().await,
    }
}
