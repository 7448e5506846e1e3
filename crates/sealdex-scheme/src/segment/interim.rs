//! An *interim* segment has no text lists, which are most of a segment of texts. It answers keyword
//! searches while a lost segment is rebuilt. Its ID marks it, so that the catalog shows it to all.

/// Ten bytes stay random. An ID that has this suffix by chance only delays text searches.
const ID_SUFFIX: &[u8; 6] = b"\xfftexts";

/// Makes the random `segment_id` that of an interim segment.
pub fn mark_interim_segment(segment_id: &mut [u8; 16]) {
    segment_id[16 - ID_SUFFIX.len()..].copy_from_slice(ID_SUFFIX);
}

/// Whether the segment `segment_id` has no text lists.
#[inline]
pub fn is_interim_segment(segment_id: &[u8; 16]) -> bool {
    segment_id.ends_with(ID_SUFFIX)
}
