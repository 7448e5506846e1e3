//! The contents of released formats move into packs. Neither a document whose labels keep changing
//! nor a later scan keeps a replaced object.

use bytes::Bytes;
use sealdex_protocol::ObjectId;
use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Task, Update};
use sealdex_protocol::limits::OBJECT_BYTES;
use sealdex_scheme::keys::Purpose;

use super::collection::{check_all_contents, find_stored_keys, get_content_keys, run_until_crash};
use super::contents::{create_bytes, create_file};
use super::key_rotation::{connect_with_keys, finish_rotation};
use super::packs::{add_label, create_content, create_unique_file, get_pack_object};
use super::*;
use crate::cluster::{ObjectWriter, Payload};
use crate::record::{ContentLocation, Record};
use crate::snapshot::{LoggedOperation, LoggedUpdate};

/// Stores and seals `records` as a released format did, and returns the objects of their contents.
async fn store_unpacked(client: &Client, records: Vec<Record>) -> Vec<ObjectId> {
    let cluster = &client.0.cluster;
    let session = cluster.open_session(Task::Upload).await.unwrap();
    let mut writer = ObjectWriter::new(&cluster.servers, session.id);
    let mut operations = Vec::new();
    for mut record in records {
        let bytes = record.get_content().get_oversized_bytes().unwrap().clone();
        let extents = writer.append_bytes(&bytes).await.unwrap();
        record.set_content(ContentLocation::Stored { content_id: rand::random(), extents });
        let hash = cluster.keys.hash_document_id(record.get_header().id);
        operations.push(LoggedOperation::new(hash, Some(record)));
    }
    let uploads = writer.finish_uploads().await.unwrap();
    let objects = Vec::from_iter(uploads.iter().map(|upload| upload.object));
    let update = codec::encode(&LoggedUpdate { operations, resolved_version: 0, guard: None });
    let payload = Payload::Inline(update.into());
    let records = cluster.servers.encrypt_envelope(Purpose::Update, &[], &payload, objects.clone());
    let update = Update { records, record_bytes: 1, uploads, read_index: None };
    cluster.propose_command(Command::Update(update)).await.unwrap().unwrap();
    cluster.propose_command(Command::CloseSession(session.id)).await.unwrap().unwrap();
    client.seal().await.unwrap();
    objects
}

fn create_text(id: &str) -> String {
    format!("{id}{}", " ".repeat(200_000))
}

/// Stores the texts `kept` and `deleted` in one object, which it returns.
async fn store_shared_object(client: &Client) -> ObjectId {
    let documents = ["kept", "deleted"]
        .map(|id| Document { body: Body::Text(create_text(id)), ..create_document(id, "all") });
    let records = documents.iter().map(|document| Record::encode(document).unwrap());
    store_unpacked(client, records.collect()).await[0]
}

fn has_object(client: &Client, object: ObjectId) -> bool {
    client.0.cluster.read_state(|state| state.objects.contains_object(object))
}

