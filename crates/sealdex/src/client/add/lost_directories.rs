//! Recognizes a directory that has lost all its files, as a lost mount has.
//!
//! A file that is stored while its directory is in that state gets a marker, and does not count as
//! one of the directory's files until a synchronization has ended that state.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use sealdex_api::{
    DocumentResponse, SearchBody, get_source_directory, hash_text, iter_source_directories,
};

use super::added_files::{FileHistory, FileSet};
use super::input::{Input, InputFile, hash_file};
use super::sources::{find_local_path, is_file_missing};
use super::stored::{MAX_CONCURRENT_REQUESTS, StoredFile, StoredFiles, search_ids};
use crate::client::GatewayClient;

/// The documents by which a directory outside the input is judged.
const SAMPLE_DOCUMENT_COUNT: usize = 20;
/// A larger file of that sample counts as unchanged if its length is.
const MAX_SAMPLE_FILE_BYTES: u64 = 1 << 20;

/// A marker's value is the index of the lost directory in [`iter_source_directories`].
fn build_marker_key(id: &str) -> u64 {
    hash_text(&format!("added to a lost directory: {id}"))
}

#[derive(Default)]
struct FileCounts {
    vanished: usize,
    edited: usize,
    unchanged: usize,
}

impl FileCounts {
    /// A few edited files do not count, because an empty mount point can have its own `.DS_Store`.
    fn is_lost(&self) -> bool {
        self.unchanged == 0 && self.vanished > self.edited
    }
}

pub(super) struct LostDirectories {
    markers: FileHistory,
}

impl LostDirectories {
    pub async fn new(gateway: &GatewayClient, stored_files: &StoredFiles<'_>) -> Result<Self> {
        let has_vanished_files = stored_files.values().any(|stored| stored.has_vanished);
        let keys =
            stored_files.keys().filter(|_| has_vanished_files).map(|id| build_marker_key(id));
        Ok(Self { markers: FileSet::from_keys(keys).find_in_cluster(gateway).await? })
    }

    /// Returns the directories under the input's that have lost all their files.
    pub fn list_directories<'a>(
        &self,
        stored_files: &'a StoredFiles<'a>,
        has_vanished: impl Fn(&StoredFile) -> bool,
    ) -> BTreeSet<&'a str> {
        let mut counts = HashMap::<_, FileCounts>::new();
        for (id, stored) in stored_files {
            let Some(directory) = stored.directory else { continue };
            let has_vanished = has_vanished(stored);
            let marker = self.markers.iter_values(build_marker_key(id)).min();
            let parents = iter_source_directories(&stored.input_source)
                .take_while(|parent| parent.starts_with(&directory.root_source))
                .take(marker.filter(|_| !has_vanished).map_or(usize::MAX, |index| index as usize));
            for parent in parents {
                let counts = counts.entry(parent).or_default();
                match (has_vanished, stored.input_file.is_some() && stored.is_outdated()) {
                    (true, _) => counts.vanished += 1,
                    (false, true) => counts.edited += 1,
                    (false, false) => counts.unchanged += 1,
                }
            }
        }
        counts.retain(|_, counts| counts.is_lost());
        counts.into_keys().collect()
    }

    /// Adds a marker to `markers` for each of `files` that is under a lost directory.
    pub async fn mark_files(
        &self,
        gateway: &GatewayClient,
        input: &Input,
        stored_files: &StoredFiles<'_>,
        files: &[&InputFile],
        markers: &mut FileSet,
    ) -> Result<()> {
        let mut lost = self.list_directories(stored_files, |stored| stored.has_vanished);
        // The mount point can also be above the given paths, if these have no documents yet.
        let listed_roots = stored_files.values().filter_map(|stored| stored.directory);
        let listed_roots = BTreeSet::from_iter(listed_roots.map(|scanned| &*scanned.root_source));
        let roots = BTreeSet::from_iter(input.directories.iter().map(|root| &*root.source));
        let new_files = files.iter().filter(|file| !stored_files.contains_key(&file.id));
        let mut directories = BTreeSet::from_iter(new_files.map(|file| {
            let root = iter_source_directories(&file.source).find(|parent| roots.contains(parent));
            root.unwrap_or(get_source_directory(&file.source))
        }));
        directories.retain(|directory| !listed_roots.contains(directory));
        let results: Vec<_> = futures::stream::iter(directories)
            .map(|directory| find_lost_ancestor(gateway, directory))
            .buffer_unordered(MAX_CONCURRENT_REQUESTS)
            .try_collect()
            .await?;
        lost.extend(results.into_iter().flatten());
        for file in files {
            let mut parents = iter_source_directories(&file.source);
            if let Some(index) = parents.position(|parent| lost.contains(parent)) {
                markers.add_value(build_marker_key(&file.id), index as u64);
            }
        }
        Ok(())
    }

    /// Call this once no directory of the input is lost. `markers` are those of this command.
    pub async fn remove_markers(
        &self,
        gateway: &GatewayClient,
        mut markers: FileSet,
    ) -> Result<()> {
        self.markers.iter_pairs().for_each(|(key, value)| markers.add_value(key, value));
        markers.remove_from_cluster(gateway).await
    }
}

/// Returns the nearest directory with documents from `directory` upwards, if it is lost.
async fn find_lost_ancestor<'a>(
    gateway: &GatewayClient,
    directory: &'a str,
) -> Result<Option<&'a str>> {
    for parent in iter_source_directories(directory) {
        let search = SearchBody {
            source: Some(parent.to_owned()),
            limit: Some(SAMPLE_DOCUMENT_COUNT),
            count: Some(false),
            ..SearchBody::default()
        };
        let ids = search_ids(gateway, search).await?;
        let mut counts = FileCounts::default();
        for id in &ids {
            let Some(document) = gateway.find_document(0, id).await? else { continue };
            let Some(path) = document.source.as_deref().and_then(find_local_path) else { continue };
            if is_file_missing(&path) {
                counts.vanished += 1;
                continue;
            }
            let markers =
                FileSet::from_keys([build_marker_key(id)]).find_in_cluster(gateway).await?;
            match (markers.iter_pairs().next(), is_file_unchanged(&path, &document)) {
                (Some(_), _) => {}
                (None, false) => counts.edited += 1,
                (None, true) => return Ok(None),
            }
        }
        if !ids.is_empty() {
            // The sample can consist of marked files.
            return Ok((counts.is_lost() || counts.edited == 0).then_some(parent));
        }
    }
    Ok(None)
}

fn is_file_unchanged(path: &Path, document: &DocumentResponse) -> bool {
    let length = document.content_length;
    path.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() == length)
        && (length > MAX_SAMPLE_FILE_BYTES
            || hash_file(path).is_ok_and(|(sha256, _)| document.sha256 == Some(sha256)))
}
