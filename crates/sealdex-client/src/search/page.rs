//! Stage 6: merges the matches of all runs in page order.

use std::cmp::Reverse;

use foldhash::HashSet;
use itertools::{Either, Itertools};
use sealdex_protocol::limits::MAX_PAGE_IDS;
use sealdex_scheme::keys::LookupKeys;
use sealdex_text::DocumentDate;

use super::batch::SnapshotView;
use super::cursor::{Position, Progress, SortOrder};
use super::matches::{Candidate, Matches};
use super::request::Page;
use super::results::SearchResults;
use crate::snapshot::{UpdatedDates, get_hash_prefix};
use crate::{Error, Result};

/// A candidate with the part of its [`Position`] that needs no hashing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    key: (Reverse<Option<DocumentDate>>, u32),
    candidate: Candidate,
}

impl Entry {
    /// Returns what the document adds to a checksum of [`Progress`].
    fn get_summand(self) -> u64 {
        1 << u32::BITS | u64::from(self.key.1)
    }
}

pub(super) fn select_page(
    keys: &LookupKeys,
    page: Page,
    mut matches: Matches,
    snapshot: &SnapshotView,
) -> Result<SearchResults> {
    let candidate_count = matches.count_candidates();
    if page.limit.min(candidate_count) > MAX_PAGE_IDS && page.order == SortOrder::Date {
        return Err(Error::from_input(
            "limit",
            format!("is required to sort over {MAX_PAGE_IDS} matches"),
        ));
    }

    matches.tail.sort_unstable_by_key(|hashed| hashed.hash);
    let mut progress = page.after.map_or_else(
        || Progress {
            first_index: snapshot.index,
            first_version: snapshot.catalog.source.version,
            ..Progress::default()
        },
        |after| after.progress,
    );
    let moved = match snapshot.tail_dates.as_ref().filter(|_| page.limit > 0) {
        Some(tail_dates) => find_moved_candidates(keys, page, &matches, tail_dates, &mut progress),
        None => HashSet::default(),
    };
    let mut selected = match page.limit {
        0 => Vec::new(),
        limit => {
            merge_sources(keys, page, &matches, &moved).take(limit.saturating_add(1)).collect()
        }
    };
    let has_next_page = selected.len() > page.limit;
    selected.truncate(page.limit);
    let cursor = selected.last().filter(|_| has_next_page).map(|&last| {
        let date = get_entry(&matches, page.order, last).key.0;
        let hash = keys.hash_document_id(&matches.get_id(last));
        for &candidate in selected.iter().filter(|_| page.order == SortOrder::Date) {
            let summand = get_entry(&matches, page.order, candidate).get_summand();
            progress.listed_sum = progress.listed_sum.wrapping_add(summand);
            progress.remaining_sum = progress.remaining_sum.wrapping_sub(summand);
        }
        Position { date, hash, progress }.format_cursor(keys, page.order)
    });
    let count = if page.skip_count { selected.len() } else { candidate_count };
    SearchResults::from_page(matches, &selected, count, cursor)
}

/// Returns the candidates after the cursor that an earlier page may have listed, because they got their
/// dates after the first one. Sets the checksum of the others in `progress`.
fn find_moved_candidates(
    keys: &LookupKeys,
    page: Page,
    matches: &Matches,
    tail_dates: &UpdatedDates,
    progress: &mut Progress,
) -> HashSet<Candidate> {
    let has_new_date = |Candidate { source, ordinal }| {
        let stamp = match matches.get_run(source) {
            Some(run) => run.get_date_stamp(ordinal),
            None => {
                matches.catalog.find_date_stamp(keys, &matches.tail[ordinal as usize], tail_dates)
            }
        };
        stamp.follows_snapshot(progress.first_index, progress.first_version)
    };
    let mut moved = HashSet::default();
    let [mut earlier_sum, mut later_sum, mut moved_sum] = [0_u64; 3];
    for source in 0..=matches.runs.len() {
        let first_later_hash = find_first_later_hash(keys, page, matches, source);
        for ordinal in matches.iter_ordinals(source, 0) {
            let candidate = Candidate { source, ordinal };
            let entry = get_entry(matches, page.order, candidate);
            if !follows_cursor(entry, page, first_later_hash) {
                earlier_sum = earlier_sum.wrapping_add(entry.get_summand());
                continue;
            }
            later_sum = later_sum.wrapping_add(entry.get_summand());
            if page.after.is_some() && has_new_date(candidate) {
                moved.insert(candidate);
                moved_sum = moved_sum.wrapping_add(entry.get_summand());
            }
        }
    }
    // No document has crossed the cursor if the matches on one side of it are the same.
    if earlier_sum == progress.listed_sum || later_sum == progress.remaining_sum {
        (moved, moved_sum) = Default::default();
    }
    progress.remaining_sum = later_sum.wrapping_sub(moved_sum);
    moved
}

