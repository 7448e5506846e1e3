//! States and snapshots that travel in chunks, so that no message blocks a thread or a connection.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use sealdex_protocol::chain::{ChainHead, LogState};
use sealdex_protocol::codec;
use sealdex_protocol::limits::{CHUNK_BYTES, MAX_STATE_BYTES};
use sealdex_protocol::message::ServerError;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::types::{NodeId, RaftSnapshot};

/// An encoded state is freed when nobody has read it for about this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A further state replaces the one that was read least recently.
const MAX_ENCODED_STATES: usize = 3;

/// Returns the chunk of `bytes` at `offset`, which is empty beyond their end.
pub(super) fn slice_chunk(bytes: &Bytes, offset: u64) -> Bytes {
    let start = offset.min(bytes.len() as u64) as usize;
    bytes.slice(start..bytes.len().min(start + CHUNK_BYTES))
}

type Encoding = Shared<BoxFuture<'static, Result<Bytes, ServerError>>>;

/// The states that gateways are downloading, each with the time of its last read. They outlast the
/// next checkpoint.
#[derive(Default)]
pub(super) struct EncodedStates(Arc<Mutex<Vec<(ChainHead, Encoding, Instant)>>>);

impl EncodedStates {
    /// Returns the state at `head`, if a gateway has asked for it recently.
    pub async fn find_state(&self, head: ChainHead) -> Option<Result<Bytes, ServerError>> {
        let encoding = find_encoding(&mut self.0.lock(), head)?;
        Some(encoding.await)
    }

    /// Encodes `state` on a blocking thread, once for all callers.
    pub async fn encode_state(&self, state: &Arc<LogState>) -> Result<Bytes, ServerError> {
        let encoding = {
            let mut states = self.0.lock();
            find_encoding(&mut states, state.get_head())
                .unwrap_or_else(|| self.start_encoding(&mut states, state.clone()))
        };
        encoding.await
    }

    fn start_encoding(
        &self,
        states: &mut Vec<(ChainHead, Encoding, Instant)>,
        state: Arc<LogState>,
    ) -> Encoding {
        let head = state.get_head();
        let task = tokio::task::spawn_blocking(move || Bytes::from(codec::encode(&*state)));
        let describe_error =
            |error: tokio::task::JoinError| ServerError::Internal { reason: error.to_string() };
        let encoding = task.map(move |result| result.map_err(describe_error)).boxed().shared();
        states.sort_by_key(|&(.., read_time)| std::cmp::Reverse(read_time));
        states.truncate(MAX_ENCODED_STATES - 1);
        states.push((head, encoding.clone(), Instant::now()));
        let weak_states = Arc::downgrade(&self.0);
        let free_idle_states = move || {
            let Some(states) = weak_states.upgrade() else { return true };
            let mut states = states.lock();
            states.retain(|(.., read_time)| read_time.elapsed() < IDLE_TIMEOUT);
            states.iter().all(|(other, ..)| *other != head)
        };
        tokio::spawn(async move {
            while !free_idle_states() {
                sleep(IDLE_TIMEOUT / 4).await;
            }
        });
        encoding
    }
}

fn find_encoding(
    states: &mut [(ChainHead, Encoding, Instant)],
    head: ChainHead,
) -> Option<Encoding> {
    let (_, encoding, read_time) = states.iter_mut().find(|(other, ..)| *other == head)?;
    *read_time = Instant::now();
    Some(encoding.clone())
}

/// A part of a Raft snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotChunk {
    pub source: SnapshotSource,
    pub offset: u64,
    pub bytes: Bytes,
}

/// Identifies the bytes of a snapshot. Those of two servers differ at one entry.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SnapshotSource {
    pub node: NodeId,
    pub entry_index: Option<u64>,
    pub total_bytes: u64,
}

impl SnapshotChunk {
    /// Returns the chunk at `offset` of the snapshot that `node` holds.
    pub fn new(node: NodeId, RaftSnapshot { meta, snapshot }: &RaftSnapshot, offset: u64) -> Self {
        let entry_index = meta.last_log_id.map(|id| id.index);
        let source = SnapshotSource { node, entry_index, total_bytes: snapshot.len() as u64 };
        Self { source, offset, bytes: slice_chunk(snapshot, offset) }
    }

    /// Returns the offset of the next chunk, unless this is the last.
    pub fn get_next_offset(&self) -> Option<u64> {
        let end = self.offset.saturating_add(self.bytes.len() as u64);
        (end < self.source.total_bytes).then_some(end)
    }
}

/// The chunks of one snapshot that have arrived.
#[derive(Default)]
pub(super) struct PartialSnapshot {
    source: SnapshotSource,
    bytes: BytesMut,
}

impl PartialSnapshot {
    /// Returns the snapshot if `chunk` completes it. A first chunk discards any other snapshot.
    pub fn add_chunk(&mut self, chunk: SnapshotChunk) -> Result<Option<Bytes>, ServerError> {
        let SnapshotChunk { source, offset, .. } = chunk;
        let total_bytes = source.total_bytes;
        if offset == 0 && total_bytes <= MAX_STATE_BYTES {
            *self = Self { source, bytes: BytesMut::new() };
        }
        if (source, offset) != (self.source, self.bytes.len() as u64)
            || offset + chunk.bytes.len() as u64 > total_bytes
        {
            let reason =
                format!("the chunk at {offset} of {total_bytes} bytes continues no snapshot");
            return Err(ServerError::InvalidRequest { reason });
        }
        self.bytes.extend_from_slice(&chunk.bytes);
        Ok(chunk.get_next_offset().is_none().then(|| std::mem::take(self).bytes.freeze()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_of_two_snapshots_are_never_joined() {
        let snapshots = [1, 2].map(|byte| RaftSnapshot {
            meta: Default::default(),
            snapshot: vec![byte; 2 * CHUNK_BYTES + 1].into(),
        });
        let mut partial = PartialSnapshot::default();
        let mut add_chunk = |node: usize, chunk_index: usize| {
            let offset = (chunk_index * CHUNK_BYTES) as u64;
            partial.add_chunk(SnapshotChunk::new(node as NodeId, &snapshots[node], offset))
        };
        assert_eq!(add_chunk(0, 0), Ok(None));
        assert!(add_chunk(1, 1).is_err());
        assert_eq!(add_chunk(1, 0), Ok(None));
        assert!(add_chunk(0, 1).is_err());
        assert!(add_chunk(1, 2).is_err());
        assert_eq!(add_chunk(1, 1), Ok(None));
        assert!(add_chunk(1, 2) == Ok(Some(snapshots[1].snapshot.clone())));
    }
}
