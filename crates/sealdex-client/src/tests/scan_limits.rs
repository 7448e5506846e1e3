//! Each scan has its own list of object IDs in the cluster state, which must fit one frame.

use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::{Command, Task, Update, Upload};
use sealdex_protocol::limits::MAX_FRAME_BYTES;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{ObjectId, SessionId, codec};

use super::*;

/// The full objects of 1 TiB.
const OBJECT_COUNT: u128 = 1 << 15;

fn open_session(state: &mut ClusterState, task: Task) -> Result<SessionId> {
    state.apply(&Command::OpenSession(task))?;
    Ok(SessionId(state.index))
}

fn add_objects(state: &mut ClusterState) {
    let session = open_session(state, Task::Upload).unwrap();
    let holders = vec![Some(state.membership.members[0].id)];
    let layout =
        std::sync::Arc::new(ObjectLayout { length: 1, generation: 0, data_fragments: 1, holders });
    let objects = Vec::from_iter((0..OBJECT_COUNT).map(|index| ObjectId(index.to_be_bytes())));
    let uploads = objects.iter().map(|&object| Upload { session, object, layout: layout.clone() });
    let uploads = uploads.collect();
    let records = sealdex_protocol::catalog::Envelope { ciphertext: vec![0].into(), objects };
    let update = Update { records, record_bytes: 1, uploads, read_index: None };
    state.apply(&Command::Update(update)).unwrap();
    state.apply(&Command::CloseSession(session)).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_scans_stay_within_their_limit_during_an_import() {
    let (_servers, client) = start_cluster(1).await;
    let mut state = client.0.cluster.read_state(ClusterState::clone);
    for _ in 0..192 {
        let scan = open_session(&mut state, Task::Scan).unwrap();
        state.apply(&Command::FixScan(scan)).unwrap();
    }
    add_objects(&mut state);
    let state_bytes = codec::encode(&state).len();
    assert!(state_bytes < 128 * OBJECT_COUNT as usize, "the state has {state_bytes} bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scans_are_refused_before_their_object_ids_fill_a_frame() {
    let (_servers, client) = start_cluster(1).await;
    let mut state = client.0.cluster.read_state(ClusterState::clone);
    add_objects(&mut state);
    let scans = Vec::from_iter((0..520).map_while(|_| open_session(&mut state, Task::Scan).ok()));
    let state_bytes = codec::encode(&state).len();
    assert!(state_bytes < MAX_FRAME_BYTES / 3, "{} scans, {state_bytes} bytes", scans.len());
    assert_eq!(scans.len(), 128);
    let error = open_session(&mut state, Task::Scan).unwrap_err();
    assert!(matches!(error, Error::Overloaded { .. }), "{error:?}");
    assert!(error.to_string().contains("4194304"), "{error}");
    // The limit binds neither updates nor the logs of earlier releases.
    open_session(&mut state, Task::Upload).unwrap();
    state.apply(&Command::CloseSession(scans[0])).unwrap();
    open_session(&mut state, Task::Scan).unwrap();
    open_session(&mut state, Task::LegacyScan).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_scans_keep_their_snapshot_and_no_later_object() {
    let (_servers, client) = start_cluster(1).await;
    import_documents(&client, vec![create_document("first", "a")]).await;
    let (.., scan) = client.open_scan().await.unwrap();
    let request = SearchRequest { keywords: split_words("a"), ..SearchRequest::default() };
    let versions = Vec::from_iter(client.search_versions(request).await.unwrap());
    let list_pinned_objects = || {
        client.0.cluster.read_state(|state| {
            let scans = state.sessions.values().filter(|session| session.task == Task::Scan);
            Vec::from_iter(scans.map(|scan| scan.pinned_objects.clone()))
        })
    };
    let expected = list_pinned_objects();
    assert_eq!(expected.len(), 2);

    client.delete_document("first").await.unwrap();
    client.put_document(create_document("second", "a")).await.unwrap();
    client.seal().await.unwrap();
    client.0.indexer.merge_runs(&plan_full_merge(&client, 0).await).await.unwrap();
    client.0.indexer.purge_servers().await.unwrap();
    assert_eq!(list_pinned_objects(), expected);
    let ids: Vec<_> = scan.map_ok(|document| document.id).try_collect().await.unwrap();
    assert_eq!(ids, ["first"]);
    assert_eq!(client.read_version(&versions[0]).await.unwrap().id, "first");
}
