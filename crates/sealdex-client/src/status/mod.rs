//! The cluster's status.

pub(crate) mod redundancy;

use std::collections::BTreeSet;

use sealdex_protocol::command::Task;
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::state::{ClusterState, PackTable};
use sealdex_protocol::storage_message::DiskReserve;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{ServerId, codec};
use sealdex_storage::{count_excess_bytes, repair_plan};
use sealdex_transport::process;
use sealdex_transport::waits::{LongWaits, list_long_waits};
use serde::Serialize;
use tokio::time::timeout;
use utoipa::ToSchema;

use self::redundancy::{ProbedServer, Redundancy, STATUS_TIMEOUT, probe_servers};
use crate::gateway_list::{GatewaySummary, list_gateways};
use crate::indexer::Indexer;
use crate::ownership::{GatewayIndexStatus, get_index_status};
use crate::snapshot::CatalogView;
use crate::{Client, Result, StalledTask, WaitingServer};

/// The state of a cluster. Without a leader, it is the last state that this client saw.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ClusterStatus {
    /// The leader's server number, or `None` if no majority answers.
    pub leader: Option<u16>,
    /// The number of commands in the log so far.
    pub log_index: u64,
    /// The version of the commands and formats in use. An older process cannot connect.
    pub cluster_version: u32,
    /// Documents that a search can find. `None` if this client cannot count the latest updates.
    pub document_count: Option<u64>,
    /// Documents that wait to be indexed again, or whose segment waits to be rewritten. `None` if there may be some, but searches fail or wait.
    pub outdated_document_count: Option<u64>,
    /// Mailboxes and archives whose members are not all stored yet. `None` if searches fail or wait.
    pub unexpanded_container_count: Option<u64>,
    /// Keyword-document pairs in segments, those of deleted documents included.
    pub pair_count: u64,
    /// Documents whose last update is not sealed yet.
    pub tail_operations: usize,
    /// Segments that each search reads. A small collection has none: gateways index it in memory.
    pub segment_count: usize,
    /// Segments whose replicas are all down or have failed a check. Searches fail until their rebuild.
    pub unavailable_segment_count: usize,
    /// Bytes in one copy of every segment.
    pub index_bytes: u64,
    /// Objects that hold records and contents.
    pub object_count: usize,
    /// Their bytes before erasure coding.
    pub object_bytes: u64,
    /// Bytes of the replicated state, which every server and gateway holds in memory.
    pub state_bytes: u64,
    /// The packs among those objects.
    pub contents: ContentStatus,
    /// How many of the servers without a `fault` can still be destroyed without loss of data or majority.
    pub tolerated_server_losses: usize,
    /// Whether searches would continue without any one zone. `None` if no server has a zone.
    pub tolerates_zone_loss: Option<bool>,
    /// Whether a server is being added or removed.
    pub membership_change_pending: bool,
    /// The numbers of the servers that vote, in either set of a change.
    pub voters: BTreeSet<u16>,
    /// Merges that are due or running.
    pub pending_merges: usize,
    /// Keyword-document pairs that those merges must read.
    pub pending_merge_pairs: u64,
    /// The time since the last periodic purge of the servers' files, or for which an update has waited for
    /// the seal that a purge needs. `None` before any run or purge.
    pub purge_age_seconds: Option<u64>,
    /// This client's setting, an eighth of which separates two purges.
    pub purge_deadline_seconds: u64,
    /// The waits of a second or more in this process.
    pub long_waits: Vec<WaitSummary>,
    /// The kind of each task that is running in the cluster.
    pub active_tasks: Vec<&'static str>,
    /// This client's tasks that make no progress.
    pub stalled_tasks: Vec<StalledTask>,
    /// How many such tasks this client has cancelled, to run them again.
    pub restarted_task_count: u64,
    /// Servers that this client avoids because a reply failed a check.
    pub quarantined_server_count: usize,
    /// Active gateways with which this one cannot exchange the heads of the log.
    pub unreachable_gateway_count: usize,
    /// Whether the servers have shown another gateway a different log.
    pub log_forked: bool,
    /// The servers that take no part in the log until they have evidence that no update is lost.
    pub waiting_servers: Vec<WaitingServer>,
    /// What is waiting for repair.
    pub repairs: PendingRepairs,
    /// What is durable, but lacks a fragment on a server that is up.
    pub rebalancing: PendingRebalancing,
    /// User and system time of this process.
    pub gateway_cpu_seconds: f64,
    /// Resident memory of this process.
    pub gateway_memory_bytes: u64,
    /// The tables and indexes in this process.
    pub gateway_index: GatewayIndexStatus,
    /// The members.
    pub servers: Vec<ServerSummary>,
    /// The gateway certificates that have been used or revoked.
    pub gateways: Vec<GatewaySummary>,
}

