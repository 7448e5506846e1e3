//! Finds out whether barriers fail because the leader lies, and then has the servers replace it.
//!
//! A gateway *quarantines* a server whose reply fails a check: it asks that server only when no
//! other is left. That lasts a minute, because faulty memory also fails checks, and four times as
//! long after each repeat, up to a day. The gateway's log and `sealdex status` give the server and
//! the reason. The metrics are `sealdex_server_quarantined` and
//! `sealdex_server_failed_checks_total`.
//!
//! A gateway *deposes* a leader by making the other servers ignore it for 3 s, in which they elect
//! another one.
//!
//! | The leader | Is deposed | Is quarantined |
//! |---|---|---|
//! | sends a forged, replayed or misplaced command or an altered state, or reports a false commit | at once | yes |
//! | has a shorter or different log than a majority, or that majority follows another leader | after about 1 s | yes |
//! | claims a term in which no majority has voted | no, gateways just stop following it | yes |
//! | has commands that no majority confirms | after about 3 s | no |
//! | leaves a gateway's reads unanswered while a majority follows it | after 5 s, at most every 30 s | no |
//! | refuses updates | by `sealdex node remove` | no |
//!
//! Servers have no key, so honest ones apply a forged command that their leader replicates. No
//! gateway goes past that command, so nothing after it was acknowledged. A gateway then replaces
//! the servers' state with its own, and waiting updates are sent again.
//!
//! Remove a server that keeps failing checks with `sealdex node remove NUMBER`. If it is the
//! leader, the command first deposes it, provided that it has failed a check, refuses its removal,
//! or was already leaving.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::chain::ChainHead;
use sealdex_protocol::limits::{DEPOSITION_PERIOD, DIGEST_WAIT};
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::message::{DigestReply, Request, Response, Witness};
use sealdex_transport::Lane;
use tokio::time::{Instant, sleep};

use super::Log;
use super::leader_state::DisputedClaim;
use super::quorum::has_majority;
use super::verified_sync::{VerifiedSync, Violation};
use crate::tasks::{OPERATION_TIMEOUT, POLL_INTERVAL};
use crate::{Error, Result};

const CALL_TIMEOUT: Duration = DIGEST_WAIT.saturating_mul(2);

/// Silence proves nothing, so it costs the other gateways at most one election in this time.
const SILENCE_INTERVAL: Duration = Duration::from_secs(30);

/// A slow disk or a stalled thread can resemble a lie for a moment, so a finding must persist.
const COMPARISON_COUNT: usize = 4;
const COMPARISON_INTERVAL: Duration = Duration::from_millis(200);

/// Why the servers do not confirm a reply of the leader.
enum Disagreement {
    /// A majority has a later or different chain, or follows another leader.
    Contradicted,
    /// This proves nothing about the leader, but another one may be confirmed.
    Unconfirmed,
}

impl Log {
    /// Quarantines server `number`, which has answered as the leader, and has it replaced.
    pub(super) fn report_leader(&self, number: u16, violation: &Violation) {
        let invalid = violation.get_invalid_head();
        let mut findings = self.audit.findings.lock();
        if invalid.is_none() || invalid != findings.replicated {
            self.context.quarantine_server(number, violation);
        }
        findings.reported = Some((number, invalid));
        self.audit.request_audit();
        self.audit.has_report.notify_waiters();
    }

    /// Makes the other servers ignore server `number` as a leader and as a candidate for
    /// [`DEPOSITION_PERIOD`], in which they elect another one.
    pub async fn depose_leader(&self, number: u16) {
        tracing::warn!("asking the servers to replace server {number} as the leader");
        self.leader.avoid_server(number, DEPOSITION_PERIOD);
        let request = Request::DeposeLeader(number);
        let addresses = self.list_addresses();
        let others = addresses.iter().filter(|address| address.number != number);
        let calls = others.map(|address| {
            self.context.connections.call(address, Lane::Interactive, &request, CALL_TIMEOUT)
        });
        join_all(calls).await;
    }

