//! What the log and the servers' files share: keys, connections, server health and background tasks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sealdex_protocol::membership::Member;
use sealdex_protocol::message::{Request, Response, SegmentRequest, ServerError, Witness};
use sealdex_protocol::{KeyFingerprint, ServerAddress};
use sealdex_transport::panics::spawn_supervised;
use sealdex_transport::{CallError, Connections, Lane};
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::health::{FailedChecks, ServerHealth};
use crate::keyring::Keyring;
use crate::tasks::TransferActivity;
use crate::{Error, Result};

/// The resources of one client that do not depend on the cluster's state.
pub struct Context {
    pub(crate) keys: Arc<Keyring>,
    /// The connections to the servers.
    pub connections: Connections,
    /// Identifies this client's certificate.
    pub fingerprint: KeyFingerprint,
    pub(crate) seeds: Vec<ServerAddress>,
    pub(crate) health: ServerHealth,
    pub(crate) transfers: TransferActivity,
    /// The runtime on which the client was created.
    runtime: Handle,
    shutdown: CancellationToken,
}

impl Context {
    /// Returns a context whose tasks run on the current runtime, until the guard is dropped.
    pub fn new(
        keys: Arc<Keyring>,
        connections: Connections,
        fingerprint: KeyFingerprint,
        seeds: Vec<ServerAddress>,
    ) -> (Arc<Self>, DropGuard) {
        let (health, runtime) = (ServerHealth::default(), Handle::current());
        let shutdown = CancellationToken::new();
        let guard = shutdown.clone().drop_guard();
        let transfers = TransferActivity::default();
        let context =
            Self { keys, connections, fingerprint, seeds, health, transfers, runtime, shutdown };
        (Arc::new(context), guard)
    }

    /// Runs `task` until it ends or the client is dropped. See [`spawn_supervised`] for a panic.
    #[track_caller]
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_task_on(&self.runtime, task);
    }

    /// Like [`Self::spawn_task`], on `runtime`.
    #[track_caller]
    pub fn spawn_task_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        spawn_supervised(runtime, &self.shutdown, task);
    }

    /// Runs `task` on the runtime of small searches. A task that takes one of their locks must not
    /// wait for a busy or low-priority thread while it holds that lock.
    pub fn spawn_in_foreground<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.runtime.spawn(task))
    }

    /// Awaits `future`, which depends on a background task, and fails if the client is dropped.
    pub(crate) async fn run_until_shutdown<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let output = self.shutdown.run_until_cancelled(future).await;
        output.ok_or_else(|| Error::Unavailable {
            reason: "the client was dropped, or one of its background tasks has failed".into(),
        })
    }

    /// Records that a reply of server `number` failed a check. It is then asked only when no other
    /// server is left. `reason` is logged, so it must hold no keyword, token or document ID.
    pub(crate) fn quarantine_server(&self, number: u16, reason: impl std::fmt::Display) {
        self.health.quarantine.add_server(number, reason);
    }

    /// Whether server `number` is asked only when no other is left.
    #[inline]
    pub fn is_quarantined(&self, number: u16) -> bool {
        self.health.quarantine.contains_server(number)
    }

    /// Returns what server `number` has failed since this client started.
    pub fn get_failed_checks(&self, number: u16) -> Option<FailedChecks> {
        self.health.quarantine.get_failed_checks(number)
    }

    /// Sends one `Evaluate` message and records the server's health.
    #[doc(hidden)]
    pub async fn call_evaluate(
        &self,
        member: &Member,
        lane: Lane,
        requests: Vec<SegmentRequest>,
        timeout: Duration,
    ) -> Result<(Option<Witness>, Vec<Result<Bytes, ServerError>>), CallError> {
        let mut call = self.health.begin_call(member.id.number, lane);
        let request = Request::Evaluate(requests);
        let response = self.connections.call(&member.address, lane, &request, timeout).await;
        call.succeeded = Some(matches!(response, Ok(Response::Evaluated { witness: Some(_), .. })));
        match response? {
            Response::Evaluated { witness, replies } => {
                Ok((witness.filter(|witness| witness.server.number == member.id.number), replies))
            }
            _ => Err(CallError::Server(ServerError::Internal {
                reason: "unexpected response".into(),
            })),
        }
    }
}
