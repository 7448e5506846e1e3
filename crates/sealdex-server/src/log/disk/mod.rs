//! The files of the log, in the subdirectory `log` of the data directory.
//!
//! `log/` holds the files `identity` and `snapshot`, which are replaced atomically and carry the
//! format version, 8. Files and entries of versions 5 to 7 are read too, and `identity` is
//! converted at startup. `applied` has the position of the last applied change. `log/wal/` holds
//! the write-ahead log in chunks of about 4 MiB, each named by its byte offset in the whole log.
//! Every fsync appends one record:
//!
//! | Bytes | Field |
//! |---|---|
//! | 4 + 4 | length of the payload, and its complement |
//! | a multiple of 8 | payload: the write count, the vote, the last purged entry, the log's end index, and the new entries |
//! | 8 | CRC-64 of the above |
//!
//! A payload with 256 aligned zeros, which could pass for an unwritten sector, is XORed with a
//! constant, and so is the complement.
//!
//! At startup, a last record that is incomplete or has sectors of zeros is discarded as an
//! interrupted write. Other damage or a missing entry makes the server rejoin from its peers. A
//! purge starts a new chunk and deletes all earlier ones.

#[cfg(test)]
mod crash_tests;
mod file;
mod frame;
mod store;
#[cfg(test)]
mod tests;
mod wal;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{ClusterId, ServerId, codec};
use serde::{Deserialize, Serialize};

pub(crate) use self::file::{CheckDepth, is_corruption, is_media_error, read_file, write_file};
pub(super) use self::file::{
    check_file, compute_checksum, create_corruption_error, decode_payload, is_disk_full,
    upgrade_file,
};
use self::file::{ignore_missing, read_file_of_any_version};
pub(super) use self::store::LogStore;
use super::machine::encode_initial_snapshot;
use crate::{Error, ServerConfig};

/// Prepares `directory` for server `number`, which is a member of a new cluster's `initial_state`.
///
/// Only formatted directories can elect the first leader. A server with an empty directory waits
/// until a running cluster admits it.
pub fn format_data_directory(
    directory: impl AsRef<Path>,
    cluster_id: ClusterId,
    number: u16,
    initial_state: ClusterState,
) -> Result<(), Error> {
    let directory = LogDirectory::lock(directory.as_ref())?;
    let write_files = || {
        if directory.get_identity_path().exists() || directory.get_snapshot_path().exists() {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "it already holds a log"));
        }
        directory.clear_log()?;
        write_file(&directory.get_snapshot_path(), &encode_initial_snapshot(initial_state))?;
        let server = ServerId { number, incarnation: 0 };
        directory.write_identity(&Identity { cluster_id, server, is_stale: false })
    };
    write_files().map_err(|error| directory.wrap_error(error))
}

/// Fails if the data directory of `config` has the log of another server.
pub(crate) fn check_owner(config: &ServerConfig) -> Result<(), Error> {
    let identity = LogDirectory::lock(&config.data_directory)?.read_identity();
    identity.map_or(Ok(()), |identity| identity.check_owner(config))
}

/// The owner of a log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Identity {
    pub cluster_id: ClusterId,
    pub server: ServerId,
    /// The log has lost writes. This is stored because the peer that proved it may be unreachable
    /// after a restart.
    pub is_stale: bool,
}

impl Identity {
    pub fn check_owner(&self, config: &ServerConfig) -> Result<(), Error> {
        let (cluster_id, number) = (self.cluster_id, self.server.number);
        if (cluster_id, number) != (config.cluster_id, config.number) {
            let path = config.data_directory.clone();
            return Err(Error::WrongDataDirectory { path, cluster_id, number });
        }
        Ok(())
    }
}

/// Exclusive access to the files of a log.
pub(super) struct LogDirectory {
    path: PathBuf,
    lock: Mutex<File>,
}

impl LogDirectory {
    /// Creates the directory if it is missing, and locks it against other servers.
    pub fn lock(data_directory: &Path) -> Result<Self, Error> {
        let path = data_directory.join("log");
        match fs::create_dir_all(&path).and_then(|()| lock_directory(&path)) {
            Ok(lock) => Ok(Self { path, lock: Mutex::new(lock) }),
            Err(error) => Err(Error::DataDirectory { path, error }),
        }
    }

    /// Creates the directories of the log if they were deleted. Fails without the data directory,
    /// whose file system may no longer be mounted.
    pub fn recreate_directories(&self) -> io::Result<()> {
        if !self.path.try_exists()? {
            fs::create_dir(&self.path)?;
            *self.lock.lock() = lock_directory(&self.path)?;
        }
        fs::create_dir_all(self.get_wal_path())?;
        file::sync_parent(&self.get_wal_path())
    }

    pub fn get_snapshot_path(&self) -> PathBuf {
        self.path.join("snapshot")
    }

    pub fn get_wal_path(&self) -> PathBuf {
        self.path.join("wal")
    }

    pub fn get_marker_path(&self) -> PathBuf {
        self.path.join("applied")
    }

    fn get_identity_path(&self) -> PathBuf {
        self.path.join("identity")
    }

    pub fn read_identity(&self) -> io::Result<Identity> {
        decode_payload(&read_file_of_any_version(&self.get_identity_path())?.0)
    }

    /// Makes earlier releases refuse the directory. This precedes every other change of it.
    pub fn upgrade_identity(&self) -> io::Result<()> {
        match read_file_of_any_version(&self.get_identity_path())? {
            (_, true) => Ok(()),
            (payload, false) => write_file(&self.get_identity_path(), &payload),
        }
    }

    pub fn write_identity(&self, identity: &Identity) -> io::Result<()> {
        write_file(&self.get_identity_path(), &codec::encode(identity))
    }

    /// Leaves an empty log without an identity. The identity goes first, so that a crash cannot
    /// leave it with a partial log.
    pub fn clear_log(&self) -> io::Result<()> {
        ignore_missing(fs::remove_file(self.get_identity_path()))?;
        file::sync_parent(&self.get_identity_path())?;
        ignore_missing(fs::remove_file(self.get_marker_path()))?;
        ignore_missing(fs::remove_file(self.get_snapshot_path()))?;
        ignore_missing(fs::remove_dir_all(self.get_wal_path()))?;
        fs::create_dir(self.get_wal_path())
    }

    pub fn wrap_error(&self, error: io::Error) -> Error {
        Error::DataDirectory { path: self.path.clone(), error }
    }
}

impl Drop for LogDirectory {
    /// Closing is not enough while a child process between its fork and its exec has the descriptor.
    fn drop(&mut self) {
        _ = self.lock.get_mut().unlock();
    }
}

/// Makes the directory `path` durable and locks it.
fn lock_directory(path: &Path) -> io::Result<File> {
    file::sync_parent(path)?;
    let lock = File::open(path)?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(io::Error::other("another server uses it")),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
