//! The retry of a bulk import stores no line that an attempt with the same key has stored.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use sealdex_protocol::command::Command;

use super::overlapping_imports::block_command;
use super::retries::overflow_deduplication_window;
use super::*;

/// Connects a client whose imports publish a chunk for each call of [`add_lines`].
async fn connect_chunking_client(servers: &InProcessCluster) -> Client {
    let mut config = create_config(servers);
    config.indexer.import_chunk_bytes = 1;
    Client::connect(config).await.unwrap()
}

async fn begin_keyed_import(client: &Client) -> Importer {
    let attempt = client.begin_attempt(Some("key"), None);
    client.begin_import_attempt(attempt, std::env::temp_dir()).await.unwrap()
}

async fn begin_keyed_batches(client: &Client, key: &str) -> BatchImporter {
    let attempt = client.begin_attempt(Some(key), None);
    client.begin_batch_import(attempt, Restriction::default()).await.unwrap()
}

/// Adds a document with the label `imported` and its line's text for each word of `lines`. Its ID
/// is the word's first letter.
async fn add_lines(importer: &mut Importer, lines: &str) -> Result<()> {
    let mut encoded = EncodedDocuments::default();
    for line in lines.split_whitespace() {
        encoded.push(create_document(&line[..1], &format!("imported {line}")))?;
    }
    importer.add_documents(encoded).await
}

