//! Makes the servers delete their garbage files and old log entries.

use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::codec;
use sealdex_protocol::command::Task;
use sealdex_protocol::limits::SESSION_TIMEOUT;
use sealdex_protocol::membership::Member;
use sealdex_protocol::message::Request;
use sealdex_protocol::state::ClusterState;
use sealdex_replica::{Maintenance, MaintenanceSetting};
use sealdex_transport::Lane;
use tokio::time::{Instant, sleep};

use super::{Indexer, get_unix_seconds};
use crate::cluster::POLL_INTERVAL;
use crate::settings::{decode_setting, get_setting, record_setting};
use crate::{Error, Result};

const PURGE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a server may refuse a purge that it can also run later.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest pause that an import survives, and the time that it then needs to read the log.
const IMPORT_READ_TIMEOUT: Duration = SESSION_TIMEOUT.saturating_add(Duration::from_secs(2));

/// A server may restart while it deletes its garbage.
const MAX_DELETION_ATTEMPTS: u32 = 3;

/// What one server did.
enum PurgeOutcome {
    Purged,
    Down,
    Failed(Error),
}

impl Indexer {
    /// Purges every server that is up. One that is down purges when it returns.
    pub async fn purge_servers(&self) -> Result<()> {
        self.request_purges(PURGE_TIMEOUT).await?.into_iter().next().map_or(Ok(()), Err)
    }

    /// Like [`Self::purge_servers`], but a server that fails, as with a full disk, counts as down.
    pub(super) async fn purge_servers_or_defer(&self) -> Result<()> {
        for error in self.request_purges(DEFERRAL_TIMEOUT).await? {
            tracing::warn!(%error, "a server will purge once it has recovered");
        }
        Ok(())
    }

    /// Like [`Self::purge_servers`], and stores the time for [`Self::is_purge_overdue`].
    pub(super) async fn run_periodic_purge(&self) -> Result<()> {
        let time = codec::encode(&get_unix_seconds());
        // A set that an import has just created has keywords of documents that no run has yet.
        let max_set_age = Duration::from_secs(self.config.purge_deadline_seconds) / 4;
        let set_error = self.purge_resident_set(max_set_age).await.err();
        let mut errors = self.request_purges(PURGE_TIMEOUT).await?;
        errors.extend(set_error);
        let expected_version = self.cluster.read_state(|state| {
            state.get_setting_version(&MaintenanceSetting::PurgeTime.get_name())
        });
        // A conflict means that another client has just purged, or that a key rotation will.
        _ = record_setting(&self.cluster, MaintenanceSetting::PurgeTime, expected_version, &time)
            .await?;
        errors.into_iter().next().map_or(Ok(()), Err)
    }

    /// Whether no client has purged for `interval`.
    pub(super) fn is_purge_overdue(&self, interval: Duration) -> bool {
        self.get_purge_age_seconds().is_some_and(|seconds| seconds > interval.as_secs())
    }

    /// Like [`Self::get_purge_age_seconds`], or longer if a deletion may have waited longer for its seal.
    pub fn get_unpurged_seconds(&self) -> Option<u64> {
        let unsealed_seconds =
            Some(self.watchdog.get_unsealed_seconds()).filter(|&seconds| seconds > 0);
        self.get_purge_age_seconds().max(unsealed_seconds)
    }

    /// Returns the time since any client's last periodic purge. Before the first purge, the oldest
    /// run stands for the last one.
    pub fn get_purge_age_seconds(&self) -> Option<u64> {
        let stored = get_setting(&self.cluster, &MaintenanceSetting::PurgeTime.get_name())
            .and_then(decode_setting::<u64>);
        let time = match stored {
            Ok((1.., time)) => Some(time),
            _ => {
                let catalog = self.snapshots.get_cached_catalog();
                catalog.runs.iter().map(|run| run.descriptor.purged.unix_seconds).min()
            }
        };
        time.map(|time| get_unix_seconds().abs_diff(time))
    }

