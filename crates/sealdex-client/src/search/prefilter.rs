//! Settles the candidates that lack a word pair of each phrase, without reading their records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sealdex_text::query::Query;

use super::matches::Matches;
use crate::Result;
use crate::cluster::{Cluster, run_concurrently};
use crate::snapshot::{OrdinalSet, PROBES_PER_PAIR, PairFilter, Probe, RunView, count_columns};

/// Each probe passes about an eighth of the documents that lack its pair.
const MAX_PROBES_PER_PHRASE: usize = 4;
const MAX_CONCURRENT_RUNS: usize = 32;
const MAX_CONCURRENT_ROWS: usize = 4;

/// For each check of a query, the word pairs that it needs.
type Phrases<'a> = [Vec<[&'a str; 2]>];

pub(super) async fn apply_pair_filters(
    cluster: &Arc<Cluster>,
    query: &Query,
    matches: &mut Matches,
) -> Result<()> {
    let checks = query.list_checks();
    let Some(&(_, is_negated)) = checks.first() else { return Ok(()) };
    let phrases = Vec::from_iter(checks.iter().map(|(check, _)| check.list_required_pairs()));
    // A candidate whose checks all fail is settled only if they all count the same way.
    if checks.iter().any(|check| check.1 != is_negated) || phrases.iter().any(Vec::is_empty) {
        return Ok(());
    }
    let tests =
        (0..matches.runs.len()).map(|source| find_failures(cluster, matches, source, &phrases));
    let failures = run_concurrently(MAX_CONCURRENT_RUNS, tests.collect()).await?;
    for (source, failed, document_count) in failures.into_iter().flatten() {
        let run = &mut matches.runs[source];
        if is_negated {
            let sets = run.certain.take().into_iter().chain([failed]);
            run.certain = Some(OrdinalSet::from_union(sets, document_count));
        } else {
            run.possible.remove_set(&failed);
        }
    }
    Ok(())
}

/// Returns `source`, its unchecked candidates that have none of `phrases`, and its document count.
/// Returns `None` if reading their records is about as cheap.
async fn find_failures(
    cluster: &Arc<Cluster>,
    matches: &Matches,
    source: usize,
    phrases: &Phrases<'_>,
) -> Result<Option<(usize, OrdinalSet, u32)>> {
    let found = &matches.runs[source];
    let Some((run, certain)) = matches.get_run(source).zip(found.certain.as_ref()) else {
        return Ok(None);
    };
    // Servers must not see that a run in memory has candidates.
    let Some(filter) = run.get_pair_filter().filter(|_| run.run.has_segment()) else {
        return Ok(None);
    };
    let probes = Vec::from_iter(phrases.iter().map(|pairs| select_probes(&filter, pairs)));
    let row_numbers = BTreeSet::from_iter(probes.iter().flatten().map(|probe| probe.row));
    if found.count_unchecked() <= 2 * row_numbers.len() {
        return Ok(None);
    }
    let rows = read_rows(cluster, run, row_numbers).await?;
    let table = run.get_table();
    let get_column_count = |ordinal| count_columns(table.get_location(ordinal).length);
    let mut first_column = 0;
    let mut previous_ordinal = 0;
    let failed = Vec::from_iter(found.possible.iter_from(0).filter(|&ordinal| {
        first_column += (previous_ordinal..ordinal).map(get_column_count).sum::<u64>();
        previous_ordinal = ordinal;
        let column_count = get_column_count(ordinal);
        let is_set = |probe: &Probe| {
            let column = probe.select_column(first_column, column_count);
            rows[&probe.row][column / 8] >> (column % 8) & 1 == 1
        };
        column_count > 0
            && !probes.iter().any(|phrase| phrase.iter().all(is_set))
            && !certain.contains(ordinal)
    }));
    let document_count = run.descriptor.document_count;
    Ok(Some((source, OrdinalSet::from_ordinals(&failed, document_count), document_count)))
}

/// Takes one probe of each of `pairs` before a second of any.
fn select_probes(filter: &PairFilter, pairs: &[[&str; 2]]) -> Vec<Probe> {
    let pairs = pairs.iter().take(MAX_PROBES_PER_PHRASE);
    let all = Vec::from_iter(pairs.map(|&pair| filter.list_probes(pair)));
    let probes = (0..PROBES_PER_PAIR).flat_map(|index| all.iter().map(move |probes| probes[index]));
    probes.take(MAX_PROBES_PER_PHRASE).collect()
}

async fn read_rows(
    cluster: &Arc<Cluster>,
    run: &RunView,
    row_numbers: BTreeSet<u64>,
) -> Result<BTreeMap<u64, bytes::Bytes>> {
    let reads = row_numbers
        .into_iter()
        .map(|row| async move { Ok((row, run.read_pair_filter_row(cluster, row).await?)) });
    Ok(run_concurrently(MAX_CONCURRENT_ROWS, reads.collect()).await?.into_iter().collect())
}
