//! The assigned files whose last check failed. Checks repeat each second, so only changes are logged.

use std::collections::HashSet;

use parking_lot::Mutex;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::FileKey;

#[derive(Default)]
pub struct FailedFiles {
    /// The files that failed without showing damage, as with a wrong owner. Such a file may be
    /// intact, so it is kept, but nobody must rely on it.
    inaccessible: Mutex<HashSet<FileKey>>,
    /// The other files, which stay here until the catalog drops them.
    damaged: Mutex<HashSet<FileKey>>,
}

impl FailedFiles {
    /// Records that the check of `key` failed with `error`. Returns whether that changed its state.
    pub fn record_failure(&self, key: FileKey, error: &ServerError) -> bool {
        match error {
            // The check did not run.
            ServerError::Overloaded => false,
            ServerError::Internal { .. } => {
                self.damaged.lock().remove(&key);
                let mut inaccessible = self.inaccessible.lock();
                // One cause usually affects all files, of which there may be millions.
                if inaccessible.is_empty() {
                    tracing::warn!(%key, %error, "cannot open a stored file; `sealdex verify` lists all such files");
                }
                inaccessible.insert(key)
            }
            _ => {
                self.remove_inaccessible_file(key);
                let is_new = self.damaged.lock().insert(key);
                if is_new {
                    tracing::warn!(%key, %error, "a stored file failed verification");
                }
                is_new
            }
        }
    }

    /// Records that the file of `key` is intact, or no longer assigned to this server.
    pub fn forget_file(&self, key: FileKey) {
        self.damaged.lock().remove(&key);
        self.remove_inaccessible_file(key);
    }

    pub fn has_inaccessible_files(&self) -> bool {
        !self.inaccessible.lock().is_empty()
    }

    pub fn list_inaccessible_files(&self) -> Vec<FileKey> {
        self.inaccessible.lock().iter().copied().collect()
    }

    fn remove_inaccessible_file(&self, key: FileKey) {
        let mut inaccessible = self.inaccessible.lock();
        if inaccessible.remove(&key) && inaccessible.is_empty() {
            tracing::info!("no stored file is inaccessible any more");
        }
    }
}
