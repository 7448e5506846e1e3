//! The bodies of the HTTP API, for the gateway and for its HTTP clients.
//!
//! A search reply can hold tens of millions of IDs, so every step works on one chunk at a time.
//! `journal/decisions/search/large-replies.md` has the measurements.

#![forbid(unsafe_code)]

pub mod access;
mod administration;
mod audit;
mod by_query;
mod compression;
mod documents;
mod drives;
mod encode;
mod entry_kinds;
mod error;
mod file_entries;
mod fingerprints;
mod hits;
mod import;
mod jobs;
mod key_status;
mod parse;
mod saved_searches;
mod search;
mod spreadsheet;
mod term_report;
mod time_zone;
mod transfer;
mod upgrade;

pub use administration::*;
pub use audit::*;
pub use by_query::*;
pub use compression::{Decompressor, ZSTD_CODING, compress_chunk, is_loopback_host, prefers_zstd};
pub use documents::*;
pub use drives::*;
pub use encode::ReplyEncoder;
pub use entry_kinds::*;
pub use error::*;
pub use file_entries::*;
pub use fingerprints::*;
pub use hits::*;
pub use import::*;
pub use jobs::*;
pub use key_status::KeyStatusResponse;
pub use parse::ReplyParser;
pub use saved_searches::*;
pub use search::*;
pub use spreadsheet::escape_formulas;
pub use term_report::*;
pub use time_zone::{TimeZoneBody, TimeZoneResponse};
pub use transfer::{
    BACKUP_TRAILER_BYTES, BackupTrailer, decode_backup_trailer, encode_backup_trailer,
};
pub use upgrade::*;

/// In a reply, the index that the log has reached. In a request, the last one that its client has
/// received, or 0. It shows how long ago the request was sent.
pub const LOG_INDEX_HEADER: &str = "sealdex-log-index";
/// In each request of an import that has several: one random key, which makes them all keep the
/// deletes since the first one.
pub const PARENT_KEY_HEADER: &str = "sealdex-parent-key";
/// In the reply to a get, for a caller who may write the document: a hold covers it. The value is the
/// percent-encoded name of that hold, or empty for a restricted caller.
pub const HOLD_HEADER: &str = "sealdex-hold";

/// The IDs come first, since a streamed result knows its count only at the end.
const REPLY_START: &[u8] = br#"{"ids":["#;

/// Whether a JSON string cannot hold `byte` as it is. The test vectorizes.
#[inline]
fn needs_escape(byte: u8) -> bool {
    (byte < b' ') | (byte == b'"') | (byte == b'\\')
}
