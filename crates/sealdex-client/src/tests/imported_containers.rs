//! Imports and restores of containers, beside other changes and after a failure.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use sealdex_protocol::command::Task;
use sealdex_text::{ExtractedText, Member};

use super::containers::{
    add_container, change_labels, export_documents, open_split, put_container, store_members,
};
use super::*;
use crate::record::Record;
use crate::record::relation::{PendingChange, Relation, Role};
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, UpdateRequest};

async fn begin_restore(client: &Client, documents: Vec<Document>) -> Importer {
    let attempt = client.begin_attempt(None, None);
    let mut importer =
        client.begin_importer(attempt, JobKind::Restore, std::env::temp_dir()).await.unwrap();
    importer
        .add_documents(client.encode_restored_documents(documents, u8::MAX).unwrap())
        .await
        .unwrap();
    importer
}

async fn cancel_open_job(client: &Client) {
    let id = client.list_jobs(None).await.unwrap()[0].id;
    client.cancel_job(id, None, &client.begin_attempt(None, None)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn label_or_delete_of_a_container_just_before_a_publication_reaches_its_members() {
    let (_source_servers, source) = start_cluster(1).await;
    add_container(&source, "box", "a b", "lease").await;
    for is_deleted in [false, true] {
        let (_servers, client) = start_cluster(1).await;
        let mut lines = export_documents(&source, "box box!/b").await;
        if is_deleted {
            import_documents(&client, export_documents(&source, "box!/a").await).await;
        } else {
            // The container is complete without the member that returns.
            add_container(&client, "box", "a", "lease").await;
            lines.remove(0);
        }
        let importer = begin_restore(&client, lines).await;
        let call_count = Arc::new(AtomicUsize::new(0));
        let counter = call_count.clone();
        importer.keep_labels(move || {
            counter.fetch_add(1, Relaxed);
            Ok(sealdex_text::LabelSelection::default())
        });
        // A publication waits for this session after its checks.
        let session = client.0.cluster.open_session(Task::ConditionalUpdate).await.unwrap();
        let change_container = async {
            wait_until(async || call_count.load(Relaxed) == 2).await;
            tokio::time::sleep(Duration::from_millis(500)).await;
            match is_deleted {
                true => client.delete_document("box").await.unwrap(),
                false => change_labels(&client, "box", "walled", "").await,
            }
            drop(session);
        };
        tokio::join!(importer.finish(), change_container).0.unwrap();
        let expected_ids = if is_deleted { vec![] } else { vec!["box!/a", "box!/b"] };
        assert_eq!(search_ids(&client, "lease").await, expected_ids);
        assert_eq!(search_ids(&client, "walled").await, expected_ids);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn change_of_an_unfinished_job_ends_without_disclosing_missing_members() {
    let (_source_servers, source) = start_cluster(1).await;
    add_container(&source, "complete", "a walled", "lease").await;
    put_container(&source, "splitting", "rent").await;
    let (_servers, client) = start_cluster(1).await;
    // It has as many members as the backup's version, but another one.
    put_container(&client, "complete", "other bytes").await;
    let mut split = open_split(&client, "complete").await;
    store_members(&mut split, &split_words("a newer"), "lease").await.unwrap();
    split.finish(true).await.unwrap();

    let mut importer =
        begin_restore(&client, export_documents(&source, "complete splitting").await).await;
    importer.publish_received_documents().await.unwrap();
    let Err(error) = client.open_split("splitting", Vec::new()).await else { panic!("no error") };
    assert!(error.to_string().contains("may still store a part"), "{error}");
    cancel_open_job(&client).await;

    let mut split = open_split(&client, "splitting").await;
    store_members(&mut split, &split_words("a"), "rent").await.unwrap();
    split.finish(true).await.unwrap();
    let member = client.get_document("splitting!/a").await.unwrap().unwrap();
    assert!(member.keywords.contains(&QUARANTINE_LABEL.into()), "{:?}", member.keywords);

    assert!(client.open_split("complete", Vec::new()).await.unwrap().is_none());
    let container = client.get_document("complete").await.unwrap().unwrap();
    let access = client
        .decide_content_access(&container, &Restriction::new(&[], &["walled".into()]).unwrap())
        .await
        .unwrap();
    assert_eq!(access, ContentAccess::Hidden);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_of_only_a_container_brings_back_no_bytes_of_a_deleted_member() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "a b", "lease").await;
    let lines = export_documents(&client, "box").await;
    client.delete_document("box!/a").await.unwrap();
    import_documents(&client, lines).await;
    assert!(client.open_split("box", Vec::new()).await.unwrap().is_none());
    let container = client.get_document("box").await.unwrap().unwrap();
    let access = client.decide_content_access(&container, &Default::default()).await.unwrap();
    assert_eq!(access, ContentAccess::Deleted);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_stores_the_members_that_an_earlier_deletion_removes_while_it_runs() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "a b", "lease").await;
    let lines = export_documents(&client, "box box!/a box!/b").await;
    // The record that a request leaves if its gateway dies after the commit.
    let pending = PendingChange { deletes_members: true, ..PendingChange::generate() };
    let relation =
        Relation { role: Role::DeletedContainer, pending: Some(pending), ..Relation::default() };
    let hash = client.0.cluster.keys.hash_document_id(b"box");
    let deletion = LoggedOperation::new(hash, Some(Record::encode_deleted("box".into(), relation)));
    let attempt = client.begin_attempt(None, None);
    let update = UpdateRequest {
        hashes: &[hash],
        attempt: &attempt,
        digest: attempt.hash_request(&[]),
        restriction: &Restriction::default(),
        streamed: &[],
        dependency: Dependency::Analysis,
        cache: &Default::default(),
    };
    client.modify_records(update, move |_| Ok((vec![deletion.clone()], ()))).await.unwrap();

    begin_restore(&client, lines).await.finish().await.unwrap();
    assert_eq!(search_ids(&client, "lease").await, ["box!/a", "box!/b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_replaces_a_held_container_that_is_expanded_while_it_runs() {
    let (_servers, client) = start_cluster(1).await;
    let member = |index| Member { parts: index..index + 1, ..Member::default() };
    let extracted = ExtractedText {
        text: "lease\u{1e}rent".into(),
        members: vec![member(0), member(1)],
        ..ExtractedText::default()
    };
    let body = Body::from_extracted_file("box".into(), bytes::Bytes::from("bytes"), extracted);
    client.put_document(Document { body, ..create_document("box", "all") }).await.unwrap();
    let hold = Hold { name: "suit".into(), query: "lease".into(), ..Hold::default() };
    client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();

    let importer = begin_restore(&client, export_documents(&client, "box").await).await;
    let mut split = open_split(&client, "box").await;
    store_members(&mut split, &split_words("a b"), "lease").await.unwrap();
    split.finish(true).await.unwrap();
    importer.finish().await.unwrap();
    assert_eq!(search_ids(&client, "lease").await, ["box!/a", "box!/b"]);
}