/// The waits of one process for one reason that have taken a second or more.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct WaitSummary {
    /// The name of the reason.
    pub reason: &'static str,
    /// What the process has waited for.
    pub description: &'static str,
    /// Those that have ended since the process started.
    pub ended_count: u64,
    /// Those that have not ended.
    pub running_count: u64,
    /// The duration of the oldest running one. Without any, the longest of those that ended last.
    pub seconds: f64,
    /// The time since the end of that one.
    pub age_seconds: u64,
}

fn summarize_waits(waits: Vec<LongWaits>) -> Vec<WaitSummary> {
    let summarize = |waits: LongWaits| WaitSummary {
        reason: waits.reason.get_name(),
        description: waits.reason.get_description(),
        ended_count: waits.ended_count,
        running_count: waits.running_count,
        seconds: waits.duration_ms as f64 / 1e3,
        age_seconds: waits.age_seconds,
    };
    waits.into_iter().map(summarize).collect()
}

/// The compressed contents, before erasure coding.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ContentStatus {
    /// Objects that hold them.
    pub pack_count: usize,
    /// Bytes of live and dead contents.
    pub stored_bytes: u64,
    /// Bytes of deleted contents that the last collection has left.
    pub dead_bytes: u64,
    /// Bytes that were ever uploaded.
    pub uploaded_bytes: u64,
    /// How often such a byte has been written, on average. It is 1 before any is copied.
    pub write_amplification: f64,
}

impl ContentStatus {
    fn new(packs: &PackTable, dead_bytes: u64) -> Self {
        let stored_bytes = packs.count_stored_bytes();
        Self {
            pack_count: packs.iter_packs().count(),
            stored_bytes,
            dead_bytes: dead_bytes.min(stored_bytes),
            uploaded_bytes: packs.uploaded_bytes,
            write_amplification: 1.0
                + packs.copied_bytes as f64 / packs.uploaded_bytes.max(1) as f64,
        }
    }
}

/// Files that have too few copies or are on the wrong servers.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PendingRepairs {
    /// Segments to copy or rebuild.
    pub segments: usize,
    /// Objects to re-encode.
    pub objects: usize,
}

/// The objects of which a server waits for its fragment.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct PendingRebalancing {
    /// Their number.
    pub object_count: usize,
    /// Their bytes before erasure coding.
    pub object_bytes: u64,
}

impl PendingRebalancing {
    fn from_state(state: &ClusterState) -> Self {
        let pending = Indexer::list_pending_objects(state).into_iter();
        pending.fold(Self::default(), |sum, (_, length)| Self {
            object_count: sum.object_count + 1,
            object_bytes: sum.object_bytes + length,
        })
    }
}

/// One server. Its counters are 0 if it is not reachable.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ServerSummary {
    /// The number in its certificate.
    pub number: u16,
    /// Changes when it rejoins with an empty, old or corrupt disk.
    pub incarnation: u32,
    /// `host:port`.
    pub address: String,
    /// The servers that can fail together with it.
    #[schema(value_type = Option<String>)]
    pub zone: Option<Zone>,
    /// The fingerprint of the only key that may use its number, once a gateway has reached it.
    pub key_fingerprint: Option<String>,
    /// Its part in a membership change.
    #[schema(value_type = String, pattern = "^(learner|joining|active|leaving)$")]
    pub state: MemberState,
    /// Whether it answered just now, as this incarnation.
    pub reachable: bool,
    /// Whether this client avoids it because a reply failed a check.
    pub quarantined: bool,
    /// Its replies that failed a check since this client started.
    pub failed_checks: u64,
    /// What was wrong with the last of those.
    pub last_failed_check: Option<String>,
    /// Whether the files of its log are complete. It rewrites damaged ones within seconds.
    pub log_intact: bool,
    /// Why it counts as lost in `tolerated_server_losses`, although it is reachable.
    pub fault: Option<&'static str>,
    /// Whether it has so little free space that it refuses copies of segments and rebalanced fragments.
    pub nearly_full: bool,
    /// Segments of which it has a replica.
    pub segment_count: usize,
    /// Bytes in its files.
    pub disk_bytes: u64,
    /// Bytes that it can still write to the file system of its files.
    pub free_disk_bytes: Option<u64>,
    /// The size of that file system.
    pub total_disk_bytes: Option<u64>,
    /// The fsyncs of its log since it started.
    pub log_sync_count: u64,
    /// Their total time, with that of their writes.
    pub log_sync_seconds: f64,
    /// The time of the last one, or of the running one if that is longer.
    pub last_log_sync_seconds: f64,
    /// Its waits of a second or more.
    pub long_waits: Vec<WaitSummary>,
    /// Resident memory of its process.
    pub memory_bytes: u64,
    /// User and system time of its process.
    pub cpu_seconds: f64,
    /// Bytes that it has returned to searches since it started.
    pub search_reply_bytes: u64,
}

