//! Copies the segments that this server should hold, and drops those that it should not.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use rand::seq::SliceRandom;
use sealdex_protocol::catalog::{Run, SegmentLayout};
use sealdex_protocol::command::{Command, RepairCommand, Task};
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{
    CHUNKS_IN_FLIGHT, ChunkSource, DiskReserve, FileKey, NewFile,
};
use sealdex_protocol::{SegmentId, SessionId};
use sealdex_storage::repair_plan::{ReplicaAction, plan_replica};
use sealdex_storage::{ReplicaReader, read_in_parts};
use tokio::time::{Instant, sleep, sleep_until};

use super::repair_session::run_in_session;
use super::scrub::is_damage;
use super::{Storage, segment_file};

const PLANNING_INTERVAL: Duration = Duration::from_millis(500);
/// The rate at which one server copies segments.
const COPY_BYTES_PER_SECOND: f64 = 100e6;
/// The least time for which a replica is down before it is substituted.
const SUBSTITUTION_DELAY: Duration = Duration::from_secs(3);
/// The least time that each fallback server leaves to the servers ranked before it.
const FALLBACK_DELAY: Duration = Duration::from_secs(20);
/// Searches wait for rebuilds, so a copy leaves the links to them for this multiple of its duration.
const REBUILD_DELAY_FACTOR: u32 = 8;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A segment that this server should copy.
#[derive(Clone, Copy)]
struct PendingCopy {
    needed_since: Instant,
    next_attempt: Instant,
}

impl Storage {
    pub(super) async fn run_segment_repair(self: &Arc<Self>) {
        let mut pending = HashMap::new();
        loop {
            let Some((run, sources)) = self.plan_segment_repair(&mut pending).await else {
                sleep(PLANNING_INTERVAL).await;
                continue;
            };
            let segment = run.segment.id;
            match self.add_replica(&run.segment, &sources).await {
                Ok(()) => tracing::debug!(%segment, "copied a segment"),
                Err(error) => tracing::debug!(%segment, %error, "cannot copy a segment"),
            }
            let next_attempt = Instant::now() + RETRY_DELAY;
            pending.entry(segment).and_modify(|copy| copy.next_attempt = next_attempt);
        }
    }

    /// Drops surplus replicas and updates `pending`. Of the copies that are due, returns the one
    /// with the fewest sources, and their server numbers in random order.
    async fn plan_segment_repair(
        &self,
        pending: &mut HashMap<SegmentId, PendingCopy>,
    ) -> Option<(Arc<Run>, Vec<u16>)> {
        let (membership, catalog, version) = self
            .log
            .read_state(|state| (state.membership.clone(), state.catalog.clone(), state.version));
        let is_rebuilding = self.log.read_state(|state| {
            state.sessions.values().any(|session| matches!(session.task, Task::Rebuild(_)))
        });
        let (server, now) = (self.log.server_id(), Instant::now());
        let previous = std::mem::take(pending);
        let mut due = Vec::new();
        for run in &catalog.runs {
            let segment = run.segment.id;
            let action = match self.requested_replicas.contains_segment(segment) {
                true if run.segment.replicas.contains(&server) => None,
                true if !list_replicas(&membership, &run.segment, false).is_empty() => {
                    Some(ReplicaAction::Copy { fallback_rank: 0 })
                }
                _ => plan_replica(&membership, version, run, server),
            };
            match action {
                Some(ReplicaAction::Copy { fallback_rank }) => {
                    let new_copy = PendingCopy { needed_since: now, next_attempt: now };
                    let copy = *previous.get(&segment).unwrap_or(&new_copy);
                    pending.insert(segment, copy);
                    let mut delay = get_copy_delay(&membership, &run.segment, fallback_rank);
                    if is_rebuilding {
                        delay += get_copy_time(run.segment.length) * REBUILD_DELAY_FACTOR;
                    }
                    if now >= copy.next_attempt.max(copy.needed_since + delay) {
                        due.push((run, list_replicas(&membership, &run.segment, false)));
                    }
                }
                Some(ReplicaAction::Drop { min_remaining }) => {
                    let min_remaining = min_remaining as u8;
                    let command = RepairCommand::DropReplica { segment, server, min_remaining };
                    // After a failure, the next plan decides again.
                    _ = self.log.propose(Command::Repair(command)).await;
                }
                None => tokio::task::yield_now().await,
            }
        }
        let (run, mut sources) =
            due.into_iter().min_by_key(|(run, sources)| (sources.len(), run.segment.length))?;
        sources.shuffle(&mut rand::rng());
        (!sources.is_empty()).then(|| (run.clone(), sources))
    }