    /// Serves audit requests one at a time, however many operations are waiting.
    pub(crate) async fn run_audits(self: Arc<Self>) {
        loop {
            self.audit.requested.notified().await;
            let next_report = self.audit.has_report.notified();
            let reported = self.audit.findings.lock().reported.take();
            let result = match reported {
                Some((number, invalid)) => self.replace_leader(number, invalid).await,
                None => tokio::select! {
                    () = self.audit_leader() => Ok(()),
                    () = next_report => continue,
                },
            };
            if let Err(error) = result {
                tracing::debug!(%error, "the audit of the leader has no result");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Deposes server `number`, and removes its `invalid` command if it has replicated that.
    async fn replace_leader(
        self: &Arc<Self>,
        number: u16,
        invalid: Option<ChainHead>,
    ) -> Result<()> {
        let mut replicated = None;
        if let Some(invalid) = invalid {
            let membership = self.get_membership();
            let mut replies = self.poll_digests(&membership, invalid.index).await;
            replies.retain(|reply| reply.digest == Some(invalid.digest));
            let numbers = list_numbers(&replies);
            replicated =
                has_majority(&membership, |number| numbers.contains(&number)).then_some(invalid);
        }
        let known = std::mem::replace(&mut self.audit.findings.lock().replicated, replicated);
        // The next leader has the command too, through no fault of its own.
        if invalid.is_none() || invalid != known {
            self.depose_leader(number).await;
        }
        match replicated {
            Some(invalid) => self.restore_log(invalid).await,
            None => Ok(()),
        }
    }

    /// Deposes a leader that stays silent, or whose replies the other servers keep disputing.
    #[doc(hidden)]
    pub async fn audit_leader(&self) {
        let claim = self.leader.current.borrow().clone();
        let before = self.poll_digests(&self.get_membership(), 0).await;
        if let Some((term, address)) = claim {
            self.check_claimed_term(address.number, term, &before);
        }
        let mut audited = None;
        for remaining_count in (0..COMPARISON_COUNT).rev() {
            let sync = match self.fetch_changes(Instant::now() + OPERATION_TIMEOUT, false).await {
                Ok(sync) => sync,
                Err(Error::WrongMasterKey) => return,
                Err(_) if self.downloads.is_in_progress() => return,
                Err(_) => return self.depose_silent_leader(&before).await,
            };
            let Witness { server, head, .. } = sync.leader;
            if *audited.get_or_insert(server.number) != server.number {
                return;
            }
            match self.find_disagreement(&sync, &before).await {
                None => return,
                Some(_) if remaining_count > 0 => sleep(COMPARISON_INTERVAL).await,
                Some(Disagreement::Contradicted) => {
                    self.report_leader(
                        server.number,
                        &Violation::Contradicted { index: head.index },
                    );
                }
                Some(Disagreement::Unconfirmed) => self.depose_leader(server.number).await,
            }
        }
    }

    /// Stops following server `number` if the other servers' `replies`, which follow its claim to
    /// lead in `term`, show that it has not won that term.
    fn check_claimed_term(&self, number: u16, term: u64, replies: &[DigestReply]) {
        let others = replies.iter().filter(|reply| reply.witness.server.number != number);
        let (earlier, later): (Vec<_>, Vec<_>) =
            others.partition(|reply| reply.witness.term < term);
        let claim = DisputedClaim { term, earlier_numbers: list_numbers(earlier) };
        if !self.has_state() && claim.earlier_numbers.len() > later.len() {
            self.leader.avoid_server(number, DEPOSITION_PERIOD);
        }
        if !claim.earlier_numbers.is_empty() {
            self.audit.findings.lock().disputed_claims.insert(number, claim);
        }
        self.resolve_disputed_claims();
    }

    /// Quarantines each server that claims a term in which no majority has voted. Without a state,
    /// the voters are not known, so the claims are kept.
    pub(super) fn resolve_disputed_claims(&self) {
        if !self.has_state() {
            return;
        }
        let membership = self.get_membership();
        // The lock is held so that no caller returns before another has quarantined its claims.
        for (number, claim) in self.audit.findings.lock().disputed_claims.drain() {
            let DisputedClaim { term, earlier_numbers } = claim;
            // During a change, the voters of that term are not known.
            if !membership.is_changing()
                && has_majority(&membership, |other| earlier_numbers.contains(&other))
            {
                self.context.quarantine_server(
                    number,
                    format_args!("it claims term {term}, in which no majority has voted"),
                );
                self.leader.avoid_server(number, DEPOSITION_PERIOD);
            }
        }
    }

    /// Compares `sync` with what the servers stated `before` it, and with what they state now.
    async fn find_disagreement(
        &self,
        sync: &VerifiedSync,
        before: &[DigestReply],
    ) -> Option<Disagreement> {
        let Witness { server, term, head, .. } = sync.leader;
        let membership = sync.predict_membership(&self.replica.read());
        let mut after = self.poll_digests(&membership, head.index).await;
        // An audit that began before the first state has only asked the seeds so far.
        self.check_claimed_term(server.number, term, &after);
        // A server in a later term knows a later leader, which is not this one's fault.
        after.retain(|reply| reply.witness.term <= term && reply.witness.leader.is_some());
        let ahead = before
            .iter()
            .filter(|reply| reply.witness.term <= term && reply.witness.head.index > head.index);
        let differing = after.iter().filter(|reply| {
            reply.witness.leader != Some(server.number)
                || reply.digest.is_some_and(|digest| digest != head.digest)
        });
        let contradicting = list_numbers(ahead.chain(differing));
        let lagging = list_numbers(after.iter().filter(|reply| reply.digest.is_none()));
        let answering = list_numbers(&after);
        let disagrees = |number| contradicting.contains(&number) || lagging.contains(&number);
        let agrees = |number| answering.contains(&number) && !disagrees(number);
        if has_majority(&membership, |number| contradicting.contains(&number)) {
            return Some(Disagreement::Contradicted);
        }
        let is_unconfirmed = has_majority(&membership, disagrees)
            || !(contradicting.is_empty() || has_majority(&membership, agrees));
        is_unconfirmed.then_some(Disagreement::Unconfirmed)
    }

    /// Deposes the server that a majority has followed both `before` and after a failed sync.
    async fn depose_silent_leader(&self, before: &[DigestReply]) {
        let membership = self.get_membership();
        let after = self.poll_digests(&membership, 0).await;
        let silence_time = self.audit.findings.lock().silence_time;
        if let Some((term, number)) = find_followed_leader(&membership, &after)
            && find_followed_leader(&membership, before) == Some((term, number))
            && silence_time.is_none_or(|time| time.elapsed() >= SILENCE_INTERVAL)
        {
            self.audit.findings.lock().silence_time = Some(Instant::now());
            self.depose_leader(number).await;
        }
    }

    /// Asks the seeds and the servers of `membership` for their digests at `index`.
    pub(super) async fn poll_digests(
        &self,
        membership: &Membership,
        index: u64,
    ) -> Vec<DigestReply> {
        let members = membership.members.iter().map(|member| member.address.clone());
        let addresses: HashSet<_> = members.chain(self.list_addresses()).collect();
        let calls = addresses.iter().map(|address| self.request_digest(address, index));
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Whether the chain of `member` includes `head`, or reaches it within a short wait.
    pub async fn has_applied(&self, member: &Member, head: ChainHead) -> bool {
        let reply = self.request_digest(&member.address, head.index).await;
        reply.is_some_and(|reply| reply.digest == Some(head.digest))
    }

    pub(crate) async fn request_digest(
        &self,
        address: &ServerAddress,
        index: u64,
    ) -> Option<DigestReply> {
        let request = Request::GetDigest { index };
        match self
            .context
            .connections
            .call(address, Lane::Interactive, &request, CALL_TIMEOUT)
            .await
        {
            Ok(Response::Digest(reply)) if reply.witness.server.number == address.number => {
                Some(reply)
            }
            _ => None,
        }
    }
}

fn list_numbers<'a>(replies: impl IntoIterator<Item = &'a DigestReply>) -> HashSet<u16> {
    replies.into_iter().map(|reply| reply.witness.server.number).collect()
}

/// Returns the term and the number of the leader that a majority of `membership` names.
fn find_followed_leader(membership: &Membership, replies: &[DigestReply]) -> Option<(u64, u16)> {
    let get_leader = |reply: &DigestReply| Some((reply.witness.term, reply.witness.leader?));
    replies.iter().filter_map(get_leader).find(|&leader| {
        let followers =
            list_numbers(replies.iter().filter(|reply| get_leader(reply) == Some(leader)));
        has_majority(membership, |number| followers.contains(&number))
    })
}
