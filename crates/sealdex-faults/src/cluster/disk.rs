//! The data directory of one process, and the ways to damage it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::command::run_command;

const FILLER_FILE: &str = "filler";

/// A data directory, optionally on its own tmpfs.
pub struct Disk {
    directory: PathBuf,
    is_tmpfs: bool,
}

impl Disk {
    pub(super) fn create(directory: PathBuf) -> Result<Self> {
        fs::create_dir_all(&directory)?;
        Ok(Self { directory, is_tmpfs: false })
    }

    pub(super) fn mount_tmpfs(&mut self, size_gib: u32) -> Result<()> {
        run_command(
            Command::new("mount")
                .args(["-t", "tmpfs", "-o", &format!("size={size_gib}g"), "tmpfs"])
                .arg(&self.directory),
        )?;
        self.is_tmpfs = true;
        Ok(())
    }

    /// Returns the directory's path.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Whether [`Self::fill_free_space`] is possible.
    pub fn is_tmpfs(&self) -> bool {
        self.is_tmpfs
    }

    /// Deletes everything in the directory.
    pub fn erase_files(&self) -> Result<()> {
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
        }
        Ok(())
    }

    /// Copies the directory for [`Self::restore_copy`]. The process must be paused or dead.
    pub fn save_copy(&self) -> Result<()> {
        copy_directory(&self.directory, &self.directory.with_extension("old"))
    }

    /// Replaces the directory's contents with the saved copy.
    pub fn restore_copy(&self) -> Result<()> {
        let copy = self.directory.with_extension("old");
        self.erase_files()?;
        copy_directory(&copy, &self.directory)?;
        Ok(fs::remove_dir_all(copy)?)
    }

    /// Like [`Self::restore_copy`], but the directory's present contents become the saved copy.
    pub fn swap_with_copy(&self) -> Result<()> {
        let [latest, copy] = ["latest", "old"].map(|name| self.directory.with_extension(name));
        copy_directory(&self.directory, &latest)?;
        self.restore_copy()?;
        Ok(fs::rename(latest, copy)?)
    }

    /// Flips up to `count` random bytes. They are all in one subdirectory, because a server that
    /// finds a damaged identity file reads no further.
    pub fn flip_bytes(&self, count: usize, generator: &mut impl Rng) -> Result<()> {
        let mut files = list_files(&self.directory);
        files.retain(|(_, length)| *length > 0);
        let subdirectories =
            files.chunk_by(|(first, _), (second, _)| first.parent() == second.parent());
        let files = subdirectories.choose(generator).unwrap_or_default();
        for _ in 0..count {
            let Some((path, length)) = files.choose(generator) else { break };
            match flip_byte(path, generator.random_range(0..*length)) {
                // The running process has removed or truncated the file.
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Writes a file until the tmpfs is full.
    pub fn fill_free_space(&self) -> Result<()> {
        ensure!(self.is_tmpfs, "{} is not on its own tmpfs", self.directory.display());
        match io::copy(&mut io::repeat(1), &mut File::create(self.directory.join(FILLER_FILE))?) {
            Err(error) if error.kind() != ErrorKind::StorageFull => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Reverts [`Self::fill_free_space`].
    pub fn release_free_space(&self) -> Result<()> {
        Ok(fs::remove_file(self.directory.join(FILLER_FILE))?)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if self.is_tmpfs
            && let Err(error) =
                run_command(Command::new("umount").arg("--lazy").arg(&self.directory))
        {
            eprintln!("{error:#}");
        }
    }
}

/// Returns the path and length of each file under `directory`, except files that are removed meanwhile.
pub fn list_files(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.filter_map(|entry| Some((entry.path().into(), entry.metadata().ok()?.len()))).collect()
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    run_command(Command::new("cp").arg("-a").arg(source.join(".")).arg(destination)).map(drop)
}

fn flip_byte(path: &Path, offset: u64) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[!byte[0]], offset)
}
