//! The file locks that tie the processes of a local cluster to their supervisor.
//!
//! The supervisor holds its lock exclusively. Each process waits for a shared lock, and stops when
//! it gets it. This also stops processes that someone else restarted, and leaves none running if
//! the supervisor is killed. The processes share a second lock until they have exited.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio_util::sync::CancellationToken;

use crate::files::open_for_append;

/// The supervisor sets this for its children. Anyone else may run their commands without a supervisor.
pub const SUPERVISED_VARIABLE: &str = "SEALDEX_SUPERVISED";

const POLL_INTERVAL: Duration = Duration::from_millis(20);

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

/// Returns whether all processes that watch the lock at `path` have exited within `timeout`.
/// A process that is not scheduled between two exclusive holders of that lock keeps running.
pub async fn wait_for_processes(path: &Path, timeout: Duration) -> Result<bool> {
    acquire_lock(&open_process_lock(path)?, timeout).await
}

fn open_process_lock(supervisor_lock: &Path) -> Result<File> {
    open_for_append(&supervisor_lock.with_file_name("processes.lock"))
}

/// Cancels `shutdown` when the supervisor releases the lock at `path`, if one holds it now or has
/// started this process.
pub fn watch_supervisor(path: &Path, shutdown: CancellationToken) -> Result<()> {
    let file = open_for_append(path)?;
    if let Err(TryLockError::WouldBlock) = file.try_lock_shared() {
        let process_lock = open_process_lock(path)?;
        process_lock.lock_shared()?;
        // The kernel releases the lock when this process has exited.
        std::mem::forget(process_lock);
        std::thread::spawn(move || {
            if file.lock_shared().is_ok() {
                shutdown.cancel();
            }
        });
    } else if std::env::var_os(SUPERVISED_VARIABLE).is_some() {
        bail!("the `sealdex local` that started this process has exited");
    }
    Ok(())
}
