//! The plaintext of recent updates that are stored in objects, so that searches need not wait while
//! it is read from the servers. A writer fills its own cache and those of the gateways.
//!
//! An object never changes, so an entry cannot be stale. Without one, the reader asks the servers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use sealdex_protocol::KeyFingerprint;
use sealdex_replica::{Extent, Extents};
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};

use crate::peers::{PeerRequest, Peers};

/// An update that no reader has taken by then was probably rejected.
const RETENTION: Duration = Duration::from_secs(10);
/// An insertion first evicts the oldest updates beyond this size.
const MAX_CACHED_BYTES: usize = 32 << 20;
/// More is not sent to gateways: the servers' links then serve them faster than the writer's.
const MAX_SENT_BYTES: usize = 1 << 20;
const SEND_TIMEOUT: Duration = Duration::from_secs(1);

/// Encoded updates, each with its location.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EncodedUpdates(pub Vec<(Extents, Bytes)>);

impl PeerRequest for EncodedUpdates {
    const METHOD: &'static str = "cache_updates";
    type Reply = ();
}

impl EncodedUpdates {
    /// Adds the updates to the caches of `gateways`, as far as those answer.
    pub async fn send_to_gateways(self, peers: Arc<Peers>, gateways: Vec<KeyFingerprint>) {
        if (1..=MAX_SENT_BYTES).contains(&self.0.iter().map(|(_, bytes)| bytes.len()).sum()) {
            let call_gateway = |gateway| peers.call(gateway, Lane::Large, &self, SEND_TIMEOUT);
            join_all(gateways.into_iter().map(call_gateway)).await;
        }
    }
}

#[derive(Default)]
pub(crate) struct UpdateCache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    updates: HashMap<Vec<Extent>, Bytes>,
    /// In ascending order of expiry.
    expiries: VecDeque<(Instant, Vec<Extent>)>,
    byte_count: usize,
}

impl Entries {
    fn remove_update(&mut self, extents: &[Extent]) -> Option<Bytes> {
        self.updates.remove(extents).inspect(|bytes| self.byte_count -= bytes.len())
    }

    fn remove_oldest_while(&mut self, is_due: impl Fn(&Self, Instant) -> bool) {
        while self.expiries.front().is_some_and(|&(expiry, _)| is_due(self, expiry))
            && let Some((_, extents)) = self.expiries.pop_front()
        {
            self.remove_update(&extents);
        }
    }
}

impl UpdateCache {
    /// Returns an empty cache, which accepts the updates that `peers` receive.
    pub fn start(peers: &Peers) -> Arc<Self> {
        let cache = Arc::new(Self::default());
        peers.service.register_handler(&cache, async |cache: Arc<Self>, _, updates| {
            cache.add_updates(updates);
            Ok(())
        });
        cache
    }

    pub fn add_updates(&self, updates: EncodedUpdates) {
        self.remove_expired();
        let mut entries = self.0.lock();
        entries.remove_oldest_while(|entries, _| entries.byte_count > MAX_CACHED_BYTES);
        for (Extents(extents), bytes) in updates.0 {
            entries.remove_update(&extents);
            entries.byte_count += bytes.len();
            entries.updates.insert(extents.clone(), bytes);
            entries.expiries.push_back((Instant::now() + RETENTION, extents));
        }
    }

    /// Removes and returns the encoded update that is stored at `extents`.
    pub fn take_update(&self, extents: &Extents) -> Option<Bytes> {
        self.0.lock().remove_update(&extents.0)
    }

    pub fn remove_expired(&self) {
        let now = Instant::now();
        self.0.lock().remove_oldest_while(|_, expiry| expiry <= now);
    }

    #[cfg(test)]
    pub fn count_bytes(&self) -> usize {
        self.0.lock().byte_count
    }
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::ObjectId;

    use super::*;

    #[test]
    fn oldest_updates_are_evicted_and_the_others_are_taken_once() {
        let (cache, bytes) = (UpdateCache::default(), Bytes::from(vec![0; MAX_CACHED_BYTES / 2]));
        let get_extents =
            |index| Extents(vec![Extent { object: ObjectId([index; 16]), range: 0..1 }]);
        for index in [0, 1, 2, 3, 3] {
            cache.add_updates(EncodedUpdates(vec![(get_extents(index), bytes.clone())]));
        }
        let is_cached =
            [0, 1, 2, 3, 3].map(|index| cache.take_update(&get_extents(index)).is_some());
        assert_eq!((is_cached, cache.count_bytes()), ([false, false, true, true, false], 0));
    }
}
