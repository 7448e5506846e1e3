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
mod replica;
mod requests;
mod rpc;
mod scrubbing;
#[cfg(test)]
mod tests;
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
