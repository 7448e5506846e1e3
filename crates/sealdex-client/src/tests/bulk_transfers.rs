//! Transfers yield to searches, except those of a rebuild, for which searches wait.

use std::future::{pending, ready};
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::message::{Request, ServerError};
use sealdex_testkit::Interceptor;
use sealdex_transport::BulkWindow;
use tokio::task::unconstrained;

use super::races::stop_replicas;
use super::*;
use crate::snapshot::RunDescriptor;

/// Whether a transfer waits for an earlier one that fills `window`.
fn is_window_enabled(window: &BulkWindow) -> bool {
    let mut earlier = Box::pin(unconstrained(window.run_transfer(u64::MAX, pending::<()>())));
    assert!((&mut earlier).now_or_never().is_none());
    unconstrained(window.run_transfer(u64::MAX, ready(()))).now_or_never().is_none()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn windows_are_enabled_only_while_searches_run() {
    let servers = InProcessCluster::start(1).await;
    let config = ClientConfig { indexer: IndexerConfig::default(), ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    let connections = &client.0.cluster.context.connections;
    let windows = [connections.get_upload_window(), connections.get_download_window()];
    let run_searches = async {
        loop {
            search_ids(&client, "all").await;
        }
    };
    tokio::select! {
        _ = run_searches => {}
        () = wait_until(async || windows.map(is_window_enabled) == [true; 2]) => {}
    }
    wait_until(async || windows.map(is_window_enabled) == [false; 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn indexer_is_not_throttled_while_a_segment_is_lost() {
    let (mut servers, client) = start_cluster(7).await;
    import_documents(&client, create_corpus(3)).await;
    search_ids(&client, "all").await;
    let is_throttled_during_searches = || {
        client.0.snapshots.record_search();
        let is_throttled = client.0.indexer.is_throttled();
        client.0.snapshots.has_recent_search().then_some(is_throttled)
    };
    wait_until(async || is_throttled_during_searches() == Some(true)).await;
    stop_replicas(&mut servers, &client).await;
    wait_until(async || is_throttled_during_searches() == Some(false)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_rebuilt_segment_is_uploaded_once_and_copied_by_the_servers() {
    let (servers, client) = start_cluster(3).await;
    import_documents(&client, create_corpus(3)).await;
    let uploaded_count = Arc::new(Mutex::new(0));
    let recorded_count = uploaded_count.clone();
    let record_count: Interceptor = Arc::new(move |request| {
        if let Request::Propose(proposal) = request
            && let Command::ReplaceSegment { segment, .. } = &*proposal.command
        {
            *recorded_count.lock() = segment.replicas.len();
        }
        Box::new(|_| ())
    });
    (0..3).for_each(|index| servers.set_interceptor(index, Some(record_count.clone())));
    let indexer = &client.0.indexer;
    let load_run = async || indexer.load_latest_catalog().await.unwrap().runs[0].clone();
    for (pair_count, expected_count) in [(1000, 3), (10_000_000, 1)] {
        let mut run = load_run().await;
        let descriptor = codec::decode(&codec::encode(&*run.descriptor)).unwrap();
        run.descriptor = Arc::new(RunDescriptor { pair_count, ..descriptor });
        let session = client.0.cluster.open_session(Task::Rebuild(run.run.id)).await.unwrap();
        indexer.replace_segment(&session, &run).await.unwrap();
        assert_eq!(*uploaded_count.lock(), expected_count, "pair_count = {pair_count}");
        drop(session);
        wait_until(async || load_run().await.run.segment.replicas.len() == 3).await;
    }
    assert_eq!(search_ids(&client, "all").await, ["d0", "d1", "d2"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn index_load_keeps_what_it_has_received_when_a_part_fails() {
    let (servers, writer) = start_cluster(1).await;
    import_documents(&writer, create_corpus(3)).await;
    assert_eq!(search_ids(&writer, "all").await.len(), 3);
    let requests = Arc::new(Mutex::new(Vec::new()));
    let recorded = requests.clone();
    let fail_first_part: Interceptor = Arc::new(move |request| {
        let Request::Evaluate(reads) = request else { return Box::new(|_| ()) };
        recorded.lock().extend(reads.iter().map(|read| read.body.clone()));
        match !reads.is_empty() && recorded.lock().len() == 2 {
            true => Box::new(|result| *result = Err(ServerError::Overloaded)),
            false => Box::new(|_| ()),
        }
    });
    servers.set_interceptor(0, Some(fail_first_part));
    let client = create_passive_client(&servers);
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    catalog.load_runs(&client.0.cluster).await.unwrap();
    let [summary, failed_part, repeated_part] = &requests.lock()[..] else {
        panic!("{requests:?}")
    };
    assert!(summary != failed_part && failed_part == repeated_part);
}
