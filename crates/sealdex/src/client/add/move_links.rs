//! While a moved file has both its old and its new document, either can get a label change.
//!
//! A link from one to the other holds the labels that the first had when they last agreed, so that
//! a later command copies exactly the changes before it replaces or deletes that document.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, Result};
use sealdex_api::{DocumentResponse, hash_text, is_label_replaced};

use super::added_files::{FileHistory, FileSet, hash_source};
use super::input::InputFile;
use super::label_patch::send_label_patch;
use super::labeler::find_protected_labels;
use super::options::AddOptions;
use super::report::Report;
use super::stored::{StoredFile, StoredFiles};
use crate::client::GatewayClient;

/// Among the links of a version, this states that a moved file was stored as it, and has not moved
/// on. The links to that version then outlast an edit of the file.
const MOVE_TARGET_VALUE: u64 = u64::MAX;

/// Among the labels of a link, this states that the move was refused, so its target has inherited nothing.
pub(super) const REFUSED_MOVE_LABEL: &str = "\0refused";

pub(super) struct MoveLink<'a> {
    pub from_id: &'a str,
    pub to_id: &'a str,
    pub sha256: &'a str,
    /// Those labels of `from_id` that need no copying.
    pub labels: &'a [String],
}

fn build_link_key(id_hash: u32, sha256: &str) -> u64 {
    hash_text(&format!("links of {id_hash} {sha256}"))
}

/// Every link has a value for the empty label.
fn build_link_value(to_id: &str, label: &str) -> u64 {
    u64::from(hash_source(to_id)) << 32 | u64::from(hash_source(label))
}

fn get_target_hash(value: u64) -> u32 {
    (value >> 32) as u32
}

fn build_document_key(stored: &StoredFile) -> Option<u64> {
    Some(build_link_key(hash_source(&stored.document.id), stored.document.sha256.as_ref()?))
}

fn build_file_key(file: &InputFile) -> u64 {
    build_link_key(hash_source(&file.id), &file.sha256)
}

/// Call this once the moved `file` has its new document.
pub(super) fn add_move_target(fingerprints: &mut FileSet, file: &InputFile) {
    fingerprints.add_value(build_file_key(file), MOVE_TARGET_VALUE);
}

