//! Orders servers to delete the files that are garbage in the verified state.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::storage_message::{StorageRequest, StorageResponse};
use sealdex_transport::Lane;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::{Error, Result};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the time for which one server can delay the collection on the others.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(30);

impl Cluster {
    /// Has `server` delete all its garbage, and if `includes_recent` also what readers may still use.
    pub async fn collect_garbage(
        &self,
        server: &ServerAddress,
        includes_recent: bool,
    ) -> Result<()> {
        let deadline = Instant::now() + COLLECTION_TIMEOUT;
        let describe_failure = |cause: &dyn std::fmt::Display| Error::Unavailable {
            reason: format!("server {} did not delete its garbage: {cause}", server.number),
        };
        let call_server = async |request| {
            let request = Request::Storage(request);
            let call = self.connections.call(server, Lane::Bulk, &request, COLLECTION_TIMEOUT);
            call.await.map_err(|error| describe_failure(&error))
        };
        while Instant::now() < deadline {
            let listing = call_server(StorageRequest::ListGarbage { includes_recent }).await?;
            let Response::Storage(StorageResponse::Garbage(mut files)) = listing else {
                return Err(describe_failure(&"unexpected response"));
            };
            if !files.is_empty() {
                // It fails if another gateway has a different chain, in which the files may be live.
                self.run_barrier().await?;
            }
            files.retain(|&(key, session)| {
                self.read_state(|state| state.is_garbage(server.number, key, session))
            });
            if files.is_empty() {
                return Ok(());
            }
            call_server(StorageRequest::DeleteFiles(files)).await?;
        }
        Err(describe_failure(&format_args!("it lists more after {COLLECTION_TIMEOUT:?}")))
    }

    pub async fn run_garbage_collection(self: Arc<Self>) {
        loop {
            sleep(COLLECTION_INTERVAL).await;
            let membership = self.get_membership();
            // A client without a head file or other gateways' heads cannot rule out a fork.
            if self.log.peers.transport.get().is_none()
                && membership.gateways.iter().any(|gateway| !gateway.is_revoked)
            {
                continue;
            }
            let members = membership.members.iter();
            // A server that fails is asked again in the next interval.
            join_all(members.map(|member| self.collect_garbage(&member.address, false))).await;
        }
    }
}
