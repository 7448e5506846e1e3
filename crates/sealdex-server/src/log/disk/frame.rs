//! The framing of the records in a chunk, which tells an interrupted write from damage. No I/O.
//!
//! A frame is the payload's length, the complement of that length, the payload, and a CRC-64 of
//! those three. Without the complement, a damaged length would look like an incomplete frame.

use std::io;

use sealdex_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::file::{compute_checksum, create_corruption_error};

/// The size of the header and of the checksum. Payloads are padded to a multiple of it, so that
/// neither field spans two disk sectors.
const FIELD_BYTES: usize = 8;

pub(super) fn encode_frame(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; FIELD_BYTES];
    codec::encode_into(value, &mut frame);
    frame.resize(frame.len().next_multiple_of(FIELD_BYTES), 0);
    let (header, payload) = frame.split_at_mut(FIELD_BYTES);
    let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
    header.copy_from_slice([length, !length].map(u32::to_le_bytes).as_flattened());
    let checksum = compute_checksum(header, payload);
    frame.extend(checksum);
    Ok(frame)
}

/// Decodes the frame at the start of `bytes`, the rest of a file, and advances `bytes` past it.
///
/// Returns `None` at the end of the file and for an interrupted write. That leaves a prefix of a
/// frame, followed by zeros if the file's size reached the disk before its data.
pub(super) fn decode_frame<T: DeserializeOwned>(bytes: &mut &[u8]) -> io::Result<Option<T>> {
    let require_zeros = |suffix: &[u8], cause: &str| match suffix.iter().all(|&byte| byte == 0) {
        true => Ok(None),
        false => Err(create_corruption_error(cause)),
    };
    let Some((header, body)) = bytes.split_first_chunk() else { return Ok(None) };
    let lengths = u64::from_le_bytes(*header);
    let (length, complement) = (lengths as u32, (lengths >> 32) as u32);
    if length != !complement {
        return require_zeros(bytes, "the length of a log record is damaged");
    }
    let Some((payload, trailer)) = body.split_at_checked(length as usize) else { return Ok(None) };
    let Some((checksum, rest)) = trailer.split_first_chunk() else { return Ok(None) };
    if *checksum != compute_checksum(header, payload) {
        return require_zeros(trailer, "checksum mismatch in a log record");
    }
    *bytes = rest;
    codec::decode(payload).map(Some).map_err(create_corruption_error)
}
