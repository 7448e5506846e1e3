//! Keeps the tables and resident indexes of runs in memory up to a limit, and the others in
//! temporary files, which have no ID, keyword or date in plaintext.
//!
//! Reading evicted parts from the servers instead would show them which documents are results.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use memmap2::Mmap;
use sealdex_disk::TemporaryFile;
use sealdex_transport::runtimes::get_bulk_runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::disk_cache::{CacheKey, DiskCache, MIN_CACHED_BYTES};
use crate::Result;
use crate::cluster::{Cluster, run_blocking};

const PERMIT_BYTES: usize = 4096;
/// The peak of indexing a run without a segment, if each of its pairs has another keyword.
const BUILD_BYTES_PER_PAIR: usize = 256;

pub(crate) struct TableStore {
    /// Where this client writes temporary files.
    pub directory: PathBuf,
    pub max_resident_bytes: usize,
    memory: Arc<Semaphore>,
    /// The builds of indexes in memory, which together take at most half of `max_resident_bytes` more.
    build_memory: Semaphore,
    file_bytes: Arc<AtomicU64>,
    cache: Option<Arc<DiskCache>>,
    #[cfg(test)]
    pub written_files: parking_lot::Mutex<Vec<Bytes>>,
}

pub(super) struct StoredTable {
    /// Without a `file`, its clones count toward the limit. With one, it must be dropped.
    pub plaintext: Bytes,
    /// The mapped file, which is deleted with the last clone.
    pub file: Option<Bytes>,
}

