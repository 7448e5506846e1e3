//! Keeps encrypted copies of tables and resident indexes on a gateway's disk, so that a restart
//! need not read them from the servers. A missing or damaged file is only a cache miss.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use foldhash::HashSet;
use sealdex_scheme::envelope::{decrypt_message, encrypt_message};
use sealdex_scheme::keys::{Keys, Purpose};

/// Reading less from the servers takes no longer than reading a file.
pub(super) const MIN_CACHED_BYTES: usize = 1 << 20;
/// The cache leaves this much of the disk to the head file, the audit log and imports.
const MIN_FREE_BYTES: u64 = 2 << 30;

/// The ID of a run for its table, or of a segment for its resident index. Neither ever changes.
pub(super) type CacheKey = [u8; 16];

/// All methods block.
pub(super) struct DiskCache {
    pub directory: PathBuf,
}

impl DiskCache {
    pub fn read_file(&self, keys: &Keys, key: CacheKey) -> Option<Vec<u8>> {
        let ciphertext = fs::read(self.directory.join(hex::encode(key))).ok()?;
        decrypt_message(keys, Purpose::DiskCache, &key, &ciphertext).ok()
    }

    pub fn write_file(&self, keys: &Keys, key: CacheKey, plaintext: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        if fs4::available_space(&self.directory)? < MIN_FREE_BYTES + plaintext.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut file = File::create(self.directory.join(hex::encode(key)))?;
        // Few dirty pages at a time keep the fsync of the head file fast.
        for chunk in encrypt_message(keys, Purpose::DiskCache, &key, plaintext).chunks(4 << 20) {
            file.write_all(chunk)?;
            file.sync_data()?;
        }
        Ok(())
    }

    /// Deletes all files but those of `used_keys`.
    pub fn delete_unused_files(&self, used_keys: &[CacheKey]) {
        let keys = used_keys.iter();
        let used_paths = HashSet::from_iter(keys.map(|key| self.directory.join(hex::encode(key))));
        for entry in fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            if !used_paths.contains(&entry.path()) {
                let handle = sealdex_disk::unlink_file(&entry.path()).unwrap_or_default();
                handle.into_iter().for_each(sealdex_disk::release_file);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_is_encrypted_bound_to_its_key_and_deleted_with_its_run() {
        let directory = tempfile::tempdir().unwrap();
        let cache = DiskCache { directory: directory.path().join("cache") };
        let keys = &Keys::new(&crate::MasterKey::from_bytes([1; 32]), [0; 16]);
        let plaintext = b"case-0001".repeat(100);
        cache.write_file(keys, [1; 16], &plaintext).unwrap();
        assert_eq!(cache.read_file(keys, [1; 16]), Some(plaintext));

        let [path, other_path] =
            [[1; 16], [2; 16]].map(|key| cache.directory.join(hex::encode(key)));
        assert!(!fs::read(&path).unwrap().windows(9).any(|window| window == b"case-0001"));
        fs::copy(&path, other_path).unwrap();
        assert_eq!(cache.read_file(keys, [2; 16]), None);
        cache.delete_unused_files(&[]);
        assert!(!path.exists());
    }
}
