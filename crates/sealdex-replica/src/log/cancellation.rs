//! Makes the refusal of a request's command final.
//!
//! A leader that has received an authentic proposal can apply it later, whatever it has replied. So
//! a refusal counts only once the verified chain shows that the proposal can no longer apply.

use std::sync::atomic::Ordering::Relaxed;

use sealdex_protocol::command::Rejection;
use sealdex_protocol::proposal::Proposal;

use super::Log;
use crate::proposal::{FencedProposal, Maintenance};
use crate::{Error, Result};

/// What the replica shows about a proposal.
enum Outcome {
    Applied(u64),
    Excluded,
    Undecided,
}

impl Log {
    /// Refuses `proposal` without sending it if the leader probably would. That needs no cancellation.
    pub(super) async fn check_admission(
        &self,
        proposal: &Proposal,
    ) -> Result<Result<(), Rejection>> {
        if self.leader.is_refusing.load(Relaxed) {
            let probe = Box::pin(self.propose_command(Maintenance::Noop)).await;
            _ = probe.map_err(Error::into_unapplied)?;
        }
        let check_tail = || {
            let replica = self.replica.read();
            match replica.check_tail_space(&proposal.command) {
                Err(full) if replica.find_gateway_index(proposal) == Ok(None) => Err(full),
                _ => Ok(()),
            }
        };
        if check_tail().is_ok() {
            return Ok(Ok(()));
        }
        self.run_barrier().await?;
        Ok(check_tail())
    }

    /// Stops `proposal`, which was first sent at `start_index`, unless it has applied. Returns the
    /// index at which it has. Background work needs no cancellation.
    pub(super) async fn cancel_proposal(
        &self,
        proposal: &FencedProposal,
        start_index: u64,
    ) -> Result<Option<u64>> {
        let Some(cancellation) = proposal.create_cancellation(self.get_index()) else {
            return Ok(None);
        };
        let proposal = &Proposal { first_index: start_index, ..proposal.get_proposal().clone() };
        let mut failure = self.run_barrier().await.err();
        if failure.is_none() && matches!(self.find_outcome(proposal), Outcome::Undecided) {
            failure = Box::pin(self.submit_proposal(cancellation)).await.err();
        }
        match self.find_outcome(proposal) {
            Outcome::Applied(index) => Ok(Some(index)),
            Outcome::Excluded => Ok(None),
            Outcome::Undecided => {
                self.leader.is_refusing.store(true, Relaxed);
                let cause = failure.map(|error| format!(": {error}")).unwrap_or_default();
                let reason = format!("the log has not confirmed the leader's refusal{cause}");
                Err(Error::OutcomeUnknown { reason })
            }
        }
    }

    fn find_outcome(&self, proposal: &Proposal) -> Outcome {
        let replica = self.replica.read();
        let is_fenced = proposal.iter_fences().any(|id| {
            matches!(replica.get_requests().find_request(id, proposal.first_index), Ok(Some(_)))
        });
        match replica.find_gateway_index(proposal) {
            Ok(Some(index)) => Outcome::Applied(index),
            Ok(None) if is_fenced || replica.is_outdated(proposal) => Outcome::Excluded,
            Err(Rejection::RequestIdReused) => Outcome::Excluded,
            Ok(None) | Err(_) => Outcome::Undecided,
        }
    }
}