struct ResidentTable {
    bytes: Bytes,
    _memory: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ResidentTable {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The fields are dropped in this order.
struct MappedTable {
    mapping: Mmap,
    _file: TemporaryFile,
    file_bytes: Arc<AtomicU64>,
}

impl AsRef<[u8]> for MappedTable {
    fn as_ref(&self) -> &[u8] {
        &self.mapping
    }
}

impl Drop for MappedTable {
    fn drop(&mut self) {
        self.file_bytes.fetch_sub(self.mapping.len() as u64, Ordering::Relaxed);
    }
}

fn count_build_permits(max_resident_bytes: usize) -> usize {
    (max_resident_bytes / 2 / PERMIT_BYTES).clamp(1, u32::MAX as usize)
}

impl TableStore {
    /// Waits for the memory to index `pair_count` pairs, or until no other build runs.
    pub(super) async fn reserve_index_build(&self, pair_count: u64) -> SemaphorePermit<'_> {
        let permit_count =
            (pair_count as usize).saturating_mul(BUILD_BYTES_PER_PAIR) / PERMIT_BYTES;
        let permit_count = permit_count.min(count_build_permits(self.max_resident_bytes)) as u32;
        self.build_memory.acquire_many(permit_count).await.expect("it is never closed")
    }

    /// Without a `data_directory`, nothing is kept across a restart.
    pub fn new(data_directory: Option<PathBuf>, max_resident_bytes: usize) -> Self {
        Self {
            build_memory: Semaphore::new(count_build_permits(max_resident_bytes)),
            cache: data_directory
                .as_ref()
                .map(|parent| Arc::new(DiskCache { directory: parent.join("index-cache") })),
            directory: data_directory.unwrap_or_else(std::env::temp_dir),
            max_resident_bytes,
            file_bytes: Arc::default(),
            memory: Arc::new(Semaphore::new(max_resident_bytes / PERMIT_BYTES)),
            #[cfg(test)]
            written_files: Default::default(),
        }
    }

    /// Returns the bytes in memory, and those in files.
    pub fn count_bytes(&self) -> [u64; 2] {
        let permit_count = self.max_resident_bytes / PERMIT_BYTES - self.memory.available_permits();
        [(permit_count * PERMIT_BYTES) as u64, self.file_bytes.load(Ordering::Relaxed)]
    }

    /// Makes every later table go to a file.
    #[cfg(test)]
    pub fn exhaust_memory(&self) {
        self.memory.close();
    }

    /// Returns the bytes of `key` from the disk, or else from `read_from_servers`.
    pub(super) async fn read_table(
        &self,
        cluster: &Arc<Cluster>,
        key: CacheKey,
        read_from_servers: impl Future<Output = Result<Bytes>>,
    ) -> Result<Bytes> {
        match &self.cache {
            Some(cache) => {
                read_through_cache(cache.clone(), cluster.clone(), key, read_from_servers).await
            }
            None => read_from_servers.await,
        }
    }

    /// Deletes in the background the cached files other than those of `used_keys`.
    pub(super) fn trim_cache(&self, used_keys: Vec<CacheKey>) {
        if let Some(cache) = self.cache.clone() {
            get_bulk_runtime().spawn_blocking(move || cache.delete_unused_files(&used_keys));
        }
    }

    /// Keeps `bytes` in memory, or else writes the result of `encode_file`. This may block.
    pub(super) fn store_table(
        &self,
        bytes: Bytes,
        encode_file: impl FnOnce(&Bytes) -> Result<Vec<u8>>,
    ) -> Result<StoredTable> {
        let permit_count = bytes.len().div_ceil(PERMIT_BYTES) as u32;
        if let Ok(memory) = self.memory.clone().try_acquire_many_owned(permit_count) {
            let plaintext = Bytes::from_owner(ResidentTable { bytes, _memory: memory });
            return Ok(StoredTable { plaintext, file: None });
        }
        let file = self.write_file(&encode_file(&bytes)?).inspect_err(|error| {
            let directory = self.directory.display();
            tracing::warn!(%directory, %error, "cannot write a table, so it stays in memory");
        });
        #[cfg(test)]
        self.written_files.lock().extend(file.iter().cloned());
        Ok(StoredTable { plaintext: bytes, file: file.ok() })
    }

    fn write_file(&self, bytes: &[u8]) -> io::Result<Bytes> {
        let file = TemporaryFile::create(&self.directory)?;
        file.write_all_at(bytes, 0)?;
        // SAFETY: the file has no name, and its only descriptor is unused until the mapping is dropped.
        let mapping = unsafe { Mmap::map(&*file) }?;
        // Read-ahead would multiply the I/O of each ID. Advice affects only speed.
        _ = mapping.advise(memmap2::Advice::Random);
        self.file_bytes.fetch_add(mapping.len() as u64, Ordering::Relaxed);
        Ok(Bytes::from_owner(MappedTable {
            mapping,
            _file: file,
            file_bytes: self.file_bytes.clone(),
        }))
    }
}

async fn read_through_cache(
    cache: Arc<DiskCache>,
    cluster: Arc<Cluster>,
    key: CacheKey,
    read_from_servers: impl Future<Output = Result<Bytes>>,
) -> Result<Bytes> {
    let read_file = move || {
        let cached =
            cluster.keys.get_data_keys().iter_keys().find_map(|keys| cache.read_file(keys, key));
        (cached, cache, cluster)
    };
    let (cached, cache, cluster) = run_blocking(usize::MAX, read_file).await?;
    if let Some(bytes) = cached {
        return Ok(bytes.into());
    }
    let bytes = read_from_servers.await?;
    if bytes.len() >= MIN_CACHED_BYTES {
        let plaintext = bytes.clone();
        get_bulk_runtime().spawn_blocking(move || {
            if let Err(error) =
                cache.write_file(&cluster.keys.get_data_keys().current, key, &plaintext)
            {
                tracing::warn!(%error, "cannot cache an index, so a restart reads it again");
            }
        });
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_above_the_limit_move_to_files_unless_none_can_be_written() {
        let directory = tempfile::tempdir().unwrap();
        let table = Bytes::from_iter((0..3 * PERMIT_BYTES).map(|index| (index % 251) as u8));
        let store = TableStore::new(Some(directory.path().into()), 4 * PERMIT_BYTES);
        let store_table = || store.store_table(table.clone(), |bytes| Ok(bytes.to_vec())).unwrap();
        let is_resident = |stored: &StoredTable| {
            let bytes = stored.file.as_ref().unwrap_or(&stored.plaintext);
            assert_eq!(*bytes, table);
            bytes.as_ptr() == table.as_ptr()
        };
        let first = store_table();
        assert!(is_resident(&first));
        assert!(!is_resident(&store_table()));
        drop(first);
        let second = store_table();
        assert!(is_resident(&second));
        directory.close().unwrap();
        assert!(is_resident(&store_table()));
    }
}
