//! The verified replica of the log: barriers, proposals, heads, sessions and the leader's audit.

mod adoption;
mod barrier;
mod barrier_calls;
mod barrier_queue;
mod barrier_state;
mod cancellation;
mod challenges;
mod checkpoints;
mod head_exchange;
mod head_file;
mod head_reports;
mod heads;
mod leader;
mod leader_audit;
mod leader_state;
pub(crate) mod log_key;
mod member_file;
#[cfg(test)]
mod model_tests;
mod peers;
mod proposals;
mod quorum;
mod recovery;
mod registration;
mod server_states;
mod sessions;
mod sync;
mod update_feed;
pub(crate) mod verified_sync;
mod witnesses;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32};

pub(crate) use head_file::HeadFile;
pub(crate) use heads::MissingDeposit;
pub(crate) use member_file::read_member_file;
use parking_lot::{Mutex, RwLock};
pub use peers::HeadTransport;
pub use recovery::{AcceptedLoss, Recovery, WaitingServer};
use sealdex_protocol::chain::LogState;
use sealdex_protocol::{ServerAddress, ServerId};
pub(crate) use sessions::SessionGuard;
use tokio::sync::Notify;
pub(crate) use update_feed::Backlog;

pub(crate) struct Log {
    /// A replica of the servers' state machine. It has no members until the first sync.
    pub replica: RwLock<LogState>,
    pub update_feed: update_feed::UpdateFeed,
    /// The number of members in `replica`, which every search reads without that lock.
    pub member_count: AtomicU32,
    /// Whether a leader has sent a state without a checkpoint, although the cluster has one.
    has_refused_adoption: AtomicBool,
    /// Held during a sync for the first state, so that large replies do not compete.
    first_download: tokio::sync::Mutex<()>,
    /// Held while commands are fetched from a follower, so that concurrent barriers do not repeat it.
    follower_download: tokio::sync::Mutex<()>,
    audit: leader_state::LeaderAudit,
    barriers: barrier_queue::BarrierQueue,
    pub peers: peers::Peers,
    /// The voters that confirmed the last barrier.
    voter_sets: Mutex<Arc<Vec<Vec<ServerId>>>>,
    head_file: HeadFile,
    challenges: challenges::Challenges,
    /// Whether an admin lets this gateway become a witness although its registration is not safe.
    is_registration_accepted: AtomicBool,
    /// The members that the gateway knew before its start.
    stored_members: Vec<ServerAddress>,
    /// Identifies the head deposits of this process.
    deposit_author: u64,
    /// The last finding that was logged about each server's deposits, by its number.
    pub logged_deposits: Mutex<foldhash::HashMap<u16, MissingDeposit>>,
    /// Notified by a barrier that finds no confirmed leader.
    report_requested: Notify,
    /// Notified by a barrier whose backlog is too large for a sync.
    download_requested: Notify,
    leader: leader_state::LeaderLocator,
}

impl Log {
    pub fn new(head_file: HeadFile, stored_members: Vec<ServerAddress>) -> Self {
        let peers = peers::Peers::default();
        if let Some((sender, head)) = head_file.get_received_head() {
            peers.heads.lock().record_head(sender, head, &LogState::default());
        }
        Self {
            stored_members,
            deposit_author: rand::random(),
            logged_deposits: Mutex::default(),
            replica: RwLock::default(),
            update_feed: Default::default(),
            member_count: AtomicU32::new(0),
            has_refused_adoption: AtomicBool::new(false),
            first_download: Default::default(),
            follower_download: Default::default(),
            audit: Default::default(),
            barriers: Default::default(),
            peers,
            voter_sets: Mutex::default(),
            head_file,
            challenges: challenges::Challenges::new(),
            is_registration_accepted: AtomicBool::new(false),
            report_requested: Notify::new(),
            download_requested: Notify::new(),
            leader: Default::default(),
        }
    }
}
