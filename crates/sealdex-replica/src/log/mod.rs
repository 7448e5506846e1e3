//! The verified replica of the log: barriers, proposals, heads, sessions and the leader's audit.
//!
//! # Updates
//!
//! - An update is acknowledged after its entry is fsynced and applied on a majority of all servers,
//!   and the gateway has found it in its verified chain and made it safe from old disks. It
//!   survives the permanent loss of any minority.
//! - A batch is one command, so all of it applies or none.
//! - A put or delete of one document with an `Idempotency-Key` is checked against the gateway's
//!   replica, without a read barrier. It then applies only if no setting, such as a key, wall or
//!   hold, has changed since, nor a version that it depends on. Otherwise the gateway runs a
//!   barrier and checks it again.
//! - A retry applies at most once. Servers remember the request IDs of the last 262,144 commands
//!   (5.5 minutes at 800 updates a second), across snapshots and restarts. A retry of an older
//!   attempt is refused. A new request with an `Idempotency-Key` older than that is applied again.
//! - A job needs no such window. Each of its commands carries a compare-and-swap of its encrypted
//!   progress, and is rejected once the job has ended. A step whose update readers can refuse also
//!   holds the previous progress, and seals keep that refusal while the job names it.
//! - If the leader changes while an update is in flight, its outcome is unknown until a retry
//!   succeeds.
//! - A leader could apply a request's command after it has refused it. So a refusal counts only if
//!   the verified chain excludes the command: by a permanent conflict, or by a `Noop` with the
//!   command's cancellation ID, which the gateway commits. If neither is shown, the outcome is
//!   unknown. The gateway then sends no request's command until another has committed, so later
//!   refusals are definite again. It also checks for a full tail before it sends.
//! - An update fails after 5 to 10 s without a leader, and after 60 s of conflicts. Its commit
//!   never takes longer than 70 s plus 4 s for each MiB of its documents, for which a conditional
//!   update counts as 8 MiB.
//! - The leader queues at most 16 MiB or 32,768 updates and refuses more as overloaded. Seals,
//!   merges, repair and membership changes have another 16 MiB.
//!
//! # The size of the state
//!
//! The replicated state must stay below 2 GiB. It consists of the object table (about 40 bytes an
//! object), the tail (96 MiB, or 128 MiB with its reserve; large updates are in objects), the
//! catalog, the settings and 9 MB of request IDs and digests, all as of the last checkpoint, and
//! the commands since. A gateway commits a checkpoint after a minute, or after 4 MiB of commands
//! plus half the size of the settings and the object table.
//!
//! States, Raft snapshots and backlogs of commands travel in chunks of 4 MiB. The leader only names
//! the state and its head. A gateway reads the chunks from up to two followers and then the leader,
//! and continues at the same offset if one fails. If they do not match the checkpoint and the
//! leader's digest, it reads the leader's own. A server encodes a state once, on a background
//! thread, and keeps it while it is read. The state with which a gateway removes a forged command
//! is still one message, of at most 256 MiB.

mod adoption;
mod barrier;
mod barrier_calls;
mod barrier_queue;
mod barrier_state;
mod cancellation;
mod challenges;
mod checkpoints;
mod download;
mod download_state;
mod head_exchange;
mod head_file;
mod head_reports;
mod heads;
mod leader;
mod leader_audit;
mod leader_state;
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
mod stalls;
mod sync;
mod update_feed;
pub(crate) mod verified_sync;
mod witnesses;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

pub use head_file::HeadFile;
pub use heads::MissingDeposit;
pub use member_file::read_member_file;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
pub use peers::{HeadTransport, Peers};
pub use recovery::{AcceptedLoss, Recovery, WaitingServer};
use sealdex_protocol::chain::LogState;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{ServerAddress, ServerId};
pub use sessions::SessionGuard;
use tokio::sync::Notify;
pub use update_feed::{Backlog, UpdateFeed};

use crate::context::Context;

