//! Tests of repair and garbage collection on real servers.

mod fixture;
mod segment_versions;

use std::os::unix::fs::FileExt;
use std::path::Path;

use fixture::{Fixture, create_segment, generate_bytes, wait_until};
use sealdex_protocol::SegmentId;
use sealdex_protocol::command::{Command, MembershipCommand, Task};
use sealdex_protocol::message::{Request, Response, SegmentRequest, ServerError};
use sealdex_protocol::storage_message::{ChunkSource, FileKey, NewFile, StorageRequest};
use sealdex_segment::format::wire::opcode;
use sealdex_testkit::LogOptions;
use sealdex_transport::CallError;

/// Flips a byte in the first block of a fragment, or in the summary of a segment.
fn corrupt_file(path: &Path) {
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    let (mut byte, offset) = ([0], 500.min(file.metadata().unwrap().len() - 1));
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

async fn read_summary(
    fixture: &Fixture,
    index: usize,
    segment: SegmentId,
) -> Result<bytes::Bytes, ServerError> {
    let request =
        Request::Evaluate(vec![SegmentRequest { segment, body: vec![opcode::SUMMARY].into() }]);
    match fixture.call_server(index, &request).await.unwrap() {
        Response::Evaluated { mut replies, .. } => replies.remove(0),
        response => panic!("unexpected response: {response:?}"),
    }
}

#[tokio::test]
async fn files_survive_the_replacement_of_every_disk_in_turn() {
    let mut fixture = Fixture::start(5).await;
    for indexes in [0..2, 2..4, 4..5] {
        for index in indexes.clone() {
            fixture.cluster.stop_server(index).await;
            std::fs::remove_dir_all(fixture.cluster.data_directory(index)).unwrap();
        }
        for index in indexes {
            fixture.cluster.start_server(index).await;
            fixture
                .wait_for_state(|state| state.membership.members[index].id.incarnation != 0)
                .await;
        }
        fixture.wait_for_repair().await;
        fixture.check_objects().await;
    }
    for index in 0..5 {
        assert_eq!(fixture.verify_server(index).await, [""; 0]);
    }
}

#[tokio::test]
async fn all_replicas_of_a_segment_are_marked_down_before_the_liveness_timeout() {
    // It exceeds the timeout of `wait_for_state`.
    let options = LogOptions { liveness_timeout_milliseconds: 130_000, ..LogOptions::default() };
    let mut fixture = Fixture::start_with_options(7, options).await;
    for server in &fixture.get_state().await.catalog.runs[0].segment.replicas {
        fixture.cluster.stop_server(usize::from(server.number) - 1).await;
    }
    fixture
        .wait_for_state(|state| {
            state.membership.members.iter().filter(|member| member.is_down).count() == 3
        })
        .await;
}

#[tokio::test]
async fn files_follow_growth_and_the_removal_of_every_founder() {
    let mut fixture = Fixture::start(3).await;
    for _ in 0..6 {
        let address = fixture.cluster.add_server().await;
        fixture.commit_command(Command::Membership(MembershipCommand::AddServer(address))).await;
    }
    fixture.wait_for_repair().await;
    for number in 1..=4 {
        fixture.commit_command(Command::Membership(MembershipCommand::RemoveServer(number))).await;
    }
    assert_eq!(fixture.wait_for_repair().await.membership.members.len(), 5);
    for index in 0..6 {
        fixture.cluster.stop_server(index).await;
    }
    fixture.check_objects().await;
}

#[tokio::test]
async fn down_servers_are_substituted_and_degraded_objects_shrink_after_their_return() {
    let mut fixture = Fixture::start(5).await;
    fixture.cluster.stop_server(0).await;
    fixture.cluster.stop_server(1).await;
    fixture
        .wait_for_state(|state| state.membership.members[..2].iter().all(|member| member.is_down))
        .await;
    for run in &fixture.wait_for_repair().await.catalog.runs {
        for index in 2..5 {
            read_summary(&fixture, index, run.segment.id).await.unwrap();
        }
    }
    fixture.append_object(generate_bytes(10_000)).await;
    let count_degraded = |state: &sealdex_protocol::state::ClusterState| {
        state.objects.iter_range(..).filter(|(_, layout)| layout.data_fragments == 1).count()
    };
    assert_ne!(count_degraded(&fixture.get_state().await), 0);

    fixture.cluster.start_server(0).await;
    fixture.cluster.start_server(1).await;
    fixture.wait_for_state(|state| count_degraded(state) == 0).await;
    fixture.wait_for_repair().await;
    fixture.wait_for_state(|state| state.sessions.is_empty()).await;
    fixture.purge_servers().await;
    assert_eq!(fixture.count_files(".segment"), 4 * 3);
    assert!(fixture.count_files(".fragment") <= 5 * 5);
    fixture.check_objects().await;
}

#[tokio::test]
async fn corrupt_files_are_reported_and_repaired() {
    let fixture = Fixture::start(3).await;
    for index in 0..3 {
        fixture.wait_for_state(|state| state.sessions.is_empty()).await;
        fixture.purge_servers().await;
        fixture.list_files(index).iter().for_each(|path| corrupt_file(path));
        let problems = fixture.verify_server(index).await;
        assert_eq!(problems.iter().filter(|problem| problem.starts_with("segment")).count(), 4);
        fixture.wait_for_repair().await;
        assert_eq!(fixture.verify_server(index).await, [""; 0]);
        fixture.check_objects().await;
    }
}

#[tokio::test]
async fn a_search_that_finds_corruption_fails_and_starts_repair() {
    let fixture = Fixture::start(3).await;
    let segment = fixture.get_state().await.catalog.runs[0].segment.id;
    let expected = read_summary(&fixture, 0, segment).await.unwrap();
    fixture.list_files(0).iter().for_each(|path| corrupt_file(path));
    assert!(matches!(read_summary(&fixture, 0, segment).await, Err(ServerError::Corrupt { .. })));
    assert_eq!(wait_until(async || read_summary(&fixture, 0, segment).await.ok()).await, expected);
}

#[tokio::test]
async fn background_scrub_repairs_the_last_block_of_a_segment_without_a_request() {
    let fixture = Fixture::start(3).await;
    let segments = fixture.list_files(0).into_iter();
    let segments = segments.filter(|path| path.extension().is_some_and(|name| name == "segment"));
    let path = segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let expected = std::fs::read(&path).unwrap();
    let (file, offset) = (std::fs::File::options().write(true).open(path), expected.len() - 1);
    file.unwrap().write_all_at(&[!expected[offset]], offset as u64).unwrap();
    wait_until(async || {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        fixture.list_files(0).into_iter().flat_map(std::fs::read).find(|bytes| *bytes == expected)
    })
    .await;
}

#[tokio::test]
async fn missing_files_are_restored_without_a_request() {
    let mut fixture = Fixture::start(3).await;
    fixture.cluster.stop_server(0).await;
    fixture.list_files(0).iter().for_each(|path| std::fs::remove_file(path).unwrap());
    fixture.cluster.start_server(0).await;
    wait_until(async || (fixture.count_files(".segment") == 4 * 3).then_some(())).await;
}

#[tokio::test]
async fn an_uncommitted_upload_survives_a_restart_until_its_session_closes() {
    let mut fixture = Fixture::start(1).await;
    // A fragment in the page file has no name.
    for (length, name_count) in [(100, 0), (100_000, 1)] {
        let (session, data) = (fixture.open_session(Task::Upload).await, generate_bytes(length));
        let name = fixture.upload_object(session, &data).await.object.to_string();
        let count_copies = |fixture: &Fixture| {
            let contents = fixture.list_files(0).into_iter().flat_map(std::fs::read);
            contents.filter(|bytes| bytes.windows(100).any(|part| part == &data[..100])).count()
        };
        fixture.cluster.stop_server(0).await;
        fixture.cluster.start_server(0).await;
        fixture.commit_command(Command::RenewSession(session)).await;
        fixture.purge_servers().await;
        assert_eq!((count_copies(&fixture), fixture.count_files(&name)), (1, name_count));

        fixture.commit_command(Command::CloseSession(session)).await;
        fixture.purge_servers().await;
        assert_eq!((count_copies(&fixture), fixture.count_files(&name)), (0, 0));
    }
    fixture.check_objects().await;
}

#[tokio::test]
async fn files_that_leave_the_catalog_are_deleted_even_on_a_server_that_was_stopped() {
    let mut fixture = Fixture::start(3).await;
    fixture.cluster.stop_server(2).await;
    let runs = fixture.get_state().await.catalog.runs.iter().map(|run| run.id).collect();
    let session = fixture.open_session(Task::Merge(runs)).await;
    fixture.publish_runs(session, Vec::new(), Vec::new()).await;
    fixture.cluster.start_server(2).await;
    wait_until(async || {
        fixture.delete_garbage(false).await;
        (fixture.count_files("") == 0).then_some(())
    })
    .await;
}

#[tokio::test]
async fn invalid_uploads_are_refused_and_never_served() {
    let fixture = Fixture::start(1).await;
    let segment = SegmentId::generate();
    let mut data = Vec::from(create_segment(segment, 1000));
    data[2000] ^= 1;
    let file = NewFile {
        key: FileKey::for_segment(segment),
        length: data.len() as u64,
        session: fixture.open_session(Task::Import).await,
        server: fixture.get_state().await.membership.members[0].id,
        is_repair: false,
    };
    let send_request =
        async |request| match fixture.call_server(0, &Request::Storage(request)).await {
            Ok(_) => None,
            Err(CallError::Server(error)) => Some(error),
            Err(error) => panic!("{error}"),
        };
    let write_chunk = |file, chunk_index| {
        let source = ChunkSource::Inline(data.clone().into());
        send_request(StorageRequest::WriteChunk { file, chunk_index, source })
    };
    assert_eq!(
        write_chunk(NewFile { length: (1 << 60) + file.length, ..file }, 1 << 38).await,
        Some(ServerError::DiskFull)
    );
    let mut misaddressed = file;
    misaddressed.server.incarnation += 1;
    assert!(matches!(write_chunk(misaddressed, 0).await, Some(ServerError::NotReady { .. })));
    assert!(matches!(write_chunk(file, 1).await, Some(ServerError::InvalidRequest { .. })));
    assert_eq!(write_chunk(file, 0).await, None);
    let error = send_request(StorageRequest::FinishSegment(file)).await;
    assert!(matches!(error, Some(ServerError::Corrupt { .. })));
    assert_eq!(read_summary(&fixture, 0, segment).await, Err(ServerError::NotFound));
}
