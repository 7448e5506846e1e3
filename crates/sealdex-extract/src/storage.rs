//! Access to the storages and streams of an OLE compound file.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use cfb::{CompoundFile, Version};

use super::error::{ExtractError, Result};

/// The contents of streams, by their relative paths.
pub(super) type Streams = BTreeMap<PathBuf, Vec<u8>>;

pub(super) struct Storages<'a>(CompoundFile<Cursor<&'a [u8]>>);

impl<'a> Storages<'a> {
    pub(super) fn open(bytes: &'a [u8]) -> Result<Self> {
        let file = CompoundFile::open(Cursor::new(bytes));
        file.map(Self).map_err(|error| ExtractError::damaged("Office or Outlook file", error))
    }

    pub(super) fn has_entry(&self, storage: &Path, name: &str) -> bool {
        self.0.exists(storage.join(name))
    }

    /// Returns `None` if `storage` has no stream of that `name`.
    pub(super) fn read_stream(&mut self, storage: &Path, name: &str) -> Result<Option<Vec<u8>>> {
        let path = storage.join(name);
        if !self.0.is_stream(&path) {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        self.0.open_stream(path)?.read_to_end(&mut bytes)?;
        Ok(Some(bytes))
    }

    /// Returns the storages in `parent` whose names begin with `prefix`.
    pub(super) fn list_storages(&self, parent: &Path, prefix: &str) -> Vec<PathBuf> {
        (self.0.read_storage(parent).into_iter().flatten())
            .filter(|entry| entry.is_storage() && entry.name().starts_with(prefix))
            .map(|entry| entry.path().to_owned())
            .collect()
    }

    /// Returns the streams at any depth of `storage`, by their paths from its ancestor `base`.
    pub(super) fn read_tree(&mut self, storage: &Path, base: &Path) -> Result<Streams> {
        let mut streams = Streams::new();
        for entry in Vec::from_iter(self.0.walk_storage(storage)?.filter(cfb::Entry::is_stream)) {
            let path = entry.path().strip_prefix(base).map_err(io::Error::other)?;
            self.0
                .open_stream(entry.path())?
                .read_to_end(streams.entry(path.into()).or_default())?;
        }
        Ok(streams)
    }

    /// Returns a compound file whose root is a copy of `storage`.
    pub(super) fn export_storage(&mut self, storage: &Path) -> Result<Vec<u8>> {
        build_compound_file(&self.read_tree(storage, storage)?)
    }
}

/// Equal `streams` give equal bytes.
pub(super) fn build_compound_file(streams: &Streams) -> Result<Vec<u8>> {
    let mut file = CompoundFile::create_with_version(Version::V3, Cursor::new(Vec::new()))?;
    for (path, bytes) in streams {
        path.parent().map(|storage| file.create_storage_all(storage)).transpose()?;
        let mut stream = file.create_stream(path)?;
        stream.write_all(bytes)?;
        stream.flush()?;
    }
    for storage in Vec::from_iter(file.walk().filter(|entry| !entry.is_stream())) {
        file.set_created_time(storage.path(), UNIX_EPOCH)?;
        file.set_modified_time(storage.path(), UNIX_EPOCH)?;
    }
    file.flush()?;
    Ok(file.into_inner().into_inner())
}
