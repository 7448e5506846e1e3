//! The configuration of a server.

use std::path::PathBuf;
use std::time::Duration;

use sealdex_protocol::{ClusterId, ServerAddress};
use sealdex_transport::tls::TlsIdentity;
use serde::{Deserialize, Serialize};

/// What [`run_server`](crate::run_server) needs.
#[derive(Clone)]
pub struct ServerConfig {
    /// The cluster to which the server and its data directory belong.
    pub cluster_id: ClusterId,
    /// The number in the certificate of `tls`.
    pub number: u16,
    /// `host:port`.
    pub listen_address: String,
    /// Servers to contact in addition to the members in the local log.
    pub seeds: Vec<ServerAddress>,
    /// The server's certificate and key.
    pub tls: TlsIdentity,
    /// Holds the log, the fragments and the segments.
    pub data_directory: PathBuf,
    /// Timeouts and sizes of the replicated log.
    pub log: LogOptions,
    /// The most memory that segments may take. By default it follows from the available memory.
    pub memory_budget_bytes: Option<u64>,
}

/// Timeouts and sizes of the replicated log. None of them affects safety.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogOptions {
    /// Time without a message from the leader before the first follower starts an election.
    /// It must exceed twice the round trip between servers, and be equal on all of them.
    pub election_timeout_milliseconds: u64,
    /// Time without a reply before the leader marks a server as down, which starts repair.
    pub liveness_timeout_milliseconds: u64,
    /// Minimum bytes of log entries between two snapshots.
    pub snapshot_interval_bytes: u64,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            election_timeout_milliseconds: 250,
            liveness_timeout_milliseconds: 10_000,
            snapshot_interval_bytes: 16 << 20,
        }
    }
}

impl LogOptions {
    pub(crate) fn get_election_timeout(&self) -> Duration {
        Duration::from_millis(self.election_timeout_milliseconds)
    }

    pub(crate) fn get_call_timeout(&self) -> Duration {
        4 * self.get_election_timeout()
    }
}
