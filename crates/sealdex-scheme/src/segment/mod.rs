//! The key-holding side of a segment: building it, and searching it through a server.
//!
//! [`build_segment`] produces the file that `sealdex_segment::Segment` evaluates. A
//! [`SegmentReader`] writes requests for that file and decrypts the replies. `docs/scheme.md`
//! describes the format, the protocol and the leakage.

mod build;
mod cells;
mod ciphers;
mod column_order;
mod counts;
mod exact_counts;
mod id_table;
mod in_process;
mod lookup_table;
mod pair_rule;
mod random;
mod reader;
mod scratch;
mod summary;

pub use build::{BuildOptions, MAX_DOCUMENT_COUNT, MAX_PAIR_COUNT, SegmentSource, build_segment};
pub use id_table::PaddedId;
pub use in_process::{InProcessError, InProcessSearcher};
pub use reader::{Candidates, Filter, Lookup, Probe, Query, Scan, SegmentReader, select_window};
use sealdex_segment::format::wire::MalformedMessage;

use crate::envelope::AuthenticationError;

/// The number of ordinals between two of [`SegmentReader::fences`].
pub const FENCE_INTERVAL: u32 = 128;

/// Where a document's record is stored. The segment does not interpret it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RecordLocation {
    /// The offset of the record in bytes.
    pub offset: u64,
    /// The length of the record in bytes.
    pub length: u32,
}

/// Why a server's reply was rejected. Another replica may give a valid one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SchemeError {
    /// The reply violates the protocol.
    #[error("malformed segment reply: {0}")]
    MalformedReply(#[from] MalformedMessage),
    /// An ID, a lookup cell or a summary was modified or belongs to another segment or key.
    #[error("invalid segment reply: {0}")]
    Authentication(#[from] AuthenticationError),
}
