//! The largest reply to each request. A caller allocates no more, whatever a server sends.

use crate::limits::{CHUNK_BYTES, MAX_FRAME_BYTES, MAX_OBJECT_BYTES, MAX_SYNC_BYTES};
use crate::message::Request;
use crate::storage_message::StorageRequest;

/// Holds any error, and any reply that has no list.
pub const SMALL_REPLY_BYTES: usize = 64 << 10;
/// Holds a list with an element for each gateway, author or server.
const LIST_REPLY_BYTES: usize = 2 << 20;
/// The fields of one segment's reply or error.
const SEGMENT_FIELD_BYTES: usize = 64;

/// Bounds an encoded reply.
#[derive(Clone, Copy, Debug)]
pub struct ReplyLimits {
    pub max_bytes: usize,
    /// See [`decode_untrusted`](crate::codec::decode_untrusted).
    pub max_field_bytes: usize,
}

impl ReplyLimits {
    fn for_fields(field_bytes: usize) -> Self {
        Self::for_fields_and_strings(field_bytes, 0)
    }

    fn for_fields_and_strings(field_bytes: usize, string_bytes: usize) -> Self {
        let max_field_bytes = SMALL_REPLY_BYTES + field_bytes;
        Self { max_bytes: MAX_FRAME_BYTES.min(max_field_bytes + string_bytes), max_field_bytes }
    }
}

impl Request {
    /// Returns limits that the reply of an honest process never exceeds.
    pub fn get_reply_limits(&self) -> ReplyLimits {
        match self {
            Self::Evaluate(requests) if requests.is_empty() => ReplyLimits::for_fields(0),
            Self::Evaluate(requests) => ReplyLimits::for_fields_and_strings(
                requests.len() * SEGMENT_FIELD_BYTES,
                MAX_FRAME_BYTES,
            ),
            // The limits on commands do not count their tags and lengths.
            Self::Sync { after_index: Some(_) } | Self::GetCommands { .. } => {
                ReplyLimits::for_fields(2 * MAX_SYNC_BYTES)
            }
            // A chunk of commands, and a state of up to a chunk.
            Self::Sync { after_index: None } | Self::DownloadBacklog { .. } => {
                ReplyLimits::for_fields(3 * CHUNK_BYTES)
            }
            // The last command can have any size.
            Self::GetCommandChunk(_) => {
                ReplyLimits::for_fields_and_strings(4 * CHUNK_BYTES, MAX_FRAME_BYTES)
            }
            Self::GetStateChunk { .. } => ReplyLimits::for_fields_and_strings(0, CHUNK_BYTES),
            Self::Consensus(_) | Self::Peer(_) => {
                ReplyLimits::for_fields_and_strings(0, MAX_FRAME_BYTES)
            }
            Self::GetStatus
            | Self::ReportHead(_)
            | Self::DescribeState { .. }
            | Self::ReportCheckedObjects { .. }
            | Self::ExchangePublishedHeads(_) => ReplyLimits::for_fields(LIST_REPLY_BYTES),
            Self::Propose(_)
            | Self::Purge { .. }
            | Self::GetDigest { .. }
            | Self::DeposeLeader(_)
            | Self::AcceptLoss => ReplyLimits::for_fields(0),
            Self::Storage(request) => request.get_reply_limits(),
        }
    }
}

impl StorageRequest {
    fn get_reply_limits(&self) -> ReplyLimits {
        match self {
            Self::Read { range, .. } => {
                let length = range.end.saturating_sub(range.start).min(MAX_OBJECT_BYTES as u64);
                ReplyLimits::for_fields_and_strings(0, length as usize)
            }
            Self::Verify { .. }
            | Self::ListGarbage { .. }
            | Self::ListGarbageAfter { .. }
            | Self::SetReadLease { .. }
            | Self::ListLeasedVersions => ReplyLimits::for_fields(LIST_REPLY_BYTES),
            Self::CheckSpace
            | Self::WriteFragment { .. }
            | Self::WriteChunk { .. }
            | Self::FinishSegment(_)
            | Self::GetSession(_)
            | Self::DeleteFiles(_)
            | Self::ScrubSegment { .. }
            | Self::KeepReplicas(_) => ReplyLimits::for_fields(0),
        }
    }
}
