//! A cluster of real `sealdex` processes on loopback, deployed with `init` and `bundle`.

mod command;
mod disk;
mod health;
mod master_keys;
mod network;
mod node;
mod options;
mod secrets;

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use reqwest::Method;
use sealdex_protocol::ServerAddress;
use sealdex_transport::ReservedPort;
use serde_json::json;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use self::command::run_command;
pub use self::disk::{Disk, list_files};
pub(crate) use self::master_keys::{KeyLease, MasterKeys};
pub use self::network::{Link, Network};
pub use self::node::{Node, NodeId};
pub use self::options::{ClusterOptions, Setting};
use self::secrets::SecretScanner;
use crate::gateway_client::{GatewayClient, send_request};
use crate::retry::retry_until_success;

/// Running processes. Dropping the cluster kills them and deletes their files.
pub struct Cluster {
    /// A client of each gateway. Gateway `n` is at index `n - 1`.
    pub gateways: Vec<GatewayClient>,
    /// The servers whose removal has not been requested, with the addresses of their relays.
    pub members: Vec<ServerAddress>,
    /// The links between the processes.
    pub network: Arc<Network>,
    /// Why full disks are impossible on this machine.
    pub tmpfs_error: Option<anyhow::Error>,
    /// Why clock jumps are impossible on this machine.
    pub faketime_error: Option<anyhow::Error>,
    pub(crate) master_keys: Arc<MasterKeys>,
    pub(crate) options: ClusterOptions,
    nodes: BTreeMap<NodeId, Node>,
    relays: JoinSet<()>,
    api_key: String,
    directory: TempDir,
}

impl Cluster {
    /// Deploys a cluster in a temporary directory, and waits until it is healthy.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let directory = TempDir::with_prefix("sealdex-faults-")?;
        let (mut listeners, mut addresses) = (Vec::new(), Vec::new());
        for _ in 0..options.server_count {
            let (listener, address) = bind_relay().await?;
            listeners.push(listener);
            addresses.push(address.to_string());
        }
        let gateway_port = ReservedPort::reserve_any()?;
        let arguments =
            ["--servers", &addresses.join(","), "--gateways", &gateway_port.address.to_string()];
        let mut init = Command::new(&options.binary);
        init.arg("init").arg(directory.path()).args(arguments);
        if let Some(file) = &options.master_key_file {
            init.arg("--master-key").arg(file);
        }
        run_command(&mut init)?;

