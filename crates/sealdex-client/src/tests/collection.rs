//! Collection drops dead addresses, and no address that anyone can still read or commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use itertools::Itertools;
use sealdex_protocol::command::{Command, Rejection, Task};
use sealdex_protocol::message::Request;
use sealdex_protocol::pack::{Address, Collection, ContentUploads, PackReplacement};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_protocol::{SessionId, codec};
use sealdex_testkit::Interceptor;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::contents::create_file;
use super::packs::*;
use super::*;
use crate::packs::{CollectionScope, PackSizeCache};
use crate::record::ContentLocation;
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, Records, UpdateRequest};

const FILE_BYTES: usize = 1000;
/// With its padding.
const STORED_BYTES: u64 = 1280;
/// [`Client::upload_content`] streams a content of this size under a session of its own.
const STREAMED_BYTES: usize = 5 << 20;

async fn import_files(client: &Client, ids: &str) {
    let files = ids.split(' ').map(|id| create_unique_file(id, FILE_BYTES));
    import_documents(client, files.collect()).await;
}

async fn delete_documents(client: &Client, ids: &str) {
    let deletes = ids.split(' ').map(|id| Operation::Delete(id.into()));
    client.apply_batch(deletes.collect(), None).await.unwrap();
    client.seal().await.unwrap();
}

async fn stream_content(client: &Client, id: &str) -> Content {
    let chunks = futures::stream::iter([Ok(create_content(id, STREAMED_BYTES))]);
    client.upload_content(chunks).await.unwrap()
}

/// Collects all that no scan or other task keeps, and deletes the replaced packs from the servers.
async fn collect_now(client: &Client) {
    let indexer = &client.0.indexer;
    indexer.collect_contents(CollectionScope::All, Some(Instant::now())).await.unwrap();
    indexer.purge_servers().await.unwrap();
}

/// Its `stored_bytes` omit the padding of rewritten packs.
async fn get_content_status(client: &Client) -> ContentStatus {
    let status = client.get_status().await.unwrap().contents;
    let packs = get_packs(client).await;
    let sizes = PackSizeCache::default().load_sizes(&client.0.cluster, &packs).await;
    let sizes =
        packs.iter_packs().map(|pack| sizes.get(&pack.object).unwrap_or(&pack.content_bytes));
    ContentStatus { stored_bytes: sizes.sum(), ..status }
}

/// Checks that each of `documents` has the content that its file name determines. Returns their IDs.
async fn check_contents(client: &Client, documents: Vec<StoredDocument>) -> String {
    let mut ids = BTreeSet::new();
    for document in documents {
        let BodyKind::File { name, .. } = &document.kind else { panic!("{document:?} is no file") };
        let expected = create_content(name, document.content_length as usize);
        assert!(read_bytes(client, &document).await == expected, "{document:?}");
        ids.insert(document.id);
    }
    Vec::from_iter(ids).join(" ")
}

pub(super) async fn check_all_contents(client: &Client) -> String {
    check_contents(client, client.scan_documents().try_collect().await.unwrap()).await
}

