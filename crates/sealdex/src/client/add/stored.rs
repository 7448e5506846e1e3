//! The documents that came from the input's directories or have a file's ID, before any upload.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{DocumentResponse, SearchBody, SearchResponse};

use super::added_files::hash_source;
use super::input::{Input, InputFile, ScannedDirectory};
use super::sources::{PathResolver, is_file_missing};
use crate::client::GatewayClient;

pub(super) const MAX_CONCURRENT_REQUESTS: usize = 32;

/// The documents by their IDs.
pub(super) type StoredFiles<'a> = BTreeMap<String, StoredFile<'a>>;

pub(super) struct StoredFile<'a> {
    pub document: DocumentResponse,
    /// The file to add that has the same source, under any ID.
    pub input_file: Option<&'a InputFile>,
    /// False if the file may exist: it can be unreadable.
    pub has_vanished: bool,
    /// Whether its path only leads to a file whose name differs in case, as on an SMB share.
    has_changed_case: bool,
    /// `None` if the document was found only by its ID.
    pub directory: Option<&'a ScannedDirectory>,
    /// Whether it came from a given directory. One that only came from the target of a link is
    /// evidence about labels, but is never deleted and tells nothing about a mount.
    pub is_from_given_directory: bool,
    /// The source in the spelling of [`InputFile::source`].
    pub input_source: String,
    /// Whether it must not be replaced or deleted, because a change of its labels is not copied.
    pub has_pending_labels: bool,
    /// Whether its bytes came from another document and have not moved on.
    pub is_move_target: bool,
    /// Whether an earlier command has found its file at another path.
    pub has_moved_on: bool,
}

impl StoredFile<'_> {
    pub fn get_source(&self) -> &str {
        self.document.source.as_deref().unwrap_or_default()
    }

    /// Returns the SHA-256 and the [`hash_source`].
    pub fn get_version(&self) -> Option<(&str, u32)> {
        Some((self.document.sha256.as_deref()?, hash_source(self.get_source())))
    }

    /// Iterates over the known spellings of the source, with repeats.
    pub fn iter_sources(&self) -> impl Iterator<Item = &str> {
        let aliases = self.input_file.into_iter().flat_map(InputFile::iter_sources);
        [self.get_source(), &self.input_source].into_iter().chain(aliases)
    }

    /// Whether its file is being added under another ID.
    pub fn is_second_id(&self) -> bool {
        self.input_file.is_some_and(|file| file.id != self.document.id)
    }

    pub fn get_content_identity(&self) -> Option<&str> {
        get_content_identity(&self.document)
    }

    /// Whether the document's own file no longer has its bytes.
    pub fn is_outdated(&self) -> bool {
        let stored_hash = self.document.sha256.as_ref();
        let is_edited = |file: &InputFile| stored_hash.is_some_and(|hash| *hash != file.sha256);
        self.input_file.map_or(self.has_vanished, is_edited)
    }

    /// Asks the file system whether the file is missing now.
    pub fn is_file_missing(&self) -> bool {
        self.has_changed_case || self.find_path().is_some_and(|path| is_file_missing(&path))
    }

    fn find_path(&self) -> Option<PathBuf> {
        let directory = self.directory?;
        Some(directory.path.join(self.get_source().strip_prefix(&directory.source)?))
    }
}

fn is_same_entry(left: &Path, right: &Path) -> bool {
    let get_inode = |path: &Path| path.symlink_metadata().ok().map(|data| (data.dev(), data.ino()));
    get_inode(left).is_some_and(|inode| Some(inode) == get_inode(right))
}

/// Like [`InputFile::get_content_identity`].
pub(super) fn get_content_identity(document: &DocumentResponse) -> Option<&str> {
    document.sha256.as_deref().filter(|_| document.content_length > 0)
}

/// Whether no document with the ID of `file` has its bytes.
pub(super) fn is_file_changed(file: &InputFile, stored_files: &StoredFiles) -> bool {
    let stored = stored_files.get(&file.id);
    stored.is_none_or(|stored| stored.document.sha256.as_ref() != Some(&file.sha256))
}

pub(super) async fn search_ids(gateway: &GatewayClient, search: SearchBody) -> Result<Vec<String>> {
    let search = SearchBody { allow_outdated: Some(true), ..search };
    let reply: SearchResponse = gateway.send_json(Method::POST, "/v1/search", &search).await?;
    Ok(reply.ids)
}

/// Returns the documents that exist among `ids`.
pub(super) async fn find_documents(
    gateway: &GatewayClient,
    ids: impl IntoIterator<Item = &String>,
) -> Result<Vec<DocumentResponse>> {
    futures::stream::iter(ids.into_iter().enumerate())
        .map(|(partition, id)| gateway.find_document(partition, id))
        .buffer_unordered(MAX_CONCURRENT_REQUESTS * gateway.gateway_count())
        .try_filter_map(futures::future::ok)
        .try_collect()
        .await
}

/// Returns the IDs of the documents that came from `directories`.
pub(super) async fn list_stored_ids(
    gateway: &GatewayClient,
    directories: &[ScannedDirectory],
) -> Result<BTreeSet<String>> {
    let mut ids = BTreeSet::new();
    for directory in directories {
        let search = SearchBody { source: Some(directory.source.clone()), ..SearchBody::default() };
        ids.extend(search_ids(gateway, search).await?);
    }
    Ok(ids)
}

/// Matches `documents` with the files of `input`.
pub(super) fn build_stored_files(
    input: &Input,
    documents: Vec<DocumentResponse>,
) -> StoredFiles<'_> {
    let files_by_source: HashMap<_, _> = input
        .files
        .iter()
        .flat_map(|file| file.iter_sources().map(move |source| (source, file)))
        .collect();
    let files_by_lowercase: HashMap<_, _> =
        input.files.iter().map(|file| (file.source.to_lowercase(), file)).collect();
    let mut files = StoredFiles::new();
    let mut resolver = PathResolver::new();
    for document in documents {
        let source = document.source.as_deref().unwrap_or_default();
        let directory =
            input.scanned_directories.iter().find(|scanned| source.starts_with(&scanned.source));
        let input_source = directory.map_or(source.to_owned(), |directory| {
            directory.input_source.clone() + &source[directory.source.len()..]
        });
        let input_file = files_by_source.get(source).copied();
        let is_from_given_directory = directory.is_some()
            && (input.find_given_directory(source).is_some()
                || input.has_given_path(&document.id, source, &mut resolver));
        let mut file = StoredFile {
            document,
            input_file,
            has_vanished: false,
            has_changed_case: false,
            directory,
            is_from_given_directory,
            input_source,
            has_pending_labels: false,
            is_move_target: false,
            has_moved_on: false,
        };
        file.has_changed_case = input_file.is_none()
            && files_by_lowercase.get(&file.input_source.to_lowercase()).is_some_and(|renamed| {
                renamed.source != file.input_source
                    && file.find_path().is_some_and(|path| is_same_entry(&path, &renamed.path))
            });
        file.has_vanished = input_file.is_none() && file.is_file_missing();
        files.insert(file.document.id.clone(), file);
    }
    files
}
