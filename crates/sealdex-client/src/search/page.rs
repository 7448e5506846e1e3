//! Stage 6: merges the matches of all runs in page order.

use std::cmp::Reverse;

use itertools::{Either, Itertools};
use sealdex_protocol::limits::MAX_PAGE_IDS;
use sealdex_scheme::keys::LookupKeys;
use sealdex_text::DocumentDate;

use super::cursor::{Position, SortOrder};
use super::matches::{Candidate, Matches};
use super::request::Page;
use super::results::SearchResults;
use crate::snapshot::get_hash_prefix;
use crate::{Error, Result};

/// A candidate with the part of its [`Position`] that needs no hashing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    key: (Reverse<Option<DocumentDate>>, u32),
    candidate: Candidate,
}

pub(super) fn select_page(
    keys: &LookupKeys,
    page: Page,
    mut matches: Matches,
) -> Result<SearchResults> {
    let candidate_count = matches.count_candidates();
    if page.limit.min(candidate_count) > MAX_PAGE_IDS && page.order == SortOrder::Date {
        return Err(Error::from_input(
            "limit",
            format!("is required to sort over {MAX_PAGE_IDS} matches"),
        ));
    }

    matches.tail.sort_unstable_by_key(|hashed| hashed.hash);
    let mut selected = match page.limit {
        0 => Vec::new(),
        limit => merge_sources(keys, page, &matches).take(limit.saturating_add(1)).collect(),
    };
    let has_next_page = selected.len() > page.limit;
    selected.truncate(page.limit);
    let cursor = selected.last().filter(|_| has_next_page).map(|&last| {
        let date = get_entry(&matches, page.order, last).key.0;
        let hash = keys.hash_document_id(matches.get_id(last));
        Position { date, hash }.format_cursor(keys, page.order)
    });
    let count = if page.skip_count { selected.len() } else { candidate_count };
    SearchResults::from_page(matches, &selected, count, cursor)
}

/// Iterates over the candidates after the cursor, in the order of `page`.
fn merge_sources(
    keys: &LookupKeys,
    page: Page,
    matches: &Matches,
) -> impl Iterator<Item = Candidate> {
    let get_hash = |entry: &Entry| keys.hash_document_id(matches.get_id(entry.candidate));
    let precedes = move |left: &Entry, right: &Entry| {
        left.key.cmp(&right.key).then_with(|| get_hash(left).cmp(&get_hash(right))).is_lt()
    };
    let sources = (0..=matches.runs.len()).map(|source| sort_source(keys, page, matches, source));
    sources.kmerge_by(precedes).map(|entry| entry.candidate)
}

/// Iterates over the candidates of one source after the cursor. Its ordinals ascend with the hash.
fn sort_source<'a>(
    keys: &LookupKeys,
    page: Page,
    matches: &'a Matches,
    source: usize,
) -> impl Iterator<Item = Entry> + use<'a> {
    let first_later_hash = page.after.map_or(0, |after| match matches.get_run(source) {
        Some(run) => {
            run.get_table().find_ordinal(keys, after.hash).map_or_else(|next| next, |last| last + 1)
        }
        None => matches.tail.partition_point(|hashed| hashed.hash <= after.hash) as u32,
    });
    let start = if page.order == SortOrder::Hash { first_later_hash } else { 0 };
    let ordinals = matches.iter_ordinals(source, start);
    let entries =
        ordinals.map(move |ordinal| get_entry(matches, page.order, Candidate { source, ordinal }));
    if page.order == SortOrder::Hash {
        return Either::Left(entries);
    }
    let lower_bound = page.after.map(|after| (after.date, first_later_hash));
    let entries =
        entries.filter(|entry| Some((entry.key.0, entry.candidate.ordinal)) >= lower_bound);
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
