//! Finds the objects of which a server lacks its fragment, and rebalances them at a bounded rate.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use sealdex_protocol::ObjectId;
use sealdex_protocol::command::Task;
use sealdex_protocol::state::ClusterState;
use sealdex_replica::FailedServers;
use sealdex_storage::rebalancing::iter_missing_holders;
use tokio::time::{Instant, sleep, sleep_until};

use super::Indexer;
use crate::Result;
use crate::cluster::run_blocking;
use crate::packs::list_transient_packs;

/// The time between two passes, and the least age of an object. Most new objects are soon replaced.
const PASS_INTERVAL: Duration = Duration::from_secs(15);
/// A batch, which has one session, ends at this many objects or bytes.
const BATCH_OBJECT_COUNT: usize = 16;
const BATCH_BYTES: u64 = 8 << 20;
/// An object counts as at least this many bytes, which bounds the rate of commands and fsyncs.
const MIN_OBJECT_BYTES: u64 = 1 << 20;

impl Indexer {
    /// Returns the ID and the length of each durable object that a server lacks a fragment of, unless a
    /// seal or packing is about to replace it. Visits every object.
    pub(crate) fn list_pending_objects(state: &ClusterState) -> Vec<(ObjectId, u64)> {
        let uploads = state.sessions.iter().filter(|(_, session)| session.task == Task::Upload);
        let upload_sessions = Vec::from_iter(uploads.clone().map(|(&id, _)| id));
        let (packs, boundaries) = (&state.added.packs, state.list_pack_boundaries());
        let mut transient: HashSet<ObjectId> =
            HashSet::from_iter(list_transient_packs(packs, &boundaries, &upload_sessions));
        transient.extend(uploads.flat_map(|(_, session)| &session.pinned_objects));
        transient.extend(state.tail.iter().flat_map(|entry| &entry.records.objects));
        let membership = &state.membership;
        let selected = state.objects.select_objects(|layout| {
            membership.is_durable(layout)
                && iter_missing_holders(membership, layout).next().is_some()
        });
        selected.filter(|(id, _)| !transient.contains(id)).collect()
    }

    pub(super) async fn run_rebalancing(self: Arc<Self>) {
        loop {
            let earlier = self.cluster.read_state(|state| state.objects.clone());
            sleep(PASS_INTERVAL).await;
            if let Err(error) = self.rebalance_objects(move |id| earlier.contains_object(id)).await
            {
                tracing::warn!(task = "rebalancing", %error, "failed");
            }
        }
    }

    /// Makes one pass over the objects that `is_selected`.
    pub async fn rebalance_objects(
        &self,
        is_selected: impl Fn(ObjectId) -> bool + Send + 'static,
    ) -> Result<()> {
        let state = self.cluster.read_state(ClusterState::clone);
        let list_pending = move || {
            let ids = Self::list_pending_objects(&state).into_iter().map(|(id, _)| id);
            let mut pending = Vec::from_iter(ids.filter(|&id| is_selected(id)));
            // Gateways divide the work by taking it in different orders.
            pending.shuffle(&mut rand::rng());
            pending
        };
        let mut pending = run_blocking(usize::MAX, list_pending).await?;
        let failed = FailedServers::default();
        while !pending.is_empty() {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            while batch.len() < BATCH_OBJECT_COUNT
                && byte_count < BATCH_BYTES
                && let Some(object) = pending.pop()
            {
                if let Some(length) = self.cluster.servers.measure_rebalancing(object, &failed) {
                    batch.push(object);
                    byte_count += length;
                }
                tokio::task::coop::consume_budget().await;
            }
            if !batch.is_empty() {
                self.rebalance_batch(&batch, &failed).await?;
            }
        }
        Ok(())
    }

    /// Returns no sooner than the rate limit allows.
    async fn rebalance_batch(&self, batch: &[ObjectId], failed: &FailedServers) -> Result<()> {
        let (start_time, servers) = (Instant::now(), &self.cluster.servers);
        let session = self.cluster.open_session(Task::Rebalance).await?;
        let transfers = batch.iter().map(async |&object| {
            let length = servers.measure_rebalancing(object, failed).unwrap_or(0);
            let result = servers.rebalance_object(object, session.id, failed).await;
            let result = result.inspect_err(|error| {
                tracing::debug!(%object, %error, "cannot rebalance an object");
            });
            result.unwrap_or(length).max(MIN_OBJECT_BYTES)
        });
        let byte_count: u64 = join_all(transfers).await.into_iter().sum();
        drop(session);
        let seconds = byte_count as f64 / self.config.rebalancing_bytes_per_second as f64;
        sleep_until(start_time + Duration::from_secs_f64(seconds)).await;
        Ok(())
    }
}
