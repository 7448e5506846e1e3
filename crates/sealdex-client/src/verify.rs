//! Checks every stored object and segment.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use sealdex_protocol::limits::SEGMENT_REPLICAS;
use sealdex_protocol::membership::{Member, MemberState};
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::storage_message::{StorageRequest, StorageResponse};
use sealdex_protocol::{ObjectId, SegmentId};
use sealdex_replica::FalseHolders;
use sealdex_transport::{CallError, Lane};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use crate::cluster::run_blocking;
use crate::{Client, Result};

const SERVER_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The result of [`Client::verify`].
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct VerifyReport {
    /// Fragments and segment replicas whose checksums the servers checked.
    pub file_count: u64,
    /// Their bytes.
    pub byte_count: u64,
    /// Objects that the client decoded and authenticated.
    pub object_count: u64,
    /// What is missing, corrupt or unreachable. Empty if all is intact.
    pub problems: Vec<String>,
}

impl Client {
    /// Makes every server check its files and start repairs, and authenticates every fragment.
    /// It pins no object, so a disk that hangs cannot delay the purge on other servers.
    pub async fn verify(&self) -> Result<VerifyReport> {
        let mut report = self.verify_part(0, 1).await?;
        self.finish_verification(&mut report).await?;
        Ok(report)
    }

    /// Like [`Self::verify`], for one of `part_count` equal ranges of the files' IDs. Call
    /// [`Self::finish_verification`] with the sum of all parts.
    pub async fn verify_part(&self, part_index: u32, part_count: u32) -> Result<VerifyReport> {
        let width = u128::MAX / u128::from(part_count);
        let first = width * u128::from(part_index);
        let last = if part_index + 1 == part_count { u128::MAX } else { first + width - 1 };
        let ids = first.to_be_bytes()..=last.to_be_bytes();
        let cluster = &self.0.cluster;
        cluster.run_barrier().await?;
        let state = cluster.read_state(Clone::clone);
        let mut report = VerifyReport::default();

        let request =
            Request::Storage(StorageRequest::Verify { ids: ids.clone(), min_index: state.index });
        let members = &state.membership.members;
        let calls = members.iter().map(|member| {
            cluster.context.connections.call(&member.address, Lane::Bulk, &request, SERVER_TIMEOUT)
        });
        let mut clean_numbers = Vec::new();
        for (member, response) in members.iter().zip(join_all(calls).await) {
            let problems = match response {
                Ok(Response::Storage(StorageResponse::Verified {
                    file_count,
                    byte_count,
                    problems,
                })) => {
                    report.file_count += file_count;
                    report.byte_count += byte_count;
                    problems
                }
                Ok(_) => vec!["unexpected response".to_owned()],
                Err(error) => vec![error.to_string()],
            };
            let number = member.id.number;
            clean_numbers.extend(problems.is_empty().then_some(number));
            report
                .problems
                .extend(problems.iter().map(|problem| format!("server {number}: {problem}")));
        }
        for run in state.catalog.iter_segment_runs().filter(|run| ids.contains(&run.segment.id.0)) {
            if run.segment.replicas.iter().all(|&id| state.membership.get_member(id).is_none()) {
                report.problems.push(format!("segment {} has no replica", run.segment.id));
            }
        }

        report.problems.extend(self.replace_forged_replicas(&ids).await?);

        let get_checks = |member: &Member| cluster.context.get_failed_checks(member.id.number);
        let earlier_counts = Vec::from_iter(
            members.iter().map(|member| get_checks(member).map(|checks| checks.count)),
        );
        let objects = cluster.read_state(|state| state.objects.clone());
        let objects =
            Vec::from_iter(objects.iter_ids(ObjectId(*ids.start())..=ObjectId(*ids.end())));
        let clean_numbers = &clean_numbers;
        let mut checks = futures::stream::iter(objects)
            .map(|object| async move {
                (object, self.verify_listed_object(object, clean_numbers).await)
            })
            .buffer_unordered(8);
        let mut wrong_counts = BTreeMap::<u16, u64>::new();
        let mut withheld_objects = BTreeMap::<u16, Vec<ObjectId>>::new();
        while let Some((object, result)) = checks.next().await {
            report.object_count += 1;
            match result {
                Ok(FalseHolders { wrong, withholding }) => {
                    for number in wrong {
                        *wrong_counts.entry(number).or_default() += 1;
                    }
                    for number in withholding {
                        withheld_objects.entry(number).or_default().push(object);
                    }
                }
                Err(error) => report.problems.push(format!("object {object}: {error}")),
            }
        }
        for (number, objects) in withheld_objects {
            cluster.servers.report_withheld_fragments(number, &objects);
        }
        for (member, earlier_count) in members.iter().zip(earlier_counts) {
            let number = member.id.number;
            let checks = get_checks(member).filter(|checks| Some(checks.count) > earlier_count);
            let problem = match (wrong_counts.get(&number), checks) {
                (None | Some(1), Some(checks)) => checks.last_reason,
                (Some(count), _) => format!("{count} of its fragments are wrong"),
                (None, None) => continue,
            };
            report.problems.push(format!("server {number}: {problem}"));
        }
        Ok(report)
    }

