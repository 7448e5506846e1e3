//! The results of a search, which are in memory or are streamed from the servers.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::OwnedSemaphorePermit;

use super::TraceMessage;
use crate::{Error, Result};

/// Some of the matching IDs.
#[derive(Clone, Default)]
pub struct IdBatch {
    /// The searches of a batch share one buffer, which saves two allocations for each.
    buffer: Arc<IdBuffer>,
    /// Indexes of `IdBuffer::ends`.
    indexes: Range<usize>,
}

#[derive(Default)]
struct IdBuffer {
    text: String,
    /// The end offset of each ID in `text`.
    ends: Vec<usize>,
}

impl IdBatch {
    /// Iterates over the IDs.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &str> {
        let IdBuffer { text, ends } = &*self.buffer;
        let mut start = ends[..self.indexes.start].last().copied().unwrap_or(0);
        let ends = ends[self.indexes.clone()].iter();
        ends.map(move |&end| &text[std::mem::replace(&mut start, end)..end])
    }

    /// Returns the number of IDs.
    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    /// Whether there are no IDs.
    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    pub(super) fn from_parts(bytes: Vec<u8>, ends: Vec<usize>) -> Result<Self> {
        let text = String::from_utf8(bytes);
        let text = text.map_err(|_| Error::Corrupt("a document ID is not UTF-8".into()))?;
        Ok(Self { indexes: 0..ends.len(), buffer: Arc::new(IdBuffer { text, ends }) })
    }

    pub(super) fn from_ids<'a>(ids: impl Iterator<Item = &'a [u8]> + Clone) -> Result<Self> {
        let mut bytes = Vec::with_capacity(ids.clone().map(<[u8]>::len).sum());
        let ends = Vec::from_iter(ids.map(|id| {
            bytes.extend_from_slice(id);
            bytes.len()
        }));
        Self::from_parts(bytes, ends)
    }

    /// Removes the first `id_count` IDs and returns them.
    pub(super) fn take_ids(&mut self, id_count: usize) -> Self {
        let indexes = self.indexes.start..self.indexes.start + id_count;
        self.indexes.start = indexes.end;
        Self { buffer: self.buffer.clone(), indexes }
    }
}

/// Omits the IDs of the other searches in the buffer.
impl std::fmt::Debug for IdBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

/// The matches of one snapshot.
pub struct SearchResults {
    pub(super) count: u64,
    pub(super) cursor: Option<String>,
    pub(super) trace: Vec<TraceMessage>,
    pub(super) first_ids: Option<IdBatch>,
    pub(super) remaining_ids: Option<BoxStream<'static, Result<IdBatch>>>,
}

impl SearchResults {
    /// Returns the next IDs, or `None` after the last. After an error the IDs so far are not the
    /// whole result, and every later call returns that error.
    pub async fn next_ids(&mut self) -> Result<Option<IdBatch>> {
        let (None, Some(stream)) = (&self.first_ids, &mut self.remaining_ids) else {
            return Ok(self.first_ids.take());
        };
        let next = stream.try_next().await;
        match &next {
            Ok(Some(ids)) => self.count += ids.len() as u64,
            Ok(None) => self.remaining_ids = None,
            Err(error) => *stream = futures::stream::repeat(Err(error.clone())).boxed(),
        }
        next
    }

    /// Returns all remaining IDs.
    pub async fn collect_ids(&mut self) -> Result<Vec<String>> {
        let mut all = Vec::new();
        while let Some(ids) = self.next_ids().await? {
            all.extend(ids.iter().map(str::to_owned));
        }
        Ok(all)
    }

    /// Whether nothing remains to be fetched from the servers.
    pub fn is_complete(&self) -> bool {
        self.remaining_ids.is_none()
    }

    /// Returns the number of matches on all pages. It is final once [`Self::is_complete`].
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Returns the cursor of the next page, if there is one.
    pub fn cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }

    /// Returns the messages of a traced search, except the later rounds of a very large one.
    pub fn trace(&self) -> &[TraceMessage] {
        &self.trace
    }

    /// Keeps `permit` for as long as IDs are streamed.
    pub(super) fn hold_permit(mut self, permit: OwnedSemaphorePermit) -> Self {
        self.remaining_ids =
            self.remaining_ids.map(|ids| ids.inspect(move |_| _ = &permit).boxed());
        self
    }
}
