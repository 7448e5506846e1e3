//! Evaluates many queries against regenerated documents, one chunk of documents at a time.

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use rayon::prelude::*;

use super::history::History;
use crate::workload::{Keyword, hash_integer};

/// Documents in a chunk: its bitmaps for the 50 `common` terms fit the level-2 cache.
const CHUNK_LENGTH: usize = 16_384;

/// A distinct query among the recorded searches.
pub(super) struct ModelQuery<'a> {
    pub keywords: &'a [Keyword],
    pub walls: &'a [Keyword],
    /// The largest number of IDs in an answer. A digest of more matches is never compared.
    pub digest_limit: u64,
}

/// The documents that match one query at some time of the run.
#[derive(Clone, Default)]
pub(super) struct Matches {
    /// The number of matches that no update of the run targets.
    pub stable_count: u64,
    /// Their [`compute_digest`], valid if `stable_count` is at most the query's `digest_limit`.
    pub stable_digest: u64,
    /// The matching versions of updated documents, as (number, version) in ascending order.
    pub updated: Vec<(u32, u8)>,
}

/// An order-independent digest of document numbers.
pub(super) fn compute_digest(numbers: impl Iterator<Item = u32>) -> u64 {
    numbers.fold(0, |digest, number| digest.wrapping_add(hash_integer(number.into())))
}

/// Returns the matches of each of `queries` among the documents with the ascending `numbers`.
pub(super) fn evaluate_queries(
    history: &History,
    numbers: &[u32],
    queries: &[ModelQuery],
) -> Vec<Matches> {
    let create_empty = || vec![Matches::default(); queries.len()];
    let partial_results =
        numbers.par_chunks(CHUNK_LENGTH).fold(create_empty, |mut results, chunk| {
            let index = ChunkIndex::build(history, chunk, queries);
            for (query, matches) in queries.iter().zip(&mut results) {
                index.add_matches(query, matches);
            }
            results
        });
    let merged = partial_results.reduce_with(|mut results, later_results| {
        for (matches, later) in results.iter_mut().zip(later_results) {
            matches.stable_count += later.stable_count;
            matches.stable_digest = matches.stable_digest.wrapping_add(later.stable_digest);
            matches.updated.extend(later.updated);
        }
        results
    });
    merged.unwrap_or_else(create_empty)
}

/// A bitmap index of the queried keywords, with one row for each document version.
struct ChunkIndex {
    rows: Vec<(u32, u8)>,
    updated_rows: FixedBitSet,
    bitmaps: HashMap<Keyword, FixedBitSet>,
    rows_by_client: HashMap<Keyword, Vec<usize>>,
}

impl ChunkIndex {
    fn build(history: &History, numbers: &[u32], queries: &[ModelQuery]) -> Self {
        let list_rows =
            |&number: &u32| history.list_versions(number).map(move |version| (number, version));
        let rows: Vec<_> = numbers.iter().flat_map(list_rows).collect();
        let mut updated_rows = FixedBitSet::with_capacity(rows.len());
        let mut bitmaps = HashMap::default();
        for &keyword in queries.iter().flat_map(|query| query.keywords) {
            bitmaps.entry(keyword).or_insert_with(|| FixedBitSet::with_capacity(rows.len()));
        }
        let mut rows_by_client = HashMap::<_, Vec<_>>::default();
        for (row, &(number, version)) in rows.iter().enumerate() {
            rows_by_client.entry(history.corpus.get_client(number)).or_default().push(row);
            updated_rows.set(row, history.is_updated(number));
            for keyword in history.corpus.generate_version(number, version).keywords {
                if let Some(bitmap) = bitmaps.get_mut(&keyword) {
                    bitmap.insert(row);
                }
            }
        }
        Self { rows, updated_rows, bitmaps, rows_by_client }
    }

    fn add_matches(&self, query: &ModelQuery, matches: &mut Matches) {
        let mut matching_rows = self.bitmaps[&query.keywords[0]].clone();
        for keyword in &query.keywords[1..] {
            matching_rows.intersect_with(&self.bitmaps[keyword]);
        }
        for &row in
            query.walls.iter().filter_map(|client| self.rows_by_client.get(client)).flatten()
        {
            matching_rows.remove(row);
        }
        let updated_matches = &matching_rows & &self.updated_rows;
        matches.updated.extend(updated_matches.ones().map(|row| self.rows[row]));
        matching_rows.difference_with(&self.updated_rows);
        matches.stable_count += matching_rows.count_ones(..) as u64;
        if matches.stable_count <= query.digest_limit {
            let digest = compute_digest(matching_rows.ones().map(|row| self.rows[row].0));
            matches.stable_digest = matches.stable_digest.wrapping_add(digest);
        }
    }
}
