//! The input of a build, and its limits.

/// The most documents in a segment.
pub const MAX_DOCUMENT_COUNT: u32 = 1 << 23;
/// The most keyword-document pairs in a segment. The indexes in its tags then fit 30 bits.
pub const MAX_PAIR_COUNT: usize = 1 << 27;

/// The documents of a segment, addressed by ordinal.
pub trait SegmentSource: Sync {
    /// Returns the number of documents.
    fn document_count(&self) -> u32;
    /// Returns a document's keywords, of which there may be none.
    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]>;
}
