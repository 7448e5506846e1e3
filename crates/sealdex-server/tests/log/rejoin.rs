//! Servers that return with an empty, old or corrupt disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::recovery::RecoveryWait;
use sealdex_protocol::storage_message::{FileKey, NewFile, StorageRequest, StorageResponse};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_transport::CallError;

use crate::cluster::{Cluster, create_update, read_files, wait_until};

pub fn replace_files(directory: &Path, files: &[(PathBuf, Vec<u8>)]) {
    fs::remove_dir_all(directory).unwrap();
    for (path, bytes) in files {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
}

fn flip_byte(directory: &Path, name_suffix: &str) {
    let mut files = read_files(directory).into_iter();
    let (path, mut bytes) =
        files.find(|(path, _)| path.to_str().unwrap().ends_with(name_suffix)).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 0x10;
    fs::write(path, bytes).unwrap();
}

/// Waits until the server at `index` has given up its log and needs a leader.
async fn wait_for_refusal(cluster: &Cluster, index: usize) {
    wait_until(async || {
        assert_eq!(cluster.get_witness(index).await, None);
        let response = cluster.call_server(index, Request::Sync { after_index: None }).await;
        matches!(response, Err(CallError::Server(ServerError::NotReady { reason })) if reason.contains("stale"))
    })
    .await;
}

/// Damages each server in turn, so that in the end no original disk is left.
async fn check_rejoin(damage: impl Fn(&Path, &[(PathBuf, Vec<u8>)])) {
    let mut cluster = Cluster::start(3).await;
    for index in 0..3 {
        let directory = cluster.get_log_directory(index);
        let old_files = read_files(&directory);
        for _ in 0..3 {
            cluster.write_updates(2).await;
            cluster.wait_for_catch_up(index).await;
        }
        cluster.servers.stop_server(index).await;
        damage(&directory, &old_files);
        cluster.servers.start_server(index).await;
        assert_ne!(cluster.wait_for_catch_up(index).await.incarnation, 0);
        cluster.wait_for_voters(0..3).await;
    }
    cluster.check_updates().await;
}

#[tokio::test]
async fn empty_disk_rejoins() {
    check_rejoin(|directory, _| replace_files(directory, &[])).await;
}

#[tokio::test]
async fn copy_of_a_running_server_rejoins() {
    check_rejoin(replace_files).await;
}

#[tokio::test]
async fn corrupt_files_rejoin() {
    for name_suffix in [".wal", "snapshot", "identity"] {
        check_rejoin(|directory, _| flip_byte(directory, name_suffix)).await;
    }
}

#[tokio::test]
async fn server_with_the_snapshot_of_another_cluster_rejoins() {
    let (mut cluster, mut other) = tokio::join!(Cluster::start(3), Cluster::start(3));
    let get_key = |index| other.servers.server_identity(index).compute_fingerprint().unwrap();
    let keys = MembershipCommand::PinServerKeys((1..).zip((0..3).map(get_key)).collect());
    other.commit_command(Command::Membership(keys)).await;
    other.write_updates(20).await;
    other.call_server(0, Request::Purge { index: 20 }).await.unwrap();
    cluster.servers.stop_server(0).await;
    let [source, target] =
        [&other, &cluster].map(|each| each.get_log_directory(0).join("snapshot"));
    fs::copy(source, target).unwrap();
    for index in 0..3 {
        other.servers.stop_server(index).await;
    }
    cluster.servers.start_server(0).await;
    assert_ne!(cluster.wait_for_catch_up(0).await.incarnation, 0);
}

/// In plain Raft, servers 1 and 2 would elect a leader that lacks the last updates.
#[tokio::test]
async fn damaged_and_lagging_servers_do_not_form_a_quorum() {
    for is_empty in [true, false] {
        let mut cluster = Cluster::start(3).await;
        let directory = cluster.get_log_directory(1);
        let old_files = if is_empty { Vec::new() } else { read_files(&directory) };
        // Server 2 must hold evidence on its disk, and the leader replicates that periodically.
        for _ in 0..10 {
            cluster.write_updates(1).await;
            cluster.wait_for_voters(0..3).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        cluster.servers.stop_server(2).await;
        cluster.write_updates(3).await;
        cluster.servers.stop_server(0).await;
        cluster.servers.stop_server(1).await;

        replace_files(&directory, &old_files);
        cluster.servers.start_server(1).await;
        cluster.servers.start_server(2).await;
        wait_for_refusal(&cluster, 1).await;
        assert!(cluster.try_barrier(None).await.is_none());

        cluster.servers.start_server(0).await;
        cluster.wait_for_voters(0..3).await;
        cluster.check_updates().await;
    }
}

#[tokio::test]
async fn all_servers_restart_without_a_gateway_although_one_is_empty() {
    let mut cluster = Cluster::start(3).await;
    cluster.reports_head = false;
    for index in 0..3 {
        cluster.servers.stop_server(index).await;
    }
    replace_files(&cluster.get_log_directory(0), &[]);
    for index in 0..3 {
        cluster.servers.start_server(index).await;
    }
    cluster.wait_for_voters(0..3).await;
    cluster.check_updates().await;
}

#[tokio::test]
async fn corrupt_last_copy_is_left_unchanged() {
    let mut cluster = Cluster::start(1).await;
    cluster.write_updates(5).await;
    cluster.servers.stop_server(0).await;
    let directory = cluster.get_log_directory(0);
    flip_byte(&directory, ".wal");
    let corrupt_files = read_files(&directory);
    cluster.servers.start_server(0).await;
    wait_for_refusal(&cluster, 0).await;
    cluster.servers.stop_server(0).await;
    assert!(read_files(&directory) == corrupt_files);

    flip_byte(&directory, ".wal");
    cluster.servers.start_server(0).await;
    cluster.check_updates().await;
}

#[tokio::test]
async fn purge_repairs_files_that_were_damaged_while_the_server_ran() {
    let mut cluster = Cluster::start(1).await;
    for name_suffix in [".wal", "snapshot"] {
        flip_byte(&cluster.get_log_directory(0), name_suffix);
        cluster.call_server(0, Request::Purge { index: 0 }).await.unwrap();
    }
    cluster.servers.stop_server(0).await;
    cluster.servers.start_server(0).await;
    cluster.check_updates().await;
}

/// No update follows the copy, so only the start distinguishes it from the current disk.
#[tokio::test]
async fn copy_from_before_a_restart_rejoins() {
    let mut cluster = Cluster::start(3).await;
    let index = (cluster.find_leader().await + 1) % 3;
    let directory = cluster.get_log_directory(index);
    // The leader appends its evidence within this time, which is a write too.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.servers.stop_server(index).await;
    let old_files = read_files(&directory);
    cluster.servers.start_server(index).await;
    cluster.wait_for_catch_up(index).await;
    tokio::time::sleep(Duration::from_secs(1)).await;

    cluster.servers.stop_server(index).await;
    replace_files(&directory, &old_files);
    cluster.servers.start_server(index).await;
    assert_ne!(cluster.wait_for_catch_up(index).await.incarnation, 0);
}

async fn list_problems(cluster: &Cluster) -> Vec<String> {
    let request = StorageRequest::Verify { ids: [0; 16]..=[u8::MAX; 16], min_index: 0 };
    match cluster.call_server(0, Request::Storage(request)).await {
        Ok(Response::Storage(StorageResponse::Verified { problems, .. })) => problems,
        response => panic!("expected a report, got {response:?}"),
    }
}

#[tokio::test]
async fn verify_reports_and_repairs_a_damaged_log() {
    let mut cluster = Cluster::start(1).await;
    for name in ["wal", "snapshot"] {
        flip_byte(&cluster.get_log_directory(0), name);
        let problems = list_problems(&cluster).await;
        assert!(matches!(&problems[..], [problem] if problem.contains(name)), "{problems:?}");
        assert_eq!(list_problems(&cluster).await, [""; 0]);
    }
    cluster.servers.stop_server(0).await;
    cluster.servers.start_server(0).await;
    cluster.check_updates().await;
}

#[tokio::test]
async fn deleted_log_shows_in_the_status_until_it_is_rewritten() {
    let mut cluster = Cluster::start(1).await;
    let is_log_intact = async |cluster: &Cluster| {
        let response = cluster.call_server(0, Request::GetStatus).await.unwrap();
        matches!(response, Response::Status(status) if status.is_log_intact)
    };
    wait_until(async || is_log_intact(&cluster).await).await;
    // Without its data directory, the server cannot repair the log before the assertion.
    let directory = cluster.servers.data_directory(0);
    let moved_directory = directory.with_extension("moved");
    fs::rename(&directory, &moved_directory).unwrap();
    fs::remove_dir_all(moved_directory.join("log")).unwrap();
    cluster.write_updates(3).await;
    assert!(!is_log_intact(&cluster).await);

    fs::rename(&moved_directory, &directory).unwrap();
    wait_until(async || is_log_intact(&cluster).await).await;
    cluster.write_updates(3).await;
    cluster.servers.stop_server(0).await;
    cluster.servers.start_server(0).await;
    cluster.check_updates().await;
}

/// No command is committed in the forgotten terms, so no gateway's head has them.
#[tokio::test]
async fn terms_that_an_old_disk_forgot_do_not_overwrite_later_updates() {
    let mut cluster = Cluster::start(3).await;
    let directory = cluster.get_log_directory(1);
    cluster.servers.stop_server(2).await;
    let mut old_files = None;
    for _ in 0..3 {
        restart_servers(&mut cluster, [0, 1], [0, 1], || {
            _ = old_files.get_or_insert_with(|| read_files(&directory))
        })
        .await;
    }
    restart_servers(&mut cluster, [0, 1], [1, 2], || {
        replace_files(&directory, &old_files.unwrap())
    })
    .await;
    cluster.write_updates(3).await;
    restart_servers(&mut cluster, [1, 2], [0, 2], || ()).await;
    cluster.check_updates().await;
}

/// Server 1 returns with an old disk, and an admin lets it elect a leader with the lagging server 2.
#[tokio::test]
async fn intact_server_keeps_the_updates_that_the_leader_lacks_until_the_operator_agrees() {
    for is_purged in [false, true] {
        let mut cluster = Cluster::start(3).await;
        cluster.servers.stop_server(2).await;
        let (mut old_files, old_directory) = (Vec::new(), cluster.get_log_directory(1));
        restart_servers(&mut cluster, [0, 1], [0, 1], || old_files = read_files(&old_directory))
            .await;
        let lost_index = cluster.commit_command(create_update(b"acknowledged")).await;
        cluster.wait_for_catch_up(0).await;
        let marker_path = cluster.get_log_directory(0).join("applied");
        let digest = cluster.get_witness(0).await.unwrap().head.digest.0;
        let has_digest = |bytes: Vec<u8>| bytes.windows(digest.len()).any(|part| part == digest);
        wait_until(async || fs::read(&marker_path).is_ok_and(has_digest)).await;
        cluster.forget_head();
        for index in [0, 1] {
            cluster.servers.stop_server(index).await;
        }
        replace_files(&old_directory, &old_files);
        for index in [1, 2] {
            cluster.servers.start_server(index).await;
        }
        let expected =
            RecoveryWait::Evidence { servers: vec![1], gateways: vec![cluster.gateway_key] };
        wait_until(async || cluster.get_wait(1).await.as_ref() == Some(&expected)).await;
        for index in [1, 2] {
            cluster.call_server(index, Request::AcceptLoss).await.unwrap();
        }
        // These writes raise the count of server 1 beyond the one that server 0 knows.
        cluster.write_updates(30).await;
        for index in (1..3).filter(|_| is_purged) {
            cluster.call_server(index, Request::Purge { index: lost_index + 20 }).await.unwrap();
        }

        cluster.servers.start_server(0).await;
        wait_until(async || cluster.get_witness(0).await.is_some()).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(cluster.get_witness(0).await.unwrap().head.index <= lost_index);
        assert_eq!(
            cluster.get_wait(0).await,
            Some(RecoveryWait::LeaderLacksCommands { index: lost_index })
        );
        let write_fragment = async || {
            let file = NewFile {
                key: FileKey::for_fragment(ObjectId::generate(), 0),
                length: 4,
                session: SessionId(u64::MAX),
                server: cluster.get_witness(0).await.unwrap().server,
                is_repair: false,
            };
            let request = StorageRequest::WriteFragment { file, data: vec![0; 4].into() };
            cluster.call_server(0, Request::Storage(request)).await
        };
        let result = write_fragment().await;
        assert!(
            matches!(result, Err(CallError::Server(ServerError::NotReady { .. }))),
            "{result:?}"
        );
        cluster.call_server(0, Request::AcceptLoss).await.unwrap();
        cluster.wait_for_catch_up(0).await;
        write_fragment().await.unwrap();
    }
}

/// Runs `action` while no server is running, and returns when the `started` ones have a leader.
async fn restart_servers(
    cluster: &mut Cluster,
    stopped: [usize; 2],
    started: [usize; 2],
    action: impl FnOnce(),
) {
    for index in stopped {
        cluster.servers.stop_server(index).await;
    }
    action();
    for index in started {
        cluster.servers.start_server(index).await;
    }
    cluster.find_leader().await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn stalled_disk_shows_in_the_status_as_slow_and_not_as_damaged() {
    let cluster = Cluster::start(1).await;
    let get_conditions = async || match cluster.call_server(0, Request::GetStatus).await.unwrap() {
        Response::Status(status) => (status.is_disk_slow, status.is_log_intact, status.is_writable),
        response => panic!("unexpected response: {response:?}"),
    };
    wait_until(async || get_conditions().await == (false, true, true)).await;
    let [identity, pipe] =
        ["log/identity", "pipe"].map(|name| cluster.servers.data_directory(0).join(name));
    // A read of this pipe blocks until its writer is closed.
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    let writer = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    fs::rename(&pipe, &identity).unwrap();
    let conditions = get_conditions().await;
    fs::remove_file(&identity).unwrap();
    drop(writer);
    assert_eq!(conditions, (true, true, true));
    wait_until(async || get_conditions().await == (false, true, true)).await;
}
