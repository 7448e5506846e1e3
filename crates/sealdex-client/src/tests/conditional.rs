//! Conditional updates, label changes and holds, between two clients.

use futures::future::join_all;
use sealdex_protocol::command::{Command, Task};

use super::preconditions::list_reads;
use super::*;

fn create_hold(query: &str) -> Hold {
    Hold {
        name: "hold".into(),
        query: query.into(),
        created_by: "a".into(),
        created_at: "".into(),
        ..Hold::default()
    }
}

fn create_text(id: &str, labels: &str, text: &str) -> Document {
    Document { body: Body::Text(text.into()), ..create_document(id, labels) }
}

async fn change_labels(client: &Client, key: &str, added: &str, removed: &str) -> Result<()> {
    let change = LabelChange::new(&split_words(added), &split_words(removed))?;
    let attempt = client.begin_attempt(Some(key), None);
    client
        .change_labels("d", change, Condition::default(), &attempt, &Restriction::default())
        .await
        .map(drop)
}

async fn put_if_absent(client: &Client, label: &str) -> Result<Option<String>> {
    let condition = Condition { if_match: None, if_none_match: Some(VersionSet::Any) };
    let put = Operation::Put(create_document("d", label));
    client
        .apply_conditionally(
            put,
            condition,
            &client.begin_attempt(Some(label), None),
            &Restriction::default(),
        )
        .await
}

