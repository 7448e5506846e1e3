//! Seals and compactions on request.

use std::time::Duration;

use foldhash::HashSet;
use rand::seq::SliceRandom;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::command::Task;
use sealdex_protocol::pack::Address;
use sealdex_protocol::state::{ClusterState, Session};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_replica::Maintenance;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Indexer, MergePlan};
use crate::cluster::{POLL_INTERVAL, retry_long_operation, retry_operation, run_concurrently};
use crate::packs::CollectionScope;
use crate::snapshot::CatalogView;
use crate::{Client, Result};

/// Exceeds the `SESSION_LIFETIME` of a shared upload session by the time to close it.
const UPLOAD_SESSION_TIMEOUT: Duration = Duration::from_secs(15);
/// A server could renew a repair's session forever. An honest one starts that repair again.
const REPAIR_SESSION_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 3 } else { 60 });

impl Client {
    /// Moves every update that was acknowledged before the call from the tail into runs.
    pub async fn seal(&self) -> Result<()> {
        self.0.indexer.seal_acknowledged_updates().await
    }

    /// Seals the tail, merges each shard into one run, and removes the documents that were deleted
    /// or replaced before the call from the servers' files. It waits for scans in progress, and for
    /// the unread results, hits and contents of earlier searches. A server that is marked as down removes them when it returns.
    pub async fn compact(&self) -> Result<()> {
        let indexer = &self.0.indexer;
        self.seal().await?;
        self.synchronize().await?;
        let (index, version) =
            self.0.cluster.read_state(|state| (state.index, state.catalog.version));
        let uploads = indexer.list_sessions(|task| *task == Task::Upload);
        let upload_deadline = Instant::now() + UPLOAD_SESSION_TIMEOUT;
        let (objects, ()) =
            tokio::try_join!(indexer.list_objects_after_merges(), indexer.merge_shards(version))?;
        self.remove_objects(objects, version).await?;
        indexer.end_pack_sessions(index).await?;
        // A retry that was deduplicated leaves its copy of a content in a shared session. A session
        // that outlasts the deadline belongs to a single upload that is still running.
        for session in uploads {
            timeout_at(upload_deadline, indexer.wait_for_session_end(session))
                .await
                .unwrap_or(Ok(()))?;
        }
        indexer.end_pack_sessions(index).await?;
        indexer.collect_contents(CollectionScope::All, None).await?;
        // A server keeps what a repair has copied until its session ends, even if it was replaced.
        let rebalancing = indexer.list_sessions(|task| *task == Task::Rebalance);
        indexer.end_repair_sessions().await?;
        for session in rebalancing {
            indexer.wait_for_session_end(session).await?;
        }
        indexer.snapshots.wait_for_transition().await?;
        retry_operation(|| indexer.purge_resident_set(Duration::ZERO)).await?;
        indexer.purge_servers().await
    }

    /// Returns once the catalog has none of `objects` that may hold a content which was deleted by
    /// the catalog's `version`. After the merges, relabeled records and sessions can still keep some.
    async fn remove_objects(&self, mut objects: HashSet<ObjectId>, version: u64) -> Result<()> {
        let (cluster, indexer) = (&self.0.cluster, &self.0.indexer);
        loop {
            let catalog = indexer.load_latest_catalog().await?;
            indexer.retain_unpurged(&mut objects, &catalog, version);
            if objects.is_empty() {
                return Ok(());
            }
            let is_affected =
                |envelope: &Envelope| envelope.objects.iter().any(|id| objects.contains(id));
            let runs = indexer.summarize_runs(&catalog, 0).into_iter().zip(&catalog.runs);
            let runs = runs.filter(|(_, view)| is_affected(&view.run.descriptor));
            let plans = Vec::from_iter(runs.map(|(run, _)| MergePlan::from_run(&run)));
            drop(catalog);
            let is_tail_affected = cluster
                .read_state(|state| state.tail.iter().any(|next| is_affected(&next.records)));
            if is_tail_affected {
                if self.relocate_contents(&objects).await.is_err() {
                    self.synchronize().await?;
                    retry_operation(|| self.relocate_contents(&objects)).await?;
                }
                self.seal().await?;
            } else if plans.is_empty() {
                indexer.release_pinned_objects().await?;
            }
            if !plans.is_empty() {
                indexer.run_merges(plans).await?;
            }
        }
    }
}

impl Indexer {
    /// Merges until no plan has an input that was purged before the catalog's `version`.
    async fn merge_shards(&self, version: u64) -> Result<()> {
        loop {
            let catalog = self.load_latest_catalog().await?;
            let mut plans = self.plan_merges(&catalog, version);
            plans.retain(|plan| {
                let mut inputs = plan.inputs.iter().filter_map(|&run| catalog.get_run(run));
                inputs.any(|run| run.descriptor.purged.version < version)
            });
            if plans.is_empty() {
                return Ok(());
            }
            self.run_merges(plans).await?;
        }
    }

