//! A file can be a copy of a member of a container that the same command stores. So the containers with
//! protected labels are uploaded first, and the copies of their members are planned again.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Result;
use sealdex_api::{FileQuery, FindEntriesBody, hash_labels};

use super::entries::find_entries;
use super::local_file::read_head;
use super::plan::{FilePlan, Request};
use super::session::Session;
use super::upload::format_file_name;

const MAX_REQUEST_FILES: usize = 250;
const ZIP_NAME_OFFSET: usize = 30;
/// The usual first entries of the ZIP files that are Office documents.
const OFFICE_FIRST_NAMES: [&[u8]; 4] =
    [b"[Content_Types].xml", b"_rels/", b"docProps/", b"mimetype"];

fn get_labels<'a>(plan: &'a FilePlan) -> &'a [String] {
    match &plan.request {
        Request::Upload { labels, .. } => labels,
        _ => &[],
    }
}

/// Divides the uploads `indexes` into those that may be containers with a protected label, and the others.
pub(super) async fn separate_protected_containers(
    session: &Session<'_>,
    files: &[FilePlan<'_>],
    indexes: Vec<usize>,
) -> Result<(Vec<usize>, Vec<usize>)> {
    let labels = indexes.iter().flat_map(|&index| get_labels(&files[index]));
    let protected = session.rules.select_protected(labels).await?;
    Ok(indexes.into_iter().partition(|&index| {
        let (path, expands) = (&files[index].file.path, session.options.expand_attachments);
        get_labels(&files[index]).iter().any(|label| protected.contains(label))
            && read_head(path).is_ok_and(|head| {
                sealdex_extract::may_be_container(&head, &format_file_name(path), expands)
            })
    }))
}

/// Divides the uploads `indexes` into those that lack a protected label of an entry with their bytes,
/// and the others.
pub(super) async fn separate_protected_copies(
    session: &Session<'_>,
    files: &[FilePlan<'_>],
    indexes: Vec<usize>,
) -> Result<(Vec<usize>, Vec<usize>)> {
    let mut protected_hashes = HashMap::<_, Vec<_>>::new();
    for chunk in indexes.chunks(MAX_REQUEST_FILES) {
        let queries = chunk.iter().map(|&index| {
            let file = files[index].file;
            let (source, id, sha256) = (file.source.clone(), file.id.clone(), file.sha256.clone());
            FileQuery { source, id, sha256, birth_time: 0 }
        });
        let body = FindEntriesBody { files: queries.collect(), ..Default::default() };
        for found in find_entries(session.gateway, &body).await?.entries {
            let hashes = found.protected_labels.iter().map(|label| label.hash);
            protected_hashes.entry(found.entry.key.content).or_default().extend(hashes);
        }
    }
    Ok(indexes.into_iter().partition(|&index| {
        protected_hashes.get(&files[index].file.content).is_some_and(|hashes| {
            let own_hashes = hash_labels(get_labels(&files[index]));
            hashes.iter().any(|hash| !own_hashes.contains(hash))
        })
    }))
}

/// Whether the file at `path` is an archive or a mailbox rather than a possible member of one. Only
/// its bytes count, so that equal files get one answer.
pub(super) fn is_likely_container(path: &Path) -> bool {
    read_head(path).is_ok_and(|head| {
        let first_name = head.get(ZIP_NAME_OFFSET..).unwrap_or_default();
        sealdex_extract::may_be_container(&head, "", false)
            && !OFFICE_FIRST_NAMES.iter().any(|name| first_name.starts_with(name))
    })
}
