//! Which packs to rewrite: pure functions of the pack table.

use std::ops::Range;

use itertools::Itertools;
use sealdex_protocol::limits::OBJECT_BYTES;
use sealdex_protocol::pack::{Address, Pack};
use sealdex_protocol::state::PackTable;
use sealdex_protocol::{ObjectId, SessionId};

use super::directory::MAX_RANGE_BYTES;
use super::live_set::LiveSize;

/// A pack of this size is never copied just to have fewer objects.
const MIN_LARGE_BYTES: u64 = OBJECT_BYTES as u64 / 8;
const MAX_INPUT_COUNT: usize = 1024;
/// A pack is sparse when at most this many percent of it are live. A higher value saves space and
/// costs writes: see `journal/decisions/storage/packs.md`.
const MAX_SPARSE_PERCENT: u64 = 45;

/// Which packs a collection rewrites.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CollectionScope {
    /// Those of which enough is dead.
    Sparse,
    /// All that have a dead byte.
    All,
}

/// Packs are concatenated only within a tier, so that packing copies a content at most twice.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Tier {
    Uploaded,
    Rewritten,
    Large,
}

fn get_tier(pack: &Pack) -> Tier {
    match pack {
        Pack { content_bytes: MIN_LARGE_BYTES.., .. } => Tier::Large,
        Pack { has_directory: true, .. } => Tier::Rewritten,
        Pack { has_directory: false, .. } => Tier::Uploaded,
    }
}

/// Adjacent packs that one object can replace.
struct Group {
    interval: Range<Address>,
    input_count: usize,
    /// An upper bound of the size of that object.
    output_bytes: u64,
}

impl Group {
    fn new(pack: &Pack, output_bytes: u64) -> Self {
        Self { interval: pack.interval.clone(), input_count: 1, output_bytes }
    }

    /// Returns whether the group has room for `next`, which it then includes.
    fn try_append(&mut self, next: &Self) -> bool {
        let output_bytes = self.output_bytes + next.output_bytes;
        let has_room = self.input_count < MAX_INPUT_COUNT
            && output_bytes + MAX_RANGE_BYTES <= OBJECT_BYTES as u64;
        if has_room {
            (self.interval.end, self.output_bytes) = (next.interval.end, output_bytes);
            self.input_count += 1;
        }
        has_room
    }
}

/// Whether one of the ascending `boundaries` lies from `start` to `end`.
fn spans_boundary(boundaries: &[SessionId], start: Address, end: Address) -> bool {
    let index = boundaries.partition_point(|&session| session < start.session);
    boundaries.get(index).is_some_and(|&session| session <= end.session)
}

/// Returns the intervals of small packs that are due to be concatenated: those that fill a pack, and
/// those that no further small pack can join. `boundaries` ascend.
pub(crate) fn plan_packing<'a>(
    packs: impl Iterator<Item = &'a Pack>,
    boundaries: &[SessionId],
) -> Vec<Range<Address>> {
    let create_group = |pack: &Pack| {
        // A range has at least 256 bytes.
        let range_count = if pack.has_directory { pack.content_bytes / 256 } else { 1 };
        Group::new(pack, pack.content_bytes + range_count * MAX_RANGE_BYTES)
    };
    let (mut plans, mut current) = (Vec::new(), None);
    for (pack, next) in packs.tuple_windows() {
        let (tier, next_tier) = (get_tier(pack), get_tier(next));
        let mut group = current.take().unwrap_or_else(|| create_group(pack));
        if tier == Tier::Large
            || next_tier < tier
            || spans_boundary(boundaries, pack.interval.start, next.interval.end)
        {
            continue;
        }
        if next_tier == tier && group.try_append(&create_group(next)) {
            current = Some(group);
        } else if group.input_count > 1 {
            plans.push(group.interval);
        }
    }
    plans
}

/// Returns the objects of the small packs that packing will replace: those that are due, and those
/// that the packs of one of the ascending `upload_sessions` will join.
pub(crate) fn list_transient_packs(
    packs: &PackTable,
    boundaries: &[SessionId],
    upload_sessions: &[SessionId],
) -> Vec<ObjectId> {
    let mut intervals = plan_packing(packs.iter_packs(), boundaries);
    let large = packs.iter_packs().filter(|pack| get_tier(pack) == Tier::Large);
    let bounds = large.flat_map(|pack| [pack.interval.start, pack.interval.end]);
    let gaps = [Address::MIN].into_iter().chain(bounds).chain([Address::MAX]).tuples();
    let growing = gaps.filter(|&(start, end)| spans_boundary(upload_sessions, start, end));
    intervals.extend(growing.map(|(start, end)| start..end));
    let transient = intervals.into_iter().flat_map(|interval| packs.iter_overlapping(interval));
    transient.map(|pack| pack.object).collect()
}

