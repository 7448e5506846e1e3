//! Recognizes a directory that has lost all its files, as a lost mount has.
//!
//! A file that is stored while its directory is in that state gets a marker, and does not count as
//! one of the directory's files until a synchronization has ended that state. A command can miss
//! that state, so only a file that was listed together with the directory counts in full.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use sealdex_api::{
    DocumentResponse, SearchBody, get_source_directory, hash_text, iter_source_directories,
};

use super::added_files::{FileHistory, FileSet};
use super::input::{Input, InputFile, hash_file};
use super::listings::Listings;
use super::sources::{find_local_path, is_file_missing};
use super::stored::{MAX_CONCURRENT_REQUESTS, StoredFile, StoredFiles, search_ids};
use crate::client::GatewayClient;

/// The documents by which a directory outside the input is judged.
const SAMPLE_DOCUMENT_COUNT: usize = 20;
/// A larger file of that sample counts as unchanged if its length is.
const MAX_SAMPLE_FILE_BYTES: u64 = 1 << 20;

/// A file has a marker for each lost directory, whose value is the index of that directory in
/// [`iter_source_directories`].
fn build_marker_key(id: &str) -> u64 {
    hash_text(&format!("added to a lost directory: {id}"))
}

/// States that the file `id` was stored while the `index`th directory of `source` was lost.
pub(super) struct Marker<'a> {
    id: &'a str,
    source: &'a str,
    index: usize,
}

pub(super) fn encode_markers(markers: &[Marker]) -> FileSet {
    let mut set = FileSet::default();
    for marker in markers {
        set.add_value(build_marker_key(marker.id), marker.index as u64);
    }
    set
}

#[derive(Default)]
struct FileCounts {
    vanished: usize,
    edited: usize,
    unchanged: usize,
    /// Unchanged files that no listing of this directory has included.
    unlisted: usize,
    /// Without such a file, the directory was never listed, as under an earlier release.
    has_listed_vanished_file: bool,
}

impl FileCounts {
    /// A few edited files do not count, because an empty mount point can have its own `.DS_Store`.
    fn is_lost(&self) -> bool {
        self.unchanged == 0
            && self.vanished > self.edited + self.unlisted
            && (self.unlisted == 0 || self.has_listed_vanished_file)
    }
}

pub(super) struct LostDirectories {
    markers: FileHistory,
    listings: Listings,
}

impl LostDirectories {
    pub async fn new(
        gateway: &GatewayClient,
        stored_files: &StoredFiles<'_>,
        is_restricted: bool,
    ) -> Result<Self> {
        let has_vanished_files = stored_files.values().any(|stored| stored.has_vanished);
        let keys =
            stored_files.keys().filter(|_| has_vanished_files).map(|id| build_marker_key(id));
        let markers = FileSet::from_keys(keys).find_in_cluster(gateway).await?;
        Ok(Self { markers, listings: Listings::fetch(gateway, stored_files, is_restricted).await? })
    }

    pub async fn record_listing(
        &self,
        gateway: &GatewayClient,
        input: &Input,
        stored_files: &StoredFiles<'_>,
    ) -> Result<()> {
        let lost = self.list_directories(stored_files, |stored| stored.has_vanished);
        self.listings.record_files(gateway, input, stored_files, &lost).await
    }

