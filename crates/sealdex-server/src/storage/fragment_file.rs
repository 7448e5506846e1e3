//! The file format of a fragment.
//!
//! A file is a header followed by the fragment in blocks of [`BLOCK_BYTES`], of which the last may
//! be shorter. The header is [`MAGIC`], a `u16` version and the `u64` length of the fragment. The
//! header and each block end with a CRC-32C that also covers the file's key and their offset, so a
//! range read checks only what it reads, and detects misplaced data. Integers are little-endian.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::{Buf, Bytes};
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::limits::MAX_OBJECT_BYTES;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{FileKey, NewFile};
use sealdex_protocol::{ObjectId, SegmentId};

use super::cached_io::read_cached_bytes;
use super::directory::{Directory, convert_io_error, create_exists_error};

const MAGIC: &[u8; 6] = b"SDXFRG";
const VERSION: u16 = 1;
const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = MAGIC.len() + size_of::<u16>() + size_of::<u64>() + CHECKSUM_BYTES;
const BLOCK_BYTES: usize = 4096;
/// A longer read would delay the other requests of its thread.
const MAX_CACHED_READ_BYTES: u64 = 128 << 10;

/// Fills a buffer from an offset of a file.
type ReadBytes = fn(&File, &mut [u8], u64) -> io::Result<()>;

/// Creates and fsyncs the file of `fragment`. A crash can leave it incomplete, but then it was not
/// acknowledged, so the catalog never lists it.
pub fn write(
    directory: &Directory,
    file: &NewFile,
    fragment: &[u8],
    step_bytes: usize,
) -> Result<(), ServerError> {
    let content = encode_file(file.key, fragment, VERSION);
    let handle = directory.create_file(file, content.len() as u64, false)?;
    let mut handle = handle.ok_or_else(|| create_exists_error(file.key))?;
    for (index, chunk) in content.chunks(step_bytes).enumerate() {
        // Few dirty pages at a time keep the log's fsync on the same disk fast.
        if index > 0 {
            handle.sync_data().map_err(convert_io_error)?;
        }
        handle.write_all(chunk).map_err(convert_io_error)?;
    }
    directory.sync_file(&handle)
}

/// Reads and checks `range` of the fragment.
pub fn read(directory: &Directory, key: FileKey, range: Range<u64>) -> Result<Bytes, ServerError> {
    if let Some(pages) = directory.get_entry(key).and_then(|entry| entry.pages) {
        check_range(&range, pages.get_length())?;
        return directory.read_pages(&pages, range);
    }
    read_range(&directory.open_file(key, false)?, File::read_exact_at, key, range)
}

/// Like [`read`], but returns `None` rather than take long or fail.
pub fn read_cached(directory: &Directory, key: FileKey, range: Range<u64>) -> Option<Bytes> {
    if directory.get_entry(key)?.pages.is_some() {
        return directory.read_cached_pages(key, range);
    }
    if range.end - range.start > MAX_CACHED_READ_BYTES || matches!(key.id, FileId::Segment(_)) {
        return None;
    }
    read_range(&directory.open_cached_file(key)?, read_cached_bytes, key, range).ok()
}

fn read_range(
    file: &File,
    read_bytes: ReadBytes,
    key: FileKey,
    range: Range<u64>,
) -> Result<Bytes, ServerError> {
    let length = read_header(file, read_bytes, key)?;
    check_range(&range, length as u64)?;
    let (start, end) = (range.start as usize, range.end as usize);
    let blocks = start - start % BLOCK_BYTES..end.next_multiple_of(BLOCK_BYTES).min(length);
    Ok(read_blocks(file, read_bytes, key, &blocks)?.slice(start - blocks.start..end - blocks.start))
}

/// Checks the whole file.
pub fn verify(directory: &Directory, key: FileKey) -> Result<(), ServerError> {
    if let Some(pages) = directory.get_entry(key).and_then(|entry| entry.pages) {
        return directory.read_pages(&pages, 0..pages.get_length()).map(drop);
    }
    let file = directory.open_file(key, false)?;
    let length = read_header(&file, File::read_exact_at, key)?;
    read_blocks(&file, File::read_exact_at, key, &(0..length)).map(drop)
}

