//! Uploads a segment to its replicas.
//!
//! The writer sends each chunk of a large segment once, to the replicas in turn, so that it uses
//! all of their connections. The other replicas fetch the chunk from its first recipient.
//!
//! An upload does not wait for its slowest server. It ends soon after the second replica, and repair
//! makes the third. For a while, later uploads leave that server's replica to repair from the start.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::message::ServerError;
use sealdex_protocol::placement::{self, PlacementKey};
use sealdex_protocol::segment_trailer::TRAILER_BYTES;
use sealdex_protocol::storage_message::{
    CHUNK_BYTES, CHUNKS_IN_FLIGHT, ChunkSource, FileKey, NewFile, StorageRequest,
};
use sealdex_protocol::{SegmentId, ServerId, SessionId};
use sealdex_transport::{CallError, Connections, Lane};
use tokio::sync::{OnceCell, SetOnce};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::segment_file::SegmentFile;
use super::segment_placement::rank_servers_by_space;
use super::{Failures, StorageError, call_storage, estimate_transfer_time, health, read_file};

/// The least time after which a substitute is started for an unfinished replica.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How long a replica waits for a chunk from another replica before the writer sends it directly.
const PEER_TIMEOUT: Duration = Duration::from_secs(5);
/// With this many replicas, searches survive the loss of a server until repair has made the others.
const MIN_AWAITED_REPLICAS: usize = 2;

/// Stores `data` on up to `replica_count` servers and returns them. It substitutes servers that fail
/// or stall. It returns fewer than two, but at least one, only when no substitute is left.
pub async fn write_segment(
    connections: &Connections,
    membership: &Membership,
    session: SessionId,
    key: PlacementKey,
    data: impl Into<SegmentFile>,
    mut replica_count: usize,
) -> Result<Vec<ServerId>, StorageError> {
    let (segment, data) = (key.segment, data.into());
    let length = data.get_length();
    let chunks = vec![Chunk::default(); length.div_ceil(CHUNK_BYTES) as usize];
    let stripes = Vec::from_iter((0..replica_count).map(|_| CancellationToken::new()));
    let read_error = OnceLock::new();
    let writer =
        &SegmentWriter { connections, session, segment, data, read_error, chunks, stripes };
    let mut candidates = Vec::from_iter(
        rank_servers_by_space(connections, membership, key, length)
            .await
            .into_iter()
            .map(|member| (member, health::is_writable(connections, member))),
    );
    let mut stripe_indexes = 0..;

    // A replica that waits for a stalled peer is not stalled itself.
    let peer_delay = if length > CHUNK_BYTES { PEER_TIMEOUT * 3 / 2 } else { Duration::ZERO };
    let stall_delay = HEDGE_DELAY + peer_delay + estimate_transfer_time(length) * 4;
    // Searches wait for a single replica, so a server that is merely slow gets one competitor.
    let mut hedge_delay = match replica_count {
        1 => HEDGE_DELAY + estimate_transfer_time(length) / 4,
        _ => stall_delay,
    };
    let mut uploads = FuturesUnordered::new();
    // The servers whose upload has started and is not overdue.
    let mut awaited = BTreeMap::new();
    let (mut replicas, mut cause) = (Vec::new(), Failures::default());
    let (start_time, mut end_time) = (Instant::now(), None);
    while replicas.len() < replica_count {
        while replicas.len() + awaited.len() < replica_count
            && let Some(member) =
                take_candidate(&mut candidates, replicas.iter().chain(awaited.values()).copied())
            && let Some(stripe) = stripe_indexes.next()
        {
            if replica_count > MIN_AWAITED_REPLICAS && health::is_slow(&member.address) {
                replica_count -= 1;
                candidates.push((member, false));
                writer.stripes.get(stripe).inspect(|stripe| stripe.cancel());
                continue;
            }
            awaited.insert(member.id, member);
            uploads.push(async move { (member, writer.upload_replica(member, stripe).await) });
        }
        if !replicas.is_empty() && awaited.values().all(|member| member.is_down) {
            break;
        }
        if replicas.len() >= MIN_AWAITED_REPLICAS {
            end_time.get_or_insert_with(|| Instant::now() + HEDGE_DELAY + start_time.elapsed() / 2);
        }
        let deadline = end_time.unwrap_or_else(|| Instant::now() + hedge_delay);
        let Ok(upload) = timeout_at(deadline, uploads.next()).await else {
            if end_time.is_some() {
                awaited.values().for_each(|member| health::record_slow_upload(&member.address));
                break;
            }
            awaited.values().for_each(|member| health::record_write_failure(&member.address));
            awaited.clear();
            hedge_delay = stall_delay;
            continue;
        };
        let Some((member, result)) = upload else {
            return Err(StorageError::SegmentNotStored { segment, cause });
        };
        if let Some(error) = writer.read_error.get() {
            return Err(StorageError::SegmentFileUnreadable { segment, reason: error.to_string() });
        }
        awaited.remove(&member.id);
        match result {
            Ok(()) => replicas.push(member),
            Err(error) => {
                cause.record_error(&member.address, &error);
                health::record_write_error(&member.address, &error);
            }
        }
    }
    Ok(replicas.iter().map(|member| member.id).collect())
}

