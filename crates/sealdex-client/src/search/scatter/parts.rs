//! Divides runs among their owners, and takes each run from exactly one of them.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use foldhash::HashMap;
use futures::future::{BoxFuture, Either, select, try_join_all};
use futures::{FutureExt, TryFutureExt};
use itertools::Itertools;
use parking_lot::Mutex;
use sealdex_protocol::KeyFingerprint;
use smallvec::{SmallVec, smallvec};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};

use super::call::PartCaller;
use super::latency::{TaskSize, select_owner};
use super::owner::{Owner, OwnerGroup, PROBE_INTERVAL};
use crate::cluster::OPERATION_TIMEOUT;
use crate::search::scope::Scope;
use crate::snapshot::{CatalogView, Snapshots};
use crate::{Error, Result};

/// Any task is late after this long, and a small one is hedged whatever the budget. Its owner may be
/// cut off from the servers.
const MAX_TASK_TIME: Duration = Duration::from_secs(1);
/// A large task is late in one part after this multiple of the time in which another part has ended it.
const LATE_PART_FACTOR: u32 = 3;
/// Searches share a division for this long. Then the owners' latencies decide again.
const DIVISION_LIFETIME: Duration = Duration::from_millis(40);

type Outputs<O> = SmallVec<[O; 1]>;

/// A search or a question, which any holder of some runs can answer for those.
pub(super) trait PartTask: Sync {
    type Output: Send;

    /// Returns the catalog that has the runs of the parts.
    fn get_catalog(&self) -> &Arc<CatalogView>;

    fn get_size(&self) -> TaskSize;

    fn call_owner(
        &self,
        caller: &Arc<PartCaller>,
    ) -> impl Future<Output = Result<Self::Output>> + Send;
}

/// Disjoint parts.
pub(in crate::search) struct Division {
    /// Has the runs at the indexes of the parts.
    catalog: Weak<CatalogView>,
    parts: Vec<Part>,
    /// The runs for which no owner remains.
    orphaned_indexes: Vec<usize>,
}

impl Division {
    pub(super) fn is_of_catalog(&self, catalog: &Arc<CatalogView>) -> bool {
        self.catalog.as_ptr() == Arc::as_ptr(catalog)
    }

    pub(super) fn iter_callers(&self) -> impl Iterator<Item = &Arc<PartCaller>> {
        self.parts.iter().map(|part| &part.caller)
    }
}

struct Part {
    caller: Arc<PartCaller>,
    /// Its owner, and those that were asked for its runs before.
    asked_owners: Vec<KeyFingerprint>,
    /// Whether its owner was chosen although it was avoided.
    is_last_resort: bool,
    /// The same runs among their other owners.
    fallback: OnceLock<Division>,
}

/// The division of all foreign runs, which searches share so that their tasks share calls.
struct CachedDivision {
    /// Ownership may have changed by then.
    expiry_time: Instant,
    /// That of the [`OwnerGroup`].
    generation: u64,
    division: Arc<Division>,
    max_document_count: u64,
}

pub(in crate::search) struct Scatter {
    snapshots: Arc<Snapshots>,
    owners: Mutex<HashMap<KeyFingerprint, Arc<Owner>>>,
    group: Arc<OwnerGroup>,
    cached: Mutex<Option<CachedDivision>>,
}

impl Scatter {
    pub fn new(snapshots: Arc<Snapshots>) -> Self {
        Self {
            snapshots,
            owners: Mutex::default(),
            group: Arc::default(),
            cached: Mutex::default(),
        }
    }

    /// Returns the most documents of `catalog` that one gateway searches.
    pub fn count_largest_part(&self, catalog: &Arc<CatalogView>) -> u64 {
        match catalog.is_partitioned() {
            true => self.get_division(catalog).1,
            false => catalog.stored_document_count,
        }
    }

