//! The addresses that a collection must keep. No I/O.

use std::ops::Range;

use sealdex_protocol::SessionId;
use sealdex_protocol::pack::{Address, Pack};

use super::directory::count_bytes;
use super::sizes::PackSizes;

/// Collects the addresses of records in bounded memory: it ignores those outside a window, whose
/// end it lowers whenever there are too many.
pub(crate) struct LiveSetBuilder {
    window: Range<Address>,
    ranges: Vec<Range<Address>>,
    max_range_count: usize,
}

impl LiveSetBuilder {
    pub fn new(start: Address, max_range_count: usize) -> Self {
        Self { window: start..Address::MAX, ranges: Vec::new(), max_range_count }
    }

    pub fn add_ranges(&mut self, ranges: impl IntoIterator<Item = Range<Address>>) {
        for range in ranges {
            if self.window.start < range.end && range.start < self.window.end {
                self.ranges.push(range);
            }
            if self.ranges.len() >= self.max_range_count {
                join_ranges(&mut self.ranges);
                let kept_count = self.max_range_count / 2;
                if let Some(first_ignored) = self.ranges.get(kept_count) {
                    self.window.end = first_ignored.start;
                    self.ranges.truncate(kept_count);
                }
            }
        }
    }

    /// All records of the state at `index` must have been added. `open_sessions` are its sessions
    /// that can upload contents.
    pub fn finish(&mut self, index: u64, open_sessions: &[SessionId]) -> LiveSet {
        let (window, mut ranges) = (self.window.clone(), std::mem::take(&mut self.ranges));
        let get_next = |session: u64| Address::from_session(SessionId(session + 1));
        let mut unknown = vec![Address::MIN..window.start, window.end..Address::MAX];
        unknown.push(get_next(index)..Address::MAX);
        unknown.extend(open_sessions.iter().map(|&id| Address::from_session(id)..get_next(id.0)));
        unknown.retain(|range| !range.is_empty());
        join_ranges(&mut unknown);
        ranges.extend(unknown.iter().cloned());
        join_ranges(&mut ranges);
        LiveSet { index, window_end: window.end, kept: ranges, unknown, pack_sizes: <_>::default() }
    }
}

/// Every address that a record can have at `index` or later. An address outside it stays dead.
pub(crate) struct LiveSet {
    pub index: u64,
    /// A further set has to decide the addresses from this one on.
    pub window_end: Address,
    /// Ascending and disjoint.
    kept: Vec<Range<Address>>,
    /// The part of `kept` that is there only because this set cannot decide it.
    unknown: Vec<Range<Address>>,
    /// The padding of a pack without an entry counts as dead.
    pub pack_sizes: PackSizes,
}

/// The live part of a pack.
#[derive(Clone, Copy)]
pub(crate) struct LiveSize {
    pub byte_count: u64,
    pub range_count: u64,
    /// The bytes of the other part.
    pub dead_bytes: u64,
}

impl LiveSet {
    /// Iterates over the parts of `interval` that must be kept.
    pub fn iter_kept(&self, interval: &Range<Address>) -> impl Iterator<Item = Range<Address>> {
        intersect_ranges(&self.kept, interval.clone())
    }

    /// Returns `None` if this set cannot decide all addresses of `pack`.
    pub fn measure_pack(&self, pack: &Pack) -> Option<LiveSize> {
        if intersect_ranges(&self.unknown, pack.interval.clone()).next().is_some() {
            return None;
        }
        let (mut byte_count, mut range_count) = (0, 0);
        for range in self.iter_kept(&pack.interval) {
            byte_count += count_bytes(&range);
            range_count += 1;
        }
        let stored_bytes = self.pack_sizes.get(&pack.object).unwrap_or(&pack.content_bytes);
        let dead_bytes = stored_bytes.saturating_sub(byte_count);
        Some(LiveSize { byte_count, range_count, dead_bytes })
    }
}

/// Sorts `ranges`, and joins those that overlap or are adjacent.
fn join_ranges(ranges: &mut Vec<Range<Address>>) {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let is_joined = next.start <= last.end;
        if is_joined {
            last.end = last.end.max(next.end);
        }
        is_joined
    });
}

fn intersect_ranges(
    ranges: &[Range<Address>],
    Range { start, end }: Range<Address>,
) -> impl Iterator<Item = Range<Address>> {
    let later = &ranges[ranges.partition_point(|range| range.end <= start)..];
    let overlapping = later.iter().take_while(move |range| range.start < end);
    overlapping.map(move |range| range.start.max(start)..range.end.min(end))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const INDEX: u64 = 5;
    const OPEN_SESSION: SessionId = SessionId(2);

    #[test]
    fn windows_keep_every_live_address_and_together_drop_every_dead_one() {
        let rng = &mut StdRng::seed_from_u64(1);
        let all = (1..8).flat_map(|session| (0..2).map(move |writer| (SessionId(session), writer)));
        let all = Vec::from_iter(all.flat_map(|(session, writer)| {
            (0..40).map(move |offset| Address { session, writer, offset })
        }));
        for max_range_count in [4, 9, 50, 10_000] {
            let starts = all.iter().filter(|_| rng.random_ratio(1, 5));
            let mut live = Vec::from_iter(starts.map(|start| *start..start.add_bytes(3)));
            live.shuffle(rng);
            let (mut start, mut dropped, mut window_count) = (Address::MIN, BTreeSet::new(), 0);
            while start < Address::MAX {
                let mut builder = LiveSetBuilder::new(start, max_range_count);
                builder.add_ranges(live.iter().cloned());
                let set = builder.finish(INDEX, &[OPEN_SESSION]);
                let is_kept = |at: &Address| set.iter_kept(&(*at..at.add_bytes(1))).count() > 0;
                dropped.extend(all.iter().filter(|address| !is_kept(address)));
                (start, window_count) = (set.window_end, window_count + 1);
            }
            let expected = all.iter().filter(|address| {
                address.session != OPEN_SESSION
                    && address.session.0 <= INDEX
                    && !live.iter().any(|range| range.contains(address))
            });
            assert_eq!(dropped, BTreeSet::from_iter(expected));
            assert_eq!(window_count > 1, max_range_count < 10_000);
        }
    }
}
