//! The file lock that ties the processes of a local cluster to their supervisor.
//!
//! The supervisor holds the lock exclusively. Each process waits for a shared lock, stops when it
//! gets it, and holds it until it has exited. This also stops processes that someone else
//! restarted, and leaves none running if the supervisor is killed.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio_util::sync::CancellationToken;

use super::POLL_INTERVAL;
use crate::deployment::files::open_for_append;

/// Locks `file` exclusively. Returns `false` if other processes hold it for all of `timeout`.
pub async fn acquire_lock(file: &File, timeout: Duration) -> Result<bool> {
    let deadline = Instant::now() + timeout;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(true),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(TryLockError::WouldBlock) if Instant::now() >= deadline => return Ok(false),
            Err(TryLockError::WouldBlock) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

/// Cancels `shutdown` when the supervisor releases the lock at `path`, if one holds it now.
pub fn watch_supervisor(path: &Path, shutdown: CancellationToken) -> Result<()> {
    let file = open_for_append(path)?;
    if let Err(TryLockError::WouldBlock) = file.try_lock_shared() {
        std::thread::spawn(move || {
            if file.lock_shared().is_ok() {
                // The kernel releases the lock when this process has exited.
                std::mem::forget(file);
                shutdown.cancel();
            }
        });
    }
    Ok(())
}
