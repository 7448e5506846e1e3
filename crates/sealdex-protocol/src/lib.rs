//! What Sealdex servers and gateways share: IDs, messages, the replicated state machine, placement
//! and limits. This crate handles no key that protects documents.

pub mod catalog;
pub mod codec;
pub mod command;
pub mod ids;
pub mod limits;
pub mod membership;
pub mod message;
pub mod placement;
pub mod proposal;
pub mod state;
pub mod storage_message;

pub use ids::{
    ClusterId, EntryId, ObjectId, RunId, SegmentId, ServerAddress, ServerId, SessionId, Shard,
};
