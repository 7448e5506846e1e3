//! The range of hashes that a search covers. A page without a count starts with one shard, and
//! widens its scope only while it is not full. Within a scope, it reads long text lists in growing *steps*.

use std::ops::Range;

use sealdex_protocol::Shard;
use serde::{Deserialize, Serialize};

use super::cursor::SortOrder;
use super::request::PreparedSearch;
use crate::snapshot::{CatalogView, RunTable, get_hash_prefix};

/// A scope grows by this factor, and a cluster with fewer shards is always searched whole.
const GROWTH_FACTOR: u64 = 8;
/// The first step of a page reads at most about this much, and [`STEP_BYTES_PER_ID`] for each ID.
const FIRST_STEP_BYTES: u64 = 48 << 10;
const STEP_BYTES_PER_ID: u64 = 512;
/// A step grows by this factor if the matches of its text would have filled the page.
const DEFAULT_STEP_FACTOR: u64 = 4;
const MAX_STEP_FACTOR: u64 = 16;
/// Owners read text lists of up to this total size whole, which takes less time than another scope.
const MAX_UNDIVIDED_TEXT_BYTES: u64 = 1 << 20;
const PREFIX_COUNT: u64 = 1 << u32::BITS;

/// A range of 32-bit hash prefixes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Scope {
    start: u64,
    end: u64,
    /// `None` if the search needs every match.
    page: Option<PageGoal>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct PageGoal {
    /// The hash prefix of the cursor, or 0.
    cursor: u64,
    limit: u64,
    /// The least width of the first step. It is 0 in the first scope.
    min_step_width: u64,
}

impl Scope {
    pub const ALL: Self = Self { start: 0, end: PREFIX_COUNT, page: None };

    /// Returns the hash prefixes below `end`.
    pub fn from_end(end: u64) -> Self {
        Self { end, ..Self::ALL }
    }

    /// Returns the first scope of `search`.
    pub fn new(search: &PreparedSearch, catalog: &CatalogView) -> Self {
        let shard_width = PREFIX_COUNT >> catalog.leaf_depth;
        let width =
            if shard_width * GROWTH_FACTOR <= PREFIX_COUNT { shard_width } else { PREFIX_COUNT };
        match search.page {
            Some(page)
                if page.skip_count
                    && page.order == SortOrder::Hash
                    && (1..usize::MAX).contains(&page.limit)
                    && search.facets.is_none()
                    && !search.is_traced =>
            {
                let cursor = page.after.map_or(0, |after| get_hash_prefix(after.hash).into());
                let page = Some(PageGoal { cursor, limit: page.limit as u64, min_step_width: 0 });
                let start = cursor - cursor % width;
                Self { start, end: start + width, page }
            }
            _ => Self::ALL,
        }
    }

    /// Returns the next scope of a page that found only `match_count` IDs in this one, where the
    /// text lists had `text_match_count` matches.
    pub fn widen(self, match_count: u64, text_match_count: u64) -> Option<Self> {
        let page = self.page.filter(|_| self.end < PREFIX_COUNT)?;
        let end = match match_count * GROWTH_FACTOR > page.limit {
            true => self.start + (self.end - self.start) * GROWTH_FACTOR,
            false => PREFIX_COUNT,
        };
        let factor = match text_match_count {
            0 => MAX_STEP_FACTOR * DEFAULT_STEP_FACTOR,
            _ => self.select_step_factor(text_match_count),
        };
        let page = Some(PageGoal { min_step_width: (self.end - self.start) * factor, ..page });
        Some(Self { end: end.min(PREFIX_COUNT), page, ..self })
    }

    /// Ends this scope with its first step, if the text lists of the `previous` one had
    /// `text_match_count` matches in `text_bytes`, and are long.
    ///
    /// Each owner of a part takes steps until it has filled a page by itself, so together they would
    /// read several times as much as one gateway.
    pub fn limit_to_first_step(
        self,
        previous: Self,
        text_match_count: u64,
        text_bytes: u64,
    ) -> Self {
        let is_long = previous.extrapolate_count(text_bytes) > MAX_UNDIVIDED_TEXT_BYTES;
        match self.page {
            // Without a match, the page probably needs all hashes.
            Some(page) if is_long && text_match_count > 0 => {
                Self { end: self.end.min(self.start + page.min_step_width), ..self }
            }
            _ => self,
        }
    }

