//! Makes a real server lie, by editing the requests of gateways and its responses to them.

use std::sync::Arc;

use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::message::{Request, Response, Role, ServerError};
use sealdex_server::Service;
use sealdex_transport::{Handler, Lane, Peer};
use tokio::sync::watch;

/// Edits a request before the server handles it, and returns the editor of its result.
pub type Interceptor = Arc<dyn Fn(&mut Request) -> ResultEditor + Send + Sync>;

/// Edits a result before the server sends it.
pub type ResultEditor = Box<dyn FnOnce(&mut Result<Response, ServerError>) + Send>;

pub(crate) struct InterceptedService {
    pub service: Arc<Service>,
    pub interceptor: watch::Receiver<Option<Interceptor>>,
    pub refused_key: watch::Receiver<Option<KeyFingerprint>>,
}

impl Handler for InterceptedService {
    fn admit_peer(&self, peer: &Peer) -> Result<(), ServerError> {
        if *self.refused_key.borrow() == Some(peer.key) {
            return Err(ServerError::Overloaded);
        }
        self.service.admit_peer(peer)
    }

    async fn handle(
        self: &Arc<Self>,
        peer: Role,
        lane: Lane,
        mut request: Request,
    ) -> Result<Response, ServerError> {
        let interceptor = self.interceptor.borrow().clone().filter(|_| peer == Role::Gateway);
        let editor = interceptor.map(|intercept| intercept(&mut request));
        let mut result = self.service.handle(peer, lane, request).await;
        if let Some(edit_result) = editor {
            edit_result(&mut result);
        }
        result
    }
}
