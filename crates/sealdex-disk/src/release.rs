//! Frees the blocks of deleted files in steps.
//!
//! A file system that discards gigabytes at once blocks every fsync on its disk meanwhile.
//! `journal/decisions/storage/stepwise-deletion.md` has the measurements.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

const STEP_BYTES: u64 = 8 << 20;
/// A smaller file is freed at once.
const MIN_QUEUED_BYTES: u64 = 256 << 10;
/// Each takes a descriptor. A further file is freed at once, which also bounds the space that waits.
const MAX_QUEUED_FILES: usize = 256;
/// The pause after a step, as a multiple of its duration.
const PAUSE_FACTOR: u32 = 10;
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// With less of the disk free, steps have no pause, so that deleted files do not make writes fail.
const MIN_FREE_DIVISOR: u64 = 10;
/// A file that is read for longer is freed at once, when its last reader closes it.
const READER_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// One thread frees the files of the whole process. Without it, they are freed at once.
static QUEUE: LazyLock<SyncSender<File>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(MAX_QUEUED_FILES);
    _ = std::thread::Builder::new().name("release".into()).spawn(|| free_files(receiver));
    sender
});

/// Removes the name `path`, and returns a handle for [`release_file`] if one can be opened.
pub fn unlink_file(path: &Path) -> io::Result<Option<File>> {
    let handle = File::options().write(true).open(path).ok();
    fs::remove_file(path).map(|()| handle)
}

/// Closes a writable `file` whose name was removed, and frees its blocks in the background.
pub fn release_file(file: File) {
    enqueue_file(&QUEUE, file);
}

fn enqueue_file(queue: &SyncSender<File>, file: File) {
    // An operator's hard link must keep its bytes.
    if file.metadata().is_ok_and(|file| file.nlink() == 0 && file.len() >= MIN_QUEUED_BYTES) {
        _ = queue.try_send(file);
    }
}

/// Keeps the blocks of `file` while it is open. Returns `false` if they are being freed.
pub fn retain_blocks(file: &File) -> bool {
    !matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
}

fn free_files(files: Receiver<File>) {
    for file in files {
        // Closing the file frees whatever remains.
        if let Err(error) = free_blocks(&file) {
            tracing::debug!(%error, "a deleted file is freed at once");
        }
    }
}

fn free_blocks(file: &File) -> io::Result<()> {
    let deadline = Instant::now() + READER_TIMEOUT;
    while let Err(error) = file.try_lock() {
        if !matches!(error, TryLockError::WouldBlock) || Instant::now() >= deadline {
            return Err(error.into());
        }
        sleep(POLL_INTERVAL);
    }
    for offset in (0..file.metadata()?.len()).step_by(STEP_BYTES as usize) {
        let start_time = Instant::now();
        punch_hole(file, offset)?;
        let pause = MAX_PAUSE.min(PAUSE_FACTOR * start_time.elapsed());
        let disk = rustix::fs::fstatvfs(file)?;
        if disk.f_bavail >= disk.f_blocks / MIN_FREE_DIVISOR {
            sleep(pause);
        }
    }
    Ok(())
}

/// A mapping on an overlay file system holds no lock. A hole fails its checksums, where a truncation
/// would raise `SIGBUS`.
#[cfg(target_os = "linux")]
fn punch_hole(file: &File, offset: u64) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, STEP_BYTES)?)
}

#[cfg(not(target_os = "linux"))]
fn punch_hole(_: &File, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const FILE_BYTES: usize = STEP_BYTES as usize + 1;

    /// Deletes the file at `path`, and returns once the queue is done with it.
    fn delete_file(path: &Path) {
        let (sender, receiver) = sync_channel(1);
        enqueue_file(&sender, unlink_file(path).unwrap().unwrap());
        drop(sender);
        free_files(receiver);
    }

    fn count_intact_bytes(file: File) -> usize {
        io::read_to_string(file).unwrap().bytes().filter(|&byte| byte == 1).count()
    }

    fn create_file(directory: &tempfile::TempDir) -> std::path::PathBuf {
        let path = directory.path().join("file");
        fs::write(&path, vec![1; FILE_BYTES]).unwrap();
        path
    }

    #[test]
    fn deleted_file_is_freed_before_it_is_closed() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_file(&directory);
        let observer = File::open(&path).unwrap();
        delete_file(&path);
        assert_eq!(count_intact_bytes(observer), 0);
    }

    #[test]
    fn file_that_is_being_read_keeps_its_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_file(&directory);
        let reader = File::open(&path).unwrap();
        assert!(retain_blocks(&reader));
        delete_file(&path);
        assert_eq!(count_intact_bytes(reader), FILE_BYTES);
    }

    #[test]
    fn hard_link_keeps_its_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link) = (create_file(&directory), directory.path().join("link"));
        fs::hard_link(&path, &link).unwrap();
        delete_file(&path);
        assert_eq!(count_intact_bytes(File::open(link).unwrap()), FILE_BYTES);
    }
}
