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
#[should_panic(expected = "the state has")]
async fn open_scans_stay_within_their_limit_during_an_import() {
    let (_servers, client) = start_cluster(1).await;
    let mut state = client.0.cluster.read_state(ClusterState::clone);
    (0..192).for_each(|_| _ = open_session(&mut state, Task::Scan).unwrap());
    add_objects(&mut state);
    let state_bytes = codec::encode(&state).len();
    assert!(state_bytes < MAX_FRAME_BYTES / 3, "the state has {state_bytes} bytes");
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
