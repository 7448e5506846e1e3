//! Sources, `HOST:/absolute/path`, and the spellings that symbolic links give to one path.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Result;
use sealdex_api::hash_text;

use crate::client::download::MAX_LINK_DEPTH;

/// Returns `HOST:/absolute/path/`.
pub(in crate::client) fn build_directory_source(directory: &Path) -> Result<String> {
    Ok(format_directory_source(&Path::new(".").join(directory).canonicalize()?))
}

pub(super) fn format_directory_source(absolute_directory: &Path) -> String {
    let system = rustix::system::uname();
    format!("{}:{}", system.nodename().to_string_lossy(), absolute_directory.join("").display())
}

/// Returns false if `path` may be a file: it can be unreadable, or a link to a missing volume.
pub(super) fn is_file_missing(path: &Path) -> bool {
    match path.symlink_metadata() {
        Ok(_) => path.is_dir(),
        Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory),
    }
}

/// Returns `None` for another host, and for a path that was not UTF-8.
pub(super) fn find_local_path(source: &str) -> Option<PathBuf> {
    let path = source.strip_prefix(&format_directory_source(Path::new("/")))?;
    (!path.contains(char::REPLACEMENT_CHARACTER)).then(|| Path::new("/").join(path))
}

pub(super) fn is_source_missing(source: &str) -> bool {
    find_local_path(source).is_some_and(|path| is_file_missing(&path))
}

/// Resolves the symbolic links of a path one at a time, because a rule or a document can have any
/// intermediate spelling.
pub(super) struct PathResolver {
    working_directory: PathBuf,
    spellings: HashMap<PathBuf, Vec<PathBuf>>,
    volume_hashes: HashMap<PathBuf, u32>,
}

impl PathResolver {
    pub fn new() -> Self {
        let physical = std::env::current_dir().unwrap_or_default();
        // A shell keeps the links that led to the working directory in PWD.
        let logical = std::env::var_os("PWD").map(PathBuf::from).filter(|path| {
            path.is_absolute() && path.canonicalize().is_ok_and(|target| target == physical)
        });
        let working_directory = logical.unwrap_or(physical);
        Self { working_directory, spellings: HashMap::new(), volume_hashes: HashMap::new() }
    }

    /// Identifies the file system of the canonical `directory` by the path and the birth time of its
    /// mount point, because a device number can change at each mount. The result is at least 2.
    pub fn get_volume_hash(&mut self, directory: &Path) -> u32 {
        if let Some(&hash) = self.volume_hashes.get(directory) {
            return hash;
        }
        let get_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
        let hash = match directory.parent() {
            Some(parent) if get_device(parent) == get_device(directory) => {
                self.get_volume_hash(parent)
            }
            _ => {
                let birth_time = directory.metadata().and_then(|metadata| metadata.created()).ok();
                let age = birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
                let nanoseconds = age.unwrap_or_default().as_nanos();
                (hash_text(&format!("{nanoseconds} {}", directory.display())) as u32).max(2)
            }
        };
        self.volume_hashes.insert(directory.to_owned(), hash);
        hash
    }

    /// Returns the absolute spellings of `path`. The last one is canonical.
    pub fn list_spellings(&mut self, path: &Path) -> Vec<PathBuf> {
        self.resolve_path(&PathBuf::from_iter(self.working_directory.join(path).components()), 0)
    }

    fn resolve_path(&mut self, path: &Path, link_depth: usize) -> Vec<PathBuf> {
        if let Some(spellings) = self.spellings.get(path) {
            return spellings.clone();
        }
        let Some(parent) = path.parent() else { return vec![path.to_owned()] };
        let mut spellings = self.resolve_path(parent, link_depth);
        if let Some(name) = path.file_name() {
            let canonical_parent = spellings.last().cloned().unwrap_or_default();
            spellings.iter_mut().for_each(|spelling| spelling.push(name));
            if let Some(target) = path.read_link().ok().filter(|_| link_depth < MAX_LINK_DEPTH) {
                spellings.extend(self.resolve_path(&canonical_parent.join(target), link_depth + 1));
            }
        } else {
            // `..` after a link is the parent of the link's target.
            let canonical = path.canonicalize().ok();
            spellings.iter_mut().for_each(|spelling| _ = spelling.pop());
            spellings.retain(|spelling| spelling.canonicalize().ok() == canonical);
        }
        self.spellings.insert(path.to_owned(), spellings.clone());
        spellings
    }
}
