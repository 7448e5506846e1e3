//! The last checkpoint's state and the recent commands, from which gateways verify the log.

use std::collections::VecDeque;
use std::sync::Arc;

use sealdex_protocol::chain::{ChainHead, CheckpointedLog, Digest, HashedProposal, LogState};
use sealdex_protocol::command::{Checkpoint, Command, Rejection};
use sealdex_protocol::limits::CHUNK_BYTES;
use sealdex_protocol::message::Changes;

use super::base::Base;

/// A gateway that is further behind than this, and than the checkpoint, receives the whole state.
const MAX_RECENT_BYTES: usize = 32 << 20;
/// A larger state takes longer to download, and its reader then needs the commands of that time.
const RECENT_BYTES_PER_OBJECT: usize = 256;

/// Every `state` parameter is the state that the recorded commands lead to.
#[derive(Default)]
pub(super) struct History {
    /// The state at the last checkpoint, or the one that a gateway is about to adopt.
    base: Option<Arc<Base>>,
    /// At least the commands after `base`, each with the digest that precedes it.
    commands: VecDeque<(Digest, HashedProposal)>,
    byte_count: usize,
}

impl History {
    /// Returns the history of `log` and the state that it leads to.
    pub fn replay_log(log: CheckpointedLog) -> Result<(Self, LogState), Rejection> {
        let mut state = log.base.clone();
        let mut history = Self { base: Some(Base::from_state(log.base)), ..Self::default() };
        for hashed in log.proposals {
            let previous = state.get_head().digest;
            state.append_proposal(&hashed)?;
            history.record_command(&state, previous, hashed);
        }
        Ok((history, state))
    }

    pub fn has_base(&self) -> bool {
        self.base.is_some()
    }

    /// The returned function waits for the state of the base.
    pub fn export_log(&self, state: &LogState) -> impl FnOnce() -> CheckpointedLog + use<> {
        let base = self.get_base(state);
        let offset = self.find_offset(state, base.head.index);
        let proposals = self.list_proposals(offset.expect("commands after the base are kept"));
        move || CheckpointedLog { base: LogState::clone(&base.wait_for_state()), proposals }
    }

    /// Returns the state from which a gateway starts.
    pub fn get_base(&self, state: &LogState) -> Arc<Base> {
        self.base.clone().unwrap_or_else(|| Base::from_state(state.clone()))
    }

    /// Returns the head at `index`, if the commands after it are kept.
    pub fn find_head(&self, state: &LogState, index: u64) -> Option<ChainHead> {
        let next = self.commands.get(self.find_offset(state, index)?);
        Some(next.map_or(state.get_head(), |next| ChainHead { index, digest: next.0 }))
    }

    /// Returns the commands after `head` that start within a chunk, if they are kept.
    pub fn get_chunk(&self, state: &LogState, head: ChainHead) -> Option<Vec<HashedProposal>> {
        self.find_head(state, head.index).filter(|found| *found == head)?;
        let commands = self.commands.range(self.find_offset(state, head.index)?..);
        let mut byte_count = 0;
        let chunk = commands.map(|(_, hashed)| hashed).take_while(|hashed| {
            byte_count += hashed.count_bytes();
            byte_count - hashed.count_bytes() < CHUNK_BYTES
        });
        Some(chunk.cloned().collect())
    }

    /// Whether the commands after `after_index` are kept, and have at most `max_bytes`.
    pub fn fits_in(&self, state: &LogState, after_index: u64, max_bytes: usize) -> bool {
        let Some(offset) = self.find_offset(state, after_index) else { return false };
        let mut sizes = self.commands.range(offset..).map(|(_, hashed)| hashed.count_bytes());
        sizes.try_fold(max_bytes, usize::checked_sub).is_some()
    }

    pub fn get_commands(&self, state: &LogState, after_index: u64) -> Option<Changes> {
        let offset = self.find_offset(state, after_index)?;
        let previous = self.commands.get(offset).map_or(state.get_head().digest, |next| next.0);
        Some(Changes::Commands { previous, proposals: self.list_proposals(offset) })
    }

    /// Fails if the state at `checkpoint` is not available.
    ///
    /// No gateway can verify the state of the first checkpoint, so each server compares it with its
    /// own. Even a rejected attempt sets the base, so that the next does not race other commands.
    pub fn admit_checkpoint(
        &mut self,
        state: &LogState,
        checkpoint: &Checkpoint,
    ) -> Result<(), Rejection> {
        let is_first = state.get_checkpoint().is_none();
        self.base.take_if(|base| is_first && !state.contains_head(base.head));
        let base = self.base.get_or_insert_with(|| Base::from_state(state.clone()));
        let is_admitted = match is_first {
            true => {
                checkpoint.index == base.head.index
                    && checkpoint.state_hash == base.wait_for_state().compute_hash()
            }
            false => (base.head.index..=state.index).contains(&checkpoint.index),
        };
        if is_admitted { Ok(()) } else { Err(Rejection::Conflict) }
    }

    /// Records the last command of `state`.
    pub fn record_command(&mut self, state: &LogState, previous: Digest, hashed: HashedProposal) {
        let command = hashed.get_proposal().command.clone();
        self.byte_count += measure_memory(&hashed);
        self.commands.push_back((previous, hashed));
        if let Command::Checkpoint(checkpoint) = &*command
            && let Some(base) = self.base.take()
        {
            let index = checkpoint.index.clamp(base.head.index, state.index);
            let [start, end] = [base.head.index, index]
                .map(|index| self.commands.len() - (state.index - index) as usize);
            let proposals = self.commands.range(start..end).map(|(_, hashed)| hashed.clone());
            let head = self.find_head(state, index).expect("commands after the base are kept");
            self.base = Some(base.advance_to(head, proposals.collect()));
        }
        let required_count = self.base.as_ref().map_or(0, |base| state.index - base.head.index);
        let max_bytes = MAX_RECENT_BYTES + RECENT_BYTES_PER_OBJECT * state.objects.count_objects();
        while self.byte_count > max_bytes
            && self.commands.len() as u64 > required_count
            && let Some((_, oldest)) = self.commands.pop_front()
        {
            self.byte_count -= measure_memory(&oldest);
        }
    }

    /// Returns the offset in `commands` of the command that follows `index`.
    fn find_offset(&self, state: &LogState, index: u64) -> Option<usize> {
        self.commands.len().checked_sub(state.index.saturating_sub(index).try_into().ok()?)
    }

    fn list_proposals(&self, offset: usize) -> Vec<HashedProposal> {
        self.commands.range(offset..).map(|(_, hashed)| hashed.clone()).collect()
    }
}

/// A proposal is kept both encoded and decoded.
fn measure_memory(hashed: &HashedProposal) -> usize {
    size_of::<(Digest, HashedProposal, Command)>() + 2 * hashed.count_bytes()
}
