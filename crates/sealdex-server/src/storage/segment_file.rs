//! Receives and verifies segment files. `sealdex-segment` defines their format and checksums.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use memmap2::Advice;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{FileKey, NewFile};
use sealdex_segment::format::blocks::BLOCK_BYTES;
use sealdex_segment::format::layout::MIN_FORMAT_VERSION;
use sealdex_segment::{IndexError, Segment};

use super::directory::{Directory, SegmentState, convert_io_error};
use super::segment_mapping::{convert_index_error, lock_segments, map_segment, read_trailer};

/// Writes one chunk of a partial file, which the first chunk to arrive creates.
pub fn write_chunk(
    directory: &Directory,
    file: &NewFile,
    chunk_index: u64,
    data: &[u8],
) -> Result<(), ServerError> {
    let range = file.get_chunk_range(chunk_index);
    if data.len() as u64 != range.end - range.start {
        let reason = format!("{} bytes do not fill the chunk {range:?}", data.len());
        return Err(ServerError::InvalidRequest { reason });
    }
    if let Some(handle) = directory.create_file(file, file.length, true)? {
        // Allocating now keeps concurrent uploads from counting on the same free space. On a file
        // system that cannot allocate, the writes extend the file.
        let result = fs4::FileExt::allocate(&handle, file.length).map_err(convert_io_error);
        if result == Err(ServerError::DiskFull) {
            return directory.delete_file(file.key, file.session).and(result);
        }
    }
    let state = get_partial_state(directory, file)?;
    let handle = directory.open_file(file.key, true)?;
    handle.write_all_at(data, range.start).map_err(convert_io_error)?;
    // Few dirty pages at a time keep the log's fsync on the same disk fast.
    handle.sync_data().map_err(convert_io_error)?;
    state.written_chunks.lock().insert(chunk_index);
    Ok(())
}

/// Verifies a partial file and makes it a durable, complete file.
pub fn finish(directory: &Directory, file: &NewFile) -> Result<(), ServerError> {
    let state = get_partial_state(directory, file)?;
    let (actual, expected) = (state.written_chunks.lock().len() as u64, file.count_chunks());
    if actual != expected {
        let reason = format!("{} has {actual} of {expected} chunks", file.key);
        return Err(ServerError::InvalidRequest { reason });
    }
    verify(directory, file.key, Some(file.length))?;
    directory.rename_file(file.key, file.session, file.session)?;
    directory.sync_file(&directory.open_file(file.key, false)?)?;
    lock_segments(directory, &[(file.key, state)]);
    Ok(())
}

/// Reads `range` without checking it. The recipient verifies its complete copy.
pub fn read(directory: &Directory, key: FileKey, range: Range<u64>) -> Result<Bytes, ServerError> {
    let mut data = vec![0; (range.end - range.start) as usize];
    let file = directory.open_file(key, false)?;
    file.read_exact_at(&mut data, range.start).map_err(convert_io_error)?;
    Ok(data.into())
}

/// Checks the length of the file, which shows a lost trailer, and its contents unless it is obsolete.
pub fn verify(
    directory: &Directory,
    key: FileKey,
    expected_length: Option<u64>,
) -> Result<(), ServerError> {
    let file = directory.open_file(key, false)?;
    let length = file.metadata().map_err(convert_io_error)?.len();
    if let Some(expected) = expected_length.filter(|&expected| expected != length) {
        let reason = format!("the file has {length} bytes, expected {expected}");
        return Err(ServerError::Corrupt { reason });
    }
    if is_obsolete(directory, key) {
        return Ok(());
    }
    let segment = map_segment(&file, key, Advice::Sequential)?;
    if read_trailer(&file)?.1.is_some_and(|trailer| !trailer.matches_segment(segment.get_ref())) {
        return Err(ServerError::Corrupt { reason: "the segment does not match its hash".into() });
    }
    segment.verify().map_err(convert_index_error)
}

/// Returns whether the file of `key` has an earlier format. It is stored and copied like any other,
/// but never evaluated, until a gateway has rebuilt its run from the records.
fn is_obsolete(directory: &Directory, key: FileKey) -> bool {
    let result = read(directory, key, 0..BLOCK_BYTES as u64).map(Segment::open);
    matches!(result, Ok(Err(IndexError::UnsupportedVersion(..MIN_FORMAT_VERSION))))
}

fn get_partial_state(
    directory: &Directory,
    file: &NewFile,
) -> Result<Arc<SegmentState>, ServerError> {
    let entry = directory.get_entry(file.key).filter(|entry| {
        entry.is_partial && entry.session == file.session && entry.disk_bytes == file.length
    });
    entry.and_then(|entry| entry.segment).ok_or_else(|| {
        let NewFile { key, session, .. } = file;
        ServerError::InvalidRequest {
            reason: format!("session {} is not uploading {key}", session.0),
        }
    })
}
