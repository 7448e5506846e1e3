//! Uploads the large parts of updates. Concurrent updates share a pack and an object of records, which
//! are written at the same time. See `journal/decisions/storage/small-objects.md`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;
use sealdex_protocol::command::{Task, Upload};
use sealdex_protocol::{KeyFingerprint, codec};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::cluster::{Cluster, ObjectWriter, Payload, SessionGuard};
use crate::error::check_limit;
use crate::packs::{InlineContents, PackWriter, Uploaded};
use crate::record::Record;
use crate::snapshot::LoggedUpdate;
use crate::update_cache::EncodedUpdates;
use crate::{Error, Result};

const MAX_QUEUED_UPLOADS: usize = 2048;
const MAX_CONCURRENT_GROUPS: usize = 2;
/// Uploads are grouped up to this size, and larger ones go by themselves.
pub(super) const MAX_GROUP_BYTES: usize = 4 << 20;
/// Each object costs every server a call and a share of an fsync. So under load, groups start this
/// far apart for each server.
const GROUP_INTERVAL_PER_SERVER: Duration = Duration::from_millis(1);
const MAX_GROUP_INTERVAL: Duration = Duration::from_millis(50);
/// A session keeps its objects in the catalog, so it is replaced after this long.
const SESSION_LIFETIME: Duration = Duration::from_secs(10);

/// An update goes into an object if the leader would send more than this to all servers together.
const MAX_REPLICATED_BYTES: usize = 160 << 10;
/// With this many servers, an update in a shared object costs far less than its copies in the log.
const MIN_LARGE_CLUSTER_SERVERS: u32 = 16;
/// The limit of such a cluster while groups are shared. Logging a smaller update's location and
/// layouts would save little.
const MAX_BUSY_INLINE_BYTES: usize = 1 << 10;
/// That limit applies for this long after a shared group.
const BUSY_PERIOD: Duration = Duration::from_millis(250);

/// An update whose records may still have their contents.
pub(super) struct NewUpdate {
    pub update: LoggedUpdate,
    /// The contents to move from the records into a pack.
    pub contents: Option<InlineContents>,
    /// The longest encoding that stays in the log.
    pub max_inline_bytes: usize,
    /// The longest encoding that is accepted.
    pub max_bytes: usize,
}

/// An update that a command can refer to.
pub(super) struct StoredUpdate {
    pub update: LoggedUpdate,
    pub payload: Payload,
    /// The length of the encoded `update`.
    pub byte_count: usize,
    /// The objects of `payload`.
    pub uploads: Vec<Upload>,
    /// The packs of its contents. Keeps the session of `uploads` open too.
    pub uploaded: Option<Uploaded>,
}

struct QueuedUpload {
    update: NewUpdate,
    byte_count: usize,
    sender: oneshot::Sender<Result<StoredUpdate>>,
}

pub(crate) struct Uploader {
    cluster: Arc<Cluster>,
    queue: mpsc::Sender<QueuedUpload>,
    busy_deadline: Arc<Mutex<Instant>>,
}

impl Uploader {
    pub fn start(cluster: Arc<Cluster>) -> Self {
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_UPLOADS);
        let busy_deadline = Arc::new(Mutex::new(Instant::now()));
        cluster.spawn_task(group_uploads(cluster.clone(), receiver, busy_deadline.clone()));
        Self { cluster, queue, busy_deadline }
    }

    /// Returns the size up to which an update should now stay in the log.
    pub(super) fn get_max_inline_bytes(&self) -> usize {
        if self.cluster.servers.is_full() {
            return MAX_GROUP_BYTES;
        }
        let server_count = self.cluster.log.count_scaling_servers();
        if server_count >= MIN_LARGE_CLUSTER_SERVERS && Instant::now() < *self.busy_deadline.lock()
        {
            return MAX_BUSY_INLINE_BYTES;
        }
        MAX_REPLICATED_BYTES / server_count as usize
    }

    /// Makes the parts of `update` that do not stay in the log durable.
    pub(super) async fn store_update(&self, update: NewUpdate) -> Result<StoredUpdate> {
        let mut byte_count = codec::measure_bytes(&update.update);
        if let Some(contents) = &update.contents {
            let records = update.update.operations.iter().flat_map(|operation| &operation.record);
            byte_count += contents.iter_frames().map(Bytes::len).sum::<usize>();
            byte_count -= records.map(Record::count_oversized_bytes).sum::<usize>();
        } else if byte_count <= update.max_inline_bytes {
            let payload = Payload::Inline(codec::encode(&update.update).into());
            let (update, uploads) = (update.update, Vec::new());
            return Ok(StoredUpdate { update, payload, byte_count, uploads, uploaded: None });
        }
        let (sender, receiver) = oneshot::channel();
        let upload = QueuedUpload { update, byte_count, sender };
        if byte_count > MAX_GROUP_BYTES {
            let session = Arc::new(self.cluster.open_session(Task::Upload).await?);
            write_group(&self.cluster, Ok(session), vec![upload]).await;
        } else {
            self.queue.try_send(upload).map_err(|_| Error::Overloaded {
                reason: format!("{MAX_QUEUED_UPLOADS} uploads are waiting"),
            })?;
        }
        receiver.await?
    }
}

