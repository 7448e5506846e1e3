//! Calls between gateways. They use the port of a gateway's registered URL, so they need no setting.

mod message;
mod service;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::stream;
use scopeguard::ScopeGuard;
use sealdex_protocol::message::{Request, Response, Role};
use sealdex_protocol::{KeyFingerprint, ServerAddress};
use sealdex_replica::{Context, Keyring, Log};
use sealdex_scheme::keys::Keys;
use sealdex_transport::tls::{TlsError, TlsIdentity};
use sealdex_transport::waits::{WaitReason, begin_wait};
use sealdex_transport::{CallError, Connections, Handler, Lane, serve_gateway_sockets};
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

pub use self::message::PeerRequest;
use self::message::{Header, decrypt_reply, encrypt_request};
pub use self::service::PeerCall;
use self::service::Service;
use crate::{Error, Result};

const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Calls the other gateways, and answers them.
pub(crate) struct Peers {
    keys: Arc<Keyring>,
    context: Arc<Context>,
    log: Arc<Log>,
    /// The number of a gateway is its index in the membership, which never changes.
    connections: Connections,
    pub service: Arc<Service>,
    accepted_sockets: mpsc::UnboundedSender<(TcpStream, SocketAddr)>,
    has_accepted: AtomicBool,
    /// Starts at a random value, so that a restart repeats no ID.
    next_call_number: AtomicU64,
}

impl Peers {
    pub fn start(
        identity: &TlsIdentity,
        keys: &Arc<Keyring>,
        context: &Arc<Context>,
        log: &Arc<Log>,
    ) -> Result<Arc<Self>, TlsError> {
        let connections = Connections::to_gateways(identity)?;
        let key_source = log.clone();
        connections.require_keys(move |index| {
            Some(key_source.get_membership().gateways.get(usize::from(index))?.key)
        });
        let service = Arc::new(Service::new(keys.clone(), log.clone(), context.fingerprint));
        let (accepted_sockets, mut receiver) = mpsc::unbounded_channel();
        let (identity, handler) = (identity.clone(), service.clone());
        context.spawn_task(async move {
            let sockets = stream::poll_fn(|context| receiver.poll_recv(context));
            let serving =
                serve_gateway_sockets(sockets, &identity, handler, CancellationToken::new());
            if let Err(error) = serving.await {
                tracing::error!(%error, "cannot answer other gateways");
            }
        });
        Ok(Arc::new(Self {
            keys: keys.clone(),
            context: context.clone(),
            log: log.clone(),
            connections,
            service,
            accepted_sockets,
            has_accepted: false.into(),
            next_call_number: rand::random::<u64>().into(),
        }))
    }

    pub fn accept_connection(&self, socket: TcpStream, address: SocketAddr) {
        self.has_accepted.store(true, Ordering::Relaxed);
        _ = self.accepted_sockets.send((socket, address));
    }

    /// Whether another gateway has connected to this one.
    pub fn is_accepting(&self) -> bool {
        self.has_accepted.load(Ordering::Relaxed)
    }

    /// Sends `request` to `gateway`, which may be this one, at most once. Dropping the future cancels the handler.
    ///
    /// The error is [`Error::Overloaded`] if the handler's is, and otherwise [`Error::Unavailable`].
    /// So an error for the user belongs in the reply.
    pub async fn call<R: PeerRequest>(
        &self,
        gateway: KeyFingerprint,
        lane: Lane,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply> {
        let keys = self.keys.get_data_keys();
        let id = (self.context.fingerprint, self.next_call_number.fetch_add(1, Ordering::Relaxed));
        let timeout_ms = timeout.as_millis() as u64;
        let header = Header::Call { id, method: R::METHOD.into(), timeout_ms };
        let message = encrypt_request(&keys.current, gateway, &header, request);
        if gateway == self.context.fingerprint {
            let answer = self.service.handle(Role::Gateway, lane, Request::Peer(message.clone()));
            let response = Box::pin(answer).await.map_err(CallError::from);
            return read_reply(&keys.current, gateway, &message, response);
        }
        let address = self.find_address(gateway)?;
        let _wait = begin_wait(WaitReason::GatewayCall);
        let cancel_on_drop = scopeguard::guard((), |()| {
            let message = encrypt_request(&keys.current, gateway, &Header::Cancel(id), &());
            let (connections, address) = (self.connections.clone(), address.clone());
            self.context.spawn_task(async move {
                let request = Request::Peer(message);
                _ = connections.call(&address, lane, &request, CANCELLATION_TIMEOUT).await;
            });
        });
        let request = Request::Peer(message.clone());
        let response = self.connections.call(&address, lane, &request, timeout).await;
        ScopeGuard::into_inner(cancel_on_drop);
        read_reply(&keys.current, gateway, &message, response)
    }

    fn find_address(&self, gateway: KeyFingerprint) -> Result<ServerAddress> {
        let membership = self.log.get_membership();
        let mut members = (0..).zip(&membership.gateways);
        let found = members.find(|(_, member)| member.key == gateway && member.is_witness());
        let address = found.and_then(|(number, member)| {
            Some(ServerAddress { number, address: member.url.split_once("://")?.1.into() })
        });
        address.ok_or_else(|| Error::Unavailable {
            reason: format!("gateway {gateway} is revoked or has no registered address"),
        })
    }
}

fn read_reply<T: DeserializeOwned>(
    keys: &Keys,
    gateway: KeyFingerprint,
    request: &[u8],
    response: Result<Response, CallError>,
) -> Result<T> {
    let create_error = |cause: String| Error::Unavailable {
        reason: format!("the call to gateway {gateway} failed: {cause}"),
    };
    match response.map_err(|error| create_error(error.to_string()))? {
        Response::Peer(reply) => match decrypt_reply(keys, request, &reply) {
            result @ (Ok(_) | Err(Error::Overloaded { .. } | Error::Unavailable { .. })) => result,
            Err(error) => Err(create_error(error.to_string())),
        },
        _ => Err(create_error("unexpected response".into())),
    }
}