async fn add_label(client: &Client, id: &str) {
    let change = LabelChange::new(&["privileged".into()], &[]).unwrap();
    let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
    client.change_labels(id, change, Condition::default(), &attempt, &restriction).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_keeps_the_changes_to_published_documents_however_it_is_divided() {
    for chunks in [&["a1 b1 c1 d1 c2"][..], &["a1", "b1 c1 d1", "c2"], &["a1 b1 c1", "d1 c2"]] {
        let (servers, client) = start_cluster(1).await;
        let chunking = connect_chunking_client(&servers).await;
        let mut failed = begin_keyed_import(&chunking).await;
        add_lines(&mut failed, "a1 b1 c1").await.unwrap();
        drop(failed);
        add_label(&client, "a").await;
        client.delete_document("b").await.unwrap();

        let mut retry = begin_keyed_import(&chunking).await;
        for chunk in chunks {
            add_lines(&mut retry, chunk).await.unwrap();
        }
        assert_eq!(retry.finish().await.unwrap(), 5);
        assert_eq!(search_ids(&client, "imported").await, ["a", "c", "d"]);
        assert_eq!(search_ids(&client, "privileged").await, ["a"]);
        assert_eq!(search_ids(&client, "c2").await, ["c"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_keeps_a_change_to_what_a_concurrent_attempt_has_published() {
    let (_servers, client) = start_cluster(1).await;
    let mut first = begin_keyed_import(&client).await;
    let mut retry = begin_keyed_import(&client).await;
    for importer in [&mut first, &mut retry] {
        add_lines(importer, "a1 b1").await.unwrap();
    }
    assert!(first.publish_documents().await.unwrap());
    drop(first);
    add_label(&client, "a").await;
    retry.finish().await.unwrap();
    assert_eq!(search_ids(&client, "imported").await, ["a", "b"]);
    assert_eq!(search_ids(&client, "privileged").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn other_input_under_the_key_of_an_unfinished_import_is_refused() {
    let (servers, client) = start_cluster(1).await;
    let mut failed = begin_keyed_import(&connect_chunking_client(&servers).await).await;
    add_lines(&mut failed, "a1 b1").await.unwrap();
    drop(failed);
    for lines in ["a2 b1 c1", "a2"] {
        let mut other = begin_keyed_import(&client).await;
        let result = async {
            add_lines(&mut other, lines).await?;
            other.finish().await
        };
        assert!(matches!(result.await, Err(Error::IdempotencyKeyReused)), "{lines}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_does_not_adopt_a_retry_that_skipped_a_part() {
    let (servers, client) = start_cluster(1).await;
    let mut failed = begin_keyed_import(&connect_chunking_client(&servers).await).await;
    add_lines(&mut failed, "a1").await.unwrap();
    drop(failed);
    client.put_document(create_document("a", "edited")).await.unwrap();

    let mut running = client.begin_import().await.unwrap();
    let mut retry = begin_keyed_import(&client).await;
    add_lines(&mut retry, "a1 b1").await.unwrap();
    retry.finish().await.unwrap();
    assert_eq!(search_ids(&client, "edited").await, ["a"]);
    add_lines(&mut running, "a1 b1").await.unwrap();
    assert!(matches!(running.finish().await, Err(Error::Superseded)));
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_in_bulk_does_not_repeat_a_batch_that_applies_late() {
    let (_servers, client) = start_cluster(1).await;
    let mut late = begin_keyed_batches(&client, "key").await;
    let mut retry = begin_keyed_import(&client).await;
    add_lines(&mut retry, "a1 b1").await.unwrap();
    late.apply_batch(vec![create_document("a", "imported a1")]).await.unwrap();
    add_label(&client, "a").await;
    let result = retry.finish().await;
    assert_eq!(search_ids(&client, "privileged").await, ["a"]);
    assert!(matches!(result, Err(Error::Superseded)), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn keyed_imports_outlast_the_deduplication_window() {
    let (servers, client) = start_cluster(1).await;
    let chunking = connect_chunking_client(&servers).await;
    let mut bulk = begin_keyed_import(&chunking).await;
    add_lines(&mut bulk, "a1").await.unwrap();
    let (mut begun, mut waiting) = (
        begin_keyed_batches(&client, "begun").await,
        begin_keyed_batches(&client, "waiting").await,
    );
    begun.apply_batch(vec![create_document("c", "imported")]).await.unwrap();

    overflow_deduplication_window(&client).await;
    add_lines(&mut bulk, "b1").await.unwrap();
    assert_eq!(bulk.finish().await.unwrap(), 2);
    assert_eq!(begun.finish(vec![create_document("d", "imported")]).await.unwrap(), 2);
    assert_eq!(waiting.finish(vec![create_document("e", "imported")]).await.unwrap(), 1);
    assert_eq!(search_ids(&client, "imported").await, ["a", "b", "c", "d", "e"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_long_import_still_knows_that_a_line_was_skipped() {
    let (servers, client) = start_cluster(1).await;
    let chunking = connect_chunking_client(&servers).await;
    let document = Document { body: Body::Text("lease".into()), ..create_document("a", "") };
    client.put_document(document).await.unwrap();
    let begin_with_skipped_line = async || {
        let check = Arc::new(ContentCheck::new(chunking.clone(), Restriction::default()));
        let importer = begin_keyed_import(&chunking).await;
        importer.protect_content(check.clone());
        assert!(check.skip_ids_with_content(&["a".into()]).await.unwrap().contains("a"));
        check.record_skipped_line(1, "a");
        (importer, check)
    };
    let (mut failed, _) = begin_with_skipped_line().await;
    add_lines(&mut failed, "a1 b1").await.unwrap();
    overflow_deduplication_window(&client).await;
    add_lines(&mut failed, "a2 c1").await.unwrap();
    drop(failed);

    let (_retry, check) = begin_with_skipped_line().await;
    assert!(!check.is_line_stored(1, "a"));
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_long_import_repeats_no_batch_that_the_log_has_forgotten() {
    let (_servers, client) = start_cluster(1).await;
    let first = vec![create_document("a", "first"), create_document("b", "first")];
    let second = vec![create_document("a", "second")];
    let mut failed = begin_keyed_batches(&client, "key").await;
    failed.apply_batch(first.clone()).await.unwrap();
    overflow_deduplication_window(&client).await;
    failed.apply_batch(second.clone()).await.unwrap();
    drop(failed);
    client.delete_document("b").await.unwrap();

    let mut retry = begin_keyed_batches(&client, "key").await;
    // The retry's first lines are slow to arrive.
    overflow_deduplication_window(&client).await;
    retry.apply_batch(first).await.unwrap();
    retry.apply_batch(second).await.unwrap();
    assert_eq!(retry.finish(vec![create_document("c", "second")]).await.unwrap(), 4);
    assert!(search_ids(&client, "first").await.is_empty());
    assert_eq!(search_ids(&client, "second").await, ["a", "c"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_skips_the_batches_that_a_concurrent_attempt_applies() {
    let (_servers, client) = start_cluster(1).await;
    let create_batch = |id| vec![create_document(id, "imported")];
    let mut late = begin_keyed_batches(&client, "key").await;
    let mut retry = begin_keyed_batches(&client, "key").await;
    for id in ["a", "b"] {
        late.apply_batch(create_batch(id)).await.unwrap();
        add_label(&client, id).await;
    }
    for id in ["a", "b"] {
        retry.apply_batch(create_batch(id)).await.unwrap();
    }
    assert_eq!(retry.finish(create_batch("c")).await.unwrap(), 3);
    assert_eq!(search_ids(&client, "imported").await, ["a", "b", "c"]);
    assert_eq!(search_ids(&client, "privileged").await, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_that_readers_refuse_is_neither_acknowledged_nor_taken_for_done() {
    let (_servers, client) = start_cluster(1).await;
    let batch = vec![create_document("a", "imported"), create_document("b", "imported")];
    // A write after the first round's read makes readers refuse it, and the second round fails.
    let (writer, has_written) = (client.clone(), Arc::new(AtomicBool::new(false)));
    let write_once = move || {
        let (writer, is_second_round) = (writer.clone(), has_written.swap(true, Relaxed));
        async move {
            match is_second_round {
                true => Err(Error::Superseded),
                false => writer.put_document(create_document("a", "edited")).await.map(drop),
            }
        }
    };
    let attempt = client.begin_attempt(Some("key"), None);
    let job = client.begin_job(&attempt, JobKind::Import, attempt.hash_request(&[])).await.unwrap();
    // No import could decode this progress.
    let next = job.load_progress::<u64>(0).await.unwrap().advance(2, &u64::MAX);
    let step = job.get_attempt().begin_step(None).with_job_step(move || {
        let (write, next) = (write_once(), next.clone());
        async move { write.await.map(|()| next) }
    });
    let operations = batch.iter().cloned().map(Operation::Put).collect();
    let result = client.apply_attempt(operations, &step, &Restriction::default()).await;
    assert!(matches!(result, Err(Error::Superseded)), "{result:?}");

    assert!(job.get_step_index(0) > 0);

    assert_eq!(begin_keyed_batches(&client, "key").await.finish(batch).await.unwrap(), 2);
    assert_eq!(search_ids(&client, "imported").await, ["b"]);
    assert_eq!(search_ids(&client, "edited").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn atomic_retry_with_further_lines_is_refused() {
    let (_servers, client) = start_cluster(1).await;
    let documents = ["a", "b"].map(|id| create_document(id, "imported")).to_vec();
    let mut failed = begin_keyed_batches(&client, "key").await;
    failed.apply_batch(documents[..1].to_vec()).await.unwrap();
    drop(failed);
    let result = begin_keyed_batches(&client, "key").await.finish_atomically(documents).await;
    assert!(matches!(result, Err(Error::IdempotencyKeyReused)), "{result:?}");
    assert_eq!(search_ids(&client, "imported").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_batch_is_not_refused_for_a_change_that_followed_its_retry() {
    let (servers, client) = start_cluster(1).await;
    let late_client = connect_client(&servers).await;
    let mut late = begin_keyed_batches(&late_client, "key").await;
    late.protect_content(ContentCheck::new(late_client.clone(), Restriction::default()).into());
    let batch = vec![create_document("a", "imported")];
    let is_first_update = AtomicBool::new(true);
    let (mut reached, resume) = block_command(&servers, move |command| {
        matches!(command, Command::Update(_)) && is_first_update.swap(false, Relaxed)
    });
    let retry_and_edit = async {
        reached.recv().await;
        begin_keyed_batches(&client, "key").await.apply_batch(batch.clone()).await.unwrap();
        let edited =
            Document { body: Body::Text("lease".into()), ..create_document("a", "edited") };
        client.put_document(edited).await.unwrap();
        drop(resume);
    };
    let (result, ()) = tokio::join!(late.apply_batch(batch.clone()), retry_and_edit);
    assert!(matches!(result, Ok(()) | Err(Error::Superseded)), "{result:?}");
    assert_eq!(search_ids(&client, "edited").await, ["a"]);
}

/// Begins an import whose first line, that of the document `a`, would erase its content.
async fn begin_skipping_batches(client: &Client) -> (BatchImporter, Arc<ContentCheck>) {
    let document = Document { body: Body::Text("lease".into()), ..create_document("a", "") };
    client.put_document(document).await.unwrap();
    let check = Arc::new(ContentCheck::new(client.clone(), Restriction::default()));
    let mut importer = begin_keyed_batches(client, "key").await;
    importer.protect_content(check.clone());
    check.skip_ids_with_content(&["a".into()]).await.unwrap();
    check.record_skipped_line(1, "a");
    (importer, check)
}

#[tokio::test(flavor = "multi_thread")]
async fn skipped_line_is_not_stored_by_a_later_line_that_was_only_read() {
    let (_servers, client) = start_cluster(1).await;
    let batch = ["a", "b"].map(|id| create_document(id, "imported")).to_vec();
    let (mut failed, check) = begin_skipping_batches(&client).await;
    check.record_content_line(3, "a");
    failed.apply_batch(batch.clone()).await.unwrap();
    drop(failed);
    let result = begin_keyed_batches(&client, "key").await.finish(batch).await;
    assert!(matches!(result, Err(Error::InvalidInput { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn attempt_does_not_acknowledge_a_line_that_a_concurrent_one_has_skipped() {
    let (_servers, client) = start_cluster(1).await;
    let batch = ["a", "b"].map(|id| create_document(id, "imported")).to_vec();
    let (mut skipping, _) = begin_skipping_batches(&client).await;
    let mut replacing = begin_keyed_batches(&client, "key").await;
    skipping.apply_batch(batch.clone()).await.unwrap();
    let result = replacing.finish(batch).await;
    assert!(matches!(result, Err(Error::Superseded)), "{result:?}");
}
