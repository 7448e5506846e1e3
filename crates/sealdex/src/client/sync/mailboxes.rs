//! Compares the messages of changed files with those of the stored mailboxes that they may continue.
//!
//! Parsing is slow, so it omits the two ordinary cases: a mailbox that has grown in place, and one that
//! has moved with its bytes. Only the keys of messages leave the parser, and none is written to a disk.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::ControlFlow;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{FileQuery, FindEntriesBody, SearchBody, SearchResponse, hash_text};
use sealdex_extract::{ExtractOptions, find_message_identity, is_mailbox, list_member_keys};

use super::entries::find_entries;
use super::evidence::{ChangedFile, Evidence, MessageOverlap, Presence};
use super::local_file::{LocalFile, read_head};
use super::overlap::is_container;
use super::upload::format_file_name;
use crate::client::GatewayClient;

const MEMBER_SEPARATOR: &str = "!/";
/// A member whose ID would be too long has a hash of its key instead.
const HASHED_KEY_LENGTH: usize = 32;
/// One of these must be stored for a mailbox to count as grown. Any of them may be deleted.
const LEADING_MESSAGE_COUNT: usize = 8;
const MAX_CONCURRENT_MAILBOXES: usize = 4;

/// The hashes of the identities of messages.
type Messages = HashSet<u64>;

/// Returns what [`Evidence::message_overlaps`] describes.
pub(super) async fn compare_mailboxes(
    gateway: &GatewayClient,
    evidence: &Evidence,
) -> Result<BTreeMap<(usize, usize), MessageOverlap>> {
    let Evidence { files, entries, .. } = evidence;
    let mut containers = BTreeSet::from_iter(
        (0..entries.len())
            .filter(|&index| entries[index].has_left() && is_container(&entries[index])),
    );
    if containers.is_empty() {
        return Ok(BTreeMap::new());
    }
    let mailboxes = (0..files.len()).filter(|&index| {
        let file = &files[index].file;
        read_head(&file.path).is_ok_and(|head| is_mailbox(&head, &format_file_name(&file.path)))
    });
    let mut candidates = BTreeSet::from_iter(mailboxes);
    remove_exact_moves(evidence, &mut candidates, &mut containers);
    let grown = map_concurrently(candidates.clone(), async |index| {
        Ok(has_grown(gateway, evidence, index).await?.then_some(()))
    });
    let grown = grown.await?;
    candidates.retain(|index| !grown.contains_key(index));
    let is_related = |file: usize, entry: usize| {
        let (ChangedFile { file, own_entry }, stored) = (&files[file], &entries[entry]);
        *own_entry == Some(entry)
            || file.content == stored.key.content
            || file.has_birth_time(&stored.state)
            || stored.presence == Presence::Missing && stored.path.last() == file.path_digest.last()
    };
    for own_entry in grown.keys().flat_map(|&index| files[index].own_entry) {
        if !candidates.iter().any(|&index| is_related(index, own_entry)) {
            containers.remove(&own_entry);
        }
    }
    let own_files = (0..files.len())
        .filter(|&index| files[index].own_entry.is_some_and(|own| containers.contains(&own)));
    candidates.extend(own_files);
    containers.retain(|_| !candidates.is_empty());

    let list_messages =
        async |index| fetch_messages(gateway, &evidence.get_document(index).id).await;
    let stored_messages = map_concurrently(containers, list_messages).await?;
    let mut holders = HashMap::<u64, Vec<usize>>::new();
    for (&index, messages) in &stored_messages {
        messages.iter().for_each(|&message| holders.entry(message).or_default().push(index));
    }
    candidates.retain(|_| !stored_messages.is_empty());
    let shared_counts = map_concurrently(candidates, async |index| {
        let Some(keys) = read_keys(&files[index].file, usize::MAX).await? else { return Ok(None) };
        let mut counts = HashMap::<usize, usize>::new();
        for message in hash_messages(keys.iter().map(String::as_str)) {
            let indexes = holders.get(&message).into_iter().flatten();
            indexes.for_each(|&entry| *counts.entry(entry).or_default() += 1);
        }
        Ok(Some(counts))
    });
    let mut overlaps = BTreeMap::new();
    for (file, counts) in shared_counts.await? {
        for (&entry, messages) in &stored_messages {
            let shared_count = counts.get(&entry).copied().unwrap_or_default();
            if shared_count > 0 || is_related(file, entry) {
                let overlap = MessageOverlap { shared_count, stored_count: messages.len() };
                overlaps.insert((file, entry), overlap);
            }
        }
    }
    Ok(overlaps)
}

