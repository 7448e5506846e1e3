//! The read barrier, which brings the log's replica up to date, normally in one round trip.
//!
//! The leader of term T returns its applied commands. At the same time a majority of the servers
//! state that they have voted in no later term. So no later leader existed when the barrier began,
//! and the reply contains every command acknowledged before then. No clock is involved.
//!
//! The same statements carry each server's head. New commands are applied only when a majority has
//! them, so the leader alone can neither invent nor withhold one.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::message::Witness;
use sealdex_protocol::{EntryId, ServerId};
use sealdex_transport::Lane;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::head_reports::REPORT_INTERVAL;
use super::quorum::{Witnesses, supports_leader};
use super::verified_sync::VerifiedSync;
use crate::cluster::{Cluster, OPERATION_TIMEOUT, POLL_INTERVAL};
use crate::{Error, Result};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A barrier that takes longer requests an audit of the leader.
const AUDIT_DELAY: Duration = Duration::from_millis(400);

/// A reply of the leader that a quorum of `witnesses` supports.
struct SupportedSync {
    sync: VerifiedSync,
    membership: Arc<Membership>,
    witnesses: Witnesses,
}

impl Cluster {
    /// Applies every command that was acknowledged before the call.
    pub async fn run_barrier(&self) -> Result<()> {
        self.run_barrier_beside(&[], mpsc::channel(1).1).await
    }

    /// Runs a barrier that reuses the `replies` of the servers `contacted`, whose requests must not
    /// have been sent before the operation that needs the barrier began.
    pub async fn run_barrier_beside(
        &self,
        contacted: &[u16],
        replies: mpsc::Receiver<Witness>,
    ) -> Result<()> {
        self.retry_barrier(contacted, replies, None).await
    }

    /// Runs a barrier whose witnesses wait for the commit of `index`, which saves a second round trip.
    pub(super) async fn run_barrier_after(&self, index: u64) -> Result<()> {
        self.retry_barrier(&[], mpsc::channel(1).1, Some(index)).await
    }

    async fn retry_barrier(
        &self,
        mut contacted: &[u16],
        mut replies: mpsc::Receiver<Witness>,
        awaited_index: Option<u64>,
    ) -> Result<()> {
        let start_time = Instant::now();
        let peer_head = self.log.peers.get_head();
        let seen_index = self.log.head_file.get_head().seen.index.max(peer_head.index);
        loop {
            let supported = self
                .find_supported_sync(contacted, &mut replies, awaited_index, start_time)
                .await?;
            let server_index = supported.sync.leader.head.index;
            let mut result = match server_index < seen_index {
                true => Err(self.describe_divergence(server_index)),
                false => self.confirm_and_apply(supported).await,
            };
            if result.is_ok()
                && (self.log.peers.has_fork() || self.log.replica.read().lacks_head(peer_head))
            {
                result = Err(self.describe_divergence(server_index));
            }
            if result.is_ok() || start_time.elapsed() >= OPERATION_TIMEOUT {
                return result;
            }
            self.log.audit.request_audit();
            self.wait_for_discovery().await;
            contacted = &[];
        }
    }

    /// Returns the voters that confirmed the last barrier: two sets during a change.
    pub fn get_voter_sets(&self) -> Arc<Vec<Vec<ServerId>>> {
        self.log.voter_sets.lock().clone()
    }

    /// Returns the number of the server that last answered as the leader.
    pub fn get_leader_number(&self) -> Option<u16> {
        self.log.leader.get_leader_number()
    }

