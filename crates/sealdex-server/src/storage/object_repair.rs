//! Encodes again those objects of this server's ID range that are not durable or waste space, and takes
//! over the range of a server that makes no progress.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::{Command, RepairCommand};
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::DiskReserve;
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_storage::repair_plan::{ObjectDefect, ObjectPlanner};
use sealdex_storage::{ObjectWrite, StorageError, read_object};
use sealdex_transport::Lane;
use tokio::time::{Instant, sleep, sleep_until};

use super::Storage;
use super::repair_session::run_in_session;

/// The time between two passes, to which each visited page adds [`PAGE_INTERVAL`].
const PASS_INTERVAL: Duration = Duration::from_millis(500);
const PAGE_INTERVAL: Duration = Duration::from_millis(50);
/// Objects visited under one acquisition of the state lock.
const PAGE_OBJECT_COUNT: usize = 256;
/// A batch of concurrent repairs ends at this many objects or bytes.
const BATCH_OBJECT_COUNT: usize = 16;
const BATCH_BYTES: u64 = 8 << 20;
/// The highest rate at which one server repairs objects, all of which the gateways must check.
const REPAIR_BYTES_PER_SECOND: f64 = 24e6;
/// A repair reads each byte once and writes it about three times.
const TRANSFER_FACTOR: u64 = 4;
/// The delay after servers refused fragments. Each such attempt leaves garbage on the others.
const REFUSAL_BACKOFF: Duration = Duration::from_secs(3);
/// Degraded objects are encoded again when the membership has not changed for this long.
const STABLE_PERIOD: Duration = Duration::from_secs(30);
/// A server that repairs none of its next objects in this time has stalled, as with a full disk.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);

type ObjectRange = (Bound<ObjectId>, Bound<ObjectId>);

#[derive(Debug, thiserror::Error)]
enum RepairError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Log(#[from] ServerError),
}

/// An object with a defect.
struct Repair {
    object: ObjectId,
    layout: Arc<ObjectLayout>,
    defect: ObjectDefect,
}

impl Storage {
    pub(super) async fn run_object_repair(&self) {
        tokio::join!(self.repair_own_range(), self.repair_stalled_ranges());
    }

    async fn repair_own_range(&self) {
        let (mut epoch, mut stable_since) = (0, Instant::now());
        loop {
            sleep(PASS_INTERVAL).await;
            let membership = self.log.read_state(|state| state.membership.clone());
            let has_changed = std::mem::replace(&mut epoch, membership.epoch) != membership.epoch;
            let is_stable = !has_changed && stable_since.elapsed() >= STABLE_PERIOD;
            let planner = ObjectPlanner::new(&membership);
            if let Some(range) = planner.get_object_range(self.log.server_id()) {
                self.repair_objects(&membership, range, is_stable).await;
            }
            if has_changed || is_stable {
                stable_since = Instant::now();
            }
        }
    }

    /// Visits the ranges of the other servers in turn, starting with that of the next one.
    async fn repair_stalled_ranges(&self) {
        for turn in 0.. {
            sleep(PASS_INTERVAL).await;
            let membership = self.log.read_state(|state| state.membership.clone());
            let planner = ObjectPlanner::new(&membership);
            let Some(range) = planner.get_other_range(self.log.server_id(), turn) else { continue };
            let (mut unvisited, mut observed) = (range, Vec::new());
            while observed.is_empty()
                && let Some(repairs) = self.list_next_repairs(&planner, &mut unvisited)
            {
                observed = repairs;
                observed.retain(|repair| repair.defect == ObjectDefect::NotDurable);
                sleep(PAGE_INTERVAL).await;
            }
            sleep(TAKEOVER_DELAY).await;
            let is_unchanged = |repair: &Repair| {
                self.log.read_state(|state| {
                    state.objects.get_layout(repair.object).as_ref() == Some(&repair.layout)
                })
            };
            if !observed.is_empty() && observed.iter().all(is_unchanged) {
                self.repair_objects(&membership, range, false).await;
            }
        }
    }

