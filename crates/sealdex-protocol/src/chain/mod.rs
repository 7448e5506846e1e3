//! The hash chain over the accepted commands, and the state that protects it against replays.
//!
//! `docs/internals/integrity.md` gives the argument. Gateways compute and check the authenticators.

mod authors;
mod deduplication;
mod head;
mod link;
mod log_state;

pub use deduplication::{AppliedRequest, DeduplicationWindow};
pub use head::{ChainHead, Digest};
pub use link::HashedProposal;
pub use log_state::{CheckpointedLog, LogState};
