//! Searches on gateways that divide the runs.

mod duplicates;
mod equivalence;
mod faults;
mod text_pages;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::gateways::Gateways;
use super::partitions::force_partitioning;
use super::*;

const LEAF_DEPTH: u8 = 4;
const ALL_GATEWAYS: [usize; 4] = [0, 1, 2, 3];

/// What happens to the calls that a gateway receives, and to its replies.
#[derive(Clone, Copy, PartialEq)]
enum Link {
    Open,
    /// The bytes wait.
    Paused,
    /// Connections fail.
    Closed,
}

/// A gateway that the others reach through a proxy.
struct ProxiedGateway {
    client: Arc<Mutex<Option<Client>>>,
    config: ClientConfig,
    url: String,
    link: watch::Sender<Link>,
    _proxy: AbortOnDropHandle<()>,
}

struct PartitionedCluster {
    servers: InProcessCluster,
    /// Holds every index.
    reference: Client,
    files: Gateways,
    gateways: Vec<ProxiedGateway>,
}

impl PartitionedCluster {
    /// Imports `documents` into leaves, and divides those among `gateway_count` gateways.
    async fn start(gateway_count: usize, indexer: IndexerConfig, documents: Vec<Document>) -> Self {
        let servers = InProcessCluster::start(3).await;
        let config = ClientConfig { indexer, ..create_config(&servers) };
        let reference = Client::connect(config).await.unwrap();
        import_documents(&reference, documents).await;
        merge_runs(&reference, LEAF_DEPTH).await;
        let mut cluster = Self { servers, reference, files: Gateways::new(), gateways: Vec::new() };
        for index in 0..gateway_count {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (client, (link, receiver)) = (Arc::default(), watch::channel(Link::Open));
            cluster.gateways.push(ProxiedGateway {
                config: create_config(&cluster.servers),
                url: format!("http://{}", listener.local_addr().unwrap()),
                link,
                _proxy: AbortOnDropHandle::new(tokio::spawn(run_proxy(
                    listener,
                    Arc::clone(&client),
                    receiver,
                ))),
                client,
            });
            cluster.restart_gateway(index).await;
        }
        cluster.divide_leaves(&Vec::from_iter(0..gateway_count), LEAF_DEPTH).await;
        cluster
    }

    fn get_client(&self, index: usize) -> Client {
        self.gateways[index].client.lock().clone().expect("the gateway is running")
    }

    /// Makes the gateways at `indexes` the owners. Their order decides which leaves each one gets.
    async fn divide_leaves(&self, indexes: &[usize], leaf_depth: u8) {
        let clients = Vec::from_iter(indexes.iter().map(|&index| self.get_client(index)));
        force_partitioning(&clients, leaf_depth).await;
    }

    fn set_link(&self, index: usize, link: Link) {
        self.gateways[index].link.send_replace(link);
    }

    /// The new process holds every index, and has cached nothing for the other gateways.
    async fn restart_gateway(&self, index: usize) {
        let ProxiedGateway { client, config, url, .. } = &self.gateways[index];
        self.set_link(index, Link::Closed);
        drop(client.lock().take());
        let name = format!("gateway{index}");
        let started = self.files.start_at_url(config.clone(), &name, url.clone()).await.unwrap();
        started.load_index().await.unwrap();
        *client.lock() = Some(started);
        self.set_link(index, Link::Open);
    }
}

/// Starts [`ALL_GATEWAYS`], and stores every list on the servers.
async fn start_label_cluster(documents: Vec<Document>) -> PartitionedCluster {
    let indexer = IndexerConfig {
        enabled: false,
        min_segment_pairs: 0,
        resident_keyword_count: 0,
        ..IndexerConfig::default()
    };
    PartitionedCluster::start(ALL_GATEWAYS.len(), indexer, documents).await
}

async fn run_proxy(
    listener: TcpListener,
    client: Arc<Mutex<Option<Client>>>,
    link: watch::Receiver<Link>,
) {
    let inner_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    while let Ok((outer, _)) = listener.accept().await {
        let inner = TcpStream::connect(inner_listener.local_addr().unwrap()).await.unwrap();
        let (accepted, address) = inner_listener.accept().await.unwrap();
        let Some(client) = client.lock().clone() else { continue };
        client.0.cluster.peers.accept_connection(accepted, address);
        [&outer, &inner].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
        let ((outer_reader, outer_writer), (inner_reader, inner_writer)) =
            (outer.into_split(), inner.into_split());
        let mut link = link.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = forward_bytes(outer_reader, inner_writer, link.clone()) => {}
                _ = forward_bytes(inner_reader, outer_writer, link.clone()) => {}
                _ = link.wait_for(|&link| link == Link::Closed) => {}
            }
        });
    }
}

async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mut link: watch::Receiver<Link>,
) -> Option<()> {
    let mut buffer = vec![0; 1 << 16];
    while let length @ 1.. = reader.read(&mut buffer).await.ok()? {
        link.wait_for(|&link| link == Link::Open).await.ok()?;
        writer.write_all(&buffer[..length]).await.ok()?;
    }
    None
}
