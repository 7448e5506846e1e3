//! Reads contents by address.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use sealdex_protocol::ObjectId;
use sealdex_protocol::pack::{Address, Pack};
use sealdex_transport::Lane;

use super::directory::{Directory, count_bytes};
use super::encoding::PackedContent;
use crate::cluster::{Cluster, Extent, Extents, Layouts, retry_operation, run_blocking};
use crate::{Error, Result};

/// About 8 MB.
const MAX_CACHED_RANGES: u64 = 150_000;
/// Most directories fit in this many bytes, which are one block of an object.
const DIRECTORY_READ_BYTES: u64 = 16_000;

#[derive(Clone)]
struct RangeCount;

impl Weighter<ObjectId, Arc<Directory>> for RangeCount {
    fn weight(&self, _: &ObjectId, directory: &Arc<Directory>) -> u64 {
        directory.count_ranges() as u64 + 2
    }
}

pub(crate) struct PackReader {
    cluster: Arc<Cluster>,
    directories: Cache<ObjectId, Arc<Directory>, RangeCount>,
}

impl PackReader {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, directories: Cache::with_weighter(1024, MAX_CACHED_RANGES, RangeCount) }
    }

    /// Returns the bytes of the frame at `index`, as they were uploaded.
    pub async fn read_frame(
        &self,
        content: &PackedContent,
        index: usize,
        lane: Lane,
    ) -> Result<Bytes> {
        let addresses = content.get_frame_addresses(index);
        let mut ciphertext = self.read_addresses(addresses.clone(), lane).await.unwrap_or_default();
        if ciphertext.is_none() {
            // Another pack may have replaced this one, or a holder restarts while a new disk lacks its fragment.
            let read_again = || async {
                self.cluster.run_barrier().await?;
                self.read_addresses(addresses.clone(), lane).await
            };
            ciphertext = retry_operation(read_again).await?;
        }
        let Some(ciphertext) = ciphertext else {
            let reason = "the content has been deleted since its document was read".into();
            return Err(Error::Unavailable { reason });
        };
        let content = content.clone();
        run_blocking(content.length as usize, move || content.decode_frame(index, &ciphertext))
            .await?
    }

    /// Returns `None` unless the packs in the replica have all `addresses`.
    async fn read_addresses(&self, addresses: Range<Address>, lane: Lane) -> Result<Option<Bytes>> {
        let packs = self.cluster.read_state(|state| {
            Vec::from_iter(state.added.packs.iter_overlapping(addresses.clone()).cloned())
        });
        let layouts = self.cluster.servers.get_layouts(packs.iter().map(|pack| pack.object));
        let mut extents = Extents::default();
        for pack in &packs {
            let directory = self.load_directory(pack, &layouts, lane).await?;
            let parts = directory.iter_parts(addresses.clone());
            extents.0.extend(parts.map(|(_, range)| Extent { object: pack.object, range }));
        }
        if extents.get_length() != count_bytes(&addresses) {
            return Ok(None);
        }
        Ok(Some(self.cluster.servers.read_extents_with(&extents, &layouts, lane).await?))
    }

    async fn load_directory(
        &self,
        pack: &Pack,
        layouts: &Layouts,
        lane: Lane,
    ) -> Result<Arc<Directory>> {
        if !pack.has_directory {
            return Ok(Directory::from_interval(pack).into());
        }
        let read = async { read_directory(&self.cluster, pack, layouts, lane).await.map(Arc::new) };
        self.directories.get_or_insert_async(&pack.object, read).await
    }
}

/// `pack` must have a directory.
pub(super) async fn read_directory(
    cluster: &Cluster,
    pack: &Pack,
    layouts: &Layouts,
    lane: Lane,
) -> Result<Directory> {
    let read_prefix = async |length| {
        let extents = Extents(vec![Extent { object: pack.object, range: 0..length }]);
        cluster.servers.read_extents_with(&extents, layouts, lane).await
    };
    let mut prefix = read_prefix(DIRECTORY_READ_BYTES.min(pack.content_bytes)).await?;
    let length = Directory::decode_length(&prefix)?;
    if length > prefix.len() {
        prefix = read_prefix(length as u64).await?;
    }
    Directory::decode(&prefix)
}
