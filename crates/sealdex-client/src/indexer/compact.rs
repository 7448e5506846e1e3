//! Seals and compactions on request.

use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use sealdex_protocol::command::Task;
use sealdex_protocol::message::Request;
use sealdex_transport::Lane;
use tokio::time::sleep;

use super::Indexer;
use crate::attempt::proposal::Maintenance;
use crate::cluster::{POLL_INTERVAL, retry_operation, run_concurrently};
use crate::{Client, Error, Result};

const PURGE_TIMEOUT: Duration = Duration::from_secs(30);

impl Client {
    /// Moves every update that was acknowledged before the call from the tail into runs.
    pub async fn seal(&self) -> Result<()> {
        self.0.indexer.seal_acknowledged_updates().await
    }

    /// Seals the tail, merges each shard into one run, and removes the documents that were deleted
    /// or replaced before the call from the servers' files. It waits for scans in progress. A
    /// server that is marked as down removes them when it returns.
    pub async fn compact(&self) -> Result<()> {
        let indexer = &self.0.indexer;
        self.seal().await?;
        let version = indexer.load_latest_catalog().await?.source.version;
        loop {
            let catalog = indexer.load_latest_catalog().await?;
            let mut plans = indexer.plan_merges(&catalog, version);
            plans.retain(|plan| {
                let mut inputs = plan.inputs.iter().filter_map(|&run| catalog.get_run(run));
                inputs.any(|run| run.descriptor.purged.version < version)
            });
            if plans.is_empty() {
                break;
            }
            plans.shuffle(&mut rand::rng());
            let merges = plans.iter().map(|plan| async {
                let _permit = indexer.get_merge_permits(plan.weight).acquire().await?;
                // The first attempt of a large merge may outlast the whole retry period.
                match indexer.merge_runs(plan).await {
                    Err(_) => retry_operation(|| indexer.merge_runs(plan)).await,
                    result => result,
                }
            });
            if !run_concurrently(4, merges.collect()).await?.contains(&true) {
                sleep(POLL_INTERVAL).await;
            }
        }
        indexer.release_pinned_objects().await?;
        indexer.snapshots.wait_for_transition().await?;
        indexer.purge_servers().await
    }
}

impl Indexer {
    /// Ends the current sessions that keep replaced objects in the catalog. Writers retry under a
    /// new session, but a scan cannot, so it is waited for.
    async fn release_pinned_objects(&self) -> Result<()> {
        let cluster = &self.cluster;
        let pinning = cluster.read_state(|state| {
            let sessions =
                state.sessions.iter().filter(|(_, open)| !open.pinned_objects.is_empty());
            Vec::from_iter(sessions.map(|(&id, open)| (id, open.task == Task::Upload)))
        });
        for (session, is_upload) in pinning {
            if is_upload {
                _ = cluster.propose_command(Maintenance::CloseSession(session)).await?;
            }
            cluster.run_barrier().await?;
            while !cluster.read_state(|state| state.is_session_closed(session)) {
                sleep(POLL_INTERVAL).await;
                cluster.run_barrier().await?;
            }
        }
        Ok(())
    }

    /// Makes every server that is up delete its garbage files and old log entries.
    pub async fn purge_servers(&self) -> Result<()> {
        let cluster = &self.cluster;
        // Servers keep the state of the last checkpoint and every later command.
        cluster.commit_checkpoint().await?;
        let request = &Request::Purge { index: cluster.get_index() };
        let membership = cluster.get_membership();
        let purges = membership.members.iter().map(|member| async move {
            let deadline = tokio::time::Instant::now() + PURGE_TIMEOUT;
            let number = member.id.number;
            while cluster
                .get_membership()
                .get_member_by_number(number)
                .is_some_and(|now| !now.is_down)
            {
                match cluster
                    .connections
                    .call(&member.address, Lane::Bulk, request, PURGE_TIMEOUT / 2)
                    .await
                {
                    Ok(_) => {
                        return cluster.collect_garbage(&member.address, true).await.map(|()| true);
                    }
                    Err(_) if tokio::time::Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                    Err(error) => {
                        return Err(Error::Unavailable {
                            reason: format!("server {number} did not purge its files: {error}"),
                        });
                    }
                }
            }
            Ok(false)
        });
        let is_purged: Vec<bool> = join_all(purges).await.into_iter().collect::<Result<_>>()?;
        if is_purged.contains(&false) {
            cluster.propose_command(Maintenance::RequestPurge).await??;
        }
        Ok(())
    }
}
