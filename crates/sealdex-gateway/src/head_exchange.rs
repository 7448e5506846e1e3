//! Carries the heads of the log between gateways, over their HTTP API.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::State;
use futures::future::BoxFuture;
use sealdex_client::HeadTransport;

use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_HEAD_MESSAGE_BYTES;

pub(crate) const HEAD_PATH: &str = "/internal/head";
const BODY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct HttpHeadTransport(reqwest::Client);

impl HttpHeadTransport {
    pub fn new() -> Self {
        // The master key authenticates both directions, and a gateway's HTTPS certificate is for its
        // users' name of it, from an authority that the other gateways need not know.
        let builder = reqwest::Client::builder().tls_danger_accept_invalid_certs(true);
        let builder = builder.no_proxy().redirect(reqwest::redirect::Policy::none());
        Self(builder.build().expect("the configuration is constant"))
    }
}

impl HeadTransport for HttpHeadTransport {
    fn send_message(&self, url: &str, message: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        let request = self.0.post(format!("{url}{HEAD_PATH}")).body(message).send();
        Box::pin(async {
            let response = request.await.map_err(io::Error::other)?;
            let body = to_bytes(Body::new(reqwest::Body::from(response)), MAX_HEAD_MESSAGE_BYTES);
            Ok(body.await.map_err(io::Error::other)?.into())
        })
    }
}

/// Needs no API key: only a holder of the master key can create or read a message.
pub(crate) async fn answer_head_message(
    State(state): State<Arc<GatewayState>>,
    body: Body,
) -> Result<Vec<u8>, ApiError> {
    let message = tokio::time::timeout(BODY_TIMEOUT, to_bytes(body, MAX_HEAD_MESSAGE_BYTES)).await;
    let message = message.ok().and_then(Result::ok).unwrap_or_default();
    let reply = state.client.answer_head_message(&message).map_err(|_| {
        ApiError::new(ErrorCode::Forbidden, "the message is not from a gateway of this cluster")
    })?;
    state.client.store_received_head().await;
    Ok(reply)
}
