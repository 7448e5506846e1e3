//! The queue of the scrub.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use sealdex_protocol::storage_message::FileKey;
use tokio::sync::Notify;

/// Further reports are ignored. A damaged file is reported again by its next use or scrub.
const MAX_SUSPECT_FILES: usize = 4096;

/// The files that must be verified soon.
#[derive(Default)]
pub struct SuspectFiles {
    keys: Mutex<BTreeSet<FileKey>>,
    added: Notify,
}

impl SuspectFiles {
    pub fn add_key(&self, key: FileKey) {
        let mut keys = self.keys.lock();
        if keys.len() < MAX_SUSPECT_FILES && keys.insert(key) {
            self.added.notify_one();
        }
    }

    pub async fn take_key(&self) -> FileKey {
        loop {
            if let Some(key) = self.keys.lock().pop_last() {
                return key;
            }
            self.added.notified().await;
        }
    }
}
