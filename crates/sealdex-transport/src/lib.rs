//! Multiplexed calls over mutual TLS.
//!
//! [`Connections`] sends requests and [`serve`] answers them. One task owns each end of a
//! connection. It writes all frames that are ready with one system call, and takes no lock.

mod bulk_window;
mod caller;
mod channel;
mod connections;
mod listener;
mod negotiation;
pub mod pacing;
pub mod panics;
mod ports;
mod precise_timer;
pub mod priority;
pub mod process;
pub mod runtimes;
pub mod tls;
pub mod traffic;
pub mod transfer;
pub mod waits;

use std::time::Duration;

pub use bulk_window::{BulkWindow, TransferWindow};
pub use connections::Connections;
pub use listener::{Handler, Peer, serve, serve_gateway_sockets};
pub use ports::ReservedPort;
pub use precise_timer::PreciseTimer;
use sealdex_protocol::message::ServerError;
use tokio::runtime::Handle;

use crate::runtimes::{get_bulk_runtime, get_large_runtime};

/// The first byte of a connection to a gateway, whose port also serves its users. It starts neither
/// an HTTP request nor a TLS record.
pub const GATEWAY_PREAMBLE: u8 = 0xf5;

/// The kind of process that answers a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Callee {
    Server,
    Gateway,
}

/// A class of traffic. Each has its own connection, so that it never queues behind another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Messages of the replicated log.
    Consensus = 0,
    /// Small searches, read barriers and proposals.
    Interactive = 1,
    /// Expensive searches.
    Large = 2,
    /// Fragments and segments.
    Bulk = 3,
}

impl Lane {
    fn from_code(code: u8) -> Option<Self> {
        let lanes = [Self::Consensus, Self::Interactive, Self::Large, Self::Bulk];
        lanes.into_iter().find(|&lane| lane as u8 == code)
    }

    /// Returns the runtime of the lane's connections, unless it is their owner's own.
    fn get_runtime(self) -> Option<&'static Handle> {
        match self {
            Self::Consensus | Self::Interactive => None,
            Self::Large => Some(get_large_runtime()),
            Self::Bulk => Some(get_bulk_runtime()),
        }
    }

    /// How long a server may send neither a response nor a heartbeat while a call is unanswered.
    fn get_silence_timeout(self) -> Duration {
        match self {
            Self::Consensus | Self::Interactive => Duration::from_secs(2),
            Self::Large | Self::Bulk => Duration::from_secs(5),
        }
    }
}

/// Why a call has no successful response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The server did not receive the request and never will.
    #[error("the request was not sent: {reason}")]
    NotSent { reason: String },
    /// No response arrived in time. The server may still execute the request.
    #[error("the server did not respond before the timeout")]
    Timeout,
    /// The connection failed. The server may still execute the request.
    #[error("the connection failed: {reason}")]
    Disconnected { reason: String },
    /// The server responded with an error.
    #[error(transparent)]
    Server(#[from] ServerError),
}
