//! Imports that exceed the memory, the spool or the disk.

use std::sync::Arc;

use sealdex_protocol::command::{Command, Task};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn last_version_wins_across_spills_and_chunks_and_without_a_disk() {
    let directory = tempfile::tempdir().unwrap();
    for (import_chunk_bytes, subdirectory, is_one_chunk) in
        [(u64::MAX, "", true), (20 << 20, "", false), (u64::MAX, "missing", false)]
    {
        let servers = InProcessCluster::start(1).await;
        let mut config = create_config(&servers);
        config.indexer.import_chunk_bytes = import_chunk_bytes;
        let client = Client::connect(config).await.unwrap();
        let attempt = client.begin_attempt(None, None);
        let importer = client.begin_import_attempt(attempt, directory.path().join(subdirectory));
        let mut importer = importer.await.unwrap();
        let create_text = |number| format!("number{number}{}", " ".repeat(1 << 20));
        // The record of a text has each label twice, so these make it 1 MiB.
        let long_labels = String::from_iter((0..2100).map(|index| format!(" k:{index:x<247}")));
        for number in 0..75 {
            let labels = format!("all pass{}{long_labels}", number / 30);
            let document = create_document(&format!("d{}", number % 30), &labels);
            let mut encoded = EncodedDocuments::default();
            encoded.push(Document { body: Body::Text(create_text(number)), ..document }).unwrap();
            importer.add_documents(encoded).await.unwrap();
        }
        assert_eq!(importer.may_have_published(), !is_one_chunk);
        assert_eq!(importer.finish().await.unwrap(), 75);
        assert_eq!(plan_full_merge(&client, 0).await.inputs.len() == 1, is_one_chunk);
        for (keyword, expected_count) in [("all", 30), ("pass0", 0), ("pass1", 15), ("pass2", 15)] {
            assert_eq!(search_ids(&client, keyword).await.len(), expected_count, "{keyword}");
        }
        let document = client.get_document("d20").await.unwrap().unwrap();
        assert!(read_bytes(&client, &document).await == create_text(50).as_bytes());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn contents_are_stored_once_while_they_are_received_and_not_for_a_finished_job() {
    let servers = InProcessCluster::start(1).await;
    // An upload window then has 640 KiB.
    let config = ClientConfig { memory_budget_bytes: Some(128 << 20), ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    let count_bytes = || client.0.cluster.read_state(|state| state.added.packs.uploaded_bytes);
    let create_text = |number: u8| {
        let mut bytes = [0; 20_000];
        blake3::Hasher::new().update(&[number]).finalize_xof().fill(&mut bytes);
        hex::encode(bytes)
    };
    for min_new_bytes in [600_000, 0] {
        let attempt = client.begin_attempt(Some("key"), None);
        let mut importer =
            client.begin_import_attempt(attempt, std::env::temp_dir()).await.unwrap();
        let start_bytes = count_bytes();
        for number in 0..32 {
            let (mut encoded, id) = (EncodedDocuments::default(), format!("d{number}"));
            let body = Body::Text(create_text(number));
            encoded.push(Document { body, ..create_document(&id, "all") }).unwrap();
            importer.add_documents(encoded).await.unwrap();
        }
        wait_until(async || {
            client.synchronize().await.unwrap();
            count_bytes() - start_bytes >= min_new_bytes
        })
        .await;
        assert!(!importer.may_have_published());
        importer.finish().await.unwrap();
        assert!((32 * 20_000..32 * 24_000).contains(&count_bytes()), "{}", count_bytes());
    }
    for number in 0..32 {
        let document = client.get_document(&format!("d{number}")).await.unwrap().unwrap();
        assert!(read_bytes(&client, &document).await == create_text(number).as_bytes());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn chunk_ends_before_one_bucket_exceeds_the_memory() {
    let servers = InProcessCluster::start(1).await;
    let config = ClientConfig { memory_budget_bytes: Some(128 << 20), ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    let mut importer = client.begin_import().await.unwrap();
    let labels = String::from_iter((0..50_000).map(|index| format!(" k{index}")));
    let mut version = 0;
    while !importer.may_have_published() {
        version += 1;
        assert!(version < 200, "the chunk did not end");
        let document = create_document("same", &format!("v{version}{labels}"));
        importer.add_documents(encode_document(document)).await.unwrap();
    }
    importer.finish().await.unwrap();
    assert_eq!(search_ids(&client, &format!("v{version}")).await, ["same"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_with_more_content_than_fits_in_memory_becomes_one_run() {
    let (_servers, client) = start_cluster(1).await;
    let mut importer = client.begin_import().await.unwrap();
    let create_content = |number: u8| vec![number; 15 << 20];
    for number in 0..18 {
        let body = Body::File {
            name: "scan".into(),
            media_type: "image/png".into(),
            words: Vec::new(),
            content: bytes::Bytes::from(create_content(number)).into(),
            source: None,
            extracted: None,
        };
        let mut encoded = EncodedDocuments::default();
        encoded
            .push(Document { body, ..create_document(&format!("d{}", number % 16), "") })
            .unwrap();
        importer.add_documents(encoded).await.unwrap();
    }
    importer.finish().await.unwrap();
    assert_eq!(plan_full_merge(&client, 0).await.inputs.len(), 1);
    for number in 2..18 {
        let document = client.get_document(&format!("d{}", number % 16)).await.unwrap().unwrap();
        assert!(read_bytes(&client, &document).await == create_content(number), "{number}");
    }
}

fn encode_document(document: Document) -> EncodedDocuments {
    let mut encoded = EncodedDocuments::default();
    encoded.push(document).unwrap();
    encoded
}

/// Returns the open sessions of imports and of the parts that they are building.
fn list_import_sessions(client: &Client) -> Vec<sealdex_protocol::SessionId> {
    client.0.cluster.read_state(|state| {
        let sessions = state.sessions.iter();
        let imports = sessions
            .filter(|(_, session)| matches!(session.task, Task::Import | Task::PublishImport));
        imports.map(|(&id, _)| id).collect()
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn import_that_stored_a_part_never_reports_that_nothing_was_applied() {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.import_chunk_bytes = 1;
    let client = Client::connect(config).await.unwrap();
    let mut empty = client.begin_import().await.unwrap();
    let mut partial = client.begin_import().await.unwrap();
    let encode_id = |id| encode_document(create_document(id, "all"));
    partial.add_documents(encode_id("stored")).await.unwrap();
    for id in list_import_sessions(&client) {
        client.0.cluster.propose_command(Command::CloseSession(id)).await.unwrap().unwrap();
    }
    assert_eq!(search_ids(&client, "all").await, ["stored"]);

    let result = empty.add_documents(encode_id("refused")).await;
    assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
    for result in [
        partial.add_documents(encode_id("refused")).await,
        partial.publish_documents().await.map(drop),
        partial.finish().await.map(drop),
    ] {
        assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_imports_build_only_the_parts_that_fit_in_the_memory_budget() {
    let servers = InProcessCluster::start(1).await;
    let config = ClientConfig { memory_budget_bytes: Some(128 << 20), ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    let mut importers = Vec::new();
    for id in ["a", "b", "c", "d"] {
        // A build needs over twice its 12 MiB of records, so the 46 MiB for builds admit only one.
        let labels = String::from_iter((0..25_000).map(|index| format!(" k:{index:x<247}")));
        let document = create_document(id, &format!("all date:2031-01-01{labels}"));
        let mut importer = client.begin_import().await.unwrap();
        importer.add_documents(encode_document(document)).await.unwrap();
        importers.push(importer);
    }
    let fence_sessions = list_import_sessions(&client);
    let mut imports = futures::future::try_join_all(importers.into_iter().map(Importer::finish));
    let mut max_build_count = 0;
    let document_counts = loop {
        let mut builds = list_import_sessions(&client);
        builds.retain(|id| !fence_sessions.contains(id));
        max_build_count = max_build_count.max(builds.len());
        if let Ok(result) = tokio::time::timeout(Duration::from_millis(1), &mut imports).await {
            break result.unwrap();
        }
    };
    assert_eq!((max_build_count, document_counts), (1, vec![1; 4]));
    assert_eq!(search_ids(&client, "all").await, ["a", "b", "c", "d"]);
    assert_eq!(client.0.cluster.memory.get_reserved_bytes(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn part_releases_the_memory_of_its_build_before_its_publication() {
    let (_servers, client) = start_cluster(1).await;
    let importer = client.begin_import().await.unwrap();
    let samples = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let (memory, recorded) = (client.0.cluster.memory.clone(), samples.clone());
    // This is called before the build, and again after the upload.
    importer.keep_labels(move || {
        recorded.lock().push(memory.get_reserved_bytes());
        Ok(sealdex_text::LabelSelection::default())
    });
    finish_import(importer, create_corpus(1000)).await;
    let samples = samples.lock();
    let (before, after) = (samples[0], samples[samples.len() - 1]);
    assert!(0 < after && after < before * 3 / 4, "{before}, {after}");
}

#[tokio::test(flavor = "multi_thread")]
async fn publication_does_not_erase_content_that_was_put_during_the_import() {
    let (_servers, client) = start_cluster(1).await;
    let mut importer = client.begin_import().await.unwrap();
    importer.protect_content(crate::ContentCheck::new(client.clone(), Default::default()).into());
    let mut encoded = EncodedDocuments::default();
    encoded.push(create_document("a", "label")).unwrap();
    importer.add_documents(encoded).await.unwrap();
    let mut concurrent = client.begin_import().await.unwrap();
    let mut encoded = EncodedDocuments::default();
    encoded
        .push(Document { body: Body::Text("lease".into()), ..create_document("a", "k") })
        .unwrap();
    concurrent.add_documents(encoded).await.unwrap();
    concurrent.finish().await.unwrap();
    let error = importer.finish().await.unwrap_err();
    assert!(error.to_string().contains("would erase"), "{error}");
    assert_eq!(search_ids(&client, "lease").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_does_not_erase_protected_content_in_the_tail_or_in_a_run() {
    let (_servers, client) = start_cluster(1).await;
    let restriction = crate::Restriction::default().with_protected_content();
    let put_body = async |body| {
        let put = crate::Operation::Put(Document { body, ..create_document("a", "k") });
        client.apply_attempt(vec![put], &client.begin_attempt(None, None), &restriction).await
    };
    put_body(Body::Text("lease".into())).await.unwrap();
    for _ in 0..2 {
        let error = put_body(Body::Empty).await.unwrap_err();
        assert!(error.to_string().contains("would erase"), "{error}");
        client.seal().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn publication_of_an_import_session_cannot_commit_without_its_fence() {
    let (_servers, client) = start_cluster(1).await;
    client.put_document(create_document("a", "all")).await.unwrap();
    let mut pending = client.0.indexer.prepare_seal().await.unwrap().unwrap();
    let _seal = std::mem::replace(
        &mut pending.session,
        client.0.cluster.open_session(Task::Import).await.unwrap(),
    );
    let result = client.0.indexer.publish_if_claimed(Some(pending)).await;
    assert!(matches!(result, Err(Error::Internal { .. })), "{result:?}");
    assert!(client.0.cluster.read_state(|state| state.catalog.runs.is_empty()));
}

#[tokio::test(flavor = "multi_thread")]
async fn import_keeps_a_label_that_became_protected_while_its_part_was_built() {
    let (_servers, client) = start_cluster(1).await;
    let body = Body::Text(format!("lease{}", " ".repeat(1 << 20)));
    for labels in ["walled other", "restored"] {
        let mut importer = client.begin_import().await.unwrap();
        let is_protected = std::sync::Mutex::new(false);
        importer.keep_labels(move || {
            let is_protected = std::mem::replace(&mut *is_protected.lock().unwrap(), true);
            let query = is_protected.then(|| sealdex_text::query::Query::from_term("walled"));
            Ok(sealdex_text::LabelSelection::from_queries(&query))
        });
        let mut encoded = EncodedDocuments::default();
        encoded.push(Document { body: body.clone(), ..create_document("a", labels) }).unwrap();
        importer.add_documents(encoded).await.unwrap();
        importer.finish().await.unwrap();
    }
    assert_eq!(search_ids(&client, "walled restored lease").await, ["a"]);
    assert!(search_ids(&client, "other").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn import_with_other_steps_is_superseded_only_by_the_same_request() {
    let (_servers, client) = start_cluster(1).await;
    for (later_request, is_superseded) in [(b"first", true), (b"other", false)] {
        let mut earlier = client.begin_import().await.unwrap();
        earlier.begin_steps(b"first").unwrap();
        let mut later = client.begin_import().await.unwrap();
        later.begin_steps(later_request).unwrap();
        finish_import(later, vec![create_document("a", "all")]).await;
        let mut encoded = EncodedDocuments::default();
        encoded.push(create_document("a", "all")).unwrap();
        earlier.add_documents(encoded).await.unwrap();
        assert_eq!(earlier.publish_documents().await.unwrap(), !is_superseded);
    }
}