/// Runs `work` while labels are added to `kept`, and checks that it loses neither those nor its text.
async fn change_labels_during(client: &Client, work: impl Future<Output = ()>) {
    let is_finished = std::cell::Cell::new(false);
    let add_label = async |index: usize| {
        let change = LabelChange::new(&[format!("review:{index}")], &[]).unwrap();
        let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
        let condition = Condition::default();
        client.change_labels("kept", change, condition, &attempt, &restriction).await.unwrap();
    };
    add_label(0).await;
    let add_labels = async {
        let mut label_count = 1;
        while !is_finished.get() {
            add_label(label_count).await;
            label_count += 1;
        }
        label_count
    };
    let (label_count, ()) = tokio::join!(add_labels, async {
        work.await;
        is_finished.set(true);
    });
    let document = client.get_document("kept").await.unwrap().unwrap();
    assert_eq!(document.keywords.len(), 1 + label_count);
    assert!(read_bytes(client, &document).await == create_text("kept").as_bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_removes_the_object_of_a_document_whose_labels_keep_changing() {
    let (_servers, client) = start_cluster(1).await;
    let object = store_shared_object(&client).await;
    client.delete_document("deleted").await.unwrap();
    change_labels_during(&client, async {
        client.compact().await.unwrap();
        assert!(!has_object(&client, object));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deadline_removes_the_object_of_a_document_whose_labels_keep_changing() {
    let (servers, client) = start_cluster(1).await;
    let mut config = create_config(&servers);
    config.indexer = IndexerConfig { enabled: true, purge_deadline_seconds: 8, ..config.indexer };
    let object = store_shared_object(&client).await;
    change_labels_during(&client, async {
        let _scheduler = Client::connect(config).await.unwrap();
        client.delete_document("deleted").await.unwrap();
        wait_until(async || !has_object(&client, object)).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_does_not_pin_the_objects_that_only_an_earlier_scan_keeps() {
    let (_servers, client) = start_cluster(1).await;
    let object = store_shared_object(&client).await;
    let earlier_scan = client.0.cluster.open_session(Task::Scan).await.unwrap();
    merge_runs(&client, 0).await;
    let (.., documents) = client.open_scan().await.unwrap();
    assert!(has_object(&client, object));
    drop(earlier_scan);
    wait_until(async || !has_object(&client, object)).await;
    for document in documents.try_collect::<Vec<_>>().await.unwrap() {
        assert!(read_bytes(&client, &document).await == create_text(&document.id).as_bytes());
    }
}

/// Deletes `deleted` and calls `compact` while a merge that has copied its text is unpublished.
/// Runs `retain_copy` between the publication and the next step of `compact`. Returns the object of
/// the copy, and the unfinished call.
async fn compact_during_merge<'a>(
    client: &Client,
    compactor: &'a Client,
    retain_copy: impl Future<Output = ()>,
) -> (ObjectId, impl Future<Output = Result<()>> + Unpin + 'a) {
    store_shared_object(client).await;
    let indexer = &client.0.indexer;
    let merge = indexer.prepare_merge(&plan_full_merge(client, 0).await).await.unwrap();
    client.delete_document("deleted").await.unwrap();
    client.seal().await.unwrap();
    let mut compaction = Box::pin(compactor.compact());
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut compaction).await.is_err());
    assert!(indexer.publish_if_claimed(merge).await.unwrap());
    wait_until(async || get_pack_object(client, "kept").await.is_some()).await;
    let copy = get_pack_object(client, "kept").await.unwrap();
    retain_copy.await;
    (copy, compaction)
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_removes_the_relabeled_copy_of_an_earlier_merge() {
    let (servers, client) = start_cluster(1).await;
    let compactor = Client::connect(create_config(&servers)).await.unwrap();
    let relabel = change_labels_during(&client, async {});
    let (copy, compaction) = compact_during_merge(&client, &compactor, relabel).await;
    compaction.await.unwrap();
    assert!(!has_object(&compactor, copy));
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_waits_for_a_scan_that_pins_the_copy_of_an_earlier_merge() {
    let (servers, client) = start_cluster(1).await;
    let compactor = Client::connect(create_config(&servers)).await.unwrap();
    let mut scan = None;
    let open_scan = async { scan = Some(client.0.cluster.open_session(Task::Scan).await.unwrap()) };
    let (copy, mut compaction) = compact_during_merge(&client, &compactor, open_scan).await;
    assert!(tokio::time::timeout(Duration::from_secs(2), &mut compaction).await.is_err());
    drop(scan);
    compaction.await.unwrap();
    assert!(!has_object(&compactor, copy));
}

#[tokio::test(flavor = "multi_thread")]
async fn seal_of_a_relabeled_record_makes_its_migration_due_on_any_client() {
    let (servers, client) = start_cluster(1).await;
    let object = store_shared_object(&client).await;
    change_labels_during(&client, async {}).await;
    merge_runs(&client, 0).await;
    drop(client);

    let successor = connect_client(&servers).await;
    successor.seal().await.unwrap();
    let catalog = successor.0.indexer.load_latest_catalog().await.unwrap();
    let holder = catalog.runs.iter().find(|view| view.run.descriptor.objects.contains(&object));
    let holder = holder.expect("the relabeled record keeps the object").run.id;
    let plans = successor.0.indexer.plan_merges(&catalog, 0);
    assert!(plans.iter().any(|plan| plan.is_purge && plan.inputs.contains(&holder)));
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_keeps_versions_and_reads_in_progress() {
    let (_servers, client) = start_cluster(1).await;
    let (large, small) = (create_bytes(OBJECT_BYTES + 5000), create_bytes(3000));
    // The first release stored no hash of a content.
    let header = ("unhashed", 1u8, 0u32, 0u32, Bytes::new());
    let unhashed = (header, BodyKind::Text, ContentLocation::Inline(small.clone()));
    let records = vec![
        Record::encode(&create_file("large", large.clone().into())).unwrap(),
        Record(codec::encode(&unhashed).into()),
    ];
    let objects = store_unpacked(&client, records).await;
    let mut earlier = Vec::new();
    for id in ["large", "unhashed"] {
        earlier.push(client.get_document(id).await.unwrap().unwrap());
    }
    client.compact().await.unwrap();
    assert!(!objects.iter().any(|&object| has_object(&client, object)));
    for (before, expected) in earlier.iter().zip([large, small]) {
        let after = client.get_document(&before.id).await.unwrap().unwrap();
        assert_eq!(after.get_version(), before.get_version());
        // The merge upgrades the other record.
        assert!(
            after.id != "large" || after.compute_version_hash() == before.compute_version_hash()
        );
        assert!(read_bytes(&client, &after).await == expected);
        assert!(read_bytes(&client, before).await == expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn matched_versions_outlive_their_deletion_and_a_merge() {
    let (_servers, client) = start_cluster(1).await;
    let object = store_shared_object(&client).await;
    let unsealed = Document {
        body: Body::Text(create_text("unsealed")),
        ..create_document("unsealed", "all")
    };
    client.put_document(unsealed).await.unwrap();
    let request = SearchRequest { keywords: vec!["all".into()], ..SearchRequest::default() };
    let versions = Vec::from_iter(client.search_versions(request).await.unwrap());
    assert_eq!(versions.len(), 3);
    for id in ["deleted", "unsealed"] {
        client.delete_document(id).await.unwrap();
    }
    client.seal().await.unwrap();
    merge_runs(&client, 0).await;
    assert!(has_object(&client, object));
    for version in versions {
        let document = client.read_version(&version).await.unwrap();
        let expected = create_text(&version.get_id().unwrap());
        assert!(read_bytes(&client, &document).await == expected.as_bytes());
    }
    wait_until(async || !has_object(&client, object)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_and_rotation_survive_crashes_during_label_changes_and_a_backup() {
    let servers = InProcessCluster::start(1).await;
    let connect = async || connect_with_keys(&servers, &[1, 2]).await.unwrap();
    let client = connect().await;
    for ids in [["a", "b"], ["c", "d"]] {
        let records = ids.map(|id| Record::encode(&create_unique_file(id, 3000)).unwrap());
        store_unpacked(&client, records.into()).await;
    }
    let version = client.get_document("c").await.unwrap().unwrap().get_version();
    let backup: Vec<_> = client.scan_documents().try_collect().await.unwrap();
    let check_documents = async |label_count: usize| {
        add_label(&client, "a", &format!("review:{label_count}")).await;
        client.0.indexer.purge_servers().await.unwrap();
        assert_eq!(check_all_contents(&client).await, "a b c d");
        assert_eq!(client.get_document("c").await.unwrap().unwrap().get_version(), version);
        let relabeled = client.get_document("a").await.unwrap().unwrap();
        assert_eq!(relabeled.keywords.len(), 1 + label_count);
    };
    let migrate = async |worker: &Client| {
        worker.seal().await.unwrap();
        // A delayed command of the previous worker may have claimed the runs.
        let plan = plan_full_merge(worker, 0).await;
        wait_until(async || worker.0.indexer.merge_runs(&plan).await.unwrap()).await;
    };
    let mut label_count = 0;
    for write_count in 1.. {
        let clients = (connect().await, &client);
        let is_finished = run_until_crash(&servers, clients, write_count, migrate).await;
        label_count += 1;
        check_documents(label_count).await;
        for document in &backup {
            assert!(read_bytes(&client, document).await == create_content(&document.id, 3000));
        }
        if is_finished {
            break;
        }
    }
    drop(backup);

    wait_until(async || get_pack_object(&client, "b").await.is_some()).await;
    let keys = get_content_keys(&client, "b c d").await;
    client.start_key_rotation().await.unwrap();
    for write_count in 1.. {
        let clients = (connect().await, &client);
        let is_finished = run_until_crash(&servers, clients, write_count, finish_rotation).await;
        label_count += 1;
        check_documents(label_count).await;
        if is_finished {
            break;
        }
    }
    let client = connect_with_keys(&servers, &[2]).await.unwrap();
    assert_eq!(check_all_contents(&client).await, "a b c d");
    client.delete_document("b").await.unwrap();
    client.compact().await.unwrap();
    assert_eq!(find_stored_keys((&servers, &client), &keys).await.unwrap(), "c d");
}
