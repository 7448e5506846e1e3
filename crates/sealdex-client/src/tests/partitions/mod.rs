//! Gateways that divide the indexes of runs.

mod moves;
mod rules;

use std::sync::Arc;

use futures::StreamExt;
use sealdex_transport::tls::TlsIdentity;

use super::gateways::Gateways;
use super::*;
use crate::ownership::{MAX_SEARCHES_IN_OUTAGE, OwnerTable};
use crate::snapshot::LocalShards;

/// Divides the leaves at `leaf_depth` among `clients`, which must have distinct certificates. A
/// client then keeps its slots, whatever fails, if its indexes fit its memory. Every client holds the first leaf.
pub(super) async fn force_partitioning(clients: &[Client], leaf_depth: u8) {
    let get_key = |client: &Client| client.0.cluster.context.fingerprint;
    let table = Arc::new(OwnerTable::new(clients.iter().map(get_key).collect(), leaf_depth));
    for client in clients {
        let is_owned = |index| table.iter_owners(index).any(|key| key == get_key(client));
        let snapshots = &client.0.snapshots;
        snapshots.routing.set_table(table.clone());
        snapshots.set_local_shards(LocalShards::new(table.count_slots(), is_owned));
        snapshots.load_catalog().await.unwrap();
        client.load_index().await.unwrap();
    }
}

#[tokio::test]
async fn each_leaf_but_the_first_is_served_by_exactly_its_two_owners() {
    let (servers, writer) = start_cluster(3).await;
    import_documents(&writer, create_corpus(400)).await;
    merge_runs(&writer, 3).await;
    let mut clients = Vec::new();
    for _ in 0..4 {
        clients.push(connect_client(&servers).await);
    }
    force_partitioning(&clients, 3).await;
    let catalog = clients[0].0.snapshots.get_cached_catalog();
    assert!(catalog.is_loaded() && catalog.is_partitioned());
    for view in &catalog.runs {
        let mut holders = Vec::new();
        for client in &clients[1..] {
            let served = client.0.snapshots.load_served_runs(&[view.run.segment.id]).await.unwrap();
            holders.extend(served[0].as_ref().map(|_| client.0.cluster.context.fingerprint));
        }
        assert_eq!(view.get_resident_index().is_some(), view.is_local());
        if view.run.shard.prefix == 0 {
            assert!(view.is_local() && holders.len() == 3);
            continue;
        }
        assert_eq!(holders.len() + usize::from(view.is_local()), 2);
        let owners = clients[0].0.snapshots.list_owners(&view.run);
        assert_eq!(BTreeSet::from_iter(owners), BTreeSet::from_iter(holders));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_few_searches_are_retried_while_no_gateway_serves_a_run() {
    let (servers, writer) = start_cluster(1).await;
    import_documents(&writer, create_corpus(100)).await;
    merge_runs(&writer, 2).await;
    let files = Gateways::new();
    let client = files.start_peer(create_config(&servers), "gateway").await;
    force_partitioning(std::slice::from_ref(&client), 2).await;
    assert!(client.can_search() && !client.is_waiting_for_owners());

    let snapshots = &client.0.snapshots;
    snapshots.set_local_shards(LocalShards::new(4, |_| false));
    wait_until(async || snapshots.routing.waits.admit_search().unwrap().is_some()).await;
    assert!(!client.can_search() && client.is_waiting_for_owners());
    // These stand for the searches that are being retried.
    let _permits = [(); MAX_SEARCHES_IN_OUTAGE].map(|()| snapshots.routing.waits.admit_search());
    let mut results = client.search_many([create_search("all")]).unwrap();
    let results = [client.search(create_search("all")).await, results.next().await.unwrap()];
    for error in results.map(|result| result.err().unwrap().to_string()) {
        assert!(error.contains("no gateway has served a part of the index"), "{error}");
    }

    force_partitioning(std::slice::from_ref(&client), 2).await;
    wait_until(async || client.can_search() && !client.is_waiting_for_owners()).await;
    assert_eq!(search_ids(&client, "all").await.len(), 100);
}

#[tokio::test]
async fn fit_of_the_indexes_is_not_misjudged_while_they_load() {
    let (servers, writer) = start_cluster(1).await;
    import_documents(&writer, create_corpus(4000)).await;
    merge_runs(&writer, 3).await;
    import_documents(&writer, vec![create_document("tiny", "label")]).await;
    let client = create_passive_client(&servers);
    client.0.cluster.run_barrier().await.unwrap();
    let catalog = client.0.snapshots.load_catalog().await.unwrap();
    let mut runs = catalog.runs.clone();
    runs.sort_by_key(|view| view.descriptor.pair_count);
    assert_eq!((runs.len(), catalog.estimate_index_size()), (9, None));
    let mut sizes = Vec::new();
    for view in runs {
        catalog.create_subset(vec![view]).load_runs(&client.0.cluster).await.unwrap();
        sizes.push(catalog.estimate_index_size().unwrap());
    }
    let actual_bytes = sizes[8].min_bytes;
    assert_eq!(sizes[8].max_bytes, actual_bytes);
    let (high_limit, low_limit) = (actual_bytes * 11 / 10, actual_bytes * 3 / 4);
    // The linear extrapolation from the tiny segment exceeds the limit.
    assert_eq!(sizes[0].decide_fit(high_limit), None, "{sizes:?}");
    for size in &sizes {
        assert_ne!(size.decide_fit(high_limit), Some(false), "{sizes:?}");
        assert_ne!(size.decide_fit(low_limit), Some(true), "{sizes:?}");
    }
    // One leaf suffices to notice that the indexes do not fit.
    assert_eq!(sizes[1].decide_fit(low_limit), Some(false), "{sizes:?}");
}
