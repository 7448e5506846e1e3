//! Encodes an object and stores its fragments.
//!
//! With `N` servers, the largest minority is `f = (N - 1) / 2`, rounded down. An object is split
//! into `k` data fragments, and each further server gets a parity fragment. Any `k` fragments
//! restore it. It is **durable** when `k + f` servers have fsynced a fragment, and the log refuses
//! to reference an object that is not. During a membership change this must hold for the old set
//! and for the new set.
//!
//! A writer that can reach `live` servers uses `k = max(1, (live - f) * 2 / 3)`. A small object has
//! only as many data fragments as it has disk blocks, but at least 2, so that a read needs few
//! calls.
//!
//! | Servers | Up | `k` | Fsyncs awaited | Bytes stored per byte |
//! |---|---|---|---|---|
//! | 3 | 3 | 1 | 2 | 3 |
//! | 5 | 5 | 2 | 4 | 2.5 |
//! | 5 | 3 | 1 | 3 | 3 |
//! | 9 | 9 | 3 | 7 | 3 |
//! | 40 | 40 | 14 | 33 | 2.9 |
//! | 40 | 30 | 7 | 26 | 4.3 |
//! | 40 | 21 | 1 | 20 | 21 |
//!
//! **Writes.** A durable write waits for the remaining servers for 10 ms plus half its duration. If
//! too many servers refuse, or are silent for 0.5 s (longer for large objects and under load), the
//! writer encodes the object again for those that answered. It then leaves the others out until
//! they answer a probe. Each encoding has its own random **generation**, so no fragment is ever
//! overwritten.
//!
//! **Reads.** Data fragments are contiguous parts of the object, so a small range comes from one
//! server. If that server fails, or is silent for 100 ms (longer for large ranges), the reader
//! fetches the same range from `k` others and decodes it. If the result fails authentication, the
//! reader fetches all fragments and decodes sets that agree with each other until one is authentic.
//! It then quarantines the holders of wrong fragments and removes them from the layout.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::limits::MAX_OBJECT_BYTES;
use sealdex_protocol::membership::{Member, MemberState, Membership};
use sealdex_protocol::storage_message::{DiskReserve, FileKey, NewFile, StorageRequest};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_transport::{Connections, Lane};
use tokio::time::{Instant, timeout_at};

use super::{
    Failures, StorageError, call_storage_on, erasure, estimate_transfer_time, health, run_coding,
};

/// The least time for which a durable write waits for its remaining fragments.
const STRAGGLER_GRACE: Duration = Duration::from_millis(10);
/// The least time without a response after which an attempt gives up on a minority of servers.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);

/// The file of a fragment of this size fits in a disk block of 4 KiB.
const BLOCK_FRAGMENT_BYTES: u64 = 4032;
/// One data fragment would mean a full copy for every server.
const MIN_LIMITED_DATA_COUNT: u64 = 2;

/// Stores `data` so that it survives the loss of any minority of the servers in `membership`.
///
/// Every attempt uses a new random generation, so the call may be repeated for the same `object`.
pub async fn write_object(
    connections: &Connections,
    membership: &Membership,
    session: SessionId,
    object: ObjectId,
    data: Bytes,
) -> Result<ObjectLayout, StorageError> {
    let write = ObjectWrite { session, object, data, reserve: DiskReserve::Upload };
    write.write_durably(connections, membership, 1).await
}

/// Like [`write_object`], for an object that is durable already. It fails rather than use the space
/// that servers reserve for other writes, or fewer than `min_data_count` data fragments.
pub async fn rewrite_object(
    connections: &Connections,
    membership: &Membership,
    session: SessionId,
    object: ObjectId,
    data: Bytes,
    min_data_count: usize,
) -> Result<ObjectLayout, StorageError> {
    let write = ObjectWrite { session, object, data, reserve: DiskReserve::Redistribution };
    write.write_durably(connections, membership, min_data_count).await
}

/// The bytes of an object, and the session that stores them.
pub struct ObjectWrite {
    pub session: SessionId,
    pub object: ObjectId,
    pub data: Bytes,
    /// Servers grant [`DiskReserve::Compaction`] only if the task of `session` has it.
    pub reserve: DiskReserve,
}

impl ObjectWrite {
    /// See [`write_object`]. Fails rather than use fewer than `min_data_count` data fragments.
    pub async fn write_durably(
        self,
        connections: &Connections,
        membership: &Membership,
        min_data_count: usize,
    ) -> Result<ObjectLayout, StorageError> {
        self.write_on_lane(connections, membership, min_data_count, Lane::Bulk).await
    }

    /// Like [`Self::write_durably`], with `large_lane` for large fragments.
    pub async fn write_on_lane(
        self,
        connections: &Connections,
        membership: &Membership,
        min_data_count: usize,
        large_lane: Lane,
    ) -> Result<ObjectLayout, StorageError> {
        let Self { session, object, data, reserve } = self;
        let writer =
            ObjectWriter { connections, membership, session, object, data, reserve, large_lane };
        writer.write_durably(min_data_count).await
    }
}

/// Returns the number of data fragments for an object stored on `servers`, or `None` if they are
/// too few to make it durable. A third of the servers beyond a minority may then fail the write.
pub fn get_data_fragment_count(membership: &Membership, servers: &[&Member]) -> Option<usize> {
    let count_surplus = |in_set: fn(MemberState) -> bool| {
        let count = servers.iter().filter(|member| in_set(member.state)).count();
        count.saturating_sub(membership.get_minority_size(in_set))
    };
    let surplus = count_surplus(MemberState::is_current).min(count_surplus(MemberState::is_target));
    (surplus > 0).then_some((surplus * 2 / 3).max(1))
}