    async fn find_supported_sync(
        &self,
        contacted: &[u16],
        replies: &mut mpsc::Receiver<Witness>,
        awaited_index: Option<u64>,
        start_time: Instant,
    ) -> Result<SupportedSync> {
        let deadline = start_time + OPERATION_TIMEOUT;
        // The last attempt needs time to report its own failure.
        let deadline = deadline.max(Instant::now() + AUDIT_DELAY);
        let mut retry_delay = 2 * self.servers.health.get_hedge_delay(Lane::Interactive);
        let mut retry_timer = std::pin::pin!(sleep(retry_delay));
        let mut witnesses = Witnesses::default();
        let mut membership = self.get_membership();
        let mut latest: Option<VerifiedSync> = None;
        let mut may_repeat_early = true;
        let mut syncs = FuturesUnordered::from_iter([self.fetch_changes(deadline)]);
        let leader_number = self.get_leader_number();
        let is_asked = |number| Some(number) == leader_number || contacted.contains(&number);
        let chosen = self.choose_witnesses(&membership, is_asked, 0).into_iter();
        let mut probes = FuturesUnordered::from_iter(
            chosen.map(|member| self.probe_term(member, awaited_index)),
        );
        loop {
            let supports_latest = |witness: &Witness| {
                latest.as_ref().is_some_and(|sync| supports_leader(witness, &sync.leader))
            };
            let is_supporter = |number| witnesses.get_witness(number).is_some_and(supports_latest);
            let witness = tokio::select! {
                biased;
                Some(sync) = syncs.next() => {
                    let sync = sync?;
                    membership = sync.predict_membership(&self.log.replica.read());
                    witnesses.add_witness(sync.leader);
                    if sync.has_whole_state() {
                        // The log can grow faster than a whole state is transferred. So that state
                        // needs only a confirmed head, and the next sync is the one to be supported.
                        self.confirm_whole_state(sync, membership.clone(), deadline).await?;
                        let members = membership.members.iter().cloned();
                        probes.extend(members.map(|member| self.probe_term(member, None)));
                        syncs.push(self.fetch_changes(deadline.max(Instant::now() + AUDIT_DELAY)));
                        retry_timer.as_mut().reset(Instant::now() + POLL_INTERVAL);
                    } else {
                        latest = Some(sync);
                    }
                    None
                }
                Some(witness) = replies.recv() => {
                    Some(witness).filter(|witness| !is_supporter(witness.server.number))
                }
                Some(witness) = probes.next() => {
                    witness.filter(|witness| !is_supporter(witness.server.number))
                }
                () = &mut retry_timer => {
                    if Instant::now() >= deadline {
                        return Err(describe_missing_quorum());
                    }
                    if start_time.elapsed() >= REPORT_INTERVAL {
                        self.log.report_requested.notify_one();
                    }
                    if start_time.elapsed() >= AUDIT_DELAY {
                        self.log.audit.request_audit();
                    }
                    if syncs.is_empty() {
                        self.log.leader.request_discovery();
                        syncs.push(self.fetch_changes(deadline));
                    }
                    for member in &membership.members {
                        let number = member.id.number;
                        let is_undecided = latest.is_none() && witnesses.get_witness(number).is_some();
                        if !is_undecided && !is_supporter(number) {
                            probes.push(self.probe_term(member.clone(), None));
                        }
                    }
                    may_repeat_early = true;
                    retry_delay = (retry_delay * 2).min(POLL_INTERVAL);
                    retry_timer.as_mut().reset(Instant::now() + retry_delay);
                    None
                }
            };
            witness.into_iter().for_each(|witness| witnesses.add_witness(witness));
            let Some(VerifiedSync { leader, voter_sets, .. }) = &latest else { continue };
            if !witnesses.has_quorum(voter_sets, &membership, |other| other.term <= leader.term) {
                continue;
            }
            if witnesses.has_quorum(voter_sets, &membership, |other| supports_leader(other, leader))
            {
                let sync = latest.expect("it was just matched");
                return Ok(SupportedSync { sync, membership, witnesses });
            }
            // A witness has applied a command that the leader committed after its reply.
            if syncs.is_empty() && std::mem::take(&mut may_repeat_early) {
                syncs.push(self.fetch_changes(deadline));
            }
        }
    }

