//! The state of a search between its rounds.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use sealdex_segment::format::blocks::prefetch_value;
use sealdex_segment::format::loops::compact_values;
use smallvec::SmallVec;

use super::query::Terms;

/// The processor overlaps the loads for further ordinals by itself.
const MAX_PREFETCHED_ORDINALS: usize = 32;

/// A selective search has few candidates in each segment, and they need no allocation.
pub(super) type Ordinals = SmallVec<[u32; 7]>;

/// The documents that may match a query, and the x-terms that are still to be tested.
#[derive(Clone, Default)]
pub struct Candidates {
    pub(super) ordinals: Ordinals,
    pub(super) x_terms: Terms,
}

impl Candidates {
    /// Returns the distinct ordinals of the candidates, in no particular order.
    pub fn ordinals(&self) -> &[u32] {
        &self.ordinals
    }

    /// Returns whether every candidate is known to match.
    pub fn is_exact(&self) -> bool {
        self.x_terms.is_empty() || self.ordinals.is_empty()
    }

    /// Returns whether alternatives or exclusions remain, which need
    /// [`SegmentReader::begin_filter`] before [`SegmentReader::begin_probe`]. It is never true for
    /// a plain conjunction.
    ///
    /// [`SegmentReader::begin_filter`]: super::SegmentReader::begin_filter
    /// [`SegmentReader::begin_probe`]: super::SegmentReader::begin_probe
    pub fn needs_filter(&self) -> bool {
        !self.is_exact() && self.x_terms.iter().any(|term| term.is_excluded || term.is_alternative)
    }

    /// Returns the lookups of each candidate in the next round: one for each x-term in a filter,
    /// and otherwise one probe or one ID.
    pub fn count_lookups_per_candidate(&self) -> usize {
        if self.needs_filter() { self.x_terms.len() } else { 1 }
    }

    /// Starts loading what [`Self::remove_hidden`] reads into the CPU cache.
    #[inline]
    pub fn prefetch_hidden(&self, hidden: &FixedBitSet) {
        let words = self
            .list_prefetched()
            .filter_map(|ordinal| hidden.as_slice().get(ordinal / usize::BITS as usize));
        words.for_each(prefetch_value);
    }

    /// Drops the ordinals that are set in `hidden`, which may be shorter than the document count.
    #[inline]
    pub fn remove_hidden(&mut self, hidden: &FixedBitSet) {
        // Many segments have no deletions. Testing for that reads at most one word for each candidate.
        if hidden.as_slice().len() > self.ordinals.len() || !hidden.is_clear() {
            retain_ordinals(&mut self.ordinals, |ordinal| !hidden.contains(ordinal as usize));
        }
    }

    /// Returns the ordinals whose loads are worth a prefetch.
    #[inline]
    pub(super) fn list_prefetched(&self) -> impl Iterator<Item = usize> {
        self.ordinals.iter().take(MAX_PREFETCHED_ORDINALS).map(|&ordinal| ordinal as usize)
    }

    /// Removes up to `count` candidates and returns them.
    pub fn split_off(&mut self, count: usize) -> Self {
        let start = self.ordinals.len().saturating_sub(count);
        let ordinals = Ordinals::from_slice(&self.ordinals[start..]);
        self.ordinals.truncate(start);
        Self { ordinals, x_terms: self.x_terms.clone() }
    }

    /// Adds `matches`, which must be disjoint from these candidates.
    ///
    /// # Panics
    /// Unless both are exact.
    pub fn append_matches(&mut self, matches: &Self) {
        assert!(self.is_exact() && matches.is_exact(), "only exact candidates can be joined");
        self.x_terms.clear();
        self.ordinals.extend_from_slice(&matches.ordinals);
    }
}

/// Like `Vec::retain`, but branches on `is_kept` only until it is first false. It tests that
/// ordinal twice.
#[inline]
pub(super) fn retain_ordinals(ordinals: &mut Ordinals, mut is_kept: impl FnMut(u32) -> bool) {
    if let Some(start) = ordinals.iter().position(|&ordinal| !is_kept(ordinal)) {
        let kept_count = start + compact_values(&mut ordinals[start..], is_kept);
        ordinals.truncate(kept_count);
    }
}

/// Returns those of `ordinals` that are in `window`, in order. It is fastest if they are few.
pub fn select_window(ordinals: &[u32], window: &Range<u32>) -> Vec<u32> {
    const CHUNK_LENGTH: usize = 32;
    let (start, width) = (window.start, window.end.saturating_sub(window.start));
    let is_inside = |ordinal: u32| ordinal.wrapping_sub(start) < width;
    let (mut selected, (chunks, rest)) = (Vec::new(), ordinals.as_chunks::<CHUNK_LENGTH>());
    for mut chunk in chunks.iter().copied() {
        // Without an early exit, this test is vectorized.
        if chunk.iter().fold(false, |found, &ordinal| found | is_inside(ordinal)) {
            let count = compact_values(&mut chunk, is_inside);
            selected.extend_from_slice(&chunk[..count]);
        }
    }
    selected.extend(rest.iter().filter(|&&ordinal| is_inside(ordinal)));
    selected
}
