//! The files to add, and their sources.

use std::collections::HashSet;
use std::fs::Metadata;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::digest::{self, SHA256};
use futures::StreamExt;
use sealdex_api::{get_source_directory, hash_text, iter_source_directories};
use sealdex_protocol::limits::MAX_CONTENT_BYTES;
use walkdir::WalkDir;

use super::added_files::hash_source;
use super::report::Report;
use super::sources::{PathResolver, build_directory_source, format_directory_source};

const MAX_CONCURRENT_READS: usize = 32;

#[derive(Default)]
pub(super) struct InputFile {
    pub path: PathBuf,
    pub id: String,
    /// `HOST:/absolute/path`, with the links below the given directory unresolved.
    pub source: String,
    /// The other sources of the same directory entry.
    aliases: Vec<String>,
    /// The directories of the link's target, if the file itself is a symbolic link.
    target_directories: Vec<String>,
    /// Changes if the file is written or renamed.
    pub change_stamp: (u64, u64, i64, i64),
    /// A hash of the modification time, which a move keeps, also between file systems.
    pub time_hash: u32,
    /// A hash of the host, the inode number and the birth time, which a rename and an edit in place
    /// keep. `None` without a birth time, because inode numbers are reused.
    pub inode_hash: Option<u64>,
    /// See [`PathResolver::get_volume_hash`].
    pub volume_hash: u32,
    pub length: u64,
    /// Every check applies to these bytes, and an upload of any others fails.
    pub sha256: String,
}

impl InputFile {
    pub fn iter_sources(&self) -> impl Iterator<Item = &str> + Clone {
        [&self.source].into_iter().chain(&self.aliases).map(String::as_str)
    }

    pub fn has_source(&self, source: &str) -> bool {
        self.iter_sources().any(|own| own == source)
    }

    pub fn has_source_hash(&self, source_hash: u32) -> bool {
        self.iter_sources().any(|own| hash_source(own) == source_hash)
    }

    /// Iterates over the directories whose rules and protected labels apply to the file.
    pub fn iter_directories(&self) -> impl Iterator<Item = &str> {
        let targets = self.target_directories.iter().map(String::as_str);
        self.iter_sources().map(get_source_directory).chain(targets)
    }

    /// Returns the SHA-256, unless the file is empty: equal empty files are not related.
    pub fn get_content_identity(&self) -> Option<&str> {
        (self.length > 0).then_some(&self.sha256)
    }

    /// Sets `sha256`, and `length` to that of the same read.
    fn hash_content(&mut self) -> Result<()> {
        ensure!(
            self.length <= MAX_CONTENT_BYTES,
            "the file exceeds the limit of {MAX_CONTENT_BYTES} bytes"
        );
        (self.sha256, self.length) = hash_file(&self.path)?;
        Ok(())
    }
}

/// Returns the SHA-256 and the length of the file at `path`.
pub(super) fn hash_file(path: &Path) -> Result<(String, u64)> {
    let mut file = std::fs::File::open(path)?;
    let mut hasher = digest::Context::new(&SHA256);
    let (mut buffer, mut byte_count) = ([0; 64 << 10], 0);
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
        byte_count += length as u64;
    }
    Ok((hex::encode(hasher.finish()), byte_count))
}

/// A directory on the command line.
pub(super) struct InputDirectory {
    pub path: PathBuf,
    /// The prefix of the sources of its files.
    pub source: String,
}

/// One spelling of a given directory, or of a directory that a link under it leads to.
pub(super) struct ScannedDirectory {
    pub path: PathBuf,
    /// The prefix of the sources with this spelling.
    pub source: String,
    /// The prefix of [`InputFile::source`] for the same files.
    pub input_source: String,
    /// The [`InputDirectory::source`] through which it was reached.
    pub root_source: String,
}

#[derive(Default)]
pub(super) struct Input {
    pub files: Vec<InputFile>,
    pub directories: Vec<InputDirectory>,
    pub scanned_directories: Vec<ScannedDirectory>,
    /// Every spelling of the sources of `directories`.
    pub given_sources: HashSet<String>,
    /// The paths that could not be listed.
    pub errors: Vec<(PathBuf, anyhow::Error)>,
}

impl Input {
    /// Lists the files, without reading them.
    pub fn list_paths(roots: &[PathBuf]) -> Self {
        let mut input = Self::default();
        let mut resolver = PathResolver::new();
        for root in roots {
            if let Err(error) = input.list_root(root, &mut resolver) {
                input.errors.push((root.clone(), error));
            }
        }
        // Two concurrent uploads of one ID would conflict.
        input.files.sort_by(|left, right| left.path.as_os_str().cmp(right.path.as_os_str()));
        input.files.dedup_by(|left, right| left.path.as_os_str() == right.path.as_os_str());
        input
    }

