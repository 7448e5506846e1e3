//! Bounds-checked reads of little-endian structures.

pub(super) fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_le_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

pub(super) fn read_u32(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize)
}

pub(super) fn read_slice(bytes: &[u8], offset: usize, length: usize) -> Option<&[u8]> {
    bytes.get(offset..)?.get(..length)
}

/// Reads the bytes that follow a 32-bit length at `offset`.
pub(super) fn read_counted(bytes: &[u8], offset: usize) -> Option<&[u8]> {
    read_slice(bytes, offset + 4, read_u32(bytes, offset)?)
}
