//! Reads of every kind keep their snapshot beside seals, merges, rotations and purges.

use std::collections::BTreeMap;
use std::path::PathBuf;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_protocol::message::Request;
use sealdex_protocol::read_lease::{LeasedCatalog, READ_LEASE_TIMEOUT, ReadLease};
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_transport::Lane;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::*;

const DOCUMENT_COUNT: usize = 24;
const GROUP_COUNT: usize = 3;
const STEP_COUNT: usize = 24;
const MAX_READ_STEPS: usize = 5;
/// A purge that ignored the readers would end within this time.
const MAINTENANCE_TIMEOUT: Duration = Duration::from_millis(700);

/// The text of each document.
type Model = BTreeMap<String, String>;

#[derive(Clone, Copy, Debug)]
enum ReadKind {
    PinnedSearch,
    Hits,
    Report,
    Content,
    Scan,
}

const READ_KINDS: [ReadKind; 5] =
    [ReadKind::PinnedSearch, ReadKind::Hits, ReadKind::Report, ReadKind::Content, ReadKind::Scan];

/// Returns document `number` with a text that is too long for its record.
fn create_text(number: usize, random: &mut StdRng) -> (Document, String) {
    let words = Vec::from_iter((0..60).map(|_| format!("w{:x}", random.random::<u32>())));
    let text = format!("group{} {}", random.random_range(0..GROUP_COUNT), words.join(" "));
    let body = Body::Text(text.clone());
    (Document { body, ..create_document(&format!("d{number}"), "all") }, text)
}

fn select_group(model: &Model, group: usize) -> Model {
    let mut selected = model.clone();
    selected.retain(|_, text| text.starts_with(&format!("group{group} ")));
    selected
}

async fn read_text(client: &Client, document: StoredDocument) -> (String, String) {
    let text = String::from_utf8(read_bytes(client, &document).await).unwrap();
    (document.id, text)
}

/// Takes the snapshot of a read. The result completes the read, and compares it with `model`.
async fn begin_read(
    client: Client,
    kind: ReadKind,
    model: Model,
    group: usize,
) -> BoxFuture<'static, ()> {
    let create_request = |group| create_search(&format!("group{group}"));
    let (mut request, expected) = (create_request(group), select_group(&model, group));
    match kind {
        ReadKind::PinnedSearch => {
            client.pin_snapshot(&mut request).await.unwrap();
            async move {
                let ids = collect_matches(&client, request).await;
                assert_eq!(ids, expected.into_keys().collect());
            }
            .boxed()
        }
        ReadKind::Hits => {
            (request.keeps_hits, request.limit) = (true, Some(DOCUMENT_COUNT));
            let hits = client.search(request).await.unwrap().take_hits();
            async move {
                let mut actual = Model::new();
                for hit in &hits {
                    let document = client.read_version(hit).await.unwrap();
                    actual.extend([read_text(&client, document).await]);
                }
                assert_eq!(actual, expected);
            }
            .boxed()
        }
        ReadKind::Report => {
            let requests = (0..GROUP_COUNT).map(create_request).collect();
            let (_, sets) = client.search_one_snapshot(requests).await.unwrap();
            async move {
                let counts: Vec<_> = sets.map(|set| set.unwrap().count_matches()).collect().await;
                let expected = (0..GROUP_COUNT).map(|group| select_group(&model, group).len());
                assert_eq!(counts, Vec::from_iter(expected));
            }
            .boxed()
        }
        ReadKind::Content => {
            let mut streams = Vec::new();
            for (id, text) in expected {
                let document = client.get_document(&id).await.unwrap().unwrap();
                streams.push((client.read_content(&document), text));
            }
            async move {
                for (stream, text) in streams {
                    let frames: Vec<_> = stream.try_collect().await.unwrap();
                    assert_eq!(frames.concat(), text.as_bytes());
                }
            }
            .boxed()
        }
        ReadKind::Scan => {
            let (_, _, mut documents) = client.open_scan().await.unwrap();
            async move {
                let mut actual = Model::new();
                while let Some(document) = documents.try_next().await.unwrap() {
                    actual.extend([read_text(&client, document).await]);
                }
                assert_eq!(actual, model);
            }
            .boxed()
        }
    }
}

