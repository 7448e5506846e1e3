//! The exact sizes of rewritten packs, which the state has only padded.

use std::sync::Arc;

use foldhash::HashMap;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sealdex_protocol::ObjectId;
use sealdex_protocol::state::PackTable;
use sealdex_transport::Lane;

use super::reader::read_directory;
use crate::cluster::Cluster;

const MAX_CONCURRENT_READS: usize = 16;

/// The number of addresses in each pack that has a directory.
pub(crate) type PackSizes = Arc<HashMap<ObjectId, u64>>;

#[derive(Default)]
pub(crate) struct PackSizeCache(Mutex<PackSizes>);

impl PackSizeCache {
    /// Reads the directories of those `packs` that the previous call did not have, whatever is
    /// deleted in them. The result lacks the packs that cannot be read now.
    pub async fn load_sizes(&self, cluster: &Cluster, packs: &PackTable) -> PackSizes {
        let (previous, mut sizes, mut reads) = (self.0.lock().clone(), HashMap::default(), vec![]);
        for pack in packs.iter_packs().filter(|pack| pack.has_directory) {
            match previous.get(&pack.object) {
                Some(&size) => _ = sizes.insert(pack.object, size),
                None => reads.push(async move {
                    let layouts = cluster.servers.get_layouts(std::iter::once(pack.object));
                    let directory = read_directory(cluster, pack, &layouts, Lane::Bulk).await;
                    Some((pack.object, directory.ok()?.count_addresses()))
                }),
            }
        }
        let read: Vec<_> =
            stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS).collect().await;
        sizes.extend(read.into_iter().flatten());
        let sizes = Arc::new(sizes);
        self.0.lock().clone_from(&sizes);
        sizes
    }
}
