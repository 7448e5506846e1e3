//! Encrypts and writes objects, and reads and decrypts ranges of them.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::{Rejection, Upload};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_scheme::envelope::ObjectCipher;
use sealdex_transport::Lane;
use tokio::sync::SemaphorePermit;
use tokio::task::JoinSet;

use super::{Cluster, Extent, Extents, run_blocking, run_concurrently};
use crate::Result;

/// Plaintext bytes in a full object.
pub(crate) const OBJECT_BYTES: usize = 32 << 20;
const MAX_CONCURRENT_TRANSFERS: usize = 3;
/// All servers answer a read at once. More bytes in flight than this overflow the network's queues.
pub(super) const MAX_TRANSFER_BYTES: usize = 2 * OBJECT_BYTES;
/// Smaller transfers, such as those of updates, never wait for larger ones.
const MAX_UNCOUNTED_BYTES: usize = 5 << 20;

/// Layouts remembered from an earlier state. Servers keep a removed object for a grace period.
pub(crate) type Layouts = HashMap<ObjectId, Arc<ObjectLayout>>;

/// Packs byte strings into objects and uploads each one when it is full.
pub(crate) struct ObjectWriter {
    cluster: Arc<Cluster>,
    session: SessionId,
    object: ObjectId,
    buffer: Vec<u8>,
    transfers: JoinSet<Result<Upload>>,
    uploads: Vec<Upload>,
}

impl ObjectWriter {
    pub fn new(cluster: &Arc<Cluster>, session: SessionId) -> Self {
        Self {
            cluster: cluster.clone(),
            session,
            object: ObjectId::generate(),
            buffer: Vec::new(),
            transfers: JoinSet::new(),
            uploads: Vec::new(),
        }
    }

    /// Returns where `bytes` will be once [`Self::finish_uploads`] has returned.
    pub async fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<Extents> {
        let mut extents = Vec::new();
        while !bytes.is_empty() {
            let start = self.buffer.len();
            let (part, rest) = bytes.split_at(bytes.len().min(OBJECT_BYTES - start));
            bytes = rest;
            for (index, chunk) in part.chunks(256 << 10).enumerate() {
                if index > 0 {
                    tokio::task::yield_now().await;
                }
                self.buffer.reserve(start + part.len() - self.buffer.len());
                self.buffer.extend(chunk);
            }
            let range = start as u64..self.buffer.len() as u64;
            extents.push(Extent { object: self.object, range });
            if self.buffer.len() == OBJECT_BYTES {
                self.flush_buffer(MAX_CONCURRENT_TRANSFERS - 1).await?;
            }
        }
        Ok(Extents(extents))
    }

    /// Waits until every appended byte is durable.
    pub async fn finish_uploads(mut self) -> Result<Vec<Upload>> {
        self.flush_buffer(0).await?;
        Ok(self.uploads)
    }

    async fn flush_buffer(&mut self, max_pending: usize) -> Result<()> {
        if !self.buffer.is_empty() {
            let object = std::mem::replace(&mut self.object, ObjectId::generate());
            let plaintext = std::mem::take(&mut self.buffer);
            self.transfers.spawn(upload_object(
                self.cluster.clone(),
                self.session,
                object,
                plaintext,
            ));
        }
        while self.transfers.len() > max_pending {
            self.uploads.push(self.transfers.join_next().await.expect("the set is not empty")??);
        }
        Ok(())
    }
}

async fn upload_object(
    cluster: Arc<Cluster>,
    session: SessionId,
    object: ObjectId,
    plaintext: Vec<u8>,
) -> Result<Upload> {
    let cipher = ObjectCipher::new(&cluster.keys, object.0);
    let bytes = run_blocking(plaintext.len(), move || cipher.encrypt_object(&plaintext)).await?;
    let _permit = cluster.reserve_transfer(bytes.len()).await?;
    let membership = cluster.get_membership();
    let write = sealdex_storage::write_object(
        &cluster.connections,
        &membership,
        session,
        object,
        bytes.into(),
    );
    Ok(Upload { session, object, layout: Arc::new(write.await?) })
}

impl Cluster {
    async fn reserve_transfer(&self, byte_count: usize) -> Result<Option<SemaphorePermit<'_>>> {
        if byte_count <= MAX_UNCOUNTED_BYTES {
            return Ok(None);
        }
        Ok(Some(self.transfer_bytes.acquire_many(byte_count.min(OBJECT_BYTES) as u32).await?))
    }

    /// Returns the current layouts of those `objects` that are in the catalog.
    pub fn get_layouts(&self, objects: impl Iterator<Item = ObjectId>) -> Layouts {
        self.read_state(|state| {
            objects.filter_map(|id| Some((id, state.objects.get_layout(id)?.clone()))).collect()
        })
    }

    /// Reads the plaintext of `object` with its padding.
    pub async fn read_whole_object(&self, object: ObjectId) -> Result<Vec<u8>> {
        let layouts = self.get_layouts(std::iter::once(object));
        let layout = layouts.get(&object).ok_or(Rejection::ObjectMissing(object))?;
        let range = 0..ObjectCipher::get_plaintext_length(layout.length);
        self.read_extent(&Extent { object, range }, &layouts, Lane::Bulk).await
    }

    /// Reads `extents`, using `earlier` for objects that have left the catalog. A read that
    /// searches wait for passes [`Lane::Large`], and so does not queue behind merges and uploads.
    pub async fn read_extents_with(
        &self,
        extents: &Extents,
        earlier: &Layouts,
        lane: Lane,
    ) -> Result<Bytes> {
        let reads =
            extents.0.iter().map(|extent| self.read_extent(extent, earlier, lane)).collect();
        let mut parts = run_concurrently(MAX_CONCURRENT_TRANSFERS, reads).await?;
        if parts.len() == 1 {
            return Ok(parts.remove(0).into());
        }
        run_blocking(extents.get_length() as usize, move || parts.concat().into()).await
    }

    async fn read_extent(&self, extent: &Extent, earlier: &Layouts, lane: Lane) -> Result<Vec<u8>> {
        let Extent { object, range } = extent.clone();
        let counted_bytes = if lane == Lane::Bulk { extent.get_length() } else { 0 };
        let _permit = self.reserve_transfer(counted_bytes as usize).await?;
        let get_layout = || self.read_state(|state| state.objects.get_layout(object).cloned());
        let layout = get_layout().or_else(|| earlier.get(&object).cloned());
        let mut layout = layout.ok_or(Rejection::ObjectMissing(object))?;
        let stored = ObjectCipher::get_ciphertext_range(&range, layout.length);
        let bytes = loop {
            let membership = self.get_membership();
            match sealdex_storage::read_object(
                &self.connections,
                &membership,
                object,
                &layout,
                stored.clone(),
                lane,
            )
            .await
            {
                Ok(bytes) => break bytes,
                // Repair may have re-encoded the object in the meantime.
                Err(error) => {
                    layout = get_layout().filter(|current| *current != layout).ok_or(error)?
                }
            }
        };
        let cipher = ObjectCipher::new(&self.keys, object.0);
        Ok(run_blocking(bytes.len(), move || cipher.decrypt_range(&range, &bytes)).await??)
    }
}
