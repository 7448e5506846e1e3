//! The keep-alive connections to one gateway.
//!
//! Unlike hyper-util's pool, this one can open connections before a measurement, and the task of a
//! request drives its connection itself, so no other task has to wake (`journal/decisions/search/large-replies.md`).

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture};
use futures::{FutureExt, StreamExt};
use http_body_util::BodyExt;
use http_body_util::combinators::UnsyncBoxBody;
use hyper::client::conn::http1;
use hyper::header::CONTENT_ENCODING;
use hyper::{Request, StatusCode, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use sealdex_api::Decompressor;
use tower_service::Service;

use crate::error::BoxError;

const MAX_CONCURRENT_HANDSHAKES: usize = 16;
/// A connection that has been idle for this long is used next, before the gateway closes it.
const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(120);

pub(crate) type RequestBody = UnsyncBoxBody<Bytes, Infallible>;
pub(crate) type Connector = HttpsConnector<HttpConnector>;

pub(crate) struct ConnectionPool {
    uri: Uri,
    connector: Connector,
    /// The most recently used is last.
    idle_connections: Mutex<VecDeque<Box<Connection>>>,
}

struct Connection {
    sender: http1::SendRequest<RequestBody>,
    driver: Fuse<http1::Connection<<Connector as Service<Uri>>::Response, RequestBody>>,
    idle_since: Instant,
}

impl ConnectionPool {
    pub fn new(uri: Uri, connector: Connector) -> Self {
        Self { uri, connector, idle_connections: Mutex::default() }
    }

    /// Opens connections until `idle_count` are idle. A failure is left for a request to report.
    pub async fn open_connections(&self, idle_count: usize) {
        let missing_count = idle_count.saturating_sub(self.idle_connections.lock().len());
        let open_one = async |_| {
            if let Ok(connection) = self.open_connection().await {
                self.idle_connections.lock().push_back(connection);
            }
        };
        let indexes = futures::stream::iter(0..missing_count);
        indexes.for_each_concurrent(MAX_CONCURRENT_HANDSHAKES, open_one).await;
    }

    /// Sends `request`, and passes the status and each decompressed chunk to `receive_chunk`.
    pub async fn send_request(
        &self,
        request: Request<RequestBody>,
        receive_chunk: impl FnMut(StatusCode, &[u8]),
    ) -> Result<StatusCode, BoxError> {
        let mut connection = match self.take_idle_connection() {
            Some(connection) => connection,
            None => Box::pin(self.open_connection()).await?,
        };
        let status = connection.send_request(request, receive_chunk).await?;
        connection.idle_since = Instant::now();
        self.idle_connections.lock().push_back(connection);
        Ok(status)
    }

    fn take_idle_connection(&self) -> Option<Box<Connection>> {
        loop {
            let mut idle_connections = self.idle_connections.lock();
            let mut connection = idle_connections
                .pop_front_if(|oldest| oldest.idle_since.elapsed() > IDLE_REFRESH_INTERVAL)
                .or_else(|| idle_connections.pop_back())?;
            drop(idle_connections);
            if connection.is_reusable() {
                return Some(connection);
            }
        }
    }

    async fn open_connection(&self) -> Result<Box<Connection>, BoxError> {
        let stream = self.connector.clone().call(self.uri.clone()).await?;
        let (sender, driver) = http1::handshake(stream).await?;
        Ok(Box::new(Connection { sender, driver: driver.fuse(), idle_since: Instant::now() }))
    }
}

impl Connection {
    /// Polls the driver once, so that it notices if the gateway has closed the idle connection.
    fn is_reusable(&mut self) -> bool {
        tokio::task::unconstrained(&mut self.driver).now_or_never();
        !self.driver.is_terminated() && self.sender.is_ready()
    }

    async fn send_request(
        &mut self,
        request: Request<RequestBody>,
        mut receive_chunk: impl FnMut(StatusCode, &[u8]),
    ) -> Result<StatusCode, BoxError> {
        let response = self.sender.send_request(request);
        let mut read_response = pin!(async {
            let (head, mut body) = response.await?.into_parts();
            let mut decompressor = Decompressor::new(head.headers.get(CONTENT_ENCODING))?;
            while let Some(frame) = body.frame().await {
                let chunk = frame?.into_data().unwrap_or_default();
                receive_chunk(head.status, &decompressor.decompress_chunk(chunk)?);
            }
            Ok(head.status)
        });
        tokio::select! {
            biased;
            // An ended driver has passed the rest of the response, or its error, to the reader.
            _ = &mut self.driver => read_response.await,
            result = &mut read_response => result,
        }
    }
}
