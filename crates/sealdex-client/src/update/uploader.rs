//! Uploads the large parts of updates. Concurrent updates share objects.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use itertools::{Either, Itertools};
use sealdex_protocol::command::{Task, Upload};
use sealdex_protocol::pack::Address;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::cluster::{Cluster, Extents, ObjectWriter, SessionGuard};
use crate::packs::{PackWriter, Uploaded};
use crate::{Error, Result};

const MAX_QUEUED_UPLOADS: usize = 2048;
const MAX_CONCURRENT_GROUPS: usize = 2;
/// Uploads are grouped up to this size, and larger ones go by themselves.
pub(super) const MAX_GROUP_BYTES: usize = 4 << 20;
/// Every server creates and fsyncs a file for each object. So under load, groups start this far apart
/// for each server. See `journal/decisions/storage/small-objects.md`.
const GROUP_INTERVAL_PER_SERVER: Duration = Duration::from_micros(500);
/// A session keeps its objects in the catalog, so it is replaced after this long.
const SESSION_LIFETIME: Duration = Duration::from_secs(10);

/// Records in objects that no command references yet.
pub(super) struct UploadedRecords {
    pub extents: Extents,
    pub uploads: Vec<Upload>,
    _session: Arc<SessionGuard>,
}

/// The bytes to store, and where to send the result.
type Queued<T> = (Vec<Bytes>, oneshot::Sender<Result<T>>);

/// A pack must have no record, because it outlives the keys in those.
enum QueuedUpload {
    Frames(Queued<(Address, Uploaded)>),
    Records(Queued<UploadedRecords>),
}

impl QueuedUpload {
    fn count_bytes(&self) -> usize {
        let (Self::Frames((parts, _)) | Self::Records((parts, _))) = self;
        count_bytes(parts)
    }
}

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

    /// Uploads the `frames` of contents, and returns the address of the first.
    pub(super) async fn upload_frames(&self, frames: Vec<Bytes>) -> Result<(Address, Uploaded)> {
        let (sender, receiver) = oneshot::channel();
        self.submit_upload(QueuedUpload::Frames((frames, sender))).await?;
        receiver.await?
    }

    pub(super) async fn upload_records(&self, bytes: Bytes) -> Result<UploadedRecords> {
        let (sender, receiver) = oneshot::channel();
        self.submit_upload(QueuedUpload::Records((vec![bytes], sender))).await?;
        receiver.await?
    }

    async fn submit_upload(&self, upload: QueuedUpload) -> Result<()> {
        if upload.count_bytes() > MAX_GROUP_BYTES {
            let session = Arc::new(self.cluster.open_session(Task::Upload).await?);
            write_group(&self.cluster, Ok(session), vec![upload]).await;
            return Ok(());
        }
        self.queue.try_send(upload).map_err(|_| Error::Overloaded {
            reason: format!("{MAX_QUEUED_UPLOADS} uploads are waiting"),
        })
    }
}

/// Serves the queue under a sequence of short sessions. No session is open while it is idle.
async fn group_uploads(cluster: Arc<Cluster>, mut queue: mpsc::Receiver<QueuedUpload>) {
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
        let mut byte_count = first.count_bytes();
        let mut group = vec![first];
        while (byte_count < MAX_GROUP_BYTES || session.is_err())
            && let Ok(next) = queue.try_recv()
        {
            byte_count += next.count_bytes();
            group.push(next);
        }
        was_shared = group.len() > 1;
        next_start_time = Instant::now();
        if byte_count < MAX_GROUP_BYTES {
            next_start_time += GROUP_INTERVAL_PER_SERVER * cluster.log.count_scaling_servers();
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
    let (frames, records): (Vec<_>, Vec<_>) =
        group.into_iter().partition_map(|upload| match upload {
            QueuedUpload::Frames(queued) => Either::Left(queued),
            QueuedUpload::Records(queued) => Either::Right(queued),
        });
    tokio::join!(
        write_frames(cluster, session.clone(), frames),
        write_records(cluster, session, records)
    );
}

async fn write_frames(
    cluster: &Cluster,
    session: Result<Arc<SessionGuard>>,
    group: Vec<Queued<(Address, Uploaded)>>,
) {
    let (frames, senders): (Vec<_>, Vec<_>) = group.into_iter().unzip();
    let write = async {
        let session = session?;
        let (mut writer, mut addresses) = (PackWriter::new(cluster, session.id), Vec::new());
        for frames in frames {
            addresses.push(writer.append_frames(&frames).await?);
        }
        let uploaded = Uploaded::new(writer.finish_uploads().await?, session);
        Ok(addresses.into_iter().map(|address| (address, uploaded.clone())).collect())
    };
    send_results(senders, write.await);
}

async fn write_records(
    cluster: &Cluster,
    session: Result<Arc<SessionGuard>>,
    group: Vec<Queued<UploadedRecords>>,
) {
    let (parts, senders): (Vec<_>, Vec<_>) = group.into_iter().unzip();
    let write = async {
        let session = session?;
        let (mut writer, mut all_extents) =
            (ObjectWriter::new(&cluster.servers, session.id), Vec::new());
        for bytes in parts.iter().flatten() {
            all_extents.push(writer.append_bytes(bytes).await?);
        }
        let uploads = writer.finish_uploads().await?;
        let create_result = |extents| UploadedRecords {
            extents,
            uploads: uploads.clone(),
            _session: session.clone(),
        };
        Ok(all_extents.into_iter().map(create_result).collect())
    };
    send_results(senders, write.await);
}

fn send_results<T>(senders: Vec<oneshot::Sender<Result<T>>>, results: Result<Vec<T>>) {
    match results {
        Ok(results) => {
            senders.into_iter().zip(results).for_each(|(sender, next)| _ = sender.send(Ok(next)))
        }
        Err(error) => senders.into_iter().for_each(|sender| _ = sender.send(Err(error.clone()))),
    }
}

fn count_bytes(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}