    /// Returns the defects in the first page of `range`, and removes that page from it.
    fn list_next_repairs(
        &self,
        planner: &ObjectPlanner<'_>,
        range: &mut ObjectRange,
    ) -> Option<Vec<Repair>> {
        let page: Vec<_> = self.log.read_state(|state| {
            let objects = state.objects.iter_range(*range).take(PAGE_OBJECT_COUNT);
            objects.collect()
        });
        range.0 = Bound::Excluded(page.last()?.0);
        let repairs = page.into_iter().filter_map(|(object, layout)| {
            planner.find_defect(&layout).map(|defect| Repair { object, layout, defect })
        });
        Some(repairs.collect())
    }

    /// Makes one pass over `range`, which ends early if `membership` changes.
    async fn repair_objects(
        &self,
        membership: &Membership,
        mut range: ObjectRange,
        mut includes_degraded: bool,
    ) {
        let planner = ObjectPlanner::new(membership);
        while let Some(mut repairs) = self.list_next_repairs(&planner, &mut range) {
            loop {
                repairs
                    .retain(|repair| includes_degraded || repair.defect != ObjectDefect::Degraded);
                if self.log.read_state(|state| state.membership.epoch) != membership.epoch {
                    return;
                }
                if repairs.is_empty() {
                    break;
                }
                // While a server refuses fragments, saving space would fail for every object.
                includes_degraded &= self.repair_batch(membership, &take_batch(&mut repairs)).await;
            }
            sleep(PAGE_INTERVAL).await;
        }
    }

    /// Repairs `batch` within the rate limit. Returns whether the servers stored every object.
    async fn repair_batch(&self, membership: &Membership, batch: &[Repair]) -> bool {
        let byte_count: u64 = batch.iter().map(|repair| repair.layout.length).sum();
        let end =
            Instant::now() + Duration::from_secs_f64(byte_count as f64 / REPAIR_BYTES_PER_SECOND);
        let results = run_in_session(&self.log, |session| async move {
            let repairs =
                batch.iter().map(|repair| self.repair_object(membership, session, repair));
            Ok(futures::future::join_all(repairs).await)
        });
        let results = results.await.unwrap_or_else(|error| vec![Err(error.into())]);
        sleep_until(end).await;
        let mut is_stored = true;
        for error in results.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "cannot repair an object");
            is_stored &=
                !matches!(error, RepairError::Storage(StorageError::ObjectNotStored { .. }));
        }
        if !is_stored {
            sleep(REFUSAL_BACKOFF).await;
        }
        is_stored
    }

    async fn repair_object(
        &self,
        membership: &Membership,
        session: SessionId,
        repair: &Repair,
    ) -> Result<(), RepairError> {
        let (object, expected, connections) =
            (repair.object, repair.layout.clone(), &self.connections);
        let (reserve, min_data_count) = match repair.defect {
            ObjectDefect::NotDurable => (DiskReserve::Upload, 1),
            ObjectDefect::Degraded => {
                (DiskReserve::Redistribution, usize::from(expected.data_fragments) + 1)
            }
        };
        self.log.get_pacer().wait_for_turn(expected.length * TRANSFER_FACTOR).await;
        let read = async |layout: &ObjectLayout| {
            read_object(connections, membership, object, layout, 0..layout.length, Lane::Bulk).await
        };
        let data = match read(&expected).await {
            Ok(data) => data,
            Err(error) => {
                let verified = self.log.read_state(|state| state.list_layouts(object).nth(1));
                read(&*verified.ok_or(error)?).await?
            }
        };
        let write = ObjectWrite { session, object, data, reserve };
        let layout = Arc::new(write.write_durably(connections, membership, min_data_count).await?);
        let command = RepairCommand::SetObjectLayout { session, object, expected, layout };
        self.log.propose(Command::Repair(command)).await?;
        Ok(())
    }
}

/// Removes and returns the next batch of `repairs`.
fn take_batch(repairs: &mut Vec<Repair>) -> Vec<Repair> {
    let (mut batch, mut byte_count) = (Vec::new(), 0);
    while batch.len() < BATCH_OBJECT_COUNT
        && byte_count < BATCH_BYTES
        && let Some(repair) = repairs.pop()
    {
        byte_count += repair.layout.length;
        batch.push(repair);
    }
    batch
}
