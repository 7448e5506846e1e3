//! Which packs to rewrite: pure functions of the pack table.

use std::ops::Range;

use itertools::Itertools;
use sealdex_protocol::SessionId;
use sealdex_protocol::limits::OBJECT_BYTES;
use sealdex_protocol::pack::{Address, Pack};

use super::directory::MAX_RANGE_BYTES;

/// A pack of this size is never copied just to have fewer objects.
const MIN_LARGE_BYTES: u64 = OBJECT_BYTES as u64 / 8;
const MAX_INPUT_COUNT: usize = 1024;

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

/// Whether one of the ascending `sessions` has addresses from `start` to `end`.
fn spans_session(sessions: &[SessionId], start: Address, end: Address) -> bool {
    let index = sessions.partition_point(|&session| session < start.session);
    sessions.get(index).is_some_and(|&session| session <= end.session)
}

/// Returns the intervals of small packs that are due to be concatenated: those that fill a pack, and
/// those that no further small pack can join. `open_sessions` ascend.
pub(crate) fn plan_packing<'a>(
    packs: impl Iterator<Item = &'a Pack>,
    open_sessions: &[SessionId],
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
            || spans_session(open_sessions, pack.interval.start, next.interval.end)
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
