//! Sends the requests of one barrier, and follows the steps that its [`BarrierState`] chooses.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::seq::IndexedRandom;
use sealdex_protocol::membership::Member;
use sealdex_protocol::message::{DigestReply, Witness};
use sealdex_transport::Lane;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::Log;
use super::barrier_queue::{BarrierReceiver, Freshness, RunningBarrier};
use super::barrier_state::{BarrierState, Step};
use super::download_state::DOWNLOAD_TIMEOUT;
use super::head_reports::REPORT_INTERVAL;
use super::verified_sync::VerifiedSync;
use crate::tasks::{OPERATION_TIMEOUT, POLL_INTERVAL};
use crate::{Error, Result};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A barrier that takes longer requests an audit of the leader.
const AUDIT_DELAY: Duration = Duration::from_millis(400);

pub(super) struct BarrierOptions<'a> {
    /// The servers whose witnesses arrive through `replies`.
    pub contacted: &'a [u16],
    pub replies: mpsc::Receiver<Witness>,
    /// The witnesses wait for the commit of this index, which saves a second round trip.
    pub awaited_index: Option<u64>,
    pub running: RunningBarrier<'a>,
    /// Whether the leader's reply may have any size.
    pub is_download: bool,
}

impl<'a> BarrierOptions<'a> {
    /// Returns the options of a barrier that requests all of its witnesses itself.
    pub fn new(running: RunningBarrier<'a>) -> Self {
        let replies = mpsc::channel(1).1;
        Self { running, contacted: &[], replies, awaited_index: None, is_download: false }
    }
}

enum Reply {
    Leader(Result<VerifiedSync>),
    Follower(Option<VerifiedSync>),
    Witness(u16, Option<Witness>),
    Digest(Option<DigestReply>),
}

/// One attempt of a barrier.
struct BarrierCalls<'a> {
    log: &'a Log,
    state: BarrierState,
    deadline: Instant,
    is_download: bool,
    calls: FuturesUnordered<BoxFuture<'a, Reply>>,
    is_syncing: bool,
    /// The servers whose witness has been requested and has not arrived.
    probed_servers: Vec<u16>,
    /// Whether the waiters that need no leader are still waiting.
    serves_readers: bool,
    /// Whether a sync may be repeated before the next timeout.
    may_repeat_sync: bool,
    /// The servers that were asked for a digest. From then on, the sync is not replaced.
    digest_servers: Vec<u16>,
    pending_digest_count: usize,
    /// Whether more servers must be asked, if digests are needed.
    needs_more_digests: bool,
}

impl Log {
    /// Runs a barrier until `result` arrives from it or from a later one.
    pub(super) async fn drive_barrier(
        &self,
        mut options: BarrierOptions<'_>,
        result: BarrierReceiver,
    ) -> Result<()> {
        tokio::select! {
            biased;
            result = result => result?,
            result = self.retry_barrier(&mut options) => {
                options.running.publish_result(&result);
                result
            }
        }
    }

    /// Runs the barriers that fetch a large backlog, one at a time and each to its end. Concurrent
    /// copies would fill the connection, so that none arrives before its timeout.
    pub(crate) async fn run_downloads(self: Arc<Self>) {
        loop {
            self.download_requested.notified().await;
            let (running, _) = self.barriers.begin_barrier(Freshness::Committed);
            let mut options = BarrierOptions { is_download: true, ..BarrierOptions::new(running) };
            let result = self.retry_barrier(&mut options).await;
            options.running.publish_result(&result);
        }
    }

    async fn retry_barrier(&self, options: &mut BarrierOptions<'_>) -> Result<()> {
        let start_time = Instant::now();
        let mut first_state_refusal = None;
        loop {
            match BarrierCalls::new(self, start_time, options.is_download)
                .run_attempt(options, start_time)
                .await
            {
                Ok(ControlFlow::Break(())) => return Ok(()),
                Ok(ControlFlow::Continue(())) => {}
                Err(error @ Error::WrongMasterKey) => return Err(error),
                Err(error)
                    if start_time.elapsed() >= OPERATION_TIMEOUT
                        && (self.has_state() || !self.downloads.is_in_progress()) =>
                {
                    // Its leader is avoided, so the last attempt may have found none.
                    return Err(first_state_refusal.filter(|_| !self.has_state()).unwrap_or(error));
                }
                Err(error) => {
                    if matches!(error, Error::LogDiverged { .. }) {
                        first_state_refusal = Some(error);
                    }
                    self.audit.request_audit();
                    self.report_requested.notify_one();
                    self.wait_for_discovery().await;
                    if !self.has_state() {
                        sleep(POLL_INTERVAL).await;
                    }
                }
            }
            options.contacted = &[];
        }
    }
}

