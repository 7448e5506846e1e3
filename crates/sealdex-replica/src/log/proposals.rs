//! Authenticates commands, sends them to the leader, and checks that they are in the chain.

use std::sync::atomic::Ordering::Relaxed;

use sealdex_protocol::chain::{DeduplicationWindow, LogState};
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::proposal::Proposal;
use sealdex_transport::CallError;
use sealdex_transport::waits::{WaitReason, begin_wait};
use tokio::time::{Instant, timeout, timeout_at};

use super::Log;
use super::verified_sync::Violation;
use crate::proposal::{FencedProposal, Maintenance};
use crate::tasks::OPERATION_TIMEOUT;
use crate::{Error, Result};

/// A leader's unverified statement that it has applied a proposal.
#[derive(Debug, PartialEq)]
pub struct CommitClaim {
    pub server_number: u16,
    pub index: u64,
}

fn is_key_rotation(proposal: &Proposal) -> bool {
    matches!(*proposal.command, Command::RotateKey(_) | Command::FinishKeyRotation(_))
}

impl Log {
    /// Proposes `command` with a random request ID. See [`Self::submit_proposal`].
    pub async fn propose_command(
        &self,
        command: impl Into<Maintenance>,
    ) -> Result<Result<u64, Rejection>> {
        self.submit_proposal(FencedProposal::from_maintenance(command.into(), self.get_index()))
            .await
    }

    /// Calls `read` with the recent request IDs, under the replica's lock.
    pub fn read_requests<T>(&self, read: impl FnOnce(&DeduplicationWindow) -> T) -> T {
        read(self.replica.read().get_requests())
    }

    /// Returns the highest index that this client or, by its report, another gateway has seen.
    pub fn get_known_index(&self) -> u64 {
        let reported = self.peers.heads.lock().iter_heads().map(|head| head.seen.index).max();
        self.get_index().max(reported.unwrap_or(0))
    }

    /// Returns the index at which `proposal` was applied, or the reason why it never will be.
    ///
    /// After a success, the replica and the head file include the command.
    pub async fn submit_proposal(
        &self,
        proposal: FencedProposal,
    ) -> Result<Result<u64, Rejection>> {
        if proposal.is_request()
            && let Err(rejection) = self.check_admission(proposal.get_proposal()).await?
        {
            return Ok(Err(rejection));
        }
        let start_index = self.get_index();
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        let mut may_apply = false;
        loop {
            let claim = match self.send_proposal(&proposal, may_apply, deadline).await {
                Ok(Ok(claim)) => claim,
                Ok(Err(rejection)) => {
                    return self.confirm_refusal(&proposal, start_index, Ok(rejection)).await;
                }
                Err(error @ Error::Overloaded { .. }) => {
                    return self.confirm_refusal(&proposal, start_index, Err(error)).await;
                }
                Err(error) => return Err(error),
            };
            let Ok(found) = timeout(
                OPERATION_TIMEOUT,
                self.find_proposal(proposal.get_proposal(), claim.index),
            )
            .await
            else {
                return Err(Error::OutcomeUnknown {
                    reason: "no majority confirmed the commit".into(),
                });
            };
            // An honest leader's command can have left the window while this client was paused.
            if found == Err(Rejection::Expired) {
                return Err(Error::OutcomeUnknown { reason: Rejection::Expired.to_string() });
            }
            if let Ok(Some(index)) = found {
                // Other commands may be lost until a request or a deletion of files depends on them.
                match proposal.is_request() || is_key_rotation(proposal.get_proposal()) {
                    true => self.record_acknowledgment(index).await?,
                    false => self.record_head(index).await?,
                }
                return Ok(Ok(index));
            }
            let violation = Violation::FalseCommit { index: claim.index };
            let reason = self.describe_and_report(claim.server_number, &violation);
            timeout_at(deadline, self.wait_for_discovery())
                .await
                .map_err(|_| Error::OutcomeUnknown { reason })?;
            may_apply = true;
        }
    }

