//! The write-ahead log: one atomic record for each fsync, in append-only chunk files. Blocks.
//!
//! Every record has the complete [`Metadata`], so a new chunk needs no checkpoint, and an earlier
//! one is needed only for its entries. `journal/decisions/log/update-latency.md` says why this is no library.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read, Take};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use openraft::LogIdOptionExt;
use sealdex_disk::{release_file, retain_blocks, unlink_file};
use serde::{Deserialize, Serialize};

use super::file::{create_corruption_error, ignore_missing, sync_parent};
use super::frame::{decode_frame, encode_frame};
use crate::log::types::{Entry, LogId, Vote};

/// A chunk takes no further record once it has this size.
const MAX_CHUNK_BYTES: u64 = 4 << 20;
/// A chunk that has this size grows by this many zeros at a time.
const ALLOCATION_BYTES: u64 = 256 << 10;

/// The state of a log apart from its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Metadata {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// The index that follows the last entry, or `purged` if there is none.
    pub end_index: u64,
}

/// The contents of a log, or a change to one.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct WalRecord {
    pub metadata: Metadata,
    /// The last entries of the log. They replace any earlier ones with the same indexes.
    pub entries: VecDeque<Entry>,
}

pub(super) struct Wal {
    directory: PathBuf,
    /// Oldest first.
    closed_chunks: Vec<Chunk>,
    open_chunk: Chunk,
    /// The file of `open_chunk`, while it is durable and holds only that chunk's records and zeros.
    file: Option<File>,
    /// The length of that file, with the zeros that follow its records.
    file_length: u64,
    metadata: Metadata,
    write_count: u64,
    /// Makes the next record raise the write count even if it changes no vote and no entry.
    pub must_count: bool,
}

#[derive(Clone, Copy, Default)]
struct Chunk {
    /// The total size of all earlier chunks, deleted ones included. It names the file.
    offset: u64,
    byte_count: u64,
    /// The chunk holds no current entry with this index or a higher one.
    end_index: u64,
}

impl Wal {
    /// Reads the log in the existing `directory` and returns it with its contents, which are then
    /// durable. A corrupt log is left unchanged.
    pub fn open(directory: PathBuf) -> io::Result<(Self, WalRecord)> {
        let offsets = list_chunk_offsets(&directory)?;
        let open_chunk =
            Chunk { offset: offsets.first().copied().unwrap_or(0), ..Chunk::default() };
        let (closed_chunks, metadata) = Default::default();
        let mut wal = Self {
            directory,
            closed_chunks,
            open_chunk,
            file: None,
            file_length: 0,
            metadata,
            write_count: 0,
            must_count: false,
        };
        let mut entries = VecDeque::new();
        for offset in offsets {
            // A power loss can restore some of the purged chunks. Any other gap loses entries.
            if offset != wal.get_end_offset() {
                entries.clear();
            }
            wal.start_chunk(offset);
            wal.replay_chunk(&mut entries)?;
        }
        let expected_indexes = wal.metadata.purged.next_index()..wal.metadata.end_index;
        entries.retain(|entry| entry.log_id.index >= expected_indexes.start);
        if !entries.iter().map(|entry| entry.log_id.index).eq(expected_indexes.clone()) {
            let cause = format!("some of the log entries {expected_indexes:?} are missing");
            return Err(create_corruption_error(cause));
        }
        // After a crash of the process, the last record may be in the page cache only.
        wal.file = Some(wal.take_file()?);
        let contents = WalRecord { metadata: wal.metadata, entries };
        Ok((wal, contents))
    }

    pub fn get_write_count(&self) -> u64 {
        self.write_count
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.closed_chunks.iter().chain([&self.open_chunk]).map(|chunk| chunk.byte_count).sum()
    }

    /// Makes `record` durable, in a new chunk if `must_rotate`, and deletes the earlier chunks whose
    /// entries are all purged. After an error, a later record must include this one's changes.
    pub fn write_record(&mut self, record: &WalRecord, must_rotate: bool) -> io::Result<()> {
        let mut file = self.take_file()?;
        if must_rotate || self.open_chunk.byte_count >= MAX_CHUNK_BYTES {
            self.start_chunk(self.get_end_offset());
            file = self.take_file()?;
        }
        let is_counted = self.must_count
            || record.metadata.vote != self.metadata.vote
            || !record.entries.is_empty();
        if is_counted || record.metadata != self.metadata || self.open_chunk.byte_count == 0 {
            let write_count = self.write_count + u64::from(is_counted);
            let frame = encode_frame(&(write_count, record))?;
            file.write_all_at(&frame, self.open_chunk.byte_count)?;
            self.allocate_space(&file, frame.len() as u64);
            file.sync_data()?;
            self.apply_record(write_count, record, frame.len());
            self.must_count = false;
        }
        self.file = Some(file);
        self.delete_purged_chunks()
    }

