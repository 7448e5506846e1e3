//! The blocks of the text lists, which end a file. They are most of it, and are only read whole, so
//! each has one CRC-32C instead of one for each cache line.

use crate::IndexError;

/// The size of a block in the file, where it is aligned, so that it lies in one page.
pub const FILE_BLOCK_BYTES: usize = 512;
/// The size of a block without its checksum, as in a reply.
pub const TEXT_BLOCK_BYTES: usize = FILE_BLOCK_BYTES - size_of::<u32>();
/// In format 8, the blocks have this size, and are part of the payload.
pub const FORMAT_8_BLOCK_BYTES: usize = 256;

/// Includes `block_index`, so that a block at the wrong offset is detected too.
fn compute_checksum(content: &[u8], block_index: usize) -> [u8; size_of::<u32>()] {
    (crc_fast::crc32_iscsi(content) ^ block_index as u32).to_le_bytes()
}

/// Completes the text `block` at `block_index`.
pub fn write_checksum(block: &mut [u8; FILE_BLOCK_BYTES], block_index: usize) {
    let (content, checksum) = block.split_at_mut(TEXT_BLOCK_BYTES);
    checksum.copy_from_slice(&compute_checksum(content, block_index));
}

/// Returns the content of the text `block` at `block_index`.
pub(crate) fn check_text_block(
    block: &[u8; FILE_BLOCK_BYTES],
    block_index: usize,
) -> Result<&[u8], IndexError> {
    let (content, checksum) = block.split_at(TEXT_BLOCK_BYTES);
    if compute_checksum(content, block_index) != checksum {
        return Err(IndexError::Corrupt { reason: "a text block does not match its checksum" });
    }
    Ok(content)
}
