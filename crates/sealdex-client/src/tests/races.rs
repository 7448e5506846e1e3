//! One fixed schedule for each race between updates, indexing, repair and searches.

use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::command::{Command, Rejection, Task, Update};
use sealdex_protocol::placement::{PlacementKey, get_preferred_replicas};

use super::*;
use crate::cluster::{ObjectWriter, Payload};
use crate::snapshot::{LoggedOperation, LoggedRule, LoggedUpdate};

/// Stops every server that holds the only segment. A majority of the 7 servers keeps running.
pub(super) async fn stop_replicas(servers: &mut InProcessCluster, client: &Client) {
    let mut replicas = Vec::new();
    // Until the preferred servers have the segment, repair may add a replica that would survive.
    wait_until(async || {
        let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
        let [run] = &catalog.runs[..] else { panic!("expected one run") };
        replicas.clone_from(&run.run.segment.replicas);
        let preferred = client.0.cluster.read_state(|state| {
            get_preferred_replicas(
                &state.membership,
                PlacementKey::from_run(&run.run, state.version),
            )
        });
        BTreeSet::from_iter(&replicas) == BTreeSet::from_iter(&preferred)
    })
    .await;
    // Repair would also reuse the unlisted file of a former substitute.
    client.0.indexer.purge_servers().await.unwrap();
    for replica in replicas {
        let index = servers.seeds().iter().position(|seed| seed.number == replica.number);
        servers.stop_server(index.unwrap()).await;
    }
}

