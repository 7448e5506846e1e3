//! What a client holds of one segment.

use sealdex_segment::format::wire::{opcode, take_bytes, take_varint, write_varint};

use crate::keys::Keys;
use crate::resident::{expand_sample_section, replace_samples};
use crate::segment::attachment::{AttachmentSection, PART_BYTES, decrypt_part, locate_part};
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::error::SchemeError;
use crate::segment::summary::Summary;
use crate::segment::text::TextIndex;

const IN_EVERY_FORMAT: &str = "every format has this section";

/// The keys and the summary of one segment.
pub struct SegmentReader {
    pub(super) ciphers: SegmentCiphers,
    pub(super) summary: Summary,
    segment_id: [u8; 16],
}

impl SegmentReader {
    /// Returns the request whose reply [`Self::open`] takes.
    pub fn create_summary_request() -> Vec<u8> {
        vec![opcode::SUMMARY]
    }

    /// Authenticates and decrypts the summary of the segment `segment_id`.
    pub fn open(
        keys: &Keys,
        segment_id: [u8; 16],
        mut summary_reply: &[u8],
    ) -> Result<Self, SchemeError> {
        let length = take_varint(&mut summary_reply)? as usize;
        let summary = Summary::decrypt(keys, &segment_id, take_bytes(&mut summary_reply, length)?)?;
        Ok(Self { ciphers: SegmentCiphers::new(keys, &segment_id), summary, segment_id })
    }

    /// Returns the format version of the segment.
    pub fn get_format(&self) -> u32 {
        self.summary.get_format()
    }

    /// Returns the [generation](crate::resident::ResidentSet::get_generation) of the resident set that
    /// the segment follows.
    pub fn get_resident_generation(&self) -> u32 {
        self.summary.resident_generation
    }

    /// Returns `section` of the whole `attachment`, or `None` if the segment's format lacks it.
    pub fn get_section<'a>(
        &self,
        attachment: &'a [u8],
        section: AttachmentSection,
    ) -> Option<&'a [u8]> {
        let (ends, index) = (&self.summary.section_ends, section as usize);
        let start = index.checked_sub(1).map_or(0, |previous| ends[previous]);
        (ends[index] > 0).then(|| &attachment[start..ends[index]])
    }

    /// Returns the encoded resident index in the whole `attachment`.
    pub fn expand_resident_index(&self, keys: &Keys, attachment: &[u8]) -> Vec<u8> {
        let get_section = |section| self.get_section(attachment, section);
        let index = get_section(AttachmentSection::ResidentIndex).expect(IN_EVERY_FORMAT);
        match get_section(AttachmentSection::Samples).zip(get_section(AttachmentSection::Facets)) {
            Some((samples, facets)) => {
                replace_samples(index, &expand_sample_section(keys, samples, facets))
            }
            None => index.to_vec(),
        }
    }

    /// Opens the text lists, given the whole `attachment`.
    pub fn open_text_index(&self, keys: &Keys, attachment: &[u8]) -> TextIndex {
        let directory = self.get_section(attachment, AttachmentSection::TextDirectory);
        TextIndex::open(
            keys,
            &self.segment_id,
            self.get_format(),
            directory.expect(IN_EVERY_FORMAT),
        )
    }

    /// Returns the size of the segment's attachment, without its padding.
    pub fn count_resident_bytes(&self) -> usize {
        self.summary.section_ends.into_iter().fold(0, usize::max)
    }

    /// Returns the number of parts whose concatenation is the resident index. A client must read
    /// those that hold only padding too, or servers would learn the size.
    pub fn count_resident_parts(&self) -> usize {
        (self.summary.dimensions.resident_bytes as usize).div_ceil(PART_BYTES)
    }

    /// Returns the request for the part of the resident index at `part_index`.
    pub fn create_resident_request(&self, part_index: usize) -> Vec<u8> {
        let range = locate_part(self.summary.dimensions.resident_bytes as usize, part_index);
        let mut request = vec![opcode::READ];
        write_varint(range.start as u32, &mut request);
        write_varint(range.len() as u32, &mut request);
        request
    }

    /// Authenticates and decrypts the `reply` to [`Self::create_resident_request`].
    pub fn decrypt_resident_part(
        &self,
        keys: &Keys,
        part_index: usize,
        reply: &[u8],
    ) -> Result<Vec<u8>, SchemeError> {
        let mut part = decrypt_part(keys, &self.segment_id, part_index, reply)?;
        part.truncate(self.count_resident_bytes().saturating_sub(part_index * PART_BYTES));
        Ok(part)
    }
}
