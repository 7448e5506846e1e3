//! The heads that other gateways have reported.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use sealdex_protocol::chain::ChainHead;

#[derive(Default)]
pub(crate) struct Peers {
    highest_head: Mutex<ChainHead>,
    has_fork: AtomicBool,
}

impl Peers {
    pub fn get_head(&self) -> ChainHead {
        *self.highest_head.lock()
    }

    /// Whether another gateway has applied a different command at some index.
    pub fn has_fork(&self) -> bool {
        self.has_fork.load(Ordering::Relaxed)
    }
}
