//! Encrypts and writes objects, and reads and decrypts ranges of them.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::{Rejection, Task, Upload};
use sealdex_protocol::limits::OBJECT_BYTES;
use sealdex_protocol::state::Session;
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_scheme::envelope::ObjectCipher;
use sealdex_storage::{ObjectWrite, read_object};
use sealdex_transport::Lane;
use sealdex_transport::waits::{WaitReason, begin_wait};
use tokio::sync::SemaphorePermit;
use tokio::task::JoinSet;

use super::{Extent, Extents, Servers};
use crate::tasks::run_blocking;
use crate::{Error, Result};

const MAX_CONCURRENT_TRANSFERS: usize = 3;
/// Smaller transfers, such as those of updates, never wait for larger ones.
const MAX_UNCOUNTED_BYTES: usize = 5 << 20;
const MAX_TRIED_LAYOUTS: usize = 8;

/// Layouts remembered from an earlier state. Servers keep a removed object for a grace period.
pub type Layouts = HashMap<ObjectId, Arc<ObjectLayout>>;

struct Plaintext {
    bytes: Vec<u8>,
    key_epoch: u32,
}

/// Packs byte strings into objects and uploads each one when it is full.
pub struct ObjectWriter {
    servers: Arc<Servers>,
    session: SessionId,
    object: ObjectId,
    buffer: Vec<u8>,
    transfers: JoinSet<Result<Upload>>,
    uploads: Vec<Upload>,
}

impl ObjectWriter {
    /// Returns a writer whose uploads belong to `session`.
    pub fn new(servers: &Arc<Servers>, session: SessionId) -> Self {
        Self {
            servers: servers.clone(),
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

    /// Returns the objects that are known to be durable. [`Self::finish_uploads`] then omits them.
    pub fn take_finished_uploads(&mut self) -> Vec<Upload> {
        std::mem::take(&mut self.uploads)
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
                self.servers.clone(),
                self.session,
                object,
                plaintext,
            ));
        }
        while self.transfers.len() > max_pending {
            let upload =
                self.servers.context.transfers.wait_for_transfers(self.transfers.join_next());
            self.uploads.push(upload.await.expect("the set is not empty")??);
        }
        Ok(())
    }
}

async fn upload_object(
    servers: Arc<Servers>,
    session: SessionId,
    object: ObjectId,
    plaintext: Vec<u8>,
) -> Result<Upload> {
    let cipher = ObjectCipher::new(&servers.context.keys.get_data_keys().current, object.0);
    let bytes = run_blocking(plaintext.len(), move || cipher.encrypt_object(&plaintext)).await?;
    let _wait = begin_wait(WaitReason::ObjectWrite);
    // Updates wait for seals and for their own small contents, which must not queue behind merges.
    let is_urgent = servers.log.read_state(|state| match state.sessions.get(&session) {
        Some(Session { task: Task::Seal, .. }) => true,
        Some(Session { task: Task::Upload, .. }) => bytes.len() <= MAX_UNCOUNTED_BYTES,
        _ => false,
    });
    let (lane, counted_bytes) =
        if is_urgent { (Lane::Large, 0) } else { (Lane::Bulk, bytes.len()) };
    let _permit = servers.reserve_transfer(counted_bytes).await?;
    let membership = servers.log.get_membership();
    let reserve = servers.log.read_state(|state| state.get_disk_reserve(session));
    let write = ObjectWrite { session, object, data: bytes.into(), reserve };
    let write = write.write_on_lane(&servers.context.connections, &membership, 1, lane);
    let layout = servers.context.transfers.run_transfer(write).await?;
    Ok(Upload { session, object, layout: Arc::new(layout) })
}

