//! Recognizes a read-only share, which holds no marker, by its files.
//!
//! At another mount point it would otherwise become a new drive, without its rules and deletions.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, bail};
use reqwest::Method;
use sealdex_api::{
    ContentDigest, Drive, EntryKey, ListEntriesBody, ListEntriesResponse, PathDigest, digest_path,
};

use super::entries::EntryCursor;
use super::local_file::hash_file;
use super::marker::is_writable;
use super::positions::{Position, format_attach_error};
use super::prober::Prober;
use super::registry::Registry;

/// Each sample takes a request.
const MAX_SAMPLED_CHILDREN: usize = 16;
const SAMPLE_PAGE_SIZE: usize = 8;

/// Fails if the directory `position` has no entries, and it or one of its `ancestor_count` nearest
/// ancestors has the files of a drive without a marker.
pub(super) async fn check_unmarked_drives(
    registry: &Registry<'_>,
    position: &Position,
    ancestor_count: usize,
) -> Result<()> {
    let source = &position.source;
    let drives = registry.iter_drives().filter(|drive| is_unmarked(drive));
    let drives = Vec::from_iter(drives.filter(|drive| !source.starts_with(&drive.name)));
    let directories = position.canonical_path.ancestors().take(ancestor_count.saturating_add(1));
    let directories = Vec::from_iter(directories.filter(|directory| {
        !drives.is_empty()
            && (!position.is_in_drive || is_read_only_root(directory))
            && !registry.is_location(directory)
    }));
    if directories.is_empty()
        || EntryCursor::new(registry.gateway, digest_path(source)).peek_entry().await?.is_some()
    {
        return Ok(());
    }
    let mut prober = Prober::default();
    for drive in drives {
        let root = digest_path(&drive.name);
        let samples = sample_entries(registry, &root).await?;
        for directory in &directories {
            let found = Vec::from_iter(samples.iter().filter_map(|key| {
                Some((prober.find_path_under(directory, &key.path[root.len()..]).ok()?, key))
            }));
            let has_equal_file = || {
                found.iter().filter(|(path, _)| path.is_file()).any(|(path, key)| {
                    hash_file(path).is_ok_and(|(sha256, length)| {
                        length > 0 && ContentDigest::from_sha256(&sha256) == key.content
                    })
                })
            };
            if found.len() * 2 >= samples.len() && has_equal_file() {
                let cause = format!(
                    "{} has the files of the drive {}, which has no marker",
                    directory.display(),
                    drive.name
                );
                bail!(format_attach_error(&cause, &drive.name, directory));
            }
        }
    }
    Ok(())
}

fn is_unmarked(drive: &Drive) -> bool {
    drive.locations.iter().any(|location| !location.has_marker)
}

/// Whether `directory` may be the root of a read-only mount.
fn is_read_only_root(directory: &Path) -> bool {
    let get_device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
    !is_writable(directory)
        && directory.parent().is_some_and(|parent| {
            is_writable(parent) || get_device(parent) != get_device(directory)
        })
}

/// Returns the key of one stored file for each of the first children of the directory `root`.
async fn sample_entries(registry: &Registry<'_>, root: &PathDigest) -> Result<Vec<EntryKey>> {
    let (mut samples, mut after) = (Vec::new(), None);
    for _ in 0..MAX_SAMPLED_CHILDREN {
        let body = ListEntriesBody { prefix: root.clone(), after, limit: SAMPLE_PAGE_SIZE };
        let ListEntriesResponse { entries, .. } =
            registry.gateway.send_json(Method::POST, "/v1/file-entries/list", &body).await?;
        let Some(entry) = entries.iter().find(|entry| entry.has_document).or(entries.last()) else {
            break;
        };
        let Some(child) = entry.key.path.get(..=root.len()) else { break };
        after = Some(EntryKey::build_subtree_end(child));
        samples.extend(entry.has_document.then(|| entry.key.clone()));
    }
    Ok(samples)
}
