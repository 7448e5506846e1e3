//! The header of a segment file, and the offsets of its regions.

use std::ops::Range;

use super::bits::count_bits;
use super::blocks::{BlockReader, PAYLOAD_BYTES, get_file_length};
use super::list::DICTIONARY_CELL_BYTES;
use super::table::HashTable;
use super::wire::{take_array, take_u32};
use crate::{IndexError, specialize_value};

/// The version of the file format, and of the requests and replies for such a file.
pub const FORMAT_VERSION: u32 = 5;
/// The first byte of a cross-tag that its cell stores.
pub const CROSS_TAG_CELL_START: usize = 1;
/// The size of a cross-tag's cell. With its fingerprint, 96 bits of a cross-tag are stored.
pub const CROSS_TAG_CELL_BYTES: usize = 11;
/// The size of the authentication tag that ends an ID cell or a lookup cell.
pub const CELL_TAG_BYTES: usize = 8;

const MAGIC: [u8; 8] = *b"SDXSEGMT";
pub(crate) const HEADER_BYTES: usize = 56;

/// Everything that a segment stores in the clear.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    /// The random ID from which the segment's keys derive.
    pub segment_id: [u8; 16],
    /// The padded document count.
    pub slot_count: u32,
    /// The padded number of keyword-document pairs.
    pub pair_count: u32,
    /// The size of the heap, which holds the posting lists and the pair lists.
    pub heap_bytes: u32,
    /// The size of an encrypted document ID.
    pub id_cell_bytes: u32,
    /// The number of cells in the lookup table.
    pub lookup_cell_count: u32,
    /// The size of a cell in the lookup table.
    pub lookup_cell_bytes: u32,
    /// The size of the encrypted summary.
    pub summary_bytes: u32,
}

impl Header {
    /// Returns the first bytes of the payload.
    pub fn encode(&self) -> Vec<u8> {
        let sizes = [
            self.slot_count,
            self.pair_count,
            self.heap_bytes,
            self.id_cell_bytes,
            self.lookup_cell_count,
            self.lookup_cell_bytes,
            self.summary_bytes,
        ]
        .map(u32::to_le_bytes);
        [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &self.segment_id, sizes.as_flattened()].concat()
    }

    pub(crate) fn decode(mut bytes: &[u8]) -> Result<Self, IndexError> {
        let input = &mut bytes;
        if take_array(input)? != MAGIC {
            return Err(IndexError::Corrupt("the magic number is wrong"));
        }
        let version = take_u32(input)?;
        if version != FORMAT_VERSION {
            return Err(IndexError::UnsupportedVersion(version));
        }
        Ok(Self {
            segment_id: take_array(input)?,
            slot_count: take_u32(input)?,
            pair_count: take_u32(input)?,
            heap_bytes: take_u32(input)?,
            id_cell_bytes: take_u32(input)?,
            lookup_cell_count: take_u32(input)?,
            lookup_cell_bytes: take_u32(input)?,
            summary_bytes: take_u32(input)?,
        })
    }
}

/// An array of opaque cells that clients read by index.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CellArray {
    /// The payload range of the array.
    pub range: Range<usize>,
    /// The number of cells.
    pub cell_count: u32,
    /// The size of a cell.
    pub cell_bytes: usize,
    /// The distance between two cells. A cell that fits a block never spans two.
    pub stride: usize,
}

impl CellArray {
    fn new(min_start: usize, cell_count: u32, cell_bytes: u32) -> Self {
        let cell_bytes = (cell_bytes as usize).max(CELL_TAG_BYTES + 1);
        let stride = PAYLOAD_BYTES.checked_div(PAYLOAD_BYTES / cell_bytes).unwrap_or(cell_bytes);
        let start = min_start.checked_next_multiple_of(PAYLOAD_BYTES).unwrap_or(usize::MAX);
        let end = start.saturating_add(cell_count as usize * stride);
        Self { range: start..end, cell_count, cell_bytes, stride }
    }

