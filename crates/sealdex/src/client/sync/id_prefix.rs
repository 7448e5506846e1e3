//! Chooses the prefix of the IDs of a new drive.

use std::collections::BTreeMap;
use std::path::{Component, Path};

use anyhow::Result;
use sealdex_api::{FindEntriesBody, digest_path};

use super::entries::{EntryCursor, find_entries};
use crate::client::GatewayClient;

const MAX_SAMPLED_ENTRIES: usize = 250;

/// Returns the prefix that most documents of an earlier release in the directory `source` have, if
/// that names more directories than `spelling`, as `/drive/hr/` does beside `./`. Otherwise returns
/// `spelling`, which ends with `/`.
///
/// A restricted caller writes a marker but registers no drive. So if the directory `was_added`, the
/// prefix of the documents of this release counts in any case.
pub(super) async fn choose_id_prefix(
    gateway: &GatewayClient,
    source: &str,
    spelling: String,
    was_added: bool,
) -> Result<String> {
    let (mut cursor, mut keys) = (EntryCursor::new(gateway, digest_path(source)), Vec::new());
    for _ in 0..MAX_SAMPLED_ENTRIES {
        let Some(entry) = cursor.pop_entry_if(|_| true).await? else { break };
        let is_sample = entry.has_document && (was_added || entry.state.is_unlisted());
        keys.extend(is_sample.then_some(entry.key));
    }
    if keys.is_empty() {
        return Ok(spelling);
    }
    let entries =
        find_entries(gateway, &FindEntriesBody { keys, ..Default::default() }).await?.entries;
    let prefixes = entries.iter().filter_map(|found| {
        let document = found.document.as_ref()?;
        document.id.strip_suffix(document.source.as_ref()?.strip_prefix(source)?)
    });
    let mut counts = BTreeMap::<&str, usize>::new();
    for prefix in prefixes.filter(|prefix| prefix.is_empty() || prefix.ends_with('/')) {
        *counts.entry(prefix).or_default() += 1;
    }
    let most_common = counts.into_iter().max_by_key(|&(prefix, count)| (count, prefix == spelling));
    let is_established = entries.iter().all(|found| !found.entry.state.is_unlisted());
    let stored = most_common
        .filter(|(prefix, _)| is_established || count_names(prefix) > count_names(&spelling));
    Ok(stored.map_or(spelling, |(prefix, _)| prefix.to_owned()))
}

fn count_names(directory: &str) -> usize {
    Path::new(directory).components().filter(|part| matches!(part, Component::Normal(_))).count()
}
