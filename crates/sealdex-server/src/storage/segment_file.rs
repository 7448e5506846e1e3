//! Receives, maps and verifies segment files. `sealdex-segment` defines their format and checksums.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use memmap2::{Advice, Mmap, MmapOptions};
use sealdex_protocol::SegmentId;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::segment_trailer::{SegmentTrailer, TRAILER_BYTES};
use sealdex_protocol::storage_message::{FileKey, NewFile};
use sealdex_segment::format::blocks::BLOCK_BYTES;
use sealdex_segment::format::layout::MIN_FORMAT_VERSION;
use sealdex_segment::{IndexError, Segment};

use super::directory::{Directory, SegmentState, convert_io_error};
use super::locked_memory::MemoryReservation;

impl SegmentState {
    /// Whether the whole file is in memory and stays there.
    pub fn is_locked(&self) -> bool {
        self.is_locked.load(Ordering::Relaxed)
    }

    /// Maps the complete file of `key`, and locks it in memory if it fits.
    pub fn lock_mapping(&self, directory: &Directory, key: FileKey) -> Result<(), ServerError> {
        let mapping = self.load_mapping(directory, key)?.get_ref();
        let Some(_reservation) = MemoryReservation::try_new(mapping.len() as u64) else {
            return Ok(());
        };
        if !self.is_preloaded.swap(true, Ordering::Relaxed) {
            preload_file(&directory.open_file(key, false)?, key)?;
        }
        // This fails if `RLIMIT_MEMLOCK` is too low.
        let is_locked = mapping.lock().is_ok();
        self.is_locked.fetch_or(is_locked, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the mapping of the complete file of `key`, and creates it if necessary.
    pub fn load_mapping(
        &self,
        directory: &Directory,
        key: FileKey,
    ) -> Result<&Segment<Mmap>, ServerError> {
        match self.mapping.get() {
            Some(segment) => Ok(segment),
            None => {
                // Read-ahead would multiply the I/O of lookups in a file that is not in memory.
                let segment = map_segment(&directory.open_file(key, false)?, key, Advice::Random)?;
                Ok(self.mapping.get_or_init(|| segment))
            }
        }
    }
}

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
    if is_obsolete(directory, file.key) { Ok(()) } else { state.lock_mapping(directory, file.key) }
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

/// Classifies an error of `sealdex-segment`.
pub fn convert_index_error(error: IndexError) -> ServerError {
    match error {
        IndexError::Corrupt { reason } => ServerError::Corrupt { reason: reason.into() },
        IndexError::UnsupportedVersion(_) => ServerError::Internal { reason: error.to_string() },
        IndexError::MalformedRequest(_) => {
            ServerError::InvalidRequest { reason: error.to_string() }
        }
    }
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

/// Reads `file` into huge pages of the page cache. The mapping for searches would read one small page
/// at a time.
fn preload_file(file: &File, key: FileKey) -> Result<(), ServerError> {
    #[cfg(target_os = "linux")]
    const ADVICE: [Advice; 2] = [Advice::HugePage, Advice::PopulateRead];
    #[cfg(not(target_os = "linux"))]
    const ADVICE: [Advice; 1] = [Advice::WillNeed];
    let segment = map_segment(file, key, Advice::Sequential)?;
    ADVICE.into_iter().for_each(|advice| _ = segment.get_ref().advise(advice));
    Ok(())
}

/// Returns the length of the segment in `file`, and the trailer that follows it.
fn read_trailer(file: &File) -> Result<(u64, Option<SegmentTrailer>), ServerError> {
    let file_length = file.metadata().map_err(convert_io_error)?.len();
    let offset = file_length.saturating_sub(TRAILER_BYTES as u64);
    let mut bytes = vec![0; (file_length - offset) as usize];
    file.read_exact_at(&mut bytes, offset).map_err(convert_io_error)?;
    let trailer = SegmentTrailer::from_bytes(&bytes);
    Ok((if trailer.is_some() { offset } else { file_length }, trailer))
}

fn map_segment(file: &File, key: FileKey, advice: Advice) -> Result<Segment<Mmap>, ServerError> {
    let (length, _) = read_trailer(file)?;
    // SAFETY: the server never modifies or truncates a file once its chunks are written, and
    // `Segment` checks every byte that it reads.
    let mapping =
        unsafe { MmapOptions::new().len(length as usize).map(file) }.map_err(convert_io_error)?;
    // Advice affects only speed.
    _ = mapping.advise(advice);
    let segment = Segment::open(mapping).map_err(convert_index_error)?;
    if FileKey::for_segment(SegmentId(segment.header().segment_id)) != key {
        return Err(ServerError::Corrupt { reason: "the header names another segment".into() });
    }
    Ok(segment)
}
