//! Uploads the large parts of updates. Concurrent updates share objects.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use sealdex_protocol::command::{Task, Upload};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::cluster::{Cluster, Extents, ObjectWriter, SessionGuard};
use crate::{Error, Result};

const MAX_QUEUED_UPLOADS: usize = 2048;
const MAX_CONCURRENT_GROUPS: usize = 2;
/// Uploads are grouped up to this size, and larger ones go by themselves.
pub(super) const MAX_GROUP_BYTES: usize = 4 << 20;
/// A session keeps its objects in the catalog, so it is replaced after this long.
const SESSION_LIFETIME: Duration = Duration::from_secs(10);

/// Durable bytes that no command references yet.
#[derive(Clone)]
pub(crate) struct Uploaded {
    pub extents: Extents,
    pub uploads: Vec<Upload>,
    _session: Arc<SessionGuard>,
}

impl Uploaded {
    /// Selects those of the `uploads` of `session` that hold `extents`.
    pub fn from_extents(extents: Extents, uploads: &[Upload], session: Arc<SessionGuard>) -> Self {
        let is_used = |upload: &&Upload| extents.iter_objects().any(|used| used == upload.object);
        let uploads = uploads.iter().filter(is_used).cloned().collect();
        Self { extents, uploads, _session: session }
    }
}

type QueuedUpload = (Vec<Bytes>, oneshot::Sender<Result<Uploaded>>);

pub(crate) struct Uploader {
    cluster: Arc<Cluster>,
    queue: mpsc::Sender<QueuedUpload>,
}

impl Uploader {
    pub fn start(cluster: Arc<Cluster>) -> Self {
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_UPLOADS);
        cluster.spawn_task(group_uploads(cluster.clone(), receiver));
        Self { cluster, queue }
    }

    /// Uploads the concatenation of `parts`.
    pub async fn upload_parts(&self, parts: Vec<Bytes>) -> Result<Uploaded> {
        if count_bytes(&parts) > MAX_GROUP_BYTES {
            let session = Arc::new(self.cluster.open_session(Task::Upload).await?);
            return write_parts(&self.cluster, session, futures::stream::iter(parts).map(Ok)).await;
        }
        let (sender, receiver) = oneshot::channel();
        let queued = self.queue.try_send((parts, sender));
        queued.map_err(|_| Error::Overloaded {
            reason: format!("{MAX_QUEUED_UPLOADS} uploads are waiting"),
        })?;
        receiver.await?
    }
}

pub(super) async fn write_parts(
    cluster: &Arc<Cluster>,
    session: Arc<SessionGuard>,
    mut parts: impl Stream<Item = Result<Bytes>> + Unpin,
) -> Result<Uploaded> {
    let mut writer = ObjectWriter::new(&cluster.servers, session.id);
    let mut extents = Extents::default();
    while let Some(part) = parts.next().await {
        extents.append_extents(writer.append_bytes(&part?).await?);
    }
    Ok(Uploaded { extents, uploads: writer.finish_uploads().await?, _session: session })
}

/// Serves the queue under a sequence of short sessions. No session is open while it is idle.
async fn group_uploads(cluster: Arc<Cluster>, mut queue: mpsc::Receiver<QueuedUpload>) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_GROUPS));
    let mut current: Option<(Arc<SessionGuard>, Instant)> = None;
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
        let mut byte_count = count_bytes(&first.0);
        let mut group = vec![first];
        while (byte_count < MAX_GROUP_BYTES || session.is_err())
            && let Ok(next) = queue.try_recv()
        {
            byte_count += count_bytes(&next.0);
            group.push(next);
        }
        let writer = cluster.clone();
        cluster.spawn_task(async move {
            write_group(&writer, session, group).await;
            drop(permit);
        });
    }
}

async fn write_group(
    cluster: &Arc<Cluster>,
    session: Result<Arc<SessionGuard>>,
    group: Vec<QueuedUpload>,
) {
    let parts: Vec<_> = group.iter().flat_map(|(parts, _)| parts).cloned().map(Ok).collect();
    let result = async { write_parts(cluster, session?, futures::stream::iter(parts)).await }.await;
    let mut offset = 0;
    for (parts, sender) in group {
        let length = count_bytes(&parts) as u64;
        let select_part =
            |all: Uploaded| Uploaded { extents: all.extents.slice(offset, length), ..all };
        _ = sender.send(result.clone().map(select_part));
        offset += length;
    }
}

fn count_bytes(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}
