//! Keeps the tables of runs in memory up to a limit, and the others in temporary files.
//!
//! Reading evicted parts from the servers instead would show them which documents are results.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use memmap2::Mmap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const PERMIT_BYTES: usize = 4096;

pub(crate) struct TableStore {
    directory: PathBuf,
    memory: Arc<Semaphore>,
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

impl TableStore {
    pub fn new(directory: PathBuf, max_resident_bytes: usize) -> Self {
        Self { directory, memory: Arc::new(Semaphore::new(max_resident_bytes / PERMIT_BYTES)) }
    }

    /// Returns the same bytes. Their memory or file is released with the last clone. This may block.
    pub(super) fn store_table(&self, bytes: Bytes) -> Bytes {
        let permit_count = bytes.len().div_ceil(PERMIT_BYTES) as u32;
        match self.memory.clone().try_acquire_many_owned(permit_count) {
            Ok(memory) => Bytes::from_owner(ResidentTable { bytes, _memory: memory }),
            Err(_) => self.write_file(&bytes).unwrap_or_else(|error| {
                let directory = self.directory.display();
                tracing::warn!(%directory, %error, "cannot write a table, so it stays in memory");
                bytes
            }),
        }
    }

    fn write_file(&self, bytes: &[u8]) -> io::Result<Bytes> {
        let mut file = tempfile::tempfile_in(&self.directory)?;
        file.write_all(bytes)?;
        // SAFETY: the file has no name and its only descriptor is closed here, so it cannot change.
        let mapping = unsafe { Mmap::map(&file) }?;
        // Read-ahead would multiply the I/O of each ID. Advice affects only speed.
        _ = mapping.advise(memmap2::Advice::Random);
        Ok(Bytes::from_owner(mapping))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_above_the_limit_move_to_files_unless_none_can_be_written() {
        let directory = tempfile::tempdir().unwrap();
        let table = Bytes::from_iter((0..3 * PERMIT_BYTES).map(|index| (index % 251) as u8));
        let store = TableStore::new(directory.path().into(), 4 * PERMIT_BYTES);
        let is_resident = |stored: &Bytes| {
            assert_eq!(*stored, table);
            stored.as_ptr() == table.as_ptr()
        };
        let first = store.store_table(table.clone());
        assert!(is_resident(&first));
        assert!(!is_resident(&store.store_table(table.clone())));
        drop(first);
        let second = store.store_table(table.clone());
        assert!(is_resident(&second));
        directory.close().unwrap();
        assert!(is_resident(&store.store_table(table.clone())));
    }
}
