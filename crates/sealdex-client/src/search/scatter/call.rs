//! Sends tasks to the owner of one part. Concurrent small searches of one [`TaskSize`] share a call.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use futures::FutureExt;
use itertools::Itertools;
use parking_lot::Mutex;
use sealdex_protocol::codec;
use sealdex_transport::Lane;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::hidden_sets::HiddenSnapshot;
use super::latency::TaskSize;
use super::message::{Outcome, Output, PartReply, PartRequest, Tasks, encode_padded};
use super::owner::Owner;
use crate::search::dispatch::wait_for_ready_searches;
use crate::search::request::PreparedSearch;
use crate::snapshot::CatalogView;
use crate::{Error, Result};

/// Bounds a handler whose cancellation was lost. The caller notices a failed owner much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(3600);

/// A task for any part of `catalog`.
pub(super) struct EncodedTask {
    pub bytes: Bytes,
    /// Has the walls whose keys are in `bytes`.
    pub search: Arc<PreparedSearch>,
    pub catalog: Arc<CatalogView>,
    pub hidden: Option<HiddenSnapshot>,
    pub lane: Lane,
    pub size: TaskSize,
}

type QueuedTask = (Arc<EncodedTask>, oneshot::Sender<Result<Output>>);

/// Some runs of one catalog, and the owner that is asked for them.
pub(super) struct PartCaller {
    pub owner: Arc<Owner>,
    pub run_indexes: Vec<usize>,
    /// The tasks of the next call, for each small size. Whoever adds the first one starts that call.
    queues: [Mutex<Vec<QueuedTask>>; 2],
}

impl PartCaller {
    pub fn new(owner: Arc<Owner>, run_indexes: Vec<usize>) -> Arc<Self> {
        Arc::new(Self { owner, run_indexes, queues: Default::default() })
    }

    pub async fn run_task(self: &Arc<Self>, task: &Arc<EncodedTask>) -> Result<Output> {
        if task.size == TaskSize::Large {
            return Ok(Box::pin(self.send_tasks(&[task])).await?.remove(0)?);
        }
        let (sender, output) = oneshot::channel();
        let is_first = {
            let mut queue = self.queues[task.size as usize].lock();
            queue.push((task.clone(), sender));
            queue.len() == 1
        };
        if is_first {
            self.owner.cluster.spawn_task(self.clone().send_queued_tasks(task.size));
        }
        output.await?
    }

    async fn send_queued_tasks(self: Arc<Self>, size: TaskSize) {
        let queue = &self.queues[size as usize];
        wait_for_ready_searches(|| queue.lock().len()).await;
        let queued = std::mem::take(&mut *queue.lock());
        let get_snapshot_address = |(task, _): &QueuedTask| {
            task.hidden.as_ref().map(|hidden| Arc::as_ptr(&hidden.sets).addr())
        };
        let groups = queued.into_iter().into_group_map_by(get_snapshot_address).into_values();
        futures::future::join_all(groups.map(|group| self.answer_tasks(group))).await;
    }

    /// `queued` have the same hidden sets.
    async fn answer_tasks(&self, queued: Vec<QueuedTask>) {
        let (tasks, mut senders): (Vec<_>, Vec<_>) = queued.into_iter().unzip();
        let abandonment = async {
            for sender in &mut senders {
                sender.closed().await;
            }
        };
        let tasks = Vec::from_iter(&tasks);
        let outcomes = tokio::select! {
            biased;
            outcomes = self.send_tasks(&tasks) => outcomes,
            () = abandonment => return,
        };
        match outcomes {
            Ok(outcomes) => senders.into_iter().zip(outcomes).for_each(|(sender, outcome)| {
                _ = sender.send(outcome.map_err(Error::from));
            }),
            Err(error) => {
                senders.into_iter().for_each(|sender| _ = sender.send(Err(error.clone())))
            }
        }
    }

    /// Calls the owner, and repeats that with whatever it has not cached.
    pub async fn send_tasks(&self, tasks: &[&Arc<EncodedTask>]) -> Result<Vec<Outcome>> {
        let (Owner { cluster, key, sent_sets, .. }, first) = (&*self.owner, tasks[0]);
        let (mut missing_walls, mut needs_bitmaps) = (HashSet::default(), false);
        loop {
            let (hidden, versions) = Option::unzip(first.hidden.as_ref().map(|hidden| {
                sent_sets.lock().encode_sets(
                    &first.catalog,
                    hidden,
                    &self.run_indexes,
                    needs_bitmaps,
                )
            }));
            let runs = self.run_indexes.iter().map(|&index| &first.catalog.runs[index]);
            let request = PartRequest {
                segments: runs.map(|view| view.run.segment.id).collect(),
                hidden,
                tasks: encode_padded(&Tasks {
                    tasks: tasks.iter().map(|task| task.bytes.clone()).collect(),
                    walls: self.encode_walls(tasks, missing_walls.clone()),
                }),
            };
            let mut sample = (first.size != TaskSize::Large).then(|| {
                scopeguard::guard((Instant::now(), false), |(start_time, is_answered)| {
                    self.owner.record_small_call(first.size, start_time.elapsed(), is_answered)
                })
            });
            let reply =
                cluster.peers.call(*key, first.lane, &request, CALL_TIMEOUT).boxed().await?;
            self.owner.record_reply();
            if let Some((_, is_answered)) = sample.as_deref_mut() {
                *is_answered = matches!(reply, PartReply::Outcomes(_));
            }
            let create_error =
                |cause| Error::Unavailable { reason: format!("gateway {key} {cause}") };
            match reply {
                PartReply::Outcomes(bytes) => {
                    sent_sets.lock().acknowledge_versions(versions.unwrap_or_default());
                    let outcomes = codec::decode::<Vec<Outcome>>(&bytes).ok();
                    let outcomes = outcomes.filter(|outcomes| outcomes.len() == tasks.len());
                    return outcomes.ok_or_else(|| create_error("sent a malformed reply"));
                }
                PartReply::CacheMiss { wall_keys, lacks_hidden_sets } => {
                    let previous = (missing_walls.len(), needs_bitmaps);
                    missing_walls.extend(wall_keys);
                    needs_bitmaps |= lacks_hidden_sets;
                    if previous == (missing_walls.len(), needs_bitmaps) {
                        return Err(create_error("asked for what it had received"));
                    }
                }
            }
        }
    }

    /// Encodes the walls of `tasks` that have one of `wall_keys`.
    fn encode_walls(
        &self,
        tasks: &[&Arc<EncodedTask>],
        mut wall_keys: HashSet<u128>,
    ) -> Vec<Bytes> {
        let mut encoded = Vec::new();
        for task in tasks {
            if wall_keys.is_empty() {
                break;
            }
            let walls = task.search.restriction.get_walls(&self.owner.cluster.keys);
            let missing = walls.iter().filter(|wall| wall_keys.remove(&wall.key));
            encoded.extend(missing.map(|wall| Bytes::from(codec::encode(wall))));
        }
        encoded
    }
}
