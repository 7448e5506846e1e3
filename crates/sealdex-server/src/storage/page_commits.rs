//! Group commit of the small fragments of updates.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::command::Task;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::NewFile;
use sealdex_transport::waits::{WaitReason, begin_wait};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::page::{MAX_FRAGMENT_PAGES, count_pages};
use super::{MAX_QUEUED_WRITES, QueuedFragment, Storage, fragment_file};

/// While writes overlap, their fsyncs start this far apart. A sequential writer does not wait.
const COMMIT_INTERVAL: Duration = Duration::from_millis(5);

impl Storage {
    /// Answers `StorageRequest::WriteFragment`.
    pub(super) async fn write_fragment(
        self: &Arc<Self>,
        file: NewFile,
        data: Bytes,
    ) -> Result<(), ServerError> {
        let _wait = begin_wait(WaitReason::FileWrite);
        if self.belongs_in_pages(&file, &data) && self.write_pages(file, data.clone()).await? {
            return Ok(());
        }
        self.write_file(file, data.len(), move |directory, step_bytes| {
            fragment_file::write(directory, &file, &data, step_bytes)
        })
        .await
    }

    /// A seal or packing soon replaces the small objects of an upload, which frees their pages.
    fn belongs_in_pages(&self, file: &NewFile, data: &[u8]) -> bool {
        count_pages(data.len()) <= MAX_FRAGMENT_PAGES
            && matches!(file.key.id, FileId::Object(_))
            && !file.is_repair
            && self.log.read_state(|state| {
                state.sessions.get(&file.session).is_some_and(|open| open.task == Task::Upload)
            })
    }

    async fn write_pages(&self, file: NewFile, data: Bytes) -> Result<bool, ServerError> {
        let describe_shutdown = || ServerError::NotReady { reason: "it is stopping".into() };
        let (sender, receiver) = oneshot::channel();
        self.page_queue.try_send(((file, data), sender)).map_err(|error| match error {
            TrySendError::Full(_) => ServerError::Overloaded,
            TrySendError::Closed(_) => describe_shutdown(),
        })?;
        receiver.await.map_err(|_| describe_shutdown())?
    }

    pub(super) async fn run_page_commits(
        self: &Arc<Self>,
        mut queue: mpsc::Receiver<QueuedFragment>,
    ) {
        let mut group = Vec::new();
        while queue.recv_many(&mut group, MAX_QUEUED_WRITES).await > 0 {
            let start_time = Instant::now();
            let (fragments, senders): (Vec<_>, Vec<_>) = group.drain(..).unzip();
            let count = senders.len();
            let results = self.access_files(|directory| directory.write_pages(fragments)).await;
            let results = results.unwrap_or_else(|error| vec![Err(error); count]);
            senders.into_iter().zip(results).for_each(|(sender, result)| _ = sender.send(result));
            if count > 1 || !queue.is_empty() {
                sleep_until(start_time + COMMIT_INTERVAL).await;
            }
        }
    }
}