/// The replica of the cluster's state, which applies only verified commands, and commits new ones.
pub struct Log {
    context: Arc<Context>,
    /// A replica of the servers' state machine. It has no members until the first sync.
    replica: RwLock<LogState>,
    /// Passes each applied update to subscribers.
    pub update_feed: UpdateFeed,
    /// The number of members in `replica`, which every search reads without that lock.
    member_count: AtomicU32,
    /// Whether a leader has sent a state without a checkpoint, although the cluster has one.
    has_refused_adoption: AtomicBool,
    /// Held during a sync for the first state, so that large replies do not compete.
    first_download: tokio::sync::Mutex<()>,
    /// Held while commands are fetched from a follower, so that concurrent barriers do not repeat it.
    follower_download: tokio::sync::Mutex<()>,
    downloads: download_state::Downloads,
    audit: leader_state::LeaderAudit,
    barriers: barrier_queue::BarrierQueue,
    /// The other gateways.
    pub peers: Peers,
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
    pub(crate) logged_deposits: Mutex<foldhash::HashMap<u16, MissingDeposit>>,
    /// Notified by a barrier that finds no confirmed leader.
    report_requested: Notify,
    /// Notified by a barrier whose backlog is too large for a sync.
    download_requested: Notify,
    leader: leader_state::LeaderLocator,
    stalls: Arc<stalls::StallDetector>,
}

impl Log {
    /// Starts the tasks that keep the replica. It has no state until the first barrier.
    /// `stored_members` are those that a gateway knew before its restart.
    pub fn start(
        context: Arc<Context>,
        head_file: HeadFile,
        stored_members: Vec<ServerAddress>,
    ) -> Arc<Self> {
        let log = Arc::new(Self::new(context.clone(), head_file, stored_members));
        let weak_log = Arc::downgrade(&log);
        context.connections.require_keys(move |number| {
            weak_log.upgrade()?.get_membership().get_member_by_number(number)?.key
        });
        context.spawn_task(log.clone().locate_leaders());
        context.spawn_task(log.clone().report_heads());
        context.spawn_task(log.clone().run_audits());
        context.spawn_task(log.clone().run_checkpoints());
        context.spawn_task(log.clone().run_shared_barriers());
        context.spawn_task(log.clone().run_downloads());
        context.spawn_task(log.stalls.clone().run_sampling());
        log
    }

    fn new(context: Arc<Context>, head_file: HeadFile, stored_members: Vec<ServerAddress>) -> Self {
        let peers = Peers::default();
        if let Some((sender, head)) = head_file.get_received_head() {
            peers.heads.lock().record_head(sender, head, &LogState::default());
        }
        Self {
            context,
            stored_members,
            deposit_author: rand::random(),
            logged_deposits: Mutex::default(),
            replica: RwLock::default(),
            update_feed: Default::default(),
            member_count: AtomicU32::new(0),
            has_refused_adoption: AtomicBool::new(false),
            first_download: Default::default(),
            follower_download: Default::default(),
            downloads: Default::default(),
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
            stalls: stalls::StallDetector::new(),
        }
    }

    /// Locks the replica, with its chain. No barrier can apply a command until the guard is dropped.
    #[inline]
    pub fn lock_replica(&self) -> RwLockReadGuard<'_, LogState> {
        self.replica.read()
    }

    /// Calls `read` under the replica's lock.
    pub fn read_state<T>(&self, read: impl FnOnce(&ClusterState) -> T) -> T {
        read(&self.replica.read())
    }

    /// Whether the replica has received its first state.
    #[inline]
    pub fn has_state(&self) -> bool {
        self.member_count.load(Ordering::Relaxed) > 0
    }

    /// Returns the number of commands that the replica has applied.
    #[inline]
    pub fn get_index(&self) -> u64 {
        self.read_state(|state| state.index)
    }

    /// Returns the members in the replica.
    #[inline]
    pub fn get_membership(&self) -> Arc<Membership> {
        self.read_state(|state| state.membership.clone())
    }

    /// Returns the addresses of the members, and of the seeds that have not been removed.
    pub(crate) fn list_addresses(&self) -> Vec<ServerAddress> {
        let membership = self.get_membership();
        let seeds = self.context.seeds.iter().filter(|seed| !membership.is_removed(seed.number));
        self.list_members().into_iter().chain(seeds.cloned()).collect()
    }

    /// Returns the server count by which batches and messages scale. Smaller clusters count as 5.
    #[inline]
    pub fn count_scaling_servers(&self) -> u32 {
        self.member_count.load(Ordering::Relaxed).max(5)
    }
}
