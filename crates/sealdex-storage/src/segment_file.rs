//! Holds a segment from its build until its upload ends: in memory up to a limit, and the rest in a
//! temporary file.

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use bytes::Bytes;
use sealdex_disk::TemporaryFile;
use sealdex_protocol::chain::Digest;
use sealdex_protocol::segment_trailer::{SegmentTrailer, TRAILER_BYTES};
use sealdex_protocol::storage_message::CHUNK_BYTES;

/// The chunks by which the builder may be ahead of the thread that stores them.
const MAX_QUEUED_CHUNKS: u64 = 8;

/// The bytes of a segment with its trailer, in chunks of [`CHUNK_BYTES`].
#[derive(Default)]
pub struct SegmentFile {
    chunks: Vec<Chunk>,
    length: u64,
    pub(crate) trailer: Bytes,
}

enum Chunk {
    Memory(Bytes),
    Disk { file: Arc<TemporaryFile>, offset: u64, length: usize },
}

/// Receives a segment from its builder. No write fails.
pub struct SegmentSink {
    buffer: Vec<u8>,
    full_chunks: SyncSender<Vec<u8>>,
}

impl SegmentFile {
    /// Stores what `write_segment` writes, and then the result of `create_trailer` for its hash.
    /// Chunks beyond `max_memory_bytes` go to a file in `directory`, if one can be written. Blocks.
    pub fn create(
        directory: &Path,
        max_memory_bytes: u64,
        write_segment: impl FnOnce(&mut SegmentSink),
        create_trailer: impl FnOnce(Digest) -> SegmentTrailer,
    ) -> Self {
        let queue_length = MAX_QUEUED_CHUNKS.min(max_memory_bytes / CHUNK_BYTES);
        let (full_chunks, receiver) = sync_channel(queue_length as usize);
        let ((mut segment, mut hasher), mut rest) = std::thread::scope(|scope| {
            let storing = scope.spawn(move || store_chunks(receiver, directory, max_memory_bytes));
            let mut sink = SegmentSink { buffer: Vec::new(), full_chunks };
            write_segment(&mut sink);
            drop(sink.full_chunks);
            (storing.join().expect("storing a chunk does not panic"), sink.buffer)
        });
        segment.trailer = create_trailer(hasher.update(&rest).finalize().into()).to_bytes().into();
        rest.extend_from_slice(&segment.trailer);
        segment.append_from_memory(rest.into());
        segment
    }

    /// Returns the length with the trailer.
    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub(crate) async fn read_chunk(&self, index: usize) -> io::Result<Bytes> {
        let (file, offset, length) = match &self.chunks[index] {
            Chunk::Memory(bytes) => return Ok(bytes.clone()),
            Chunk::Disk { file, offset, length } => (file.clone(), *offset, *length),
        };
        let read = move || {
            let mut bytes = vec![0; length];
            file.read_exact_at(&mut bytes, offset).map(|()| bytes.into())
        };
        tokio::task::spawn_blocking(read).await?
    }

    fn append_from_memory(&mut self, bytes: Bytes) {
        let chunks = bytes.chunks(CHUNK_BYTES as usize);
        self.chunks.extend(chunks.map(|chunk| Chunk::Memory(bytes.slice_ref(chunk))));
        self.length += bytes.len() as u64;
    }
}

impl From<Bytes> for SegmentFile {
    /// `bytes` include the trailer.
    fn from(bytes: Bytes) -> Self {
        let trailer = bytes.slice(bytes.len().saturating_sub(TRAILER_BYTES)..);
        let mut segment = Self { trailer, ..Self::default() };
        segment.append_from_memory(bytes);
        segment
    }
}

fn store_chunks(
    chunks: Receiver<Vec<u8>>,
    directory: &Path,
    mut max_memory_bytes: u64,
) -> (SegmentFile, blake3::Hasher) {
    let (mut segment, mut hasher) = (SegmentFile::default(), blake3::Hasher::new());
    let mut file = None;
    let mut write_chunk = |bytes: &[u8]| {
        let (file, file_length) = match &mut file {
            Some(open) => open,
            absent => absent.insert((Arc::new(TemporaryFile::create(directory)?), 0)),
        };
        let offset = std::mem::replace(file_length, *file_length + bytes.len() as u64);
        file.write_all_at(bytes, offset)?;
        io::Result::Ok(Chunk::Disk { file: file.clone(), offset, length: bytes.len() })
    };
    for bytes in chunks {
        hasher.update(&bytes);
        segment.length += bytes.len() as u64;
        let written = (segment.length > max_memory_bytes).then(|| write_chunk(&bytes));
        if let Some(Err(error)) = &written {
            let directory = directory.display();
            tracing::warn!(%directory, %error, "cannot write a segment, so it stays in memory");
            max_memory_bytes = u64::MAX;
        }
        segment.chunks.push(written.and_then(Result::ok).unwrap_or(Chunk::Memory(bytes.into())));
    }
    (segment, hasher)
}

impl Write for SegmentSink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.len().min(CHUNK_BYTES as usize - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..length]);
        if self.buffer.len() == CHUNK_BYTES as usize {
            let next = Vec::with_capacity(CHUNK_BYTES as usize);
            let chunk = std::mem::replace(&mut self.buffer, next);
            self.full_chunks.send(chunk).expect("the receiver outlives the sink");
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn chunks_beyond_the_memory_limit_are_read_from_a_file_unless_none_can_be_written() {
        let directory = tempfile::tempdir().unwrap();
        let chunk_bytes = CHUNK_BYTES as usize;
        let create_trailer = |hash| SegmentTrailer { hash, tag: [7; _] };
        for (path, length, expected_disk_count) in [
            (directory.path().into(), 3 * chunk_bytes, 2),
            (directory.path().into(), 3 * chunk_bytes - 1, 1),
            (directory.path().join("absent"), 3 * chunk_bytes, 0),
        ] {
            let mut expected = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let write_segment = |sink: &mut SegmentSink| {
                expected.chunks(1_000_003).for_each(|part| sink.write_all(part).unwrap());
            };
            let segment = SegmentFile::create(&path, CHUNK_BYTES, write_segment, create_trailer);
            expected.extend(create_trailer(blake3::hash(&expected).into()).to_bytes());
            let on_disk = segment.chunks.iter().filter(|chunk| matches!(chunk, Chunk::Disk { .. }));
            assert_eq!(on_disk.count(), expected_disk_count);
            assert_eq!(segment.get_length(), expected.len() as u64);
            for (index, expected_chunk) in expected.chunks(chunk_bytes).enumerate() {
                assert!(segment.read_chunk(index).await.unwrap() == expected_chunk, "{index}");
            }
        }
    }
}