    /// Unless `report` has a problem, adds the repairs that do not finish soon.
    pub async fn finish_verification(&self, report: &mut VerifyReport) -> Result<()> {
        if report.problems.is_empty() {
            report.problems.extend(self.wait_for_repairs().await?);
        }
        Ok(())
    }

    /// Returns no holders if a merge has removed `object` meanwhile. Only a server among `clean_numbers`,
    /// which has reported no problem itself, counts as withholding.
    async fn verify_listed_object(
        &self,
        object: ObjectId,
        clean_numbers: &[u16],
    ) -> Result<FalseHolders> {
        let cluster = &self.0.cluster;
        let check_fragments = async || {
            let mut holders = cluster.servers.verify_object(object).await?;
            holders.withholding.retain(|number| clean_numbers.contains(number));
            Ok::<_, crate::Error>(holders)
        };
        let is_removed = async || {
            cluster.run_barrier().await.is_ok()
                && cluster.read_state(|state| !state.objects.contains_object(object))
        };
        let result = match check_fragments().await {
            Ok(holders) if holders.withholding.is_empty() => return Ok(holders),
            // A repair or a merge may have made the fragment garbage, or one call may have failed.
            Ok(holders) => {
                cluster.run_barrier().await?;
                check_fragments().await.map(|repeated| FalseHolders {
                    withholding: Vec::from_iter(
                        repeated
                            .withholding
                            .into_iter()
                            .filter(|number| holders.withholding.contains(number)),
                    ),
                    ..holders
                })
            }
            Err(error) => Err(error),
        };
        if is_removed().await { Ok(FalseHolders::default()) } else { result }
    }

    /// The damage that an earlier check has found is no longer in the catalog, but may still wait for
    /// its repair. Describes what is left after [`REPAIR_TIMEOUT`].
    async fn wait_for_repairs(&self) -> Result<Option<String>> {
        let cluster = &self.0.cluster;
        let deadline = Instant::now() + REPAIR_TIMEOUT;
        loop {
            let mut weak_objects = cluster.servers.list_suspect_objects();
            cluster.run_barrier().await?;
            let state = cluster.read_state(Clone::clone);
            let count_weak = move || {
                let objects = state.objects.iter_range(..).filter(|(_, layout)| {
                    !state.membership.is_durable_in(layout, MemberState::is_current)
                });
                weak_objects.extend(objects.map(|(object, _)| object));
                weak_objects.extend(state.unverified_changes.keys());
                weak_objects.len() + count_weak_segments(&state)
            };
            match run_blocking(usize::MAX, count_weak).await? {
                0 => return Ok(None),
                count if Instant::now() >= deadline => {
                    return Ok(Some(format!(
                        "objects and segments that wait for their repair: {count}"
                    )));
                }
                _ => sleep(REPAIR_POLL_INTERVAL).await,
            }
        }
    }

    /// Whether a merge or a repair has removed the replica of `member` from the catalog.
    async fn is_replica_removed(&self, segment: SegmentId, member: &Member) -> bool {
        let cluster = &self.0.cluster;
        cluster.run_barrier().await.is_ok()
            && cluster.read_state(|state| {
                let run = state.catalog.find_segment(segment);
                run.is_none_or(|run| !run.segment.replicas.contains(&member.id))
            })
    }

    /// Finds the replicas that pass their servers' checks although no gateway wrote them, and starts their repair.
    async fn replace_forged_replicas(&self, ids: &RangeInclusive<[u8; 16]>) -> Result<Vec<String>> {
        let cluster = &self.0.cluster;
        let catalog = self.0.indexer.load_latest_catalog().await?;
        let membership = cluster.get_membership();
        let checks = membership.members.iter().map(|member| async {
            let mut problems = Vec::new();
            for run in &catalog.runs {
                let segment = &run.run.segment;
                if run.is_outdated()
                    || !ids.contains(&segment.id.0)
                    || !segment.replicas.contains(&member.id)
                {
                    continue;
                }
                let prefix = format!("server {}: segment {}", member.id.number, segment.id);
                match cluster.servers.is_replica_forged(segment, member).await {
                    Ok(false) => {}
                    Ok(true) => {
                        problems.push(format!("{prefix}: no gateway wrote this file"));
                        _ = cluster.servers.scrub_replica(segment, member).await;
                    }
                    // A server may lie about its own check.
                    Err(CallError::Server(
                        error @ (ServerError::NotFound | ServerError::Corrupt { .. }),
                    )) => {
                        if !self.is_replica_removed(segment.id, member).await {
                            problems.push(format!("{prefix}: {error}"));
                        }
                    }
                    Err(error) => {
                        problems.push(format!("{prefix}: {error}"));
                        break;
                    }
                }
            }
            problems
        });
        Ok(join_all(checks).await.concat())
    }
}

/// Counts the segments with too few replicas. One that only waits to move to another server is not weak.
fn count_weak_segments(state: &ClusterState) -> usize {
    let membership = &state.membership;
    let active = membership.members.iter().filter(|member| member.state == MemberState::Active);
    let required_count = active.count().min(SEGMENT_REPLICAS);
    let weak_runs = state.catalog.iter_segment_runs().filter(|run| {
        let replicas = run.segment.replicas.iter().filter_map(|&id| membership.get_member(id));
        replicas.count() < required_count
    });
    weak_runs.count()
}
