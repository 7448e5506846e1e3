//! Reads every document of one snapshot with its content, for export and backup.

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use sealdex_client::{
    Client, EntrySource, Error, MemoryAccount, MemoryReservation, SettingsSnapshot, StoredDocument,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::read_window::ReadWindow;
use crate::admission::RequestPermit;
use crate::error::ApiError;
use crate::limits::MAX_CONTENT_READ_MEMORY_BYTES;

/// Contents up to this size are read ahead, so that their round trips overlap.
pub(super) const MAX_PREFETCHED_CONTENT_BYTES: u64 = 1 << 20;
const MAX_PREFETCHED_DOCUMENTS: usize = 64;

pub(crate) type ContentStream = BoxStream<'static, Result<Bytes, Error>>;

/// A scan that runs in its own task. A slow HTTP client therefore pauses it only between two
/// reads, never within one, where it would run into a timeout.
pub(crate) struct DocumentScan<T> {
    documents: mpsc::Receiver<((StoredDocument, Option<T>), OwnedSemaphorePermit)>,
    task: AbortOnDropHandle<Result<(), Error>>,
}

/// What a [`DocumentScan`] may hold.
pub(crate) struct ScanMemory {
    prefetch_count: usize,
    pub byte_count: usize,
    _records: Option<MemoryReservation>,
}

impl ScanMemory {
    pub fn estimate(client: &Client, account: &MemoryAccount) -> Self {
        let max_bytes = account.get_max_bytes();
        let prefetch_count = (max_bytes / 32 / MAX_PREFETCHED_CONTENT_BYTES as usize)
            .clamp(1, MAX_PREFETCHED_DOCUMENTS);
        let prefetched_bytes = prefetch_count * MAX_PREFETCHED_CONTENT_BYTES as usize;
        let byte_count =
            client.estimate_scan_memory() + prefetched_bytes + MAX_CONTENT_READ_MEMORY_BYTES;
        // A small budget allows fewer scans at once, but must never make a backup impossible.
        // An eighth is half of what remains beside a user who holds its whole share.
        Self { prefetch_count, byte_count: byte_count.min(max_bytes / 8), _records: None }
    }

    /// Charges a scan to `permit`. That charge is clamped, so a scan is also refused if its records
    /// and those of the user's other scans exceed the user's share.
    pub fn reserve(client: &Client, permit: &mut RequestPermit) -> Result<Self, ApiError> {
        let memory = Self::estimate(client, permit.get_memory_account());
        permit.reserve_memory(memory.byte_count)?;
        let scans = permit.get_memory_account().get_scan_account();
        let records =
            scans.try_reserve(client.estimate_scan_memory().min(scans.get_max_bytes()))?;
        Ok(Self { _records: Some(records), ..memory })
    }
}

impl<T: Send + 'static> DocumentScan<T> {
    /// Scans all documents, and calls `start_reads` for each ahead of the caller. The memory is
    /// charged to `permit`. Also returns the settings and the file entries of the same snapshot.
    pub async fn start(
        client: Client,
        start_reads: impl FnMut(&Client, &StoredDocument) -> Option<T> + Send + 'static,
        permit: &mut RequestPermit,
    ) -> Result<(Self, (SettingsSnapshot, EntrySource)), ApiError> {
        let memory = ScanMemory::reserve(&client, permit)?;
        let (settings, entries, scan) = client.open_scan().await?;
        Ok((Self::from_stream(client, scan, start_reads, memory), (settings, entries)))
    }

    /// Like [`Self::start`], for the documents of `scan`. The caller has reserved `memory`.
    pub fn from_stream(
        client: Client,
        mut scan: BoxStream<'static, Result<StoredDocument, Error>>,
        mut start_reads: impl FnMut(&Client, &StoredDocument) -> Option<T> + Send + 'static,
        memory: ScanMemory,
    ) -> Self {
        let (sender, documents) = mpsc::channel(memory.prefetch_count);
        let window = ReadWindow::new(memory.prefetch_count * MAX_PREFETCHED_CONTENT_BYTES as usize);
        let task = tokio::spawn(async move {
            let _memory = memory;
            while let Some(document) = scan.try_next().await? {
                let permit = window.acquire_bytes(document.estimate_memory()).await;
                let reads = start_reads(&client, &document);
                let _ = sender.send(((document, reads), permit)).await;
            }
            Ok(())
        });
        Self { documents, task: AbortOnDropHandle::new(task) }
    }

    /// Returns `None` only if the whole snapshot was read. Do not call it again after that.
    pub async fn next_document(&mut self) -> Result<Option<(StoredDocument, Option<T>)>, Error> {
        let next = self.documents.recv().await.map(|(next, _permit)| next);
        if next.is_none() {
            (&mut self.task).await??;
        }
        Ok(next)
    }
}

pub(crate) fn start_content_read(client: &Client, document: &StoredDocument) -> ContentStream {
    prefetch_stream(client.read_content(document), document.content_length)
}

/// Like [`start_content_read`], for the text that was extracted from a file.
pub(crate) fn start_text_read(client: &Client, document: &StoredDocument) -> Option<ContentStream> {
    let text = client.read_extracted_text(document)?;
    Some(prefetch_stream(text, document.content_length + document.get_text_length()?))
}

/// `document_bytes` includes the bytes of `content`.
fn prefetch_stream(content: ContentStream, document_bytes: u64) -> ContentStream {
    if !(1..=MAX_PREFETCHED_CONTENT_BYTES).contains(&document_bytes) {
        return content;
    }
    let read = AbortOnDropHandle::new(tokio::spawn(content.try_collect::<Vec<_>>()));
    async { Ok(stream::iter(read.await??).map(Ok)) }.try_flatten_stream().boxed()
}