    /// Lists the catalog's objects once the current merges and relocations have ended. Those may
    /// have copied a content before its deletion, into an object that is not in the catalog yet.
    async fn list_objects_after_merges(&self) -> Result<HashSet<ObjectId>> {
        for session in self.list_sessions(|task| matches!(task, Task::Merge(_))) {
            self.wait_for_session_end(session).await?;
        }
        let cluster = &self.cluster;
        Ok(cluster.read_state(|state| state.objects.iter_ids(..).collect()))
    }

    fn list_sessions(&self, is_selected: impl Fn(&Task) -> bool) -> Vec<SessionId> {
        self.cluster.read_state(|state| {
            let sessions = state.sessions.iter().filter(|(_, open)| is_selected(&open.task));
            sessions.map(|(&id, _)| id).collect()
        })
    }

    async fn wait_for_session_end(&self, session: SessionId) -> Result<()> {
        loop {
            retry_operation(|| self.cluster.run_barrier()).await?;
            if self.cluster.read_state(|state| state.is_session_closed(session)) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Runs those of `plans` that no other client has claimed, and pauses if there was none.
    async fn run_merges(&self, mut plans: Vec<MergePlan>) -> Result<()> {
        plans.shuffle(&mut rand::rng());
        let merges = plans.iter().map(|plan| async {
            let _permit = self.get_merge_permits(plan.weight).acquire().await?;
            retry_long_operation(|| self.merge_runs(plan)).await
        });
        if !run_concurrently(4, merges.collect()).await?.contains(&true) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Removes from `objects` those that have left the catalog, or hold nothing that was deleted by
    /// its `version`.
    fn retain_unpurged(
        &self,
        objects: &mut HashSet<ObjectId>,
        catalog: &CatalogView,
        version: u64,
    ) {
        let purged_runs = catalog.runs.iter().filter(|run| {
            !run.may_have_unpacked_contents()
                && (run.descriptor.purged.version >= version || run.deleted_count == 0)
        });
        self.cluster.read_state(|state| {
            let settings = state.iter_encrypted_settings().map(|(_, setting)| &setting.value);
            let runs = purged_runs.chain(&catalog.row_runs).map(|view| &view.run.descriptor);
            for envelope in settings
                .chain(&state.catalog.deletions)
                .chain(runs)
                .chain(state.added.jobs.iter_envelopes())
            {
                envelope.objects.iter().for_each(|object| _ = objects.remove(object));
            }
            state.added.packs.iter_packs().for_each(|pack| _ = objects.remove(&pack.object));
            objects.retain(|&object| state.objects.contains_object(object));
        });
    }

    /// Ends the current sessions that keep replaced objects in the catalog.
    async fn release_pinned_objects(&self) -> Result<()> {
        self.end_sessions(|_, _, session| !session.pinned_objects.is_empty()).await
    }

    /// Waits for the current repairs, and closes the sessions of those that outlast the timeout.
    async fn end_repair_sessions(&self) -> Result<()> {
        let deadline = Instant::now() + REPAIR_SESSION_TIMEOUT;
        for session in self.list_sessions(|task| *task == Task::Repair) {
            if timeout_at(deadline, self.wait_for_session_end(session)).await.is_err() {
                _ = self.cluster.propose_command(Maintenance::CloseSession(session)).await?;
            }
            self.wait_for_session_end(session).await?;
        }
        Ok(())
    }

    /// Ends the sessions up to `index` that have added a pack, because it is not collected before.
    async fn end_pack_sessions(&self, index: u64) -> Result<()> {
        self.end_sessions(|state, id, session| {
            let addresses = Address::from_session(id)..Address::from_session(SessionId(id.0 + 1));
            id.0 <= index
                && session.task.can_upload_contents()
                && state.added.packs.iter_overlapping(addresses).next().is_some()
        })
        .await
    }

    /// Writers retry under a new session, but a scan or an import cannot, so it is waited for.
    async fn end_sessions(
        &self,
        is_selected: impl Fn(&ClusterState, SessionId, &Session) -> bool,
    ) -> Result<()> {
        let cluster = &self.cluster;
        let selected = cluster.read_state(|state| {
            let sessions =
                state.sessions.iter().filter(|(id, open)| is_selected(state, **id, open));
            Vec::from_iter(sessions.map(|(&id, open)| (id, open.task == Task::Upload)))
        });
        for (session, is_upload) in selected {
            if is_upload {
                _ = cluster.propose_command(Maintenance::CloseSession(session)).await?;
            }
            self.wait_for_session_end(session).await?;
        }
        Ok(())
    }
}
