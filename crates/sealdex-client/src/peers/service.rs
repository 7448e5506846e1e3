//! The answering end of the calls between gateways.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use sealdex_protocol::message::{Request, Response, Role, ServerError};
use sealdex_protocol::{KeyFingerprint, codec};
use sealdex_replica::{Keyring, Log};
use sealdex_transport::{Handler, Lane, Peer};
use tokio::sync::oneshot;

use super::message::{CallId, Failure, Header, PeerRequest, decrypt_request, encrypt_reply};
use crate::{Error, Result};

/// Maps an encoded request to an encoded `Ok(reply)`.
type MethodHandler =
    Box<dyn Fn(PeerCall, Bytes) -> BoxFuture<'static, Result<Vec<u8>>> + Send + Sync>;

/// What a handler knows about a call besides its request.
#[derive(Clone, Copy)]
pub struct PeerCall {
    /// The certificate of the calling gateway or client.
    pub caller: KeyFingerprint,
    /// The handler starts on the runtime of this lane.
    pub lane: Lane,
}

pub(crate) struct Service {
    keys: Arc<Keyring>,
    log: Arc<Log>,
    fingerprint: KeyFingerprint,
    handlers: RwLock<HashMap<&'static str, MethodHandler>>,
    /// Removing an entry cancels its call.
    running_calls: Mutex<HashMap<CallId, oneshot::Sender<()>>>,
}

impl Service {
    pub fn new(keys: Arc<Keyring>, log: Arc<Log>, fingerprint: KeyFingerprint) -> Self {
        Self {
            keys,
            log,
            fingerprint,
            handlers: RwLock::default(),
            running_calls: Mutex::default(),
        }
    }

    /// Makes `handler` answer the requests of type `R` while `state` exists.
    ///
    /// It is first polled by the connection's task, so it must not compute for long before it
    /// suspends. It is dropped when the caller drops the call, and at the call's timeout.
    pub fn register_handler<S, R, F>(
        &self,
        state: &Arc<S>,
        handler: impl Fn(Arc<S>, PeerCall, R) -> F + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        R: PeerRequest,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        let state = Arc::downgrade(state);
        let start_handler = move |call, request: &[u8]| -> Result<F> {
            let state = state.upgrade().ok_or_else(|| create_error("is stopping"))?;
            Ok(handler(state, call, codec::decode(request)?))
        };
        let handler = move |call, request: Bytes| {
            let reply = start_handler(call, &request);
            async move { Ok(codec::encode(&Ok::<_, Failure>(reply?.await?))) }.boxed()
        };
        self.handlers.write().insert(R::METHOD, Box::new(handler));
    }

    async fn run_call(&self, lane: Lane, header: Header, request: Bytes) -> Result<Vec<u8>> {
        let (id, method, timeout_ms) = match header {
            Header::Call { id, method, timeout_ms } => (id, method, timeout_ms),
            Header::Cancel(id) => {
                self.running_calls.lock().remove(&id);
                return Ok(Vec::new());
            }
        };
        let call = PeerCall { caller: id.0, lane };
        let reply = self.handlers.read().get(&*method).map(|handler| handler(call, request));
        let reply = reply.ok_or_else(|| create_error(&format!("has no method {method:?}")))?;
        let (sender, cancellation) = oneshot::channel();
        self.running_calls.lock().insert(id, sender);
        let _registration = scopeguard::guard((), |()| drop(self.running_calls.lock().remove(&id)));
        tokio::select! {
            biased;
            reply = reply => reply,
            _ = tokio::time::timeout(Duration::from_millis(timeout_ms), cancellation) => {
                Err(create_error("did not answer before the timeout"))
            }
        }
    }
}

fn create_error(predicate: &str) -> Error {
    Error::Unavailable { reason: format!("another gateway {predicate}") }
}

impl Handler for Service {
    /// A caller need not be registered: a Rust client is not.
    fn admit_peer(&self, peer: &Peer) -> Result<(), ServerError> {
        let membership = self.log.get_membership();
        let is_revoked = membership.is_gateway_revoked(peer.key);
        match peer.role == Role::Gateway && !is_revoked {
            true => Ok(()),
            false => Err(ServerError::CertificateRefused { key: peer.key }),
        }
    }

    async fn handle(
        self: &Arc<Self>,
        _peer: Role,
        lane: Lane,
        request: Request,
    ) -> Result<Response, ServerError> {
        let Request::Peer(message) = request else { return Err(ServerError::Forbidden) };
        let mut keys = self.keys.get_data_keys();
        let mut decrypted = decrypt_request(&keys.current, self.fingerprint, &message);
        // The caller may have seen a rotation first.
        if decrypted.is_err() && Box::pin(self.log.run_barrier()).await.is_ok() {
            keys = self.keys.get_data_keys();
            decrypted = decrypt_request(&keys.current, self.fingerprint, &message);
        }
        let (header, request) = decrypted.map_err(|_| ServerError::InvalidRequest {
            reason: "the message is not encrypted for this gateway under the current key".into(),
        })?;
        let reply = self.run_call(lane, header, request).await;
        let reply =
            reply.unwrap_or_else(|error| codec::encode(&Err::<(), _>(Failure::from(error))));
        Ok(Response::Peer(encrypt_reply(&keys.current, &message, &reply)))
    }
}