impl<'a> BarrierCalls<'a> {
    fn new(log: &'a Log, start_time: Instant, is_download: bool) -> Self {
        let timeout = if is_download { DOWNLOAD_TIMEOUT } else { OPERATION_TIMEOUT };
        Self {
            log,
            state: BarrierState::new(
                &log.replica.read(),
                log.head_file.get_head(),
                &log.peers.heads.lock(),
            ),
            // The last attempt needs time to report its own failure.
            deadline: (start_time + timeout).max(Instant::now() + AUDIT_DELAY),
            is_download,
            calls: FuturesUnordered::new(),
            is_syncing: false,
            probed_servers: Vec::new(),
            serves_readers: true,
            may_repeat_sync: true,
            digest_servers: Vec::new(),
            pending_digest_count: 0,
            needs_more_digests: true,
        }
    }

    /// Continues after it has applied a whole state, which proves nothing about freshness.
    async fn run_attempt(
        &mut self,
        options: &mut BarrierOptions<'_>,
        start_time: Instant,
    ) -> Result<ControlFlow<()>> {
        let log = self.log;
        let mut retry_delay = 2 * log.context.health.get_hedge_delay(Lane::Interactive);
        let mut retry_timer = std::pin::pin!(sleep(retry_delay));
        let mut timeout_count = 0;
        self.request_sync();
        let leader_number = log.get_leader_number();
        let is_asked =
            |number| Some(number) == leader_number || options.contacted.contains(&number);
        for member in self.choose_witnesses(is_asked, 0) {
            self.request_witness(member, options.awaited_index);
        }
        loop {
            let step = self.state.choose_step(&log.replica.read(), &log.peers.heads.lock());
            match step {
                Step::Wait => {
                    // Commands that a follower shows get one more timeout for their confirmation.
                    let has_follower_ahead =
                        || !self.state.list_witnesses_ahead(&log.replica.read()).is_empty();
                    if self.serves_readers
                        && timeout_count > 0
                        && (timeout_count > 1 || !has_follower_ahead())
                        && self
                            .state
                            .is_current_without_leader(&log.replica.read(), &log.peers.heads.lock())
                    {
                        options.running.release_readers();
                        self.serves_readers = false;
                    }
                }
                Step::RepeatSync => {
                    if !self.is_syncing && std::mem::take(&mut self.may_repeat_sync) {
                        self.request_sync();
                    }
                }
                Step::RequestDigests { index } => self.request_digests(index)?,
                Step::Apply { entry } => {
                    let sync = self.state.sync.as_mut().expect("a sync was confirmed");
                    let has_whole_state = sync.has_whole_state();
                    log.apply_leader_sync(sync, entry)?;
                    if has_whole_state {
                        return Ok(ControlFlow::Continue(()));
                    }
                    continue;
                }
                Step::Finish => {
                    let sync = self.state.sync.take().expect("a sync was confirmed");
                    *log.voter_sets.lock() = sync.voter_sets;
                    return Ok(ControlFlow::Break(()));
                }
                Step::Diverge { seen_index, server_index } => {
                    return Err(Error::LogDiverged { seen_index, server_index });
                }
            }
            tokio::select! {
                biased;
                Some(witness) = options.replies.recv() => self.state.add_witness(witness),
                Some(reply) = self.calls.next() => self.record_reply(reply)?,
                () = &mut retry_timer => {
                    timeout_count += 1;
                    self.repeat_requests(start_time.elapsed())?;
                    retry_delay = (retry_delay * 2).min(POLL_INTERVAL);
                    retry_timer.as_mut().reset(Instant::now() + retry_delay);
                }
            }
        }
    }

    fn record_reply(&mut self, reply: Reply) -> Result<()> {
        let log = self.log;
        match reply {
            Reply::Leader(_) if !self.digest_servers.is_empty() => {}
            Reply::Leader(sync) => {
                self.is_syncing = false;
                self.state.add_sync(sync?, &log.replica.read());
                if !self.log.has_state() {
                    *log.peers.first_membership.lock() = self.state.membership.clone();
                }
            }
            Reply::Follower(Some(mut sync)) => {
                let entry = self.state.confirm_follower_sync(&sync, &log.replica.read());
                // A refusal is not the follower's fault, as a majority has the same commands.
                _ = entry.map(|entry| self.log.apply_sync(&mut sync, entry));
            }
            Reply::Follower(None) => {}
            Reply::Witness(number, witness) => {
                self.probed_servers.retain(|&other| other != number);
                witness.into_iter().for_each(|witness| self.state.add_witness(witness));
            }
            Reply::Digest(reply) => {
                self.pending_digest_count -= 1;
                self.needs_more_digests |= !reply.is_some_and(|reply| self.state.add_digest(reply));
            }
        }
        Ok(())
    }

