//! The heads that gateways have deposited with this server, and their file.

use std::io;
use std::path::PathBuf;

use parking_lot::Mutex;
use sealdex_protocol::codec;
use sealdex_protocol::limits::MAX_AUTHORS;
use sealdex_protocol::storage_message::HeadDeposit;
use tokio::sync::Notify;

use crate::log::{read_file, write_file};

pub struct HeadDeposits {
    path: PathBuf,
    /// The last deposit of each author, oldest first.
    deposits: Mutex<Vec<HeadDeposit>>,
    pub changed: Notify,
}

impl HeadDeposits {
    /// Loads the file at `path`. Running gateways replace what a missing or damaged one has lost.
    pub fn open(path: PathBuf) -> Self {
        let deposits = read_file(&path).ok().and_then(|bytes| codec::decode(&bytes).ok());
        Self { path, deposits: Mutex::new(deposits.unwrap_or_default()), changed: Notify::new() }
    }

    pub fn add_deposit(&self, deposit: HeadDeposit) {
        let mut deposits = self.deposits.lock();
        deposits.retain(|other| other.author != deposit.author);
        if deposits.len() >= MAX_AUTHORS {
            deposits.remove(0);
        }
        deposits.push(deposit);
        self.changed.notify_one();
    }

    pub fn list_deposits(&self) -> Vec<HeadDeposit> {
        self.deposits.lock().clone()
    }

    /// Replaces the file. Blocks.
    pub fn write_deposits(&self) -> io::Result<()> {
        write_file(&self.path, &codec::encode(&self.list_deposits()))
    }
}
