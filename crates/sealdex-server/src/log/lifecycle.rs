//! Takes a server from the files on its disk to an active replica.
//!
//! An intact log resumes its incarnation. A missing, corrupt or stale log is replaced by an empty
//! one under a new incarnation, but only after a quorum has committed that replacement: until
//! then the files may be the last copy.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::announcements::{ANNOUNCEMENT_INTERVAL, run_announcements};
use super::disk::{CheckDepth, Identity, LogDirectory, create_corruption_error, is_corruption};
use super::handle::LogHandle;
use super::local_log::{Log, NOT_A_MEMBER, RETRY_INTERVAL};
use super::recovery::decision::RecoveryDecision;
use super::recovery::reports::{Report, Reports};
use super::recovery::verification;
use super::replica::{Replica, ReplicaFiles};
use super::types::to_server_id;
use super::{election, entry_relay, failure_detector, latency, leader, marker_updates, truncation};
use crate::Error;

/// How long a restarted server listens for the announcements of servers that its log lacks, before
/// it lets the servers in that log vouch for it without a leader.
const LISTENING_PERIOD: Duration = ANNOUNCEMENT_INTERVAL.saturating_mul(4);
/// A replica that hears from no leader asks this often whether it has been replaced.
const REVERIFICATION_INTERVAL: Duration = Duration::from_secs(2);
/// Raft reads the files only at the start. Without a periodic check of their checksums, damage
/// could accumulate unnoticed on a majority of the servers.
const SCRUB_INTERVAL: Duration = Duration::from_secs(600);

impl Log {
    /// Returns once the server has an active replica, however long that takes.
    pub async fn start_replica(&self) -> Result<LogHandle, Error> {
        loop {
            match self.open_replica().await {
                Ok(replica) if self.verify_replica(&replica).await => {
                    tracing::info!(server = %to_server_id(replica.node), "the log is verified");
                    return Ok(LogHandle(replica));
                }
                Ok(replica) => self.retire_replica(&replica).await?,
                Err(Error::DataDirectory { error, .. }) if is_corruption(&error) => {
                    tracing::warn!(%error, "the log is missing or corrupt; joining as a learner");
                }
                Err(error) => return Err(error),
            }
            self.has_lost_log.store(true, Ordering::SeqCst);
            let identity = self.create_identity(self.obtain_incarnation().await, false);
            self.access_directory(move |directory| {
                directory.clear_log()?;
                directory.write_identity(&identity)
            })
            .await?;
        }
    }

    /// Returns when the active replica has turned out to be stale, and has been stopped.
    pub async fn monitor_replica(&self, handle: &LogHandle) -> Result<(), Error> {
        let replica = &handle.0;
        let mut scrub_time = Instant::now();
        let wait_for_request = async || {
            sleep(RETRY_INTERVAL).await;
            let requested = self.announced_peers.verification_requested.notified();
            timeout(REVERIFICATION_INTERVAL - RETRY_INTERVAL, requested).await.is_ok()
        };
        while let Some(is_requested) = replica.stop.run_until_cancelled(wait_for_request()).await {
            if let Err(error) = replica.get_metrics().running_state
                && replica.is_active()
            {
                return Err(Error::Consensus { reason: error.to_string() });
            }
            let mut depth = CheckDepth::Lengths;
            if scrub_time.elapsed() >= SCRUB_INTERVAL {
                depth = CheckDepth::Checksums;
                scrub_time = Instant::now();
            }
            _ = self.scrub_files(depth).await;
            if replica.get_leader_term().is_some() {
                replica.timer.record_leader_contact();
            }
            let member = replica.get_membership().get_member_by_number(self.config.number).cloned();
            if is_requested
                || replica.timer.get_time_without_leader() > REVERIFICATION_INTERVAL
                || member.is_some_and(|member| member.id != handle.server_id())
            {
                let (reports, decision) = self.collect_reports(replica).await;
                if decision == RecoveryDecision::Rejoin {
                    break;
                }
                if replica.timer.is_before_first_leader() || replica.lacks_required_log() {
                    let longest_log = reports.find_longest_log(Report::can_campaign);
                    replica.required_log.record_longest_log(longest_log);
                    // The server with the longer log may have a term in which this disk has voted.
                    if decision.get_covering_entry().is_some()
                        && replica.lacks_required_log()
                        && replica.required_log.awaits_witnesses()
                        && replica.skip_terms().await
                    {
                        replica.required_log.record_witnesses();
                    }
                }
                // Another data directory has replaced this incarnation, which is intact and still votes.
                if let Some((leader, report)) = reports.find_leader() {
                    _ = self.propose_incarnation(leader, report, handle.server_id()).await;
                }
            } else {
                self.announced_peers.clear();
            }
        }
        self.retire_replica(replica).await
    }

