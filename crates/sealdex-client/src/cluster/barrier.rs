//! The read barrier, which brings the log's replica up to date in one round trip.
//!
//! The leader of term T returns its applied commands. At the same time a majority of its voters
//! state that they have voted in no later term. So no later leader existed when the barrier began,
//! and the reply contains every command acknowledged before then. No clock is involved.

use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::ServerId;
use sealdex_protocol::membership::Member;
use sealdex_protocol::message::{Changes, Request, Response, SyncReply, Witness};
use sealdex_protocol::state::ClusterState;
use sealdex_transport::Lane;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::head_reports::REPORT_INTERVAL;
use super::{Cluster, OPERATION_TIMEOUT, POLL_INTERVAL};
use crate::{Error, Result};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The lowest term that each server has reported since the barrier began.
#[derive(Default)]
struct Witnesses(HashMap<ServerId, u64>);

impl Witnesses {
    fn add_witness(&mut self, witness: Witness) {
        let term = self.0.entry(witness.server).or_insert(witness.term);
        *term = witness.term.min(*term);
    }

    fn confirm_term(&self, term: u64, voter_sets: &[Vec<ServerId>]) -> bool {
        let confirms = |voter: &&ServerId| self.0.get(voter).is_some_and(|&seen| seen <= term);
        !voter_sets.is_empty()
            && voter_sets.iter().all(|set| set.iter().filter(confirms).count() > set.len() / 2)
    }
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
        mut replies: mpsc::Receiver<Witness>,
    ) -> Result<()> {
        let seen_index = self.get_index().max(self.head_file.get_head().index);
        let start_time = Instant::now();
        let deadline = start_time + OPERATION_TIMEOUT;
        let mut retry_delay = 2 * self.health.get_hedge_delay(Lane::Interactive);
        let mut retry_timer = std::pin::pin!(sleep_until(Instant::now() + retry_delay));
        let mut witnesses = Witnesses::default();
        let mut latest: Option<SyncReply> = None;
        let mut syncs = FuturesUnordered::from_iter([self.sync_state(deadline)]);
        let mut probes = FuturesUnordered::new();
        for member in self.choose_witnesses(contacted) {
            probes.push(self.probe_term(member));
        }
        loop {
            tokio::select! {
                biased;
                Some(reply) = syncs.next() => witnesses.add_witness(latest.insert(reply?).leader),
                Some(witness) = replies.recv() => witnesses.add_witness(witness),
                Some(probed) = probes.next() => {
                    probed.into_iter().for_each(|witness| witnesses.add_witness(witness));
                }
                () = &mut retry_timer => {
                    if Instant::now() >= deadline {
                        return Err(Error::Unavailable(
                            "a majority of the servers did not confirm the leader".into(),
                        ));
                    }
                    if start_time.elapsed() >= REPORT_INTERVAL {
                        self.report_requested.notify_one();
                    }
                    if syncs.is_empty() {
                        self.leader.request_discovery();
                        syncs.push(self.sync_state(deadline));
                    }
                    for member in &self.get_membership().members {
                        if !witnesses.0.contains_key(&member.id) {
                            probes.push(self.probe_term(member.clone()));
                        }
                    }
                    retry_delay = (retry_delay * 2).min(2 * POLL_INTERVAL);
                    retry_timer.as_mut().reset(Instant::now() + retry_delay);
                }
            }
            if let Some(reply) = &latest
                && witnesses.confirm_term(reply.leader.term, &reply.voter_sets)
            {
                if reply.index < seen_index {
                    _ = self
                        .divergence
                        .set(Error::LogDiverged { seen_index, server_index: reply.index });
                }
                *self.voter_sets.lock() = reply.voter_sets.clone();
                self.check_divergence()?;
                self.record_head(reply.index, reply.entry);
                return Ok(());
            }
        }
    }

    /// Returns the voters that confirmed the last barrier: two sets during a change.
    pub fn get_voter_sets(&self) -> std::sync::Arc<Vec<Vec<ServerId>>> {
        self.voter_sets.lock().clone()
    }

    /// Returns the number of the server that last answered as the leader.
    pub fn get_leader_number(&self) -> Option<u16> {
        self.leader.get_leader_number()
    }

    pub(super) fn check_divergence(&self) -> Result<()> {
        self.divergence.get().cloned().map_or(Ok(()), Err)
    }

    /// Applies the leader's new commands. They are committed even if it no longer leads.
    async fn sync_state(&self, deadline: Instant) -> Result<SyncReply> {
        loop {
            let after_index = self
                .read_state(|state| (!state.membership.members.is_empty()).then_some(state.index));
            match self.call_leader(&Request::Sync { after_index }, deadline).await {
                Ok(Response::Synced(mut reply)) => {
                    self.apply_changes(&mut reply)?;
                    return Ok(reply);
                }
                Ok(_) => return Err(Error::Corrupt("unexpected response to a sync".into())),
                Err(error) if Instant::now() >= deadline => {
                    return Err(Error::Unavailable(format!(
                        "no leader answered, which needs a majority of the servers: {error}"
                    )));
                }
                Err(_) => self.wait_for_discovery().await,
            }
        }
    }

    fn apply_changes(&self, reply: &mut SyncReply) -> Result<()> {
        let mut state = self.state.write();
        self.check_divergence()?;
        let seen_index = state.index;
        let missing_count = reply.index.saturating_sub(seen_index) as usize;
        let is_applied = match &mut reply.changes {
            Changes::Commands(commands) => {
                let mut missing =
                    commands.iter().skip(commands.len().saturating_sub(missing_count));
                missing.all(|command| state.apply(command).is_ok())
            }
            Changes::State(_) if missing_count == 0 && !state.membership.members.is_empty() => true,
            Changes::State(newer) => {
                let is_successor = newer.index == reply.index && may_follow(&state, newer);
                if is_successor {
                    std::mem::swap(&mut *state, newer);
                }
                is_successor
            }
        };
        self.member_count.store(state.membership.members.len() as u32, Ordering::Relaxed);
        if !is_applied || (state.index <= reply.index && state.digest != reply.digest) {
            _ = self.divergence.set(Error::LogDiverged { seen_index, server_index: reply.index });
        }
        self.check_divergence()
    }

    /// Chooses the servers that complete a majority with the leader and `contacted`. A large
    /// cluster gets a few more, so that its slowest servers do not delay the barrier.
    fn choose_witnesses(&self, contacted: &[u16]) -> Vec<Member> {
        let membership = self.get_membership();
        let leader = self.get_leader_number();
        let others = membership.members.iter().filter(|Member { id, .. }| {
            Some(id.number) != leader && !contacted.contains(&id.number)
        });
        let mut others = self.health.rank_members(others, Lane::Interactive);
        let member_count = membership.members.len();
        let required = member_count / 2 + 1 + member_count / 12;
        others.sort_unstable_by_key(|&(rank, _)| rank);
        others.truncate(required.saturating_sub(member_count - others.len()));
        others.into_iter().map(|(_, member)| member.clone()).collect()
    }

    async fn probe_term(&self, member: Member) -> Option<Witness> {
        self.call_evaluate(&member, Lane::Interactive, Vec::new(), PROBE_TIMEOUT).await.ok()?.0
    }
}

