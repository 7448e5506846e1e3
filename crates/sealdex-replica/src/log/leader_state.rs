//! Which server the client takes for the leader, and what it has found wrong with leaders.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::chain::ChainHead;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct LeaderLocator {
    /// The term and address of the last server that answered as the leader.
    pub current: watch::Sender<Option<(u64, Arc<ServerAddress>)>>,
    pub discovery_requested: Notify,
    /// Whether `current` has stopped answering, so that even a quarantined server may replace it.
    pub is_silent: AtomicBool,
    /// Whether a leader has been unable to commit since the last commit, as with full disks.
    pub is_refusing: AtomicBool,
    /// The servers whose claims of leadership are ignored, and until when.
    avoided: Mutex<foldhash::HashMap<u16, Instant>>,
}

impl LeaderLocator {
    pub fn request_discovery(&self) {
        self.discovery_requested.notify_one();
    }

    /// Stops treating server `number` as the leader for `period`.
    pub fn avoid_server(&self, number: u16, period: Duration) {
        self.avoided.lock().insert(number, Instant::now() + period);
        self.current.send_if_modified(|leader| {
            leader.take_if(|leader| leader.1.number == number).is_some()
        });
    }

    pub fn is_avoided(&self, number: u16) -> bool {
        self.avoided.lock().get(&number).is_some_and(|&end_time| Instant::now() < end_time)
    }

    pub fn get_leader_number(&self) -> Option<u16> {
        self.current.borrow().as_ref().map(|(_, address)| address.number)
    }
}

#[derive(Default)]
pub(super) struct LeaderAudit {
    pub requested: Notify,
    /// Interrupts a comparison when `findings` gets a report.
    pub has_report: Notify,
    pub findings: Mutex<Findings>,
}

#[derive(Default)]
pub(super) struct Findings {
    /// A leader that has failed a check, and the end of the invalid command in its chain.
    pub reported: Option<(u16, Option<ChainHead>)>,
    /// The end of an invalid command that honest servers have too.
    pub replicated: Option<ChainHead>,
    /// When a leader was last deposed for its silence.
    pub silence_time: Option<Instant>,
    /// The claims that were disputed before the first state named the voters, by the claimant's number.
    pub disputed_claims: foldhash::HashMap<u16, DisputedClaim>,
}

/// A server's claim to lead in `term`.
pub(super) struct DisputedClaim {
    pub term: u64,
    /// The other servers that have stated an earlier term since.
    pub earlier_numbers: HashSet<u16>,
}

impl LeaderAudit {
    pub fn request_audit(&self) {
        self.requested.notify_one();
    }
}
