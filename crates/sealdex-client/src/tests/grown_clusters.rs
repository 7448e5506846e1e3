//! Servers and gateways whose disks or seeds precede a membership change.

use std::path::PathBuf;

use sealdex_protocol::ServerAddress;
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::proposal::Proposal;
use sealdex_transport::{Connections, Lane};
use tempfile::TempDir;

use super::gateways::{Gateways, copy_directory};
use super::*;

/// A cluster that had one server and the document `deleted` when that server's disk was copied.
struct GrownCluster {
    servers: InProcessCluster,
    founders: Vec<ServerAddress>,
    old_disk: TempDir,
}

impl GrownCluster {
    /// Adds two servers, and then replaces `deleted` with `acknowledged`.
    async fn start() -> Self {
        let (mut servers, writer) = start_cluster(1).await;
        let (founders, old_disk) = (servers.seeds(), TempDir::new().unwrap());
        writer.put_document(create_document("deleted", "case")).await.unwrap();
        servers.stop_server(0).await;
        copy_directory(&servers.data_directory(0), &old_disk.path().join("disk"));
        servers.start_server(0).await;
        for _ in 0..2 {
            add_server(&mut servers, &writer).await;
        }
        writer.delete_document("deleted").await.unwrap();
        writer.put_document(create_document("acknowledged", "case")).await.unwrap();
        Self { servers, founders, old_disk }
    }

    fn get_old_disk(&self) -> PathBuf {
        self.old_disk.path().join("disk")
    }

    /// The founder's bundle names no later server.
    async fn start_founder_with_old_disk(&mut self) {
        copy_directory(&self.get_old_disk(), &self.servers.data_directory(0));
        self.servers.start_server_with_seeds(0, self.founders.clone()).await;
    }

    async fn wait_for_founder_to_rejoin(&self) {
        let client = self.connect_with_seeds(self.servers.seeds()).await;
        wait_until(async || {
            client.get_status().await.is_ok_and(|status| {
                status.servers[0].incarnation != 0 && status.tolerated_server_losses == 1
            })
        })
        .await;
    }

    async fn connect_with_seeds(&self, seeds: Vec<ServerAddress>) -> Client {
        let config = ClientConfig { seeds, ..create_config(&self.servers) };
        let mut client = None;
        wait_until(async || {
            client = Client::connect(config.clone()).await.ok();
            client.is_some()
        })
        .await;
        client.unwrap()
    }
}