async fn finish_rotation(client: Client) {
    let mut outdated = None;
    while client.get_key_status().is_rotating {
        // The indexer's loop also repeats a step that another task has interrupted.
        _ = client.0.indexer.advance_rotation(&mut outdated).await;
        sleep(cluster::POLL_INTERVAL).await;
    }
}

/// Returns the paths of the segments on the first server.
fn list_segment_files(servers: &InProcessCluster, client: &Client) -> Vec<PathBuf> {
    let catalog = client.0.cluster.read_state(|state| state.catalog.clone());
    let files = servers.data_directory(0).join("files").read_dir().unwrap();
    let mut paths = Vec::from_iter(files.map(|entry| entry.unwrap().path()));
    paths.retain(|path| {
        let mut runs = catalog.iter_segment_runs();
        runs.any(|run| path.to_string_lossy().contains(&run.segment.id.to_string()))
    });
    assert!(!paths.is_empty());
    paths
}

async fn run_model(seed: u64) {
    let (servers, random) = (InProcessCluster::start(3).await, &mut StdRng::seed_from_u64(seed));
    let mut config = create_config(&servers);
    config.master_key = config.master_key.with_next(MasterKey::from_bytes([2; 32]));
    let writer = Client::connect(config.clone()).await.unwrap();
    let clients = [writer.clone(), Client::connect(config).await.unwrap()];
    let (mut model, mut documents) = (Model::new(), Vec::new());
    for (document, text) in (0..DOCUMENT_COUNT).map(|number| create_text(number, random)) {
        model.insert(document.id.clone(), text);
        documents.push(document);
    }
    import_documents(&writer, documents).await;
    let first_segments = list_segment_files(&servers, &writer);
    let rotation_step = random.random_range(0..STEP_COUNT);
    let (mut reads, mut purge) = (Vec::new(), None::<JoinHandle<()>>);
    let mut has_rotated = false;
    for step in 0..STEP_COUNT + MAX_READ_STEPS {
        for (_, read) in Vec::from_iter(reads.extract_if(.., |(end_step, _)| *end_step == step)) {
            read.await;
        }
        if step >= STEP_COUNT {
            continue;
        }
        let (client, group) =
            (&clients[random.random_range(0..2)], random.random_range(0..GROUP_COUNT));
        let kind = READ_KINDS[random.random_range(0..READ_KINDS.len())];
        let end_step = step + random.random_range(1..=MAX_READ_STEPS);
        println!("seed {seed}, step {step}: {kind:?} until step {end_step}");
        reads.push((end_step, begin_read(client.clone(), kind, model.clone(), group).await));
        for _ in 0..4 {
            let (document, text) = create_text(random.random_range(0..DOCUMENT_COUNT), random);
            if random.random_bool(0.25) {
                model.remove(&document.id);
                writer.delete_document(&document.id).await.unwrap();
            } else {
                model.insert(document.id.clone(), text);
                writer.put_document(document).await.unwrap();
            }
        }
        let (merges, depth) = (random.random_bool(0.5), random.random_range(0..2));
        writer.seal().await.unwrap();
        if let Some(finished) = purge.take_if(|purge| purge.is_finished()) {
            finished.await.unwrap();
        }
        if purge.is_some() {
            if merges {
                // This does nothing if the purge has claimed an input.
                let plan = plan_full_merge(&writer, depth).await;
                writer.0.indexer.merge_runs(&plan).await.unwrap();
            }
            continue;
        }
        let rotates = step >= rotation_step && !std::mem::replace(&mut has_rotated, true);
        let client = writer.clone();
        let mut task = match rotates {
            true => {
                client.start_key_rotation().await.unwrap();
                tokio::spawn(finish_rotation(client))
            }
            false => tokio::spawn(async move { client.compact().await.unwrap() }),
        };
        match timeout(MAINTENANCE_TIMEOUT, &mut task).await {
            Ok(result) => result.unwrap(),
            Err(_) => purge = Some(task),
        }
    }
    assert!(reads.is_empty());
    let finish_purges = async {
        if let Some(task) = purge {
            task.await.unwrap();
        }
        if !has_rotated {
            writer.start_key_rotation().await.unwrap();
            finish_rotation(writer.clone()).await;
        }
        writer.compact().await.unwrap();
    };
    timeout(Duration::from_secs(120), finish_purges)
        .await
        .expect("a finished read delays the purge");
    assert!(!first_segments.iter().any(|path| path.exists()));
    begin_read(writer.clone(), ReadKind::Scan, model, 0).await.await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_of_random_duration_equal_the_model_at_their_start() {
    futures::future::join_all((0..2).map(run_model)).await;
}

/// Returns a cluster with one run, whose search for `rare` needs the servers.
async fn start_with_run(purge_deadline_seconds: u64) -> (InProcessCluster, Client) {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.purge_deadline_seconds = purge_deadline_seconds;
    let writer = Client::connect(config).await.unwrap();
    import_documents(&writer, [create_corpus(960), vec![create_document("x", "rare")]].concat())
        .await;
    (servers, writer)
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_reader_keeps_a_replaced_run_and_a_dead_client_does_not() {
    let (servers, writer) = start_with_run(24 * 3600).await;
    let (cluster, address) = (&writer.0.cluster, &servers.seeds()[0]);
    let latest = LeasedCatalog { version: 1, index: cluster.get_index() };
    let lease = Some(ReadLease { replaced: Vec::new(), latest });
    let renewal = Request::Storage(StorageRequest::SetReadLease { holder: 1, lease });
    let call = cluster.context.connections.call(address, Lane::Bulk, &renewal, READ_LEASE_TIMEOUT);
    call.await.unwrap();
    let (reader, mut request) = (connect_client(&servers).await, create_search("rare"));
    reader.pin_snapshot(&mut request).await.unwrap();
    // The writer is also the owner of the run's index.
    let owner = &writer.0.snapshots;
    owner.set_local_shards(snapshot::LocalShards::new(1, |_| true));
    let catalog = owner.load_catalog().await.unwrap();
    // Only a loaded index is served, and the background load may come after the first merge.
    catalog.load_runs(cluster).await.unwrap();
    let segment = catalog.runs[0].run.segment.id;
    drop(catalog);
    let pinned_segments = list_segment_files(&servers, &writer);
    // The first merge began under the pinned catalog, so the lease may also cover its output.
    merge_runs(&writer, 0).await;
    merge_runs(&writer, 0).await;
    let unpinned_segments = list_segment_files(&servers, &writer);
    merge_runs(&writer, 0).await;

    // The dead client's lease covers all runs, until it expires.
    wait_until(async || {
        cluster.servers.collect_garbage(address, false).await.unwrap();
        !unpinned_segments.iter().any(|path| path.exists())
    })
    .await;
    wait_until(async || !cluster.servers.is_catalog_pinned(2..4)).await;
    assert!(cluster.servers.is_catalog_pinned(1..2));
    (request.keeps_hits, request.limit) = (true, Some(1));
    let hits = reader.search(request).await.unwrap().take_hits();
    assert_eq!(reader.read_version(&hits[0]).await.unwrap().id, "x");
    assert!(owner.list_served_segments().contains(&segment));
    drop(hits);
    wait_until(async || !owner.list_served_segments().contains(&segment)).await;
    writer.0.indexer.purge_servers().await.unwrap();
    assert!(!pinned_segments.iter().any(|path| path.exists()));
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_cannot_delay_a_purge_beyond_its_deadline() {
    let (servers, writer) = start_with_run(16).await;
    let (reader, mut request) = (connect_client(&servers).await, create_search("rare"));
    reader.pin_snapshot(&mut request).await.unwrap();
    sleep(2 * cluster::POLL_INTERVAL).await;
    let segments = list_segment_files(&servers, &writer);
    writer.delete_document("x").await.unwrap();
    timeout(Duration::from_secs(120), writer.compact()).await.unwrap().unwrap();
    assert!(!segments.iter().any(|path| path.exists()));
    assert_eq!(search_ids(&reader, "rare").await, [""; 0]);
    drop(request);
}
