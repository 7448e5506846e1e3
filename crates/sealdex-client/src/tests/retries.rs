//! Attempts that resume after a retry of them was acknowledged.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::StreamExt;
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::limits::{DEDUPLICATION_WINDOW, MAX_MATCH_BATCH_DOCUMENTS, SESSION_TIMEOUT};

use super::overlapping_imports::block_final_command;
use super::*;

async fn add_corpus(client: &Client, attempt: Attempt, count: usize) -> Result<Importer> {
    let mut importer = client.begin_import_attempt(attempt, std::env::temp_dir()).await?;
    let mut encoded = EncodedDocuments::default();
    create_corpus(count).into_iter().try_for_each(|document| encoded.push(document))?;
    importer.add_documents(encoded).await?;
    Ok(importer)
}

async fn import_corpus(client: &Client, key: Option<&str>, count: usize) -> Result<u64> {
    add_corpus(client, client.begin_attempt(key, None), count).await?.finish().await
}

async fn delete_and_seal(client: &Client, id: &str) {
    client.delete_document(id).await.unwrap();
    client.seal().await.unwrap();
}

/// Begins an attempt without a key, as a gateway does.
fn begin_remote_attempt(client: &Client) -> Attempt {
    client.begin_attempt(None, Some(client.0.clock.take_sample(client.0.cluster.get_index())))
}