/// Removes the best of the ranked `candidates`, each with whether it is writable. Of those that are
/// equally healthy, it is the first in a zone with the fewest `chosen` servers.
fn take_candidate<'a>(
    candidates: &mut Vec<(&'a Member, bool)>,
    chosen: impl Iterator<Item = &'a Member> + Clone,
) -> Option<&'a Member> {
    let index = (0..candidates.len()).min_by_key(|&index| {
        let (member, is_writable) = candidates[index];
        let shared_count = placement::count_in_zone(member, chosen.clone());
        (!is_writable, member.is_down, !member.state.is_target(), shared_count)
    })?;
    Some(candidates.remove(index).0)
}

struct SegmentWriter<'a> {
    connections: &'a Connections,
    session: SessionId,
    segment: SegmentId,
    data: SegmentFile,
    /// No server is to blame for it, so it ends the whole upload.
    read_error: OnceLock<std::io::Error>,
    chunks: Vec<Chunk>,
    /// Replica `i` is the first recipient of stripe `i`, until it stalls or ends and that is cancelled.
    stripes: Vec<CancellationToken>,
}

#[derive(Clone, Default)]
struct Chunk {
    /// The number of the server that received it first.
    holder: OnceCell<u16>,
    /// Set after `holder`, which cannot be awaited without offering to initialize it.
    stored: SetOnce<()>,
}

impl SegmentWriter<'_> {
    async fn upload_replica(&self, member: &Member, stripe: usize) -> Result<(), CallError> {
        let _release_stripe = self.stripes.get(stripe).map(CancellationToken::drop_guard_ref);
        let file = NewFile {
            key: FileKey::for_segment(self.segment),
            length: self.data.get_length(),
            session: self.session,
            server: member.id,
            is_repair: false,
        };
        // A server that is likely to stall must not make other replicas wait for its chunks.
        let uses_peers = self.stripes.len() > 1
            && file.count_chunks() > 1
            && health::is_writable(self.connections, member);
        if !uses_peers {
            self.stripes.get(stripe).inspect(|stripe| stripe.cancel());
        }
        match self.upload_file(member, file, stripe, uses_peers).await {
            // Another replica has passed on a false chunk.
            Err(CallError::Server(ServerError::Corrupt { .. })) if uses_peers => {
                self.upload_file(member, file, stripe, false).await
            }
            result => result,
        }
    }

    async fn upload_file(
        &self,
        member: &Member,
        file: NewFile,
        stripe: usize,
        uses_peers: bool,
    ) -> Result<(), CallError> {
        let is_relayed = uses_peers;
        let uses_peers = &AtomicBool::new(uses_peers);
        futures::stream::iter(0..file.count_chunks())
            .map(|chunk_index| async move {
                if chunk_index as usize % self.stripes.len() != stripe
                    && uses_peers.load(Ordering::Relaxed)
                {
                    self.wait_for_recipient(chunk_index as usize).await;
                }
                self.upload_chunk(member, file, chunk_index, uses_peers).await
            })
            .buffer_unordered(CHUNKS_IN_FLIGHT)
            .try_collect::<()>()
            .await?;
        if is_relayed {
            self.check_trailer(member, file).await?;
        }
        let request = StorageRequest::FinishSegment(file);
        call_storage(self.connections, &member.address, request, file.length).await.map(drop)
    }

    /// Fails unless `member` has received the true hash, against which it checks the other bytes.
    async fn check_trailer(&self, member: &Member, file: NewFile) -> Result<(), CallError> {
        let range = file.length - TRAILER_BYTES as u64..file.length;
        let trailer = read_file(self.connections, &member.address, file.key, range, Lane::Bulk);
        if trailer.await? != self.data.trailer {
            return Err(ServerError::Corrupt {
                reason: "a replica has altered the trailer".into(),
            }
            .into());
        }
        Ok(())
    }

    /// Waits until the chunk's first recipient has stored it, or has given up its stripe.
    async fn wait_for_recipient(&self, chunk_index: usize) {
        let stripe = &self.stripes[chunk_index % self.stripes.len()];
        let stored = stripe.run_until_cancelled(self.chunks[chunk_index].stored.wait());
        if tokio::time::timeout(PEER_TIMEOUT / 2, stored).await.is_err() {
            stripe.cancel();
        }
    }

    /// Gets one chunk to `member`. Clears `uses_peers` if another replica fails to provide it.
    async fn upload_chunk(
        &self,
        member: &Member,
        file: NewFile,
        chunk_index: u64,
        uses_peers: &AtomicBool,
    ) -> Result<(), CallError> {
        let range = file.get_chunk_range(chunk_index);
        let send_request = |source: ChunkSource| {
            let request = StorageRequest::WriteChunk { file, chunk_index, source };
            let call =
                call_storage(self.connections, &member.address, request, range.end - range.start);
            async { call.await.map(|_| member.id.number) }
        };
        let send_inline = || async {
            let chunk = self.data.read_chunk(chunk_index as usize).await.map_err(|error| {
                let reason = self.read_error.get_or_init(|| error).to_string();
                ServerError::Internal { reason }
            });
            send_request(ChunkSource::Inline(chunk?)).await
        };
        if uses_peers.load(Ordering::Relaxed) {
            let share_chunk = async {
                let Chunk { holder, stored } = &self.chunks[chunk_index as usize];
                let holder = *holder.get_or_try_init(send_inline).await?;
                _ = stored.set(());
                match holder {
                    number if number == member.id.number => Ok(number),
                    number => send_request(ChunkSource::Peer(number)).await,
                }
            };
            if let Ok(Ok(_)) = tokio::time::timeout(PEER_TIMEOUT, share_chunk).await {
                return Ok(());
            }
            uses_peers.store(false, Ordering::Relaxed);
        }
        send_inline().await.map(drop)
    }
}