    /// Retries `proposal` until a leader reports its outcome. `may_apply` says that an earlier
    /// attempt is undecided. The refusal of a request's command is only a claim.
    #[doc(hidden)]
    pub async fn send_proposal(
        &self,
        proposal: &FencedProposal,
        mut may_apply: bool,
        deadline: Instant,
    ) -> Result<Result<CommitClaim, Rejection>> {
        let _wait = begin_wait(WaitReason::Commit);
        // A leader that has refused a request's command still has it.
        let mut is_received = false;
        loop {
            let (key, seen, versioned) = {
                let replica = self.replica.read();
                let key = self.context.keys.select_log_key(&replica);
                (key, replica.get_head(), proposal.select_version(&replica))
            };
            let request = Request::Propose(key.authenticate_proposal(&versioned, seen));
            let is_raised = versioned.get_proposal().version > proposal.get_proposal().version;
            let error = match self.call_leader(&request, deadline).await {
                Ok((server_number, Response::Committed { index })) => {
                    self.leader.is_refusing.store(false, Relaxed);
                    return Ok(Ok(CommitClaim { server_number, index }));
                }
                Ok(_) => {
                    return Err(Error::OutcomeUnknown { reason: "unexpected response".into() });
                }
                Err(error) => error,
            };
            is_received |= proposal.is_request() && !matches!(error, CallError::NotSent { .. });
            match &error {
                // The replica was behind.
                CallError::Server(ServerError::Rejected(rejection))
                    if *rejection == Rejection::UnknownHead
                        || (is_raised
                            && matches!(rejection, Rejection::VersionNotActive { .. })) =>
                {
                    match self.run_barrier().await {
                        Err(error) if may_apply || is_received => {
                            self.leader.is_refusing.store(true, Relaxed);
                            return Err(Error::OutcomeUnknown { reason: error.to_string() });
                        }
                        result => result?,
                    }
                }
                CallError::Server(ServerError::Rejected(rejection)) => {
                    let is_decided = !may_apply
                        || proposal.is_request()
                        || self.excludes_earlier_attempt(proposal.get_proposal(), rejection).await;
                    if !is_decided {
                        return Err(Error::OutcomeUnknown { reason: error.to_string() });
                    }
                    return Ok(Err(rejection.clone()));
                }
                CallError::Server(ServerError::Overloaded) if !may_apply => {
                    return Err(Error::Overloaded {
                        reason: "the leader's proposal queue is full".into(),
                    });
                }
                CallError::Timeout
                | CallError::Disconnected { .. }
                | CallError::Server(ServerError::OutcomeUnknown | ServerError::Internal { .. }) => {
                    may_apply = true;
                }
                CallError::NotSent { .. } | CallError::Server(ServerError::Overloaded) => {}
                CallError::Server(_) => self.leader.is_refusing.store(true, Relaxed),
            }
            if Instant::now() >= deadline {
                let reason = format!("no leader with a majority of the servers answered: {error}");
                return Err(if may_apply || is_received {
                    Error::OutcomeUnknown { reason }
                } else {
                    Error::Unavailable { reason }
                });
            }
            self.wait_for_discovery().await;
        }
    }

    /// Whether `rejection` of a retry shows that no attempt of `proposal` has applied or ever will.
    async fn excludes_earlier_attempt(&self, proposal: &Proposal, rejection: &Rejection) -> bool {
        match rejection {
            // Deduplication found no earlier attempt, and a closed session rejects a delayed one.
            Rejection::SessionClosed(_) => true,
            Rejection::Conflict => {
                _ = self.run_barrier().await;
                let replica = self.replica.read();
                replica.is_outdated(proposal) && replica.find_gateway_index(proposal) == Ok(None)
            }
            _ => false,
        }
    }

