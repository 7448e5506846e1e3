//! The framing of the records in a chunk, which tells an interrupted write from damage. No I/O.
//!
//! A frame is the payload's length, the complement of that length, the payload, and a CRC-64 of
//! those three. Without the complement, a damaged length would look like an incomplete frame.
//!
//! A sector of zeros marks an interrupted write. If a payload could fill one, it and the complement are
//! XORed with [`MASK`].

use std::io;

use sealdex_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::file::{compute_checksum, create_corruption_error, decode_payload};

/// The size of the header and of the checksum. Payloads are padded to a multiple of it, so that
/// neither field spans two disk sectors.
const FIELD_BYTES: usize = 8;
/// The smallest unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;
const MASK: u32 = 0x9E37_79B9;

pub(super) fn encode_frame(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; FIELD_BYTES];
    codec::encode_into(value, &mut frame);
    frame.resize(frame.len().next_multiple_of(FIELD_BYTES), 0);
    let (header, payload) = frame.split_at_mut(FIELD_BYTES);
    let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
    // Every sector inside the payload contains one of these parts.
    let mask = if payload.chunks_exact(SECTOR_BYTES / 2).any(is_zero) { MASK } else { 0 };
    header.copy_from_slice([length, !length ^ mask].map(u32::to_le_bytes).as_flattened());
    apply_mask(payload, mask);
    let checksum = compute_checksum(header, payload);
    frame.extend(checksum);
    Ok(frame)
}

/// Decodes the frame at `offset` of `chunk`, the contents of a file, and returns it with its length.
///
/// Returns `None` at the end of the file and for an interrupted write.
pub(super) fn decode_frame<T: DeserializeOwned>(
    chunk: &[u8],
    offset: usize,
) -> io::Result<Option<(T, usize)>> {
    match find_payload(&chunk[offset..]) {
        Some((payload, mask)) => {
            let mut payload = payload.to_vec();
            apply_mask(&mut payload, mask);
            Ok(Some((decode_payload(&payload)?, payload.len() + 2 * FIELD_BYTES)))
        }
        None if is_interrupted_write(chunk, offset) => Ok(None),
        None => {
            Err(create_corruption_error(format!("the log record at offset {offset} is damaged")))
        }
    }
}

/// Whether `bytes` consists of frames with valid checksums.
pub(super) fn are_frames_intact(mut bytes: &[u8]) -> bool {
    while let Some((payload, _)) = find_payload(bytes) {
        bytes = &bytes[payload.len() + 2 * FIELD_BYTES..];
    }
    bytes.is_empty()
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

fn apply_mask(payload: &mut [u8], mask: u32) {
    for word in payload.as_chunks_mut().0 {
        *word = (u32::from_le_bytes(*word) ^ mask).to_le_bytes();
    }
}

/// Returns the length and the mask of the frame at the start of `bytes`, if its header is intact.
fn read_header(bytes: &[u8]) -> Option<(usize, u32)> {
    let lengths = u64::from_le_bytes(*bytes.first_chunk()?);
    let payload_length = lengths as u32;
    let mask = !payload_length ^ (lengths >> 32) as u32;
    [0, MASK].contains(&mask).then_some((payload_length as usize + 2 * FIELD_BYTES, mask))
}

/// Returns the masked payload and the mask of the frame at the start of `bytes`, if its checksum is
/// valid.
fn find_payload(bytes: &[u8]) -> Option<(&[u8], u32)> {
    let (length, mask) = read_header(bytes)?;
    let (header, body) = bytes.get(..length)?.split_at(FIELD_BYTES);
    let (payload, checksum) = body.split_last_chunk()?;
    (*checksum == compute_checksum(header, payload)).then_some((payload, mask))
}

/// Whether a crash during the write of the invalid frame at `offset` explains `chunk`.
///
/// The file's size and each sector reach the disk in any order, and an unwritten sector reads as
/// zeros. Each frame is durable before the next is written, so only the last can be incomplete.
fn is_interrupted_write(chunk: &[u8], offset: usize) -> bool {
    let rest = &chunk[offset..];
    let first_sector = &rest[..rest.len().min(SECTOR_BYTES - offset % SECTOR_BYTES)];
    match read_header(rest).map(|(length, _)| length) {
        Some(length) if length > rest.len() => true,
        Some(length) => {
            let later_sectors = rest.get(first_sector.len()..length).unwrap_or_default();
            is_zero(&rest[length - FIELD_BYTES..])
                || is_zero(&rest[length..]) && later_sectors.chunks(SECTOR_BYTES).any(is_zero)
        }
        None if rest.len() < FIELD_BYTES => true,
        None => {
            let mut starts = (0..rest.len()).step_by(FIELD_BYTES);
            is_zero(first_sector) && starts.all(|start| find_payload(&rest[start..]).is_none())
        }
    }
}
