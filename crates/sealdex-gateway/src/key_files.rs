//! Notices when a file that the gateway's master keys came from has changed.

use std::path::PathBuf;

/// The files of the master keys, with the hashes of their contents at one moment.
#[derive(Clone, Default)]
pub struct KeyFiles(Vec<(PathBuf, Option<blake3::Hash>)>);

impl KeyFiles {
    /// Records the present contents of `paths`, which need not exist. Call it before reading the keys.
    pub fn record_files(paths: impl IntoIterator<Item = PathBuf>) -> Self {
        let hash_file = |path| std::fs::read(path).ok().map(|bytes| blake3::hash(&bytes));
        Self(paths.into_iter().map(|path| (path.clone(), hash_file(path))).collect())
    }

    /// Returns a file that was changed, created or deleted since [`Self::record_files`].
    pub(crate) fn find_changed_file(&self) -> Option<&PathBuf> {
        let current = Self::record_files(self.0.iter().map(|(path, _)| path.clone()));
        self.0.iter().find(|file| !current.0.contains(file)).map(|(path, _)| path)
    }
}
