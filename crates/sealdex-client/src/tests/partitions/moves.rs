//! Gateways divide the indexes by themselves, and follow joins, merges and failures.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::*;
use crate::ownership::get_slot_index;
use crate::tests::key_rotation::finish_rotation;

const DOCUMENT_COUNT: usize = 600;
const LEAF_DEPTH: u8 = 4;

struct Fleet {
    servers: InProcessCluster,
    files: Gateways,
    threshold_bytes: u64,
}

impl Fleet {
    /// Also returns the first `gateway_count` gateways, once they have divided the indexes.
    async fn start(gateway_count: usize, threshold_bytes: u64) -> (Self, Vec<Client>) {
        let (servers, writer) = start_cluster(1).await;
        import_documents(&writer, create_corpus(DOCUMENT_COUNT)).await;
        merge_runs(&writer, LEAF_DEPTH).await;
        let fleet = Self { servers, files: Gateways::new(), threshold_bytes };
        let names = Vec::from_iter((0..gateway_count).map(|number| format!("gateway{number}")));
        let gateways =
            join_all(names.iter().map(|name| fleet.files.start_peer(fleet.create_config(), name)))
                .await;
        wait_for_division(&gateways).await;
        (fleet, gateways)
    }

    fn create_config(&self) -> ClientConfig {
        let mut config = create_config(&self.servers);
        config.master_key = config.master_key.with_next(MasterKey::from_bytes([2; 32]));
        config.indexer.partition_threshold_bytes = Some(self.threshold_bytes);
        config
    }
}

async fn get_index_status(client: &Client) -> GatewayIndexStatus {
    client.get_status().await.unwrap().gateway_index
}

/// Waits until exactly `gateways` are the owners, and each holds only its share.
async fn wait_for_division(gateways: &[Client]) {
    for gateway in gateways {
        wait_until(async || {
            let ClusterStatus { gateway_index: index, segment_count, .. } =
                gateway.get_status().await.unwrap();
            let max_count = 1 + (2 * (segment_count - 1)).div_ceil(gateways.len());
            (index.owner_count, index.pending_move_count) == (gateways.len(), 0)
                && (index.degraded_segment_count, index.ownerless_segment_count) == (0, 0)
                && index.local_segment_count <= max_count
        })
        .await;
    }
}

async fn list_matches(client: &Client) -> Result<BTreeSet<String>> {
    let mut results = client.search(create_search("all half0")).await?;
    Ok(results.collect_ids().await?.into_iter().collect())
}

fn list_expected_matches() -> BTreeSet<String> {
    (0..DOCUMENT_COUNT).step_by(2).map(|number| format!("d{number}")).collect()
}

