//! Tests of the client against in-process servers with real sockets and disks.

mod bulk_transfers;
mod cluster_versions;
mod collection;
mod commits;
mod conditional;
mod container_histories;
mod containers;
mod content_migration;
mod contents;
mod date_page_model;
mod date_pages;
mod deletes_during_imports;
mod early_stopping;
mod error_causes;
mod facets;
mod false_files;
mod fingerprints;
mod full_tails;
mod gateways;
mod grown_clusters;
mod heavy_documents;
mod import_recovery;
mod imported_containers;
mod imported_words;
mod imports;
mod jobs;
mod kept_holds;
mod key_rotation;
mod label_meanings;
mod lost_replies;
mod lying_log;
mod lying_replicas;
mod memory_runs;
mod model;
mod optimistic;
mod overflow_tables;
mod overlapping_imports;
mod oversized_records;
mod packs;
mod partitions;
mod paused_import;
mod peers;
mod pending_changes;
mod preconditions;
mod purge_delays;
mod purges;
mod queries;
mod query_properties;
mod races;
mod ranking;
mod rebalancing;
mod rebuilds;
mod reindexing;
mod residents;
mod restores;
mod resumed_imports;
mod retries;
mod rollback_evidence;
mod rows;
mod run_formats;
mod safe_losses;
mod scan_limits;
mod scatter;
mod searches;
mod slow_rounds;
mod slow_seals;
mod snapshot_lock;
mod spellings;
mod stored_holds;
mod stored_updates;
mod transitions;
mod walls;
mod witnesses;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use sealdex_testkit::InProcessCluster;

use crate::indexer::MergePlan;
use crate::*;

fn create_config(servers: &InProcessCluster) -> ClientConfig {
    ClientConfig {
        cluster_id: servers.cluster_id(),
        seeds: servers.seeds(),
        tls: servers.gateway_identity(),
        memory_budget_bytes: None,
        master_key: MasterKey::from_bytes([1; 32]),
        indexer: IndexerConfig {
            enabled: false,
            min_segment_pairs: 0,
            resident_keyword_count: 0,
            ..IndexerConfig::default()
        },
    }
}

/// Connects a client that seals and merges only when the test tells it to.
async fn connect_client(servers: &InProcessCluster) -> Client {
    Client::connect(create_config(servers)).await.unwrap()
}

/// Returns a client that does not follow the log, and so syncs only when it reads.
fn create_passive_client(servers: &InProcessCluster) -> Client {
    start_passive_client(create_config(servers))
}

fn start_passive_client(config: ClientConfig) -> Client {
    let (cluster, shutdown) = cluster::Cluster::start(&config, Default::default()).unwrap();
    let snapshots = snapshot::Snapshots::new(cluster, None);
    Client::assemble(snapshots.into(), config.indexer, shutdown).unwrap()
}

pub(crate) async fn start_cluster(server_count: usize) -> (InProcessCluster, Client) {
    let servers = InProcessCluster::start(server_count).await;
    let client = connect_client(&servers).await;
    (servers, client)
}

fn split_words(text: &str) -> Vec<String> {
    text.split_whitespace().map(str::to_owned).collect()
}

fn create_document(id: &str, keywords: &str) -> Document {
    Document { id: id.into(), keywords: split_words(keywords), body: Body::Empty }
}

/// Returns documents `d0`, `d1`, ... with the keywords `all`, `half0` or `half1`, and so on.
fn create_corpus(count: usize) -> Vec<Document> {
    let create =
        |n| create_document(&format!("d{n}"), &format!("all half{} third{}", n % 2, n % 3));
    (0..count).map(create).collect()
}

fn create_search(keywords: &str) -> SearchRequest {
    SearchRequest { keywords: split_words(keywords), ..SearchRequest::default() }
}

async fn import_documents(client: &Client, documents: Vec<Document>) {
    finish_import(client.begin_import().await.unwrap(), documents).await;
}

async fn finish_import(mut importer: Importer, documents: Vec<Document>) {
    let mut encoded = EncodedDocuments::default();
    documents.into_iter().for_each(|document| encoded.push(document).unwrap());
    importer.add_documents(encoded).await.unwrap();
    importer.finish().await.unwrap();
}

/// Merges all runs into those at `depth`, and waits until searches use them.
async fn merge_runs(client: &Client, depth: u8) {
    client.0.indexer.merge_runs(&plan_full_merge(client, depth).await).await.unwrap();
    let version = client.0.indexer.load_latest_catalog().await.unwrap().source.version;
    wait_until(async || {
        search_ids(client, "absent").await;
        client.0.snapshots.get_cached_catalog().source.version == version
    })
    .await;
}

/// Follows the cursors, and checks the counts, the page sizes and that no ID repeats.
async fn collect_matches(client: &Client, mut request: SearchRequest) -> BTreeSet<String> {
    let (mut ids, mut counts) = (BTreeSet::new(), BTreeSet::new());
    loop {
        let mut results = client.search(request.clone()).await.unwrap();
        let page = results.collect_ids().await.unwrap();
        counts.insert(results.count());
        request.cursor = results.cursor().map(str::to_owned);
        let is_full = !page.is_empty() && Some(page.len()) == request.limit;
        assert!(request.cursor.is_none() || is_full, "a page of {} IDs has a cursor", page.len());
        for id in page {
            assert_eq!(ids.replace(id), None, "an ID repeats");
        }
        if request.cursor.is_none() {
            assert_eq!(counts, [ids.len() as u64].into());
            return ids;
        }
    }
}

async fn search_ids(client: &Client, keywords: &str) -> Vec<String> {
    Vec::from_iter(collect_matches(client, create_search(keywords)).await)
}

async fn read_bytes(client: &Client, document: &StoredDocument) -> Vec<u8> {
    client.read_content(document).try_collect::<Vec<_>>().await.unwrap().concat()
}

/// Plans a merge of every run into runs at `depth`.
async fn plan_full_merge(client: &Client, depth: u8) -> MergePlan {
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    let inputs = catalog.runs.iter().map(|run| run.run.id).collect();
    MergePlan { inputs, depth, weight: 0, is_purge: false, is_paced: false }
}

/// Waits until no server is being added or removed.
async fn wait_for_membership(client: &Client) {
    wait_until(async || {
        let status = client.get_status().await;
        status.is_ok_and(|status| status.leader.is_some() && !status.membership_change_pending)
    })
    .await;
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll).await.expect("the condition never held");
}
