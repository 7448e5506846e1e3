//! A given path can be in a directory that was renamed or copied since the last synchronization, and
//! so has no entries and no rules yet. Its other files tell which labels belong there.

use std::collections::HashSet;
use std::path::Path;

use anyhow::Result;
use sealdex_api::{FileQuery, FindEntriesBody, PathDigest, digest_path, iter_source_directories};
use walkdir::WalkDir;

use super::entries::{EntryCursor, find_entries};
use super::listing_depth::get_depth;
use super::local_file::hash_file;
use super::positions::Position;
use super::registry::Registry;

const SAMPLE_FILE_COUNT: usize = 8;
const MAX_SAMPLE_FILE_BYTES: u64 = 16 << 20;
const MAX_VISITED_PATHS: usize = 1000;

/// Returns the protected labels that the stored bytes around `position` have in common, if its
/// directory was never listed. Adds that one and each such ancestor to `new_directories`.
pub(super) async fn find_surrounding_labels(
    registry: &Registry<'_>,
    position: &Position,
    new_directories: &mut HashSet<PathDigest>,
) -> Result<Vec<String>> {
    let mut new_directory = None;
    let directories = iter_source_directories(&position.source);
    for (source, path) in directories.zip(position.canonical_path.ancestors()) {
        if !position.is_in_drive
            || registry.get_drive(source).is_some()
            || was_listed(registry, source).await?
        {
            break;
        }
        new_directories.insert(digest_path(source));
        new_directory = Some((source, path));
    }
    let Some((source, path)) = new_directory else { return Ok(Vec::new()) };
    let body = FindEntriesBody { files: sample_files(source, path), ..Default::default() };
    let entries = find_entries(registry.gateway, &body).await?.entries;
    let is_sampled = |sha256: &String| body.files.iter().any(|file| file.sha256 == *sha256);
    let originals = entries.into_iter().filter(|found| {
        let sha256 = found.document.as_ref().and_then(|document| document.sha256.as_ref());
        sha256.is_some_and(is_sampled) && !found.entry.key.path.starts_with(&digest_path(source))
    });
    let labels = originals.map(|found| found.protected_labels).reduce(|mut common, labels| {
        common.retain(|label| labels.contains(label));
        common
    });
    Ok(labels.into_iter().flatten().filter_map(|label| label.name).collect())
}

/// Whether a listing of the directory `source`, or of one above, has recorded a file under it.
async fn was_listed(registry: &Registry<'_>, source: &str) -> Result<bool> {
    let path = digest_path(source);
    let mut cursor = EntryCursor::new(registry.gateway, path.clone());
    while let Some(entry) = cursor.pop_entry_if(|_| true).await? {
        if entry.has_document && get_depth(&entry.state) <= path.len() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn sample_files(source: &str, directory: &Path) -> Vec<FileQuery> {
    let paths = WalkDir::new(directory).into_iter().take(MAX_VISITED_PATHS).flatten();
    let files = paths.filter(|path| {
        let metadata = path.metadata();
        metadata
            .is_ok_and(|data| data.is_file() && (1..=MAX_SAMPLE_FILE_BYTES).contains(&data.len()))
    });
    let hashes = files.filter_map(|file| hash_file(file.path()).ok()).take(SAMPLE_FILE_COUNT);
    let build_query =
        |(sha256, _)| FileQuery { source: source.into(), id: source.into(), sha256, birth_time: 0 };
    hashes.map(build_query).collect()
}