    /// Returns the errors of the servers that are up and did not purge within `timeout`. The log
    /// orders those to purge later, like the servers that are down.
    async fn request_purges(&self, timeout: Duration) -> Result<Vec<Error>> {
        let cluster = &self.cluster;
        // Servers keep the state of the last checkpoint and every later command.
        cluster.log.commit_checkpoint().await?;
        let mut earlier = self.wait_for_import_reads().await;
        if cluster.servers.has_read_leases() {
            // What becomes garbage after this state may have readers for which this does not wait.
            let state = earlier.get_or_insert_with(|| cluster.read_state(ClusterState::clone));
            self.wait_for_readers(state.catalog.version).await?;
        }
        let request = &Request::Purge { index: cluster.get_index() };
        let (membership, deadline) = (cluster.get_membership(), Instant::now() + timeout);
        let members = membership.members.iter();
        let purges =
            members.map(|member| self.purge_server(member, request, earlier.as_ref(), deadline));
        let outcomes = join_all(purges).await;
        if outcomes.iter().any(|outcome| !matches!(outcome, PurgeOutcome::Purged)) {
            cluster.propose_command(Maintenance::RequestPurge).await??;
        }
        let errors = outcomes.into_iter().filter_map(|outcome| match outcome {
            PurgeOutcome::Failed(error) => Some(error),
            PurgeOutcome::Purged | PurgeOutcome::Down => None,
        });
        Ok(errors.collect())
    }

    /// Waits until no client reads a catalog before `version`, for as long as the purge deadline allows.
    pub(super) async fn wait_for_readers(&self, version: u64) -> Result<()> {
        Ok(self.cluster.servers.wait_for_readers(version, self.config.get_max_pin_age()).await?)
    }

    /// Gives running imports time to read the deletes in the objects of sealed updates. If any is still
    /// running then, returns the state whose garbage they no longer need.
    async fn wait_for_import_reads(&self) -> Option<ClusterState> {
        let cluster = &self.cluster;
        let sealed_index = cluster.read_state(|state| state.catalog.sealed_index);
        let has_reader = |state: &ClusterState| {
            let mut sessions = state.sessions.iter();
            sessions.any(|(id, session)| id.0 < sealed_index && session.task == Task::Import)
        };
        let earlier =
            cluster.read_state(|state| has_reader(state).then(|| ClusterState::clone(state)))?;
        let deadline = Instant::now() + IMPORT_READ_TIMEOUT;
        while Instant::now() < deadline && cluster.read_state(|state| has_reader(state)) {
            sleep(POLL_INTERVAL).await;
        }
        // In `earlier`, the files of an import that has just expired are no garbage.
        let has_import = |state: &ClusterState| {
            state.sessions.values().any(|session| session.task == Task::Import)
        };
        cluster.read_state(|state| has_import(state)).then_some(earlier)
    }

    async fn purge_server(
        &self,
        member: &Member,
        request: &Request,
        earlier: Option<&ClusterState>,
        deadline: Instant,
    ) -> PurgeOutcome {
        let (cluster, number) = (&self.cluster, member.id.number);
        let mut deletion_count = 0;
        while cluster.get_membership().get_member_by_number(number).is_some_and(|now| !now.is_down)
        {
            let call = cluster.context.connections.call(
                &member.address,
                Lane::Bulk,
                request,
                PURGE_TIMEOUT / 2,
            );
            match call.await {
                Ok(_) => {
                    deletion_count += 1;
                    match cluster
                        .servers
                        .collect_garbage_as_of(&member.address, true, earlier)
                        .await
                    {
                        Ok(()) => return PurgeOutcome::Purged,
                        Err(_) if deletion_count < MAX_DELETION_ATTEMPTS => {
                            sleep(POLL_INTERVAL).await
                        }
                        Err(error) => return PurgeOutcome::Failed(error.into()),
                    }
                }
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                Err(error) => {
                    let reason = format!("server {number} did not purge its files: {error}");
                    return PurgeOutcome::Failed(Error::Unavailable { reason });
                }
            }
        }
        PurgeOutcome::Down
    }
}