/// Returns the intervals to rewrite with the dead bytes of each, and the dead bytes of the other
/// `packs`. A pack without a size is skipped. `boundaries` ascend.
pub(crate) fn plan_collection<'a>(
    packs: impl Iterator<Item = (&'a Pack, Option<LiveSize>)>,
    boundaries: &[SessionId],
    scope: CollectionScope,
) -> (Vec<(Range<Address>, u64)>, u64) {
    let (mut groups, mut remaining_dead_bytes) = (Vec::<(Group, u64)>::new(), 0);
    let mut follows_group = false;
    for (pack, live) in packs {
        let is_adjacent = std::mem::take(&mut follows_group);
        let Some(LiveSize { byte_count, range_count, dead_bytes }) = live else { continue };
        let is_sparse = 100 * byte_count <= MAX_SPARSE_PERCENT * (byte_count + dead_bytes);
        if dead_bytes == 0 || (scope == CollectionScope::Sparse && !is_sparse) {
            remaining_dead_bytes += dead_bytes;
            continue;
        }
        let next = Group::new(pack, byte_count + range_count * MAX_RANGE_BYTES);
        if let Some((last, last_dead_bytes)) = groups.last_mut().filter(|_| is_adjacent)
            && !spans_boundary(boundaries, last.interval.end, pack.interval.start)
            && last.try_append(&next)
        {
            *last_dead_bytes += dead_bytes;
        } else {
            groups.push((next, dead_bytes));
        }
        follows_group = true;
    }
    let plans = groups.into_iter().map(|(group, dead_bytes)| (group.interval, dead_bytes));
    (plans.collect(), remaining_dead_bytes)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const FILE_BYTES: u64 = 300 << 10;
    const FILE_COUNT: usize = 20_000;

    /// Each file has its own session.
    #[derive(Default)]
    struct Model {
        /// With the files that each holds.
        packs: Vec<(Pack, Vec<usize>)>,
        is_live: Vec<bool>,
        written_count: usize,
    }

    impl Model {
        fn create_pack(
            &mut self,
            interval: Range<Address>,
            files: Vec<usize>,
        ) -> (Pack, Vec<usize>) {
            self.written_count += files.len();
            let content_bytes = FILE_BYTES * files.len() as u64;
            assert!(content_bytes <= OBJECT_BYTES as u64);
            let has_directory = interval.start.session != interval.end.session;
            (Pack { object: ObjectId([0; 16]), interval, content_bytes, has_directory }, files)
        }

        fn put_file(&mut self) -> usize {
            let file = self.is_live.len();
            let start = Address::from_session(SessionId(file as u64));
            let pack = self.create_pack(start..start.add_bytes(FILE_BYTES), vec![file]);
            self.packs.push(pack);
            self.is_live.push(true);
            file
        }

        fn rewrite_interval(&mut self, interval: Range<Address>, drops_dead_files: bool) {
            let [start, end] = [interval.start, interval.end]
                .map(|bound| self.packs.partition_point(|(pack, _)| pack.interval.end <= bound));
            let mut files = Vec::from_iter(self.packs.drain(start..end).flat_map(|(_, all)| all));
            files.retain(|&file| !drops_dead_files || self.is_live[file]);
            if !files.is_empty() {
                let pack = self.create_pack(interval, files);
                self.packs.insert(start, pack);
            }
        }

        fn pack_and_collect(&mut self) {
            for interval in plan_packing(self.packs.iter().map(|(pack, _)| pack), &[]) {
                self.rewrite_interval(interval, false);
            }
            let sizes = self.packs.iter().map(|(pack, files)| {
                let range_count = files.iter().filter(|&&file| self.is_live[file]).count() as u64;
                let byte_count = range_count * FILE_BYTES;
                let dead_bytes = pack.content_bytes - byte_count;
                (pack, Some(LiveSize { byte_count, range_count, dead_bytes }))
            });
            for (interval, _) in plan_collection(sizes, &[], CollectionScope::Sparse).0 {
                self.rewrite_interval(interval, true);
            }
        }
    }

    #[test]
    fn uniform_deletes_write_a_content_at_most_three_times_and_space_levels_off() {
        let (rng, mut model) = (&mut StdRng::seed_from_u64(1), Model::default());
        let mut live = Vec::from_iter((0..FILE_COUNT).map(|_| model.put_file()));
        // In an hour, 400 deletes a second replace 3% of 50 million files.
        let mut replace_files = |model: &mut Model| {
            for _ in 0..200 {
                for _ in 0..FILE_COUNT * 3 / 100 {
                    let new = model.put_file();
                    let old = std::mem::replace(&mut live[rng.random_range(0..FILE_COUNT)], new);
                    model.is_live[old] = false;
                }
                model.pack_and_collect();
            }
            (model.is_live.len(), model.written_count)
        };
        let (earlier_puts, earlier_writes) = replace_files(&mut model);
        let (puts, writes) = replace_files(&mut model);
        let amplification = (writes - earlier_writes) as f64 / (puts - earlier_puts) as f64;
        let stored_count: usize = model.packs.iter().map(|(_, files)| files.len()).sum();
        let sizes = (amplification, stored_count as f64 / FILE_COUNT as f64, model.packs.len());
        println!("writes, space and packs: {sizes:?}");
        assert!(sizes.0 <= 3.0 && sizes.1 <= 1.6 && sizes.2 <= FILE_COUNT / 25, "{sizes:?}");
    }
}
