//! What this gateway knows about the other gateways and their heads.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::chain::{ChainHead, Digest, LogState};
use tokio::sync::{Notify, watch};

/// Carries heads between gateways. It need not be secure: the messages are authenticated.
pub trait HeadTransport: Send + Sync {
    /// Passes `message` to [`Client::answer_head_message`](crate::Client::answer_head_message) of
    /// the gateway at `url`, and returns the result.
    fn send_message(&self, url: &str, message: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>>;
}

#[derive(Default)]
pub(crate) struct Peers {
    /// Unset in a client that is no gateway.
    pub transport: OnceLock<Arc<dyn HeadTransport>>,
    pub(super) links: Mutex<BTreeMap<KeyFingerprint, Arc<PeerLink>>>,
    highest_head: Mutex<ChainHead>,
    has_fork: AtomicBool,
}

/// The exchanges with one other gateway.
#[derive(Default)]
pub(super) struct PeerLink {
    pub requested: Notify,
    pub progress: watch::Sender<LinkProgress>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct LinkProgress {
    /// The peer has received a head with this index.
    pub received_index: u64,
    /// Whether the last exchange succeeded. `None` before the first one ends.
    pub is_reachable: Option<bool>,
    /// Writers do not wait for the peer until an exchange is quick again.
    pub is_slow: bool,
}

impl Peers {
    /// Returns the highest head that another gateway has reported.
    pub fn get_head(&self) -> ChainHead {
        *self.highest_head.lock()
    }

    /// Whether another gateway has applied a different command at some index.
    pub fn has_fork(&self) -> bool {
        self.has_fork.load(Ordering::Relaxed)
    }

    /// Whether the last exchange with the gateway `key` succeeded, if there was one.
    pub fn is_reachable(&self, key: KeyFingerprint) -> Option<bool> {
        self.links.lock().get(&key)?.progress.borrow().is_reachable
    }

    /// Records the `head` of the gateway `sender`, and compares it with `replica`.
    pub(super) fn record_head(
        &self,
        sender: KeyFingerprint,
        adoption: Option<Digest>,
        head: ChainHead,
        replica: &LogState,
    ) {
        let is_fork = adoption != replica.get_adoption()
            || (head.index <= replica.index && replica.lacks_head(head));
        if is_fork && !self.has_fork.swap(true, Ordering::Relaxed) {
            tracing::error!(
                "the servers have shown gateway {sender} a different log at index {}; refusing all requests",
                head.index
            );
        }
        let mut highest = self.highest_head.lock();
        *highest = std::cmp::max_by_key(head, *highest, |head| head.index);
    }
}