    /// Prefetches the cells at `indexes`.
    #[inline(always)]
    pub(crate) fn prefetch_cells(&self, file: &BlockReader, indexes: impl Iterator<Item = u32>) {
        let Self { range: Range { start, .. }, cell_bytes, stride, .. } = *self;
        if cell_bytes <= PAYLOAD_BYTES {
            specialize_value!(PAYLOAD_BYTES / cell_bytes, [1, 2, 3], |block_cells| {
                file.prefetch_blocks(
                    indexes.map(|index| start / PAYLOAD_BYTES + index as usize / block_cells),
                );
            });
        } else {
            let offsets = indexes.map(|index| start + index as usize * stride);
            file.prefetch_short_ranges(offsets.map(|offset| offset..offset + cell_bytes));
        }
    }

    /// Returns the cell at `index`. `cell_bytes` must equal the field; a constant is faster.
    #[inline(always)]
    pub(crate) fn read_cell<'a>(
        &self,
        file: &'a mut BlockReader,
        index: u32,
        cell_bytes: usize,
    ) -> Result<&'a [u8], IndexError> {
        if cell_bytes > PAYLOAD_BYTES {
            return file.read_bytes(self.range.start + index as usize * cell_bytes, cell_bytes);
        }
        self.read_short_cells(file, [index], cell_bytes).map(|[cell]| cell)
    }

    /// Like `read_cell` for each of `indexes`. A cell must fit one block.
    #[inline(always)]
    pub(crate) fn read_short_cells<'a, const N: usize>(
        &self,
        file: &BlockReader<'a>,
        indexes: [u32; N],
        cell_bytes: usize,
    ) -> Result<[&'a [u8]; N], IndexError> {
        let (first_block, block_cells) =
            (self.range.start / PAYLOAD_BYTES, PAYLOAD_BYTES / cell_bytes);
        let blocks =
            file.read_blocks(indexes.map(|index| first_block + index as usize / block_cells))?;
        let mut cells = [&[][..]; N];
        for lane in 0..N {
            let start = indexes[lane] as usize % block_cells * (PAYLOAD_BYTES / block_cells);
            cells[lane] = &blocks[lane][start..][..cell_bytes];
        }
        Ok(cells)
    }
}

/// The payload ranges of a segment's regions, in file order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Layout {
    /// The encrypted summary.
    pub summary: Range<usize>,
    /// Maps a list's label to its masked offset in the heap.
    pub dictionary: HashTable,
    /// Posting lists, pair lists and filler.
    pub heap: Range<usize>,
    /// The set of cross-tags.
    pub cross_tags: HashTable,
    /// Encrypted document IDs, by slot.
    pub ids: CellArray,
    /// The encrypted map from a document's hash to its ordinal and record location.
    pub lookups: CellArray,
    /// The width in bits of a posting and of a slot.
    pub slot_bits: u32,
}

impl Layout {
    /// Computes the layout that `header` describes.
    pub fn new(header: &Header) -> Self {
        let summary = HEADER_BYTES..HEADER_BYTES + header.summary_bytes as usize;
        let dictionary = HashTable::new(summary.end, header.pair_count, DICTIONARY_CELL_BYTES);
        let heap = dictionary.cells.end..dictionary.cells.end + header.heap_bytes as usize;
        let cross_tags = HashTable::new(heap.end, header.pair_count, CROSS_TAG_CELL_BYTES);
        let ids = CellArray::new(cross_tags.cells.end, header.slot_count, header.id_cell_bytes);
        let lookups =
            CellArray::new(ids.range.end, header.lookup_cell_count, header.lookup_cell_bytes);
        let slot_bits = count_bits(header.slot_count);
        Self { summary, dictionary, heap, cross_tags, ids, lookups, slot_bits }
    }

    /// Returns the size of the payload.
    pub fn get_payload_length(&self) -> usize {
        self.lookups.range.end
    }

    /// Returns the size of the file, checksums included.
    pub fn get_file_length(&self) -> usize {
        get_file_length(self.get_payload_length())
    }
}