    /// Whether the replica probably lacks only the commands of the last few milliseconds.
    pub fn is_replica_recent(&self) -> bool {
        self.barriers.has_running_barrier() || self.get_known_index() == self.get_index()
    }

    /// Returns the index of `proposal` in the verified chain, which should have it at `claimed_index`.
    pub(super) async fn find_proposal(
        &self,
        proposal: &Proposal,
        claimed_index: u64,
    ) -> Result<Option<u64>, Rejection> {
        while self.wait_for_index(claimed_index).await.is_err() {}
        self.replica.read().find_gateway_index(proposal)
    }

    /// Returns the leader's `refusal` of `proposal` once it is final, or the index at which the
    /// proposal has applied nevertheless.
    async fn confirm_refusal(
        &self,
        proposal: &FencedProposal,
        start_index: u64,
        refusal: Result<Rejection>,
    ) -> Result<Result<u64, Rejection>> {
        if let Ok(rejection) = &refusal {
            self.confirm_earlier_request(proposal.get_proposal(), rejection).await?;
        }
        let Some(index) = self.cancel_proposal(proposal, start_index).await? else {
            return refusal.map(Err);
        };
        self.record_acknowledgment(index).await?;
        Ok(Ok(index))
    }

    /// Checks in the verified chain a `rejection` which says that another command has done the work of
    /// `proposal`, or has ended it. Callers take such a rejection for success.
    async fn confirm_earlier_request(
        &self,
        proposal: &Proposal,
        rejection: &Rejection,
    ) -> Result<()> {
        let is_confirmed: fn(&LogState, &Proposal) -> bool = match rejection {
            Rejection::Superseded => |state, proposal| {
                let find_request = |id| state.get_requests().find_request(id, proposal.first_index);
                matches!(proposal.fence.map(find_request), Some(Ok(Some(_))))
            },
            Rejection::RequestIdReused => |state, proposal| {
                state.find_gateway_index(proposal) == Err(Rejection::RequestIdReused)
            },
            Rejection::JobChanged => |state, proposal| state.has_changed_job(proposal),
            // After these, a caller fails, or decides again from the replica.
            Rejection::TailFull
            | Rejection::TooManySessions
            | Rejection::SessionClosed(_)
            | Rejection::TaskClaimed
            | Rejection::Conflict
            | Rejection::ObjectMissing(_)
            | Rejection::NotDurable(_)
            | Rejection::Expired
            | Rejection::UnknownHead
            | Rejection::Invalid { .. }
            | Rejection::Membership(_)
            | Rejection::TooManyScans
            | Rejection::VersionNotActive { .. } => return Ok(()),
        };
        let barrier = self.run_barrier().await;
        if !is_confirmed(&self.replica.read(), proposal) {
            let reason = match barrier {
                Ok(()) => format!("the log does not confirm the leader's reply: {rejection}"),
                Err(error) => error.to_string(),
            };
            return Err(Error::OutcomeUnknown { reason });
        }
        self.record_acknowledgment(self.get_index()).await
    }

    /// Returns once the commands up to `index` may be acknowledged.
    pub async fn record_acknowledgment(&self, index: u64) -> Result<()> {
        let _wait = begin_wait(WaitReason::Acknowledgment);
        let (recorded, secured) = tokio::join!(self.record_head(index), self.secure_index(index));
        recorded.and(secured)
    }

    /// Makes a head at or after `index` outlive this process, and known to the other gateways.
    async fn record_head(&self, index: u64) -> Result<()> {
        let flush = timeout(OPERATION_TIMEOUT, self.head_file.flush());
        let reason = match tokio::join!(flush, self.share_head(index)).0 {
            Err(_) => "the gateway's disk is stalled",
            Ok(_) if self.peers.has_fork() => {
                "the servers have shown another gateway a different log"
            }
            Ok(_) => return Ok(()),
        };
        Err(Error::OutcomeUnknown { reason: reason.into() })
    }
}
