//! Gateways as each other's witnesses: a barrier must reach every head that any of them has reported.
//!
//! So even all servers together can show a stale or forked log only to a gateway that is cut off from
//! the writer. No gateway ever needs another one to serve.
//!
//! Gateways send each other their heads: when they start, every second, and before each
//! acknowledgment. A read must include every head that its gateway has received. The messages are
//! encrypted under the master key and go to `POST /internal/head` at the URLs that `sealdex status`
//! lists, so let gateways reach each other there.
//!
//! | Condition | Result |
//! |---|---|
//! | Another gateway needs over 50 ms, or does not answer | The writer acknowledges, and stops waiting for it until it is quick again. |
//! | Another active gateway is unreachable | Both keep serving. `status` marks it, and counts it in `unreachable_gateway_count`. |
//! | The servers' log lacks a head | Requests fail with `log_diverged` until the servers show a log that has it. |
//! | A revoked gateway sends a head | It is ignored, and so are its deposits. |
//! | A starting gateway finds that, or no leader | It does not serve, and keeps sending its head to the gateways that it knew or is shown. |
//! | Two gateways have different commands at one index | Both fail with `log_diverged`, delete no files, and report `log_forked`. An admin must accept the loss. |

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::storage_message::StoredHead;
use sealdex_protocol::{KeyFingerprint, codec};
use sealdex_scheme::envelope::{
    AuthenticationError, decrypt_message, encrypt_message, get_message_version,
};
use sealdex_scheme::keys::{Keys, Purpose};
use tokio::fs;
use tokio::time::{Instant, sleep, timeout};

use super::Log;
use super::heads::{GatewayHead, MissingDeposit};
use super::member_file::write_file;
use super::peers::{HeadTransport, LinkProgress, PeerLink};
use crate::Result;
use crate::keyring::{DataKeys, InstalledKey, Keyring};

/// How long a writer waits for another gateway before it acknowledges.
const WRITER_TIMEOUT: Duration = Duration::from_millis(50);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between exchanges without updates, and between attempts after a failure.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The associated data of a head that servers store, so that they cannot send it as a message.
const DEPOSIT_CONTEXT: &[u8] = b"deposit";

impl Log {
    /// Runs the first barrier, and exchanges heads with each other gateway that answers.
    ///
    /// If the barrier fails, the servers may have lost what only this gateway knows of. It then still
    /// sends its head, to the gateways that the servers list and to those in the file at `urls_path`.
    pub async fn start_head_exchange(
        self: &Arc<Self>,
        transport: Arc<dyn HeadTransport>,
        urls_path: PathBuf,
    ) -> Result<()> {
        self.peers.transport.get_or_init(|| transport);
        let mut stored_urls = fs::read_to_string(&urls_path).await.unwrap_or_default();
        if let Err(error) = self.run_barrier().await {
            let shown_urls = self.format_peer_urls(&self.peers.first_membership.lock());
            let urls = BTreeSet::from_iter(stored_urls.lines().chain(shown_urls.lines()));
            let keys = &self.context.keys.installed;
            let exchanges =
                urls.iter().flat_map(|url| keys.iter().map(|key| self.exchange_heads(url, key)));
            join_all(exchanges).await;
            return Err(error);
        }
        for link in self.open_links() {
            _ = link
                .progress
                .subscribe()
                .wait_for(|progress| progress.is_reachable.is_some())
                .await;
        }
        self.run_barrier().await?;
        let log = self.clone();
        self.context.spawn_task(async move {
            loop {
                let urls = log.format_peer_urls(&log.get_membership());
                if urls != stored_urls && write_file(&urls_path, urls.clone().into()).await.is_ok()
                {
                    stored_urls = urls;
                }
                sleep(IDLE_INTERVAL).await;
                log.open_links();
            }
        });
        Ok(())
    }

    /// Returns the URLs of the other gateways in `membership`, one on each line.
    fn format_peer_urls(&self, membership: &Membership) -> String {
        let peers = membership
            .gateways
            .iter()
            .filter(|gateway| !gateway.is_revoked && gateway.key != self.context.fingerprint);
        peers.flat_map(|gateway| [&gateway.url, "\n"]).collect()
    }

    /// Returns this client's head, for a server to keep.
    #[doc(hidden)]
    pub fn create_head_deposit(&self) -> StoredHead {
        let ciphertext =
            self.encrypt_head(&self.context.keys.get_data_keys().current, DEPOSIT_CONTEXT);
        StoredHead { author: self.deposit_author, ciphertext: ciphertext.into() }
    }