/// Runs `work` until the servers have applied `write_count` of its commands and fragments, and then
/// ends its client without any cleanup. Returns whether `work` has finished before.
pub(super) async fn run_until_crash(
    servers: &InProcessCluster,
    (client, survivor): (Client, &Client),
    write_count: usize,
    work: impl AsyncFnOnce(&Client),
) -> bool {
    let (remaining_count, crash) = (AtomicUsize::new(write_count), Arc::new(Notify::new()));
    let notify = crash.clone();
    let interceptor: Interceptor = Arc::new(move |request| {
        let is_write = match request {
            Request::Propose(proposal) => !matches!(*proposal.command, Command::RenewSession(_)),
            Request::Storage(request) => matches!(request, StorageRequest::WriteFragment { .. }),
            _ => false,
        };
        let is_last = is_write && remaining_count.fetch_sub(1, Relaxed) == 1;
        let notify = notify.clone();
        Box::new(move |_| {
            if is_last {
                notify.notify_one();
            }
        })
    });
    let indexes = 0..servers.seeds().len();
    indexes.clone().for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    let start_index = client.0.cluster.get_index();
    let is_finished = tokio::select! {
        () = work(&client) => true,
        () = crash.notified() => false,
    };
    drop(client);
    indexes.for_each(|index| servers.set_interceptor(index, None));
    // The leader would do this after the sessions' timeout.
    let cluster = &survivor.0.cluster;
    cluster.run_barrier().await.unwrap();
    let sessions = cluster.read_state(|state| Vec::from_iter(state.sessions.keys().copied()));
    for session in sessions.into_iter().filter(|session| session.0 > start_index) {
        _ = cluster.propose_command(Command::CloseSession(session)).await.unwrap();
    }
    is_finished
}

/// Returns the key of the packed content of each of `ids`.
pub(super) async fn get_content_keys(client: &Client, ids: &str) -> BTreeMap<String, Vec<u8>> {
    let mut keys = BTreeMap::new();
    for id in ids.split(' ') {
        let document = client.get_document(id).await.unwrap().unwrap();
        let ContentLocation::Packed(content) = document.record.get_content() else {
            panic!("{id} is not packed")
        };
        keys.insert(id.to_owned(), codec::encode(&content.key));
    }
    keys
}

/// Returns the objects of which the server's file at `path` has a fragment.
fn list_stored_objects(path: &std::path::Path) -> BTreeSet<sealdex_protocol::ObjectId> {
    let name = path.file_name().unwrap().to_str().unwrap();
    match name.rsplit('.').next().unwrap() {
        "fragment" => [name.split('-').next().unwrap().parse().unwrap()].into(),
        "pages" => {
            let bytes = std::fs::read(path).unwrap_or_default();
            let pages = bytes.chunks(4096).filter(|page| page.iter().any(|&byte| byte != 0));
            pages.map(|page| sealdex_protocol::ObjectId(page[6..22].try_into().unwrap())).collect()
        }
        _ => BTreeSet::new(),
    }
}

/// Returns the IDs of those `keys` that the files of the server at index 0 hold. `None` if it has a
/// file or a log entry that this does not decrypt.
pub(super) async fn find_stored_keys(
    (servers, client): (&InProcessCluster, &Client),
    keys: &BTreeMap<String, Vec<u8>>,
) -> Option<String> {
    let cluster = &client.0.cluster;
    cluster.run_barrier().await.unwrap();
    cluster.read_state(|state| state.tail.is_empty()).then_some(())?;
    let mut plaintexts = Vec::new();
    for file in servers.data_directory(0).join("files").read_dir().unwrap() {
        for object in list_stored_objects(&file.unwrap().path()) {
            plaintexts.push(cluster.servers.read_whole_object(object).await.ok()?);
        }
    }
    let is_stored = |key: &[u8]| {
        plaintexts.iter().any(|bytes| bytes.windows(key.len()).any(|window| window == key))
    };
    let ids = keys.iter().filter(|(_, key)| is_stored(key)).map(|(id, _)| id.as_str());
    Some(Vec::from_iter(ids).join(" "))
}