    /// Returns the first step of a search that would read `total_bytes` for all hashes.
    pub fn select_first_step(self, total_bytes: u64) -> Self {
        let Some(PageGoal { cursor, limit, min_step_width }) = self.page else { return self };
        let step_count = total_bytes.div_ceil(FIRST_STEP_BYTES + limit * STEP_BYTES_PER_ID);
        let width = (PREFIX_COUNT / step_count.next_power_of_two()).max(1);
        // An unaligned start would show servers the ordinal of the previous page's last match.
        let start = self.start.max(cursor - cursor % width);
        let end = start + width.max(min_step_width);
        Self { start, end: end.min(self.end), ..self }
    }

    /// Returns the step after `step`, in which the text lists had `match_count` matches. That count
    /// includes deleted and walled documents, so the size of the next reads does not reveal those.
    pub fn select_next_step(self, step: Self, match_count: u64) -> Self {
        let end = step.start + (step.end - step.start) * self.select_step_factor(match_count);
        Self { end: end.min(self.end), ..step }
    }

    fn select_step_factor(self, match_count: u64) -> u64 {
        let limit = self.page.map_or(0, |page| page.limit);
        let factor = match match_count > limit {
            true => DEFAULT_STEP_FACTOR,
            false => ((limit + limit / 2 + 2) / (match_count + 1)).next_power_of_two(),
        };
        factor.clamp(2, MAX_STEP_FACTOR)
    }

    /// Returns a start of this step that probably fills the page, given its `match_count`.
    pub fn shorten_step(self, match_count: u64) -> Self {
        let Some(PageGoal { cursor, limit, .. }) = self.page else { return self };
        let needed_width = (self.end - self.start) / (match_count / (2 * limit + 2)).max(1);
        let width = (cursor.saturating_sub(self.start) + needed_width.max(1)).next_power_of_two();
        Self { end: self.end.min(self.start + width), ..self }
    }

    pub fn ends_with_scope(self, other: Self) -> bool {
        self.end == other.end
    }

    /// Returns the ordinals of `table` that are in the scope.
    pub fn locate_documents(self, table: &RunTable) -> Range<u32> {
        table.count_prefixes_below(self.start)..table.count_prefixes_below(self.end)
    }

    /// Reverses [`Self::scale_count`].
    pub fn extrapolate_count(self, count: u64) -> u64 {
        ((u128::from(count) << u32::BITS) / u128::from(self.end - self.start)) as u64
    }

    /// Returns the share in the scope of `count` hashes that are uniformly distributed in `shard`.
    pub fn scale_shard_count(self, shard: Shard, count: u64) -> u64 {
        let other = Self::from_shard(shard);
        let start = self.start.max(other.start);
        Self { start, end: self.end.min(other.end).max(start), ..self }
            .scale_count(count << shard.depth)
    }

    /// Returns the share of `count` uniformly distributed hashes that is in the scope.
    pub fn scale_count(self, count: u64) -> u64 {
        ((u128::from(count) * u128::from(self.end - self.start)) >> u32::BITS) as u64
    }

    #[inline]
    pub fn overlaps_shard(self, shard: Shard) -> bool {
        let other = Self::from_shard(shard);
        other.start < self.end && self.start < other.end
    }

    #[inline]
    pub fn ends_within_shard(self, shard: Shard) -> bool {
        self.end < Self::from_shard(shard).end
    }

    #[inline]
    pub fn ends_after_prefix(self, hash_prefix: u32) -> bool {
        u64::from(hash_prefix) < self.end
    }

    #[inline]
    fn from_shard(shard: Shard) -> Self {
        let width = PREFIX_COUNT >> shard.depth;
        Self {
            start: u64::from(shard.prefix) * width,
            end: (u64::from(shard.prefix) + 1) * width,
            page: None,
        }
    }
}
