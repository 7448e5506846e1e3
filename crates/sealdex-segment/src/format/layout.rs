//! The header of a segment file, and the offsets of its regions.

use std::ops::Range;

use super::blocks::{BLOCK_BYTES, PAYLOAD_BYTES, get_file_length};
use super::list::{LIST_HEADER_BYTES, decode_dictionary_cell};
use super::modular::TAG_BYTES;
use super::table::HashTable;
use super::text_blocks::{FILE_BLOCK_BYTES, FORMAT_8_BLOCK_BYTES};
use super::wire::{take_array, take_u32};
use crate::IndexError;

/// The version of the file format, and of the requests and replies for such a file.
pub const FORMAT_VERSION: u32 = 9;
/// The earliest version that is still evaluated, while merges rewrite its files.
pub const MIN_FORMAT_VERSION: u32 = 8;
/// The dictionary's cells and the heap together are a multiple of this size.
pub const PAGE_BYTES: usize = 480;

const MAGIC: [u8; 8] = *b"SDXSEGMT";
pub(crate) const HEADER_BYTES: usize = 52;

/// Everything that a segment stores in the clear.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    /// From [`MIN_FORMAT_VERSION`] to [`FORMAT_VERSION`].
    pub version: u32,
    /// The random ID from which the segment's keys derive.
    pub segment_id: [u8; 16],
    /// The size of the encrypted summary.
    pub summary_bytes: u32,
    /// The number of entries in the dictionary, filler included.
    pub entry_count: u32,
    /// The minimum size of the heap, which holds the posting lists, in pages.
    pub heap_pages: u32,
    /// The number of buckets in the cross-tag table, filler included.
    pub bucket_count: u32,
    /// The size of the attachment.
    pub attachment_bytes: u32,
    /// The number of blocks of the text lists.
    pub text_block_count: u32,
}

impl Header {
    /// Returns the first bytes of the payload.
    pub fn encode(&self) -> Vec<u8> {
        let sizes = [
            self.summary_bytes,
            self.entry_count,
            self.heap_pages,
            self.bucket_count,
            self.attachment_bytes,
            self.text_block_count,
        ]
        .map(u32::to_le_bytes);
        [&MAGIC[..], &self.version.to_le_bytes(), &self.segment_id, sizes.as_flattened()].concat()
    }

    pub(crate) fn decode(mut bytes: &[u8]) -> Result<Self, IndexError> {
        let input = &mut bytes;
        if take_array(input)? != MAGIC {
            return Err(IndexError::Corrupt { reason: "the magic number is wrong" });
        }
        let version = take_u32(input)?;
        if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
            return Err(IndexError::UnsupportedVersion(version));
        }
        Ok(Self {
            version,
            segment_id: take_array(input)?,
            summary_bytes: take_u32(input)?,
            entry_count: take_u32(input)?,
            heap_pages: take_u32(input)?,
            bucket_count: take_u32(input)?,
            attachment_bytes: take_u32(input)?,
            text_block_count: take_u32(input)?,
        })
    }
}

/// The payload ranges of a segment's regions, in file order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Layout {
    /// The encrypted summary.
    pub summary: Range<usize>,
    /// Maps a list's locator to its masked offset in the heap.
    pub dictionary: HashTable,
    /// Posting lists and filler.
    pub heap: Range<usize>,
    /// The cross-tag table: a whole number of blocks.
    pub cross_tags: Range<usize>,
    /// Ciphertext that clients read by range, and authenticate themselves.
    pub attachment: Range<usize>,
    /// The text lists of format 8. Later formats have none here.
    pub format_8_text_blocks: Range<usize>,
    /// The text lists, which clients read by block, and authenticate themselves. They follow the
    /// payload, so these are offsets of the file.
    pub text_blocks: Range<usize>,
}

impl Layout {
    /// Computes the layout that `header` describes.
    pub fn new(header: &Header) -> Self {
        let summary = HEADER_BYTES..HEADER_BYTES + header.summary_bytes as usize;
        let dictionary = HashTable::new(summary.end, header.entry_count);
        let page_count = dictionary.cells.len().div_ceil(PAGE_BYTES) + header.heap_pages as usize;
        let heap = dictionary.cells.end..dictionary.cells.start + page_count * PAGE_BYTES;
        // Format 8 has a tag for each page, which nothing reads.
        let tag_count = if header.version == MIN_FORMAT_VERSION { page_count } else { 0 };
        let table_start = (heap.end + tag_count * TAG_BYTES).next_multiple_of(PAYLOAD_BYTES);
        let cross_tags = table_start..table_start + header.bucket_count as usize * PAYLOAD_BYTES;
        let attachment = cross_tags.end..cross_tags.end + header.attachment_bytes as usize;
        let block_count = header.text_block_count as usize;
        let format_8_count = if header.version == MIN_FORMAT_VERSION { block_count } else { 0 };
        let format_8_text_blocks =
            attachment.end..attachment.end + format_8_count * FORMAT_8_BLOCK_BYTES;
        let text_bytes = (block_count - format_8_count) * FILE_BLOCK_BYTES;
        let alignment = if text_bytes == 0 { 1 } else { FILE_BLOCK_BYTES };
        let text_start = get_file_length(format_8_text_blocks.end).next_multiple_of(alignment);
        Self {
            summary,
            dictionary,
            heap,
            cross_tags,
            attachment,
            format_8_text_blocks,
            text_blocks: text_start..text_start + text_bytes,
        }
    }

    /// Returns the size of the payload, with the zeros that fill its blocks.
    pub fn get_payload_length(&self) -> usize {
        self.text_blocks.start / BLOCK_BYTES * PAYLOAD_BYTES
    }

    /// Returns the size of the file, checksums included.
    pub fn get_file_length(&self) -> usize {
        self.text_blocks.end
    }

    /// Returns the payload offset at which the dictionary `cell` may have the list of `locator`.
    /// Another list's cell can have the same fingerprint. It unmasks to a random offset.
    #[inline]
    pub(crate) fn locate_header(&self, locator: u128, cell: u128) -> Option<usize> {
        let offset = self.heap.start + decode_dictionary_cell(locator, cell);
        (offset + LIST_HEADER_BYTES <= self.heap.end).then_some(offset)
    }
}
