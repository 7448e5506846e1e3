//! What this gateway knows about the other gateways and their heads.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::chain::{ChainHead, LogState};
use sealdex_protocol::membership::Membership;
use tokio::sync::{Notify, watch};

use super::heads::PeerHeads;

/// Carries heads between gateways. It need not be secure: the messages are authenticated.
pub trait HeadTransport: Send + Sync {
    /// Passes `message` to `answer_head_message` of the gateway at `url`, and returns the result.
    fn send_message(&self, url: &str, message: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>>;
}

/// The other gateways, and the heads that they have reported.
#[derive(Default)]
pub struct Peers {
    /// Unset in a client that is no gateway.
    pub(crate) transport: OnceLock<Arc<dyn HeadTransport>>,
    pub(super) links: Mutex<BTreeMap<KeyFingerprint, Arc<PeerLink>>>,
    /// Locked after the replica.
    #[doc(hidden)]
    pub heads: Mutex<PeerHeads>,
    /// The last membership that a leader showed before the replica had a state, even a refused one.
    pub(super) first_membership: Mutex<Arc<Membership>>,
    has_fork: AtomicBool,
}

/// The exchanges with one other gateway.
#[derive(Default)]
pub(super) struct PeerLink {
    pub requested: Notify,
    pub progress: watch::Sender<LinkProgress>,
    /// The last head that the peer has sent.
    pub reported_head: Mutex<ChainHead>,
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
    /// Whether another gateway has applied a different command at some index.
    pub fn has_fork(&self) -> bool {
        self.has_fork.load(Ordering::Relaxed)
    }

    /// Whether the last exchange with the gateway `key` succeeded, if there was one.
    pub fn is_reachable(&self, key: KeyFingerprint) -> Option<bool> {
        self.links.lock().get(&key)?.progress.borrow().is_reachable
    }

    /// Changes the heads, and compares them with `replica`, whose lock the caller holds.
    pub(super) fn update_heads(&self, replica: &LogState, update: impl FnOnce(&mut PeerHeads)) {
        let mut heads = self.heads.lock();
        update(&mut heads);
        let fork = heads.find_fork(replica);
        if !self.has_fork.swap(fork.is_some(), Ordering::Relaxed)
            && let Some(head) = fork
        {
            let index = head.seen.index;
            tracing::error!(
                "the servers have shown another gateway a different log at index {index}; refusing all requests"
            );
        }
    }
}