/// Removes the links of `files`, which are about to be stored, other than the `planned`. An
/// interrupted command has left them, for labels that these files will not get.
pub(super) async fn reset_links(
    gateway: &GatewayClient,
    files: &[&InputFile],
    planned: &[MoveLink<'_>],
    stored_files: &StoredFiles<'_>,
) -> Result<()> {
    let build_key = |link: &MoveLink| build_link_key(hash_source(link.from_id), link.sha256);
    let mut removed = FileSet::default();
    planned.iter().for_each(|link| removed.add_value(build_key(link), MOVE_TARGET_VALUE));
    let planned: HashSet<_> =
        planned.iter().map(|link| (build_key(link), hash_source(link.to_id))).collect();
    let listed: HashSet<_> = stored_files.keys().map(|id| hash_source(id)).collect();
    let keys = files.iter().map(|file| build_file_key(file));
    let links = FileSet::from_keys(keys).find_in_cluster(gateway).await?;
    let mut reverse_links = HashMap::new();
    for file in files {
        let key = build_file_key(file);
        for value in links.iter_values(key) {
            let target_hash = get_target_hash(value);
            if !planned.contains(&(key, target_hash)) {
                removed.add_value(key, value);
                // A document that this command does not see may be the file's former one. An empty
                // link lets a later command copy all its labels.
                let kept = (!listed.contains(&target_hash)).then(|| build_link_value(&file.id, ""));
                let reverse_key = build_link_key(target_hash, &file.sha256);
                reverse_links.insert((reverse_key, hash_source(&file.id)), kept);
            }
        }
    }
    remove_with_reverse_links(gateway, removed, reverse_links).await
}

/// Removes each link that has a key and a target of `reverse_links`, except the value that is given
/// for it, and then `removed`.
async fn remove_with_reverse_links(
    gateway: &GatewayClient,
    removed: FileSet,
    reverse_links: HashMap<(u64, u32), Option<u64>>,
) -> Result<()> {
    let keys = reverse_links.keys().map(|&(key, _)| key);
    let mut reverse = FileSet::default();
    for (key, value) in FileSet::from_keys(keys).find_in_cluster(gateway).await?.iter_pairs() {
        if reverse_links
            .get(&(key, get_target_hash(value)))
            .is_some_and(|&kept| kept != Some(value))
        {
            reverse.add_value(key, value);
        }
    }
    reverse.remove_from_cluster(gateway).await?;
    removed.remove_from_cluster(gateway).await
}

/// Stores `links` in place of earlier ones between the same documents.
pub(super) async fn store_links(gateway: &GatewayClient, links: &[MoveLink<'_>]) -> Result<()> {
    let build_key = |link: &MoveLink| build_link_key(hash_source(link.from_id), link.sha256);
    let stored = FileSet::from_keys(links.iter().map(build_key)).find_in_cluster(gateway).await?;
    let (mut inserted, mut removed) = (FileSet::default(), FileSet::default());
    for link in links {
        let labels = link.labels.iter().map(String::as_str).chain([""]);
        let values =
            HashSet::<_>::from_iter(labels.map(|label| build_link_value(link.to_id, label)));
        let key = build_key(link);
        values.iter().for_each(|&value| inserted.add_value(key, value));
        for value in stored.iter_values(key) {
            if get_target_hash(value) == hash_source(link.to_id) && !values.contains(&value) {
                removed.add_value(key, value);
            }
        }
    }
    inserted.insert_into_cluster(gateway).await?;
    removed.remove_from_cluster(gateway).await
}

/// Removes the links from and to `documents`, which no longer exist with these bytes.
pub(super) async fn remove_links<'a>(
    gateway: &GatewayClient,
    documents: impl IntoIterator<Item = &'a DocumentResponse>,
) -> Result<()> {
    let versions = documents
        .into_iter()
        .filter_map(|document| Some((hash_source(&document.id), document.sha256.as_deref()?)));
    let versions = Vec::from_iter(versions);
    let keys = versions.iter().map(|&(id_hash, sha256)| build_link_key(id_hash, sha256));
    let links = FileSet::from_keys(keys).find_in_cluster(gateway).await?;
    let mut removed = FileSet::default();
    let mut reverse_links = HashMap::new();
    for (id_hash, sha256) in versions {
        let key = build_link_key(id_hash, sha256);
        for value in links.iter_values(key) {
            removed.add_value(key, value);
            let reverse_key = build_link_key(get_target_hash(value), sha256);
            reverse_links.insert((reverse_key, id_hash), None);
        }
    }
    remove_with_reverse_links(gateway, removed, reverse_links).await
}

/// For each outdated document, the IDs of the documents that it has links to. They have its bytes,
/// unless the moved file has been edited.
pub(super) type LinkedIds = BTreeMap<String, Vec<String>>;

/// Copies the label changes of the outdated documents along their links, also in `stored_files`.
pub(super) async fn copy_label_changes(
    gateway: &GatewayClient,
    stored_files: &mut StoredFiles<'_>,
    options: &AddOptions,
    report: &mut Report,
) -> Result<LinkedIds> {
    let keys = stored_files.values().filter_map(build_document_key);
    let mut links = FileSet::from_keys(keys).find_in_cluster(gateway).await?;
    for stored in stored_files.values_mut() {
        let key = build_document_key(stored);
        stored.is_move_target = key.is_some_and(|key| links.has_value(key, MOVE_TARGET_VALUE));
        stored.has_moved_on = !stored.is_move_target
            && key.is_some_and(|key| links.iter_values(key).next().is_some());
    }
    let ids_by_key = resolve_link_targets(gateway, stored_files, &links).await?;
    let mut linked_ids = LinkedIds::new();
    let mut obsolete_links = FileSet::default();
    let has_file = |stored: &StoredFile| stored.input_file.is_some() && !stored.is_outdated();
    for stored in stored_files.values() {
        let Some((key, sha256)) = build_document_key(stored).zip(stored.document.sha256.as_ref())
        else {
            continue;
        };
        let mut ids = BTreeSet::new();
        for value in links.iter_values(key) {
            let target_key = build_link_key(get_target_hash(value), sha256);
            let Some(&id) = ids_by_key.get(&target_key) else { continue };
            if stored.is_outdated() {
                ids.insert(id.clone());
            } else if has_file(stored) && has_file(&stored_files[id]) {
                // The file is at both paths, so these are two files from now on.
                obsolete_links.add_value(key, value);
            }
        }
        if !ids.is_empty() {
            linked_ids.insert(stored.document.id.clone(), Vec::from_iter(ids));
        }
    }
    if !options.dry_run {
        obsolete_links.remove_from_cluster(gateway).await?;
    }
    // A file that has moved twice has a chain of links.
    let mut pending_ids = Vec::from_iter(linked_ids.keys());
    while let Some(from_id) = pending_ids.pop() {
        for to_id in linked_ids.get(from_id).into_iter().flatten() {
            if !is_copy_due(stored_files, &linked_ids, [from_id, to_id], options) {
                continue;
            }
            match copy_changes(gateway, stored_files, &mut links, [from_id, to_id], options).await {
                Ok(true) => pending_ids.push(to_id),
                Ok(false) => {}
                Err(error) => {
                    let context = format!("cannot copy the change of its labels to {to_id:?}");
                    report.record_failure(Path::new(from_id), &error.context(context));
                    stored_files.entry(from_id.clone()).and_modify(|stored| {
                        stored.has_pending_labels = true;
                    });
                }
            }
        }
    }
    Ok(linked_ids)
}

/// Returns the IDs of `stored_files` by their keys, and by the keys that the targets of `links` had
/// before an edit.
async fn resolve_link_targets<'a>(
    gateway: &GatewayClient,
    stored_files: &'a StoredFiles<'_>,
    links: &FileHistory,
) -> Result<HashMap<u64, &'a String>> {
    let mut ids_by_key: HashMap<_, _> = stored_files
        .iter()
        .filter_map(|(id, stored)| Some((build_document_key(stored)?, id)))
        .collect();
    let ids_by_hash: HashMap<_, _> = stored_files.keys().map(|id| (hash_source(id), id)).collect();
    let mut edited = HashMap::new();
    for stored in stored_files.values() {
        let version = build_document_key(stored).zip(stored.document.sha256.as_ref());
        let Some((key, sha256)) = version else { continue };
        for target_hash in links.iter_values(key).map(get_target_hash) {
            let target_key = build_link_key(target_hash, sha256);
            let id =
                ids_by_hash.get(&target_hash).filter(|_| !ids_by_key.contains_key(&target_key));
            edited.extend(id.map(|&id| (target_key, id)));
        }
    }
    let targets = FileSet::from_keys(edited.keys().copied()).find_in_cluster(gateway).await?;
    edited.retain(|&key, _| targets.has_value(key, MOVE_TARGET_VALUE));
    ids_by_key.extend(edited);
    Ok(ids_by_key)
}