    /// Returns why the replica may lack a head among `deposits`.
    #[doc(hidden)]
    pub fn find_missing_deposit(&self, deposits: &[StoredHead]) -> Option<MissingDeposit> {
        let keys = self.context.keys.get_data_keys();
        let epoch = keys.current.get_epoch();
        let heads = decrypt_deposits(&keys, deposits.iter()).chain(decrypt_later_deposits(
            &self.context.keys,
            epoch,
            deposits.iter(),
        ));
        let missing = self
            .select_current_heads(heads.collect(), &self.get_membership())
            .find(|head| head.is_missing_from(&self.replica.read()));
        if let Some(head) = missing {
            return Some(MissingDeposit::Authentic { seen_index: head.seen.index });
        }
        let known_versions = Vec::from_iter((0..=epoch).map(get_message_version));
        let mut versions = deposits.iter().flat_map(|deposit| deposit.ciphertext.first());
        versions
            .any(|version| !known_versions.contains(version))
            .then_some(MissingDeposit::UnknownEpoch)
    }

    /// Returns those `heads` that neither an accepted loss nor a revocation in `membership` has voided,
    /// and adopts their generation.
    pub(super) fn select_current_heads(
        &self,
        mut heads: Vec<ReportedHead>,
        membership: &Membership,
    ) -> impl Iterator<Item = GatewayHead> + use<> {
        heads.retain(|reported| !membership.is_gateway_revoked(reported.sender));
        let generations = heads.iter().map(|reported| reported.generation);
        let latest = generations.fold(self.head_file.get_generation(), u64::max);
        // Only a gateway connects again after its head is discarded.
        if self.peers.transport.get().is_some() || !self.has_state() {
            self.head_file.adopt_generation(latest);
        }
        heads
            .into_iter()
            .filter(move |reported| reported.generation == latest)
            .map(|reported| reported.head)
    }

    /// Waits until a received head that the replica lacks is durable, for less than a writer waits.
    pub async fn store_received_head(&self) {
        if self.peers.heads.lock().iter_heads().next().is_some() {
            _ = timeout(WRITER_TIMEOUT / 2, self.head_file.flush()).await;
        }
    }

    /// Records the head in `message`, and returns this gateway's in a reply that is bound to it.
    pub fn answer_head_message(&self, message: &[u8]) -> Result<Vec<u8>> {
        let mut keys = self.context.keys.installed.iter().map(|key| &key.base_keys);
        let keys = keys.find(|keys| self.receive_head(keys, &[], message).is_ok());
        Ok(self.encrypt_head(keys.ok_or(AuthenticationError)?, message))
    }

    /// Returns the URL of a gateway that answers under the key in use, but not under `key`.
    pub async fn find_gateway_without_key(&self, key: &InstalledKey) -> Option<String> {
        let urls = self.format_peer_urls(&self.get_membership());
        let checks = urls.lines().map(|url| async move {
            // The first exchange also fails for a gateway that is still starting, or is paused.
            let lacks_key = self.exchange_heads(url, key).await.is_none()
                && self.exchange_heads(url, self.context.keys.get_current_key()).await.is_some()
                && self.exchange_heads(url, key).await.is_none();
            lacks_key.then(|| url.to_owned())
        });
        join_all(checks).await.into_iter().flatten().next()
    }

    /// Returns when the other gateways know a head at or after `index`, or after [`WRITER_TIMEOUT`].
    pub(super) async fn share_head(&self, index: u64) {
        let is_done =
            |progress: &LinkProgress| progress.received_index >= index || progress.is_slow;
        let mut links = Vec::from_iter(self.peers.links.lock().values().cloned());
        links.retain(|link| {
            let reported = *link.reported_head.lock();
            let has_applied =
                reported.index >= index && self.replica.read().contains_head(reported);
            let progress = *link.progress.borrow();
            !has_applied && progress.received_index < index && progress.is_reachable != Some(false)
        });
        join_all(links.iter().map(|link| async {
            link.requested.notify_one();
            let mut progress = link.progress.subscribe();
            if timeout(WRITER_TIMEOUT, progress.wait_for(is_done)).await.is_err() {
                link.progress.send_modify(|progress| progress.is_slow = true);
            }
        }))
        .await;
    }

    /// Starts a link to each registered gateway that has none, and returns those links.
    fn open_links(self: &Arc<Self>) -> Vec<Arc<PeerLink>> {
        let mut opened = Vec::new();
        for gateway in &self.get_membership().gateways {
            if !gateway.is_revoked
                && gateway.key != self.context.fingerprint
                && let Entry::Vacant(entry) = self.peers.links.lock().entry(gateway.key)
            {
                let link = entry.insert(Arc::default()).clone();
                self.context.spawn_task(self.clone().run_link(gateway.key, link.clone()));
                opened.push(link);
            }
        }
        opened
    }

