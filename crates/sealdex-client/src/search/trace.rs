//! The messages of a traced search.

use bytes::Bytes;
use sealdex_protocol::SegmentId;
use serde::{Deserialize, Serialize};

use crate::cluster::SegmentReply;

const PREVIEW_BYTES: usize = 64;

/// What a server received and returned for one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceMessage {
    /// Counts from 1.
    pub round: u8,
    /// The number of the server that answered.
    pub server: u16,
    /// The segment's ID.
    pub segment: String,
    /// The size of the request.
    pub request_bytes: usize,
    /// The size of the reply.
    pub reply_bytes: usize,
    /// The start of the request, in hexadecimal.
    pub request_preview: String,
    /// The start of the reply, in hexadecimal.
    pub reply_preview: String,
}

impl TraceMessage {
    pub(super) fn new(
        round: u8,
        segment: SegmentId,
        request: &Bytes,
        reply: &SegmentReply,
    ) -> Self {
        let format_preview = |bytes: &Bytes| hex::encode(&bytes[..bytes.len().min(PREVIEW_BYTES)]);
        Self {
            round,
            server: reply.server_number,
            segment: segment.to_string(),
            request_bytes: request.len(),
            reply_bytes: reply.body.len(),
            request_preview: format_preview(request),
            reply_preview: format_preview(&reply.body),
        }
    }
}

/// Appends `messages`, whose rounds follow all those of `trace`.
pub(super) fn append_later_rounds(trace: &mut Vec<TraceMessage>, mut messages: Vec<TraceMessage>) {
    let last_round = trace.last().map_or(0, |message| message.round);
    messages.sort_by_key(|message| message.round);
    messages
        .iter_mut()
        .for_each(|message| message.round = message.round.saturating_add(last_round));
    trace.append(&mut messages);
}