pub(super) async fn rebuild_only_segment(client: &Client) {
    let run = plan_full_merge(client, 0).await.inputs[0];
    wait_until(async || client.0.indexer.rebuild_segment(run).await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_survives_log_truncation_and_the_loss_of_all_replicas() {
    let (mut servers, client) = start_cluster(7).await;
    import_documents(&client, create_corpus(3)).await;
    client.delete_document("d1").await.unwrap();
    client.seal().await.unwrap();
    client.0.indexer.purge_servers().await.unwrap();
    stop_replicas(&mut servers, &client).await;
    assert!(matches!(client.search(create_search("all")).await, Err(Error::Unavailable { .. })));
    rebuild_only_segment(&client).await;
    assert_eq!(search_ids(&connect_client(&servers).await, "all").await, ["d0", "d2"]);
}

/// An open bug: journal/bugs/open/searches-wait-for-rebuild.md. The disabled indexer stands for a slow rebuild.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the search failed although 4 of 7 servers run")]
async fn search_succeeds_while_a_minority_with_all_replicas_is_down() {
    let (mut servers, client) = start_cluster(7).await;
    import_documents(&client, create_corpus(3)).await;
    stop_replicas(&mut servers, &client).await;
    wait_until(async || client.0.cluster.run_barrier().await.is_ok()).await;
    let result = client.search(create_search("all")).await;
    let is_unavailable = matches!(result, Err(Error::Unavailable { .. }));
    assert!(!is_unavailable, "the search failed although 4 of 7 servers run");
    assert_eq!(result.unwrap().collect_ids().await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn unavailable_segment_does_not_block_deletes_or_seals() {
    let (mut servers, client) = start_cluster(7).await;
    import_documents(&client, create_corpus(3)).await;
    stop_replicas(&mut servers, &client).await;
    client.put_document(create_document("recent", "all")).await.unwrap();
    client.seal().await.unwrap();
    client.delete_document("recent").await.unwrap();
    client.delete_document("d1").await.unwrap();
    client.seal().await.unwrap();
    assert_eq!(client.get_status().await.unwrap().tail_operations, 0);
    rebuild_only_segment(&client).await;
    assert_eq!(search_ids(&client, "all").await, ["d0", "d2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_segment_is_rebuilt_in_the_background() {
    let (mut servers, client) = start_cluster(7).await;
    import_documents(&client, create_corpus(3)).await;
    let expected_runs = plan_full_merge(&client, 0).await.inputs;
    stop_replicas(&mut servers, &client).await;
    let config = ClientConfig { indexer: IndexerConfig::default(), ..create_config(&servers) };
    let _indexing_client = Client::connect(config).await.unwrap();
    wait_until(async || client.search(create_search("all")).await.is_ok()).await;
    assert_eq!(search_ids(&client, "all").await, ["d0", "d1", "d2"]);
    // A merge would have replaced the run as well as its segment.
    assert_eq!(plan_full_merge(&client, 0).await.inputs, expected_runs);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_fails_after_its_uploads_were_swept() {
    let (_servers, client) = start_cluster(3).await;
    import_documents(&client, create_corpus(2)).await;
    let indexer = &client.0.indexer;
    let merge = indexer.prepare_merge(&plan_full_merge(&client, 0).await).await.unwrap();
    let expiry = Command::CloseSession(merge.as_ref().unwrap().session.id);
    client.0.cluster.propose_command(expiry).await.unwrap().unwrap();
    client.synchronize().await.unwrap();
    indexer.purge_servers().await.unwrap();
    assert!(matches!(indexer.publish_if_claimed(merge).await, Err(Error::Unavailable { .. })));
    assert_eq!(search_ids(&client, "all").await, ["d0", "d1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn sweep_keeps_the_uploads_of_an_open_session() {
    let (_servers, client) = start_cluster(3).await;
    client.put_document(create_document("x", "a")).await.unwrap();
    let seal = client.0.indexer.prepare_seal().await.unwrap();
    client.0.indexer.purge_servers().await.unwrap();
    assert!(client.0.indexer.publish_if_claimed(seal).await.unwrap());
    assert_eq!(client.get_document("x").await.unwrap().unwrap().keywords, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_holds_in_both_orders_of_a_concurrent_seal_and_merge() {
    for is_seal_first in [true, false] {
        let (servers, client) = start_cluster(3).await;
        import_documents(&client, create_corpus(200)).await;
        client.delete_document("d6").await.unwrap();
        let indexer = &client.0.indexer;
        let merge = indexer.prepare_merge(&plan_full_merge(&client, 1).await).await.unwrap();
        let seal = indexer.prepare_seal().await.unwrap();
        for pending in if is_seal_first { [seal, merge] } else { [merge, seal] } {
            assert!(indexer.publish_if_claimed(pending).await.unwrap());
            for reader in [&client, &connect_client(&servers).await] {
                let ids = search_ids(reader, "all").await;
                assert_eq!((ids.len(), ids.contains(&"d6".into())), (199, false));
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_overrides_earlier_updates_and_later_updates_override_it() {
    let (_servers, client) = start_cluster(3).await;
    client.delete_document("d0").await.unwrap();
    let importer = client.begin_import().await.unwrap();
    client.delete_document("d1").await.unwrap();
    finish_import(importer, create_corpus(3)).await;
    assert_eq!(search_ids(&client, "all").await, ["d0", "d2"]);
    client.seal().await.unwrap();
    assert_eq!(search_ids(&client, "all").await, ["d0", "d2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn object_written_before_the_cluster_grew_cannot_commit() {
    let (mut servers, client) = start_cluster(3).await;
    let cluster = &client.0.cluster;
    let session = cluster.open_session(Task::Upload).await.unwrap();
    let mut writer = ObjectWriter::new(&cluster.servers, session.id);
    writer.append_bytes(b"content").await.unwrap();
    let uploads = writer.finish_uploads().await.unwrap();
    for _ in 0..4 {
        client.add_server(servers.add_server().await).await.unwrap();
    }
    wait_until(async || !client.get_status().await.unwrap().membership_change_pending).await;

    let object = uploads[0].object;
    let records = Envelope { objects: vec![object], ..Envelope::default() };
    let update = Command::Update(Update { records, record_bytes: 0, uploads, read_index: None });
    assert_eq!(cluster.propose_command(update).await.unwrap(), Err(Rejection::NotDurable(object)));
}

#[tokio::test(flavor = "multi_thread")]
async fn search_includes_a_seal_and_a_merge_that_only_its_barrier_reveals() {
    let (servers, writer) = start_cluster(3).await;
    import_documents(&writer, create_corpus(2)).await;
    // This reader does not follow the log, so round 1 always runs on outdated segments.
    let reader = create_passive_client(&servers);
    assert_eq!(search_ids(&reader, "all").await, ["d0", "d1"]);

    writer.put_document(create_document("new", "all")).await.unwrap();
    writer.seal().await.unwrap();
    assert_eq!(search_ids(&reader, "all").await, ["d0", "d1", "new"]);
    writer.delete_document("d0").await.unwrap();
    writer.0.indexer.merge_runs(&plan_full_merge(&writer, 0).await).await.unwrap();
    writer.0.indexer.purge_servers().await.unwrap();
    assert_eq!(search_ids(&reader, "all").await, ["d1", "new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_retry_through_another_client_does_not_resurrect_a_document() {
    let (servers, client) = start_cluster(3).await;
    let create_put = |keywords| vec![Operation::Put(create_document("x", keywords))];
    client.apply_batch(create_put("a"), Some("key")).await.unwrap();
    client.delete_document("x").await.unwrap();
    client.compact().await.unwrap();
    let other = connect_client(&servers).await;
    other.apply_batch(create_put("a"), Some("key")).await.unwrap();
    assert!(search_ids(&client, "a").await.is_empty());
    let reuse = other.apply_batch(create_put("b"), Some("key")).await;
    assert!(matches!(reuse, Err(Error::IdempotencyKeyReused)));
    assert!(search_ids(&client, "b").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn count_of_a_page_excludes_documents_that_the_tail_hides() {
    let (_servers, client) = start_cluster(3).await;
    import_documents(&client, create_corpus(2000)).await;
    let operations =
        vec![Operation::Delete("d5".into()), Operation::Put(create_document("d6", "other"))];
    client.apply_batch(operations, None).await.unwrap();
    let page = SearchRequest { limit: Some(1), ..create_search("all") };
    assert_eq!(client.search(page.clone()).await.unwrap().count(), 1998);
    client.0.indexer.merge_runs(&plan_full_merge(&client, 1).await).await.unwrap();
    assert_eq!(client.search(page).await.unwrap().count(), 1998);
}

#[tokio::test(flavor = "multi_thread")]
async fn merges_between_pages_neither_repeat_nor_skip_documents() {
    let (_servers, client) = start_cluster(3).await;
    import_documents(&client, create_corpus(3000)).await;
    let mut request = SearchRequest { limit: Some(1000), ..create_search("all") };
    let mut ids = BTreeSet::new();
    for depth in [2, 0, 1] {
        let mut page = client.search(request.clone()).await.unwrap();
        ids.extend(page.collect_ids().await.unwrap());
        request.cursor = page.cursor().map(str::to_owned);
        client.0.indexer.merge_runs(&plan_full_merge(&client, depth).await).await.unwrap();
    }
    assert_eq!((ids.len(), request.cursor), (3000, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn restricted_batch_is_refused_whole_if_a_document_was_concurrently_walled_off() {
    for (keywords, is_refused) in [("all walled", true), ("all open", false)] {
        let (servers, client) = start_cluster(3).await;
        let cluster = &client.0.cluster;
        import_documents(&client, create_corpus(2)).await;
        let read_index = cluster.get_index();
        client.put_document(create_document("d0", keywords)).await.unwrap();

        let deletes = ["d0", "d1"]
            .map(|id| LoggedOperation::new(cluster.keys.hash_document_id(id.as_bytes()), None));
        let rule = LoggedRule { require: Vec::new(), deny: vec!["walled".into()] };
        let guard = Some((read_index, rule));
        let update = LoggedUpdate { operations: deletes.into(), resolved_version: 0, guard };
        let payload = Payload::Inline(sealdex_protocol::codec::encode(&update).into());
        let records = cluster.servers.encrypt_envelope(
            sealdex_scheme::keys::Purpose::Update,
            &[],
            &payload,
            [],
        );
        let update =
            Update { records, record_bytes: 0, uploads: Vec::new(), read_index: Some(read_index) };
        let index = cluster.propose_command(Command::Update(update)).await.unwrap().unwrap();

        for _ in ["in the tail", "after a seal"] {
            for reader in [&client, &connect_client(&servers).await] {
                assert_eq!(search_ids(reader, "all").await.len(), if is_refused { 2 } else { 0 });
                let snapshot = reader.0.snapshots.lock_snapshot().await.unwrap();
                assert_eq!(
                    snapshot.is_update_refused(&reader.0.cluster, index).unwrap(),
                    is_refused
                );
            }
            client.seal().await.unwrap();
        }
    }
}
