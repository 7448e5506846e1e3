//! Replaced disks and added servers get their fragments, also amid lies and failures.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::{RngCore, SeedableRng};
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::Task;
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::storage_message::{StorageRequest, StorageResponse};
use sealdex_protocol::{ObjectId, ServerId};
use sealdex_replica::Maintenance;

use super::grown_clusters::add_server;
use super::lying_log::edit_response;
use super::*;

const FILE_COUNT: u64 = 3;

fn generate_content(seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; 200_000];
    rand::rngs::StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn create_file(seed: u64) -> Document {
    Document {
        body: Body::File {
            name: "scan.bin".into(),
            media_type: String::new(),
            words: Vec::new(),
            content: bytes::Bytes::from(generate_content(seed)).into(),
            source: None,
            extracted: None,
        },
        ..create_document(&seed.to_string(), "scan")
    }
}

/// A cluster whose servers have all had a fragment of every object.
struct FilledCluster {
    servers: InProcessCluster,
    client: Client,
}

impl FilledCluster {
    async fn start(server_count: usize) -> Self {
        let (servers, client) = start_cluster(server_count).await;
        for seed in 0..FILE_COUNT {
            import_documents(&client, vec![create_file(seed)]).await;
        }
        let cluster = Self { servers, client };
        cluster.rebalance_until_done().await;
        cluster
    }

    fn list_layouts(&self) -> Vec<(ObjectId, Arc<ObjectLayout>)> {
        self.client.0.cluster.read_state(|state| state.objects.iter_range(..).collect())
    }

    fn list_generations(&self) -> Vec<u64> {
        self.list_layouts().iter().map(|(_, layout)| layout.generation).collect()
    }

    fn get_server_id(&self, index: usize) -> ServerId {
        self.client.0.cluster.get_membership().members[index].id
    }

    async fn count_pending_objects(&self) -> usize {
        self.client.get_status().await.unwrap().rebalancing.object_count
    }

    async fn run_pass(&self) {
        self.client.0.indexer.rebalance_objects(|_| true).await.unwrap();
    }

    /// A straggler's file must be deleted before its fragment is stored again.
    async fn rebalance_until_done(&self) {
        wait_until(async || {
            self.run_pass().await;
            for address in &self.servers.seeds() {
                self.client.0.cluster.servers.collect_garbage(address, true).await.unwrap();
            }
            let repairs = self.client.get_status().await.unwrap().repairs;
            self.count_pending_objects().await + repairs.objects == 0
        })
        .await;
    }

    /// Restarts the server at `index` without these subdirectories, and waits for its new incarnation.
    async fn erase_directories(&mut self, index: usize, names: &[&str]) {
        let previous = self.get_server_id(index);
        self.servers.stop_server(index).await;
        for name in names {
            std::fs::remove_dir_all(self.servers.data_directory(index).join(name)).unwrap();
        }
        self.servers.start_server(index).await;
        wait_until(async || {
            self.client.get_status().await.is_ok_and(|status| {
                status.leader.is_some() && status.servers.iter().all(|server| server.reachable)
            }) && self.get_server_id(index) != previous
        })
        .await;
    }

    /// Every server must return the right fragment of every object.
    async fn check_fragments(&self) {
        let membership = self.client.0.cluster.get_membership();
        for (object, layout) in self.list_layouts() {
            assert_eq!(membership.count_holders(&layout, |_| true), membership.members.len());
            let holders = self.client.0.cluster.servers.verify_object(object).await.unwrap();
            assert_eq!(holders.wrong, [0; 0]);
        }
        assert_eq!(self.client.verify().await.unwrap().problems, [""; 0]);
        for seed in 0..FILE_COUNT {
            let document = self.client.get_document(&seed.to_string()).await.unwrap().unwrap();
            assert!(read_bytes(&self.client, &document).await == generate_content(seed));
        }
    }

