//! Walls, holds and containers on a gateway that lacks the indexes of most runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use sealdex_protocol::message::Request;
use sealdex_text::query::Query;

use super::*;
use crate::tests::preconditions::{list_reads, select_numbers};

/// Document `dN` has `client:N%6`. Also returns the certificate of the second gateway.
async fn start_gateways() -> (InProcessCluster, Gateways, Vec<Client>, TlsIdentity) {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.resident_keyword_count = 1;
    let writer = Client::connect(config).await.unwrap();
    let create = |number| {
        create_document(&format!("d{number}"), &format!("all own{number} client:{}", number % 6))
    };
    import_documents(&writer, (0..600).map(create).collect()).await;
    merge_runs(&writer, 3).await;
    let (files, mut gateways) = (Gateways::new(), Vec::new());
    let configs = [(); 3].map(|()| create_config(&servers));
    for (number, config) in configs.iter().enumerate() {
        gateways.push(files.start_peer(config.clone(), &format!("gateway{number}")).await);
    }
    gateways[0].synchronize().await.unwrap();
    force_partitioning(&gateways, 3).await;
    (servers, files, gateways, configs[1].tls.clone())
}

fn create_wall(label: &str) -> Restriction {
    Restriction::new(&[], &split_words(label)).unwrap()
}

async fn list_allowed(client: &Client, restriction: &Restriction) -> Vec<usize> {
    let ids = (0..60).map(|number| format!("d{number}")).collect();
    let allowed = client.find_allowed_ids(ids, restriction).await.unwrap();
    select_numbers(|number| allowed.contains(&format!("d{number}")))
}

#[tokio::test(flavor = "multi_thread")]
async fn owners_spare_the_reads_of_records_and_without_them_rules_still_bind() {
    let (_servers, _files, mut gateways, _) = start_gateways().await;
    let client = &gateways.remove(0);
    client.require_guards().await.unwrap();
    let labels = WallLabels::default();
    let denied = KeywordSet::parse_denied(split_words("client:2 client:3"), Default::default());
    labels.replace_wall(None, Some(&denied));
    let (wall, mut protecting) = (create_wall("client:1"), Restriction::default());
    protecting.protect_labels(&labels);
    for _ in 0..2 {
        assert_eq!(list_reads(client, &Restriction::default(), None).await, [0_usize; 0]);
        assert_eq!(list_reads(client, &wall, None).await, select_numbers(|n| n % 6 == 1));
        assert_eq!(
            list_reads(client, &protecting, Some("client:2")).await,
            select_numbers(|n| n % 6 == 3)
        );
        assert_eq!(list_allowed(client, &wall).await, select_numbers(|n| n % 6 != 1));
        for number in [0, 2, 3, 4, 5, 6, 7, 8] {
            let is_sampled = client
                .has_sampled_match(&Query::from_keyword(&format!("own{number}")), &wall)
                .await;
            assert_eq!(is_sampled, number % 6 != 1, "{number}");
        }
        assert_eq!(client.get_status().await.unwrap().document_count, Some(600));
        gateways.pop();
    }
    let reads = list_reads(client, &wall, None).await;
    assert!((0..60).all(|number| number % 6 != 1 || reads.contains(&number)) && reads.len() > 10);
    assert_eq!(
        list_allowed(client, &create_wall("client:4")).await,
        select_numbers(|n| n % 6 != 4)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_wall_and_a_new_hold_bind_on_an_owner_that_is_cut_off_from_the_log() {
    let (servers, _files, mut gateways, identity) = start_gateways().await;
    gateways.pop();
    let (client, owner) = (&gateways[0], &gateways[1]);
    servers.set_refused_gateway(Some(&identity));
    // The owner's own snapshot gets runs that it cannot load.
    owner.0.snapshots.set_local_shards(LocalShards::new(1, |_| true));
    assert!(!owner.0.snapshots.lock_snapshot().await.unwrap().catalog.is_loaded());
    client.put_document(create_document("d0", "all client:1")).await.unwrap();

    let wall = create_wall("client:1");
    let search = SearchRequest { restriction: wall.clone(), ..create_search("all") };
    let expected = (1..600).filter(|number| number % 6 != 1).map(|number| format!("d{number}"));
    assert_eq!(collect_matches(client, search).await, expected.collect());
    assert_eq!(list_allowed(client, &wall).await, select_numbers(|&n| n % 6 != 1 && n != 0));
    let reads = list_reads(client, &wall, None).await;
    assert_eq!(reads, select_numbers(|&n| n % 6 == 1 || n == 0));

    let hold = Hold::from(["hold", "client:2", "", ""].map(String::from));
    client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();
    for number in select_numbers(|n| n % 6 == 2) {
        let result = client.delete_document(&format!("d{number}")).await;
        assert!(matches!(result, Err(Error::OnHold { .. })), "{result:?}");
    }
    client.delete_document("d3").await.unwrap();
    assert!(owner.0.cluster.get_index() < client.0.cluster.get_index());
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_on_a_label_causes_no_scan_for_documents_that_it_does_not_cover() {
    let (servers, _files, gateways, _) = start_gateways().await;
    let client = &gateways[0];
    let hold = Hold::from(["hold", "client:2", "", ""].map(String::from));
    client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();
    let scan_count = Arc::new(AtomicUsize::new(0));
    let shared_count = scan_count.clone();
    let interceptor: sealdex_testkit::Interceptor = Arc::new(move |request| {
        if let Request::Evaluate(requests) = request {
            shared_count.fetch_add(requests.len(), Ordering::Relaxed);
        }
        Box::new(|_| {})
    });
    servers.set_interceptor(0, Some(interceptor));
    for number in select_numbers(|n| n % 6 != 2) {
        client.delete_document(&format!("d{number}")).await.unwrap();
    }
    assert_eq!(scan_count.load(Ordering::Relaxed), 0);
    for number in select_numbers(|n| n % 6 == 2) {
        let result = client.delete_document(&format!("d{number}")).await;
        assert!(matches!(result, Err(Error::OnHold { .. })), "{result:?}");
    }
}
