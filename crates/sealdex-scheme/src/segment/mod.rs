//! The key-holding side of a segment: building it, and searching it through a server.
//!
//! [`build_segment`] produces the file that `sealdex_segment::Segment` evaluates. A
//! [`SegmentReader`] writes requests for that file, and verifies and decrypts the replies.
//! `docs/scheme.md` describes the format, the protocol and the leakage.

mod build;
mod ciphers;
mod column_order;
mod counts;
mod cross_tags;
mod error;
mod exact_counts;
mod in_process;
mod pair_rule;
mod random;
mod reader;
mod scratch;
mod summary;
mod tags;

pub use build::{BuildOptions, MAX_DOCUMENT_COUNT, MAX_PAIR_COUNT, SegmentSource, build_segment};
pub use error::{FailedCheck, SchemeError};
pub use in_process::{InProcessError, InProcessSearcher};
pub use reader::{
    Candidates, Ordinals, Outcomes, Probe, Role, Scan, SegmentReader, XTerm, list_clauses,
};
