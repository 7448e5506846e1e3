//! Writes the requests for one segment and decrypts the replies. It does no I/O.
//!
//! Each `begin_*` method appends a request and returns the state with which the matching `read_*`
//! method consumes the reply. So the requests of many searches can share one message.

mod candidates;
mod cost;
mod filter;
mod lookup;
mod probe;
mod query;
mod scan;
mod tags;

use sealdex_segment::format::bits::count_bits;
use sealdex_segment::format::table::count_buckets;
use sealdex_segment::format::wire::{opcode, take_bytes, take_varint};

pub use self::candidates::{Candidates, select_window};
pub use self::filter::Filter;
pub use self::lookup::Lookup;
pub use self::probe::Probe;
pub use self::query::Query;
pub use self::scan::Scan;
use super::SchemeError;
use super::ciphers::SegmentCiphers;
use super::random::generate_slots;
use super::summary::Summary;
use crate::keys::Keys;

/// The keys, the summary and the slot permutation of one segment: about 6 bytes a document.
pub struct SegmentReader {
    ciphers: SegmentCiphers,
    summary: Summary,
    /// The slot of each ordinal.
    slots: Vec<u32>,
    /// The width of a posting and of a slot.
    slot_bits: u32,
    /// The number of buckets in the cross-tag table.
    bucket_count: u32,
}

impl SegmentReader {
    /// Appends the request whose reply [`Self::open`] takes.
    pub fn write_summary_request(request: &mut Vec<u8>) {
        request.push(opcode::SUMMARY);
    }

    /// Authenticates and decrypts the summary of the segment `segment_id`.
    pub fn open(
        keys: &Keys,
        segment_id: [u8; 16],
        mut summary_reply: &[u8],
    ) -> Result<Self, SchemeError> {
        let length = take_varint(&mut summary_reply)? as usize;
        let summary = Summary::decrypt(keys, &segment_id, take_bytes(&mut summary_reply, length)?)?;
        let ciphers = SegmentCiphers::new(keys, &segment_id);
        Ok(Self {
            slots: generate_slots(&ciphers.randomness, summary.slot_count),
            slot_bits: count_bits(summary.slot_count),
            bucket_count: count_buckets(summary.pair_count),
            ciphers,
            summary,
        })
    }

    /// Returns the number of documents, which is one more than the highest ordinal.
    pub fn document_count(&self) -> u32 {
        self.summary.document_count
    }

    /// Returns the highest 64 bits of the hash of every [`FENCE_INTERVAL`](super::FENCE_INTERVAL)th
    /// ordinal, starting with ordinal 0.
    pub fn fences(&self) -> &[u64] {
        &self.summary.fences
    }
}

impl std::fmt::Debug for SegmentReader {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("SegmentReader")
            .field("document_count", &self.document_count())
            .field("max_probed_candidates", &self.summary.pair_rule.get_max_probed_candidates())
            .finish_non_exhaustive()
    }
}