fn check_range(range: &Range<u64>, length: u64) -> Result<(), ServerError> {
    if range.end > length {
        let reason = format!("range {range:?} is outside the fragment of {length} bytes");
        return Err(ServerError::InvalidRequest { reason });
    }
    Ok(())
}

fn encode_file(key: FileKey, fragment: &[u8], version: u16) -> Vec<u8> {
    let length = (fragment.len() as u64).to_le_bytes();
    let header = [&MAGIC[..], &version.to_le_bytes(), &length].concat();
    let mut content = Vec::with_capacity(get_file_offset(fragment.len()));
    for block in [&header[..]].into_iter().chain(fragment.chunks(BLOCK_BYTES)) {
        let checksum = compute_checksum(key, content.len(), block);
        content.extend_from_slice(block);
        content.extend_from_slice(&checksum);
    }
    content
}

/// Returns the length of the fragment.
fn read_header(file: &File, read_bytes: ReadBytes, key: FileKey) -> Result<usize, ServerError> {
    let mut header = [0; HEADER_BYTES];
    read_bytes(file, &mut header, 0).map_err(convert_io_error)?;
    let mut fields = &check_block(key, 0, &header)?[MAGIC.len()..];
    match fields.get_u16_le() {
        VERSION => match fields.get_u64_le() {
            length if length <= MAX_OBJECT_BYTES as u64 => Ok(length as usize),
            length => Err(ServerError::Corrupt {
                reason: format!("the header states {length} bytes, more than any object has"),
            }),
        },
        // Not `Corrupt`, which would make an older build delete the files of a newer one.
        version => Err(ServerError::Internal {
            reason: format!("fragment version {version} is unsupported"),
        }),
    }
}

/// Reads `range` of the fragment, which must start and end at block boundaries.
fn read_blocks(
    file: &File,
    read_bytes: ReadBytes,
    key: FileKey,
    range: &Range<usize>,
) -> Result<Bytes, ServerError> {
    let mut offset = get_file_offset(range.start);
    let mut content = vec![0; get_file_offset(range.end) - offset];
    read_bytes(file, &mut content, offset as u64).map_err(convert_io_error)?;
    let mut data = Vec::with_capacity(range.len());
    for block in content.chunks(BLOCK_BYTES + CHECKSUM_BYTES) {
        data.extend_from_slice(check_block(key, offset, block)?);
        offset += block.len();
    }
    Ok(data.into())
}

/// Maps a block boundary in the fragment to its offset in the file.
fn get_file_offset(boundary: usize) -> usize {
    HEADER_BYTES + boundary + boundary.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES
}

/// Returns `block`, which was read at `offset`, without its checksum.
fn check_block(key: FileKey, offset: usize, block: &[u8]) -> Result<&[u8], ServerError> {
    match block.split_last_chunk() {
        Some((data, checksum)) if *checksum == compute_checksum(key, offset, data) => Ok(data),
        _ => Err(ServerError::Corrupt { reason: format!("checksum mismatch at offset {offset}") }),
    }
}

