//! Counts the restarts of servers of which this client has learned.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use sealdex_protocol::recovery::Challenge;

/// Bounds the memory that servers can use. A forgotten challenge only costs one more command.
const MAX_CHALLENGES: usize = 4096;

pub(super) struct Challenges {
    known: Mutex<HashSet<Challenge>>,
    /// Increases before a report answers a new challenge. Those of earlier processes count as one.
    count: AtomicU64,
    /// The `count` at which this client last proposed a command that it then saw committed.
    confirmed_count: AtomicU64,
    /// Held during that proposal.
    confirmation: tokio::sync::Mutex<()>,
}

impl Challenges {
    pub fn new() -> Self {
        let (known, confirmed_count, confirmation) = Default::default();
        Self { known, count: AtomicU64::new(1), confirmed_count, confirmation }
    }

    /// Runs `commit`, which proposes a new command and returns whether it has seen that committed.
    pub async fn confirm_with(&self, commit: impl Future<Output = bool>) -> bool {
        let count = self.count.load(SeqCst);
        let is_committed = commit.await;
        if is_committed {
            self.confirmed_count.fetch_max(count, SeqCst);
        }
        is_committed
    }

    /// Like [`Self::confirm_with`], unless a command has followed every challenge so far.
    pub async fn ensure_confirmation(&self, commit: impl Future<Output = bool>) -> bool {
        let count = self.count.load(SeqCst);
        let is_confirmed = || self.confirmed_count.load(SeqCst) >= count;
        is_confirmed() || {
            let _confirmation = self.confirmation.lock().await;
            is_confirmed() || Box::pin(self.confirm_with(commit)).await
        }
    }

    pub fn record_challenges(&self, challenges: &[Challenge]) {
        let mut known = self.known.lock();
        if challenges.iter().any(|challenge| !known.contains(challenge)) {
            if known.len() > MAX_CHALLENGES {
                known.clear();
            }
            known.extend(challenges);
            self.count.fetch_add(1, SeqCst);
        }
    }
}