    /// Returns the division of the foreign runs of `catalog`, and [`Self::count_largest_part`].
    pub(super) fn get_division(&self, catalog: &Arc<CatalogView>) -> (Arc<Division>, u64) {
        let (mut cached, now) = (self.cached.lock(), Instant::now());
        let generation = self.group.generation.load(Ordering::Acquire);
        cached.take_if(|old| {
            !old.division.is_of_catalog(catalog)
                || old.expiry_time < now
                || old.generation != generation
        });
        let cached = cached.get_or_insert_with(|| {
            let (local, foreign): (Vec<_>, Vec<_>) =
                (0..catalog.runs.len()).partition(|&index| catalog.runs[index].is_local());
            let division = self.divide_runs(catalog, &foreign, &[]);
            let parts = division.parts.iter().map(|part| &part.caller.run_indexes).chain([&local]);
            let count_run =
                |&index: &usize| u64::from(catalog.runs[index].descriptor.document_count);
            let counts = parts.map(|indexes| indexes.iter().map(count_run).sum());
            CachedDivision {
                generation,
                expiry_time: now + DIVISION_LIFETIME,
                max_document_count: counts.max().unwrap_or(0),
                division: division.into(),
            }
        });
        (cached.division.clone(), cached.max_document_count)
    }

    /// Gives each run at `run_indexes` to an owner that is not among `asked_owners`, and if possible
    /// not avoided. Among those of the best rank, their recent latency decides.
    pub(super) fn divide_runs(
        &self,
        catalog: &Arc<CatalogView>,
        run_indexes: &[usize],
        asked_owners: &[KeyFingerprint],
    ) -> Division {
        let mut owners = self.owners.lock();
        let (mut indexes_by_owner, mut orphaned_indexes) = (HashMap::default(), Vec::new());
        let mut costs = HashMap::default();
        for &index in run_indexes {
            let holders = self.snapshots.rank_holders(&catalog.runs[index].run).into_iter();
            let holders =
                holders.filter(|(_, key)| !asked_owners.contains(key)).map(|(rank, key)| {
                    let create_owner = || {
                        Arc::new(Owner::new(
                            self.snapshots.cluster.clone(),
                            key,
                            self.group.clone(),
                        ))
                    };
                    (rank, owners.entry(key).or_insert_with(create_owner).clone())
                });
            let best = holders.min_set_by_key(|(rank, owner)| (owner.is_avoided(), *rank));
            let get_cost = |(_, owner): &(_, Arc<Owner>)| {
                *costs.entry(owner.key).or_insert_with(|| owner.draw_cost())
            };
            match best.get(select_owner(&Vec::from_iter(best.iter().map(get_cost)))) {
                Some((_, owner)) => {
                    indexes_by_owner.entry(owner.key).or_insert_with(Vec::new).push(index)
                }
                None => orphaned_indexes.push(index),
            }
        }
        let parts = indexes_by_owner.into_iter().map(|(key, run_indexes)| {
            let owner = owners[&key].clone();
            Part {
                is_last_resort: owner.is_avoided(),
                caller: PartCaller::new(owner, run_indexes),
                asked_owners: [asked_owners, &[key]].concat(),
                fallback: OnceLock::new(),
            }
        });
        Division { catalog: Arc::downgrade(catalog), parts: parts.collect(), orphaned_indexes }
    }

