//! Stores and reads objects and segments on the servers.

#![forbid(unsafe_code)]

mod erasure;
mod health;
mod object_check;
mod object_reader;
mod object_writer;
mod paced_read;
pub mod rebalancing;
pub mod repair_plan;
mod replica_reader;
mod segment_file;
mod segment_placement;
mod segment_writer;

use std::time::Duration;

use bytes::Bytes;
pub use object_check::{Fragments, read_fragments};
pub use object_reader::read_object;
pub use object_writer::{ObjectWrite, get_data_fragment_count, rewrite_object, write_object};
pub use paced_read::read_in_parts;
pub use replica_reader::ReplicaReader;
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::storage_message::{ChunkSource, FileKey, StorageRequest, StorageResponse};
use sealdex_protocol::{ObjectId, SegmentId, ServerAddress};
use sealdex_transport::transfer::{IDLE_TIMEOUT, estimate_transfer_time};
use sealdex_transport::{CallError, Connections, Lane};
pub use segment_file::{SegmentFile, SegmentSink};
pub use segment_placement::count_excess_bytes;
pub use segment_writer::write_segment;

/// Transfers up to this size use [`Lane::Interactive`], so that they do not queue behind chunks.
const MAX_INTERACTIVE_BYTES: u64 = 128 << 10;
/// Coding more bytes than this runs on a blocking thread.
const MAX_INLINE_CODING_BYTES: u64 = 256 << 10;

/// Why a file could not be stored or read.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    #[error("an object of {length} bytes exceeds the limit of {limit} bytes")]
    ObjectTooLarge { length: usize, limit: usize },
    #[error("the range {start}..{end} is outside object {object} of {length} bytes")]
    InvalidRange { object: ObjectId, start: u64, end: u64, length: u64 },
    #[error("too few servers stored object {object}: {cause}")]
    ObjectNotStored { object: ObjectId, cause: Failures },
    #[error("too few fragments of object {object} are readable: {cause}")]
    ObjectUnreadable { object: ObjectId, cause: Failures },
    #[error("no server stored segment {segment}: {cause}")]
    SegmentNotStored { segment: SegmentId, cause: Failures },
    #[error("cannot read the temporary file of segment {segment}: {reason}")]
    SegmentFileUnreadable { segment: SegmentId, reason: String },
    #[error("erasure coding failed: {0}")]
    Coding(#[from] reed_solomon_simd::Error),
}

/// The last error from each server that failed, by server number.
#[derive(Clone, Debug, Default)]
pub struct Failures(std::collections::BTreeMap<u16, String>);

impl Failures {
    fn record_error(&mut self, server: &ServerAddress, error: &CallError) {
        self.0.insert(server.number, error.to_string());
    }
}

impl std::fmt::Display for Failures {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} servers failed", self.0.len())?;
        let mut examples = self.0.iter().take(3);
        examples.try_for_each(|(number, error)| write!(formatter, "; server {number}: {error}"))
    }
}

/// Reads `range` of a fragment or a segment from `server`. A large range uses `large_lane`.
pub async fn read_file(
    connections: &Connections,
    server: &ServerAddress,
    key: FileKey,
    range: std::ops::Range<u64>,
    large_lane: Lane,
) -> Result<Bytes, CallError> {
    let length = range.end - range.start;
    let (lane, idle_timeout) = choose_lane(length, large_lane);
    let request = Request::Storage(StorageRequest::Read { key, range });
    let call = connections.run_transfer(server, lane, &request, idle_timeout);
    let bulk_bytes = if lane == Lane::Bulk { length } else { 0 };
    match connections.get_download_window().run_transfer(bulk_bytes, call).await? {
        Response::Storage(StorageResponse::Data(data)) if data.len() as u64 == length => Ok(data),
        _ => {
            let reason = format!("the response does not hold the {length} requested bytes");
            Err(CallError::Server(ServerError::Internal { reason }))
        }
    }
}

/// Sends `request`, with the lane and the idle timeout that suit a transfer of `byte_count` bytes.
async fn call_storage(
    connections: &Connections,
    server: &ServerAddress,
    request: StorageRequest,
    byte_count: u64,
) -> Result<Response, CallError> {
    call_storage_on(connections, server, request, byte_count, Lane::Bulk).await
}

/// Like [`call_storage`], with `large_lane` for a large transfer. Only [`Lane::Bulk`] has a window.
async fn call_storage_on(
    connections: &Connections,
    server: &ServerAddress,
    request: StorageRequest,
    byte_count: u64,
    large_lane: Lane,
) -> Result<Response, CallError> {
    let (lane, idle_timeout) = choose_lane(byte_count, large_lane);
    let sent_bytes = match &request {
        _ if lane != Lane::Bulk => 0,
        StorageRequest::WriteFragment { data, .. }
        | StorageRequest::WriteChunk { source: ChunkSource::Inline(data), .. } => data.len() as u64,
        _ => 0,
    };
    let request = Request::Storage(request);
    let call = connections.run_transfer(server, lane, &request, idle_timeout);
    connections.get_upload_window().run_transfer(sent_bytes, call).await
}

/// Returns the lane and the idle timeout for a transfer of `byte_count` bytes. The connection is idle
/// while the server reads, writes or checks them.
fn choose_lane(byte_count: u64, large_lane: Lane) -> (Lane, Duration) {
    match byte_count {
        0..=MAX_INTERACTIVE_BYTES => (Lane::Interactive, Duration::from_secs(5)),
        _ => (large_lane, IDLE_TIMEOUT + estimate_transfer_time(byte_count)),
    }
}

/// Runs `code`, which processes `byte_count` bytes, without stalling the runtime.
async fn run_coding<T: Send + 'static>(
    byte_count: u64,
    code: impl FnOnce() -> T + Send + 'static,
) -> T {
    if byte_count <= MAX_INLINE_CODING_BYTES {
        return code();
    }
    match tokio::task::spawn_blocking(code).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