async fn put_attempt(client: &Client, attempt: &Attempt, id: &str) -> Result<()> {
    let operations = vec![Operation::Put(create_document(id, "all"))];
    client.apply_attempt(operations, attempt, &Restriction::default()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn import_whose_session_expired_publishes_nothing() {
    let (_servers, client) = start_cluster(1).await;
    let paused = add_corpus(&client, client.begin_attempt(None, None), 2).await.unwrap();
    let cluster = &client.0.cluster;
    for session in cluster.read_state(|state| Vec::from_iter(state.sessions.keys().copied())) {
        cluster.propose_command(Command::CloseSession(session)).await.unwrap().unwrap();
    }
    assert!(matches!(paused.finish().await, Err(Error::Unavailable { .. })));
    assert!(search_ids(&client, "all").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn import_that_its_retry_overtook_does_not_undo_a_later_delete() {
    let (servers, client) = start_cluster(1).await;
    let other = connect_client(&servers).await;
    let paused = add_corpus(&client, client.begin_attempt(None, None), 2).await.unwrap();
    import_corpus(&other, None, 2).await.unwrap();
    delete_and_seal(&other, "d0").await;
    assert_eq!(paused.finish().await.unwrap(), 2);
    assert_eq!(search_ids(&client, "all").await, ["d1"]);

    // The same documents again are a new import.
    import_corpus(&client, None, 2).await.unwrap();
    assert_eq!(search_ids(&client, "all").await, ["d0", "d1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_without_a_key_that_waited_unread_during_a_pause_are_refused() {
    let (servers, client) = start_cluster(1).await;
    let other = connect_client(&servers).await;
    let unread = client.begin_attempt(None, None);
    import_corpus(&other, None, 2).await.unwrap();
    delete_and_seal(&other, "d0").await;
    client.0.clock.simulate_pause(Duration::from_secs(1));
    let importer = add_corpus(&client, unread.clone(), 2).await.unwrap();
    assert!(matches!(importer.finish().await, Err(Error::Superseded)));
    client.0.clock.simulate_pause(SESSION_TIMEOUT);
    assert!(matches!(put_attempt(&client, &unread, "d0").await, Err(Error::Unavailable { .. })));
    assert_eq!(search_ids(&client, "all").await, ["d1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_with_a_used_key_is_a_replay_or_an_error() {
    let (_servers, client) = start_cluster(1).await;
    import_corpus(&client, Some("key"), 2).await.unwrap();
    delete_and_seal(&client, "d0").await;
    assert_eq!(import_corpus(&client, Some("key"), 2).await.unwrap(), 2);
    let different = import_corpus(&client, Some("key"), 3).await;
    assert!(matches!(different, Err(Error::IdempotencyKeyReused)));
    assert_eq!(search_ids(&client, "all").await, ["d1"]);
}

/// Applies more commands than the log remembers.
pub(super) async fn overflow_deduplication_window(client: &Client) {
    let cluster = &client.0.cluster;
    let session = cluster.open_session(Task::Upload).await.unwrap();
    for _ in 0..3 {
        let commands = futures::stream::iter(0..DEDUPLICATION_WINDOW * 3 / 8);
        let renew = |_| async {
            cluster.propose_command(Command::RenewSession(session.id)).await.unwrap().unwrap();
        };
        commands.for_each_concurrent(2048, renew).await;
        // Gives the attempts time to renew, however fast the commands are.
        client.synchronize().await.unwrap();
        tokio::time::sleep(Duration::from_millis(1500)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn attempt_older_than_the_window_applies_only_if_no_retry_has() {
    let (_servers, client) = start_cluster(1).await;
    let [retried, slow] = ["retried", "slow"].map(|key| client.begin_attempt(Some(key), None));
    let without_key = begin_remote_attempt(&client);
    without_key.synchronize().await.unwrap();
    let slow_step = without_key.begin_step(without_key.hash_request(b"slow"));
    put_attempt(&client, &client.begin_attempt(Some("retried"), None), "retried").await.unwrap();
    client.delete_document("retried").await.unwrap();

    overflow_deduplication_window(&client).await;
    assert!(matches!(
        put_attempt(&client, &retried, "retried").await,
        Err(Error::Unavailable { .. })
    ));
    assert!(put_attempt(&client, &without_key, "retried").await.is_err());
    assert!(slow_step.put_setting(&[], "slow", 0, &[]).await.unwrap());
    put_attempt(&client, &slow, "slow").await.unwrap();
    assert_eq!(search_ids(&client, "all").await, ["slow"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn key_cannot_be_reused_for_a_file_with_other_words_or_another_media_type() {
    let (_servers, client) = start_cluster(1).await;
    let put_file = |media_type: &str, words: &str| {
        let body = Body::File {
            name: "scan".into(),
            media_type: media_type.into(),
            words: split_words(words),
            content: Bytes::from("bytes").into(),
            source: None,
            extracted: None,
        };
        let document = Document { body, ..create_document("scan", "") };
        client.apply_batch(vec![Operation::Put(document)], Some("key"))
    };
    for _ in 0..2 {
        put_file("image/png", "lease").await.unwrap();
    }
    for (media_type, words) in [("image/png", "deed"), ("image/gif", "lease")] {
        assert!(matches!(put_file(media_type, words).await, Err(Error::IdempotencyKeyReused)));
    }
}

/// Starts an import that publishes each document by itself.
async fn begin_chunked_import(servers: &InProcessCluster, key: Option<&str>) -> Importer {
    let mut config = create_config(servers);
    config.indexer.import_chunk_bytes = 1;
    let client = Client::connect(config).await.unwrap();
    let attempt = client.begin_attempt(key, None);
    client.begin_import_attempt(attempt, std::env::temp_dir()).await.unwrap()
}

async fn add_document(importer: &mut Importer, id: &str, keywords: &str) -> Result<()> {
    let mut encoded = EncodedDocuments::default();
    encoded.push(create_document(id, keywords))?;
    importer.add_documents(encoded).await
}

#[tokio::test(flavor = "multi_thread")]
async fn chunk_of_an_import_that_its_retry_overtook_does_not_undo_a_later_delete() {
    for published_count in 0..2 {
        let (servers, client) = start_cluster(1).await;
        let ids = ["a", "b", "c"];
        let mut paused = begin_chunked_import(&servers, None).await;
        for id in &ids[..published_count] {
            add_document(&mut paused, id, "all").await.unwrap();
        }
        import_documents(&client, ids.map(|id| create_document(id, "all")).into()).await;
        let id = ids[published_count];
        delete_and_seal(&client, id).await;
        let result = add_document(&mut paused, id, "all").await;
        assert_eq!(client.get_document(id).await.unwrap().map(drop), None);
        assert!(matches!(result, Err(Error::Superseded | Error::OutcomeUnknown { .. })));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn chunk_of_one_attempt_does_not_override_a_later_line_of_another() {
    let key = Some("key");
    let cases = [(None, true, false), (key, true, false), (key, false, false), (key, false, true)];
    for (key, is_stale_attempt_first, has_read_progress) in cases {
        let (servers, client) = start_cluster(1).await;
        // An attempt reads the progress when it begins.
        let begin_if = async |is_due: bool| match is_due {
            true => Some(begin_chunked_import(&servers, key).await),
            false => None,
        };
        let earlier = begin_if(is_stale_attempt_first).await;
        let mut awaited = begin_chunked_import(&servers, key).await;
        let concurrent = begin_if(has_read_progress).await;
        for keyword in ["old", "new"] {
            add_document(&mut awaited, "d", keyword).await.unwrap();
        }
        assert!(awaited.publish_documents().await.unwrap());
        let mut stale = match earlier.or(concurrent) {
            Some(importer) => importer,
            None => begin_chunked_import(&servers, key).await,
        };
        _ = add_document(&mut stale, "d", "old").await;
        let result = awaited.finish().await;
        // It has published, so no error may say that it applied nothing.
        assert!(matches!(result, Ok(_) | Err(Error::OutcomeUnknown { .. })), "{result:?}");
        let is_acknowledged = result.is_ok();
        assert_eq!(search_ids(&client, "new").await, ["d"]);
        // A later attempt that has begun to publish must not be made to skip its remaining chunks.
        assert_eq!(is_acknowledged, !has_read_progress);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn chunked_import_is_not_stopped_by_an_import_of_other_documents() {
    let (servers, client) = start_cluster(1).await;
    let mut importer = begin_chunked_import(&servers, None).await;
    add_document(&mut importer, "a", "all").await.unwrap();
    import_corpus(&client, None, 1).await.unwrap();
    add_document(&mut importer, "b", "all").await.unwrap();
    importer.finish().await.unwrap();
    assert_eq!(search_ids(&client, "all").await, ["a", "b", "d0"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_whose_retry_has_left_the_recent_imports_does_not_undo_a_later_delete() {
    let (servers, client) = start_cluster(1).await;
    let other = connect_client(&servers).await;
    let unread = begin_remote_attempt(&client);
    let running = add_corpus(&client, client.begin_attempt(None, None), 2).await.unwrap();
    let unrelated = client.begin_import().await.unwrap();
    import_corpus(&other, None, 2).await.unwrap();
    delete_and_seal(&other, "d0").await;
    for _ in 0..256 {
        import_corpus(&other, None, 0).await.unwrap();
    }
    let importer = add_corpus(&client, unread, 2).await.unwrap();
    assert!(matches!(importer.finish().await, Err(Error::Superseded)));
    assert_eq!(running.finish().await.unwrap(), 2);
    finish_import(unrelated, vec![create_document("other", "all")]).await;
    assert_eq!(search_ids(&client, "all").await, ["d1", "other"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn request_that_waited_during_a_stall_replaces_nothing_that_another_request_wrote() {
    let (servers, client) = start_cluster(1).await;
    let other = connect_client(&servers).await;
    let [put, unrelated_put, import] = [(); 3].map(|()| begin_remote_attempt(&client));
    let arrival = client.0.clock.take_sample(client.get_log_index());
    let keyed_import = client.begin_attempt(Some("key"), Some(arrival));
    other.put_document(create_document("d0", "final")).await.unwrap();
    client.0.clock.simulate_pause(arrival::MIN_STALL);
    assert!(matches!(put_attempt(&client, &put, "d0").await, Err(Error::Superseded)));
    put_attempt(&client, &unrelated_put, "unrelated").await.unwrap();

    import_documents(&other, vec![create_document("d1", "final")]).await;
    assert!(matches!(add_corpus(&client, import, 2).await, Err(Error::Superseded)));
    // A key exempts an import from that check, but not from yielding to one that began in the stall.
    let importer = add_corpus(&client, keyed_import, 2).await.unwrap();
    assert!(matches!(importer.finish().await, Err(Error::Superseded)));
    assert_eq!(search_ids(&client, "final").await, ["d0", "d1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn final_command_of_an_import_does_not_make_its_retry_skip_a_later_line() {
    let (servers, client) = start_cluster(1).await;
    let mut first = begin_chunked_import(&servers, Some("key")).await;
    client.synchronize().await.unwrap();
    let (mut reached, resume) = block_final_command(&servers, &client);
    for keyword in ["old", "new"] {
        add_document(&mut first, "d", keyword).await.unwrap();
    }
    let first = tokio::spawn(first.finish());
    reached.recv().await.unwrap();
    let mut retry = begin_chunked_import(&servers, Some("key")).await;
    add_document(&mut retry, "d", "old").await.unwrap();
    drop(resume);
    _ = first.await.unwrap();
    add_document(&mut retry, "d", "new").await.unwrap();
    retry.finish().await.unwrap();
    assert_eq!(search_ids(&client, "new").await, ["d"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn attempt_that_adopts_an_equal_request_records_its_key() {
    let (_servers, client) = start_cluster(1).await;
    let mut adopting = client.begin_attempt(Some("key"), None);
    adopting.enable_repeat_detection();
    adopting.synchronize().await.unwrap();
    put_attempt(&client, &client.begin_attempt(None, None), "d").await.unwrap();
    client.delete_document("d").await.unwrap();
    put_attempt(&client, &adopting, "d").await.unwrap();
    put_attempt(&client, &client.begin_attempt(Some("key"), None), "d").await.unwrap();
    assert!(search_ids(&client, "all").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_puts_of_one_document_log_a_bounded_number_of_commands() {
    const PUT_COUNT: u64 = 100;
    let (_servers, client) = start_cluster(1).await;
    let start_index = client.0.cluster.get_index();
    let put = async |number| {
        let operations = vec![Operation::Put(create_document("d", &format!("v{number}")))];
        client
            .apply_attempt(operations, &begin_remote_attempt(&client), &Restriction::default())
            .await
    };
    futures::future::try_join_all((0..PUT_COUNT).map(put)).await.unwrap();
    let command_count = client.0.cluster.get_index() - start_index;
    assert!(command_count < 4 * PUT_COUNT, "command_count = {command_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn attempts_of_a_change_by_query_change_each_document_once() {
    const MATCH_COUNT: usize = MAX_MATCH_BATCH_DOCUMENTS + 10;
    let relabel = MatchChange::Relabel(LabelChange::new(&["changed".into()], &[]).unwrap());
    for change in [relabel, MatchChange::Delete { expected_count: MATCH_COUNT as u64 }] {
        let (_servers, client) = start_cluster(1).await;
        import_documents(&client, create_corpus(MATCH_COUNT)).await;
        let ids = search_ids(&client, "all").await;
        let begin_update = async || {
            let query = ("all", sealdex_text::query::Query::Term("all".into()));
            let attempt = client.begin_attempt(Some("key"), None);
            client
                .begin_query_update(query, change.clone(), attempt, Restriction::default())
                .await
                .unwrap()
        };
        // The retry has searched, and is about to apply its first batch, when the first attempt
        // applies one batch and fails, and another client writes all documents again.
        let has_interfered = AtomicBool::new(false);
        let interfere = async || {
            let has_batch = AtomicBool::new(false);
            let fail_second_batch = || match has_batch.swap(true, Relaxed) {
                true => Err(Error::WrongMasterKey),
                false => Ok(()),
            };
            begin_update()
                .await
                .apply_to_matches(ids.clone(), fail_second_batch)
                .await
                .unwrap_err();
            import_documents(&client, create_corpus(MATCH_COUNT)).await;
        };
        let check_access = || {
            if !has_interfered.swap(true, Relaxed) {
                let runtime = tokio::runtime::Handle::current();
                tokio::task::block_in_place(|| runtime.block_on(interfere()));
            }
            Ok::<_, Error>(())
        };
        let mut retry = begin_update().await;
        retry.apply_to_matches(ids.clone(), check_access).await.unwrap();
        let unchanged_count =
            search_ids(&client, "all").await.len() - search_ids(&client, "changed").await.len();
        assert_eq!(unchanged_count, MAX_MATCH_BATCH_DOCUMENTS);
        assert_eq!(
            (retry.get_changed_count(), retry.count_all_changes()),
            (10, MATCH_COUNT as u64)
        );
    }
}