    /// Returns outputs that together have each run of `division` that overlaps `scope` exactly once.
    pub(super) fn run_task<'a, T: PartTask>(
        &'a self,
        division: &'a Division,
        task: &'a T,
        scope: Scope,
    ) -> BoxFuture<'a, Result<Vec<T::Output>>> {
        let gathering = async move {
            if overlaps_runs(scope, task.get_catalog(), &division.orphaned_indexes) {
                let reason = "no gateway that holds a part of the index is available";
                return Err(Error::Unavailable { reason: reason.into() });
            }
            let shortest_time = &SetOnce::new();
            let outputs = try_join_all(self.start_parts(division, task, scope, shortest_time));
            Ok(outputs.await?.into_iter().flatten().collect())
        };
        gathering.boxed()
    }

    /// Returns [`Self::run_in_part`] for each part of `division` that overlaps `scope`.
    pub(super) fn start_parts<'a, T: PartTask>(
        &'a self,
        division: &'a Division,
        task: &'a T,
        scope: Scope,
        shortest_time: &'a SetOnce<Duration>,
    ) -> Vec<impl Future<Output = Result<Outputs<T::Output>>> + Send + 'a> {
        let (parts, start_time) = (division.parts.iter(), Instant::now());
        let needed =
            parts.filter(|part| overlaps_runs(scope, task.get_catalog(), &part.caller.run_indexes));
        Vec::from_iter(needed.map(|part| {
            let outputs = self.run_in_part(part, task, scope, shortest_time);
            outputs.inspect_ok(move |_| _ = shortest_time.set(start_time.elapsed()))
        }))
    }

    /// Returns the output of the part's owner, or else those of its whole fallback. `shortest_time`
    /// is set when the first part has ended the task.
    async fn run_in_part<T: PartTask>(
        &self,
        part: &Part,
        task: &T,
        scope: Scope,
        shortest_time: &SetOnce<Duration>,
    ) -> Result<Outputs<T::Output>> {
        let owner = &part.caller.owner;
        let mut call = pin!(task.call_owner(&part.caller).inspect_err(|error| {
            if !matches!(error, Error::InvalidInput { .. }) {
                owner.avoid_owner(PROBE_INTERVAL);
            }
        }));
        let wait_until_late = async {
            let hedging = &self.group.hedging[task.get_size() as usize];
            let delay = hedging.lock().begin_task();
            if task.get_size() != TaskSize::Large {
                sleep(delay).await;
                if !hedging.lock().try_hedge() {
                    sleep(MAX_TASK_TIME.saturating_sub(delay)).await;
                }
                return;
            }
            let lag_behind_other_parts = async {
                let shortest_time = *shortest_time.wait().await;
                let late_time = (LATE_PART_FACTOR * shortest_time).max(owner.get_silence_delay());
                sleep(late_time - shortest_time).await;
            };
            _ = timeout(MAX_TASK_TIME, lag_behind_other_parts).await;
            while !hedging.lock().try_hedge() {
                sleep(MAX_TASK_TIME).await;
            }
        };
        let wait_for_stall = async {
            tokio::select! {
                biased;
                () = owner.wait_until_avoided(), if !part.is_last_resort => {}
                () = owner.wait_for_silence(owner.get_silence_delay()) => owner.avoid_owner(Duration::ZERO),
                () = wait_until_late => {}
            }
        };
        let run_fallback = || {
            let divide = || {
                self.divide_runs(task.get_catalog(), &part.caller.run_indexes, &part.asked_owners)
            };
            let outputs = self.run_task(part.fallback.get_or_init(divide), task, scope);
            outputs.map(|outputs| outputs.map(Outputs::from_vec))
        };
        let result = tokio::select! {
            biased;
            result = &mut call => result.map(|output| smallvec![output]),
            () = wait_for_stall => return race_fallback(owner, call, run_fallback()).boxed().await,
        };
        complete_with(result, async { run_fallback().await }).await
    }
}

fn overlaps_runs(scope: Scope, catalog: &CatalogView, run_indexes: &[usize]) -> bool {
    run_indexes.iter().any(|&index| scope.overlaps_shard(catalog.runs[index].run.shard))
}

/// Returns the first answer of `call` and `fallback`, or else an error once both have failed.
async fn race_fallback<O>(
    owner: &Owner,
    call: impl Future<Output = Result<O>>,
    fallback: impl Future<Output = Result<Outputs<O>>>,
) -> Result<Outputs<O>> {
    let bounded_call = async {
        tokio::select! {
            result = call => result.map(|output| smallvec![output]),
            () = owner.wait_for_silence(OPERATION_TIMEOUT / 2) => {
                Err(Error::Unavailable { reason: format!("gateway {} does not answer", owner.key) })
            }
        }
    };
    match select(pin!(bounded_call), pin!(fallback)).await {
        Either::Left((result, fallback)) => complete_with(result, fallback).await,
        Either::Right((result, call)) => complete_with(result, call).await,
    }
}

/// Returns `result` if it is an answer or a refusal of the request, and otherwise awaits `alternative`.
async fn complete_with<O>(
    result: Result<Outputs<O>>,
    alternative: impl Future<Output = Result<Outputs<O>>>,
) -> Result<Outputs<O>> {
    match result {
        Ok(_) | Err(Error::InvalidInput { .. }) => result,
        // The first error has the cause, and the last one may only say that no owner is left.
        Err(error) => alternative.await.map_err(|last| match last {
            Error::Unavailable { .. } => error,
            _ => last,
        }),
    }
}
