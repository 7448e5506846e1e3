//! Finds the leader and sends requests to it.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::proposal::Proposal;
use sealdex_transport::{CallError, Lane};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, OPERATION_TIMEOUT};
use crate::{Error, Result};

/// While a request waits for the leader, other servers are asked for a newer one this often.
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(25);
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct LeaderLocator {
    /// The term and address of the last server that answered as the leader.
    current: watch::Sender<Option<(u64, Arc<ServerAddress>)>>,
    discovery_requested: Notify,
}

impl LeaderLocator {
    pub fn request_discovery(&self) {
        self.discovery_requested.notify_one();
    }

    pub fn get_leader_number(&self) -> Option<u16> {
        self.current.borrow().as_ref().map(|(_, address)| address.number)
    }
}

impl Cluster {
    /// Proposes `command` with a random request ID. See [`Self::submit_proposal`].
    pub async fn propose_command(&self, command: Command) -> Result<Result<u64, Rejection>> {
        self.submit_proposal(Proposal::new(command, self.get_index())).await
    }

    /// Returns the index at which `proposal` was applied, or the reason why it never will be.
    pub async fn submit_proposal(&self, proposal: Proposal) -> Result<Result<u64, Rejection>> {
        self.check_divergence()?;
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        let command = proposal.command.clone();
        let request = Request::Propose(proposal);
        let mut may_apply = false;
        let mut fenced_rejection = None;
        loop {
            let error = match self.call_leader(&request, deadline).await {
                Ok(Response::Committed { index, entry }) => {
                    self.record_head(index, entry);
                    return match timeout(OPERATION_TIMEOUT, self.head_file.flush()).await {
                        Ok(()) => Ok(Ok(index)),
                        Err(_) => {
                            Err(Error::OutcomeUnknown("the gateway's disk is stalled".into()))
                        }
                    };
                }
                Ok(_) => return Err(Error::OutcomeUnknown("unexpected response".into())),
                Err(error) => error,
            };
            match &error {
                // Deduplication found no earlier attempt, and a closed session rejects a delayed one.
                CallError::Server(ServerError::Rejected(closed @ Rejection::SessionClosed(_))) => {
                    return Ok(Err(fenced_rejection.unwrap_or(closed.clone())));
                }
                CallError::Server(ServerError::Rejected(rejection)) if may_apply => {
                    if fenced_rejection.is_some() || !self.fence_update(&command, rejection).await {
                        return Err(Error::OutcomeUnknown(error.to_string()));
                    }
                    fenced_rejection = Some(rejection.clone());
                    continue;
                }
                CallError::Server(ServerError::Rejected(rejection)) => {
                    return Ok(Err(rejection.clone()));
                }
                CallError::Server(ServerError::Overloaded) if !may_apply => {
                    return Err(Error::Overloaded("the leader's proposal queue is full".into()));
                }
                CallError::Timeout
                | CallError::Disconnected(_)
                | CallError::Server(ServerError::OutcomeUnknown | ServerError::Internal(_)) => {
                    may_apply = true;
                }
                CallError::NotSent(_) | CallError::Server(_) => {}
            }
            if Instant::now() >= deadline {
                let reason = format!("no leader with a majority of the servers answered: {error}");
                return Err(if may_apply { Error::OutcomeUnknown } else { Error::Unavailable }(
                    reason,
                ));
            }
            self.wait_for_discovery().await;
        }
    }

    /// Makes one attempt, which ends early when another server becomes the leader.
    pub(super) async fn call_leader(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> Result<Response, CallError> {
        let mut changes = self.leader.current.subscribe();
        let Some((term, address)) = changes.borrow_and_update().clone() else {
            return Err(CallError::Server(ServerError::NotReady("no leader is known".into())));
        };
        let wait_for_change = async {
            while timeout(DISCOVERY_INTERVAL, changes.changed()).await.is_err() {
                self.leader.request_discovery();
            }
        };
        let remaining = deadline.saturating_duration_since(Instant::now());
        let result = tokio::select! {
            biased;
            result = self.connections.call(&address, Lane::Interactive, request, remaining) => result,
            () = wait_for_change => Err(CallError::Timeout),
        };
        if let Err(CallError::Server(ServerError::NotLeader { .. })) = result {
            let current = &self.leader.current;
            current.send_if_modified(|leader| leader.take_if(|leader| leader.0 == term).is_some());
        }
        result
    }

    /// Waits briefly for news of the leader, after a failed attempt.
    pub(super) async fn wait_for_discovery(&self) {
        let mut changes = self.leader.current.subscribe();
        self.leader.request_discovery();
        _ = timeout(DISCOVERY_INTERVAL, changes.changed()).await;
    }

    /// Serves discovery requests, at a rate that does not depend on the number of waiting callers.
    pub(super) async fn locate_leaders(self: Arc<Self>) {
        loop {
            self.leader.discovery_requested.notified().await;
            for address in self.list_addresses().choose_multiple(&mut rand::rng(), 3) {
                self.spawn_task(self.clone().ask_for_leader(address.clone()));
            }
            sleep(DISCOVERY_INTERVAL).await;
        }
    }

    /// Asks `address`, and then the server that it names. Only a leader's own answer counts.
    async fn ask_for_leader(self: Arc<Self>, mut address: ServerAddress) {
        let request = Request::Sync { after_index: Some(u64::MAX) };
        for _ in 0..2 {
            let call =
                self.connections.call(&address, Lane::Interactive, &request, DISCOVERY_TIMEOUT);
            match call.await {
                Ok(Response::Synced(reply)) => {
                    self.leader.current.send_if_modified(|leader| {
                        let is_newer = leader.as_ref().is_none_or(|old| old.0 < reply.leader.term);
                        if is_newer {
                            *leader = Some((reply.leader.term, Arc::new(address)));
                        }
                        is_newer
                    });
                    return;
                }
                Err(CallError::Server(ServerError::NotLeader { leader: Some(leader) }))
                    if Some(leader.number) != self.leader.get_leader_number() =>
                {
                    address = leader;
                }
                _ => return,
            }
        }
    }
}
