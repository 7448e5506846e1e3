//! Writes the requests for one segment, and verifies and decrypts the replies. It does no I/O.
//!
//! [`SegmentReader::begin_operation`] appends a request and returns the state with which
//! [`SegmentReader::read_postings`] consumes the reply. So many searches can share one message.

mod operation;
mod postings;
mod probe;
mod scan;
mod state;

pub use self::operation::{Clause, Operation, POSTINGS_PER_PROBE, PendingOperation};
pub use self::postings::Postings;
pub use self::state::SegmentReader;
