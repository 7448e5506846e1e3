//! The format of one page of the [page file](super::page_file). No I/O.
//!
//! A page describes itself, so damage to one affects no other, and no fragment's bytes can pass for a
//! header. A free page is all zeros. Integers are little-endian.
//!
//! | Bytes | Field of a page |
//! |---|---|
//! | 4 | CRC-32C of the page's number and of the rest |
//! | 2 | version, 1 |
//! | 16 + 8 + 8 | object ID, generation and session |
//! | 4 + 2 | length of the fragment, and the index of this page in it |
//! | 4,052 | that part of the fragment, padded with zeros |

use bytes::{Buf, BufMut};
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::storage_message::FileKey;
use sealdex_protocol::{ObjectId, SegmentId, SessionId};

pub const PAGE_BYTES: usize = 4096;
/// The bytes of a fragment in one page.
pub const PAYLOAD_BYTES: usize = PAGE_BYTES - HEADER_BYTES;
/// The most pages of one fragment. Erasing more would cost more than deleting a file.
pub const MAX_FRAGMENT_PAGES: usize = 16;
pub const FREE_PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// The checksum, the version and the fields of [`PageHeader`].
const HEADER_BYTES: usize = 4 + 2 + 16 + 8 + 8 + 4 + 2;
const VERSION: u16 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageHeader {
    pub key: FileKey,
    pub session: SessionId,
    /// The length of the whole fragment.
    pub length: u32,
    /// The index of this page among those of the fragment.
    pub part_index: u16,
}

#[derive(Debug, PartialEq, Eq)]
pub enum PageError {
    /// The page is free, incomplete or damaged.
    Invalid,
    UnsupportedVersion(u16),
}

/// Returns the number of pages of a fragment of `length` bytes.
pub fn count_pages(length: usize) -> usize {
    length.div_ceil(PAYLOAD_BYTES).max(1)
}

/// Returns the page to store at `page_number`. `payload` has at most [`PAYLOAD_BYTES`].
pub fn encode_page(page_number: u32, header: PageHeader, payload: &[u8]) -> [u8; PAGE_BYTES] {
    let (FileId::Object(ObjectId(id)) | FileId::Segment(SegmentId(id))) = header.key.id;
    let mut page = FREE_PAGE;
    let mut fields = &mut page[4..];
    fields.put_u16_le(VERSION);
    fields.put_slice(&id);
    fields.put_u64_le(header.key.generation);
    fields.put_u64_le(header.session.0);
    fields.put_u32_le(header.length);
    fields.put_u16_le(header.part_index);
    fields.put_slice(payload);
    insert_checksum(page_number, &mut page);
    page
}

/// Returns the header and the zero-padded payload of `page`, which was read at `page_number`.
pub fn decode_page(
    page_number: u32,
    page: &[u8; PAGE_BYTES],
) -> Result<(PageHeader, &[u8]), PageError> {
    let (checksum, mut fields) = page.split_at(4);
    if checksum != compute_checksum(page_number, fields) {
        return Err(PageError::Invalid);
    }
    match fields.get_u16_le() {
        VERSION => {}
        // A free page can have a valid checksum by chance.
        0 => return Err(PageError::Invalid),
        version => return Err(PageError::UnsupportedVersion(version)),
    }
    let object = ObjectId(fields.get_u128_le().to_le_bytes());
    let header = PageHeader {
        key: FileKey::for_fragment(object, fields.get_u64_le()),
        session: SessionId(fields.get_u64_le()),
        length: fields.get_u32_le(),
        part_index: fields.get_u16_le(),
    };
    let page_count = count_pages(header.length as usize);
    match usize::from(header.part_index) < page_count && page_count <= MAX_FRAGMENT_PAGES {
        true => Ok((header, fields)),
        false => Err(PageError::Invalid),
    }
}

pub fn insert_checksum(page_number: u32, page: &mut [u8; PAGE_BYTES]) {
    let (checksum, rest) = page.split_at_mut(4);
    checksum.copy_from_slice(&compute_checksum(page_number, rest));
}

fn compute_checksum(page_number: u32, bytes: &[u8]) -> [u8; 4] {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    digest.update(&page_number.to_le_bytes());
    digest.update(bytes);
    (digest.finalize() as u32).to_le_bytes()
}
