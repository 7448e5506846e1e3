//! Makes a committed command safe from old disks, before it is acknowledged or a file is deleted for it.
//!
//! A *witness* is a gateway whose stored head every server needs that restarts without all its
//! peers. A command is safe once a witness has stored a head that includes it, or every server has
//! applied it. The server's `log/recovery/decision.rs` has the proof.
//!
//! A gateway's *head* is the last committed entry that it has seen. It keeps that in the file
//! `head` of its data directory: fsynced before an acknowledgment, which concurrent updates share,
//! and within 100 ms after a read. The file also holds the latest head that another gateway has
//! sent. The gateway never serves a state that lacks either, however many servers roll back. While
//! no leader answers, it reports the later one to every server. A server then votes for no log that
//! lacks it, and follows no leader of an earlier term.
//!
//! A gateway is a *witness* once it is registered and its head covers all that it has acknowledged.
//! With a new or damaged `head`, or one copied from another gateway, that takes one barrier. A
//! client acknowledges an update, and orders the deletion of a file, only when the commands so far
//! are *safe*:
//!
//! | They are safe if | Which is how |
//! |---|---|
//! | a witness has fsynced a head that includes them | a gateway acknowledges. It needs no other gateway |
//! | every server has applied them, or a witness has published such a head through the leader | a Rust client acknowledges, and a gateway that is not registered yet or cannot write `head`. With a server down, that takes about 0.1 s |
//! | the state lists no witness | a cluster without gateways works |
//!
//! A new gateway commits its key, waits until that command is safe, and only then commits its URL,
//! which completes the registration.
//!
//! Before a gateway or a Rust client accepts its first state, it asks every server that it knows or
//! hears of. It refuses a state that lacks a deposited head, or the head of a later membership that
//! two servers describe, or one that the state never had. It then looks for another leader.

use std::sync::Arc;

use futures::future::join_all;
use sealdex_protocol::chain::ChainHead;
use sealdex_protocol::membership::{GatewayMember, MemberState};
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::{KeyFingerprint, codec};
use sealdex_scheme::envelope::{decrypt_message, encrypt_message};
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;
use tokio::time::{Duration, Instant, sleep, timeout};

use super::Log;
use crate::proposal::{FencedProposal, Maintenance};
use crate::tasks::{OPERATION_TIMEOUT, POLL_INTERVAL};
use crate::{Error, Result};

/// The associated data of a published head, so that servers cannot send it as another message.
const PUBLICATION_CONTEXT: &[u8] = b"publication";
/// An unchanged head is published again this often, for a leader that has restarted.
const REPUBLICATION_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

impl Log {
    /// Returns once no old disk can undo the commands up to `index`, which the replica includes.
    pub(crate) async fn secure_index(&self, index: u64) -> Result<()> {
        let secure = async {
            if self.store_as_witness().await? {
                return Ok(());
            }
            // The first witness registers after `index`, so its head will cover that too.
            if self.get_membership().gateways.iter().any(GatewayMember::is_witness) {
                tokio::select! {
                    () = self.wait_for_all_servers(index) => {}
                    () = self.wait_for_published_head(index) => {}
                }
            }
            Ok(())
        };
        timeout(OPERATION_TIMEOUT, secure).await.unwrap_or_else(|_| {
            let reason = match self.is_witness() {
                true => "the gateway cannot store its head, or no majority confirms it",
                false => {
                    "a server is down, and so is every gateway that could store the update's head. \
                     Start one of them, or run `sealdex node accept-loss` on a new gateway"
                }
            };
            Err(Error::OutcomeUnknown { reason: reason.into() })
        })
    }

    /// Whether the head that this client stores makes a command safe from old disks.
    pub fn is_witness(&self) -> bool {
        self.head_file.is_witness() && self.is_listed_witness(self.context.fingerprint)
    }

    pub(super) fn is_listed_witness(&self, key: KeyFingerprint) -> bool {
        self.get_membership().get_gateway(key).is_some_and(GatewayMember::is_witness)
    }

