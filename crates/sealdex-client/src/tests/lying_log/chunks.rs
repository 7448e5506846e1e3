//! States and backlogs of several chunks.

use std::sync::atomic::{AtomicUsize, Ordering};

use sealdex_protocol::limits::CHUNK_BYTES;

use super::*;

const SETTING_BYTES: usize = CHUNK_BYTES / 8;

/// Adds two and a half chunks to the state and to the log.
async fn write_settings(writer: &Client, prefix: &str) {
    for number in 0..20 {
        let name = format!("{prefix}-{number}");
        assert!(writer.put_setting(&name, 0, &vec![number; SETTING_BYTES]).await.unwrap());
    }
    wait_for_all_servers(writer).await;
}

async fn check_settings(reader: &Client, prefix: &str) {
    assert!(try_search(reader).await);
    for number in 0..20 {
        let setting = reader.get_setting(&format!("{prefix}-{number}")).unwrap().unwrap();
        assert!(setting.value == vec![number; SETTING_BYTES]);
    }
}

/// Returns a scenario with a large checkpoint, and the index of its leader.
async fn start_large_scenario() -> (Scenario, usize) {
    let scenario = Scenario::start(3).await;
    write_settings(&scenario.writer, "early").await;
    scenario.writer.0.cluster.log.commit_checkpoint().await.unwrap();
    wait_for_all_servers(&scenario.writer).await;
    let leader_index = wait_for_leader_index(&scenario.writer).await;
    (scenario, leader_index)
}

fn is_chunk_request(request: &Request) -> bool {
    matches!(request, Request::GetStateChunk { .. } | Request::GetCommandChunk(_))
}

/// Changes one byte of a setting in each chunk of a state, and counts those chunks.
fn falsify_state(chunk_count: Arc<AtomicUsize>) -> Interceptor {
    Arc::new(move |_| {
        let chunk_count = chunk_count.clone();
        edit_response(move |response| {
            if let Response::StateChunk(chunk) = response {
                let mut bytes = chunk.to_vec();
                bytes[chunk.len() / 3] ^= 1;
                *chunk = bytes.into();
                chunk_count.fetch_add(1, Ordering::Relaxed);
            }
        })
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn followers_serve_a_large_state_and_take_over_from_each_other() {
    let (Scenario { servers, writer: _writer, .. }, leader_index) = start_large_scenario().await;
    servers.set_interceptor(leader_index, Some(refuse_requests(is_chunk_request)));
    // Whichever follower is asked first, it fails after one chunk.
    let first_server = Arc::new(std::sync::OnceLock::new());
    for index in (0..3).filter(|&index| index != leader_index) {
        let (first_server, refusal) = (first_server.clone(), refuse_requests(|_| true));
        let fail_midway: Interceptor = Arc::new(move |request| match request {
            Request::GetStateChunk { offset, .. }
                if *first_server.get_or_init(|| index) == index && *offset > 0 =>
            {
                refusal(request)
            }
            _ => edit_response(|_| ()),
        });
        servers.set_interceptor(index, Some(fail_midway));
    }
    let reader = connect_client(&servers).await;
    check_settings(&reader, "early").await;
    assert!(first_server.get().is_some());
    assert!(list_quarantined(&reader).is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn false_chunks_of_followers_are_not_blamed_on_the_leader() {
    let (Scenario { servers, writer: _writer, .. }, leader_index) = start_large_scenario().await;
    let chunk_count = Arc::new(AtomicUsize::new(0));
    for index in (0..3).filter(|&index| index != leader_index) {
        servers.set_interceptor(index, Some(falsify_state(chunk_count.clone())));
    }
    let reader = connect_client(&servers).await;
    check_settings(&reader, "early").await;
    assert!(chunk_count.load(Ordering::Relaxed) >= 3);
    assert!(!list_quarantined(&reader).contains(&(leader_index as u16 + 1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn state_that_all_servers_falsify_is_never_installed() {
    let (Scenario { servers, writer: _writer, .. }, _) = start_large_scenario().await;
    let chunk_count = Arc::new(AtomicUsize::new(0));
    (0..3).for_each(|index| {
        servers.set_interceptor(index, Some(falsify_state(chunk_count.clone())));
    });
    let reader = create_passive_client(&servers);
    tokio::select! {
        result = async {
            while reader.synchronize().await.is_err() {}
        } => panic!("a false state was accepted: {result:?}"),
        () = wait_until(async || !list_quarantined(&reader).is_empty()) => {}
    }
    assert_eq!(reader.0.cluster.get_index(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reader_that_is_far_behind_gets_its_commands_in_chunks() {
    let Scenario { servers, writer, reader } = Scenario::start(3).await;
    let chunk_count = Arc::new(AtomicUsize::new(0));
    let counter = chunk_count.clone();
    let count_chunks: Interceptor = Arc::new(move |request| {
        counter.fetch_add(matches!(request, Request::GetCommandChunk(_)).into(), Ordering::Relaxed);
        edit_response(|_| ())
    });
    write_settings(&writer, "late").await;
    (0..3).for_each(|index| servers.set_interceptor(index, Some(count_chunks.clone())));
    wait_until(async || reader.synchronize().await.is_ok()).await;
    check_settings(&reader, "late").await;
    assert!(chunk_count.load(Ordering::Relaxed) >= 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn emptied_server_installs_a_snapshot_of_several_chunks() {
    let (Scenario { mut servers, writer, .. }, leader_index) = start_large_scenario().await;
    writer.0.indexer.purge_servers().await.unwrap();
    let emptied_index = (leader_index + 1) % 3;
    servers.stop_server(emptied_index).await;
    std::fs::remove_dir_all(servers.data_directory(emptied_index).join("log")).unwrap();
    servers.start_server(emptied_index).await;
    wait_until(async || {
        writer.get_status().await.is_ok_and(|status| {
            !status.membership_change_pending
                && status.servers.iter().any(|server| server.incarnation > 0)
        })
    })
    .await;
    wait_for_all_servers(&writer).await;
    writer.0.cluster.log.commit_checkpoint().await.unwrap();
    for index in (0..3).filter(|&index| index != emptied_index) {
        servers.set_interceptor(index, Some(refuse_requests(is_chunk_request)));
    }
    wait_for_all_servers(&writer).await;
    check_settings(&connect_client(&servers).await, "early").await;
}
