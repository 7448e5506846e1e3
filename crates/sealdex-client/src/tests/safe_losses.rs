//! A removal, `verify` and the status count only the copies that were checked.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::message::{Request, ServerError};
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_transport::Lane;

use super::contents::{create_bytes, create_file};
use super::*;

const CONTENT_BYTES: usize = 600_000;

/// Returns a cluster in which every server holds a fragment of the content of `file`.
async fn start_with_file(server_count: usize) -> (InProcessCluster, Client) {
    let (servers, client) = start_cluster(server_count).await;
    // A write leaves out the servers that are slow.
    wait_until(async || {
        client.put_document(create_file("file", create_bytes(CONTENT_BYTES).into())).await.unwrap();
        client.compact().await.unwrap();
        get_content_layout(&client).holders.iter().flatten().count() == server_count
            && (0..server_count).all(|index| list_content_fragments(&servers, index).len() == 1)
    })
    .await;
    (servers, client)
}

fn list_content_fragments(servers: &InProcessCluster, index: usize) -> Vec<PathBuf> {
    let entries = fs::read_dir(servers.data_directory(index).join("files")).unwrap().flatten();
    let is_large = |entry: &fs::DirEntry| entry.metadata().is_ok_and(|file| file.len() > 100_000);
    entries.filter(is_large).map(|entry| entry.path()).collect()
}

/// Each file keeps valid checksums, because they do not cover a fragment's holder.
fn swap_fragments(servers: &InProcessCluster, indexes: [usize; 2]) {
    let paths = indexes.map(|index| list_content_fragments(servers, index).remove(0));
    let [first, second] = paths.each_ref().map(|path| fs::read(path).unwrap());
    fs::write(&paths[0], second).unwrap();
    fs::write(&paths[1], first).unwrap();
}

/// Returns the indexes of the servers with the last two fragments of the content, which are parity.
fn find_parity_holders(client: &Client) -> [usize; 2] {
    let holders = &get_content_layout(client).holders;
    holders.last_chunk().unwrap().map(|id| usize::from(id.unwrap().number) - 1)
}

fn get_content_layout(client: &Client) -> Arc<ObjectLayout> {
    client.0.cluster.read_state(|state| {
        let layouts = state.objects.iter_range(..).map(|(_, layout)| layout);
        layouts.max_by_key(|layout| layout.length).unwrap().clone()
    })
}

async fn assert_file_is_readable(client: &Client) {
    let document = client.get_document("file").await.unwrap().unwrap();
    assert!(read_bytes(client, &document).await == create_bytes(CONTENT_BYTES));
}

async fn wait_for_tolerated_losses(client: &Client, expected: usize) {
    wait_until(async || client.get_status().await.unwrap().tolerated_server_losses == expected)
        .await;
}

