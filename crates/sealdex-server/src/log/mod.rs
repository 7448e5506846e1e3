//! The replicated log: one Raft group in which every server votes.
//!
//! `docs/internals/consistency.md` states its guarantees. No openraft type leaves this module.
//!
//! | Module | Job |
//! |---|---|
//! | `disk` | identity file, snapshot file, write-ahead log |
//! | `machine` | applies entries to the [`ClusterState`](sealdex_protocol::state::ClusterState) |
//! | `rpc`, `wire`, `network` | messages between servers, and openraft's use of them |
//! | `admission` | which certificates may call this server |
//! | `local_log`, `lifecycle`, `incarnation`, `requests` | the start of each incarnation, and what is answered meanwhile |
//! | `replica` | one incarnation's Raft node with its background tasks |
//! | `recovery`, `peer_write_counts` | detection of a disk that lost writes |
//! | `applied_marker`, `marker_updates` | detection of a leader that lacks what this server has applied |
//! | `announcements`, `announced_peers`, `log_summary` | detection of a log that lacks later members |
//! | `integrity`, `scrubbing` | detection and repair of damage to the files of a running replica |
//! | `election`, `failure_detector`, `entry_relay`, `truncation` | duties of every replica |
//! | `leader` | group commit, timeouts, membership, leadership transfer |
//!
//! # Full disks
//!
//! A server that cannot write its log refuses entries, votes and updates, and retries the write
//! every 250 ms. It keeps witnessing and serving files, and catches up when the write succeeds.
//! While no majority can write, updates fail and no new leader can be elected, but reads continue
//! under the current one, unless it has commands that neither a majority nor a gateway has applied.
//!
//! # Membership changes
//!
//! An added server copies the log as a learner and then votes. A removed server keeps voting until
//! the remaining servers alone hold every object durably, in a layout that a gateway has verified,
//! and every segment's replicas, and a majority of them responds. Gateways must also have read
//! enough authentic fragments of every object from those servers since the removal began. They
//! divide that work among themselves, and report it to the leader. A leader that is being removed
//! transfers leadership first. Keep a removed server running until `status` reports no pending
//! change. Each step follows from the replicated state, so a new leader continues an interrupted
//! change.
//!
//! # Timeouts and snapshots
//!
//! No `log` setting affects safety. Heartbeats are two fifths of the election timeout apart. The
//! liveness timeout drops to a fifth while no replica of some segment answers. The snapshot
//! interval is at least the size of a snapshot, and the log keeps up to 2.5 intervals, on disk and
//! in memory.

mod admission;
mod announced_peers;
mod announcements;
mod applied_marker;
mod chunks;
mod disk;
mod election;
mod election_timer;
mod entry_relay;
mod failure_detector;
mod handle;
mod incarnation;
mod integrity;
mod latency;
mod leader;
mod lifecycle;
mod local_log;
mod log_summary;
mod machine;
mod marker_updates;
mod network;
mod peer_write_counts;
mod proposal_queue;
mod recovery;
mod removal_check;
mod repair_sessions;
mod replica;
mod requests;
mod rpc;
mod scrubbing;
#[cfg(test)]
pub(crate) mod tests;
mod truncation;
mod types;
mod wire;
#[cfg(test)]
mod wire_tests;

pub use disk::format_data_directory;
pub(crate) use disk::{
    CheckDepth, check_owner, is_corruption, is_media_error, read_file, write_file,
};
pub use handle::LogHandle;
pub(crate) use local_log::Log;
