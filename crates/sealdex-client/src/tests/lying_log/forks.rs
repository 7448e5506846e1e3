//! Servers show gateways logs that are authentic, but stale or forked.

use std::collections::HashMap;
use std::io;
use std::path::Path;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::*;

/// The gateways that others can reach, by URL.
#[derive(Default)]
struct Network(Mutex<HashMap<String, Arc<Cluster>>>);

impl HeadTransport for Network {
    fn send_message(&self, url: &str, message: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        let reply =
            self.0.lock().get(url).map(|cluster| cluster.answer_head_message(&message).unwrap());
        Box::pin(async { reply.ok_or(io::ErrorKind::ConnectionRefused.into()) })
    }
}

struct Gateways {
    network: Arc<Network>,
    directory: TempDir,
}

impl Gateways {
    fn new() -> Self {
        Self { network: Arc::default(), directory: TempDir::new().unwrap() }
    }

    /// Starts the gateway `name`, which the others cannot reach yet.
    async fn start_gateway(&self, servers: &InProcessCluster, name: &str) -> Result<Client> {
        let head_file = self.directory.path().join(name);
        let options =
            GatewayOptions { head_file, url: name.into(), head_transport: self.network.clone() };
        let client = Client::connect_gateway(create_config(servers), options).await?;
        let cluster = &client.0.cluster;
        wait_until(async || cluster.get_membership().get_gateway(cluster.fingerprint).is_some())
            .await;
        Ok(client)
    }

    fn make_reachable(&self, name: &str, client: &Client) {
        self.network.0.lock().insert(name.into(), client.0.cluster.clone());
    }
}

fn copy_directory(source: &Path, target: &Path) {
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fork_is_refused_by_the_writer_also_after_a_restart_and_detected_when_gateways_meet() {
    let mut servers = InProcessCluster::start(1).await;
    servers.set_interceptor(
        0,
        Some(Arc::new(|request| {
            if let Request::ReportHead(entry) = request {
                *entry = Default::default();
            }
            edit_response(|_| ())
        })),
    );
    let gateways = Gateways::new();
    let first = gateways.start_gateway(&servers, "first").await.unwrap();
    let documents = ["kept", "deleted"].map(|id| Operation::Put(create_document(id, "case")));
    first.apply_batch(documents.into(), None).await.unwrap();
    let (disk, copy) = (servers.data_directory(0), gateways.directory.path().join("disk"));
    servers.stop_server(0).await;
    copy_directory(&disk, &copy);
    servers.start_server(0).await;
    wait_until(async || first.delete_document("deleted").await.is_ok()).await;
    servers.stop_server(0).await;
    copy_directory(&copy, &disk);
    servers.start_server(0).await;
    wait_until(async || match first.synchronize().await {
        Ok(()) => panic!("the rollback was accepted"),
        Err(error) => matches!(error, Error::LogDiverged { .. }),
    })
    .await;

    // Cut off from the first gateway, the second keeps serving and says so.
    let second = gateways.start_gateway(&servers, "second").await.unwrap();
    while second.0.cluster.get_index() <= first.0.cluster.get_index() {
        second.delete_document("absent").await.unwrap();
    }
    wait_until(async || second.get_status().await.unwrap().unreachable_gateway_count == 1).await;
    let (is_answered, restarted) =
        tokio::join!(try_search(&first), gateways.start_gateway(&servers, "first"));
    assert!(!is_answered && matches!(restarted, Err(Error::LogDiverged { .. })));

    gateways.make_reachable("first", &first);
    wait_until(async || second.get_status().await.unwrap().log_forked).await;
    assert!(!try_search(&second).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_without_a_head_learns_from_another_that_all_servers_are_stale() {
    let servers = InProcessCluster::start(3).await;
    let gateways = Gateways::new();
    let first = gateways.start_gateway(&servers, "first").await.unwrap();
    gateways.make_reachable("first", &first);
    first.put_document(create_document("deleted", "case")).await.unwrap();
    let stale = fetch_whole_state(&servers, &first).await;
    first.delete_document("deleted").await.unwrap();

    let head = stale.leader.head;
    let interceptor: Interceptor = Arc::new(move |request| {
        let changes = match *request {
            Request::Sync { after_index: None } => Some(stale.changes.clone()),
            Request::Sync { after_index } if after_index == Some(head.index) => {
                Some(Changes::Commands { previous: head.digest, proposals: Vec::new() })
            }
            _ => None,
        };
        edit_response(move |response| match (response, changes) {
            (Response::Synced(reply), Some(changes)) => {
                (reply.leader.head, reply.changes) = (head, changes)
            }
            (Response::Evaluated { witness: Some(witness), .. }, _) => witness.head = head,
            _ => {}
        })
    });
    (0..3).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    // Without another gateway or a head file, nothing reveals this lie.
    assert_eq!(search_ids(&connect_client(&servers).await, "case").await, ["deleted"]);
    assert!(gateways.start_gateway(&servers, "second").await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_tells_the_other_gateways_before_it_acknowledges() {
    let servers = InProcessCluster::start(1).await;
    let gateways = Gateways::new();
    let reader = gateways.start_gateway(&servers, "reader").await.unwrap();
    gateways.make_reachable("reader", &reader);
    let writer = gateways.start_gateway(&servers, "writer").await.unwrap();
    // The writer's wait is bounded, so on a busy machine a few updates are not covered.
    let mut consecutive_count = 0;
    wait_until(async || {
        writer.delete_document("absent").await.unwrap();
        let is_known = reader.0.cluster.log.peers.get_head().index >= writer.0.cluster.get_index();
        consecutive_count = if is_known { consecutive_count + 1 } else { 0 };
        consecutive_count == 5
    })
    .await;
    assert!(reader.answer_head_message(&[2; 300]).is_err());
}
