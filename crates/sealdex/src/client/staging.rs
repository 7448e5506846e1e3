//! Keeps decrypted output from outliving a command that is killed before it has finished.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::fs::{AtFlags, CWD, linkat};
use sealdex_disk::{sync_parent, sync_path};
use tempfile::TempDir;

/// `read` returns when the pipe closes, which the kernel does however its writer ends.
const CLEANUP_SCRIPT: &str = r#"read -r line; exec rm -rf -- "$0""#;

/// A private directory for output that needs a name before it is complete. A child process removes
/// it when this process ends, even by SIGKILL.
pub(super) struct StagingDirectory {
    directory: TempDir,
    cleanup_process: Option<Child>,
}

impl StagingDirectory {
    /// Its name is visible, because a power loss leaves it.
    pub fn create(parent: &Path) -> io::Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("sealdex-incomplete-")
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        let mut command = Command::new("/bin/sh");
        command.args(["-c", CLEANUP_SCRIPT]).arg(directory.path()).env_clear().process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        // A container image may have no shell, and its end would kill the child anyway.
        Ok(Self { directory, cleanup_process: command.spawn().ok() })
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        self.cleanup_process.iter_mut().for_each(|process| _ = process.wait());
    }
}

/// Durably replaces `target` with the nameless `file`, which is on the same file system.
pub(super) fn publish_file(mut file: File, target: &Path) -> io::Result<()> {
    file.sync_all()?;
    let staging = StagingDirectory::create(&target.with_file_name("."))?;
    let staged_path = staging.get_path().join("output");
    let descriptor_path = format!("/proc/self/fd/{}", file.as_raw_fd());
    // Only a file of `O_TMPFILE` can get a name, and NFS lacks that flag.
    if linkat(CWD, descriptor_path, CWD, &staged_path, AtFlags::SYMLINK_FOLLOW).is_err() {
        file.rewind()?;
        let mut copy =
            File::options().write(true).create_new(true).mode(0o600).open(&staged_path)?;
        io::copy(&mut file, &mut copy)?;
    } else {
        file.set_permissions(fs::Permissions::from_mode(0o600))?;
    }
    sync_path(&staged_path)?;
    fs::rename(staged_path, target)?;
    sync_parent(target)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn unlinked_file_is_copied_to_its_target() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = tempfile::NamedTempFile::new_in(&directory).unwrap().into_file();
        file.write_all(b"content").unwrap();
        let target = directory.path().join("target");
        publish_file(file, &target).unwrap();
        assert_eq!(fs::read(&target).unwrap(), b"content");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}
