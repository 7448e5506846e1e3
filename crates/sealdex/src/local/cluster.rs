//! The supervisor of a local cluster.

use std::fs::File;
use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use sealdex_process::files::{
    create_private_directory, open_for_append, remove_file_if_present, write_json_file,
};
use sealdex_process::supervisor_lock::{acquire_lock, wait_for_processes};
use sealdex_process::threads::{
    MAX_GATEWAY_THREADS, MAX_LOCAL_SERVER_THREADS, choose_thread_count,
};
use sealdex_process::watch_termination_signals;
use sealdex_protocol::ServerAddress;
use serde::Serialize;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::arguments::{ClusterArguments, PortReservations};
use super::child::{Child, ChildOptions};
use crate::deployment::bundle::API_KEY_FILE;
use crate::deployment::key_file::Passphrase;
use crate::deployment::{Inventory, KeySet, get_gateway_bundle, get_server_bundle};

/// Exists while the cluster is ready.
pub(super) const MANIFEST_FILE: &str = "cluster.json";
const LOCK_FILE: &str = "supervisor.lock";
/// How long the processes of a supervisor that was just killed may take to exit.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const START_TIMEOUT: Duration = Duration::from_secs(300);
/// Processes that have not exited after this long, such as paused ones, are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const INVENTORY_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The contents of `cluster.json`.
#[derive(Serialize)]
pub struct Manifest {
    pub api_key_file: PathBuf,
    pub gateways: Vec<Gateway>,
    pub servers: Vec<Server>,
}

#[derive(Serialize)]
pub struct Gateway {
    pub url: String,
    #[serde(flatten)]
    child: Child,
}

#[derive(Serialize)]
pub struct Server {
    number: u16,
    #[serde(flatten)]
    pub child: Child,
}

/// The processes of one deployment directory. Dropping it kills them.
pub struct LocalCluster {
    /// An absolute path.
    pub directory: PathBuf,
    pub manifest: Manifest,
    /// Cancelled by SIGINT or SIGTERM.
    pub shutdown: CancellationToken,
    server_threads: NonZeroUsize,
    keys: KeySet,
    /// Decrypts `keys` and their copies.
    passphrase: Option<Passphrase>,
    lock: File,
    _ports: PortReservations,
}

impl LocalCluster {
    /// Creates or reopens the cluster in `directory` and starts its processes.
    pub async fn start(directory: &Path, arguments: &ClusterArguments) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        create_private_directory(&directory)?;
        let lock_path = directory.join(LOCK_FILE);
        let lock = open_for_append(&lock_path)?;
        let is_locked = wait_for_processes(&lock_path, LOCK_TIMEOUT).await?
            && acquire_lock(&lock, LOCK_TIMEOUT).await?;
        ensure!(is_locked, "a cluster is already running in {}", directory.display());
        remove_file_if_present(&directory.join(MANIFEST_FILE))?;

        let mut ports = PortReservations::default();
        let inventory = arguments.prepare_deployment(&directory, &mut ports)?;
        check_ports_are_free(&inventory)?;
        let keys = KeySet::read(&directory)?;
        let passphrase = keys.request_passphrase()?;
        keys.decrypt_keys(passphrase.as_ref())?;

