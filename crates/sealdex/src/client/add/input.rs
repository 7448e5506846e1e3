//! The files to add, and their sources.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Result;
use aws_lc_rs::digest::{self, SHA256};
use sealdex_api::get_source_directory;
use tokio::sync::OnceCell;
use walkdir::WalkDir;

use super::report::Report;

pub(super) struct InputFile {
    pub path: PathBuf,
    /// `HOST:/absolute/path`.
    pub source: String,
    /// The directory of the link's target, if `path` passes through a symbolic link.
    target_directory: Option<String>,
    pub length: u64,
    sha256: OnceCell<String>,
}

impl InputFile {
    /// Iterates over the directories whose rules and protected labels apply to the file.
    pub fn iter_directories(&self) -> impl Iterator<Item = &str> {
        [get_source_directory(&self.source)].into_iter().chain(self.target_directory.as_deref())
    }

    /// Reads the file at the first call only.
    pub async fn compute_sha256(&self) -> Result<String> {
        let path = self.path.clone();
        let compute = async || tokio::task::spawn_blocking(move || hash_file(&path)).await?;
        self.sha256.get_or_try_init(compute).await.cloned()
    }
}

fn hash_file(path: &Path) -> Result<String> {
    let mut file = std::fs::File::open(path)?;
    let mut hasher = digest::Context::new(&SHA256);
    let mut buffer = [0; 64 << 10];
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
    }
    Ok(hex::encode(hasher.finish()))
}

/// Returns `HOST:/absolute/path/`.
pub(in crate::client) fn build_directory_source(directory: &Path) -> Result<String> {
    Ok(format_source(&Path::new(".").join(directory).canonicalize()?))
}

fn format_source(absolute_directory: &Path) -> String {
    let system = rustix::system::uname();
    format!("{}:{}", system.nodename().to_string_lossy(), absolute_directory.join("").display())
}

/// A directory on the command line.
pub(super) struct InputDirectory {
    pub path: PathBuf,
    /// The prefix of the sources of its files.
    pub source: String,
}

#[derive(Default)]
pub(super) struct Input {
    pub files: Vec<InputFile>,
    pub directories: Vec<InputDirectory>,
}

impl Input {
    pub fn list_paths(roots: &[PathBuf], report: &mut Report) -> Self {
        let mut input = Self::default();
        for root in roots {
            if let Err(error) = input.list_root(root, report) {
                report.record_failure(root, &error);
            }
        }
        // Two concurrent uploads of one ID would conflict.
        input.files.sort_by(|left, right| left.path.as_os_str().cmp(right.path.as_os_str()));
        input.files.dedup_by(|left, right| left.path.as_os_str() == right.path.as_os_str());
        report.progress.set_length(input.files.iter().map(|file| file.length).sum());
        input
    }

    fn list_root(&mut self, root: &Path, report: &mut Report) -> Result<()> {
        let directory = if root.is_dir() { root } else { root.parent().unwrap_or(root) };
        let source = build_directory_source(directory)?;
        for entry in WalkDir::new(root).follow_links(true) {
            match entry.and_then(|entry| Ok((entry.metadata()?, entry.into_path()))) {
                Ok((metadata, _)) if metadata.is_dir() => {}
                Ok((metadata, path)) if metadata.is_file() => {
                    let source = format!("{source}{}", path.strip_prefix(directory)?.display());
                    let target = path
                        .canonicalize()
                        .ok()
                        .and_then(|target| Some(format_source(target.parent()?)));
                    self.files.push(InputFile {
                        target_directory: target
                            .filter(|target| target != get_source_directory(&source)),
                        path,
                        source,
                        length: metadata.len(),
                        sha256: OnceCell::new(),
                    });
                }
                Ok((_, path)) => report.record_failure(&path, &"not a regular file"),
                Err(error) => {
                    let reason = error.io_error().map_or(error.to_string(), ToString::to_string);
                    report.record_failure(error.path().unwrap_or(root), &reason);
                }
            }
        }
        if directory == root {
            self.directories.push(InputDirectory { path: root.to_owned(), source });
        }
        Ok(())
    }
}
