//! Holds the long lists of a large build in a temporary file, until their blocks are written.
//!
//! They are half of what a build would hold in memory, and each is read in few large ranges. The
//! file is encrypted and authenticated, so a damaged disk cannot put a false list into a segment.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use sealdex_disk::TemporaryFile;

use crate::envelope::{Cipher, TAG_BYTES};
use crate::keys::{Keys, Purpose, generate_random_bytes};

/// Shorter lists are most of the lists, but few of the bytes.
const MIN_SPILLED_BYTES: usize = 4 << 10;
/// A list is encrypted in chunks of this size, each with its offset in the file as the nonce.
const CHUNK_BYTES: usize = 8 << 10;
const ENCRYPTED_CHUNK_BYTES: usize = CHUNK_BYTES + TAG_BYTES;
const CHUNKS_PER_WRITE: usize = 64;

/// Where a build keeps its long text lists.
#[derive(Debug, Clone)]
pub struct SpillOptions {
    /// Gets a temporary file without a name.
    pub directory: PathBuf,
    /// The bytes of long lists that stay in memory.
    pub max_memory_bytes: u64,
}

pub(super) struct Spill {
    options: Option<SpillOptions>,
    cipher: Cipher,
    /// `None` if it could not be created.
    file: OnceLock<Option<TemporaryFile>>,
    /// The encrypted size of all long lists so far, which is the next offset.
    byte_count: AtomicU64,
}

impl Spill {
    pub fn new(keys: &Keys, options: Option<SpillOptions>) -> Self {
        // This scope is longer than the ID of any segment.
        let cipher = Cipher::new(keys, Purpose::TextBlock, &generate_random_bytes::<32>());
        Self { options, cipher, file: OnceLock::new(), byte_count: AtomicU64::new(0) }
    }

    /// Returns the offset of `list` in the file, or `None` if it must stay in memory. A full or
    /// failing disk then costs memory, but not the build.
    pub fn write_list(&self, list: &[u8]) -> Option<u64> {
        let options = self.options.as_ref().filter(|_| list.len() >= MIN_SPILLED_BYTES)?;
        let length = list.len() + list.len().div_ceil(CHUNK_BYTES) * TAG_BYTES;
        let start = self.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        let start = start.checked_sub(options.max_memory_bytes)?;
        let file =
            self.file.get_or_init(|| TemporaryFile::create(&options.directory).ok()).as_ref()?;
        let (mut offset, mut buffer) = (start, Vec::new());
        for batch in list.chunks(CHUNKS_PER_WRITE * CHUNK_BYTES) {
            buffer.clear();
            for chunk in batch.chunks(CHUNK_BYTES) {
                let chunk_start = buffer.len();
                buffer.extend_from_slice(chunk);
                buffer.extend([0; TAG_BYTES]);
                self.cipher.encrypt_in_place(
                    offset + chunk_start as u64,
                    &[],
                    &mut buffer[chunk_start..],
                );
            }
            file.write_all_at(&buffer, offset).ok()?;
            offset += buffer.len() as u64;
        }
        Some(start)
    }

    /// Returns `range` of the list of `length` bytes at `offset`.
    pub fn read_range(
        &self,
        offset: u64,
        length: usize,
        range: Range<usize>,
    ) -> io::Result<Vec<u8>> {
        let file = self.file.get().and_then(Option::as_ref).expect("the list was written");
        let chunks = range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES);
        let plaintext_length = length.min(chunks.end * CHUNK_BYTES) - chunks.start * CHUNK_BYTES;
        let mut encrypted = vec![0; plaintext_length + chunks.len() * TAG_BYTES];
        let start = offset + (chunks.start * ENCRYPTED_CHUNK_BYTES) as u64;
        file.read_exact_at(&mut encrypted, start)?;
        let mut bytes = Vec::with_capacity(encrypted.len());
        let offsets = (start..).step_by(ENCRYPTED_CHUNK_BYTES);
        for (offset, chunk) in offsets.zip(encrypted.chunks(ENCRYPTED_CHUNK_BYTES)) {
            let decrypted = self.cipher.decrypt_into(offset, &[], chunk, &mut bytes);
            decrypted.map_err(|_| io::Error::other("the temporary file of a build is damaged"))?;
        }
        bytes.drain(..range.start % CHUNK_BYTES);
        bytes.truncate(range.len());
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::MasterKey;

    fn create_spill(directory: PathBuf) -> Spill {
        let keys = Keys::new(&MasterKey::from_bytes([5; 32]), [6; 16]);
        Spill::new(&keys, Some(SpillOptions { directory, max_memory_bytes: 10_000 }))
    }

    #[test]
    fn lists_beyond_the_limit_are_encrypted_and_damage_is_detected() {
        let list = Vec::from_iter((0..700_000_u32).map(|index| (index % 251) as u8));
        let spill = create_spill(std::env::temp_dir());
        assert_eq!(spill.write_list(&list[..20_000]), None);
        assert_eq!(spill.write_list(&list[..100]), None);
        let offset = spill.write_list(&list).unwrap();
        for range in [0..list.len(), 5..6, 8191..8193, 600_000..list.len()] {
            assert_eq!(spill.read_range(offset, list.len(), range.clone()).unwrap(), list[range]);
        }
        let (file, mut stored) = (spill.file.get().unwrap().as_ref().unwrap(), [0; 16]);
        file.read_exact_at(&mut stored, offset).unwrap();
        assert_ne!(stored, list[..16]);
        file.write_all_at(&[!stored[0]], offset).unwrap();
        assert!(spill.read_range(offset, list.len(), 5..6).is_err());
    }

    #[test]
    fn lists_stay_in_memory_without_a_usable_directory() {
        let directory = tempfile::tempdir().unwrap();
        let spill = create_spill(directory.path().join("absent"));
        assert_eq!([(); 3].map(|()| spill.write_list(&[0; 20_000])), [None; 3]);
    }
}
