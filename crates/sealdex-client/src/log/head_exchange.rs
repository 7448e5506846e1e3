//! Gateways as each other's witnesses: a barrier must reach the highest head that any has reported.
//!
//! So even all servers together can show a stale or forked log only to a gateway that is cut off from
//! the writer. No gateway ever needs another one to serve.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::{KeyFingerprint, codec};
use sealdex_scheme::envelope::{decrypt_message, encrypt_message};
use sealdex_scheme::keys::Purpose;
use tokio::time::{Instant, sleep, timeout};

use super::peers::{HeadTransport, LinkProgress, PeerLink};
use crate::Result;
use crate::cluster::Cluster;

/// How long a writer waits for another gateway before it acknowledges.
const WRITER_TIMEOUT: Duration = Duration::from_millis(50);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between exchanges without updates, and between attempts after a failure.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

impl Cluster {
    /// Starts the exchanges, and returns when each other gateway has answered or failed.
    pub async fn start_head_exchange(self: &Arc<Self>, transport: Arc<dyn HeadTransport>) {
        self.log.peers.transport.get_or_init(|| transport);
        for link in self.open_links() {
            _ = link
                .progress
                .subscribe()
                .wait_for(|progress| progress.is_reachable.is_some())
                .await;
        }
        let cluster = self.clone();
        self.spawn_task(async move {
            loop {
                sleep(IDLE_INTERVAL).await;
                cluster.open_links();
            }
        });
    }

    /// Records the head in `message`, and returns this gateway's in a reply that is bound to it.
    pub fn answer_head_message(&self, message: &[u8]) -> Result<Vec<u8>> {
        self.receive_head(&[], message)?;
        Ok(self.encrypt_head(message))
    }

    /// Returns when the other gateways know the replica's head, or after [`WRITER_TIMEOUT`].
    pub(super) async fn share_head(&self) {
        let index = self.get_index();
        let is_done =
            |progress: &LinkProgress| progress.received_index >= index || progress.is_slow;
        let mut links = Vec::from_iter(self.log.peers.links.lock().values().cloned());
        links.retain(|link| link.progress.borrow().is_reachable != Some(false));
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
                && gateway.key != self.fingerprint
                && let Entry::Vacant(entry) = self.log.peers.links.lock().entry(gateway.key)
            {
                let link = entry.insert(Arc::default()).clone();
                self.spawn_task(self.clone().run_link(gateway.key, link.clone()));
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
            let is_reachable = self.exchange_heads(&gateway.url).await == Some(key);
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
        self.log.peers.links.lock().remove(&key);
    }

    /// Returns the key of the gateway that answered at `url`.
    async fn exchange_heads(&self, url: &str) -> Option<KeyFingerprint> {
        let message = self.encrypt_head(&[]);
        let call = self.log.peers.transport.get()?.send_message(url, message.clone());
        let reply = timeout(EXCHANGE_TIMEOUT, call).await.ok()?.ok()?;
        self.receive_head(&message, &reply).ok()
    }

    fn encrypt_head(&self, request: &[u8]) -> Vec<u8> {
        let plaintext = {
            let replica = self.log.replica.read();
            codec::encode(&(self.fingerprint, replica.get_adoption(), replica.get_head()))
        };
        encrypt_message(&self.keys, Purpose::HeadExchange, request, &plaintext)
    }

    fn receive_head(&self, request: &[u8], message: &[u8]) -> Result<KeyFingerprint> {
        let plaintext = decrypt_message(&self.keys, Purpose::HeadExchange, request, message)?;
        let (sender, adoption, head) = codec::decode(&plaintext)?;
        self.log.peers.record_head(sender, adoption, head, &self.log.replica.read());
        Ok(sender)
    }
}