/// Searches through each of `gateways` during `changes`, and once more afterwards.
async fn search_during(gateways: &[Client], may_fail: bool, changes: impl Future<Output = ()>) {
    let is_done = &AtomicBool::new(false);
    let searches = gateways.iter().map(async |gateway| {
        while !is_done.load(Relaxed) {
            match list_matches(gateway).await {
                Err(Error::Unavailable { .. }) if may_fail => {}
                result => assert_eq!(result.unwrap(), list_expected_matches()),
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        assert_eq!(list_matches(gateway).await.unwrap(), list_expected_matches());
    });
    tokio::join!(join_all(searches), async {
        changes.await;
        is_done.store(true, Relaxed);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn joins_a_split_a_rotation_and_a_revocation_fail_no_search_and_release_memory() {
    let (fleet, mut gateways) = Fleet::start(3, 1).await;
    let searchers = gateways.clone();
    search_during(&searchers, false, async {
        for name in ["gateway3", "gateway4", "gateway5"] {
            gateways.push(fleet.files.start_peer(fleet.create_config(), name).await);
        }
        merge_runs(&gateways[0], LEAF_DEPTH + 1).await;
        wait_for_division(&gateways).await;
        gateways.iter().for_each(|gateway| fleet.files.make_reachable(&get_url(gateway), gateway));
        gateways[1].start_key_rotation().await.unwrap();
        finish_rotation(&gateways[1]).await;
        let revoked = gateways.pop().unwrap();
        gateways[0].revoke_gateway(revoked.0.cluster.context.fingerprint).await.unwrap();
        wait_for_division(&gateways).await;
    })
    .await;
    // Each holds all tables, and 14 of 32 indexes, which are about as large.
    let reference = Client::connect(fleet.create_config()).await.unwrap();
    reference.load_index().await.unwrap();
    let all_bytes = get_index_status(&reference).await.memory_bytes;
    for gateway in &gateways {
        wait_until(async || get_index_status(gateway).await.memory_bytes < all_bytes * 3 / 4).await;
    }
}

fn get_url(gateway: &Client) -> String {
    let cluster = &gateway.0.cluster;
    cluster.get_membership().get_gateway(cluster.context.fingerprint).unwrap().url.clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn owners_load_the_runs_of_a_merge_before_it_is_published() {
    let (_fleet, gateways) = Fleet::start(3, 1).await;
    // These keep each gateway on the previous runs.
    let _transitions =
        join_all(gateways.iter().map(|gateway| gateway.0.snapshots.transition.lock())).await;
    let plan = plan_full_merge(&gateways[0], LEAF_DEPTH).await;
    gateways[0].0.indexer.merge_runs(&plan).await.unwrap();
    for gateway in &gateways {
        let catalog = gateway.0.indexer.load_latest_catalog().await.unwrap();
        assert!(catalog.is_partitioned());
        for view in &catalog.runs {
            assert!(!plan.inputs.contains(&view.run.id));
            assert_eq!(view.get_resident_index().is_some(), view.is_local());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn survivors_load_the_runs_of_both_owners_with_or_without_a_majority() {
    let (_fleet, mut gateways) = Fleet::start(5, 1).await;
    let snapshots = &gateways[0].0.snapshots;
    let foreign = snapshots.get_cached_catalog().runs.iter().find(|view| !view.is_local()).cloned();
    let table = snapshots.routing.get_table().unwrap();
    let index = get_slot_index(foreign.unwrap().run.shard, table.count_slots());
    gateways.retain(|gateway| table.iter_owners(index).all(|key| key != gateway.get_fingerprint()));
    assert_eq!(gateways.len(), 3);
    search_during(&gateways, true, wait_for_division(&gateways)).await;

    gateways.truncate(1);
    gateways[0].put_document(create_document("d1", "all half1")).await.unwrap();
    let holds_all = async || !get_index_status(&gateways[0]).await.partitioned;
    search_during(&gateways, true, wait_until(holds_all)).await;
    assert_eq!(get_index_status(&gateways[0]).await.owner_count, 3);
    wait_until(async || gateways[0].can_search()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_of_all_gateways_takes_over_the_slots_of_a_revoked_one() {
    let (fleet, gateways) = Fleet::start(3, 1).await;
    let lost_key = gateways[0].get_fingerprint();
    drop(gateways);
    let replacement = fleet.files.start_peer(fleet.create_config(), "replacement").await;
    replacement.revoke_gateway(lost_key).await.unwrap();
    wait_until(async || !get_index_status(&replacement).await.partitioned).await;
    assert_eq!(list_matches(&replacement).await.unwrap(), list_expected_matches());
}

/// The start of a request to load the indexes of unpublished runs.
#[derive(Serialize, Deserialize)]
struct AnyPreload;

impl crate::PeerRequest for AnyPreload {
    const METHOD: &'static str = "preload-indexes";
    type Reply = ();
}

#[tokio::test(flavor = "multi_thread")]
async fn publication_does_not_await_the_timeout_for_one_gateway_that_never_loads() {
    let (_fleet, gateways) = Fleet::start(3, 1).await;
    let state = Arc::new(());
    gateways[2].register_peer_handler(&state, |_, _, AnyPreload| std::future::pending());
    let merge = merge_runs(&gateways[0], LEAF_DEPTH);
    tokio::time::timeout(Duration::from_secs(55), merge)
        .await
        .expect("the preload's timeout is 60 s");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_gateway_loads_only_its_share_and_a_dead_one_loses_it() {
    let (fleet, mut gateways) = Fleet::start(3, 1).await;
    let config = fleet.create_config();
    gateways.push(fleet.files.start_peer(config.clone(), "restarted").await);
    wait_for_division(&gateways).await;
    gateways.pop();
    let restarted = fleet.files.start_peer(config, "restarted").await;
    restarted.load_index().await.unwrap();
    assert!(restarted.0.snapshots.get_cached_catalog().is_partitioned());
    assert_eq!(list_matches(&restarted).await.unwrap(), list_expected_matches());
    drop(restarted);
    search_during(&gateways, false, wait_for_division(&gateways)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_that_reaches_only_other_gateways_loses_its_share() {
    let (fleet, mut gateways) = Fleet::start(3, 1).await;
    let config = fleet.create_config();
    gateways.push(fleet.files.start_peer(config.clone(), "refused").await);
    wait_for_division(&gateways).await;
    fleet.servers.set_refused_gateway(Some(&config.tls));
    search_during(&gateways[..3], false, wait_for_division(&gateways[..3])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_holds_all_indexes_only_well_below_its_limit() {
    let (mut fleet, gateways) = Fleet::start(3, 1).await;
    let required_bytes = get_index_status(&gateways[0]).await.required_bytes.unwrap();
    fleet.threshold_bytes = required_bytes * 5 / 4;
    let close = fleet.files.start_peer(fleet.create_config(), "close").await;
    fleet.threshold_bytes = required_bytes * 2;
    let large = fleet.files.start_peer(fleet.create_config(), "large").await;
    wait_until(async || {
        let status = get_index_status(&large).await;
        !status.partitioned && (status.owner_count, status.pending_move_count) == (5, 0)
    })
    .await;
    assert!(get_index_status(&close).await.partitioned);
    for gateway in [&large, &close, &gateways[0]] {
        assert_eq!(list_matches(gateway).await.unwrap(), list_expected_matches());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_loss_of_a_zone_fails_no_search_and_needs_no_move() {
    let (fleet, mut gateways) = Fleet::start(0, 1).await;
    for name in ["first@a", "second@a", "first@b", "second@b"] {
        gateways.push(fleet.files.start_peer(fleet.create_config(), name).await);
    }
    wait_for_division(&gateways).await;
    assert_eq!(get_index_status(&gateways[0]).await.single_zone_segment_count, 0);
    gateways.truncate(2);
    let has_noticed = async || get_index_status(&gateways[0]).await.degraded_segment_count > 0;
    search_during(&gateways, false, wait_until(has_noticed)).await;
    for gateway in &gateways {
        let status = get_index_status(gateway).await;
        assert!(
            status.ownerless_segment_count == 0 && status.local_segment_count <= 9,
            "{status:?}"
        );
    }
}
