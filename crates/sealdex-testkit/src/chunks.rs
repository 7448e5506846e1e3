//! Reads a state or a backlog from one server, without verifying it.

use sealdex_protocol::chain::CheckpointedLog;
use sealdex_protocol::codec;
use sealdex_protocol::message::{Changes, Request, Response, SyncReply};

/// Replaces any [`Changes::Chunked`] in `reply` with what it stands for. Returns `None` if
/// `call_server` does.
pub async fn read_chunks(
    mut reply: SyncReply,
    mut call_server: impl AsyncFnMut(Request) -> Option<Response>,
) -> Option<SyncReply> {
    let Changes::Chunked { start, state_bytes } = reply.changes else { return Some(reply) };
    let (mut head, mut proposals, mut bytes) = (start, Vec::new(), Vec::new());
    while head.index < reply.leader.head.index {
        let Response::CommandChunk(chunk) = call_server(Request::GetCommandChunk(head)).await?
        else {
            return None;
        };
        for hashed in chunk.into_iter().take((reply.leader.head.index - head.index) as usize) {
            head = hashed.extend_chain(head);
            proposals.push(hashed);
        }
    }
    while Some(bytes.len() as u64) < state_bytes {
        let request = Request::GetStateChunk { head: start, offset: bytes.len() as u64 };
        let Response::StateChunk(chunk) = call_server(request).await? else { return None };
        bytes.extend_from_slice(&chunk);
    }
    reply.changes = match state_bytes {
        Some(_) => {
            Changes::State(CheckpointedLog { base: codec::decode(&bytes).ok()?, proposals }.into())
        }
        None => Changes::Commands { previous: start.digest, proposals },
    };
    Some(reply)
}