    /// Returns the directories under the input's that have lost all their files.
    pub fn list_directories<'a>(
        &self,
        stored_files: &'a StoredFiles<'a>,
        has_vanished: impl Fn(&StoredFile) -> bool,
    ) -> BTreeSet<&'a str> {
        let mut counts = HashMap::<_, FileCounts>::new();
        for (id, stored) in stored_files {
            let Some(directory) = stored.directory.filter(|_| stored.is_from_given_directory)
            else {
                continue;
            };
            let has_vanished = has_vanished(stored);
            let marker = self.markers.iter_values(build_marker_key(id)).min();
            let parents = iter_source_directories(&stored.input_source)
                .take_while(|parent| parent.starts_with(&directory.root_source))
                .take(marker.filter(|_| !has_vanished).map_or(usize::MAX, |index| index as usize));
            let listed_count = self.listings.count_directories(stored);
            for (index, parent) in parents.enumerate() {
                let is_listed = index < listed_count;
                let counts = counts.entry(parent).or_default();
                counts.has_listed_vanished_file |= has_vanished && is_listed;
                match (has_vanished, stored.input_file.is_some() && stored.is_outdated()) {
                    (true, _) => counts.vanished += 1,
                    (false, true) => counts.edited += 1,
                    (false, false) if is_listed => counts.unchanged += 1,
                    (false, false) => counts.unlisted += 1,
                }
            }
        }
        counts.retain(|_, counts| counts.is_lost());
        counts.into_keys().collect()
    }

    /// Returns a marker for each lost directory that contains one of `files`, in any spelling.
    pub async fn build_markers<'a>(
        &self,
        gateway: &GatewayClient,
        input: &Input,
        stored_files: &StoredFiles<'_>,
        files: &[&'a InputFile],
    ) -> Result<Vec<Marker<'a>>> {
        let mut lost = self.list_directories(stored_files, |stored| stored.has_vanished);
        // The mount point can also be above the given paths.
        let mut directories = BTreeSet::new();
        for file in files {
            let sources = file.iter_sources();
            if input.find_given_directory(&file.source).is_some() {
                directories.extend(sources.filter_map(|source| input.find_given_directory(source)));
            } else {
                directories.extend(sources.map(get_source_directory));
            }
        }
        let ancestors: Vec<_> = futures::stream::iter(directories)
            .map(|directory| list_lost_ancestors(gateway, directory))
            .buffer_unordered(MAX_CONCURRENT_REQUESTS)
            .try_concat()
            .await?;
        // The listing of a given directory is exact, unlike a sample.
        lost.extend(
            ancestors.into_iter().filter(|path| input.find_given_directory(path).is_none()),
        );
        let mut markers = Vec::new();
        for file in files {
            let parents =
                file.iter_sources().flat_map(|source| iter_source_directories(source).enumerate());
            for (index, _) in parents.filter(|(_, parent)| lost.contains(parent)) {
                markers.push(Marker { id: &file.id, source: &file.source, index });
            }
        }
        Ok(markers)
    }

    /// Removes the markers for the directories of `input`. Call this once none of them is lost.
    /// `markers` are those of this command.
    pub async fn remove_markers<'a>(
        &self,
        gateway: &GatewayClient,
        input: &Input,
        stored_files: &'a StoredFiles<'_>,
        mut markers: Vec<Marker<'a>>,
    ) -> Result<()> {
        for (id, stored) in stored_files.iter().filter(|(_, file)| file.is_from_given_directory) {
            for index in self.markers.iter_values(build_marker_key(id)) {
                markers.push(Marker { id, source: &stored.input_source, index: index as usize });
            }
        }
        markers.retain(|marker| {
            let directory = iter_source_directories(marker.source).nth(marker.index);
            directory.is_some_and(|directory| input.find_given_directory(directory).is_some())
        });
        encode_markers(&markers).remove_from_cluster(gateway).await
    }
}

/// Returns the lost ones among `directory` and its ancestors, up to the first with an intact file.
async fn list_lost_ancestors<'a>(
    gateway: &GatewayClient,
    directory: &'a str,
) -> Result<Vec<&'a str>> {
    let mut lost = Vec::new();
    for parent in iter_source_directories(directory) {
        let search = SearchBody {
            source: Some(parent.to_owned()),
            limit: Some(SAMPLE_DOCUMENT_COUNT),
            count: Some(false),
            ..SearchBody::default()
        };
        let ids = search_ids(gateway, search).await?;
        let mut counts = FileCounts::default();
        let mut has_markers = false;
        for id in &ids {
            let Some(document) = gateway.find_document(0, id).await? else { continue };
            let Some(source) = &document.source else { continue };
            let Some(path) = find_local_path(source) else { continue };
            if is_file_missing(&path) {
                counts.vanished += 1;
                continue;
            }
            let key = build_marker_key(id);
            let markers = FileSet::from_keys([key]).find_in_cluster(gateway).await?;
            let marker = markers.iter_values(key).min();
            has_markers |= marker.is_some();
            let parent_index = iter_source_directories(source).position(|path| path == parent);
            if marker.zip(parent_index).is_some_and(|(marker, index)| marker <= index as u64) {
                continue;
            }
            match (is_file_unchanged(&path, &document), marker) {
                (false, _) => counts.edited += 1,
                (true, None) => return Ok(lost),
                // Its marker is for a directory above `parent`.
                (true, Some(_)) => {
                    counts.unchanged += 1;
                    break;
                }
            }
        }
        // The sample can consist of marked files.
        if !ids.is_empty() && (counts.is_lost() || counts.edited + counts.unchanged == 0) {
            lost.push(parent);
        } else if !ids.is_empty() && !has_markers {
            break;
        }
    }
    Ok(lost)
}

fn is_file_unchanged(path: &Path, document: &DocumentResponse) -> bool {
    let length = document.content_length;
    path.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() == length)
        && (length > MAX_SAMPLE_FILE_BYTES
            || hash_file(path).is_ok_and(|(sha256, _)| document.sha256 == Some(sha256)))
}
