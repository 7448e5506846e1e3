//! Versioned configuration files that only their owner can read.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use sealdex_disk::{IfExists, commit_file};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

const FORMAT_VERSION: u32 = 1;
/// Some editors write this at the start of a text file.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

#[derive(Serialize)]
struct VersionedFile<'a, T> {
    version: u32,
    #[serde(flatten)]
    content: &'a T,
}

#[derive(Deserialize)]
struct FileHeader {
    version: u32,
}

/// Reads a file that [`write_json_file`] wrote.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let parse_file = || {
        let text = Zeroizing::new(fs::read_to_string(path)?);
        let text = text.trim_start_matches(BYTE_ORDER_MARK);
        let FileHeader { version } = serde_json::from_str(text)?;
        ensure!(version == FORMAT_VERSION, "its version is {version}, expected {FORMAT_VERSION}");
        Ok(serde_json::from_str(text)?)
    };
    parse_file().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_text_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Writes the fields of `content` and a `version` field with [`write_private_file`].
pub fn write_json_file(path: &Path, content: &impl Serialize) -> Result<()> {
    write_private_file(path, &encode_json_file(content)?)
}

/// Like [`write_json_file`], but fails if `path` exists.
pub fn create_json_file(path: &Path, content: &impl Serialize) -> Result<()> {
    persist_file(path, &encode_json_file(content)?, IfExists::Fail)
}

fn encode_json_file(content: &impl Serialize) -> Result<Zeroizing<Vec<u8>>> {
    let file = VersionedFile { version: FORMAT_VERSION, content };
    let mut bytes = Zeroizing::new(serde_json::to_vec_pretty(&file)?);
    bytes.push(b'\n');
    Ok(bytes)
}

/// Replaces `path` atomically and durably with a file of mode 0600.
pub fn write_private_file(path: &Path, bytes: &[u8]) -> Result<()> {
    persist_file(path, bytes, IfExists::Replace)
}

fn persist_file(path: &Path, bytes: &[u8], if_exists: IfExists) -> Result<()> {
    let write_file = || {
        let mut file = NamedTempFile::new_in(path.with_file_name("."))?;
        file.write_all(bytes)?;
        commit_file(file, path, if_exists)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Creates `directory` and its missing parents with mode 0700.
pub fn create_private_directory(directory: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    result.with_context(|| format!("cannot create the directory {}", directory.display()))
}

/// Opens or creates a log file or a lock file.
pub fn open_for_append(path: &Path) -> Result<File> {
    let result = File::options().create(true).append(true).mode(0o600).open(path);
    result.with_context(|| format!("cannot open {}", path.display()))
}

/// Removes `path`, which may be absent.
pub fn remove_file_if_present(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}