#[tokio::test(flavor = "multi_thread")]
async fn only_sparse_packs_are_rewritten_until_a_compaction() {
    let (_servers, client) = start_cluster(1).await;
    for ids in ["a1 a2 a3 a4", "b1 b2 b3 b4", "c1 c2"] {
        import_files(&client, ids).await;
    }
    let dense_pack = get_pack_object(&client, "a1").await;
    // A record that both a run and the tail have must not hide a dead one of its size.
    delete_documents(&client, "a2 b2 b3 b4 c1 c2").await;
    add_label(&client, "a1", "reviewed").await;
    client.0.indexer.collect_contents(CollectionScope::Sparse, None).await.unwrap();
    assert_eq!(get_pack_object(&client, "a1").await, dense_pack);
    let status = get_content_status(&client).await;
    assert_eq!((status.pack_count, status.stored_bytes), (2, 5 * STORED_BYTES));
    // The copy of one of the ten files has 256 more bytes, for its directory and padding.
    assert_eq!((status.dead_bytes, status.write_amplification), (STORED_BYTES, 1.12));

    client.compact().await.unwrap();
    let status = get_content_status(&client).await;
    assert_eq!((status.stored_bytes, status.dead_bytes), (4 * STORED_BYTES, 0));
    assert_eq!(check_all_contents(&client).await, "a1 a3 a4 b1");
}

