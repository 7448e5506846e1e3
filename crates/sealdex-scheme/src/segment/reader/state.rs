//! What a client holds of one segment.

use sealdex_segment::format::layout::Layout;
use sealdex_segment::format::wire::{opcode, take_bytes, take_varint};

use crate::keys::{Keys, KeywordDigest};
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::error::SchemeError;
use crate::segment::summary::Summary;

/// The keys and the summary of one segment.
pub struct SegmentReader {
    pub(super) ciphers: SegmentCiphers,
    pub(super) summary: Summary,
    pub(super) layout: Layout,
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
        let layout = Layout::new(&summary.dimensions.create_header(segment_id));
        Ok(Self { ciphers: SegmentCiphers::new(keys, &segment_id), summary, layout })
    }

    /// Returns the number of documents, which is one more than the highest ordinal.
    pub fn document_count(&self) -> u32 {
        self.summary.document_count
    }

    /// Starts loading what [`Self::estimate_count`] reads into the CPU cache.
    #[inline]
    pub fn prefetch_count(&self, keyword: KeywordDigest) {
        self.summary.counts.prefetch_count(keyword.into());
    }

    /// Returns an upper bound on the number of documents with `keyword`. It is exact for a common one.
    #[inline]
    pub fn estimate_count(&self, keyword: KeywordDigest) -> u32 {
        self.summary.counts.estimate_count(keyword.into()).count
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
