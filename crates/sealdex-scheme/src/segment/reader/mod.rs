//! Writes the requests for one segment, and verifies and decrypts the replies. It does no I/O.
//!
//! Each `begin_*` method appends a request and returns the state with which the matching `read_*`
//! method consumes the reply. So the requests of many searches can share one message.

mod absence;
mod candidates;
mod probe;
mod scan;
mod state;
mod terms;

pub use self::candidates::{Candidates, Ordinals};
pub use self::probe::{Outcomes, Probe};
pub use self::scan::Scan;
pub use self::state::SegmentReader;
pub use self::terms::{Role, XTerm, list_clauses};
