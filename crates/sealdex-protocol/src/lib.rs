//! What Sealdex servers and gateways share: IDs, messages, the replicated state machine, placement
//! and limits. This crate handles no key that protects documents.

#![forbid(unsafe_code)]

pub mod catalog;
pub mod chain;
pub mod codec;
pub mod command;
pub mod ids;
pub mod job;
pub mod limits;
pub mod membership;
pub mod message;
pub mod pack;
pub mod placement;
pub mod proposal;
pub mod read_lease;
pub mod recovery;
pub mod removal;
mod replica_groups;
pub mod reply_limits;
pub mod segment_trailer;
pub mod state;
pub mod storage_message;
pub mod version;
pub mod wait;
pub mod zone;

pub use ids::{
    ClusterId, EntryId, KeyFingerprint, ObjectId, RunId, SegmentId, ServerAddress, ServerId,
    SessionId, Shard,
};
