//! The ZIP members that the `zip` crate does not list. It reads one central directory, and keeps
//! one entry for each name.

use std::iter;

use foldhash::HashSet;
use zip::read::ZipArchiveMetadata;

use super::binary::{read_slice, read_u16, read_u32};

pub(super) const LOCAL_SIGNATURE: &[u8] = b"PK\x03\x04";
const ENTRY_SIGNATURE: &[u8] = b"PK\x01\x02";
const END_SIGNATURE: &[u8] = b"PK\x05\x06";
const ENTRY_BYTES: usize = 46;
const END_BYTES: usize = 22;

/// Splits concatenated archives. The offsets of a stored nested archive do not match its position.
pub(super) fn split_archives(bytes: &[u8]) -> Vec<&[u8]> {
    let mut archives = Vec::new();
    let mut start = 0;
    for offset in memchr::memmem::find_iter(bytes, END_SIGNATURE) {
        let find_end = || {
            let directory_end =
                start + read_u32(bytes, offset + 12)? + read_u32(bytes, offset + 16)?;
            let end = offset + END_BYTES + read_u16(bytes, offset + 20)?;
            (directory_end == offset && bytes.get(end..)?.starts_with(LOCAL_SIGNATURE))
                .then_some(end)
        };
        if let Some(end) = find_end() {
            archives.push(&bytes[start..end]);
            start = end;
        }
    }
    archives.push(&bytes[start..]);
    archives
}

/// Returns the entries of the central directory `bytes`, at the offset `start`, that `archive` omits.
pub(super) fn find_omitted_entries<'a>(
    bytes: &'a [u8],
    start: u64,
    archive: &ZipArchiveMetadata,
) -> Vec<&'a [u8]> {
    let listed_offsets: HashSet<usize> = (0..archive.len())
        .filter_map(|index| {
            Some((archive.entry(index).ok()?.central_header_start() - start) as usize)
        })
        .collect();
    let mut next_offset = 0;
    let entries = iter::from_fn(|| {
        let offset = next_offset;
        let header = read_slice(bytes, offset, ENTRY_BYTES)?;
        // The lengths of the name, the extra field and the comment.
        let lengths = [28, 30, 32].into_iter().filter_map(|field| read_u16(header, field));
        next_offset += ENTRY_BYTES + lengths.sum::<usize>();
        Some((
            offset,
            bytes.get(offset..next_offset).filter(|_| header.starts_with(ENTRY_SIGNATURE))?,
        ))
    });
    entries.filter(|(offset, _)| !listed_offsets.contains(offset)).map(|entry| entry.1).collect()
}

/// Returns a central directory with only `entry`, to follow the `member_bytes` before the original one.
pub(super) fn build_directory(entry: &[u8], member_bytes: u64) -> Vec<u8> {
    let [size, offset] = [entry.len() as u32, member_bytes as u32].map(u32::to_le_bytes);
    [entry, END_SIGNATURE, &[0, 0, 0, 0, 1, 0, 1, 0], &size, &offset, &[0, 0]].concat()
}