    /// Handles a timeout, at which the barrier has run for `elapsed`.
    fn repeat_requests(&mut self, elapsed: Duration) -> Result<()> {
        let log = self.log;
        if !self.digest_servers.is_empty() {
            self.needs_more_digests = true;
            return Ok(());
        }
        if Instant::now() >= self.deadline && !(self.is_download && log.downloads.is_in_progress())
        {
            return Err(describe_missing_quorum());
        }
        if elapsed >= REPORT_INTERVAL {
            log.report_requested.notify_one();
        }
        if elapsed >= AUDIT_DELAY {
            log.audit.request_audit();
        }
        if !self.is_syncing {
            log.leader.request_discovery();
            self.request_sync();
        }
        self.may_repeat_sync = true;
        for member in &self.state.membership.clone().members {
            if self.state.needs_witness(member.id.number, elapsed >= AUDIT_DELAY) {
                self.request_witness(member.clone(), None);
            }
        }
        if self.serves_readers && self.state.sync.is_none() {
            let ahead = self.state.list_witnesses_ahead(&log.replica.read());
            if let Some(&witness) = ahead.choose(&mut rand::rng()) {
                self.calls.push(log.fetch_from_follower(witness).map(Reply::Follower).boxed());
            }
        }
        Ok(())
    }

    fn request_sync(&mut self) {
        self.is_syncing = true;
        self.calls.push(
            self.log.fetch_changes(self.deadline, self.is_download).map(Reply::Leader).boxed(),
        );
    }

    fn request_witness(&mut self, member: Member, awaited_index: Option<u64>) {
        let number = member.id.number;
        if self.probed_servers.contains(&number) {
            return;
        }
        self.probed_servers.push(number);
        let log = self.log;
        let call = async move {
            if let Some(index) = awaited_index {
                return Some(log.request_digest(&member.address, index).await?.witness);
            }
            log.context
                .call_evaluate(&member, Lane::Interactive, Vec::new(), PROBE_TIMEOUT)
                .await
                .ok()?
                .0
        };
        self.calls.push(call.map(move |witness| Reply::Witness(number, witness)).boxed());
    }

    /// Asks a few servers for their digest at `index`, then all. Fails when all have answered.
    fn request_digests(&mut self, index: u64) -> Result<()> {
        let log = self.log;
        if std::mem::take(&mut self.needs_more_digests) || self.pending_digest_count == 0 {
            let spare_count = if self.digest_servers.is_empty() {
                1
            } else {
                self.state.membership.members.len()
            };
            let is_asked = |number| {
                self.state.has_confirmation(number) || self.digest_servers.contains(&number)
            };
            for member in self.choose_witnesses(is_asked, spare_count) {
                self.digest_servers.push(member.id.number);
                self.pending_digest_count += 1;
                let call = async move { log.request_digest(&member.address, index).await };
                self.calls.push(call.map(Reply::Digest).boxed());
            }
        }
        if self.pending_digest_count == 0 { Err(describe_missing_quorum()) } else { Ok(()) }
    }

    /// Chooses the servers that complete a majority with those that satisfy `is_asked`, and
    /// `spare_count` more. A large cluster gets a few more still, so that its slowest servers do not
    /// delay the barrier.
    fn choose_witnesses(&self, is_asked: impl Fn(u16) -> bool, spare_count: usize) -> Vec<Member> {
        let members = &self.state.membership.members;
        let others = members.iter().filter(|member| !is_asked(member.id.number));
        let mut others = self.log.context.health.rank_members(others, Lane::Interactive);
        let required_count = members.len() / 2 + 1 + members.len() / 12 + spare_count;
        others.sort_unstable_by_key(|&(rank, _)| rank);
        others.truncate(required_count.saturating_sub(members.len() - others.len()));
        others.into_iter().map(|(_, member)| member.clone()).collect()
    }
}

fn describe_missing_quorum() -> Error {
    Error::Unavailable { reason: "a majority of the servers did not confirm the leader".into() }
}
