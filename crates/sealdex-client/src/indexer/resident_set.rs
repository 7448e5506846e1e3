//! Makes the cluster's [`ResidentSet`] follow the collection.
//!
//! Builds add the keywords that have become common, by compare-and-swap. Purges remove those that
//! are gone. When a change concerns many stored lists, merges rewrite the older segments.

use std::time::Duration;

use sealdex_protocol::command::Task;
use sealdex_protocol::{SessionId, Shard};
use sealdex_scheme::resident::{KeywordCounts, ResidentSet};
use sealdex_scheme::segment::Vocabulary;

use super::resident_setting::StoredSet;
use super::{Indexer, get_unix_seconds};
use crate::Result;
use crate::cluster::run_blocking;
use crate::snapshot::{CatalogView, RunView};

/// A build keeps the present set if the indexes from which it would count take longer to load.
const COUNT_TIMEOUT: Duration = Duration::from_secs(10);
/// A build counts keywords if its documents are at least one in this many of its shard's.
const MIN_SHARE_DIVISOR: u64 = 16;
/// A purge counts keywords in a shard with at least this many pairs, or else in all runs.
const MIN_PURGE_SAMPLE_PAIRS: u64 = 1 << 25;

impl Indexer {
    /// Returns the set for the segment of `shard` that `session` builds from `vocabulary`.
    pub(super) async fn select_resident_set(
        &self,
        session: SessionId,
        shard: Shard,
        vocabulary: Vocabulary,
    ) -> Result<(Vocabulary, ResidentSet)> {
        let limits = self.config.get_build_options().get_resident_limits();
        if limits.min_keyword_count == 0 {
            return Ok((vocabulary, ResidentSet::default()));
        }
        let task =
            self.cluster.read_state(|state| Some(state.sessions.get(&session)?.task.clone()));
        let (_, current) = self.resident_set.get_value(&self.cluster)?;
        let catalog = self.snapshots.load_catalog().await?;
        let document_count = u64::from(vocabulary.count_documents()) << shard.depth;
        let min_count = (catalog.stored_document_count / MIN_SHARE_DIVISOR)
            .min(limits.max_stored_list_documents / 2);
        let is_full = current.set.count_keywords() >= limits.min_keyword_count;
        // The catalog has the documents of a merge. Searches wait for a rebuild.
        let counts = match task {
            Some(Task::Rebuild(_)) => None,
            _ if is_full && document_count < min_count => None,
            _ => self.count_existing_keywords(&catalog, shard).await,
        };
        drop(catalog);
        let has_new_documents = counts.is_none() || !matches!(task, Some(Task::Merge(_)));
        if counts.is_none() && current.set.count_keywords() > 0 {
            return Ok((vocabulary, current.set.clone()));
        }
        let (vocabulary, counts) = run_blocking(usize::MAX, move || {
            let mut counts = counts.unwrap_or_default();
            if has_new_documents {
                vocabulary.add_counts(shard.depth, &mut counts);
            }
            (vocabulary, counts)
        })
        .await?;
        let stored = self.resident_set.update_value(&self.cluster, move |stored| {
            let is_empty = stored.set.count_keywords() == 0;
            Some(StoredSet {
                set: stored.set.add_common_keywords(&counts, limits)?,
                purged_unix_seconds: match is_empty {
                    true => get_unix_seconds(),
                    false => stored.purged_unix_seconds,
                },
            })
        });
        Ok((vocabulary, stored.await?.set.clone()))
    }

    /// Counts in the first leaf of `shard`. Returns `None` if an index is unavailable.
    async fn count_existing_keywords(
        &self,
        catalog: &CatalogView,
        shard: Shard,
    ) -> Option<KeywordCounts> {
        let shift = catalog.leaf_depth.saturating_sub(shard.depth);
        let leaf = Shard { depth: shard.depth + shift, prefix: shard.prefix << shift };
        if catalog.runs.iter().any(|run| self.is_segment_lost(run)) {
            return None;
        }
        let count = catalog.count_keywords(&self.cluster, leaf);
        tokio::time::timeout(COUNT_TIMEOUT, count).await.ok()?.ok()
    }

    /// Removes the keywords of deleted documents from the set, unless that was done within `max_age`.
    /// It writes the setting in any case, so that servers do not learn whether there were any.
    pub(super) async fn purge_resident_set(&self, max_age: Duration) -> Result<()> {
        let limits = self.config.get_build_options().get_resident_limits();
        let (version, stored) = self.resident_set.get_value(&self.cluster)?;
        let purged_unix_seconds = get_unix_seconds();
        let age = purged_unix_seconds.abs_diff(stored.purged_unix_seconds);
        if version == 0 || age < max_age.as_secs() {
            return Ok(());
        }
        let catalog = self.load_latest_catalog().await?;
        let pair_count: u64 = catalog.runs.iter().map(|run| run.descriptor.pair_count).sum();
        let depth = (pair_count / MIN_PURGE_SAMPLE_PAIRS).max(1).ilog2() as u8;
        let shard = Shard { depth: depth.min(catalog.leaf_depth), prefix: 0 };
        let counts = catalog.count_keywords(&self.cluster, shard).await?;
        drop(catalog);
        let update = self.resident_set.update_value(&self.cluster, move |stored| {
            let set = stored.set.remove_rare_keywords(&counts, limits);
            Some(StoredSet { set, purged_unix_seconds })
        });
        update.await.map(drop)
    }

    /// Whether the segment of `run` is loaded, and stores many lists that should be resident.
    pub(super) fn has_outdated_residents(&self, run: &RunView) -> bool {
        let reader = run.get_resident_index().and_then(|_| run.get_reader());
        self.config.resident_keyword_count > 0
            && reader.zip(self.resident_set.get_value(&self.cluster).ok()).is_some_and(
                |(reader, (_, stored))| {
                    reader.get_resident_generation() < stored.set.get_generation()
                },
            )
    }
}