fn compute_checksum(key: FileKey, offset: usize, data: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let (FileId::Object(ObjectId(id)) | FileId::Segment(SegmentId(id))) = key.id;
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    for part in [&id[..], &key.generation.to_le_bytes(), &(offset as u64).to_le_bytes(), data] {
        digest.update(part);
    }
    (digest.finalize() as u32).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use sealdex_protocol::{ServerId, SessionId};

    use super::*;

    const LENGTH: u64 = 2 * BLOCK_BYTES as u64 + 100;

    fn store_fragment() -> (tempfile::TempDir, Directory, NewFile, Vec<u8>) {
        let root = tempfile::tempdir().unwrap();
        let directory = Directory::open(root.path().into()).unwrap();
        let file = NewFile {
            key: FileKey::for_fragment(ObjectId([7; 16]), u64::MAX),
            length: LENGTH,
            session: SessionId(3),
            server: ServerId::default(),
            is_repair: false,
        };
        let mut fragment = vec![0; LENGTH as usize];
        StdRng::seed_from_u64(1).fill_bytes(&mut fragment);
        write(&directory, &file, &fragment, BLOCK_BYTES).unwrap();
        (root, directory, file, fragment)
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn file_is_not_durable_if_only_its_fsync_fails() {
        let (_root, directory, file, _) = store_fragment();
        directory.sync_file(&directory.open_file(file.key, true).unwrap()).unwrap();
        // This device accepts every write and no fsync.
        let device = std::fs::File::options().write(true).open("/dev/null").unwrap();
        assert!(directory.sync_file(&device).is_err());
    }

    #[test]
    fn ranges_are_readable_after_reopening() {
        let (root, _, file, fragment) = store_fragment();
        let directory = Directory::open(root.path().into()).unwrap();
        assert_eq!(directory.get_entry(file.key).unwrap().session, file.session);
        for range in [0..0, 0..1, 4095..4097, 4096..8192, 8200..LENGTH, 0..LENGTH] {
            let expected = &fragment[range.start as usize..range.end as usize];
            assert_eq!(read(&directory, file.key, range).unwrap(), expected);
        }
        let result = read(&directory, file.key, 0..LENGTH + 1);
        assert!(matches!(result, Err(ServerError::InvalidRequest { .. })));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn cached_read_returns_only_intact_bytes() {
        let (_root, directory, file, fragment) = store_fragment();
        let handle = directory.open_file(file.key, true).unwrap();
        // Some file systems and kernels support no such read.
        let is_supported = directory
            .open_cached_file(file.key)
            .is_some_and(|file| read_cached_bytes(&file, &mut [0], 0).is_ok());
        let expected = is_supported.then_some(&fragment[4000..4200]);
        assert_eq!(read_cached(&directory, file.key, 4000..4200).as_deref(), expected);
        assert_eq!(read_cached(&directory, file.key, 0..LENGTH + 1), None);
        handle.write_all_at(&[!fragment[0]], HEADER_BYTES as u64).unwrap();
        assert_eq!(read_cached(&directory, file.key, 4000..4200), None);
    }

    #[test]
    fn a_fragment_is_never_overwritten() {
        let (_root, directory, file, fragment) = store_fragment();
        write(&directory, &NewFile { session: SessionId(4), ..file }, b"other", BLOCK_BYTES)
            .unwrap_err();
        assert_eq!(read(&directory, file.key, 0..LENGTH).unwrap(), fragment);
    }

    #[test]
    fn every_flipped_byte_and_truncation_is_corrupt() {
        let (_root, directory, file, fragment) = store_fragment();
        let handle = directory.open_file(file.key, true).unwrap();
        let is_corrupt =
            || matches!(verify(&directory, file.key), Err(ServerError::Corrupt { .. }));
        let content = encode_file(file.key, &fragment, VERSION);
        for (offset, &byte) in (0..).zip(&content) {
            handle.write_all_at(&[byte ^ 1], offset).unwrap();
            assert!(is_corrupt(), "offset {offset}");
            handle.write_all_at(&[byte], offset).unwrap();
        }
        verify(&directory, file.key).unwrap();
        for length in [content.len() - 1, get_file_offset(BLOCK_BYTES), 0] {
            handle.set_len(length as u64).unwrap();
            assert!(is_corrupt(), "length {length}");
        }
    }

    #[test]
    fn header_with_an_impossible_length_is_corrupt() {
        let (_root, directory, file, _) = store_fragment();
        let header = [&MAGIC[..], &VERSION.to_le_bytes(), &(1u64 << 62).to_le_bytes()].concat();
        let block = [&header[..], &compute_checksum(file.key, 0, &header)].concat();
        directory.open_file(file.key, true).unwrap().write_all(&block).unwrap();
        assert!(matches!(verify(&directory, file.key), Err(ServerError::Corrupt { .. })));
    }

    #[test]
    fn a_newer_version_is_not_corrupt() {
        let (_root, directory, file, fragment) = store_fragment();
        let content = encode_file(file.key, &fragment, VERSION + 1);
        directory.open_file(file.key, true).unwrap().write_all(&content).unwrap();
        assert!(matches!(verify(&directory, file.key), Err(ServerError::Internal { .. })));
    }
}