async fn remove_servers(servers: &mut InProcessCluster, client: &Client, indexes: &[usize]) {
    for &index in indexes {
        client.remove_server(index as u16 + 1).await.unwrap();
        wait_for_membership(client).await;
        servers.stop_server(index).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_repairs_a_corrupt_fragment_before_it_takes_the_intact_ones() {
    let (mut servers, client) = start_with_file(3).await;
    let path = list_content_fragments(&servers, 0).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    bytes[50_000] ^= 1;
    fs::write(path, bytes).unwrap();
    remove_servers(&mut servers, &client, &[2, 1]).await;
    assert_file_is_readable(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_repairs_wrong_fragments_that_have_valid_checksums() {
    let (mut servers, client) = start_with_file(5).await;
    let wrong = find_parity_holders(&client);
    swap_fragments(&servers, wrong);
    let intact = Vec::from_iter((0..5).filter(|index| !wrong.contains(index)));
    remove_servers(&mut servers, &client, &intact[..2]).await;
    assert_file_is_readable(&client).await;
}

/// Its disk may be failing, so that each read would last until its timeout.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_reads_nothing_from_the_leaving_server_if_the_others_suffice() {
    let (mut servers, client) = start_with_file(5).await;
    let has_read = Arc::new(AtomicBool::new(false));
    let recorded = has_read.clone();
    let record_reads: sealdex_testkit::Interceptor = Arc::new(move |request| {
        let is_read = matches!(request, Request::Storage(StorageRequest::Read { range, .. }) if range.end > 100_000);
        recorded.fetch_or(is_read, Ordering::Relaxed);
        Box::new(|_| ())
    });
    servers.set_interceptor(4, Some(record_reads));
    remove_servers(&mut servers, &client, &[4]).await;
    assert!(!has_read.load(Ordering::Relaxed));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_fails_until_wrong_parity_fragments_are_repaired() {
    let (mut servers, client) = start_with_file(5).await;
    let wrong = find_parity_holders(&client);
    swap_fragments(&servers, wrong);
    let problems = client.verify().await.unwrap().problems;
    for index in wrong {
        let prefix = format!("server {}:", index + 1);
        assert!(problems.iter().any(|problem| problem.starts_with(&prefix)), "{problems:?}");
    }
    wait_until(async || client.verify().await.unwrap().problems.is_empty()).await;
    for index in (0..5).filter(|index| !wrong.contains(index)).take(2) {
        servers.stop_server(index).await;
    }
    wait_until(async || client.synchronize().await.is_ok()).await;
    assert_file_is_readable(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_passes_only_when_the_damage_is_repaired() {
    let (servers, client) = start_with_file(3).await;
    fs::remove_file(list_content_fragments(&servers, 0).remove(0)).unwrap();
    wait_until(async || client.verify().await.unwrap().problems.is_empty()).await;
    let verified = client.0.cluster.read_state(|state| state.unverified_changes.is_empty());
    assert!(verified && client.0.cluster.get_membership().is_durable(&get_content_layout(&client)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_stops_asking_a_remaining_server_whose_reads_fail() {
    const FILE_COUNT: usize = 240;
    let (mut servers, client) = start_cluster(5).await;
    for index in 0..FILE_COUNT {
        let file = create_file(&index.to_string(), create_bytes(100_000).into());
        client.put_document(file).await.unwrap();
    }
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    let fail_reads: sealdex_testkit::Interceptor = Arc::new(move |request| {
        if !matches!(request, Request::Storage(StorageRequest::Read { .. })) {
            return Box::new(|_| ());
        }
        counter.fetch_add(1, Ordering::Relaxed);
        Box::new(|result| *result = Err(ServerError::Overloaded))
    });
    servers.set_interceptor(3, Some(fail_reads));
    remove_servers(&mut servers, &client, &[4]).await;
    let read_count = read_count.load(Ordering::Relaxed);
    assert!(read_count < FILE_COUNT / 2, "read_count = {read_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_stores_files_again_after_its_file_directory_was_deleted() {
    let (mut servers, client) = start_with_file(3).await;
    let directory = servers.data_directory(2).join("files");
    fs::remove_dir_all(&directory).unwrap();
    wait_until(async || directory.exists()).await;
    wait_until(async || client.verify().await.unwrap().problems.is_empty()).await;
    wait_for_tolerated_losses(&client, 1).await;
    servers.stop_server(0).await;
    let upload = || client.put_document(create_file("later", create_bytes(CONTENT_BYTES).into()));
    wait_until(async || upload().await.is_ok()).await;
    assert_file_is_readable(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_that_the_leader_does_not_reach_counts_as_lost() {
    let (servers, client) = start_cluster(3).await;
    wait_for_tolerated_losses(&client, 1).await;
    wait_until(async || {
        let status = client.get_status().await.unwrap();
        let Some(leader) = status.leader else { return false };
        // One follower then refuses the calls of the leader, and still answers gateways.
        let follower = &servers.seeds()[usize::from(leader % 3)];
        let request = Request::DeposeLeader(leader);
        let connections = &client.0.cluster.context.connections;
        let timeout = Duration::from_secs(60);
        connections.call(follower, Lane::Interactive, &request, timeout).await.unwrap();
        status.servers.iter().all(|server| server.reachable) && status.tolerated_server_losses == 0
    })
    .await;
    wait_for_tolerated_losses(&client, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn membership_change_that_may_have_applied_is_not_reported_as_refused() {
    let (mut servers, client) = start_cluster(2).await;
    let address = servers.add_server().await;
    let set_errors = |select_error: fn(&MembershipCommand) -> Option<ServerError>| {
        let has_failed = Arc::new(AtomicBool::new(false));
        let interceptor: sealdex_testkit::Interceptor = Arc::new(move |request| {
            let error = match request {
                Request::Propose(proposal) => match &*proposal.command {
                    Command::Membership(command) => select_error(command),
                    _ => None,
                },
                _ => None,
            };
            let Some(mut error) = error else { return Box::new(|_| ()) };
            if has_failed.swap(true, Ordering::Relaxed) {
                error = ServerError::Overloaded;
            }
            *request = Request::Evaluate(Vec::new());
            Box::new(|result| *result = Err(error))
        });
        (0..3).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    };

    set_errors(|command| {
        matches!(command, MembershipCommand::SetZone { .. }).then_some(ServerError::Overloaded)
    });
    let result = client.add_server_in_zone(address, "rack".parse().unwrap()).await;
    assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");

    set_errors(|command| {
        matches!(command, MembershipCommand::RemoveServer(_)).then_some(ServerError::OutcomeUnknown)
    });
    client.synchronize().await.unwrap();
    let result = client.remove_server(client.0.cluster.log.get_leader_number().unwrap()).await;
    assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_status_approves_no_restart_until_an_emptied_server_has_its_files() {
    let (mut servers, client) = start_with_file(3).await;
    let is_ready = async || {
        let status = client.get_upgrade_status().await;
        status.is_ok_and(|status| status.processes.iter().all(|process| process.ready))
    };
    for index in 0..3 {
        wait_until(is_ready).await;
        servers.stop_server(index).await;
        fs::remove_dir_all(servers.data_directory(index)).unwrap();
        servers.start_server(index).await;
        wait_until(is_ready).await;
        let layout = get_content_layout(&client);
        let holder_count = client.0.cluster.get_membership().count_holders(&layout, |_| true);
        assert!(holder_count > layout.data_fragments.into(), "{layout:?}");
    }
    assert_file_is_readable(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_that_cannot_create_files_counts_as_lost() {
    let (servers, client) = start_cluster(3).await;
    let get_fault = async || client.get_status().await.unwrap().servers[2].fault;
    // Permissions do not bind root, but no user can create a file below a regular one.
    let (directory, moved) =
        (servers.data_directory(2).join("files"), servers.data_directory(2).join("moved"));
    fs::rename(&directory, &moved).unwrap();
    fs::write(&directory, []).unwrap();
    wait_until(async || {
        let file = create_file("file", create_bytes(4 * CONTENT_BYTES).into());
        client.put_document(file).await.unwrap();
        get_fault().await.is_some()
    })
    .await;

    fs::remove_file(&directory).unwrap();
    fs::rename(&moved, &directory).unwrap();
    wait_until(async || get_fault().await.is_none()).await;
}
