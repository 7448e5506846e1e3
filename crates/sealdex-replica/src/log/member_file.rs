//! The file in which a gateway keeps the members' addresses, because all its seeds may be lost.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sealdex_disk::replace_file;
use sealdex_protocol::{ServerAddress, codec};
use tokio::fs;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Log;
use crate::tasks::POLL_INTERVAL;

/// Returns no address if the file at `path` is missing or damaged. A wrong one fails its handshake.
pub async fn read_member_file(path: &Path) -> Vec<ServerAddress> {
    codec::decode(&fs::read(path).await.unwrap_or_default()).unwrap_or_default()
}

impl Log {
    /// Keeps the file at `path` up to date.
    pub async fn store_members(self: Arc<Self>, path: PathBuf) {
        let mut stored = self.stored_members.clone();
        loop {
            let members = self.list_members();
            if members != stored && write_file(&path, codec::encode(&members)).await.is_ok() {
                stored = members;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the members' addresses from the replica, or from the file until there is a state.
    pub(crate) fn list_members(&self) -> Vec<ServerAddress> {
        match self.get_membership().members.as_slice() {
            [] => self.stored_members.clone(),
            members => members.iter().map(|member| member.address.clone()).collect(),
        }
    }
}

/// Calls [`replace_file`] on a blocking thread.
pub(super) async fn write_file(path: &Path, bytes: Vec<u8>) -> io::Result<()> {
    let path = path.to_owned();
    spawn_blocking(move || replace_file(&path, &[&bytes])).await?
}
