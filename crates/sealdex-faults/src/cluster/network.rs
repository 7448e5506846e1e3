//! Loopback relays in front of the servers. A relay holds the test cluster's certificates, so it
//! knows which process is calling, can block that link, and sees exactly what the server receives.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use sealdex_transport::tls::{TlsIdentity, get_server_name};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use super::NodeId;
use super::secrets::SecretScanner;

const BUFFER_BYTES: usize = 32 << 10;

/// A direction of traffic: the sender, then the receiver.
pub type Link = (NodeId, NodeId);

/// The links between the processes of one cluster.
pub struct Network {
    callers: Mutex<Vec<(CertificateDer<'static>, NodeId, Arc<ClientConfig>)>>,
    /// A link occurs once for each fault that blocks it.
    blocked_links: watch::Sender<Vec<Link>>,
    delays: Mutex<BTreeMap<NodeId, Duration>>,
    reset: Notify,
    pub(super) scanner: SecretScanner,
    pub(super) leaks: Mutex<BTreeSet<String>>,
    /// What each connection has carried to its server, by the caller's and the server's address.
    recordings: Option<Mutex<BTreeMap<[SocketAddr; 2], Vec<u8>>>>,
}

impl Network {
    pub(super) fn new(scanner: SecretScanner, is_recording: bool) -> Arc<Self> {
        let (callers, blocked_links, delays, reset, leaks) = Default::default();
        Arc::new(Self {
            callers,
            blocked_links,
            delays,
            reset,
            scanner,
            leaks,
            recordings: is_recording.then(Mutex::default),
        })
    }

    /// Holds back the bytes on `links`. As with TCP, they arrive late unless the connection ends.
    pub fn block_links(&self, links: &[Link]) {
        self.blocked_links.send_modify(|blocked| blocked.extend(links));
    }

    /// Reverts one call of [`Self::block_links`].
    pub fn unblock_links(&self, links: &[Link]) {
        self.blocked_links.send_modify(|blocked| {
            for link in links {
                blocked.swap_remove(
                    blocked.iter().position(|other| other == link).expect("the link is blocked"),
                );
            }
        });
    }

    /// Delays everything that `sender` sends by `delay`, for each TLS record.
    pub fn set_delay(&self, sender: NodeId, delay: Duration) {
        self.delays.lock().insert(sender, delay);
    }

    /// Ends every connection, and drops the bytes that are held back.
    pub fn reset_connections(&self) {
        self.reset.notify_waiters();
    }

    /// Returns the decrypted bytes that each connection has carried to a server.
    pub fn get_recordings(&self) -> Vec<Vec<u8>> {
        self.recordings.as_ref().expect("`is_recording` is set").lock().values().cloned().collect()
    }

    pub(super) fn register_caller(&self, node: NodeId, identity: &TlsIdentity) -> Result<()> {
        let certificate = CertificateDer::from_pem_slice(identity.certificate_pem.as_bytes())?;
        self.callers.lock().push((certificate, node, identity.build_client_config()?));
        Ok(())
    }

    /// Relays the connections of `listener` to server `number`, which listens on `upstream`.
    pub(super) async fn run_relay(
        self: Arc<Self>,
        listener: TcpListener,
        config: Arc<ServerConfig>,
        number: u16,
        upstream: SocketAddr,
    ) {
        let mut connections = JoinSet::new();
        loop {
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            while connections.try_join_next().is_some() {}
            let (network, config) = (self.clone(), config.clone());
            connections.spawn(async move {
                network.relay_connection(socket, config, number, upstream).await
            });
        }
    }

    async fn relay_connection(
        &self,
        caller_socket: TcpStream,
        mut server_config: Arc<ServerConfig>,
        number: u16,
        upstream: SocketAddr,
    ) -> Result<()> {
        // Connecting first makes a call to a dead server fail before its request is sent.
        let server_socket = TcpStream::connect(upstream).await?;
        server_socket.set_nodelay(true)?;
        caller_socket.set_nodelay(true)?;
        let addresses = [caller_socket.peer_addr()?, upstream];
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), caller_socket).await?;
        let hello = handshake.client_hello();
        let mut protocols = Vec::from_iter(hello.alpn().into_iter().flatten().map(Vec::from));
        if protocols.len() > 1 {
            protocols = vec![self.negotiate_protocol(protocols, number, upstream).await?];
        }
        Arc::make_mut(&mut server_config).alpn_protocols = protocols.clone();
        let caller_stream = handshake.into_stream(server_config).await?;
        let certificate =
            &caller_stream.get_ref().1.peer_certificates().context("no certificate")?[0];
        let known_caller =
            self.callers.lock().iter().find(|(known, ..)| known == certificate).cloned();
        let (_, caller, mut client_config) = known_caller.context("unknown certificate")?;
        Arc::make_mut(&mut client_config).alpn_protocols = protocols;
        let connector = TlsConnector::from(client_config);
        let server_stream = connector.connect(get_server_name(number), server_socket).await?;

        let server = NodeId::Server(number);
        let mut window = Vec::new();
        let inspect_request = |bytes: &[u8]| {
            if let Some(secret) = self.scanner.scan_chunk(&mut window, bytes) {
                self.leaks.lock().insert(format!("{caller} sent {secret} to {server}"));
            }
            if let Some(recordings) = &self.recordings {
                recordings.lock().entry(addresses).or_default().extend(bytes);
            }
        };
        let (caller_reader, caller_writer) = tokio::io::split(caller_stream);
        let (server_reader, server_writer) = tokio::io::split(server_stream);
        tokio::select! {
            result = self.forward_bytes((caller, server), caller_reader, server_writer, inspect_request) => result,
            result = self.forward_bytes((server, caller), server_reader, caller_writer, |_| ()) => result,
            () = self.reset.notified() => Ok(()),
        }
    }

    /// Returns the one of `protocols` that the server selects. Both sides of a relay must use it, and
    /// the caller's identity is unknown until its handshake has ended, so this uses another connection.
    async fn negotiate_protocol(
        &self,
        protocols: Vec<Vec<u8>>,
        number: u16,
        upstream: SocketAddr,
    ) -> Result<Vec<u8>> {
        let (.., mut config) = self.callers.lock()[0].clone();
        Arc::make_mut(&mut config).alpn_protocols = protocols;
        let socket = TcpStream::connect(upstream).await?;
        let stream = TlsConnector::from(config).connect(get_server_name(number), socket).await?;
        Ok(stream.get_ref().1.alpn_protocol().context("no common protocol version")?.into())
    }

    async fn forward_bytes(
        &self,
        link: Link,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        mut inspect: impl FnMut(&[u8]),
    ) -> Result<()> {
        let mut blocked_links = self.blocked_links.subscribe();
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let result = reader.read(&mut buffer).await;
            let delay = self.delays.lock().get(&link.0).copied().unwrap_or_default();
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            blocked_links.wait_for(|blocked| !blocked.contains(&link)).await?;
            let bytes = &buffer[..result?];
            if bytes.is_empty() {
                return Ok(writer.shutdown().await?);
            }
            inspect(bytes);
            writer.write_all(bytes).await?;
            writer.flush().await?;
        }
    }
}
