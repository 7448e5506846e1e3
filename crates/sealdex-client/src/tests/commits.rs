//! Commands that were prepared against one state and arrive after it has changed.

use std::sync::atomic::{AtomicUsize, Ordering};

use sealdex_protocol::message::Response;
use std::sync::Arc;

use sealdex_protocol::catalog::{Envelope, ObjectLayout};
use sealdex_protocol::command::{Command, Publication, Rejection, RepairCommand};
use sealdex_protocol::command::{Task, Update, Upload};
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{ObjectId, ServerAddress, ServerId, SessionId};
use sealdex_storage::{read_object, rewrite_object};
use sealdex_transport::Lane;

use super::*;

const OBJECT: ObjectId = ObjectId([1; 16]);

fn create_state(server_count: u16) -> ClusterState {
    let create_address = |number| ServerAddress { number, address: String::new() };
    ClusterState::new(&Vec::from_iter((1..=server_count).map(create_address)))
}

fn open_session(state: &mut ClusterState, task: Task) -> SessionId {
    state.apply(&Command::OpenSession(task)).unwrap();
    SessionId(state.index)
}

fn create_layout(generation: u64, holder_count: u16) -> Arc<ObjectLayout> {
    let holders = (1..=holder_count).map(|number| Some(ServerId { number, incarnation: 0 }));
    Arc::new(ObjectLayout { length: 1, generation, data_fragments: 1, holders: holders.collect() })
}

fn create_update(session: SessionId, read_index: Option<u64>) -> Command {
    let records = Envelope { objects: vec![OBJECT], ..Envelope::default() };
    let uploads = vec![Upload { session, object: OBJECT, layout: create_layout(1, 3) }];
    Command::Update(Update { records, record_bytes: 1, uploads, read_index })
}

fn create_publication(session: SessionId, version: u64) -> Command {
    let (runs, deletions, is_cumulative, uploads) = Default::default();
    Command::Publish(Publication { session, version, runs, deletions, is_cumulative, uploads })
}

#[test]
fn object_is_durable_only_with_a_spare_fragment_for_each_server_of_a_minority() {
    for (server_count, data_fragments, required_count) in [(4, 2, 3), (5, 2, 4), (40, 14, 33)] {
        let membership = create_state(server_count).membership;
        let mut layout = Arc::unwrap_or_clone(create_layout(1, required_count));
        layout.data_fragments = data_fragments;
        assert!(membership.is_durable(&layout));
        let (duplicate, replaced) = (layout.holders[1], ServerId { number: 1, incarnation: 1 });
        for holder in [None, duplicate, Some(replaced)] {
            layout.holders[0] = holder;
            assert!(!membership.is_durable(&layout), "{server_count} servers, {layout:?}");
        }
    }
}

#[test]
fn update_cannot_reference_an_upload_of_an_expired_session() {
    let mut state = create_state(3);
    let session = open_session(&mut state, Task::Upload);
    let update = create_update(session, None);
    assert!(state.clone().apply(&update).is_ok());
    state.apply(&Command::CloseSession(session)).unwrap();
    assert_eq!(state.apply(&update), Err(Rejection::SessionClosed(session)));
}

#[test]
fn second_publication_for_one_catalog_version_is_rejected() {
    let mut state = create_state(3);
    let [seal, import] = [Task::Seal, Task::Import].map(|task| open_session(&mut state, task));
    state.apply(&create_publication(import, 1)).unwrap();
    assert_eq!(state.apply(&create_publication(seal, 1)), Err(Rejection::Conflict));
    assert!(state.apply(&create_publication(seal, 2)).is_ok());
}

#[test]
fn access_check_is_invalid_after_a_seal_begins_or_an_import_commits() {
    let mut state = create_state(3);
    let [upload, import] = [Task::Upload, Task::Import].map(|task| open_session(&mut state, task));
    for command in [Command::OpenSession(Task::Seal), create_publication(import, 1)] {
        let outdated = create_update(upload, Some(state.index));
        state.apply(&command).unwrap();
        assert_eq!(state.apply(&outdated), Err(Rejection::Conflict));
        assert!(state.apply(&create_update(upload, Some(state.index))).is_ok());
    }
}