    /// Returns whether this client is a witness, and has made the replica's current head safe.
    async fn store_as_witness(&self) -> Result<bool> {
        // A head file that was discarded during the flush no longer has the head.
        if !self.is_witness() || !self.head_file.flush().await || !self.is_witness() {
            return Ok(false);
        }
        // A restarted server may have resumed on a report that precedes the head, although its
        // previous process helped to commit that head. It had no part in a command that follows.
        match self.challenges.ensure_confirmation(self.commit_noop()).await {
            true => Ok(true),
            false => {
                Err(Error::OutcomeUnknown { reason: "no majority confirmed the commit".into() })
            }
        }
    }

    async fn commit_noop(&self) -> bool {
        let proposal = FencedProposal::from_maintenance(Maintenance::Noop, self.get_index());
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        let Ok(Ok(claim)) = self.send_proposal(&proposal, false, deadline).await else {
            return false;
        };
        self.find_proposal(proposal.get_proposal(), claim.index)
            .await
            .is_ok_and(|index| index.is_some())
    }

    async fn wait_for_all_servers(&self, index: u64) {
        let head = {
            let replica = self.replica.read();
            replica
                .get_digest(index)
                .map_or(replica.get_head(), |digest| ChainHead { index, digest })
        };
        loop {
            let membership = self.get_membership();
            // A learner votes only after it has caught up.
            let voters =
                membership.members.iter().filter(|member| member.state != MemberState::Learner);
            let replies = voters.map(|member| self.has_applied(member, head));
            if !join_all(replies).await.contains(&false) {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_published_head(&self, index: u64) {
        loop {
            sleep(RETRY_INTERVAL).await;
            let Some(Response::PublishedHeads(messages)) =
                self.exchange_published_heads(None).await
            else {
                self.leader.request_discovery();
                continue;
            };
            let keys = &self.context.keys.get_current_key().base_keys;
            let heads = messages.iter().flat_map(|message| {
                let plaintext =
                    decrypt_message(keys, Purpose::HeadExchange, PUBLICATION_CONTEXT, message);
                codec::decode::<(KeyFingerprint, ChainHead)>(&plaintext.ok()?).ok()
            });
            for (key, head) in Vec::from_iter(heads.filter(|(_, head)| head.index >= index)) {
                if self.wait_for_index(head.index).await.is_ok()
                    && self.replica.read().contains_head(head)
                    && self.is_listed_witness(key)
                {
                    return;
                }
            }
        }
    }

    /// Tells the leader which head this witness has made safe, for the clients that are none.
    pub async fn publish_heads(self: Arc<Self>) {
        let mut published = None;
        loop {
            sleep(POLL_INTERVAL / 2).await;
            let head = self.replica.read().get_head();
            let is_recent = |(previous, time): (ChainHead, Instant)| {
                previous == head && time.elapsed() < REPUBLICATION_INTERVAL
            };
            if !published.is_some_and(is_recent)
                && matches!(timeout(OPERATION_TIMEOUT, self.store_as_witness()).await, Ok(Ok(true)))
            {
                let keys = &self.context.keys.get_current_key().base_keys;
                let plaintext = codec::encode(&(self.context.fingerprint, head));
                let message =
                    encrypt_message(keys, Purpose::HeadExchange, PUBLICATION_CONTEXT, &plaintext);
                let response = self.exchange_published_heads(Some(message)).await;
                published = response.map(|_| (head, Instant::now()));
            }
        }
    }

    async fn exchange_published_heads(&self, message: Option<Vec<u8>>) -> Option<Response> {
        let membership = self.get_membership();
        let leader = &membership.get_member_by_number(self.get_leader_number()?)?.address;
        let request = Request::ExchangePublishedHeads(
            message.map(|bytes| (self.context.fingerprint, bytes.into())),
        );
        self.context.connections.call(leader, Lane::Interactive, &request, CALL_TIMEOUT).await.ok()
    }
}
