//! A trusted client's verified view of untrusted servers. It knows no documents, requests or searches.
//!
//! Each of its three parts uses only the earlier ones:
//!
//! 1. [`Context`] has the [`Keyring`], the connections, the servers' health and the background tasks.
//! 2. [`Log`] keeps the replica of the cluster's state: barriers, proposals, sessions and heads. It
//!    authenticates nothing but a [`FencedProposal`].
//! 3. [`Servers`] handles the files that the state lists: segments ([`Fanout`]), objects
//!    ([`ObjectWriter`]), their audits and garbage.

mod context;
mod error;
mod health;
mod keyring;
mod log;
mod log_key;
mod proposal;
mod servers;
mod tasks;

pub use context::Context;
pub use error::{Error, Result};
pub use health::FailedChecks;
pub use keyring::{DataKeys, InstalledKey, Keyring};
pub use log::{
    AcceptedLoss, Backlog, HeadFile, HeadTransport, Log, Peers, Recovery, SessionGuard, UpdateFeed,
    WaitingServer, read_member_file,
};
pub use proposal::{FencedProposal, Maintenance, MaintenanceSetting, Reorganization};
pub use servers::{
    Assignment, CatalogPin, Extent, Extents, FailedServers, FalseHolders, Fanout, Layouts,
    ObjectWriter, Payload, SegmentIndexes, SegmentReply, Servers,
};
pub use tasks::{OPERATION_TIMEOUT, POLL_INTERVAL, retry_operation, run_blocking};

/// Internals for tests that forge replies. Methods with `#[doc(hidden)]` are public only for those.
#[cfg(feature = "test-hooks")]
#[doc(hidden)]
pub mod test_hooks {
    pub use crate::log::MissingDeposit;
    pub use crate::log::verified_sync::{Refusal, VerifiedSync, Violation};
    pub use crate::log_key::LogKey;
}