    fn list_root(&mut self, root: &Path, resolver: &mut PathResolver) -> Result<()> {
        let directory = if root.is_dir() { root } else { root.parent().unwrap_or(root) };
        let root_source = build_directory_source(directory)?;
        // Two such directories could have one source, and each would delete the other's documents.
        ensure!(
            Path::new(".").join(directory).canonicalize()?.to_str().is_some(),
            "the directory's absolute path is not valid UTF-8: rename it, or mount it with its encoding"
        );
        let format_source = |path: &Path| {
            Ok::<_, anyhow::Error>(format!(
                "{root_source}{}",
                path.strip_prefix(directory)?.display()
            ))
        };
        for entry in WalkDir::new(root).follow_links(true) {
            match entry.and_then(|entry| Ok((entry.metadata()?, entry))) {
                Ok((metadata, entry)) if metadata.is_dir() => {
                    if entry.depth() == 0 || entry.path_is_symlink() {
                        let source = format_source(entry.path())?;
                        self.add_scanned_directory(entry.path(), &source, &root_source, resolver);
                    }
                }
                Ok((metadata, entry)) if metadata.is_file() => {
                    let source = format_source(entry.path())?;
                    self.files.push(describe_file(entry, source, &metadata, resolver));
                }
                Ok((_, entry)) => {
                    self.errors.push((entry.into_path(), anyhow!("not a regular file")));
                }
                Err(error) => {
                    let reason = error.io_error().map_or(error.to_string(), ToString::to_string);
                    self.errors.push((error.path().unwrap_or(root).to_owned(), anyhow!(reason)));
                }
            }
        }
        if directory == root {
            let spellings = resolver.list_spellings(root);
            self.given_sources.extend(spellings.iter().map(|path| format_directory_source(path)));
            self.directories.push(InputDirectory { path: root.to_owned(), source: root_source });
        }
        Ok(())
    }

    fn add_scanned_directory(
        &mut self,
        path: &Path,
        input_source: &str,
        root_source: &str,
        resolver: &mut PathResolver,
    ) {
        let input_source = format!("{}/", input_source.trim_end_matches('/'));
        let spellings = resolver.list_spellings(path);
        let spellings = spellings.iter().filter(|spelling| spelling.to_str().is_some());
        let aliases = spellings.map(|spelling| format_directory_source(spelling));
        for source in [input_source.clone()].into_iter().chain(aliases) {
            if !self.scanned_directories.iter().any(|other| source.starts_with(&other.source)) {
                self.scanned_directories.push(ScannedDirectory {
                    path: path.to_owned(),
                    source,
                    input_source: input_source.clone(),
                    root_source: root_source.to_owned(),
                });
            }
        }
    }

    /// Returns the nearest given directory that contains `source`, in the spelling of `source`.
    pub fn find_given_directory<'a>(&self, source: &'a str) -> Option<&'a str> {
        iter_source_directories(source).find(|parent| self.given_sources.contains(*parent))
    }

    /// Whether `id` is a path under a given directory that leads to `source`.
    pub fn has_given_path(&self, id: &str, source: &str, resolver: &mut PathResolver) -> bool {
        let path = Path::new(id);
        let is_source = |parent: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            format_directory_source(parent) + &name == source
        };
        self.directories.iter().any(|root| path.starts_with(&root.path))
            && resolver.list_spellings(path.parent().unwrap_or(path)).iter().any(is_source)
    }

    pub fn list_scanned_sources(&self) -> HashSet<&str> {
        self.scanned_directories.iter().map(|directory| &*directory.source).collect()
    }

    /// Returns [`Self::list_scanned_sources`], and each directory under those that has a file.
    pub fn list_scanned_tree(&self) -> HashSet<&str> {
        let roots = self.list_scanned_sources();
        let sources = self.files.iter().flat_map(InputFile::iter_sources);
        let mut tree: HashSet<_> = sources.flat_map(iter_source_directories).collect();
        tree.retain(|path| iter_source_directories(path).any(|parent| roots.contains(parent)));
        tree.extend(roots);
        tree
    }
}

fn describe_file(
    entry: walkdir::DirEntry,
    source: String,
    metadata: &Metadata,
    resolver: &mut PathResolver,
) -> InputFile {
    let name = entry.file_name().to_string_lossy();
    let parents = resolver.list_spellings(entry.path().parent().unwrap_or(entry.path()));
    let aliases = parents.iter().map(|parent| format_directory_source(parent) + &name);
    let targets = entry.path_is_symlink().then(|| resolver.list_spellings(entry.path()));
    let target_parents = targets.iter().flatten().filter_map(|target| target.parent());
    let host = source.split('/').next().unwrap_or_default();
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let birth_time = birth_time.filter(|time| !time.is_zero());
    let volume_hash = parents.last().map_or(u32::MAX, |parent| resolver.get_volume_hash(parent));
    InputFile {
        volume_hash,
        time_hash: hash_text(&format!("{} {}", metadata.mtime(), metadata.mtime_nsec())) as u32,
        inode_hash: birth_time
            .map(|time| hash_text(&format!("{host} {} {}", metadata.ino(), time.as_nanos()))),
        aliases: aliases.filter(|alias| *alias != source).collect(),
        target_directories: target_parents.map(format_directory_source).collect(),
        source,
        change_stamp: (metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec()),
        length: metadata.len(),
        path: entry.into_path(),
        ..InputFile::default()
    }
}

/// Returns those of `files` that can be added, with their IDs and hashes, and reports the others.
pub(super) async fn read_files(
    files: Vec<InputFile>,
    report: &mut Report,
) -> Result<Vec<InputFile>> {
    let read_file = |mut file: InputFile| {
        tokio::task::spawn_blocking(move || {
            let id = file.path.to_str().map(str::to_owned);
            let id = id.context("the path is not valid UTF-8, so it cannot be an ID");
            (id.and_then(|id| file.hash_content().map(|()| id)), file)
        })
    };
    let mut results =
        futures::stream::iter(files).map(read_file).buffer_unordered(MAX_CONCURRENT_READS);
    let mut readable_files = Vec::new();
    while let Some(result) = results.next().await {
        match result? {
            (Ok(id), file) => readable_files.push(InputFile { id, ..file }),
            (Err(error), file) => report.record_failure(&file.path, &error),
        }
    }
    readable_files.sort_by(|left, right| left.id.cmp(&right.id));
    Ok(readable_files)
}