    async fn add_replica(
        self: &Arc<Self>,
        layout: &SegmentLayout,
        sources: &[u16],
    ) -> Result<(), ServerError> {
        let SegmentLayout { id: segment, length, .. } = *layout;
        let (key, server) = (FileKey::for_segment(segment), self.log.server_id());
        let reusable_session = self.prepare_local_copy(key).await?;
        if reusable_session.is_none() {
            self.access_files(move |directory| {
                directory.check_space(length, DiskReserve::Redistribution)
            })
            .await?;
        }
        run_in_session(&self.log, |session| async move {
            if let Some(previous) = reusable_session {
                self.access_files(move |directory| {
                    directory.rename_file(key, previous, session)?;
                    directory.sync_names()
                })
                .await?;
            } else {
                let file = NewFile { key, length, session, server, is_repair: true };
                self.copy_segment(file, sources).await?;
            }
            let command = RepairCommand::AddReplica { session, segment, server };
            self.log.propose(Command::Repair(command)).await.map(drop)
        })
        .await
    }

    /// Handles a file of `key` that remains from a dropped replica, a failed copy or an earlier
    /// incarnation. Returns its session if it is intact, and otherwise deletes it.
    async fn prepare_local_copy(
        self: &Arc<Self>,
        key: FileKey,
    ) -> Result<Option<SessionId>, ServerError> {
        let Some(entry) = self.directory.get_entry(key) else { return Ok(None) };
        let session = entry.session;
        if !self.log.read_state(|state| state.is_session_closed(session)) {
            return Err(ServerError::NotReady {
                reason: format!("session {} still owns {key}", session.0),
            });
        }
        if !entry.is_partial {
            match self.verify_file(key).await {
                Err(error) if is_damage(&error) => {}
                result => return result.map(|()| Some(session)),
            }
        }
        self.access_files(move |directory| directory.delete_file(key, session)).await?;
        Ok(None)
    }

    async fn copy_segment(
        self: &Arc<Self>,
        file: NewFile,
        sources: &[u16],
    ) -> Result<(), ServerError> {
        let membership = self.log.read_state(|state| state.membership.clone());
        let sources = sources.iter().filter_map(|&number| membership.get_member_by_number(number));
        let reader = &ReplicaReader::new(&self.connections, sources);
        let start = Instant::now();
        futures::stream::iter(0..file.count_chunks())
            .map(|chunk_index| async move {
                sleep_until(start + get_copy_time(file.get_chunk_range(chunk_index).start)).await;
                let read_part = |range| reader.read_range(file.key, range);
                let data = read_in_parts(
                    self.log.get_pacer(),
                    file.get_chunk_range(chunk_index),
                    read_part,
                )
                .await;
                let data =
                    data.map_err(|cause| ServerError::NotReady { reason: cause.to_string() })?;
                self.write_chunk(file, chunk_index, ChunkSource::Inline(data)).await
            })
            .buffer_unordered(CHUNKS_IN_FLIGHT)
            .try_collect::<()>()
            .await?;
        let budget_bytes = self.memory_budget_bytes;
        self.access_files(move |directory| segment_file::finish(directory, &file, budget_bytes))
            .await
    }
}

/// Returns how long a copy waits. A server that restarts should not cause a large copy, unless only
/// one replica is up.
fn get_copy_delay(
    membership: &Membership,
    layout: &SegmentLayout,
    fallback_rank: usize,
) -> Duration {
    let copy_time = get_copy_time(layout.length);
    let substitution_delay = match list_replicas(membership, layout, false).len() {
        _ if list_replicas(membership, layout, true).is_empty() => Duration::ZERO,
        1 => SUBSTITUTION_DELAY,
        _ => SUBSTITUTION_DELAY + copy_time * 4,
    };
    substitution_delay + (FALLBACK_DELAY + copy_time * 20) * fallback_rank as u32
}

fn get_copy_time(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / COPY_BYTES_PER_SECOND)
}

/// Returns the server numbers of the replicas whose liveness flag equals `is_down`.
fn list_replicas(membership: &Membership, layout: &SegmentLayout, is_down: bool) -> Vec<u16> {
    let members = layout.replicas.iter().filter_map(|&id| membership.get_member(id));
    members.filter(|member| member.is_down == is_down).map(|member| member.id.number).collect()
}
