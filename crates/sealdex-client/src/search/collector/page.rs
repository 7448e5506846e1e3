//! Selects the page that follows a cursor, in the order of hashes or of dates.

use std::cmp::Reverse;
use std::num::Wrapping;
use std::ops::Range;

use itertools::Itertools;
use sealdex_protocol::limits::MAX_PAGE_IDS;
use sealdex_scheme::keys::LookupKeys;
use sealdex_text::DocumentDate;
use serde::{Deserialize, Serialize};

use super::hits::{TopHits, check_sorted_count};
use crate::Result;
use crate::search::batch::SnapshotView;
use crate::search::cursor::{Position, Progress, SortOrder};
use crate::search::matches::{Candidate, Matches};
use crate::search::request::Page;
use crate::search::results::IdBatch;

/// The part of a [`Position`] that needs no hashing: the date and the hash prefix.
type SortKey = (Reverse<Option<DocumentDate>>, u32);
type Checksum = Wrapping<u64>;

pub(in crate::search) struct PageCollector<'a> {
    pub keys: &'a LookupKeys,
    pub page: Page,
    pub progress: Progress,
}

/// Has one hit more than the page, which shows whether another page follows.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::search) struct PartialPage {
    hits: TopHits<SortKey>,
    /// The matches after the cursor that an earlier page may have listed, because they got their
    /// dates after the first one. Only the checksums of all parts tell whether to list them.
    moved_hits: TopHits<SortKey>,
    /// The checksums of the matches up to the cursor, of those after it, and of the moved ones.
    checksums: [Checksum; 3],
}