    /// Opens each chunk for reading, limited to the bytes that were written to it.
    pub fn open_chunks(&self) -> io::Result<Vec<Take<File>>> {
        let chunks = self.closed_chunks.iter().chain([&self.open_chunk]);
        let open_chunk = |chunk: &Chunk| {
            let file = File::open(self.get_chunk_path(chunk))?;
            // A purge may delete the chunk during the read.
            retain_blocks(&file);
            Ok(file.take(chunk.byte_count))
        };
        chunks.map(open_chunk).collect()
    }

    /// Directs the next write to `file`.
    #[cfg(test)]
    pub fn replace_file(&mut self, file: File) {
        self.file = Some(file);
    }

    fn get_end_offset(&self) -> u64 {
        self.open_chunk.offset + self.open_chunk.byte_count
    }

    fn get_chunk_path(&self, chunk: &Chunk) -> PathBuf {
        self.directory.join(format!("{:020}.wal", chunk.offset))
    }

    /// Closes the open chunk, unless it starts at `offset`.
    fn start_chunk(&mut self, offset: u64) {
        if offset != self.open_chunk.offset {
            self.closed_chunks.push(self.open_chunk);
            self.open_chunk = Chunk { offset, ..Chunk::default() };
        }
    }

    /// Takes `self.file`, or else creates the file or removes what a failed write has left in it.
    fn take_file(&mut self) -> io::Result<File> {
        if let Some(file) = self.file.take() {
            return Ok(file);
        }
        let path = self.get_chunk_path(&self.open_chunk);
        let file = File::options().create(true).truncate(false).write(true).open(&path)?;
        file.set_len(self.open_chunk.byte_count)?;
        self.file_length = self.open_chunk.byte_count;
        file.sync_all()?;
        sync_parent(&path)?;
        Ok(file)
    }

    /// Writes zeros after a small frame that has extended `file`. The fsyncs of the next frames then
    /// change no metadata, so the file system commits no journal transaction for them.
    fn allocate_space(&mut self, file: &File, frame_bytes: u64) {
        let end = self.open_chunk.byte_count + frame_bytes;
        if end > self.file_length.max(ALLOCATION_BYTES) && frame_bytes < ALLOCATION_BYTES / 4 {
            // On a nearly full disk the frame alone may still fit.
            _ = file.write_all_at(&vec![0; ALLOCATION_BYTES as usize], end);
            self.file_length = end + ALLOCATION_BYTES;
        }
    }

    /// Applies the records of the open chunk to `self` and to `entries`.
    fn replay_chunk(&mut self, entries: &mut VecDeque<Entry>) -> io::Result<()> {
        let bytes = fs::read(self.get_chunk_path(&self.open_chunk))?;
        loop {
            let frame = decode_frame(&bytes, self.open_chunk.byte_count as usize)?;
            let Some(((write_count, record), frame_bytes)) = frame else { return Ok(()) };
            self.apply_record(write_count, &record, frame_bytes);
            entries.truncate(count_entries_before(entries, record.get_first_index()));
            entries.extend(record.entries);
        }
    }

    /// Accounts for a record that occupies the next `frame_bytes` of the open chunk.
    fn apply_record(&mut self, write_count: u64, record: &WalRecord, frame_bytes: usize) {
        (self.write_count, self.metadata) = (write_count, record.metadata);
        self.open_chunk.byte_count += frame_bytes as u64;
        self.open_chunk.end_index = record.metadata.end_index;
        for chunk in &mut self.closed_chunks {
            chunk.end_index = chunk.end_index.min(record.get_first_index());
        }
    }

    /// Requires a durable record in the open chunk.
    fn delete_purged_chunks(&mut self) -> io::Result<()> {
        let is_purged = |chunk: &&Chunk| chunk.end_index <= self.metadata.purged.next_index();
        let chunks = self.closed_chunks.iter().take_while(is_purged);
        let paths = Vec::from_iter(chunks.map(|chunk| self.get_chunk_path(chunk)));
        let Some(last_path) = paths.last() else { return Ok(()) };
        let mut handles = Vec::new();
        for path in &paths {
            ignore_missing(unlink_file(path).map(|handle| handles.extend(handle)))?;
        }
        // A chunk that a power loss restores must have no holes.
        sync_parent(last_path)?;
        handles.into_iter().for_each(release_file);
        self.closed_chunks.drain(..paths.len());
        Ok(())
    }
}

impl WalRecord {
    fn get_first_index(&self) -> u64 {
        self.entries.front().map_or(self.metadata.end_index, |entry| entry.log_id.index)
    }
}

/// Returns the number of `entries` whose index is less than `index`.
pub(super) fn count_entries_before(entries: &VecDeque<Entry>, index: u64) -> usize {
    entries.partition_point(|entry| entry.log_id.index < index)
}

/// Returns the offsets of the chunks in `directory`, in ascending order.
fn list_chunk_offsets(directory: &Path) -> io::Result<Vec<u64>> {
    let mut offsets = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        offsets
            .extend(name.to_str().and_then(|name| name.strip_suffix(".wal")?.parse::<u64>().ok()));
    }
    offsets.sort_unstable();
    Ok(offsets)
}