        let api_key = fs::read_to_string(directory.path().join("api.key"))?;
        let master_keys = Arc::new(MasterKeys::new(&options.binary, directory.path())?);
        let master_key = master_keys.read_key(0)?;
        let network =
            Network::new(SecretScanner::new(&master_key, api_key.trim())?, options.is_recording);
        let (gateways, members, tmpfs_error, faketime_error, nodes, relays) = Default::default();
        let mut cluster = Self {
            gateways,
            members,
            network,
            tmpfs_error,
            faketime_error,
            master_keys,
            options,
            nodes,
            relays,
            api_key,
            directory,
        };
        for (number, listener) in (1..).zip(listeners) {
            cluster.start_server(number, listener)?;
        }
        cluster.start_gateway(gateway_port)?;
        for _ in 1..cluster.options.gateway_count {
            cluster.add_gateway()?;
        }
        cluster.wait_until_healthy().await?;
        Ok(cluster)
    }

    /// Returns the directory that `sealdex init` wrote.
    pub fn get_deployment_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Creates the key of `epoch`, which no server may see either.
    pub(crate) fn create_master_key(&self, epoch: u64) -> Result<()> {
        self.master_keys.create_key(epoch)?;
        self.network.scanner.add_master_key(&self.master_keys.read_key(epoch)?)
    }

    /// Keeps the logs and files after the cluster is dropped, and prints where they are.
    pub fn keep_files(&mut self) {
        self.directory.disable_cleanup(true);
        eprintln!("the cluster's logs and files are kept in {}", self.directory.path().display());
    }

    /// Returns the ID of every process.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    /// Returns process `id`, which must exist.
    pub fn get_node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).unwrap_or_else(|| panic!("{id} does not exist"))
    }

    /// Starts a gateway that has only a new bundle.
    pub fn add_gateway(&mut self) -> Result<NodeId> {
        let port = ReservedPort::reserve_any()?;
        self.write_bundle("gateway", port.address)?;
        self.start_gateway(port)
    }

    /// Starts a new server and requests its admission. [`Self::wait_until_healthy`] waits for the change.
    pub async fn add_server(&mut self) -> Result<u16> {
        let (listener, address) = bind_relay().await?;
        let bundle = self.write_bundle("server", address)?;
        let number = bundle.trim().rsplit('-').next().unwrap_or_default().parse()?;
        self.start_server(number, listener)?;
        let body = json!({"number": number, "address": address});
        retry_until_success("`node add`", || self.gateways[0].post_json("/v1/nodes", &body))
            .await?;
        Ok(number)
    }

    /// Requests a server's removal. [`Self::wait_until_healthy`] waits for the change and destroys the server.
    pub async fn remove_server(&mut self, number: u16) -> Result<()> {
        self.members.retain(|member| member.number != number);
        retry_until_success("`node remove`", || async {
            match send_request(
                self.gateways[0].build_request(Method::DELETE, &format!("/v1/nodes/{number}")),
            )
            .await
            {
                // An earlier attempt of unknown outcome has removed it.
                Err(error) if error.message.contains("is not a member") => Ok(()),
                result => Ok(result.map(drop)?),
            }
        })
        .await
    }

    /// Runs `sealdex node accept-loss` against gateway `number`, and returns its output.
    pub fn accept_loss(&self, number: u16) -> Result<String> {
        run_command(
            Command::new(&self.options.binary)
                .args(["node", "accept-loss", "--retry-seconds", "0"])
                .env("SEALDEX_URL", &self.gateways[usize::from(number) - 1].url)
                .env("SEALDEX_API_KEY", self.api_key.trim()),
        )
    }

    fn write_bundle(&self, kind: &str, address: SocketAddr) -> Result<String> {
        run_command(
            Command::new(&self.options.binary)
                .args(["bundle", kind])
                .arg(self.directory.path())
                .arg(address.to_string()),
        )
    }

    fn start_server(&mut self, number: u16, listener: TcpListener) -> Result<()> {
        let port = ReservedPort::reserve_any()?;
        let upstream = port.address;
        let config =
            self.start_node(NodeId::Server(number), port)?.identity.build_server_config()?;
        self.members.push(ServerAddress { number, address: listener.local_addr()?.to_string() });
        self.relays.spawn(self.network.clone().run_relay(listener, config, number, upstream));
        Ok(())
    }

    fn start_gateway(&mut self, port: ReservedPort) -> Result<NodeId> {
        self.gateways.push(GatewayClient::new(
            &format!("http://{}", port.address),
            &self.api_key,
            None,
        )?);
        let id = NodeId::Gateway(self.gateways.len() as u16);
        self.start_node(id, port)?;
        Ok(id)
    }

    fn start_node(&mut self, id: NodeId, port: ReservedPort) -> Result<&Node> {
        let mut node = Node::new(&self.options, self.directory.path(), id, port)?;
        if self.options.has_host_faults {
            self.faketime_error = node.preload_faketime().err();
            // The other processes keep the timing of real fsyncs.
            if self.nodes.values().filter(|node| node.disk.is_tmpfs()).count() * 2
                <= self.nodes.len()
            {
                self.tmpfs_error = self
                    .tmpfs_error
                    .take()
                    .or_else(|| node.disk.mount_tmpfs(self.options.tmpfs_gib).err());
            }
        }
        self.network.register_caller(id, &node.identity)?;
        node.start_process()?;
        Ok(self.nodes.entry(id).or_insert(node))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.keep_files();
        }
    }
}

async fn bind_relay() -> Result<(TcpListener, SocketAddr)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    Ok((listener, address))
}
