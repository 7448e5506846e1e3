//! The state at a checkpoint, which a background thread derives from that at the previous one.

use std::sync::{Arc, LazyLock};

use sealdex_protocol::chain::{ChainHead, HashedProposal, LogState};
use sealdex_protocol::message::ServerError;
use tokio::task::spawn_blocking;

type ComputeState = Box<dyn FnOnce() -> Arc<LogState> + Send>;

/// With a large object table, applying the commands between two checkpoints takes longer than the
/// election timeout. So it must not happen under the lock of the applied state.
pub(in crate::log) struct Base {
    pub head: ChainHead,
    state: LazyLock<Arc<LogState>, ComputeState>,
}

impl Base {
    pub(super) fn from_state(state: LogState) -> Arc<Self> {
        Self::new(state.get_head(), Box::new(|| state.into()))
    }

    fn new(head: ChainHead, compute_state: ComputeState) -> Arc<Self> {
        Arc::new(Self { head, state: LazyLock::new(compute_state) })
    }

    /// Returns at once. `proposals` must lead from this state to `head`.
    pub(super) fn advance_to(
        self: Arc<Self>,
        head: ChainHead,
        proposals: Vec<HashedProposal>,
    ) -> Arc<Self> {
        let compute_state = move || {
            let mut state = self.wait_for_state();
            drop(self);
            for hashed in &proposals {
                let result = Arc::make_mut(&mut state).append_proposal(hashed);
                result.expect("the same state has accepted the command");
            }
            state
        };
        let next = Self::new(head, Box::new(compute_state));
        let base = next.clone();
        // Without the thread, the first reader computes the state.
        _ = std::thread::Builder::new().spawn(move || drop(base.wait_for_state()));
        next
    }

    /// Blocks the thread.
    pub(super) fn wait_for_state(&self) -> Arc<LogState> {
        self.state.clone()
    }

    pub async fn load_state(self: Arc<Self>) -> Result<Arc<LogState>, ServerError> {
        let state = spawn_blocking(move || self.wait_for_state()).await;
        state.map_err(|error| ServerError::Internal { reason: error.to_string() })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use sealdex_protocol::command::Command;
    use sealdex_protocol::proposal::Proposal;

    use super::*;

    #[test]
    fn advancing_does_not_wait_for_the_previous_state() {
        let mut expected = LogState::default();
        let (sender, receiver) = mpsc::channel::<LogState>();
        let receive_state = move || receiver.recv_timeout(Duration::from_secs(60)).unwrap().into();
        let mut base = Base::new(expected.get_head(), Box::new(receive_state));
        for _ in 0..3 {
            let hashed = HashedProposal::from(Proposal::new(Command::Noop, expected.index));
            expected.append_proposal(&hashed).unwrap();
            base = base.advance_to(expected.get_head(), vec![hashed]);
        }
        sender.send(LogState::default()).unwrap();
        assert_eq!(base.wait_for_state().compute_hash(), expected.compute_hash());
    }
}
