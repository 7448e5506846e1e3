//! Access to the storages and streams of an OLE compound file.

use std::io::{self, Cursor, Read};
use std::path::{Path, PathBuf};

use cfb::CompoundFile;

use super::error::{ExtractError, Result};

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

    /// Returns a compound file whose root is a copy of `storage`.
    pub(super) fn export_storage(&mut self, storage: &Path) -> Result<Vec<u8>> {
        let mut copy = CompoundFile::create(Cursor::new(Vec::new()))?;
        for entry in self.0.walk_storage(storage)?.skip(1).collect::<Vec<_>>() {
            let path = entry.path().strip_prefix(storage).map_err(io::Error::other)?;
            if entry.is_stream() {
                io::copy(&mut self.0.open_stream(entry.path())?, &mut copy.create_stream(path)?)?;
            } else {
                copy.create_storage(path)?;
            }
        }
        copy.flush()?;
        Ok(copy.into_inner().into_inner())
    }
}
