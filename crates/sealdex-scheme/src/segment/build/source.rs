//! The input of a build, and its limits.

/// The most documents in a segment.
pub const MAX_DOCUMENT_COUNT: u32 = 1 << 23;
/// The most keyword-document pairs in a segment. The indexes in its tags then fit 30 bits.
pub const MAX_PAIR_COUNT: usize = 1 << 27;
/// From this many keywords in a segment's median document, twice as many keywords are resident and
/// the others get half the space. `journal/decisions/index/long-documents.md` has the measurements.
pub const MIN_LONG_DOCUMENT_KEYWORDS: usize = 512;

/// The documents of a segment, addressed by ordinal.
pub trait SegmentSource: Sync {
    /// Returns the number of documents.
    fn document_count(&self) -> u32;
    /// Returns a document's keywords, of which there may be none.
    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]>;
    /// Returns `None` for a document that has only keywords.
    fn get_text(&self, _ordinal: u32) -> Option<SourceText<'_>> {
        None
    }
}

/// What the text lists hold of a document.
#[derive(Default)]
pub struct SourceText<'a> {
    /// The first this many keywords are the words, as `stream` numbers them.
    pub word_count: u32,
    /// The token stream.
    pub stream: &'a [u8],
    /// The days of [`DateKind::Own`](crate::segment::DateKind::Own).
    pub own_days: Vec<i32>,
    /// The days of [`DateKind::File`](crate::segment::DateKind::File).
    pub file_days: Vec<i32>,
}