/// Returns the number of data fragments of an object of `length` bytes, if a large one has
/// `data_count`. Smaller fragments would save no disk block, and each costs a read one call.
pub(crate) fn limit_data_count(data_count: usize, length: u64) -> usize {
    data_count.min(length.div_ceil(BLOCK_FRAGMENT_BYTES).max(MIN_LIMITED_DATA_COUNT) as usize)
}

struct ObjectWriter<'a> {
    connections: &'a Connections,
    membership: &'a Membership,
    session: SessionId,
    object: ObjectId,
    data: Bytes,
    reserve: DiskReserve,
    large_lane: Lane,
}

impl ObjectWriter<'_> {
    /// Repeats the write on the servers that stored the previous attempt. Once those are too few,
    /// a last attempt sends a copy to every server, whatever the hints say about it.
    async fn write_durably(&self, min_data_count: usize) -> Result<ObjectLayout, StorageError> {
        if self.data.len() > MAX_OBJECT_BYTES {
            let length = self.data.len();
            return Err(StorageError::ObjectTooLarge { length, limit: MAX_OBJECT_BYTES });
        }
        let mut voters: Vec<&Member> = self.membership.members.iter().collect();
        voters.retain(|member| member.state != MemberState::Learner);
        // Reads go to the data fragments, which come first. The state stores a rotation compactly.
        voters.sort_by_key(|member| member.id);
        let first_index = rand::random_range(0..voters.len().max(1));
        voters.rotate_left(first_index);
        voters.sort_by_key(|member| !member.state.is_target());
        let mut servers = voters.clone();
        // Full copies for a few servers would take more space than a compaction frees.
        let uses_full_servers = self.reserve == DiskReserve::Compaction;
        servers.retain(|member| {
            health::is_writable(self.connections, member)
                || (uses_full_servers && !member.is_down && health::is_full(&member.address))
        });
        let mut cause = Failures::default();
        loop {
            let (data_count, is_last) = match get_data_fragment_count(self.membership, &servers) {
                Some(data_count) => (limit_data_count(data_count, self.data.len() as u64), false),
                None => (1, true),
            };
            if data_count < min_data_count {
                break;
            }
            let targets = if is_last { &voters } else { &servers };
            let layout = self.write_generation(targets, data_count, is_last, &mut cause).await?;
            if self.membership.is_durable(&layout) {
                return Ok(layout);
            }
            if is_last {
                break;
            }
            for member in
                servers.extract_if(.., |member| !layout.holders.contains(&Some(member.id)))
            {
                health::record_write_failure(&member.address);
            }
        }
        Err(StorageError::ObjectNotStored { object: self.object, cause })
    }

    /// Sends one fragment to each of `servers`. The returned layout may not be durable.
    async fn write_generation(
        &self,
        servers: &[&Member],
        data_count: usize,
        is_last: bool,
        failures: &mut Failures,
    ) -> Result<ObjectLayout, StorageError> {
        let (data, total_count) = (self.data.clone(), servers.len());
        let mut layout = ObjectLayout {
            length: data.len() as u64,
            generation: rand::random(),
            data_fragments: data_count as u16,
            holders: vec![None; total_count],
        };
        let encode = move || erasure::encode_fragments(&data, data_count, total_count);
        let fragments = run_coding(layout.length, encode).await?;
        let length = erasure::get_fragment_length(layout.length, data_count);
        let key = FileKey::for_fragment(self.object, layout.generation);
        let Self { connections, session, .. } = *self;
        let is_repair = self.reserve == DiskReserve::Redistribution;
        let mut calls = FuturesUnordered::new();
        for (index, data) in fragments.into_iter().enumerate() {
            let Member { id, address, .. } = servers[index];
            let file = NewFile { key, length, session, server: *id, is_repair };
            let request = StorageRequest::WriteFragment { file, data };
            let call = call_storage_on(connections, address, request, length, self.large_lane);
            calls.push(async move { (index, call.await) });
        }

        let start = Instant::now();
        let stall_timeout = STALL_TIMEOUT + estimate_transfer_time(length);
        let minority_size = self.membership.members.len() / 2;
        let (mut deadline, mut is_durable) = (None, false);
        loop {
            let response = match deadline {
                Some(deadline) => timeout_at(deadline, calls.next()).await.unwrap_or(None),
                None => calls.next().await,
            };
            match response {
                None => return Ok(layout),
                Some((index, Ok(_))) => layout.holders[index] = Some(servers[index].id),
                Some((index, Err(error))) => {
                    failures.record_error(&servers[index].address, &error);
                    health::record_write_error(&servers[index].address, &error);
                }
            }
            if is_durable || calls.len() > minority_size {
                continue;
            }
            // Both deadlines grow with the time that the other servers took, and thus with load.
            is_durable = self.membership.is_durable(&layout);
            if is_durable {
                deadline = Some(Instant::now() + STRAGGLER_GRACE + start.elapsed() / 2);
            } else if !is_last {
                deadline = Some(Instant::now() + stall_timeout + start.elapsed() * 2);
            }
        }
    }
}