impl Servers {
    async fn reserve_transfer(&self, byte_count: usize) -> Result<Option<SemaphorePermit<'_>>> {
        if byte_count <= MAX_UNCOUNTED_BYTES {
            return Ok(None);
        }
        let permit = self.transfer_bytes.acquire_many(byte_count.min(OBJECT_BYTES) as u32);
        Ok(Some(self.context.transfers.wait_for_transfers(permit).await?))
    }

    /// Returns the current layouts of those `objects` that are in the catalog.
    pub fn get_layouts(&self, objects: impl Iterator<Item = ObjectId>) -> Layouts {
        self.log.read_state(|state| {
            objects.filter_map(|id| Some((id, state.objects.get_layout(id)?))).collect()
        })
    }

    /// Reads the plaintext of `object` with its padding.
    pub async fn read_whole_object(&self, object: ObjectId) -> Result<Vec<u8>> {
        let layouts = self.get_layouts(std::iter::once(object));
        let layout = layouts.get(&object).ok_or(Rejection::ObjectMissing(object))?;
        let range = 0..ObjectCipher::get_plaintext_length(layout.length);
        Ok(self.read_extent(&Extent { object, range }, &layouts, Lane::Bulk).await?.bytes)
    }

    /// Returns the epoch of the key that decrypts the first block of `object`.
    pub async fn probe_object_epoch(&self, object: ObjectId) -> Result<u32> {
        let extent = Extent { object, range: 0..1 };
        Ok(self.read_extent(&extent, &Layouts::default(), Lane::Bulk).await?.key_epoch)
    }

    /// Reads `extents`, using `earlier` for objects that have left the catalog. A read that
    /// searches wait for passes [`Lane::Large`], and so does not queue behind merges and uploads.
    pub async fn read_extents_with(
        &self,
        extents: &Extents,
        earlier: &Layouts,
        lane: Lane,
    ) -> Result<Bytes> {
        let _wait = begin_wait(WaitReason::ObjectRead);
        let reads: Vec<_> = extents
            .0
            .iter()
            .map(|extent| {
                self.read_extent(extent, earlier, lane).map_ok(|plaintext| plaintext.bytes)
            })
            .collect();
        let mut parts: Vec<_> =
            stream::iter(reads).buffered(MAX_CONCURRENT_TRANSFERS).try_collect().await?;
        if parts.len() == 1 {
            return Ok(parts.remove(0).into());
        }
        run_blocking(extents.get_length() as usize, move || parts.concat().into()).await
    }

    async fn read_extent(
        &self,
        extent: &Extent,
        earlier: &Layouts,
        lane: Lane,
    ) -> Result<Plaintext> {
        let object = extent.object;
        let list_layouts =
            || self.log.read_state(|state| Vec::from_iter(state.list_layouts(object)));
        let mut layouts = list_layouts();
        if layouts.is_empty() {
            layouts.push(earlier.get(&object).ok_or(Rejection::ObjectMissing(object))?.clone());
        }
        let mut tried_count = 0;
        let mut is_corrupt = false;
        loop {
            let error = match self.read_from_layout(extent, &layouts[tried_count], lane).await {
                Ok(plaintext) => return Ok(plaintext),
                Err(error) => error,
            };
            tried_count += 1;
            is_corrupt |= matches!(error, Error::Corrupt { .. });
            // Repair may have re-encoded the object in the meantime.
            for layout in list_layouts() {
                if layouts.len() < MAX_TRIED_LAYOUTS && !layouts.contains(&layout) {
                    layouts.push(layout);
                }
            }
            match (tried_count == layouts.len(), is_corrupt) {
                (true, true) => return Box::pin(self.recover_extent(extent, &layouts)).await,
                (true, false) => return Err(error),
                (false, _) => {}
            }
        }
    }

    async fn read_from_layout(
        &self,
        extent: &Extent,
        layout: &ObjectLayout,
        lane: Lane,
    ) -> Result<Plaintext> {
        let Extent { object, range } = extent.clone();
        let counted_bytes = if lane == Lane::Bulk { extent.get_length() } else { 0 };
        let permit = self.reserve_transfer(counted_bytes as usize).await?;
        let mut membership = self.log.get_membership();
        for index in 0..membership.members.len() {
            if self.context.is_quarantined(membership.members[index].id.number) {
                // The reader asks such a member last.
                Arc::make_mut(&mut membership).members[index].is_down = true;
            }
        }
        let stored = ObjectCipher::get_ciphertext_range(&range, layout.length);
        let read =
            read_object(&self.context.connections, &membership, object, layout, stored, lane);
        let bytes = match permit.is_some() {
            true => Box::pin(self.context.transfers.run_transfer(read)).await?,
            false => read.await?,
        };
        self.decrypt_extent(extent, bytes).await
    }

    async fn decrypt_extent(&self, extent: &Extent, ciphertext: Bytes) -> Result<Plaintext> {
        let Extent { object, range } = extent.clone();
        let keys = self.context.keys.get_data_keys();
        let byte_count = ciphertext.len();
        let decrypt = move || {
            keys.try_keys(|keys| {
                let bytes = ObjectCipher::new(keys, object.0).decrypt_range(&range, &ciphertext)?;
                Ok(Plaintext { bytes, key_epoch: keys.get_epoch() })
            })
        };
        Ok(run_blocking(byte_count, decrypt).await??)
    }

    /// Reads `extent` although some holders return wrong bytes.
    async fn recover_extent(
        &self,
        extent: &Extent,
        layouts: &[Arc<ObjectLayout>],
    ) -> Result<Plaintext> {
        let Extent { object, range } = extent.clone();
        let layout = layouts.last().expect("an object has a layout");
        let _permit = self.reserve_check(layout).await?;
        // An earlier holder of the permit may have quarantined those holders.
        if let Ok(plaintext) = self.read_from_layout(extent, layout, Lane::Large).await {
            return Ok(plaintext);
        }
        let bytes = self.recover_object(object, layouts).await?;
        let stored = ObjectCipher::get_ciphertext_range(&range, layout.length);
        let bytes = bytes.slice(stored.start as usize..stored.end as usize);
        self.decrypt_extent(extent, bytes).await
    }
}
