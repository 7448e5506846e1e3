//! The request ID that derives from an idempotency key.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use sealdex_protocol::chain::AppliedRequest;
use sealdex_protocol::ids::RequestId;
use sealdex_scheme::keys::Purpose;

use crate::cluster::Cluster;
use crate::{Error, Result};

/// The ID that all attempts give one command.
pub(super) struct Identity {
    pub request_id: RequestId,
    /// No later attempt applied the command at or before this index.
    pub first_index: AtomicU64,
    is_from_earlier_release: bool,
}

impl Identity {
    pub fn new(cluster: &Cluster, key: &str, first_index: u64) -> Self {
        let id_key = cluster.keys.derive_request_key(Purpose::RequestId, key.as_bytes());
        Self {
            request_id: RequestId(*id_key.as_bytes().first_chunk().expect("32 bytes")),
            first_index: first_index.into(),
            is_from_earlier_release: has_earlier_request(cluster, key),
        }
    }

    /// Fails if the log has the key under another request ID, which no longer fences it.
    pub fn check_release(&self) -> Result<()> {
        if self.is_from_earlier_release { Err(create_refusal()) } else { Ok(()) }
    }

    /// Looks for the request in the replica, and advances `first_index` if it is absent.
    pub fn find_request(&self, cluster: &Cluster) -> Result<Option<AppliedRequest>> {
        let index = cluster.get_index();
        let first_index = self.first_index.load(Relaxed);
        let request = cluster
            .log
            .read_requests(|window| window.find_request(self.request_id, first_index))?;
        if request.is_none() {
            self.first_index.fetch_max(index, Relaxed);
        }
        Ok(request)
    }
}

/// Returns the error for the retry of a request that an earlier release began.
pub(super) fn create_refusal() -> Error {
    let reason = "belongs to a request from before the upgrade, which may have applied wholly or \
                  partly; check its effect, and send it with a new key if it is still needed";
    Error::from_input("the idempotency key", reason)
}

/// Whether the log has `key` under the request ID of the first two releases.
fn has_earlier_request(cluster: &Cluster, key: &str) -> bool {
    let key = cluster.keys.installed[0].base_keys.derive_key(Purpose::RequestId, key.as_bytes());
    let id = RequestId(*key.as_bytes().first_chunk().expect("32 bytes"));
    matches!(cluster.log.read_requests(|window| window.find_request(id, u64::MAX)), Ok(Some(_)))
}