async fn get_labels(client: &Client) -> Vec<String> {
    client.get_document("d").await.unwrap().unwrap().keywords
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_label_changes_all_apply_once_and_keep_the_content() {
    let (servers, first) = start_cluster(3).await;
    let clients = &[first, connect_client(&servers).await];
    let text = "lease ".repeat(20_000);
    clients[0].put_document(create_text("d", "", &text)).await.unwrap();
    clients[0].seal().await.unwrap();
    let labels = Vec::from_iter((0..12).map(|number| format!("label:{number}")));
    let add_all = || {
        let additions = labels.iter().zip(clients.iter().cycle());
        futures::future::try_join_all(
            additions.map(|(label, client)| change_labels(client, label, label, "")),
        )
    };
    tokio::try_join!(add_all(), clients[1].compact()).unwrap();
    assert_eq!(get_labels(&clients[0]).await.len(), labels.len());

    change_labels(&clients[0], "no effect", "label:0", "").await.unwrap();
    change_labels(&clients[0], "removal", "", &labels.join(" ")).await.unwrap();
    clients[0].compact().await.unwrap();
    add_all().await.unwrap();
    change_labels(&clients[1], "no effect", "label:0", "").await.unwrap();
    let reuse = change_labels(&clients[1], "label:0", "other", "").await;
    assert!(matches!(reuse, Err(Error::IdempotencyKeyReused)), "{reuse:?}");
    let document = clients[1].get_document("d").await.unwrap().unwrap();
    assert!(document.keywords.is_empty());
    assert!(read_bytes(&clients[1], &document).await == text.as_bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn relabeled_content_outlives_the_merge_of_its_earlier_version() {
    let (_servers, client) = start_cluster(1).await;
    let text = "lease ".repeat(20_000);
    import_documents(&client, vec![create_text("d", "", &text)]).await;
    change_labels(&client, "key", "new", "").await.unwrap();
    client.0.indexer.merge_runs(&plan_full_merge(&client, 0).await).await.unwrap();
    let document = client.get_document("d").await.unwrap().unwrap();
    assert!(read_bytes(&client, &document).await == text.as_bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_several_creations_wins_and_only_its_retry_succeeds() {
    let (servers, first) = start_cluster(3).await;
    let clients = [first, connect_client(&servers).await];
    let labels = split_words("a b c d e f g h");
    for _ in 0..2 {
        let puts = labels.iter().zip(clients.iter().cycle());
        let results = join_all(puts.map(|(label, client)| put_if_absent(client, label))).await;
        let stored = get_labels(&clients[0]).await;
        for (label, result) in labels.iter().zip(results) {
            match result {
                Err(Error::PreconditionFailed { .. }) => assert_ne!(*label, stored[0]),
                result => assert!(result.unwrap().is_some() && *label == stored[0]),
            }
        }
        clients[0].seal().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_binds_a_client_that_has_not_seen_it_yet() {
    let (servers, admin) = start_cluster(3).await;
    let writer = connect_client(&servers).await;
    admin.put_document(create_document("d", "matter:a")).await.unwrap();
    for _ in 0..10 {
        writer.synchronize().await.unwrap();
        admin.add_hold(create_hold("matter:a"), &admin.begin_attempt(None, None)).await.unwrap();
        let result = writer.delete_document("d").await;
        assert!(matches!(result, Err(Error::OnHold { .. })), "{result:?}");
        admin.remove_hold("hold", &admin.begin_attempt(None, None)).await.unwrap();
    }
    writer.delete_document("d").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_on_a_word_covers_a_file_whose_text_is_not_extracted_yet() {
    let (_servers, client) = start_cluster(1).await;
    let body = Body::File {
        name: "a.zip".into(),
        media_type: "application/zip".into(),
        words: Vec::new(),
        content: bytes::Bytes::from("PK").into(),
        source: None,
        extracted: None,
    };
    client.put_document(Document { body, ..create_document("d", "frozen") }).await.unwrap();
    client
        .add_hold(create_hold("merger OR frozen"), &client.begin_attempt(None, None))
        .await
        .unwrap();
    assert!(matches!(change_labels(&client, "a", "", "frozen").await, Err(Error::OnHold { .. })));
    for (query, is_covered) in
        [("merger", true), ("\"force majeure\"", true), ("merger client:b", false)]
    {
        client.remove_hold("hold", &client.begin_attempt(None, None)).await.unwrap();
        client.add_hold(create_hold(query), &client.begin_attempt(None, None)).await.unwrap();
        let result = client.delete_document("d").await;
        assert_eq!(matches!(result, Err(Error::OnHold { .. })), is_covered, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_binds_an_import_that_began_before_it() {
    let (_servers, client) = start_cluster(1).await;
    let original = create_text("d", "", &"force majeure ".repeat(100));
    client.put_document(original.clone()).await.unwrap();
    let mut importer = client.begin_import().await.unwrap();
    let mut encoded = EncodedDocuments::default();
    encoded.push(create_text("d", "", "force majeure")).unwrap();
    importer.add_documents(encoded).await.unwrap();
    client
        .add_hold(create_hold("\"force majeure\""), &client.begin_attempt(None, None))
        .await
        .unwrap();
    let result = importer.finish().await;
    assert!(matches!(result, Err(Error::OnHold { .. })), "{result:?}");

    import_documents(&client, vec![Document { keywords: split_words("new"), ..original }]).await;
    assert_eq!(get_labels(&client).await, ["new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn update_reads_only_the_sealed_records_that_a_hold_may_cover() {
    let (_servers, client) = start_cluster(1).await;
    import_documents(&client, create_corpus(60)).await;
    for (query, held_id, expected_count) in
        [("third0", "d3", 20), ("half1 -third0", "d1", 20), ("half0", "d2", 30)]
    {
        client.add_hold(create_hold(query), &client.begin_attempt(None, None)).await.unwrap();
        assert!(matches!(client.delete_document(held_id).await, Err(Error::OnHold { .. })));
        wait_until(async || {
            list_reads(&client, &Restriction::default(), None).await.len() == expected_count
        })
        .await;
        client.remove_hold("hold", &client.begin_attempt(None, None)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn label_change_during_an_import_does_not_restore_the_replaced_version() {
    let (_servers, client) = start_cluster(1).await;
    client.put_document(create_document("d", "old")).await.unwrap();
    let mut importer = client.begin_import().await.unwrap();
    let mut documents = EncodedDocuments::default();
    documents.push(create_document("d", "new")).unwrap();
    importer.add_documents(documents).await.unwrap();
    change_labels(&client, "during", "reviewed", "").await.unwrap();
    importer.finish().await.unwrap();
    change_labels(&client, "after", "signed", "").await.unwrap();
    assert_eq!(get_labels(&client).await, ["new", "signed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn label_changes_finish_during_continuous_imports_of_their_document() {
    let (servers, first) = start_cluster(3).await;
    let clients = &[first, connect_client(&servers).await];
    clients[0].put_document(create_document("d", "old")).await.unwrap();
    let is_finished = &std::cell::Cell::new(false);
    let imports = clients.iter().cycle().take(8).map(|client| async move {
        while !is_finished.get() {
            let label = format!("import:{}", rand::random::<u64>());
            import_documents(client, vec![create_document("d", &label)]).await;
        }
    });
    let changes = async {
        for number in 0..4 {
            let label = format!("label:{number}");
            tokio::time::sleep(Duration::from_millis(200)).await;
            change_labels(&clients[number % 2], &label, &label, "").await.unwrap();
        }
        is_finished.set(true);
    };
    tokio::join!(join_all(imports), changes);
    assert!(get_labels(&clients[0]).await[0].starts_with("import:"));
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_import_publication_that_blocks_a_label_change_expires_before_other_sessions() {
    let (_servers, client) = start_cluster(1).await;
    client.put_document(create_document("d", "old")).await.unwrap();
    let cluster = &client.0.cluster;
    let open_session = async |task| {
        let index = cluster.propose_command(Command::OpenSession(task)).await.unwrap().unwrap();
        sealdex_protocol::SessionId(index)
    };
    let unrelated = open_session(Task::Upload).await;
    let mut blocking = Vec::new();
    for task in [Task::Seal, Task::ConditionalUpdate, Task::Import] {
        blocking.push(open_session(task).await);
    }
    cluster.propose_command(Command::BeginImportPublication(blocking[2])).await.unwrap().unwrap();
    change_labels(&client, "key", "signed", "").await.unwrap();
    let is_closed = |id| cluster.read_state(|state| state.is_session_closed(id));
    assert!(blocking.into_iter().all(is_closed) && !is_closed(unrelated));
    assert_eq!(get_labels(&client).await, ["old", "signed"]);
}

#[tokio::test]
async fn update_that_waits_for_a_lock_ends_at_its_deadline() {
    let (_servers, client) = start_cluster(1).await;
    client.put_document(create_document("d", "old")).await.unwrap();
    assert_eq!(get_labels(&client).await, ["old"]);
    let _snapshot = client.0.snapshots.lock_cached_snapshot().await;
    let count_updates = || client.0.cluster.read_state(|state| state.tail.len());
    let skip_time = async {
        wait_until(async || count_updates() == 2).await;
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(120)).await;
    };
    tokio::select! {
        result = change_labels(&client, "key", "signed", "") => {
            assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
        }
        () = skip_time => panic!("the update has no deadline"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_version_of_a_held_file_must_keep_the_word_that_its_hold_matches() {
    let (_servers, client) = start_cluster(1).await;
    let put_scan = |words| {
        let body = Body::File {
            name: "scan.png".into(),
            media_type: "image/png".into(),
            words: split_words(words),
            content: bytes::Bytes::from("scan").into(),
            source: None,
            extracted: None,
        };
        client.put_document(Document { body, ..create_document("d", "") })
    };
    put_scan("merger").await.unwrap();
    client.add_hold(create_hold("merger"), &client.begin_attempt(None, None)).await.unwrap();
    put_scan("merger lease").await.unwrap();
    assert!(matches!(put_scan("lease").await, Err(Error::OnHold { .. })));
}
