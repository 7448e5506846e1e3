//! Downloads the changes that a leader's reply only names, in chunks and from any server.
//!
//! The result is verified like a reply that had them. A follower's chunks are used only if they match
//! the leader's digest and the checkpoint, so that every later violation is the leader's.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use sealdex_protocol::chain::{ChainHead, CheckpointedLog, Digest, HashedProposal, LogState};
use sealdex_protocol::command::Command;
use sealdex_protocol::limits::{CHUNK_BYTES, MAX_STATE_BYTES};
use sealdex_protocol::message::{Changes, Request, Response, Witness};
use sealdex_protocol::{ServerAddress, codec};
use sealdex_transport::Lane;

use super::Log;
use crate::tasks::run_blocking;
use crate::{Error, Result};

/// Includes the time in which a server encodes its state.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// The followers that are tried before the leader.
const MAX_FOLLOWER_COUNT: usize = 2;

impl Log {
    /// Returns what [`Changes::Chunked`] with `start` and `state_bytes` stands for in the reply of `leader`,
    /// and the hash of its state.
    pub(super) async fn download_changes(
        &self,
        leader: &Witness,
        start: ChainHead,
        state_bytes: Option<u64>,
    ) -> Result<(Changes, Option<Digest>)> {
        self.downloads.record_attempt();
        let mut sources = self.list_addresses();
        sources.extend(self.leader.current.borrow().iter().map(|(_, address)| (**address).clone()));
        sources.sort_by_key(|address| address.number);
        sources.dedup_by_key(|address| address.number);
        let leaders = Vec::from_iter(
            sources.extract_if(.., |address| address.number == leader.server.number),
        );
        sources.retain(|address| !self.context.is_quarantined(address.number));
        sources.shuffle(&mut rand::rng());
        sources.truncate(MAX_FOLLOWER_COUNT);
        sources.extend(leaders.clone());
        let changes = match self.download_from(&sources, leader.head, start, state_bytes).await {
            Ok((changes, true)) => changes,
            _ => self.download_from(&leaders, leader.head, start, state_bytes).await?.0,
        };
        self.downloads.record_success();
        Ok(changes)
    }

    /// Also returns whether the changes match `end` and their checkpoint.
    async fn download_from(
        &self,
        sources: &[ServerAddress],
        end: ChainHead,
        start: ChainHead,
        state_bytes: Option<u64>,
    ) -> Result<((Changes, Option<Digest>), bool)> {
        // A server keeps a state beyond the next checkpoint only once it is being read.
        let read_state = async {
            match state_bytes {
                Some(state_bytes) => {
                    self.read_state_chunks(sources, start, state_bytes).await.map(Some)
                }
                None => Ok(None),
            }
        };
        let ((proposals, head), base) =
            tokio::try_join!(self.read_command_chunks(sources, start, end.index), read_state)?;
        let Some((base, hash)) = base else {
            return Ok((
                (Changes::Commands { previous: start.digest, proposals }, None),
                head == end,
            ));
        };
        let copy = base.clone();
        let state = run_blocking(usize::MAX, move || LogState::clone(&copy)).await?;
        let is_consistent = head == end && has_checkpoint(&proposals, start.index, hash);
        *self.downloads.last_state.lock() = is_consistent.then_some((base, hash));
        let changes = Changes::State(CheckpointedLog { base: state, proposals }.into());
        Ok(((changes, Some(hash)), is_consistent))
    }

    /// Returns the commands from `head` to `end_index`, and the head that they lead to.
    async fn read_command_chunks(
        &self,
        mut sources: &[ServerAddress],
        mut head: ChainHead,
        end_index: u64,
    ) -> Result<(Vec<HashedProposal>, ChainHead)> {
        let (mut proposals, mut byte_count) = (Vec::new(), 0);
        while head.index < end_index {
            let missing_count = (end_index - head.index) as usize;
            let chunk = self.read_chunk(&mut sources, Request::GetCommandChunk(head), |response| {
                let Response::CommandChunk(mut chunk) = response else { return None };
                let chunk_bytes: usize = chunk.iter().map(HashedProposal::count_bytes).sum();
                chunk.truncate(missing_count);
                (chunk_bytes >= CHUNK_BYTES || chunk.len() == missing_count)
                    .then_some((chunk, chunk_bytes))
            });
            let (chunk, chunk_bytes) = chunk.await?;
            head = chunk.iter().fold(head, |head, hashed| hashed.extend_chain(head));
            proposals.extend(chunk);
            byte_count += chunk_bytes as u64;
            check_size(byte_count)?;
        }
        Ok((proposals, head))
    }

    /// Returns the state at `head` and its hash.
    async fn read_state_chunks(
        &self,
        mut sources: &[ServerAddress],
        head: ChainHead,
        state_bytes: u64,
    ) -> Result<(Arc<LogState>, Digest)> {
        let last_state = self.downloads.last_state.lock().clone();
        if let Some(state) = last_state.filter(|(state, _)| state.get_head() == head) {
            return Ok(state);
        }
        check_size(state_bytes)?;
        let mut bytes = Vec::with_capacity(state_bytes as usize);
        while let missing_bytes @ 1.. = state_bytes as usize - bytes.len() {
            let request = Request::GetStateChunk { head, offset: bytes.len() as u64 };
            let chunk = self.read_chunk(&mut sources, request, |response| match response {
                Response::StateChunk(chunk) if chunk.len() == missing_bytes.min(CHUNK_BYTES) => {
                    Some(chunk)
                }
                _ => None,
            });
            bytes.extend_from_slice(&chunk.await?);
        }
        let decode_state = move || {
            codec::decode::<LogState>(&bytes).map(|state| {
                let hash = state.compute_hash();
                (Arc::new(state), hash)
            })
        };
        let decoded = run_blocking(usize::MAX, decode_state).await?;
        decoded.map_err(|error| describe_failure(format_args!("the state has a {error}")))
    }

    /// Sends `request` to the first of `sources`, and removes each that gives no whole chunk.
    async fn read_chunk<T>(
        &self,
        sources: &mut &[ServerAddress],
        request: Request,
        extract_chunk: impl Fn(Response) -> Option<T>,
    ) -> Result<T> {
        let mut cause = "no server is known".to_owned();
        while let Some(address) = sources.first() {
            let call = self.context.connections.call(address, Lane::Large, &request, CHUNK_TIMEOUT);
            cause = match call.await.map(&extract_chunk) {
                Ok(Some(chunk)) => return Ok(chunk),
                Ok(None) => format!("server {} sent an incomplete chunk", address.number),
                Err(error) => format!("server {}: {error}", address.number),
            };
            sources.split_off_first();
        }
        Err(describe_failure(cause))
    }
}

fn has_checkpoint(proposals: &[HashedProposal], index: u64, state_hash: Digest) -> bool {
    proposals.iter().any(|hashed| {
        matches!(*hashed.command, Command::Checkpoint(found) if (found.index, found.state_hash) == (index, state_hash))
    })
}

fn check_size(byte_count: u64) -> Result<()> {
    match byte_count {
        ..=MAX_STATE_BYTES => Ok(()),
        _ => Err(describe_failure(format_args!("{byte_count} bytes exceed {MAX_STATE_BYTES}"))),
    }
}

fn describe_failure(cause: impl std::fmt::Display) -> Error {
    Error::Unavailable { reason: format!("the download of the cluster state failed: {cause}") }
}