impl PageCollector<'_> {
    fn get_max_hit_count(&self) -> usize {
        self.page.limit.saturating_add(1)
    }

    fn collect_by_hash(&self, matches: &Matches, sources: Range<usize>) -> Result<PartialPage> {
        let sources = sources.map(|source| {
            let ordinals = matches.iter_ordinals(source, self.find_later_hash(matches, source));
            ordinals.map(move |ordinal| add_key(matches, false, Candidate { source, ordinal }))
        });
        let hits =
            TopHits::from_sorted_sources(self.keys, matches, sources, self.get_max_hit_count())?;
        Ok(PartialPage { hits, ..PartialPage::default() })
    }

    fn collect_by_date(
        &self,
        matches: &Matches,
        sources: Range<usize>,
        snapshot: &SnapshotView,
    ) -> Result<PartialPage> {
        check_sorted_count(self.page.limit.min(matches.count_in_sources(sources.clone())))?;
        let max_count = self.page.limit.min(MAX_PAGE_IDS) + 1;
        let [mut earlier_sum, mut later_sum, mut moved_sum] = [Checksum::default(); 3];
        let (mut unmoved_sources, mut moved_sources) = (Vec::new(), Vec::new());
        for source in sources {
            let later_hash = self.find_later_hash(matches, source);
            let cursor = self.page.after.map(|after| (after.date, later_hash));
            let mut moved = Vec::new();
            let candidates =
                matches.iter_ordinals(source, 0).map(|ordinal| Candidate { source, ordinal });
            let entries = candidates.map(|candidate| add_key(matches, true, candidate));
            let unmoved = entries.filter(|&(key, candidate)| {
                if cursor.is_some_and(|cursor| (key.0, candidate.ordinal) < cursor) {
                    earlier_sum += get_summand(key);
                    return false;
                }
                later_sum += get_summand(key);
                let is_moved = cursor.is_some() && self.has_new_date(matches, candidate, snapshot);
                if is_moved {
                    moved_sum += get_summand(key);
                    moved.push((key, candidate));
                }
                !is_moved
            });
            unmoved_sources.push(unmoved.k_smallest(max_count));
            moved_sources.push(moved.into_iter().k_smallest(max_count));
        }
        let select_hits = |sources: Vec<_>| {
            TopHits::from_sorted_sources(self.keys, matches, sources.into_iter(), max_count)
        };
        Ok(PartialPage {
            hits: select_hits(unmoved_sources)?,
            moved_hits: select_hits(moved_sources)?,
            checksums: [earlier_sum, later_sum, moved_sum],
        })
    }

    /// Whether `candidate` got its date after the first page.
    fn has_new_date(
        &self,
        matches: &Matches,
        Candidate { source, ordinal }: Candidate,
        snapshot: &SnapshotView,
    ) -> bool {
        let stamp = match matches.get_run(source) {
            Some(run) => run.get_date_stamp(ordinal),
            None => {
                let hashed = &matches.tail[ordinal as usize];
                let (catalog, dates) =
                    &**snapshot.tail_dates.as_ref().expect("the page is by date");
                catalog.find_date_stamp(self.keys, hashed, dates)
            }
        };
        stamp.follows_snapshot(self.progress.first_index, self.progress.first_version)
    }

    /// Returns the first ordinal of `source` whose hash is above that of the cursor.
    fn find_later_hash(&self, matches: &Matches, source: usize) -> u32 {
        self.page.after.map_or(0, |after| matches.find_later_hash(self.keys, source, after.hash))
    }

    pub fn collect_sources(
        &self,
        matches: &Matches,
        sources: Range<usize>,
        snapshot: &SnapshotView,
    ) -> Result<PartialPage> {
        match self.page.order {
            _ if self.page.limit == 0 => Ok(PartialPage::default()),
            SortOrder::Date => self.collect_by_date(matches, sources, snapshot),
            _ => self.collect_by_hash(matches, sources),
        }
    }

    pub fn has_next_page(&self, partial: &PartialPage) -> bool {
        partial.hits.keys.len() > self.page.limit
    }

    pub fn merge_partials(&self, left: PartialPage, right: PartialPage) -> PartialPage {
        let max_count = self.get_max_hit_count();
        PartialPage {
            hits: left.hits.merge_hits(right.hits, self.keys, max_count),
            moved_hits: left.moved_hits.merge_hits(right.moved_hits, self.keys, max_count),
            checksums: std::array::from_fn(|index| left.checksums[index] + right.checksums[index]),
        }
    }

    /// Returns the IDs, and the cursor of the next page.
    pub fn build_output(&self, partial: PartialPage) -> Result<(IdBatch, Option<String>)> {
        let PartialPage { mut hits, moved_hits, checksums: [earlier_sum, later_sum, moved_sum] } =
            partial;
        let mut progress = self.progress;
        // No document has crossed the cursor if the matches on one side of it are the same.
        let mut remaining_sum = later_sum;
        if earlier_sum.0 == progress.listed_sum || later_sum.0 == progress.remaining_sum {
            hits = hits.merge_hits(moved_hits, self.keys, self.get_max_hit_count());
        } else {
            remaining_sum -= moved_sum;
        }
        let has_next_page = hits.truncate_hits(self.page.limit);
        if self.page.order == SortOrder::Date {
            check_sorted_count(hits.keys.len())?;
            let page_sum: Checksum = hits.keys.iter().copied().map(get_summand).sum();
            progress.listed_sum = progress.listed_sum.wrapping_add(page_sum.0);
            progress.remaining_sum = (remaining_sum - page_sum).0;
        }
        let last = has_next_page.then(|| hits.keys.last().zip(hits.ids.iter().last())).flatten();
        let cursor = last.map(|(&(date, _), id)| {
            let hash = self.keys.hash_document_id(id.as_bytes());
            Position { date, hash, progress }.format_cursor(self.keys, self.page.order)
        });
        Ok((hits.ids, cursor))
    }
}

/// Returns what a document adds to a checksum of [`Progress`].
fn get_summand((_, hash_prefix): SortKey) -> Checksum {
    Wrapping(1 << u32::BITS | u64::from(hash_prefix))
}

#[inline]
fn add_key(matches: &Matches, has_date: bool, candidate: Candidate) -> (SortKey, Candidate) {
    let date = has_date.then(|| match matches.get_run(candidate.source) {
        Some(run) => run.get_table().get_date(candidate.ordinal),
        None => matches.tail[candidate.ordinal as usize].record.get_date(),
    });
    ((Reverse(date.flatten()), matches.get_hash_prefix(candidate)), candidate)
}
