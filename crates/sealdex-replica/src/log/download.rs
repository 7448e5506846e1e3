//! Downloads the changes that a leader's reply only names, in chunks and from any server.
//!
//! The result is verified like a reply that had them. A follower's chunks are used only if they match
//! the leader's digest and the checkpoint, so that every later violation is the leader's.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use sealdex_protocol::chain::{ChainHead, CheckpointedLog, Digest, HashedProposal, LogState};
use sealdex_protocol::command::Command;
use sealdex_protocol::limits::{CHUNK_BYTES, MAX_STATE_BYTES};
use sealdex_protocol::message::{Changes, Request, Response, Witness};
use sealdex_protocol::{ServerAddress, codec};
use sealdex_transport::Lane;
use sealdex_transport::transfer::read_from_any;

use super::Log;
use crate::tasks::run_blocking;
use crate::{Error, Result};

/// Includes the time in which a server encodes its state.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The followers that are tried before the leader.
const MAX_FOLLOWER_COUNT: usize = 2;

/// The servers that one attempt asks, in order.
struct Sources<'a> {
    addresses: &'a [ServerAddress],
    leader_number: u16,
    /// The numbers of those whose chunks it has used.
    senders: Mutex<BTreeSet<u16>>,
}

impl<'a> Sources<'a> {
    fn new(addresses: &'a [ServerAddress], leader: &Witness) -> Self {
        Self { addresses, leader_number: leader.server.number, senders: Mutex::default() }
    }
}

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
        let (any, leader_only) = (Sources::new(&sources, leader), Sources::new(&leaders, leader));
        let changes = match self.download_from(&any, leader.head, start, state_bytes).await {
            Ok((changes, true)) => changes,
            first_result => {
                self.downloads.record_failure();
                let (changes, is_consistent) =
                    self.download_from(&leader_only, leader.head, start, state_bytes).await?;
                let senders = Vec::from_iter(any.senders.into_inner());
                if let ([sender], true) = (&senders[..], is_consistent && first_result.is_ok()) {
                    self.context.quarantine_server(*sender, "it has sent a false chunk of the log");
                }
                changes
            }
        };
        let changes = changes.expect("the leader's changes are always decoded");
        self.downloads.record_success();
        Ok(changes)
    }

    /// Also returns whether the changes match `end` and their checkpoint. If not, returns no changes
    /// that a follower may have sent.
    async fn download_from(
        &self,
        sources: &Sources<'_>,
        end: ChainHead,
        start: ChainHead,
        state_bytes: Option<u64>,
    ) -> Result<(Option<(Changes, Option<Digest>)>, bool)> {
        let last_state = self.downloads.last_state.lock().clone();
        let last_state = last_state.filter(|(state, _)| state.get_head() == start);
        // A server keeps a state beyond the next checkpoint only once it is being read.
        let missing_bytes = state_bytes.filter(|_| last_state.is_none()).unwrap_or(0);
        let ((proposals, head), bytes) = tokio::try_join!(
            self.read_command_chunks(sources, start, end.index),
            self.read_state_chunks(sources, start, missing_bytes),
        )?;
        if state_bytes.is_none() {
            let changes = Changes::Commands { previous: start.digest, proposals };
            return Ok((Some((changes, None)), head == end));
        }
        let (base, hash) = match last_state {
            Some(state) => state,
            None => {
                // Decoded, false bytes can take dozens of times their size.
                let hash_bytes = move || (blake3::hash(&bytes).into(), bytes);
                let (hash, bytes) = run_blocking(usize::MAX, hash_bytes).await?;
                if sources.addresses.len() > 1 && !has_checkpoint(&proposals, start.index, hash) {
                    return Ok((None, false));
                }
                let decoded = run_blocking(usize::MAX, move || codec::decode::<LogState>(&bytes));
                let describe = |error| describe_failure(format_args!("the state has a {error}"));
                (Arc::new(decoded.await?.map_err(describe)?), hash)
            }
        };
        let copy = base.clone();
        let state = run_blocking(usize::MAX, move || LogState::clone(&copy)).await?;
        let is_consistent = head == end && has_checkpoint(&proposals, start.index, hash);
        *self.downloads.last_state.lock() = is_consistent.then_some((base, hash));
        let changes = Changes::State(CheckpointedLog { base: state, proposals }.into());
        Ok((Some((changes, Some(hash))), is_consistent))
    }

    /// Returns the commands from `head` to `end_index`, and the head that they lead to.
    async fn read_command_chunks(
        &self,
        sources: &Sources<'_>,
        mut head: ChainHead,
        end_index: u64,
    ) -> Result<(Vec<HashedProposal>, ChainHead)> {
        let (mut proposals, mut byte_count) = (Vec::new(), 0);
        let mut first_index = 0;
        while head.index < end_index {
            let missing_count = (end_index - head.index) as usize;
            let chunk = self.read_chunk(
                sources,
                &mut first_index,
                Request::GetCommandChunk(head),
                |response| {
                    let Response::CommandChunk(mut chunk) = response else { return None };
                    let chunk_bytes: usize = chunk.iter().map(HashedProposal::count_bytes).sum();
                    chunk.truncate(missing_count);
                    (chunk_bytes >= CHUNK_BYTES || chunk.len() == missing_count)
                        .then_some((chunk, chunk_bytes))
                },
            );
            let (chunk, chunk_bytes) = chunk.await?;
            head = chunk.iter().fold(head, |head, hashed| hashed.extend_chain(head));
            proposals.extend(chunk);
            byte_count += chunk_bytes as u64;
            check_size(byte_count)?;
        }
        Ok((proposals, head))
    }

    /// Returns the encoded state at `head`.
    async fn read_state_chunks(
        &self,
        sources: &Sources<'_>,
        head: ChainHead,
        state_bytes: u64,
    ) -> Result<Vec<u8>> {
        check_size(state_bytes)?;
        let (mut bytes, mut first_index) = (Vec::new(), 0);
        while let missing_bytes @ 1.. = state_bytes as usize - bytes.len() {
            let request = Request::GetStateChunk { head, offset: bytes.len() as u64 };
            let chunk =
                self.read_chunk(sources, &mut first_index, request, |response| match response {
                    Response::StateChunk(chunk)
                        if chunk.len() == missing_bytes.min(CHUNK_BYTES) =>
                    {
                        Some(chunk)
                    }
                    _ => None,
                });
            bytes.extend_from_slice(&chunk.await?);
        }
        Ok(bytes)
    }

    /// Returns the first whole chunk that any of `sources` gives for `request`. They are asked from
    /// `first_index` on, which then becomes that of the sender.
    async fn read_chunk<T>(
        &self,
        sources: &Sources<'_>,
        first_index: &mut usize,
        request: Request,
        extract_chunk: impl Fn(Response) -> Option<T>,
    ) -> Result<T> {
        let (connections, request, extract_chunk) =
            (&self.context.connections, &request, &extract_chunk);
        let indexes = (*first_index..sources.addresses.len()).chain(0..*first_index);
        let reads = Vec::from_iter(indexes.map(|index| async move {
            let address = &sources.addresses[index];
            let call = connections.run_transfer(address, Lane::Large, request, IDLE_TIMEOUT);
            match call.await.map(extract_chunk) {
                Ok(Some(chunk)) => Ok((index, chunk)),
                Ok(None) => Err(format!("server {} sent an incomplete chunk", address.number)),
                Err(error) => Err(format!("server {}: {error}", address.number)),
            }
        }));
        let read =
            read_from_any(connections.get_hedge_gate(Lane::Large), CHUNK_BYTES as u64, reads);
        let (index, chunk) = read
            .await
            .map_err(|cause| describe_failure(cause.as_deref().unwrap_or("no server is known")))?;
        *first_index = index;
        let sender = sources.addresses[index].number;
        sources.senders.lock().insert(sender);
        if sender != sources.leader_number {
            self.downloads.record_progress();
        }
        Ok(chunk)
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
