//! The documents that came from the input's directories, as they were before any upload.

use std::collections::{BTreeMap, HashMap};
use std::io::ErrorKind;

use anyhow::Result;
use futures::StreamExt;
use reqwest::Method;
use sealdex_api::{DocumentResponse, SearchBody, SearchResponse};

use super::input::{Input, InputDirectory, InputFile};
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
    pub directory: &'a InputDirectory,
}

impl StoredFile<'_> {
    pub fn get_source(&self) -> &str {
        self.document.source.as_deref().unwrap_or_default()
    }

    /// Asks the file system whether the file is missing now.
    pub fn is_file_missing(&self) -> bool {
        let relative_path = self.get_source().strip_prefix(&self.directory.source);
        let error =
            relative_path.and_then(|path| self.directory.path.join(path).symlink_metadata().err());
        error.is_some_and(|error| {
            matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
        })
    }
}

pub(super) async fn list_stored_files<'a>(
    gateway: &GatewayClient,
    input: &'a Input,
) -> Result<StoredFiles<'a>> {
    let files_by_source: HashMap<_, _> =
        input.files.iter().map(|file| (Some(file.source.as_str()), file)).collect();
    let mut files = StoredFiles::new();
    for directory in &input.directories {
        let search = SearchBody {
            source: Some(directory.source.clone()),
            allow_outdated: Some(true),
            ..SearchBody::default()
        };
        let SearchResponse { mut ids, .. } =
            gateway.send_json(Method::POST, "/v1/search", &search).await?;
        ids.retain(|id| !files.contains_key(id));
        let mut results = futures::stream::iter(ids.iter().enumerate())
            .map(|(partition, id)| gateway.find_document(partition, id))
            .buffer_unordered(MAX_CONCURRENT_REQUESTS * gateway.gateway_count());
        while let Some(result) = results.next().await {
            let Some(document) = result? else { continue };
            let input_file = files_by_source.get(&document.source.as_deref()).copied();
            let mut file = StoredFile { document, input_file, has_vanished: false, directory };
            file.has_vanished = input_file.is_none() && file.is_file_missing();
            files.insert(file.document.id.clone(), file);
        }
    }
    Ok(files)
}