    /// Counts the fragments that are sent to any server from now on.
    fn count_writes(&self) -> Arc<AtomicUsize> {
        let count = Arc::<AtomicUsize>::default();
        for index in 0..self.servers.seeds().len() {
            let count = count.clone();
            let interceptor = move |request: &mut Request| {
                if matches!(request, Request::Storage(StorageRequest::WriteFragment { .. })) {
                    count.fetch_add(1, Relaxed);
                }
                edit_response(|_| ())
            };
            self.servers.set_interceptor(index, Some(Arc::new(interceptor)));
        }
        count
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_disk_is_replaced_in_turn_and_gets_only_its_own_fragments() {
    let mut cluster = FilledCluster::start(5).await;
    let generations = cluster.list_generations();
    for index in 0..5 {
        cluster.erase_directories(index, &["log", "files"]).await;
        assert_eq!(cluster.count_pending_objects().await, generations.len());
        let write_count = cluster.count_writes();
        cluster.run_pass().await;
        assert_eq!(cluster.count_pending_objects().await, 0);
        assert_eq!(write_count.load(Relaxed), generations.len());
        wait_until(async || cluster.client.get_status().await.unwrap().repairs.segments == 0).await;
    }
    assert_eq!(cluster.list_generations(), generations);
    cluster.check_fragments().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_that_has_lost_only_its_log_keeps_the_right_fragments() {
    let mut cluster = FilledCluster::start(5).await;
    let (object, _) = cluster.list_layouts()[0];
    cluster.erase_directories(0, &["log"]).await;
    for file in std::fs::read_dir(cluster.servers.data_directory(0).join("files")).unwrap() {
        let path = file.unwrap().path();
        if path.to_str().unwrap().contains(&object.to_string()) {
            std::fs::write(path, [0; 100]).unwrap();
        }
    }
    let write_count = cluster.count_writes();
    cluster.run_pass().await;
    assert_eq!((cluster.count_pending_objects().await, write_count.load(Relaxed)), (1, 1));
    cluster.rebalance_until_done().await;
    cluster.check_fragments().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_fragments_of_other_servers_do_not_enter_a_rebuilt_one() {
    let mut cluster = FilledCluster::start(7).await;
    let mut layouts = cluster.list_layouts().into_iter().map(|(_, layout)| layout);
    let holders = layouts.next().unwrap().holders.clone();
    let [liar, replaced] = [0, 1].map(|index| usize::from(holders[index].unwrap().number) - 1);
    cluster.erase_directories(replaced, &["log", "files"]).await;
    let forge_data = |_: &mut Request| {
        edit_response(|response| {
            if let Response::Storage(StorageResponse::Data(data)) = response {
                *data = vec![1; data.len()].into();
            }
        })
    };
    cluster.servers.set_interceptor(liar, Some(Arc::new(forge_data)));
    let server = cluster.get_server_id(replaced);
    wait_until(async || {
        cluster.run_pass().await;
        cluster.list_layouts().iter().all(|(_, layout)| layout.holders.contains(&Some(server)))
    })
    .await;
    for (object, _) in cluster.list_layouts() {
        let holders = cluster.client.0.cluster.servers.verify_object(object).await.unwrap();
        assert!(!holders.wrong.contains(&server.number));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fragment_of_an_expired_session_is_not_listed() {
    let mut cluster = FilledCluster::start(5).await;
    cluster.erase_directories(0, &["log", "files"]).await;
    add_server(&mut cluster.servers, &cluster.client).await;
    let (own, layouts) = (&cluster.client.0.cluster, cluster.list_layouts());
    let session = own.open_session(Task::Rebalance).await.unwrap();
    own.propose_command(Maintenance::CloseSession(session.id)).await.unwrap().unwrap();
    for (object, _) in &layouts {
        own.servers.rebalance_object(*object, session.id, &Default::default()).await.unwrap();
    }
    assert_eq!(cluster.list_layouts(), layouts);
    cluster.rebalance_until_done().await;
    cluster.check_fragments().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_servers_get_parity_or_take_a_share_of_the_data() {
    // The sixth server extends the parity, and the tenth allows a fourth data fragment.
    for (server_count, keeps_generations, data_count) in [(5, true, 2), (9, false, 4)] {
        let mut cluster = FilledCluster::start(server_count).await;
        let generations = cluster.list_generations();
        add_server(&mut cluster.servers, &cluster.client).await;
        assert_eq!(cluster.count_pending_objects().await, generations.len());
        cluster.rebalance_until_done().await;
        assert_eq!(cluster.list_generations() == generations, keeps_generations, "{server_count}");
        let counts = cluster.list_layouts().into_iter().map(|(_, layout)| layout.data_fragments);
        assert_eq!(counts.max(), Some(data_count));
        cluster.check_fragments().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pass_keeps_to_its_rate() {
    let mut cluster = FilledCluster::start(3).await;
    cluster.erase_directories(0, &["log", "files"]).await;
    let mut config = create_config(&cluster.servers);
    config.indexer.rebalancing_bytes_per_second = (cluster.list_layouts().len() as u64) << 20;
    cluster.client = Client::connect(config).await.unwrap();
    let start_time = tokio::time::Instant::now();
    cluster.run_pass().await;
    assert!(start_time.elapsed() >= Duration::from_millis(990));
    assert_eq!(cluster.count_pending_objects().await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn objects_of_updates_are_rebalanced_only_once_no_upload_can_join_their_packs() {
    let cluster = FilledCluster::start(5).await;
    let refuse_fragments = |request: &mut Request| {
        if let Request::Storage(StorageRequest::WriteFragment { file, .. }) = request {
            file.server.incarnation += 1;
        }
        edit_response(|_| ())
    };
    cluster.servers.set_interceptor(4, Some(Arc::new(refuse_fragments)));
    let _session = cluster.client.0.cluster.open_session(Task::Upload).await.unwrap();
    for seed in FILE_COUNT..2 * FILE_COUNT {
        cluster.client.put_document(create_file(seed)).await.unwrap();
    }
    let write_count = cluster.count_writes();
    let membership = cluster.client.0.cluster.get_membership();
    let is_incomplete = |layout: &ObjectLayout| membership.count_holders(layout, |_| true) < 5;
    assert!(cluster.list_layouts().iter().any(|(_, layout)| is_incomplete(layout)));
    assert_eq!(cluster.count_pending_objects().await, 0);
    cluster.run_pass().await;
    assert_eq!(write_count.load(Relaxed), 0);

    let own = &cluster.client.0.cluster;
    for id in own.read_state(|state| Vec::from_iter(state.sessions.keys().copied())) {
        _ = own.propose_command(Maintenance::CloseSession(id)).await.unwrap();
    }
    assert!(cluster.count_pending_objects().await > 0);
    cluster.rebalance_until_done().await;
    assert!(!cluster.list_layouts().iter().any(|(_, layout)| is_incomplete(layout)));
}
