//! In-memory servers behind the real transport, each of which can be made to fail.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::prelude::*;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::{Request, Response, Role, ServerError, ServerStatus};
use sealdex_protocol::placement::PlacementKey;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::storage_message::{
    CHUNK_BYTES, ChunkSource, FileKey, StorageRequest, StorageResponse,
};
use sealdex_protocol::version::Version;
use sealdex_protocol::{SegmentId, ServerAddress, Shard};
use sealdex_transport::tls::CertificateAuthority;
use sealdex_transport::{Connections, Handler, Lane, ReservedPort, serve};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Answers every request with an error.
    Refuse,
    /// Never answers.
    Stall,
    /// Answers each request after this delay.
    Delay(Duration),
    /// Cannot reach other servers.
    Isolate,
    /// Alters the chunks that other servers fetch from it.
    Forge,
}

#[derive(Default)]
pub struct MockServer {
    pub fault: Option<Fault>,
    pub files: HashMap<FileKey, Vec<u8>>,
    /// Requests other than probes, including those that failed.
    pub request_count: usize,
    pub inline_chunk_bytes: usize,
    /// The free and the total bytes that its status reports.
    pub disk_space: Option<(u64, u64)>,
}

pub struct MockCluster {
    pub connections: Connections,
    pub membership: Membership,
    /// Server `number` is at index `number - 1`.
    pub servers: Arc<Mutex<Vec<MockServer>>>,
}

impl MockCluster {
    pub async fn start(server_count: u16) -> Self {
        let authority = CertificateAuthority::generate().unwrap();
        let servers: Arc<Mutex<Vec<MockServer>>> = Arc::default();
        let mut addresses = Vec::new();
        for number in 1..=server_count {
            servers.lock().push(MockServer::default());
            // Write failures are remembered by address, so no later test may get the same port.
            let port = ReservedPort::reserve_any().unwrap();
            let listener = TcpListener::bind(port.address).await.unwrap();
            let handler =
                Arc::new(MockHandler { index: addresses.len(), servers: servers.clone() });
            addresses.push(ServerAddress {
                number,
                address: listener.local_addr().unwrap().to_string(),
            });
            let identity = authority.issue_server(number).unwrap();
            tokio::spawn(async move {
                serve(listener, &identity, handler, CancellationToken::new()).await
            });
        }
        Self {
            connections: Connections::new(&authority.issue_gateway().unwrap()).unwrap(),
            membership: Arc::unwrap_or_clone(ClusterState::new(&addresses).membership),
            servers,
        }
    }

    /// Gives exactly the servers with `numbers` the `fault`.
    pub fn set_fault(&self, numbers: &[u16], fault: Fault) {
        for (number, server) in (1..).zip(self.servers.lock().iter_mut()) {
            server.fault = numbers.contains(&number).then_some(fault);
        }
    }

    /// Returns and resets the request count of each server.
    pub fn take_request_counts(&self) -> Vec<usize> {
        self.servers
            .lock()
            .iter_mut()
            .map(|server| std::mem::take(&mut server.request_count))
            .collect()
    }
}

/// Returns the key of a new segment, which always has the same servers.
pub fn generate_placement_key() -> PlacementKey {
    let shard = Shard { depth: 1, prefix: 0 };
    PlacementKey { segment: SegmentId::generate(), shard, version: Version::V11 }
}

pub fn generate_bytes(length: usize) -> Bytes {
    let mut data = vec![0; length];
    StdRng::seed_from_u64(length as u64).fill_bytes(&mut data);
    data.into()
}

struct MockHandler {
    index: usize,
    servers: Arc<Mutex<Vec<MockServer>>>,
}

impl MockHandler {
    fn execute_request(&self, request: StorageRequest) -> Result<StorageResponse, ServerError> {
        let mut servers = self.servers.lock();
        servers[self.index].request_count +=
            usize::from(!matches!(request, StorageRequest::CheckSpace));
        match (servers[self.index].fault, request) {
            (Some(Fault::Refuse | Fault::Stall), _) => return Err(ServerError::DiskFull),
            (
                Some(Fault::Isolate),
                StorageRequest::WriteChunk { source: ChunkSource::Peer(_), .. },
            ) => {
                return Err(ServerError::NotReady { reason: "the peer is unreachable".into() });
            }
            (_, StorageRequest::Read { key, range }) => {
                let data =
                    &servers[self.index].files[&key][range.start as usize..range.end as usize];
                return Ok(StorageResponse::Data(Bytes::copy_from_slice(data)));
            }
            (_, StorageRequest::WriteFragment { file, data }) => {
                assert!(servers[self.index].files.insert(file.key, data.into()).is_none());
            }
            (_, StorageRequest::WriteChunk { file, chunk_index, source }) => {
                let range = file.get_chunk_range(chunk_index);
                let range = range.start as usize..range.end as usize;
                let data = match source {
                    ChunkSource::Inline(data) => {
                        servers[self.index].inline_chunk_bytes += data.len();
                        data.to_vec()
                    }
                    ChunkSource::Peer(number) => {
                        let peer = &servers[usize::from(number) - 1];
                        match peer.fault {
                            Some(Fault::Forge) => vec![0; range.len()],
                            _ => peer.files[&file.key][range.clone()].to_vec(),
                        }
                    }
                };
                let content = servers[self.index].files.entry(file.key).or_default();
                content.resize(file.length as usize, 0);
                content[range].copy_from_slice(&data);
            }
            (_, StorageRequest::FinishSegment(file)) => {
                // A forger can adapt the hash only if it also supplies the last chunk.
                let content = &servers[self.index].files[&file.key];
                let is_forged = |chunk: &[u8]| chunk.ends_with(&[0; 64]);
                if content.chunks(CHUNK_BYTES as usize).any(is_forged) && !is_forged(content) {
                    return Err(ServerError::Corrupt { reason: "wrong hash".into() });
                }
            }
            _ => {}
        }
        Ok(StorageResponse::Done)
    }
}

impl Handler for MockHandler {
    async fn handle(
        self: &Arc<Self>,
        _: Role,
        _: Lane,
        request: Request,
    ) -> Result<Response, ServerError> {
        if let Request::GetStatus = request {
            let disk_space = self.servers.lock()[self.index].disk_space;
            return Ok(Response::Status(ServerStatus { disk_space, ..Default::default() }));
        }
        let Request::Storage(request) = request else { return Err(ServerError::Forbidden) };
        let result = self.execute_request(request);
        let fault = self.servers.lock()[self.index].fault;
        match fault {
            Some(Fault::Stall) => std::future::pending().await,
            Some(Fault::Delay(delay)) => tokio::time::sleep(delay).await,
            _ => {}
        }
        result.map(Response::Storage)
    }
}