/// Whether no version in `newer` is below that in `seen`. A whole state has no hash chain to check.
fn may_follow(seen: &ClusterState, newer: &ClusterState) -> bool {
    newer.catalog.version >= seen.catalog.version
        && seen.settings.iter().all(|(name, old)| {
            newer.settings.get(name).is_some_and(|new| new.version >= old.version)
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn term_needs_a_majority_of_each_voter_set_with_no_later_term() {
        let server = |number| ServerId { number, incarnation: 0 };
        let old_set: Vec<_> = [0, 1, 2].map(server).into();
        let joint = [old_set, [2, 3, 4].map(server).into()];
        let mut witnesses = Witnesses::default();
        witnesses.add_witness(Witness { server: server(0), term: 5 });
        witnesses.add_witness(Witness { server: server(1), term: 6 });
        witnesses.add_witness(Witness { server: ServerId { number: 2, incarnation: 1 }, term: 5 });
        assert!(!witnesses.confirm_term(5, &joint[..1]));
        witnesses.add_witness(Witness { server: server(2), term: 4 });
        assert!(witnesses.confirm_term(5, &joint[..1]));
        assert!(!witnesses.confirm_term(5, &joint));
        witnesses.add_witness(Witness { server: server(4), term: 5 });
        assert!(witnesses.confirm_term(5, &joint));
    }
}