    /// Exchanges heads with the gateway `key` until it is revoked. Concurrent writers share one.
    async fn run_link(self: Arc<Self>, key: KeyFingerprint, link: Arc<PeerLink>) {
        while let Some(gateway) =
            self.get_membership().get_gateway(key).filter(|found| !found.is_revoked)
        {
            let index = self.get_index();
            let start_time = Instant::now();
            let is_reachable =
                self.exchange_heads(&gateway.url, self.context.keys.get_current_key()).await
                    == Some(key);
            link.progress.send_replace(LinkProgress {
                received_index: if is_reachable { index } else { 0 },
                is_reachable: Some(is_reachable),
                is_slow: !is_reachable || start_time.elapsed() > WRITER_TIMEOUT,
            });
            let wait_for_request = async {
                link.requested.notified().await;
                while is_reachable && self.get_index() == index {
                    link.requested.notified().await;
                }
            };
            _ = timeout(IDLE_INTERVAL, wait_for_request).await;
        }
        self.peers.links.lock().remove(&key);
    }

    /// Returns the key of the gateway that answered at `url`.
    async fn exchange_heads(&self, url: &str, key: &InstalledKey) -> Option<KeyFingerprint> {
        let message = self.encrypt_head(&key.base_keys, &[]);
        let call = self.peers.transport.get()?.send_message(url, message.clone());
        let reply = timeout(EXCHANGE_TIMEOUT, call).await.ok()?.ok()?;
        self.receive_head(&key.base_keys, &message, &reply).ok()
    }

    fn encrypt_head(&self, keys: &Keys, context: &[u8]) -> Vec<u8> {
        let plaintext =
            codec::encode(&(self.context.fingerprint, self.head_file.get_current_head()));
        encrypt_message(keys, Purpose::HeadExchange, context, &plaintext)
    }

    fn receive_head(&self, keys: &Keys, request: &[u8], message: &[u8]) -> Result<KeyFingerprint> {
        let reported @ ReportedHead { sender, .. } = decrypt_head(keys, request, message)?;
        let mut heads = self.select_current_heads(vec![reported], &self.get_membership());
        let Some(head) = heads.next() else { return Ok(sender) };
        let peers = &self.peers;
        if let Some(link) = peers.links.lock().get(&sender) {
            *link.reported_head.lock() = head.seen;
        }
        let replica = self.replica.read();
        peers.update_heads(&replica, |heads| heads.record_head(sender, head, &replica));
        if head.is_missing_from(&replica) {
            self.head_file.record_received_head(sender, head);
        }
        Ok(sender)
    }
}

/// The plaintext of a message or a deposit.
#[derive(Clone, Copy)]
pub(super) struct ReportedHead {
    sender: KeyFingerprint,
    head: GatewayHead,
    generation: u64,
}

/// Returns the heads in those `deposits` that are authentic under `keys`.
pub(super) fn decrypt_deposits<'a>(
    keys: &DataKeys,
    deposits: impl Iterator<Item = &'a StoredHead>,
) -> impl Iterator<Item = ReportedHead> {
    deposits.flat_map(move |deposit| {
        let mut keys = keys.iter_keys();
        keys.find_map(|keys| decrypt_head(keys, DEPOSIT_CONTEXT, &deposit.ciphertext).ok())
    })
}

/// Returns the heads in those `deposits` that are authentic in an epoch after `epoch`, under any
/// installed key.
pub(super) fn decrypt_later_deposits<'a>(
    keys: &Keyring,
    epoch: u32,
    deposits: impl Iterator<Item = &'a StoredHead>,
) -> impl Iterator<Item = ReportedHead> {
    deposits.flat_map(move |StoredHead { ciphertext, .. }| {
        let has_version = |&later: &u32| ciphertext.first() == Some(&get_message_version(later));
        let later_epoch = (epoch + 1..).take(u8::MAX.into()).find(has_version)?;
        keys.installed.iter().find_map(|key| {
            let later_keys = key.base_keys.derive_epoch_keys(later_epoch, keys);
            decrypt_head(&later_keys, DEPOSIT_CONTEXT, ciphertext).ok()
        })
    })
}

fn decrypt_head(keys: &Keys, context: &[u8], message: &[u8]) -> Result<ReportedHead> {
    let plaintext = decrypt_message(keys, Purpose::HeadExchange, context, message)?;
    let mut rest = &plaintext[..];
    let (sender, head) = codec::decode_next(&mut rest)?;
    // The deposits of earlier releases have no generation.
    let generation = if rest.is_empty() { 0 } else { codec::decode(rest)? };
    Ok(ReportedHead { sender, head, generation })
}
