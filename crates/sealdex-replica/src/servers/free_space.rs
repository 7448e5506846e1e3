//! Finds out whether the servers are too full for new documents.
//!
//! A small put travels in the log, where no server can tell it from a delete. Its seal would use up
//! the space that frees the deleted documents, so the gateway refuses it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::message::{Request, ServerError};
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_storage::get_data_fragment_count;
use sealdex_transport::{CallError, Lane};
use tokio::time::sleep;

use super::Servers;
use crate::{Error, Result};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

impl Servers {
    /// Whether the servers that had space at the last probe are too few to store an object durably.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Fails while the servers are full. It sends no message otherwise.
    pub async fn require_free_space(&self) -> Result<()> {
        if self.is_full() && self.probe_free_space().await {
            let reason =
                "the disks of too many servers are full. Delete documents, or add disk space";
            return Err(Error::Unavailable { reason: reason.into() });
        }
        Ok(())
    }

    pub(crate) async fn monitor_free_space(self: Arc<Self>) {
        loop {
            sleep(PROBE_INTERVAL).await;
            self.probe_free_space().await;
        }
    }

    /// Updates and returns [`Self::is_full`]. A server that does not answer counts as having space.
    async fn probe_free_space(&self) -> bool {
        let (membership, request) =
            (self.log.get_membership(), &Request::Storage(StorageRequest::CheckSpace));
        let voters =
            membership.members.iter().filter(|member| member.state != MemberState::Learner);
        let probes = voters.map(async |member| {
            let call = self.context.connections.call(
                &member.address,
                Lane::Large,
                request,
                PROBE_INTERVAL,
            );
            let is_full = !member.is_down
                && matches!(call.await, Err(CallError::Server(ServerError::DiskFull)));
            (!is_full).then_some(member)
        });
        let with_space = Vec::from_iter(join_all(probes).await.into_iter().flatten());
        let is_full = !membership.members.is_empty()
            && get_data_fragment_count(&membership, &with_space).is_none();
        self.is_full.store(is_full, Relaxed);
        is_full
    }
}
