//! Finds the document of a position among those of one resident word.

use std::ops::Range;

use crate::segment::text::directory::count_leading;

/// A word in more than one of this many documents tells too little of a position.
const MIN_DOCUMENTS_PER_MEMBER: usize = 3;
/// With this many buckets for each document, most have the end of none.
const BUCKETS_PER_DOCUMENT: usize = 2;

/// The documents of a word's resident list.
pub(super) struct Anchor {
    pub word: u32,
    /// The positions of each.
    pub documents: Vec<Range<u32>>,
    /// For each range of `2^bucket_bits` positions, the first document that ends after its start.
    buckets: Vec<u32>,
    bucket_bits: u32,
}

impl Anchor {
    /// Returns `None` if the resident `word` has too many `ordinals`. `document_starts` has the first
    /// position of each document, then the number of positions.
    pub fn new(word: u32, ordinals: &[u32], document_starts: &[u32]) -> Option<Self> {
        if ordinals.len() * MIN_DOCUMENTS_PER_MEMBER > document_starts.len() {
            return None;
        }
        let locate_document = |&ordinal: &u32| {
            document_starts[ordinal as usize]..document_starts[ordinal as usize + 1]
        };
        let documents = Vec::from_iter(ordinals.iter().map(locate_document));
        let position_count = document_starts[document_starts.len() - 1];
        let bucket_bits =
            (position_count as usize / (BUCKETS_PER_DOCUMENT * ordinals.len())).max(1).ilog2();
        let mut buckets = vec![0; position_count.div_ceil(1 << bucket_bits) as usize + 1];
        for document in &documents {
            buckets[document.end.div_ceil(1 << bucket_bits) as usize] += 1;
        }
        buckets.iter_mut().fold(0, |sum, count| {
            *count += sum;
            *count
        });
        Some(Self { word, documents, buckets, bucket_bits })
    }

    /// Returns the index of the first document that ends after `position`.
    #[inline]
    pub fn find_document(&self, position: u32) -> u32 {
        let is_earlier = |document: &Range<u32>| document.end <= position;
        let mut index = self.buckets[(position >> self.bucket_bits) as usize] as usize;
        // The first step has no branch, because it alone is often needed.
        index += usize::from(self.documents.get(index).is_some_and(is_earlier));
        (index + count_leading(&self.documents[index..], is_earlier)) as u32
    }
}
