//! Evaluates many queries against regenerated documents, one chunk of documents at a time.

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use rayon::prelude::*;
use smallvec::SmallVec;

use super::history::History;
use crate::workload::{Document, Keyword, hash_integer};

/// Documents in a chunk: its bitmaps for the 50 `common` terms fit the level-2 cache.
const CHUNK_LENGTH: usize = 16_384;
/// With fewer rows, testing each is faster than intersecting bitmaps.
const MIN_BITMAP_ROWS: usize = 16;

/// A distinct query among the recorded searches.
pub(super) struct ModelQuery<'a> {
    pub keywords: &'a [Keyword],
    pub walls: &'a [Keyword],
}

/// The documents that match one query at some time of the run.
#[derive(Clone, Default)]
pub(super) struct Matches {
    /// The number of matches that no update of the run targets.
    pub stable_count: u64,
    /// Their [`compute_digest`].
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
    let keywords = queries.iter().flat_map(|query| query.keywords);
    let keywords = FixedBitSet::from_iter(keywords.map(|keyword| keyword.0 as usize));
    let create_empty = || vec![Matches::default(); queries.len()];
    let partial_results =
        numbers.par_chunks(CHUNK_LENGTH).fold(create_empty, |mut results, chunk| {
            let index = ChunkIndex::build(history, chunk, &keywords);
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

/// An index of the queried keywords, with one row for each document version.
struct ChunkIndex {
    rows: Vec<(Document, u8)>,
    updated_rows: FixedBitSet,
    postings: HashMap<Keyword, SmallVec<[u32; 4]>>,
    /// The same rows, for the keywords that have at least [`MIN_BITMAP_ROWS`].
    bitmaps: HashMap<Keyword, FixedBitSet>,
}

impl ChunkIndex {
    fn build(history: &History, numbers: &[u32], queried_keywords: &FixedBitSet) -> Self {
        let mut rows = Vec::with_capacity(numbers.len());
        for &number in numbers {
            let generate_row =
                |version| (history.corpus.generate_version(number, version), version);
            rows.extend(history.list_versions(number).map(generate_row));
        }
        let mut updated_rows = FixedBitSet::with_capacity(rows.len());
        let mut postings = HashMap::<_, SmallVec<_>>::default();
        for (row, (document, _)) in rows.iter().enumerate() {
            updated_rows.set(row, history.is_updated(document.number));
            for keyword in document.keywords {
                if queried_keywords.contains(keyword.0 as usize) {
                    postings.entry(keyword).or_default().push(row as u32);
                }
            }
        }
        let mut bitmaps = HashMap::default();
        for (&keyword, list) in postings.iter().filter(|(_, list)| list.len() >= MIN_BITMAP_ROWS) {
            let mut bitmap = FixedBitSet::with_capacity(rows.len());
            bitmap.extend(list.iter().map(|&row| row as usize));
            bitmaps.insert(keyword, bitmap);
        }
        Self { rows, updated_rows, postings, bitmaps }
    }

    fn add_matches(&self, query: &ModelQuery, matches: &mut Matches) {
        let get_list = |keyword| self.postings.get(keyword).map_or(&[][..], SmallVec::as_slice);
        let shortest = query.keywords.iter().map(get_list).min_by_key(|list| list.len());
        if let Some(list) = shortest.filter(|list| list.len() < MIN_BITMAP_ROWS) {
            let rows = list.iter().map(|&row| row as usize);
            let rows = rows.filter(|&row| self.rows[row].0.matches_query(query.keywords));
            return self.add_rows(rows, query, matches);
        }
        let mut rows = self.bitmaps[&query.keywords[0]].clone();
        for keyword in &query.keywords[1..] {
            rows.intersect_with(&self.bitmaps[keyword]);
        }
        self.add_rows(rows.ones(), query, matches);
    }

    /// Adds those of `rows` that are not behind the walls of `query`.
    fn add_rows(
        &self,
        rows: impl Iterator<Item = usize>,
        query: &ModelQuery,
        matches: &mut Matches,
    ) {
        for row in rows {
            let (document, version) = &self.rows[row];
            if query.walls.binary_search(&document.keywords[0]).is_ok() {
                continue;
            }
            if self.updated_rows.contains(row) {
                matches.updated.push((document.number, *version));
            } else {
                matches.stable_count += 1;
                let digest = compute_digest(std::iter::once(document.number));
                matches.stable_digest = matches.stable_digest.wrapping_add(digest);
            }
        }
    }
}