/// Removes the missing `containers` whose bytes a file at a new path has, and those `files`.
fn remove_exact_moves(
    evidence: &Evidence,
    files: &mut BTreeSet<usize>,
    containers: &mut BTreeSet<usize>,
) {
    let get_entry_content = |&index: &usize| {
        let entry = &evidence.entries[index];
        (entry.presence == Presence::Missing).then_some(entry.key.content)
    };
    let get_file_content = |&index: &usize| {
        let ChangedFile { file, own_entry } = &evidence.files[index];
        own_entry.is_none().then_some(file.content)
    };
    let missing = HashSet::<_>::from_iter(containers.iter().filter_map(get_entry_content));
    let moved = files.iter().filter_map(get_file_content).filter(|own| missing.contains(own));
    let moved = HashSet::<_>::from_iter(moved);
    files.retain(|index| get_file_content(index).is_none_or(|own| !moved.contains(&own)));
    containers.retain(|index| get_entry_content(index).is_none_or(|own| !moved.contains(&own)));
}

/// Whether the file at `index` has the birth time and one of the first messages of its own mailbox.
async fn has_grown(gateway: &GatewayClient, evidence: &Evidence, index: usize) -> Result<bool> {
    let ChangedFile { file, own_entry } = &evidence.files[index];
    let Some(own) = own_entry.filter(|&own| {
        let entry = &evidence.entries[own];
        is_container(entry)
            && (entry.state.birth_time == file.state.birth_time || entry.state.is_unlisted())
    }) else {
        return Ok(false);
    };
    if !evidence.entries[own].has_left() {
        return Ok(true);
    }
    let keys = read_keys(file, LEADING_MESSAGE_COUNT).await?.unwrap_or_default();
    let queries = keys.iter().map(|key| FileQuery {
        source: file.source.clone(),
        id: [&evidence.get_document(own).id, MEMBER_SEPARATOR, key].concat(),
        sha256: file.sha256.clone(),
        birth_time: 0,
    });
    let queries = queries.filter(|query| query.id.len() <= sealdex_protocol::limits::MAX_ID_BYTES);
    let body = FindEntriesBody { files: queries.collect(), ..Default::default() };
    Ok(!find_entries(gateway, &body).await?.documents.is_empty())
}

/// Returns `None` if the container `id` is no mailbox, has no message, or has IDs without their keys.
async fn fetch_messages(gateway: &GatewayClient, id: &str) -> Result<Option<Messages>> {
    let body = SearchBody { container_id: Some(id.into()), ..SearchBody::default() };
    let SearchResponse { ids, .. } = gateway.send_json(Method::POST, "/v1/search", &body).await?;
    let keys = ids.iter().filter_map(|own| own.strip_prefix(id)?.strip_prefix(MEMBER_SEPARATOR));
    let is_hashed = |key: &str| key.len() == HASHED_KEY_LENGTH && hex::decode(key).is_ok();
    let messages = hash_messages(keys.clone());
    Ok((!messages.is_empty() && !keys.clone().any(is_hashed)).then_some(messages))
}

fn hash_messages<'a>(keys: impl Iterator<Item = &'a str>) -> Messages {
    keys.filter_map(find_message_identity).map(hash_text).collect()
}

/// Returns the first `max_count` keys of the members of `file`, or `None` if it cannot be read.
async fn read_keys(file: &LocalFile, max_count: usize) -> Result<Option<Vec<String>>> {
    let worker_program = Some(std::env::current_exe()?);
    let (path, options) =
        (file.path.clone(), ExtractOptions { worker_program, ..Default::default() });
    let list_keys = move || {
        let mut keys = Vec::new();
        let is_intact = list_member_keys(&path, &format_file_name(&path), &options, |key| {
            keys.push(key);
            if keys.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        is_intact.then_some(keys)
    };
    Ok(tokio::task::spawn_blocking(list_keys).await?)
}

/// Returns the results of `compute` that are not `None`, by their indexes.
async fn map_concurrently<T>(
    indexes: BTreeSet<usize>,
    compute: impl AsyncFn(usize) -> Result<Option<T>>,
) -> Result<BTreeMap<usize, T>> {
    let compute = &compute;
    let tasks = futures::stream::iter(indexes)
        .map(|index| async move { anyhow::Ok(compute(index).await?.map(|value| (index, value))) });
    let results: Vec<_> = tasks.buffer_unordered(MAX_CONCURRENT_MAILBOXES).try_collect().await?;
    Ok(results.into_iter().flatten().collect())
}
