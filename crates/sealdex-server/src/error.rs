//! Errors that stop a server.

use std::io;
use std::path::PathBuf;

use sealdex_protocol::ClusterId;
use sealdex_transport::tls::TlsError;

/// Why a server cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {address}: {error}")]
    Listen { address: String, error: io::Error },
    #[error("cannot use data directory {}: {error}", path.display())]
    DataDirectory { path: PathBuf, error: io::Error },
    #[error("data directory {} belongs to server {number} of cluster {cluster_id}", path.display())]
    WrongDataDirectory { path: PathBuf, cluster_id: ClusterId, number: u16 },
    #[error("election_timeout_milliseconds is {0}, but must be between 50 and 60000")]
    InvalidElectionTimeout(u64),
    #[error("the replicated log stopped: {reason}")]
    Consensus { reason: String },
    #[error(transparent)]
    Tls(#[from] TlsError),
}