pub(super) async fn add_server(servers: &mut InProcessCluster, client: &Client) {
    let address = servers.add_server().await;
    wait_until(async || client.add_server(address.clone()).await.is_ok()).await;
    wait_for_membership(client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn founder_with_a_disk_from_before_the_growth_rejoins() {
    let mut cluster = GrownCluster::start().await;
    cluster.servers.stop_server(0).await;
    cluster.start_founder_with_old_disk().await;
    cluster.wait_for_founder_to_rejoin().await;
    let reader = cluster.connect_with_seeds(cluster.founders.clone()).await;
    assert_eq!(search_ids(&reader, "case").await, ["acknowledged"]);
}

/// An announcement may be late on a busy machine, so one start may lead. Every second one would
/// without the announcements of a server that has no leader.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_without_a_leader_keeps_an_old_founder_from_leading() {
    let mut cluster = GrownCluster::start().await;
    cluster.servers.stop_server(2).await;
    let connections = Connections::new(&cluster.servers.gateway_identity()).unwrap();
    let mut lead_count = 0;
    for _ in 0..6 {
        cluster.servers.stop_server(0).await;
        cluster.start_founder_with_old_disk().await;
        let mut has_led = false;
        wait_until(async || {
            let (request, timeout) = (Request::Sync { after_index: None }, Duration::from_secs(60));
            let call = connections.call(&cluster.founders[0], Lane::Interactive, &request, timeout);
            let result = call.await;
            has_led |= result.is_ok();
            result.is_err_and(|error| error.to_string().contains("stale"))
        })
        .await;
        lead_count += usize::from(has_led);
    }
    assert!(lead_count <= 1, "the founder led in {lead_count} starts");
}

/// The second log has more writes than the peers know of, so their counts prove nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn founder_abandons_the_second_log_that_it_began_while_the_others_were_down() {
    for restarts_founder in [false, true] {
        let mut cluster = GrownCluster::start().await;
        for index in 0..3 {
            cluster.servers.stop_server(index).await;
        }
        cluster.start_founder_with_old_disk().await;
        cluster.servers.wait_for_leader(0).await;
        let connections = Connections::new(&cluster.servers.server_identity(0)).unwrap();
        let mut command = Command::OpenSession(Task::Repair);
        for _ in 0..150 {
            let request = Request::Propose(Proposal::new(command.clone(), 0).into());
            let timeout = Duration::from_secs(60);
            let call = connections.call(&cluster.founders[0], Lane::Interactive, &request, timeout);
            if let (Response::Committed { index }, Command::OpenSession(_)) =
                (call.await.unwrap(), &command)
            {
                command = Command::RenewSession(sealdex_protocol::SessionId(index));
            }
        }
        if restarts_founder {
            cluster.servers.stop_server(0).await;
        }
        for index in 1..3 {
            cluster.servers.start_server(index).await;
        }
        if restarts_founder {
            cluster.servers.start_server_with_seeds(0, cluster.founders.clone()).await;
        }
        cluster.wait_for_founder_to_rejoin().await;
        let reader = cluster.connect_with_seeds(cluster.founders.clone()).await;
        assert_eq!(search_ids(&reader, "case").await, ["acknowledged"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_client_ignores_a_removed_server_that_leads_with_an_old_disk() {
    let mut cluster = GrownCluster::start().await;
    let writer = cluster.connect_with_seeds(cluster.servers.seeds()).await;
    writer.remove_server(1).await.unwrap();
    wait_for_membership(&writer).await;
    drop(writer);
    cluster.servers.stop_server(0).await;
    cluster.start_founder_with_old_disk().await;
    cluster.servers.wait_for_leader(0).await;
    for _ in 0..10 {
        let reader = cluster.connect_with_seeds(cluster.servers.seeds()).await;
        assert_eq!(search_ids(&reader, "case").await, ["acknowledged"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn majority_restarts_although_one_of_its_servers_missed_the_growth() {
    let (mut servers, gateways) = (InProcessCluster::start(3).await, Gateways::new());
    let writer = gateways.start_gateway(&servers, "gateway").await.unwrap();
    let founders = servers.seeds();
    servers.stop_server(2).await;
    for _ in 0..2 {
        add_server(&mut servers, &writer).await;
    }
    writer.put_document(create_document("acknowledged", "case")).await.unwrap();
    for index in [0, 1, 3, 4] {
        servers.stop_server(index).await;
    }
    for index in 2..5 {
        servers.start_server_with_seeds(index, founders.clone()).await;
    }
    wait_until(async || writer.put_document(create_document("later", "case")).await.is_ok()).await;
    assert_eq!(search_ids(&writer, "case").await, ["acknowledged", "later"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_restarts_after_the_loss_of_all_its_seeds() {
    let mut cluster = GrownCluster::start().await;
    let gateways = Gateways::new();
    let config =
        ClientConfig { seeds: cluster.founders.clone(), ..create_config(&cluster.servers) };
    let gateway = gateways.start_with_config(config.clone(), "gateway").await.unwrap();
    wait_until(async || gateways.get_head_path("gateway").with_extension("members").exists()).await;
    drop(gateway);
    cluster.servers.stop_server(0).await;
    let mut restarted = None;
    wait_until(async || {
        restarted = gateways.start_with_config(config.clone(), "gateway").await.ok();
        restarted.is_some()
    })
    .await;
    assert_eq!(search_ids(&restarted.unwrap(), "case").await, ["acknowledged"]);
}