/// Returns the first ordinal of `source` whose hash is above that of the cursor.
fn find_first_later_hash(keys: &LookupKeys, page: Page, matches: &Matches, source: usize) -> u32 {
    page.after.map_or(0, |after| match matches.get_run(source) {
        Some(run) => {
            run.get_table().find_ordinal(keys, after.hash).map_or_else(|next| next, |last| last + 1)
        }
        None => matches.tail.partition_point(|hashed| hashed.hash <= after.hash) as u32,
    })
}

/// Whether `entry` is after the cursor of a `page` in date order.
fn follows_cursor(entry: Entry, page: Page, first_later_hash: u32) -> bool {
    page.after.is_none_or(|after| {
        (entry.key.0, entry.candidate.ordinal) >= (after.date, first_later_hash)
    })
}

/// Iterates over the candidates after the cursor except the `moved` ones, in the order of `page`.
fn merge_sources(
    keys: &LookupKeys,
    page: Page,
    matches: &Matches,
    moved: &HashSet<Candidate>,
) -> impl Iterator<Item = Candidate> {
    let get_hash = |entry: &Entry| keys.hash_document_id(&matches.get_id(entry.candidate));
    let precedes = move |left: &Entry, right: &Entry| {
        left.key.cmp(&right.key).then_with(|| get_hash(left).cmp(&get_hash(right))).is_lt()
    };
    let sources =
        (0..=matches.runs.len()).map(|source| sort_source(keys, page, matches, moved, source));
    sources.kmerge_by(precedes).map(|entry| entry.candidate)
}

/// Iterates over the candidates of one source after the cursor. Its ordinals ascend with the hash.
fn sort_source<'a>(
    keys: &LookupKeys,
    page: Page,
    matches: &'a Matches,
    moved: &HashSet<Candidate>,
    source: usize,
) -> impl Iterator<Item = Entry> + use<'a> {
    let first_later_hash = find_first_later_hash(keys, page, matches, source);
    let start = if page.order == SortOrder::Hash { first_later_hash } else { 0 };
    let ordinals = matches.iter_ordinals(source, start);
    let entries =
        ordinals.map(move |ordinal| get_entry(matches, page.order, Candidate { source, ordinal }));
    if page.order == SortOrder::Hash {
        return Either::Left(entries);
    }
    let entries = entries.filter(|&entry| {
        follows_cursor(entry, page, first_later_hash) && !moved.contains(&entry.candidate)
    });
    Either::Right(entries.k_smallest(page.limit.min(MAX_PAGE_IDS) + 1))
}

#[inline]
fn get_entry(matches: &Matches, order: SortOrder, candidate: Candidate) -> Entry {
    let has_date = order == SortOrder::Date;
    let (date, hash_prefix) = match matches.get_run(candidate.source) {
        Some(run) => {
            let table = run.get_table();
            (
                has_date.then(|| table.get_date(candidate.ordinal)),
                table.get_hash_prefix(candidate.ordinal),
            )
        }
        None => {
            let hashed = &matches.tail[candidate.ordinal as usize];
            (has_date.then(|| hashed.record.get_date()), get_hash_prefix(hashed.hash))
        }
    };
    Entry { key: (Reverse(date.flatten()), hash_prefix), candidate }
}