    async fn open_replica(&self) -> Result<Arc<Replica>, Error> {
        let identity @ Identity { server, is_stale, .. } =
            self.access_directory(LogDirectory::read_identity).await?;
        identity.check_owner(&self.config)?;
        if is_stale {
            let error = io::Error::new(io::ErrorKind::InvalidData, "it is marked as stale");
            return Err(self.directory.wrap_error(error));
        }
        self.access_directory(LogDirectory::upgrade_identity).await?;
        let files = self.access_directory(ReplicaFiles::open).await?;
        let pinned_key = files.get_pinned_key(server.number);
        if pinned_key.is_some() && pinned_key != self.config.tls.compute_fingerprint().ok() {
            let error = create_corruption_error("its snapshot has another key for this server");
            return Err(self.directory.wrap_error(error));
        }
        let replica = Replica::start(
            server,
            files,
            self.config.log.clone(),
            self.connections.clone(),
            self.gateway_heads.clone(),
        );
        let replica = replica.await.map_err(|error| self.directory.wrap_error(error))?;
        replica.spawn_task(run_announcements(replica.clone()));
        *self.replica.write() = Some(replica.clone());
        Ok(replica)
    }

    /// Activates `replica` and returns `true`, unless it is stale.
    async fn verify_replica(&self, replica: &Arc<Replica>) -> bool {
        let start_time = Instant::now();
        let is_first_start = replica.store.get_write_count() == 0;
        loop {
            let has_listened = is_first_start || start_time.elapsed() >= LISTENING_PERIOD;
            let (reports, decision) = self.collect_reports(replica).await;
            let must_skip_terms = match decision {
                RecoveryDecision::Rejoin => return false,
                RecoveryDecision::Wait(_) if reports.is_refused => {
                    self.wait_for_retry(NOT_A_MEMBER).await;
                    continue;
                }
                RecoveryDecision::Wait(wait) => {
                    self.wait_for_retry(&format!("it {wait}")).await;
                    continue;
                }
                RecoveryDecision::FollowLeader { .. } => false,
                _ if !has_listened => {
                    self.wait_for_retry("it listens for servers that its log lacks").await;
                    continue;
                }
                RecoveryDecision::ResumeWithAllServers { .. } => !is_first_start,
                RecoveryDecision::ResumeWithWitnesses { .. } => {
                    replica.skip_terms().await;
                    replica.required_log.record_witnesses();
                    false
                }
            };
            replica.activate(reports.find_longest_log(|_| true));
            if !replica.lacks_required_log() {
                self.gateway_heads.collect_answers(self.config.number, None);
            }
            replica.spawn_task(election::run_elections(replica.clone(), must_skip_terms));
            replica.spawn_task(failure_detector::run_failure_detection(replica.clone()));
            replica.spawn_task(truncation::run_truncation(replica.clone()));
            replica.spawn_task(truncation::run_requested_purges(replica.clone()));
            replica.spawn_task(marker_updates::run_marker_updates(replica.clone()));
            replica.spawn_task(entry_relay::run_relayed_replication(replica.clone()));
            leader::spawn_leader_tasks(replica);
            replica.spawn_task(latency::control_pacer(replica.clone()));
            return true;
        }
    }

    async fn collect_reports(&self, replica: &Replica) -> (Reports, RecoveryDecision) {
        verification::verify_replica(replica, self.list_contacts(&replica.get_membership())).await
    }

    async fn retire_replica(&self, replica: &Replica) -> Result<(), Error> {
        let server = to_server_id(replica.node);
        tracing::warn!(%server, "the log is older than its peers have seen; joining as a learner");
        self.stop_replica().await;
        let identity = self.create_identity(server, true);
        self.access_directory(move |directory| directory.write_identity(&identity)).await
    }
}
