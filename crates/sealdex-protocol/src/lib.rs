//! What Sealdex servers and gateways share: wire types, the replicated state machine and the
//! transport. This crate handles no key that protects documents.

pub mod catalog;
pub mod codec;
pub mod command;
pub mod ids;
pub mod limits;
pub mod membership;
pub mod message;
pub mod placement;
pub mod priority;
pub mod process;
pub mod runtimes;
pub mod state;
pub mod storage;
pub mod tls;
pub mod transport;

pub use ids::{ClusterId, ObjectId, RunId, SegmentId, ServerAddress, ServerId, SessionId, Shard};