#[test]
fn catalog_switches_only_to_a_durable_and_current_encoding_of_an_open_session() {
    let mut state = create_state(3);
    let [upload, session] = [Task::Upload, Task::Repair].map(|task| open_session(&mut state, task));
    state.apply(&create_update(upload, None)).unwrap();
    let create_switch = |expected_generation, layout| {
        let (object, expected) = (OBJECT, create_layout(expected_generation, 3));
        Command::Repair(RepairCommand::SetObjectLayout { session, object, expected, layout })
    };
    let not_durable = create_switch(1, create_layout(2, 1));
    assert_eq!(state.apply(&not_durable), Err(Rejection::NotDurable(OBJECT)));
    state.apply(&create_switch(1, create_layout(2, 3))).unwrap();
    assert_eq!(state.apply(&create_switch(1, create_layout(3, 3))), Err(Rejection::Conflict));
    // A late update that shares the object must not restore the deleted generation.
    state.apply(&create_update(upload, None)).unwrap();
    state.apply(&Command::CloseSession(session)).unwrap();
    let expired = create_switch(2, create_layout(3, 3));
    assert_eq!(state.apply(&expired), Err(Rejection::SessionClosed(session)));
    assert_eq!(state.objects.get_layout(OBJECT), Some(create_layout(2, 3)));
}

#[tokio::test(flavor = "multi_thread")]
async fn object_survives_an_uncommitted_encoding_and_the_loss_of_a_minority() {
    let (mut servers, client) = start_cluster(5).await;
    import_documents(&client, create_corpus(50)).await;
    let cluster = &client.0.cluster;
    let (connections, membership) = (&cluster.context.connections, cluster.get_membership());
    let (object, layout) = cluster.read_state(|state| {
        let (object, layout) = state.objects.iter_range(..).next().unwrap();
        (object, layout.clone())
    });
    let read_data =
        || read_object(connections, &membership, object, &layout, 0..layout.length, Lane::Bulk);
    let expected = read_data().await.unwrap();
    let session = cluster.open_session(Task::Upload).await.unwrap();
    let rewrite = rewrite_object(connections, &membership, session.id, object, expected.clone(), 1);
    assert_ne!(rewrite.await.unwrap().generation, layout.generation);
    cluster.propose_command(Command::CloseSession(session.id)).await.unwrap().unwrap();
    client.synchronize().await.unwrap();
    client.0.indexer.purge_servers().await.unwrap();
    servers.stop_server(0).await;
    servers.stop_server(1).await;
    assert_eq!(read_data().await.unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_barriers_do_not_each_download_a_large_backlog() {
    const SETTING_COUNT: u64 = 40;
    let (servers, writer) = start_cluster(1).await;
    let reader = create_passive_client(&servers);
    reader.synchronize().await.unwrap();
    for version in 0..SETTING_COUNT {
        assert!(writer.put_setting("large", version, &[0; 30_000]).await.unwrap());
    }
    let download_count = Arc::new(AtomicUsize::new(0));
    let shared_count = download_count.clone();
    servers.set_interceptor(
        0,
        Some(Arc::new(move |_| {
            let download_count = shared_count.clone();
            Box::new(move |result| {
                if let Ok(Response::Synced(reply)) = result
                    && sealdex_protocol::codec::encode(reply).len() > 1_000_000
                    && download_count.fetch_add(1, Ordering::Relaxed) == 0
                {
                    // The other barriers begin during the first transfer.
                    std::thread::sleep(Duration::from_millis(500));
                }
            })
        })),
    );
    let barriers = (0..20).map(async |index| {
        tokio::time::sleep(Duration::from_millis(20 * index)).await;
        reader.synchronize().await.unwrap();
        assert_eq!(reader.get_setting_version("large"), SETTING_COUNT);
    });
    futures::future::join_all(barriers).await;
    assert_eq!(download_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn update_never_follows_its_revocation_however_many_settings_precede_that() {
    let (servers, admin) = start_cluster(1).await;
    for earlier_count in 0..8 {
        let (writer, name) = (create_passive_client(&servers), format!("keys/{earlier_count}"));
        admin.put_document(create_document("d", "all")).await.unwrap();
        writer.synchronize().await.unwrap();
        let (attempt, replica, other) =
            (writer.begin_attempt(None, None), writer.clone(), admin.clone());
        // Each check is followed by a write of the setting, and the last write is the revocation.
        attempt.set_access_check(move || {
            if replica.get_setting_version(&name) > earlier_count {
                return Err(Error::Unauthorized { reason: "the key is revoked".into() });
            }
            let write = other.put_setting(&name, other.get_setting_version(&name), &[]);
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(write))?;
            Ok(())
        });
        let operations = vec![Operation::Delete("d".into())];
        let result = writer.apply_attempt(operations, &attempt, &Restriction::default()).await;
        assert!(matches!(result, Err(Error::Unauthorized { .. })), "{earlier_count}: {result:?}");
        assert_eq!(search_ids(&admin, "all").await, ["d"]);
    }
}