impl Client {
    /// Returns the cluster's status, also when no majority of the servers answers.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        let (cluster, snapshots) = (&self.0.cluster, &self.0.snapshots);
        let has_leader = match timeout(STATUS_TIMEOUT, cluster.run_barrier()).await {
            // The cluster may be healthy, and this client's replica will never catch up with it.
            Ok(Err(error @ crate::Error::WrongMasterKey)) => return Err(error),
            result => matches!(result, Ok(Ok(()))),
        };
        snapshots.adopt_latest_catalog(STATUS_TIMEOUT / 2).await;
        let is_current = timeout(STATUS_TIMEOUT, snapshots.lock_snapshot()).await.is_ok();
        let catalog = snapshots.get_cached_catalog();
        let mut may_be_outdated =
            catalog.runs.iter().any(|run| run.descriptor.format.has_outdated_records());
        let (document_count, tail_operations) =
            match timeout(STATUS_TIMEOUT, snapshots.lock_cached_snapshot()).await {
                Ok(snapshot) => {
                    may_be_outdated |= snapshot.get_outdated_version().is_some();
                    let tail_operations = snapshot.tail.versions.0.len();
                    (self.count_documents(snapshot).await, tail_operations)
                }
                // During an outage the snapshot can be busy for long.
                Err(_) => (None, cluster.read_state(|state| state.tail.len())),
            };
        let packs = cluster.read_state(|state| state.added.packs.clone());
        let contents = ContentStatus::new(&packs, self.0.indexer.count_dead_bytes());
        let membership = cluster.get_membership();
        let probes = probe_servers(cluster, &membership);
        let recovery = self.get_recovery();
        let waits = recovery.list_waiting_servers();
        let containers = timeout(STATUS_TIMEOUT / 2, self.count_unexpanded_containers());
        let (probes, waiting_servers, container_count, outdated_document_count) =
            tokio::join!(probes, waits, containers, async {
                if !may_be_outdated {
                    return Some(0);
                }
                let results =
                    timeout(STATUS_TIMEOUT / 2, self.search_outdated(0)).await.ok()?.ok()?;
                let previous_runs = catalog.runs.iter().filter(|run| !run.has_current_format());
                let unwritten_count =
                    previous_runs.map(|run| u64::from(run.descriptor.document_count)).sum();
                Some(results.count().max(unwritten_count))
            });
        let statuses =
            Vec::from_iter(probes.iter().map(|probe| probe.status.clone().unwrap_or_default()));
        let gateways = list_gateways(&membership, &statuses, snapshots, &catalog);
        let gateway_index = get_index_status(snapshots, &catalog);
        let unreachable_gateway_count = gateways
            .iter()
            .filter(|gateway| gateway.active && gateway.reachable == Some(false))
            .count();
        let log_forked = cluster.log.peers.has_fork();
        let servers =
            Vec::from_iter(probes.iter().map(|probe| self.describe_server(probe, &catalog)));
        let merges = self.0.indexer.plan_merges(&catalog, 0);
        let inputs = merges.iter().flat_map(|merge| &merge.inputs);
        let inputs = inputs.filter_map(|&run| catalog.get_run(run));
        let pending_merge_pairs = inputs.map(|run| run.descriptor.pair_count).sum();
        let purge_age_seconds = self.0.indexer.get_unpurged_seconds();
        let purge_deadline_seconds = self.0.indexer.config.purge_deadline_seconds;
        let stalled_tasks = self.0.indexer.watchdog.list_stalled_tasks();
        let restarted_task_count = self.0.indexer.watchdog.count_restarts();
        let redundancy = Redundancy::new(cluster, probes);
        let Redundancy { state, voter_sets, .. } = &redundancy;
        let unavailable_segment_count = state
            .catalog
            .iter_segment_runs()
            .filter(|run| !cluster.servers.has_usable_replica(&run.segment))
            .count();
        let voters = BTreeSet::from_iter(voter_sets.iter().flatten().map(|voter| voter.number));
        let leader = cluster.log.get_leader_number().filter(|_| has_leader);
        Ok(tokio::task::spawn_blocking(move || {
            let Redundancy { state, suspects, .. } = &redundancy;
            let has_space = |id: ServerId, length| {
                let server = servers.iter().find(|server| server.number == id.number);
                let disk_space =
                    server.and_then(|server| server.free_disk_bytes.zip(server.total_disk_bytes));
                disk_space.is_none_or(|disk_space| count_excess_bytes(disk_space, length) == 0)
            };
            let (segments, objects) = repair_plan::count_pending_repairs(state, has_space);
            let objects = objects.max(suspects.len());
            let membership = &state.membership;
            ClusterStatus {
                leader,
                log_index: state.index,
                cluster_version: state.version.0,
                document_count: document_count.filter(|_| has_leader && is_current),
                outdated_document_count,
                unexpanded_container_count: container_count.ok().and_then(Result::ok),
                pair_count: catalog.runs.iter().map(|run| run.descriptor.pair_count).sum(),
                tail_operations,
                segment_count: catalog.source.iter_segment_runs().count(),
                unavailable_segment_count,
                index_bytes: catalog.runs.iter().map(|run| run.run.segment.length).sum(),
                object_count: state.objects.count_objects(),
                object_bytes: state.objects.count_bytes(),
                state_bytes: codec::measure_bytes(state) as u64,
                contents,
                tolerated_server_losses: redundancy.count_tolerated_losses(None).unwrap_or(0),
                tolerates_zone_loss: redundancy.check_zone_losses().map(|is_tolerated| {
                    is_tolerated && gateway_index.single_zone_segment_count == 0
                }),
                membership_change_pending: membership.is_changing()
                    || voters.iter().any(|&number| membership.is_removed(number)),
                voters,
                pending_merges: merges.len(),
                pending_merge_pairs,
                purge_age_seconds,
                purge_deadline_seconds,
                long_waits: summarize_waits(list_long_waits()),
                active_tasks: state.sessions.values().map(|open| name_task(&open.task)).collect(),
                stalled_tasks,
                restarted_task_count,
                quarantined_server_count: servers
                    .iter()
                    .filter(|server| server.quarantined)
                    .count(),
                unreachable_gateway_count,
                log_forked,
                waiting_servers,
                repairs: PendingRepairs { segments, objects },
                rebalancing: PendingRebalancing::from_state(state),
                gateway_cpu_seconds: process::get_cpu_seconds(),
                gateway_memory_bytes: process::get_memory_bytes(),
                gateway_index,
                servers,
                gateways,
            }
        })
        .await?)
    }

    fn describe_server(&self, probe: &ProbedServer, catalog: &CatalogView) -> ServerSummary {
        let (member, status) = (&probe.member, probe.status.clone().unwrap_or_default());
        let segments = catalog.runs.iter().map(|run| &run.run.segment);
        let checks = self.0.cluster.context.get_failed_checks(member.id.number);
        ServerSummary {
            fault: probe.fault,
            nearly_full: status.disk_space.is_some_and(|(free_bytes, total_bytes)| {
                free_bytes < DiskReserve::Redistribution.count_bytes(total_bytes)
            }),
            number: member.id.number,
            incarnation: member.id.incarnation,
            address: member.address.address.clone(),
            zone: member.zone.clone(),
            key_fingerprint: member.key.map(|key| key.to_string()),
            state: member.state,
            reachable: probe.is_reachable,
            quarantined: self.0.cluster.context.is_quarantined(member.id.number),
            failed_checks: checks.as_ref().map_or(0, |checks| checks.count),
            last_failed_check: checks.map(|checks| checks.last_reason),
            log_intact: status.is_log_intact,
            segment_count: segments.filter(|segment| segment.replicas.contains(&member.id)).count(),
            disk_bytes: status.disk_bytes,
            free_disk_bytes: status.disk_space.map(|(free_bytes, _)| free_bytes),
            total_disk_bytes: status.disk_space.map(|(_, total_bytes)| total_bytes),
            log_sync_count: status.log_syncs.count,
            log_sync_seconds: status.log_syncs.total_micros as f64 / 1e6,
            last_log_sync_seconds: status.log_syncs.last_micros as f64 / 1e6,
            long_waits: summarize_waits(status.long_waits),
            memory_bytes: status.memory_bytes,
            cpu_seconds: status.cpu_seconds,
            search_reply_bytes: status.search_reply_bytes,
        }
    }
}

fn name_task(task: &Task) -> &'static str {
    match task {
        Task::Seal | Task::HedgeSeal(_) => "seal",
        Task::Merge(_) => "merge",
        Task::Rebuild(_) => "rebuild",
        Task::Import | Task::PublishImport => "import",
        Task::Job => "job",
        Task::Upload | Task::ConditionalUpdate => "upload",
        Task::Scan | Task::LegacyScan => "scan",
        Task::Repair => "repair",
        Task::Repack(_) => "repack",
        Task::Rebalance => "rebalance",
    }
}
