//! What a gateway answers while it cannot read the log: whom the servers wait for, and the admin's
//! acceptance of a loss. It has no state, so it knows only the admin key in its configuration.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::http::{Method, Request, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use sealdex_client::Recovery;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Duration, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::access::{BUILT_IN_KEY_NAME, is_bearer_of};
use crate::audit::{AuditLog, AuditRecord};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::response::respond_with_json;

const MAX_CONNECTIONS: usize = 256;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// How long open connections may take once the listener has closed.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const NOT_CONNECTED: &str = "the gateway is starting, and cannot read the cluster's log";

pub(crate) struct StartupListener {
    pub recovery: Recovery,
    pub admin_api_key: String,
    pub audit_log: Arc<AuditLog>,
    pub tls: Option<TlsAcceptor>,
}

impl StartupListener {
    /// Answers one request on each connection, until `stop` is cancelled.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, stop: CancellationToken) {
        let mut connections = JoinSet::new();
        while let Some(accepted) = stop.run_until_cancelled(listener.accept()).await {
            while connections.try_join_next().is_some() {}
            match accepted {
                Ok((stream, peer)) if connections.len() < MAX_CONNECTIONS => {
                    connections
                        .spawn(timeout(CONNECTION_TIMEOUT, self.clone().serve_tcp(stream, peer)));
                }
                Ok(_) => {}
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
        drop(listener);
        _ = timeout(SHUTDOWN_TIMEOUT, async { while connections.join_next().await.is_some() {} })
            .await;
    }

    async fn serve_tcp(self: Arc<Self>, stream: TcpStream, peer: SocketAddr) {
        let Some(tls) = &self.tls else { return self.serve_request(stream, peer).await };
        if let Ok(stream) = tls.accept(stream).await {
            self.serve_request(stream, peer).await;
        }
    }

    async fn serve_request(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        peer: SocketAddr,
    ) {
        let service = service_fn(async |request| {
            Ok::<Response, Infallible>(self.answer_request(request, peer).await.into_response())
        });
        let mut builder = http1::Builder::new();
        _ = builder.keep_alive(false).serve_connection(TokioIo::new(&mut stream), service).await;
        // Closing a socket with an unread body resets it, and the client would lose the response.
        _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
    }

    async fn answer_request(&self, request: Request<Incoming>, peer: SocketAddr) -> HandlerResult {
        let authorization = request.headers().get(header::AUTHORIZATION);
        let is_admin =
            authorization.is_some_and(|value| is_bearer_of(value.as_bytes(), &self.admin_api_key));
        let mut message = NOT_CONNECTED.to_owned();
        match (request.method(), request.uri().path_and_query().map(|path| path.as_str())) {
            (&Method::POST, Some("/v1/accept-loss")) if is_admin => {
                return self.accept_loss(peer).await;
            }
            (&Method::GET, Some("/v1/status")) if is_admin => {
                for waiting in self.recovery.list_waiting_servers().await {
                    message = format!("{message}; {}", waiting.message);
                }
            }
            _ => {}
        }
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }

    async fn accept_loss(&self, peer: SocketAddr) -> HandlerResult {
        self.audit_log.check_capacity()?;
        let result = self.recovery.accept_loss().await.map_err(sealdex_client::Error::from);
        let target_json =
            result.as_ref().ok().and_then(|accepted| serde_json::to_vec(accepted).ok());
        let response = result.map(|accepted| respond_with_json(&accepted)).map_err(ApiError::from);
        let response = response.into_response();
        let write = self.audit_log.append_record(&AuditRecord {
            api_key: Some(BUILT_IN_KEY_NAME),
            person: None,
            peer: peer.ip(),
            operation: "accept_loss",
            status: response.status().as_u16(),
            target_json: &target_json.unwrap_or_default(),
        });
        write.wait_until_durable().await.map_err(|error| error.qualify(true))?;
        Ok(response)
    }
}