        let api_key_file = directory.join(API_KEY_FILE);
        let manifest = Manifest { api_key_file, gateways: Vec::new(), servers: Vec::new() };
        let server_threads =
            choose_thread_count(arguments.server_threads, MAX_LOCAL_SERVER_THREADS);
        let shutdown = watch_termination_signals()?;
        let mut cluster = Self {
            directory,
            manifest,
            shutdown,
            server_threads,
            keys,
            passphrase,
            lock,
            _ports: ports,
        };
        cluster.update_servers(&inventory.servers)?;
        for (number, address) in (1..).zip(&inventory.gateways) {
            let child = Child::spawn(ChildOptions {
                subcommand: "gateway",
                bundle: get_gateway_bundle(&cluster.directory, number),
                address: address.clone(),
                threads: choose_thread_count(arguments.gateway_threads, MAX_GATEWAY_THREADS),
                supervisor_lock: &lock_path,
                key_directory: Some(&cluster.directory),
                passphrase: cluster.passphrase.as_ref(),
            })?;
            cluster.manifest.gateways.push(Gateway { url: address.to_gateway_url(), child });
        }
        Ok(cluster)
    }

    /// Waits until every gateway can serve, then writes `cluster.json`.
    pub async fn wait_until_ready(&self) -> Result<()> {
        timeout(START_TIMEOUT, self.wait_until_listening()).await.with_context(|| {
            let directory = self.directory.display();
            format!("the cluster was not ready after {START_TIMEOUT:?}: see {directory}/*/*.log")
        })??;
        self.keys.update_copies(self.passphrase.as_ref())?;
        self.write_manifest()
    }

    /// Starts and stops the servers that `node add` and `node remove` record. It never returns.
    pub async fn follow_inventory(&mut self) {
        let mut last_error = None;
        loop {
            tokio::time::sleep(INVENTORY_POLL_INTERVAL).await;
            let error = self.apply_inventory().err().map(|error| format!("{error:#}"));
            if error.is_some() && error != last_error {
                tracing::warn!(error, "cannot update the server processes");
            }
            last_error = error;
        }
    }

    /// Stops every process of the cluster, also those that someone else restarted.
    pub async fn stop(self) -> Result<()> {
        let removal = remove_file_if_present(&self.directory.join(MANIFEST_FILE));
        self.lock.unlock()?;
        let gateways = self.manifest.gateways.into_iter().map(|gateway| gateway.child);
        let servers = self.manifest.servers.into_iter().map(|server| server.child);
        join_all(gateways.chain(servers).map(|child| child.wait_or_kill(STOP_TIMEOUT))).await;
        wait_for_processes(&self.directory.join(LOCK_FILE), STOP_TIMEOUT).await?;
        removal
    }

    async fn wait_until_listening(&self) -> Result<()> {
        let Manifest { gateways, servers, .. } = &self.manifest;
        let results = join_all(servers.iter().map(|server| server.child.wait_until_listening()));
        for (failure_count, error) in (1..).zip(results.await.into_iter().filter_map(Result::err)) {
            ensure!(2 * failure_count < servers.len(), "no majority of servers started: {error}");
            tracing::warn!("{error}");
        }
        try_join_all(gateways.iter().map(|gateway| gateway.child.wait_until_listening())).await?;
        Ok(())
    }

    fn apply_inventory(&mut self) -> Result<()> {
        let servers = Inventory::read(&self.directory)?.servers;
        let started_numbers = self.manifest.servers.iter().map(|server| server.number);
        if started_numbers.eq(servers.iter().map(|server| server.number)) {
            return Ok(());
        }
        self.update_servers(&servers)?;
        self.write_manifest()
    }

    /// Starts each of `servers` that was never started, and kills the servers not among them.
    fn update_servers(&mut self, servers: &[ServerAddress]) -> Result<()> {
        let started = &mut self.manifest.servers;
        started.retain(|other| servers.iter().any(|server| server.number == other.number));
        for &ServerAddress { number, ref address } in servers {
            if started.iter().all(|other| other.number != number) {
                let child = Child::spawn(ChildOptions {
                    subcommand: "server",
                    bundle: get_server_bundle(&self.directory, number),
                    address: address.parse()?,
                    threads: self.server_threads,
                    supervisor_lock: &self.directory.join(LOCK_FILE),
                    key_directory: None,
                    passphrase: None,
                })?;
                started.push(Server { number, child });
            }
        }
        Ok(())
    }

    fn write_manifest(&self) -> Result<()> {
        write_json_file(&self.directory.join(MANIFEST_FILE), &self.manifest)
    }
}

/// Fails if another program has a port, since the readiness check would connect to that program.
fn check_ports_are_free(inventory: &Inventory) -> Result<()> {
    for address in &inventory.gateways {
        TcpListener::bind(address.to_string()).with_context(|| {
            format!("a gateway cannot listen on {address} (choose another --port, or --port 0)")
        })?;
    }
    for ServerAddress { number, address } in &inventory.servers {
        TcpListener::bind(address)
            .with_context(|| format!("server {number} cannot listen on {address}"))?;
    }
    Ok(())
}
