//! Atomic and durable replacement of files: after a crash, a path has its old content or its whole new one.
//! Also writes and deletes large files without stalling their disk.

mod release;
mod temporary_file;

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

pub use release::{release_file, retain_blocks, unlink_file};
use tempfile::{Builder, NamedTempFile};
pub use temporary_file::TemporaryFile;

/// What [`commit_file`] does if its path exists.
#[derive(Clone, Copy)]
pub enum IfExists {
    Replace,
    Fail,
}

/// Syncs `file`, renames it to `path` in the same directory, and syncs that directory. A failure
/// removes the temporary file.
pub fn commit_file(file: NamedTempFile, path: &Path, if_exists: IfExists) -> io::Result<()> {
    file.as_file().sync_all()?;
    match if_exists {
        IfExists::Replace => file.persist(path)?,
        IfExists::Fail => file.persist_noclobber(path)?,
    };
    sync_parent(path)
}

/// Replaces the file at `path`, which has one writer, with the concatenation of `parts`. The
/// temporary file is always `PATH.new`, so that crashes leave at most one.
pub fn replace_file(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    let name = path.file_name().ok_or(io::ErrorKind::InvalidInput)?;
    let mut builder = Builder::new();
    builder.prefix(name).suffix(".new").rand_bytes(0);
    let mut file = builder.make_in(path.with_file_name("."), |path| File::create(path))?;
    // A write through `NamedTempFile` would hide the error's number.
    parts.iter().try_for_each(|part| file.as_file_mut().write_all(part))?;
    commit_file(file, path, IfExists::Replace)
}

/// Makes the content of a file, or the entries of a directory, durable.
pub fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    sync_path(&path.with_file_name("."))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn no_temporary_file_remains_after_a_crash_or_a_failure() {
        let directory = tempfile::tempdir().unwrap();
        let [path, occupied] = ["state", "occupied"].map(|name| directory.path().join(name));
        fs::write(path.with_extension("new"), "what a crash left").unwrap();
        replace_file(&path, &[b"a", b"b"]).unwrap();
        let file = NamedTempFile::new_in(&directory).unwrap();
        let error = commit_file(file, &path, IfExists::Fail).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
        fs::create_dir(&occupied).unwrap();
        assert!(replace_file(&occupied, &[b"c"]).unwrap_err().raw_os_error().is_some());
        assert_eq!(fs::read(path).unwrap(), b"ab");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
    }
}
