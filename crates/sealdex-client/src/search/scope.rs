//! The range of hashes that a search covers. A page without a count starts with one shard, and
//! widens its scope only while it is not full.

use sealdex_protocol::Shard;

use super::cursor::SortOrder;
use super::request::PreparedSearch;
use crate::snapshot::{CatalogView, get_hash_prefix};

/// A scope grows by this factor, and a cluster with fewer shards is always searched whole.
const GROWTH_FACTOR: u64 = 8;
const PREFIX_COUNT: u64 = 1 << u32::BITS;

/// A range of 32-bit hash prefixes.
#[derive(Clone, Copy)]
pub(super) struct Scope {
    start: u64,
    end: u64,
}

impl Scope {
    pub const ALL: Self = Self { start: 0, end: PREFIX_COUNT };

    /// Returns the first scope of `search`.
    pub fn new(search: &PreparedSearch, catalog: &CatalogView) -> Self {
        let shard_width = PREFIX_COUNT >> catalog.leaf_depth;
        match search.page {
            Some(page)
                if page.skip_count
                    && page.order == SortOrder::Hash
                    && (1..usize::MAX).contains(&page.limit)
                    && shard_width * GROWTH_FACTOR <= PREFIX_COUNT
                    && !search.is_traced =>
            {
                let cursor = page.after.map_or(0, |after| get_hash_prefix(after.hash).into());
                let start = cursor - cursor % shard_width;
                Self { start, end: start + shard_width }
            }
            _ => Self::ALL,
        }
    }

    /// Returns the next scope of a page of `limit` IDs, which found only `match_count` in this one.
    pub fn widen(self, match_count: u64, limit: usize) -> Option<Self> {
        let end = match match_count * GROWTH_FACTOR > limit as u64 {
            true => self.start + (self.end - self.start) * GROWTH_FACTOR,
            false => PREFIX_COUNT,
        };
        (self.end < PREFIX_COUNT).then_some(Self { end: end.min(PREFIX_COUNT), ..self })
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
        Self { start: u64::from(shard.prefix) * width, end: (u64::from(shard.prefix) + 1) * width }
    }
}
