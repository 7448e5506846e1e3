//! The key-holding side of a segment: building it, and searching it through a server.
//!
//! [`build_segment`] produces the file that `sealdex_segment::Segment` evaluates. A
//! [`SegmentReader`] writes requests for that file, and verifies and decrypts the replies.
//! `docs/internals/scheme.md` describes the format, the protocol and the leakage.

mod attachment;
mod build;
mod ciphers;
mod columns;
mod cross_tags;
mod error;
mod random;
mod reader;
mod scratch;
mod summary;
mod tags;
mod text;

pub use attachment::AttachmentSection;
pub use build::{
    BuildOptions, LabelBound, MAX_DOCUMENT_COUNT, MAX_PAIR_COUNT, PreparedSegment, SegmentSource,
    SourceText, SpillOptions, Vocabulary, build_segment,
};
pub use error::{FailedCheck, SchemeError};
pub use reader::{
    Clause, Operation, POSTINGS_PER_PROBE, PendingOperation, Postings, SegmentReader,
};
pub use text::{BlockRequest, Blocks, DateKind, StepLimit, TextIndex, TextQuery, TextSearch};
