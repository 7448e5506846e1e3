//! The input of a build, and its limits.

use sealdex_segment::format::cross_tags::ADDRESS_BYTES;

use crate::segment::cross_tags::MEAN_BUCKET_PAIRS;

/// The most documents in a segment.
pub const MAX_DOCUMENT_COUNT: u32 = 1 << 23;
/// The most keyword-document pairs in a segment. Even if none is resident, the cross-tags' addresses
/// then fit 3 bytes, the indexes in tags 30 bits, and the size of the attachment 32 bits.
pub const MAX_PAIR_COUNT: usize = (MEAN_BUCKET_PAIRS as usize) << (8 * ADDRESS_BYTES);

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
    /// Calls `visit` with the [labels](sealdex_text::fields::visit_field_labels) that facets count.
    fn visit_field_labels(&self, _ordinal: u32, _visit: &mut dyn FnMut(&str)) {}
    /// Bounds what the document adds to the attachment if all labels are distinct. Servers learn the
    /// padded sum.
    fn get_label_bound(&self, _ordinal: u32) -> LabelBound {
        LabelBound::Facets(1)
    }
}

/// The most bytes that a document's labels take in an attachment.
#[derive(Clone, Copy)]
pub enum LabelBound {
    /// Only its facets: 1 byte, and the length of each plus 2. Each of its keywords that is no word
    /// gets a fixed size besides.
    Facets(usize),
    /// All its keywords, among which are its facets: 1 byte, and the length of each plus 4.
    Keywords(usize),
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