    /// Applies the whole state of `sync` if it is confirmed. Fails only after `deadline`.
    async fn confirm_whole_state(
        &self,
        sync: VerifiedSync,
        membership: Arc<Membership>,
        deadline: Instant,
    ) -> Result<()> {
        let mut witnesses = Witnesses::default();
        witnesses.add_witness(sync.leader);
        let supported = SupportedSync { sync, membership, witnesses };
        if let Err(error) = Box::pin(self.confirm_and_apply(supported)).await {
            self.log.report_requested.notify_one();
            self.log.audit.request_audit();
            self.log.leader.request_discovery();
            if Instant::now() + AUDIT_DELAY >= deadline {
                return Err(error);
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn confirm_and_apply(&self, supported: SupportedSync) -> Result<()> {
        let SupportedSync { sync, membership, mut witnesses } = supported;
        let head = sync.leader.head;
        let (is_applied, is_conflicting) = {
            let state = self.log.replica.read();
            (state.contains_head(head), sync.conflicts_with(&state))
        };
        if is_conflicting {
            return Err(self.describe_divergence(head.index));
        }
        *self.log.voter_sets.lock() = sync.voter_sets.clone();
        if is_applied {
            return Ok(());
        }
        witnesses.retain_witnesses(|witness| witness.head == head);
        let entry = self.confirm_head(&sync, &membership, witnesses).await;
        // A gateway has had such a head confirmed before, which matters if disks have filled since.
        let is_known =
            head == self.log.head_file.get_head().seen || head == self.log.peers.get_head();
        let entry =
            entry.or(is_known.then(EntryId::default)).ok_or_else(describe_missing_quorum)?;
        self.apply_changes(sync, entry)
    }

    /// Waits until a quorum has applied the head of `sync`, as the servers in `confirming` have.
    /// Returns an entry that all of them have applied.
    async fn confirm_head(
        &self,
        sync: &VerifiedSync,
        membership: &Membership,
        mut confirming: Witnesses,
    ) -> Option<EntryId> {
        let head = sync.leader.head;
        let mut asked = Vec::new();
        let mut calls = FuturesUnordered::new();
        let mut must_ask = true;
        while !confirming.has_quorum(&sync.voter_sets, membership, |_| true) {
            if must_ask || calls.is_empty() {
                let spare_count = if asked.is_empty() { 1 } else { membership.members.len() };
                let is_asked =
                    |number| confirming.get_witness(number).is_some() || asked.contains(&number);
                for member in self.choose_witnesses(membership, is_asked, spare_count) {
                    asked.push(member.id.number);
                    calls.push(
                        async move { self.request_digest(&member.address, head.index).await },
                    );
                }
            }
            let hedge_delay = self.servers.health.get_hedge_delay(Lane::Interactive);
            let reply =
                tokio::time::timeout(hedge_delay, calls.next()).await.unwrap_or(Some(None))?;
            let reply = reply.filter(|reply| reply.digest == Some(head.digest));
            must_ask = reply.is_none();
            reply.into_iter().for_each(|reply| confirming.add_witness(reply.witness));
        }
        Some(confirming.get_common_entry())
    }

    /// Chooses the servers that complete a majority with those that satisfy `is_asked`, and
    /// `spare_count` more. A large cluster gets a few more still, so that its slowest servers do not
    /// delay the barrier.
    fn choose_witnesses(
        &self,
        membership: &Membership,
        is_asked: impl Fn(u16) -> bool,
        spare_count: usize,
    ) -> Vec<Member> {
        let others = membership.members.iter().filter(|member| !is_asked(member.id.number));
        let mut others = self.servers.health.rank_members(others, Lane::Interactive);
        let member_count = membership.members.len();
        let required = member_count / 2 + 1 + member_count / 12 + spare_count;
        others.sort_unstable_by_key(|&(rank, _)| rank);
        others.truncate(required.saturating_sub(member_count - others.len()));
        others.into_iter().map(|(_, member)| member.clone()).collect()
    }

    async fn probe_term(&self, member: Member, awaited_index: Option<u64>) -> Option<Witness> {
        if let Some(index) = awaited_index {
            return Some(Box::pin(self.request_digest(&member.address, index)).await?.witness);
        }
        self.call_evaluate(&member, Lane::Interactive, Vec::new(), PROBE_TIMEOUT).await.ok()?.0
    }
}

fn describe_missing_quorum() -> Error {
    Error::Unavailable { reason: "a majority of the servers did not confirm the leader".into() }
}
