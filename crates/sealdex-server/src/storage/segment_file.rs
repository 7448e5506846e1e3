//! Receives and reads segment files. `sealdex-segment` defines their format and checksums.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{FileKey, NewFile};

use super::directory::{Directory, SegmentState, convert_io_error};
use super::locked_memory::MemoryBudgets;
use super::segment_mapping::lock_segments;
use super::segment_verifier::SegmentVerifier;

/// Writes one chunk of a partial file, which the first chunk to arrive creates.
pub fn write_chunk(
    directory: &Directory,
    file: &NewFile,
    chunk_index: u64,
    data: &[u8],
    step_bytes: usize,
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
    for (offset, step) in range.step_by(step_bytes).zip(data.chunks(step_bytes)) {
        handle.write_all_at(step, offset).map_err(convert_io_error)?;
        // Few dirty pages at a time keep the log's fsync on the same disk fast.
        handle.sync_data().map_err(convert_io_error)?;
    }
    state.written_chunks.lock().insert(chunk_index);
    Ok(())
}

/// Verifies a partial file and makes it a durable, complete file.
pub fn finish(
    directory: &Directory,
    file: &NewFile,
    budget_bytes: Option<u64>,
) -> Result<(), ServerError> {
    let state = get_partial_state(directory, file)?;
    let (actual, expected) = (state.written_chunks.lock().len() as u64, file.count_chunks());
    if actual != expected {
        let reason = format!("{} has {actual} of {expected} chunks", file.key);
        return Err(ServerError::InvalidRequest { reason });
    }
    let exceeds_memory = !MemoryBudgets::measure(budget_bytes).cache.has_room(file.length);
    let verifier = SegmentVerifier::start(directory, file.key, Some(file.length), exceeds_memory)?;
    verifier.map_or(Ok(()), |verifier| verifier.verify_rest(directory))?;
    directory.rename_file(file.key, file.session, file.session)?;
    directory.sync_file(&directory.open_file(file.key, false)?)?;
    lock_segments(directory, &[(file.key, state)], MemoryBudgets::measure(budget_bytes));
    Ok(())
}

/// Reads `range` without checking it. The recipient verifies its complete copy.
pub fn read(directory: &Directory, key: FileKey, range: Range<u64>) -> Result<Bytes, ServerError> {
    let mut data = vec![0; (range.end - range.start) as usize];
    let file = directory.open_file(key, false)?;
    file.read_exact_at(&mut data, range.start).map_err(convert_io_error)?;
    Ok(data.into())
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