/// Serves the queue under a sequence of short sessions. No session is open while it is idle.
async fn group_uploads(
    cluster: Arc<Cluster>,
    mut queue: mpsc::Receiver<QueuedUpload>,
    busy_deadline: Arc<Mutex<Instant>>,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_GROUPS));
    let mut current: Option<(Arc<SessionGuard>, Instant)> = None;
    let (mut next_start_time, mut was_shared) = (Instant::now(), false);
    loop {
        let first = match &current {
            Some((_, expiry)) => timeout_at(*expiry, queue.recv()).await,
            None => Ok(queue.recv().await),
        };
        current.take_if(|(session, expiry)| {
            *expiry <= Instant::now()
                || cluster.read_state(|state| state.is_session_closed(session.id))
        });
        let Ok(first) = first else { continue };
        let (Some(first), Ok(permit)) = (first, permits.clone().acquire_owned().await) else {
            return;
        };
        let session = match &current {
            Some((session, _)) => Ok(session.clone()),
            None => cluster.open_session(Task::Upload).await.map(|session| {
                current.insert((Arc::new(session), Instant::now() + SESSION_LIFETIME)).0.clone()
            }),
        };
        // The uploads of a single writer never overlap, and so never wait.
        let is_busy = was_shared || permits.available_permits() + 1 < MAX_CONCURRENT_GROUPS;
        if is_busy && Instant::now() < next_start_time {
            sleep_until(next_start_time).await;
        }
        let mut byte_count = first.byte_count;
        let mut group = vec![first];
        while (byte_count < MAX_GROUP_BYTES || session.is_err())
            && let Ok(next) = queue.try_recv()
        {
            byte_count += next.byte_count;
            group.push(next);
        }
        was_shared = group.len() > 1;
        next_start_time = Instant::now();
        if was_shared {
            *busy_deadline.lock() = Instant::now() + BUSY_PERIOD;
        }
        if byte_count < MAX_GROUP_BYTES {
            let interval = GROUP_INTERVAL_PER_SERVER * cluster.log.count_scaling_servers();
            next_start_time += interval.min(MAX_GROUP_INTERVAL);
        }
        let writer = cluster.clone();
        cluster.spawn_task(async move {
            write_group(&writer, session, group).await;
            drop(permit);
        });
    }
}

async fn write_group(
    cluster: &Cluster,
    session: Result<Arc<SessionGuard>>,
    group: Vec<QueuedUpload>,
) {
    let (updates, senders): (Vec<_>, Vec<_>) =
        group.into_iter().map(|queued| (queued.update, queued.sender)).unzip();
    match async { store_updates(cluster, session?, updates).await }.await {
        Ok(results) => {
            senders.into_iter().zip(results).for_each(|(sender, next)| _ = sender.send(next))
        }
        Err(error) => senders.into_iter().for_each(|sender| _ = sender.send(Err(error.clone()))),
    }
}

/// Returns a result for each of `updates`, which is an error if that one exceeds its limit.
async fn store_updates(
    cluster: &Cluster,
    session: Arc<SessionGuard>,
    updates: Vec<NewUpdate>,
) -> Result<Vec<Result<StoredUpdate>>> {
    // A pack must have no record, because it outlives the keys in those.
    let mut pack_writer = PackWriter::new(cluster, session.id);
    let mut record_writer = ObjectWriter::new(&cluster.servers, session.id);
    let (mut results, mut in_objects) = (Vec::new(), EncodedUpdates::default());
    for NewUpdate { mut update, contents, max_inline_bytes, max_bytes } in updates {
        let has_contents = contents.is_some();
        if let Some(contents) = contents {
            let frames = Vec::from_iter(contents.iter_frames().cloned());
            let records = update.operations.iter_mut().flat_map(|operation| &mut operation.record);
            contents.set_locations(records, pack_writer.append_frames(&frames).await?);
        }
        let bytes = Bytes::from(codec::encode(&update));
        let byte_count = bytes.len();
        if let Err(error) = check_limit("the IDs and keywords of the batch", byte_count, max_bytes)
        {
            results.push(Err(error));
            continue;
        }
        let payload = if byte_count <= max_inline_bytes {
            Payload::Inline(bytes)
        } else {
            let extents = record_writer.append_bytes(&bytes).await?;
            in_objects.0.push((extents.clone(), bytes));
            Payload::Stored(extents)
        };
        let uploads = Vec::new();
        results.push(Ok((
            StoredUpdate { update, payload, byte_count, uploads, uploaded: None },
            has_contents,
        )));
    }
    cluster.spawn_task(
        in_objects.clone().send_to_gateways(cluster.peers.clone(), list_other_gateways(cluster)),
    );
    let (packs, uploads) =
        tokio::try_join!(pack_writer.finish_uploads(), record_writer.finish_uploads().err_into())?;
    cluster.update_cache.add_updates(in_objects);
    let add_uploads = |(mut stored, has_contents): (StoredUpdate, bool)| {
        // The packs in the command of a label change would show that its content is recent.
        let packs = if has_contents { packs.clone() } else { Vec::new() };
        stored.uploaded = Some(Uploaded::new(packs, session.clone()));
        if let Payload::Stored(_) = stored.payload {
            stored.uploads = uploads.clone();
        }
        stored
    };
    Ok(results.into_iter().map(|result| result.map(add_uploads)).collect())
}

fn list_other_gateways(cluster: &Cluster) -> Vec<KeyFingerprint> {
    let membership = cluster.get_membership();
    let keys =
        membership.gateways.iter().filter(|member| member.is_witness()).map(|member| member.key);
    keys.filter(|&key| key != cluster.context.fingerprint).collect()
}
