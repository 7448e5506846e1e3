//! Tells whether the path of an entry exists. An entry has only the digests of its path's names.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use sealdex_api::{PathDigest, digest_path, hash_text};

use super::local_file::build_file_state;
use super::registry::Registry;

const MAX_CACHED_DIRECTORIES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum PathKind {
    /// Anything but a directory.
    File,
    Directory,
    Missing,
    /// It is on another host, on a drive that is not mounted, or unreadable.
    Unknown,
}

struct Root {
    path_digest: PathDigest,
    directory: Option<PathBuf>,
    is_synchronized: bool,
}

#[derive(Default)]
pub(super) struct Prober {
    /// Longest first.
    roots: Vec<Root>,
    listings: HashMap<PathBuf, Result<HashMap<u64, OsString>, PathKind>>,
}

impl Prober {
    pub fn new(registry: &Registry) -> Self {
        let mut roots = Vec::from_iter(registry.iter_drives().map(|drive| {
            let mut enclosing = Vec::from_iter(registry.iter_enclosing_drives(&drive.name));
            let relocated = enclosing.iter().position(|outer| registry.is_relocated(outer));
            enclosing.truncate(relocated.map_or(usize::MAX, |index| index + 1));
            enclosing.reverse();
            let directory = enclosing.iter().find_map(|outer| {
                // Without a marker, only its files show that it is mounted.
                let root = registry.find_root(outer).filter(|root| !is_empty_directory(root))?;
                Some(root.join(&drive.name[outer.name.len()..]))
            });
            let is_synchronized = enclosing.iter().any(|outer| outer.sync_count > 0);
            Root { path_digest: digest_path(&drive.name), directory, is_synchronized }
        }));
        let path_digest = digest_path(&registry.format_host_source("/".as_ref()));
        roots.push(Root { path_digest, directory: Some("/".into()), is_synchronized: false });
        roots.sort_by_key(|root| std::cmp::Reverse(root.path_digest.len()));
        Self { roots, listings: HashMap::new() }
    }

    fn find_root(&self, path_digest: &[u64]) -> Option<&Root> {
        self.roots.iter().find(|root| path_digest.starts_with(&root.path_digest))
    }

    /// Whether `path_digest` is in a drive for which `add --sync` has run.
    pub fn is_synchronized(&self, path_digest: &[u64]) -> bool {
        self.find_root(path_digest).is_some_and(|root| root.is_synchronized)
    }

    /// Returns the digest of the birth time of the file `path_digest`.
    pub fn probe_birth_time(&mut self, path_digest: &[u64]) -> Option<u64> {
        let metadata = self.find_path(path_digest).ok()?.metadata().ok()?;
        Some(build_file_state(&metadata, 0).birth_time)
    }

    /// Returns when the directory `path_digest`, or a link at that path, was created, in Unix nanoseconds.
    pub fn probe_creation_time(&mut self, path_digest: &[u64]) -> Option<u64> {
        let path = self.find_path(path_digest).ok()?;
        let [target, link] = [path.metadata(), path.symlink_metadata()]
            .map(|metadata| metadata.ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok());
        target?.min(link?).as_nanos().try_into().ok()
    }

    /// Returns what identifies the directory `path_digest` under any name on its volume.
    pub fn probe_identity(&mut self, path_digest: &[u64]) -> Option<u64> {
        let metadata = self.find_path(path_digest).ok()?.metadata().ok()?;
        let birth_time = build_file_state(&metadata, 0).birth_time;
        // Many directories share a birth time, and an inode is reused.
        (birth_time != 0).then(|| hash_text(&format!("{birth_time} {}", metadata.ino())))
    }

    /// Returns a time of the file system at which the missing `path_digest` had left, in Unix nanoseconds.
    pub fn probe_removal_time(&mut self, path_digest: &[u64]) -> Option<u64> {
        let mut ancestors = (0..path_digest.len()).rev().map(|length| &path_digest[..length]);
        let parent = ancestors.find(|path| self.probe_path(path) == PathKind::Directory)?;
        let metadata = self.find_path(parent).ok()?.metadata().ok()?;
        metadata
            .ctime()
            .checked_mul(1_000_000_000)?
            .checked_add(metadata.ctime_nsec())?
            .try_into()
            .ok()
    }

    /// Whether the directory `path_digest` is gone, or has left a link to its new path.
    pub fn is_directory_missing(&mut self, path_digest: &[u64]) -> bool {
        let is_drive =
            self.find_root(path_digest).is_some_and(|own| own.path_digest == path_digest);
        match self.probe_path(path_digest) {
            PathKind::Missing | PathKind::File => true,
            PathKind::Directory => {
                !is_drive && self.find_path(path_digest).is_ok_and(|path| path.is_symlink())
            }
            PathKind::Unknown => false,
        }
    }

    pub fn find_path(&mut self, path_digest: &[u64]) -> Result<PathBuf, PathKind> {
        let Some(Root { path_digest: root, directory: Some(directory), .. }) =
            self.find_root(path_digest)
        else {
            return Err(PathKind::Unknown);
        };
        let (directory, depth) = (directory.clone(), root.len());
        self.find_path_under(&directory, &path_digest[depth..])
    }

    /// Returns the path under `directory` whose names have `name_digests`.
    pub fn find_path_under(
        &mut self,
        directory: &Path,
        name_digests: &[u64],
    ) -> Result<PathBuf, PathKind> {
        // With a last `/`, a link would count as its target.
        let mut path = directory.components().as_path().to_owned();
        if self.listings.len() >= MAX_CACHED_DIRECTORIES {
            self.listings.clear();
        }
        for name_digest in name_digests {
            match self.listings.entry(path.clone()).or_insert_with_key(|path| list_names(path)) {
                Ok(names) => match names.get(name_digest) {
                    Some(name) => path.push(name),
                    None => return Err(PathKind::Missing),
                },
                Err(kind) => return Err(*kind),
            }
        }
        Ok(path)
    }

    pub fn probe_path(&mut self, path_digest: &[u64]) -> PathKind {
        let path = match self.find_path(path_digest) {
            Ok(path) => path,
            Err(kind) => return kind,
        };
        match path.symlink_metadata() {
            Ok(_) if path.is_dir() => PathKind::Directory,
            Ok(_) => PathKind::File,
            Err(error) if error.kind() == ErrorKind::NotFound => PathKind::Missing,
            Err(_) => PathKind::Unknown,
        }
    }
}

fn is_empty_directory(directory: &Path) -> bool {
    std::fs::read_dir(directory).is_ok_and(|mut children| children.next().is_none())
}

/// Returns the names in `directory` by their digests, or else the kind of every path under it.
fn list_names(directory: &Path) -> Result<HashMap<u64, OsString>, PathKind> {
    let names = std::fs::read_dir(directory).and_then(|children| {
        let names = children.map(|child| Ok(child?.file_name()));
        names.map(|name| name.map(|name| (hash_text(&name.to_string_lossy()), name))).collect()
    });
    names.map_err(|error| match error.kind() {
        ErrorKind::NotADirectory => PathKind::Missing,
        // A link without its target may lead to a volume that is not mounted.
        ErrorKind::NotFound if !directory.is_symlink() => PathKind::Missing,
        _ => PathKind::Unknown,
    })
}
