//! Orders servers to delete the files that are garbage in the verified state.

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::storage_message::{StorageRequest, StorageResponse, StoredHead};
use sealdex_transport::Lane;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Servers;
use crate::log::MissingDeposit;
use crate::{Error, Result};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(2);
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(30);

impl Servers {
    /// Has `server` delete all its garbage, and if `includes_recent` also what readers may still use.
    #[doc(hidden)]
    pub async fn collect_garbage(
        &self,
        server: &ServerAddress,
        includes_recent: bool,
    ) -> Result<()> {
        self.collect_garbage_as_of(server, includes_recent, None).await
    }

    /// Like [`Self::collect_garbage`], but keeps the files that were not garbage in `earlier`.
    pub async fn collect_garbage_as_of(
        &self,
        server: &ServerAddress,
        includes_recent: bool,
        earlier: Option<&ClusterState>,
    ) -> Result<()> {
        let deadline = Instant::now() + COLLECTION_TIMEOUT;
        let describe_failure = |cause: &dyn std::fmt::Display| Error::Unavailable {
            reason: format!("server {} did not delete its garbage: {cause}", server.number),
        };
        let call_server = async |request| {
            let request = Request::Storage(request);
            let call =
                self.context.connections.call(server, Lane::Bulk, &request, COLLECTION_TIMEOUT);
            call.await.map_err(|error| describe_failure(&error))
        };
        // The files that are kept could fill every listing that starts with the first file.
        let is_paged = includes_recent && earlier.is_some() && self.has_read_leases();
        let mut after = None;
        while Instant::now() < deadline {
            let deposit = self.log.create_head_deposit();
            let listing = call_server(match is_paged {
                true => StorageRequest::ListGarbageAfter { after, deposit },
                false => StorageRequest::ListGarbage { includes_recent, deposit },
            })
            .await?;
            let Response::Storage(StorageResponse::Garbage { mut files, deposits }) = listing
            else {
                return Err(describe_failure(&"unexpected response"));
            };
            if !files.is_empty() {
                // It fails if another gateway has a different chain, in which the files may be live.
                self.log.run_barrier().await?;
                // The gateway that has seen those commands may be gone, and the servers' log rolled back.
                self.check_deposits(server.number, &deposits)?;
            }
            let last_key = files.last().map(|&(key, _)| key);
            files.retain(|&(key, session)| {
                let is_garbage =
                    |state: &ClusterState| state.is_garbage(server.number, key, session);
                self.log.read_state(|state| is_garbage(state)) && earlier.is_none_or(is_garbage)
            });
            if files.is_empty() && is_paged && last_key > after {
                after = last_key;
                continue;
            } else if files.is_empty() {
                return Ok(());
            }
            // The files would be live again in a log that an old disk has rolled back.
            self.log
                .secure_index(self.log.get_index())
                .await
                .map_err(|error| describe_failure(&error))?;
            call_server(StorageRequest::DeleteFiles(files)).await?;
        }
        Err(describe_failure(&format_args!("it lists more after {COLLECTION_TIMEOUT:?}")))
    }

    /// Fails if the replica may lack a head among the `deposits` of server `number`. Logs each kind
    /// of finding once for each server, until it ends.
    fn check_deposits(&self, number: u16, deposits: &[StoredHead]) -> Result<()> {
        let Some(missing) = self.log.find_missing_deposit(deposits) else {
            self.log.logged_deposits.lock().remove(&number);
            return Ok(());
        };
        let logged = self.log.logged_deposits.lock().insert(number, missing);
        let is_new = logged.as_ref().map(discriminant) != Some(discriminant(&missing));
        match missing {
            MissingDeposit::Authentic { seen_index } => {
                if is_new {
                    tracing::error!(
                        "deleting no files on server {number}: the log lacks index {seen_index} as \
                         a gateway saw it. Start the servers that have it, or run \
                         `sealdex node accept-loss`"
                    );
                }
                Err(Error::LogDiverged { seen_index, server_index: self.log.get_index() })
            }
            MissingDeposit::UnknownEpoch => {
                let reason = format!(
                    "deleting no files on server {number}: it has a head that no installed master \
                     key authenticates. Install the key of the latest rotation. If this gateway \
                     has it, that server is faulty or has data of another cluster"
                );
                if is_new {
                    tracing::error!("{reason}");
                }
                Err(Error::Unavailable { reason })
            }
        }
    }

    pub(crate) async fn run_garbage_collection(self: Arc<Self>) {
        let mut tasks = HashMap::<u16, AbortOnDropHandle<_>>::default();
        loop {
            sleep(COLLECTION_INTERVAL).await;
            let membership = self.log.get_membership();
            // A client without a head file or other gateways' heads cannot rule out a fork.
            if self.log.peers.transport.get().is_none()
                && membership.gateways.iter().any(|gateway| !gateway.is_revoked)
            {
                continue;
            }
            // A server that fails is asked again in the next interval, and a slow one delays no other.
            tasks.retain(|_, task| !task.is_finished());
            for member in &membership.members {
                let servers = self.clone();
                let address = member.address.clone();
                let collection = async move { servers.collect_garbage(&address, false).await };
                tasks
                    .entry(member.id.number)
                    .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(collection)));
            }
        }
    }
}
