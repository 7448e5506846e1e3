//! Gateways with head files, which exchange heads in memory.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::TcpListener;

use super::*;
use crate::cluster::Cluster;

/// The gateways that others can reach, by URL.
#[derive(Default)]
pub(super) struct Network(Mutex<HashMap<String, Arc<Cluster>>>);

impl HeadTransport for Network {
    fn send_message(&self, url: &str, message: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        let reply = self
            .0
            .lock()
            .get(url)
            .map(|cluster| cluster.log.answer_head_message(&message).unwrap());
        Box::pin(async { reply.ok_or(io::ErrorKind::ConnectionRefused.into()) })
    }
}

pub(super) struct Gateways {
    pub network: Arc<Network>,
    directory: TempDir,
}

impl Gateways {
    pub fn new() -> Self {
        Self { network: Arc::default(), directory: TempDir::new().unwrap() }
    }

    /// Starts the gateway `name`, which the others cannot reach yet.
    pub async fn start_gateway(&self, servers: &InProcessCluster, name: &str) -> Result<Client> {
        self.start_with_config(create_config(servers), name).await
    }

    pub async fn start_with_config(&self, config: ClientConfig, name: &str) -> Result<Client> {
        self.start_at_url(config, name, name.into()).await
    }

    /// Starts the gateway `name`, which accepts the calls of the others until it is dropped. Its
    /// zone is what follows an `@` in the name.
    pub async fn start_peer(&self, config: ClientConfig, name: &str) -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let client = self.start_at_url(config, name, url).await.unwrap();
        let peers = client.0.cluster.peers.clone();
        client.0.cluster.spawn_task(async move {
            while let Ok((socket, address)) = listener.accept().await {
                peers.accept_connection(socket, address);
            }
        });
        client
    }

    pub async fn start_at_url(
        &self,
        config: ClientConfig,
        name: &str,
        url: String,
    ) -> Result<Client> {
        let head_file = self.get_head_path(name);
        let zone = name.split_once('@').map(|(_, zone)| zone.parse().unwrap());
        let options = GatewayOptions { head_file, url, zone, head_transport: self.network.clone() };
        let client = Client::connect_gateway(config, options).await?;
        let cluster = &client.0.cluster;
        wait_until(async || cluster.log.is_witness()).await;
        Ok(client)
    }

    pub fn get_head_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn make_reachable(&self, name: &str, client: &Client) {
        self.route_to_cluster(name, &client.0.cluster);
    }

    pub fn route_to_cluster(&self, name: &str, cluster: &Arc<Cluster>) {
        self.network.0.lock().insert(name.into(), cluster.clone());
    }
}

pub(super) fn copy_directory(source: &Path, target: &Path) {
    _ = std::fs::remove_dir_all(target);
    assert!(
        std::process::Command::new("cp")
            .arg("-a")
            .args([source, target])
            .status()
            .unwrap()
            .success()
    );
}
