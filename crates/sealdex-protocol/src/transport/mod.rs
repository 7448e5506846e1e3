//! Multiplexed calls over mutual TLS.
//!
//! [`Connections`] sends requests and [`serve`] answers them. One task owns each end of a
//! connection. It writes all frames that are ready with one system call, and takes no lock.

mod caller;
mod channel;
mod connections;
mod listener;
mod ports;

use std::time::Duration;

pub use connections::Connections;
pub use listener::{Handler, serve};
pub use ports::bind_free_loopback_port;

use crate::message::ServerError;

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
    #[error("the request was not sent: {0}")]
    NotSent(String),
    /// No response arrived in time. The server may still execute the request.
    #[error("the server did not respond before the timeout")]
    Timeout,
    /// The connection failed. The server may still execute the request.
    #[error("the connection failed: {0}")]
    Disconnected(String),
    /// The server responded with an error.
    #[error(transparent)]
    Server(#[from] ServerError),
}
