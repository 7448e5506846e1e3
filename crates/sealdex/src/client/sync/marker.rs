//! The file `.sealdex-drive`, which gives a directory the same sources on every host and mount.

use std::fs::Permissions;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const MARKER_NAME: &str = ".sealdex-drive";
const TEMPORARY_PREFIX: &str = ".sealdex-drive.tmp";
const MARKER_FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct Marker {
    format: u32,
    #[serde(default)]
    pub drive: String,
    /// Each synchronization raises it, so that a snapshot of the drive is not taken for the drive.
    #[serde(default)]
    pub version: u64,
}

/// The marker of the drive `name` in a directory that has another source in an enclosing drive.
pub(super) struct DisplacedMarker {
    pub directory: PathBuf,
    pub source: String,
    pub name: String,
    /// Whether the directory of `name` still has this marker too.
    pub is_copy: bool,
}

/// Whether `file_name` is that of a marker, or of one that is being written.
pub(super) fn is_marker_name(file_name: &str) -> bool {
    file_name == MARKER_NAME || file_name.starts_with(TEMPORARY_PREFIX)
}

/// Whether `name` has the form `HOST:/path/`.
pub(super) fn is_drive_name(name: &str) -> bool {
    name.split_once(":/").is_some_and(|(host, _)| !host.contains('/')) && name.ends_with('/')
}

pub(super) fn read_marker(directory: &Path) -> Result<Option<Marker>> {
    let path = directory.join(MARKER_NAME);
    let bytes = match std::fs::read(&path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(None);
        }
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let describe_damage =
        || format!("{} is damaged; replace it with `sealdex drive attach`", path.display());
    let marker: Marker = serde_json::from_slice(&bytes).with_context(describe_damage)?;
    let format = marker.format;
    ensure!(
        format == MARKER_FORMAT,
        "{} has marker format {format}, but this release reads format {MARKER_FORMAT}",
        path.display()
    );
    ensure!(is_drive_name(&marker.drive), describe_damage());
    Ok(Some(marker))
}

pub(super) fn has_marker(directory: &Path, drive_name: &str) -> bool {
    read_marker(directory)
        .is_ok_and(|marker| marker.is_some_and(|marker| marker.drive == drive_name))
}

pub(super) fn is_writable(directory: &Path) -> bool {
    rustix::fs::access(directory, rustix::fs::Access::WRITE_OK).is_ok()
}

/// Writes the marker atomically. Returns false if `directory` is read-only for this user.
pub(super) fn write_marker(directory: &Path, drive_name: &str, version: u64) -> Result<bool> {
    let marker = Marker { format: MARKER_FORMAT, drive: drive_name.to_owned(), version };
    let write_file = || {
        let mut file = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .permissions(Permissions::from_mode(0o644))
            .tempfile_in(directory)?;
        writeln!(file, "{}", serde_json::to_string(&marker)?)?;
        file.as_file().sync_all()?;
        file.persist(directory.join(MARKER_NAME))?;
        std::io::Result::Ok(())
    };
    match write_file() {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
            ) =>
        {
            Ok(false)
        }
        result => result
            .map(|()| true)
            .with_context(|| format!("cannot write {MARKER_NAME} in {}", directory.display())),
    }
}