/// Whether this command copies the label changes of the outdated `from_id` to `to_id`.
fn is_copy_due(
    stored_files: &StoredFiles<'_>,
    linked_ids: &LinkedIds,
    [from_id, to_id]: [&String; 2],
    options: &AddOptions,
) -> bool {
    let from = &stored_files[from_id];
    if !stored_files[to_id].is_outdated() {
        return !from.has_vanished || options.delete && from.is_from_given_directory;
    }
    if from.document.sha256 != stored_files[to_id].document.sha256 {
        return true;
    }
    // All documents of one file have links to each other. Any other that `to_id` has a link to is a
    // second copy of the original, which would get the changes of the first.
    let is_same_file = |id: &String| id == from_id || linked_ids[from_id].contains(id);
    linked_ids.get(to_id).into_iter().flatten().all(is_same_file)
}

/// Returns whether the labels of `to_id` have changed.
async fn copy_changes(
    gateway: &GatewayClient,
    stored_files: &mut StoredFiles<'_>,
    links: &mut FileHistory,
    [from_id, to_id]: [&String; 2],
    options: &AddOptions,
) -> Result<bool> {
    let (from, to) = (&stored_files[from_id], &stored_files[to_id].document);
    let (key, sha256) =
        build_document_key(from).zip(from.document.sha256.as_ref()).context("it has no content")?;
    let is_known = |label: &str| links.has_value(key, build_link_value(to_id, label));
    let from_labels = &from.document.keywords;
    let is_removed = |label: &&String| is_known(label) && !from_labels.contains(label);
    let removed = HashSet::from_iter(to.keywords.iter().filter(is_removed));
    let is_refused_move = is_known(REFUSED_MOVE_LABEL);
    let mut checked = removed.clone();
    checked.extend(to.keywords.iter().chain(from_labels).filter(|_| is_refused_move));
    // An admin removes a held label from the old document so that it can be deleted.
    let protected = find_protected_labels(gateway, checked).await?;
    let mut labels = to.keywords.clone();
    labels.retain(|label| !removed.contains(label) || protected.contains(label));
    // A refusal asks for protected labels, which replace others as a rule would have.
    let given = to.keywords.iter().filter(|label| is_refused_move && protected.contains(*label));
    let given = Vec::from_iter(given.cloned());
    let is_added = |label: &&String| {
        !is_known(label)
            && !to.keywords.contains(label)
            && (protected.contains(*label) || !is_label_replaced(label, from_labels, &given))
    };
    labels.extend(from_labels.iter().filter(is_added).cloned());
    let has_changed = labels != to.keywords;

    let values = from_labels.iter().map(String::as_str).chain([""]);
    let values = Vec::from_iter(values.map(|label| build_link_value(to_id, label)));
    let is_replaced = |value: u64| get_target_hash(value) == hash_source(to_id);
    let is_link_changed = links.replace_values(key, is_replaced, values);
    let mut patched = None;
    if !options.dry_run {
        if has_changed {
            send_label_patch(gateway, 0, to, &labels).await?;
            patched = gateway.find_document(0, to_id).await?;
        }
        if is_link_changed {
            store_links(gateway, &[MoveLink { from_id, to_id, sha256, labels: from_labels }])
                .await?;
        }
    }
    stored_files.entry(to_id.clone()).and_modify(|stored| match patched {
        Some(document) if document.sha256 == stored.document.sha256 => stored.document = document,
        _ => stored.document.keywords = labels,
    });
    Ok(has_changed)
}
