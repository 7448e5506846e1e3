//! Pages in the order of the IDs' keyed hashes, which no merge changes.

use std::ops::Range;

use sealdex_scheme::keys::{DocumentHash, Keys, Purpose};
use sealdex_scheme::segment::{FENCE_INTERVAL, select_window};

use super::IdBatch;
use super::hash_order::{LazyHash, RunIds, sort_by_hash};
use crate::{Error, Result};

#[derive(Clone, Copy)]
pub(super) struct Page {
    pub limit: usize,
    /// The hash of the last ID of the previous page.
    after: Option<DocumentHash>,
}

/// A segment's fences, and the ordinals in it that are known to match.
pub(super) struct KnownMatches<'a> {
    pub fences: &'a [u64],
    pub ordinals: &'a [u32],
}

impl Page {
    pub fn parse(keys: &Keys, limit: Option<usize>, cursor: Option<&str>) -> Result<Option<Self>> {
        let parse_cursor = |cursor: &str| {
            let hash = cursor.get(..32).and_then(|digits| u128::from_str_radix(digits, 16).ok());
            let hash = hash.map(DocumentHash).filter(|&hash| format_cursor(keys, hash) == cursor);
            hash.ok_or_else(|| Error::from_input("cursor", "was not issued by this cluster"))
        };
        let after = cursor.map(parse_cursor).transpose()?;
        let is_paged = limit.is_some() || after.is_some();
        Ok(is_paged.then(|| Self { limit: limit.unwrap_or(usize::MAX), after }))
    }

    /// Returns for each segment a range of ordinals. Together they contain the page, and the first
    /// match after it if there is one.
    pub fn choose_windows(&self, segments: &[KnownMatches]) -> Vec<Range<u32>> {
        if self.limit == 0 {
            return vec![0..0; segments.len()];
        }
        let lower = self.after.map(|hash| (hash.0 >> 64) as u64);
        let upper = self.find_upper_bound(lower, segments);
        let windows = segments.iter().map(|KnownMatches { fences, .. }| {
            let first_block =
                fences.partition_point(|&fence| Some(fence) < lower).saturating_sub(1);
            let end_block = fences.partition_point(|&fence| fence <= upper);
            get_ordinals(first_block..end_block)
        });
        windows.collect()
    }

    /// Returns a hash prefix such that more than `limit` known matches are above `lower` and not
    /// above it.
    fn find_upper_bound(&self, lower: Option<u64>, segments: &[KnownMatches]) -> u64 {
        let known_count: usize = segments.iter().map(|segment| segment.ordinals.len()).sum();
        if known_count <= self.limit {
            return u64::MAX;
        }
        // Hashes are uniform, so the first guess nearly always has enough matches.
        let mut width = (u64::MAX / known_count as u64).saturating_mul(2 * self.limit as u64 + 512);
        while let Some(guess) = lower.unwrap_or(0).checked_add(width).filter(|&sum| sum < u64::MAX)
        {
            let mut bounds = Vec::new();
            for KnownMatches { fences, ordinals } in segments {
                // The blocks from one fence to the next that are entirely inside the guess.
                let first_block = fences.partition_point(|&fence| Some(fence) <= lower);
                let end_block = fences.partition_point(|&fence| fence <= guess).saturating_sub(1);
                let inside = select_window(ordinals, &get_ordinals(first_block..end_block));
                bounds.extend(
                    inside.iter().map(|ordinal| fences[(ordinal / FENCE_INTERVAL) as usize + 1]),
                );
            }
            if bounds.len() > self.limit {
                return *bounds.select_nth_unstable(self.limit).1;
            }
            width = width.saturating_mul(4);
        }
        u64::MAX
    }

    /// Selects the page from the IDs of `runs`, and returns it with the cursor of the next page.
    pub fn select_ids(&self, keys: &Keys, runs: &[RunIds]) -> Result<(IdBatch, Option<String>)> {
        let entries = Vec::from_iter(runs.iter().map(|ids| LazyHash::wrap_ids(keys, ids)));
        let sorted = sort_by_hash(&entries);
        let remaining =
            &sorted[sorted.partition_point(|entry| Some(entry.get_hash()) <= self.after)..];
        let page = &remaining[..self.limit.min(remaining.len())];
        let last = page.last().filter(|_| remaining.len() > page.len());
        let cursor = last.map(|entry| format_cursor(keys, entry.get_hash()));
        Ok((IdBatch::from_ids(page.iter().map(|entry| entry.id))?, cursor))
    }
}

fn get_ordinals(blocks: Range<usize>) -> Range<u32> {
    blocks.start as u32 * FENCE_INTERVAL..blocks.end as u32 * FENCE_INTERVAL
}

/// Formats `hash` with a check value, so that a mistyped or foreign cursor is an error.
fn format_cursor(keys: &Keys, hash: DocumentHash) -> String {
    let check = keys.derive_key(Purpose::Cursor, &hash.0.to_be_bytes());
    format!("{:032x}{}", hash.0, hex::encode(&check.as_bytes()[..8]))
}