#[tokio::test(flavor = "multi_thread")]
async fn mark_that_exceeds_its_memory_collects_in_several_windows() {
    let (_servers, client) = start_cluster(1).await;
    let groups = Vec::from_iter(('a'..='l').map(|name| [1, 2, 3].map(|n| format!("{name}{n}"))));
    for ids in &groups {
        import_files(&client, &ids.join(" ")).await;
    }
    merge_runs(&client, 2).await;
    delete_documents(&client, &groups.iter().map(|ids| &ids[1]).join(" ")).await;
    let indexer = &client.0.indexer;
    let first_window = indexer.mark_contents(Address::MIN, 8).await.unwrap().live;
    assert!(first_window.window_end < Address::MAX);
    indexer.collect_in_windows(CollectionScope::All, None, 8).await.unwrap();
    assert_eq!(get_content_status(&client).await.stored_bytes, 24 * STORED_BYTES);
    let expected = groups.iter().flat_map(|ids| [&ids[0], &ids[2]]).join(" ");
    assert_eq!(check_all_contents(&client).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn periodic_purge_destroys_the_key_of_a_deleted_content_and_copies_no_content() {
    let (servers, client) = start_cluster(1).await;
    import_files(&client, "a b c d").await;
    let keys = get_content_keys(&client, "a b c d").await;
    add_label(&client, "b", "reviewed").await;
    client.delete_document("b").await.unwrap();
    let mut config = create_config(&servers);
    config.indexer = IndexerConfig { enabled: true, purge_deadline_seconds: 4, ..config.indexer };
    let _scheduler = Client::connect(config).await.unwrap();
    wait_until(async || {
        find_stored_keys((&servers, &client), &keys).await.is_some_and(|ids| ids == "a c d")
    })
    .await;
    wait_until(async || get_content_status(&client).await.dead_bytes == STORED_BYTES).await;
    assert_eq!(get_packs(&client).await.copied_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_collector_keeps_all_that_is_written_or_scanned_after_its_mark() {
    let (servers, client) = start_cluster(3).await;
    let collector = connect_client(&servers).await;
    import_files(&client, "dead1 relabeled deleted").await;
    import_files(&client, "dead2 kept").await;
    // The pack of this content is in the state, and no record has it during the mark.
    let delayed = stream_content(&client, "delayed").await;
    client.put_document(create_file("delayed", delayed.clone())).await.unwrap();
    delete_documents(&client, "dead1 dead2 delayed").await;
    client.put_document(create_unique_file("unsealed", STREAMED_BYTES)).await.unwrap();
    let mut importer = client.begin_import().await.unwrap();
    let mut staged = EncodedDocuments::default();
    staged.push(create_file("staged", stream_content(&client, "staged").await)).unwrap();
    importer.add_documents(staged).await.unwrap();
    client.put_document(create_unique_file("last", STREAMED_BYTES)).await.unwrap();

    let indexer = &collector.0.indexer;
    let mark = Arc::new(indexer.mark_contents(Address::MIN, 1000).await.unwrap());
    add_label(&client, "relabeled", "reviewed").await;
    let (.., backup) = client.open_scan().await.unwrap();
    delete_documents(&client, "deleted").await;
    client.put_document(create_file("delayed", delayed)).await.unwrap();
    importer.finish().await.unwrap();
    import_files(&client, "later").await;
    merge_runs(&client, 1).await;
    // This replaces the packs of the collector's plan.
    client.0.indexer.pack_small_uploads().await.unwrap();
    let packs = get_packs(&client).await;
    let all = packs.iter_packs().next().unwrap().interval.start
        ..packs.iter_packs().last().unwrap().interval.end;
    let rewrite = || crate::packs::rewrite_packs(&client.0.cluster, all.clone(), None);
    wait_until(async || rewrite().await.unwrap()).await;
    let stored_bytes = get_content_status(&client).await.stored_bytes;

    assert_eq!(indexer.sweep_packs(mark, CollectionScope::All, None).await.unwrap(), 0);
    indexer.purge_servers().await.unwrap();
    assert_eq!(get_content_status(&client).await.stored_bytes, stored_bytes - 2 * STORED_BYTES);
    let backup = backup.try_collect().await.unwrap();
    assert_eq!(check_contents(&client, backup).await, "deleted kept last relabeled unsealed");
    let expected = "delayed kept last later relabeled staged unsealed";
    assert_eq!(check_all_contents(&client).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn conditional_update_that_spans_a_collection_keeps_the_content_that_it_read() {
    let (_servers, client) = start_cluster(1).await;
    client.put_document(create_unique_file("original", STREAMED_BYTES)).await.unwrap();
    wait_until(async || {
        client.synchronize().await.unwrap();
        client.0.cluster.read_state(|state| state.iter_content_sessions().count() == 0)
    })
    .await;
    let hashes =
        ["original", "copy"].map(|id| client.0.cluster.keys.hash_document_id(id.as_bytes()));
    let attempt = client.begin_attempt(None, None);
    let update = UpdateRequest {
        hashes: &hashes,
        attempt: &attempt,
        digest: attempt.hash_request(&[]),
        restriction: &Restriction::default(),
        streamed: &[],
        dependency: Dependency::Records,
        cache: &Default::default(),
    };
    let (other, is_first_round) = (client.clone(), AtomicBool::new(true));
    // No guard covers the original, because the update does not write it.
    let copy_record = move |records: &Records| {
        assert!(is_first_round.swap(false, Relaxed));
        let delete_and_collect = async {
            other.delete_document("original").await.unwrap();
            collect_now(&other).await;
        };
        let runtime = tokio::runtime::Handle::current();
        tokio::task::block_in_place(|| runtime.block_on(delete_and_collect));
        let copy = records[&hashes[0]].rename_file("copy", "", None)?;
        Ok((vec![LoggedOperation::new(hashes[1], Some(copy))], ()))
    };
    client.modify_records(update, copy_record).await.unwrap();
    assert_eq!(check_all_contents(&client).await, "copy");
}

#[tokio::test(flavor = "multi_thread")]
async fn update_with_an_address_that_it_has_not_read_is_refused() {
    let (_servers, client) = start_cluster(1).await;
    import_files(&client, "a").await;
    let earlier = client.get_document("a").await.unwrap().unwrap().record;
    delete_documents(&client, "a").await;
    let (hash, attempt) =
        (client.0.cluster.keys.hash_document_id(b"a"), client.begin_attempt(None, None));
    let update = UpdateRequest {
        hashes: &[hash],
        attempt: &attempt,
        digest: attempt.hash_request(&[]),
        restriction: &Restriction::default(),
        streamed: &[],
        dependency: Dependency::Records,
        cache: &Default::default(),
    };
    let revive =
        move |_: &Records| Ok((vec![LoggedOperation::new(hash, Some(earlier.clone()))], ()));
    assert!(matches!(client.modify_records(update, revive).await, Err(Error::Internal { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_keeps_exactly_its_snapshot_from_every_collector() {
    let (_servers, client) = start_cluster(1).await;
    import_files(&client, "a b").await;
    let (.., scan) = client.open_scan().await.unwrap();
    let documents: Vec<_> = scan.try_collect().await.unwrap();
    import_files(&client, "later").await;
    delete_documents(&client, "a b later").await;
    collect_now(&client).await;
    let status = get_content_status(&client).await;
    assert_eq!([status.stored_bytes, status.dead_bytes], [2 * STORED_BYTES; 2]);

    // The log itself refuses a collector that has not seen the scan.
    let cluster = &client.0.cluster;
    let interval = get_packs(&client).await.iter_packs().next().unwrap().interval.clone();
    let session = cluster.open_session(Task::Repack(interval)).await.unwrap();
    let collection = Some(Collection { mark_index: session.id.0, live_bytes: 0 });
    let replacement =
        PackReplacement { session: session.id, output: None, has_directory: false, collection };
    let result = cluster.propose_command(Command::ReplacePacks(replacement)).await.unwrap();
    assert_eq!(result, Err(Rejection::Conflict));
    drop(session);

    let mut compaction = Box::pin(client.compact());
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut compaction).await.is_err());
    assert_eq!(check_contents(&client, documents).await, "a b");
    compaction.await.unwrap();
    assert_eq!(client.get_status().await.unwrap().object_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_of_a_server_changes_a_pack() {
    let (_servers, client) = start_cluster(1).await;
    import_files(&client, "a").await;
    let mut state = client.0.cluster.read_state(|state| state.clone());
    let interval = state.added.packs.iter_packs().next().unwrap().interval.clone();
    let collection = Some(Collection { mark_index: 0, live_bytes: 0 });
    let replacement =
        PackReplacement { session: SessionId(1), output: None, has_directory: false, collection };
    for command in
        [Command::OpenSession(Task::Repack(interval)), Command::ReplacePacks(replacement)]
    {
        assert!(!command.is_allowed_for(sealdex_protocol::message::Role::Server(1)));
    }
    state.apply(&Command::OpenSession(Task::Upload)).unwrap();
    let session = SessionId(state.index);
    let contents = Some(ContentUploads { packs: Vec::new(), sessions: vec![session] }.into());
    let renewal = Proposal { contents, ..Proposal::new(Command::RenewSession(session), 0) };
    assert!(matches!(state.apply_proposal(&renewal), Err(Rejection::Invalid { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn contents_survive_a_crash_at_each_write_and_the_loss_of_a_minority() {
    let (mut servers, client) = start_cluster(5).await;
    let mut expected = BTreeSet::new();
    for write_count in 1.. {
        let ids = ["dead", "live"].map(|prefix| format!("{prefix}{write_count}"));
        import_files(&client, &ids.join(" ")).await;
        delete_documents(&client, &ids[0]).await;
        expected.insert(ids[1].clone());
        let clients = (connect_client(&servers).await, &client);
        let collect = async |collector: &Client| {
            collector.0.indexer.collect_contents(CollectionScope::All, None).await.unwrap()
        };
        let is_finished = run_until_crash(&servers, clients, write_count, collect).await;
        client.0.indexer.purge_servers().await.unwrap();
        assert_eq!(check_all_contents(&client).await, Vec::from_iter(expected.clone()).join(" "));
        if is_finished {
            assert!(write_count > 5, "write_count = {write_count}");
            break;
        }
    }
    let status = get_content_status(&client).await;
    assert_eq!(status.stored_bytes, expected.len() as u64 * STORED_BYTES);
    for index in 0..2 {
        servers.stop_server(index).await;
        std::fs::remove_dir_all(servers.data_directory(index)).unwrap();
    }
    wait_until(async || client.synchronize().await.is_ok()).await;
    assert_eq!(check_all_contents(&client).await, Vec::from_iter(expected).join(" "));
}

#[tokio::test(flavor = "multi_thread")]
async fn sparse_collection_follows_dead_contents_that_packing_has_moved() {
    let (_servers, client) = start_cluster(1).await;
    import_files(&client, "a b c d").await;
    import_files(&client, "kept").await;
    delete_documents(&client, "a b c d").await;
    client.seal().await.unwrap();
    let indexer = &client.0.indexer;
    let mark = Arc::new(indexer.mark_contents(Address::MIN, 1000).await.unwrap());
    let packs = get_packs(&client).await;
    let all = packs.iter_packs().next().unwrap().interval.start
        ..packs.iter_packs().last().unwrap().interval.end;
    let rewrite = || crate::packs::rewrite_packs(&client.0.cluster, all.clone(), None);
    wait_until(async || rewrite().await.unwrap()).await;

    indexer.sweep_packs(mark, CollectionScope::Sparse, None).await.unwrap();
    assert_eq!(get_content_status(&client).await.stored_bytes, STORED_BYTES);
    assert_eq!(check_all_contents(&client).await, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_bytes_that_packing_has_moved_into_a_dense_pack_are_reported() {
    let (_servers, client) = start_cluster(1).await;
    import_files(&client, "dead").await;
    import_files(&client, "a b c d e f g h i").await;
    delete_documents(&client, "dead").await;
    client.seal().await.unwrap();
    let indexer = &client.0.indexer;
    let mark = Arc::new(indexer.mark_contents(Address::MIN, 1000).await.unwrap());
    let packs = get_packs(&client).await;
    let all = packs.iter_packs().next().unwrap().interval.start
        ..packs.iter_packs().last().unwrap().interval.end;
    let rewrite = || crate::packs::rewrite_packs(&client.0.cluster, all.clone(), None);
    wait_until(async || rewrite().await.unwrap()).await;

    let dead_bytes = indexer.sweep_packs(mark, CollectionScope::Sparse, None).await.unwrap();
    assert_eq!(get_content_status(&client).await.stored_bytes, 10 * STORED_BYTES);
    assert_eq!(dead_bytes, STORED_BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn streamed_content_is_verified_before_its_put_and_collected_without_one() {
    let (_servers, client) = start_cluster(1).await;
    let content = stream_content(&client, "abandoned").await;
    assert_eq!(client.verify().await.unwrap().object_count, 1);
    drop(content);
    wait_until(async || {
        collect_now(&client).await;
        get_content_status(&client).await.stored_bytes == 0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn undeletable_file_stops_no_other_deletion_and_is_a_fault() {
    let (servers, client) = start_cluster(1).await;
    for id in ["a", "b", "c", "d"] {
        import_files(&client, id).await;
    }
    let (directory, indexer) = (servers.data_directory(0).join("files"), &client.0.indexer);
    let mut paths = Vec::new();
    let packs = get_packs(&client).await;
    for entry in directory.read_dir().unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        let is_pack = packs.iter_packs().any(|pack| name.starts_with(&pack.object.to_string()));
        paths.extend(is_pack.then(|| entry.path()));
    }
    paths.sort();
    delete_documents(&client, "a b c d").await;
    indexer.collect_contents(CollectionScope::All, None).await.unwrap();
    // `unlink` fails for a directory, also as root.
    std::fs::remove_file(&paths[0]).unwrap();
    std::fs::create_dir(&paths[0]).unwrap();

    let error = indexer.purge_servers().await.unwrap_err();
    assert!(error.to_string().contains("server 1"), "{error}");
    assert!(paths.len() == 4 && !paths[1..].iter().any(|path| path.exists()), "{paths:?}");
    let get_fault = async || client.get_status().await.unwrap().servers[0].fault;
    assert_eq!(get_fault().await, Some("cannot open or delete a stored file"));
    std::fs::remove_dir(&paths[0]).unwrap();
    indexer.purge_servers().await.unwrap();
    assert_eq!(get_fault().await, None);
}
