//! Encrypted index segments as a server sees them.
//!
//! [`Segment`] answers requests as a pure function of an immutable file and holds no secret key.
//! [`mod@format`] defines the file and message encodings, which the key-holding builder and reader
//! in `sealdex-scheme` share. `docs/internals/scheme.md` introduces the scheme.

#[cfg(target_endian = "big")]
compile_error!("the segment format treats an AES block as a little-endian u128");

pub mod format;

mod dictionary;
mod error;
mod postings;
mod probe;
mod request;
mod scan;
mod segment;
mod tiers;
mod view;

pub use error::IndexError;
pub use segment::{Segment, verify_range};
pub use tiers::MemoryTier;
