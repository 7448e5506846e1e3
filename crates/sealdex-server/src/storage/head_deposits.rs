//! The heads that gateways have deposited with this server, and their file.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use sealdex_protocol::codec;
use sealdex_protocol::limits::MAX_AUTHORS;
use sealdex_protocol::storage_message::StoredHead;
use tokio::sync::Notify;

use crate::log::{is_corruption, is_media_error, read_file, write_file};

/// A file that fails this many reads counts as damaged.
const READ_ATTEMPT_COUNT: usize = 3;

pub struct HeadDeposits {
    path: PathBuf,
    /// The last deposit of each author, oldest first.
    deposits: Mutex<Vec<StoredHead>>,
    pub changed: Notify,
}

impl HeadDeposits {
    /// Loads the file beside `file_directory`. Running gateways replace what a missing or damaged
    /// one has lost. Blocks.
    pub fn open(file_directory: &Path) -> Self {
        let path = file_directory.with_file_name("heads");
        let bytes = (0..READ_ATTEMPT_COUNT).find_map(|_| {
            let result = read_file(&path).inspect_err(|error| {
                if !is_corruption(error) || is_media_error(error) {
                    tracing::error!(path = %path.display(), %error, "cannot read the gateways' heads");
                }
            });
            result.ok()
        });
        let deposits = bytes.and_then(|bytes| codec::decode(&bytes).ok());
        Self { path, deposits: Mutex::new(deposits.unwrap_or_default()), changed: Notify::new() }
    }

    pub fn add_deposit(&self, deposit: StoredHead) {
        let mut deposits = self.deposits.lock();
        deposits.retain(|other| other.author != deposit.author);
        if deposits.len() >= MAX_AUTHORS {
            deposits.remove(0);
        }
        deposits.push(deposit);
        self.changed.notify_one();
    }

    pub fn list_deposits(&self) -> Vec<StoredHead> {
        self.deposits.lock().clone()
    }

    /// Replaces the file. Blocks.
    pub fn write_deposits(&self) -> io::Result<()> {
        write_file(&self.path, &codec::encode(&self.list_deposits()))
    }
}
