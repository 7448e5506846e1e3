//! Honest servers hold segment files that are false, although every block has a valid checksum.

use std::path::PathBuf;
use std::sync::Arc;

use sealdex_protocol::catalog::FileId;
use sealdex_protocol::message::{Request, ServerError};
use sealdex_protocol::segment_trailer::{SegmentTrailer, TRAILER_BYTES};
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_segment::format::blocks::{BLOCK_BYTES, insert_checksums};
use sealdex_segment::format::layout::MIN_FORMAT_VERSION;
use sealdex_testkit::ResultEditor;

use super::*;

const DOCUMENT_COUNT: usize = 300;

fn list_segment_paths(servers: &InProcessCluster, index: usize) -> Vec<PathBuf> {
    let entries = servers.data_directory(index).join("files").read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "segment")).collect()
}

/// Overwrites all blocks but the first, in place. A forger also recomputes the hash.
fn falsify_segment(servers: &InProcessCluster, index: usize, is_forged: bool) {
    let path = &list_segment_paths(servers, index)[0];
    let mut bytes = std::fs::read(path).unwrap();
    let mut trailer =
        SegmentTrailer::from_bytes(&bytes.split_off(bytes.len() - TRAILER_BYTES)).unwrap();
    bytes[BLOCK_BYTES..].fill(0xff);
    insert_checksums(&mut bytes[BLOCK_BYTES..], 1);
    if is_forged {
        trailer.hash = blake3::hash(&bytes).into();
    }
    bytes.extend(trailer.to_bytes());
    let mut file = std::fs::File::options().write(true).open(path).unwrap();
    std::io::Write::write_all(&mut file, &bytes).unwrap();
}

/// Erases all blocks but the first, which then claims a format that has no checks.
fn claim_obsolete_format(servers: &InProcessCluster, index: usize, keeps_trailer: bool) {
    const VERSION_OFFSET: usize = 8;
    let path = &list_segment_paths(servers, index)[0];
    let mut bytes = std::fs::read(path).unwrap();
    let end = bytes.len() - if keeps_trailer { TRAILER_BYTES } else { 0 };
    bytes[BLOCK_BYTES..end].fill(0);
    bytes[VERSION_OFFSET] = MIN_FORMAT_VERSION as u8 - 1;
    insert_checksums(&mut bytes[..BLOCK_BYTES], 0);
    std::fs::write(path, bytes).unwrap();
}

/// An upload leaves out a slow replica, which then copies the segment.
async fn import_replicated_corpus(client: &Client) {
    import_documents(client, create_corpus(DOCUMENT_COUNT)).await;
    wait_until(async || {
        client.synchronize().await.unwrap();
        client.0.cluster.read_state(|state| {
            state.catalog.iter_segment_runs().all(|run| run.segment.replicas.len() == 3)
        })
    })
    .await;
}

async fn connect_indexer(servers: &InProcessCluster) -> Client {
    let mut config = create_config(servers);
    config.indexer.enabled = true;
    Client::connect(config).await.unwrap()
}

async fn try_search(client: &Client) -> bool {
    let results = client.search(create_search("half0 third0")).await;
    results.inspect(|results| assert_eq!(results.count(), DOCUMENT_COUNT as u64 / 6)).is_ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_reports_three_false_replicas_and_the_segment_is_rebuilt() {
    for is_forged in [false, true] {
        let (servers, client) = start_cluster(3).await;
        import_replicated_corpus(&client).await;
        (0..3).for_each(|index| falsify_segment(&servers, index, is_forged));
        assert_ne!(client.verify().await.unwrap().problems, [""; 0], "is_forged = {is_forged}");
        wait_until(async || {
            client.verify().await.unwrap();
            client.get_status().await.unwrap().unavailable_segment_count == 1
        })
        .await;

        let indexer = connect_indexer(&servers).await;
        wait_until(async || try_search(&indexer).await).await;
        wait_until(async || client.verify().await.unwrap().problems.is_empty()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_that_fails_a_search_is_replaced_by_a_true_copy() {
    for is_forged in [false, true] {
        let (servers, client) = start_cluster(3).await;
        import_replicated_corpus(&client).await;
        let read_segment = || std::fs::read(list_segment_paths(&servers, 0).first()?).ok();
        let expected = read_segment().unwrap();
        falsify_segment(&servers, 0, is_forged);
        let indexer = connect_indexer(&servers).await;
        wait_until(async || {
            assert!(try_search(&indexer).await);
            read_segment().as_ref() == Some(&expected)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_reports_an_unreadable_replica_that_its_server_has_not_checked() {
    let (servers, client) = start_cluster(3).await;
    import_replicated_corpus(&client).await;
    let refuse_segment_reads = |request: &mut Request| -> ResultEditor {
        match request {
            Request::Storage(StorageRequest::Read { key, .. })
                if matches!(key.id, FileId::Segment(_)) =>
            {
                Box::new(|result| *result = Err(ServerError::NotFound))
            }
            _ => Box::new(|_| ()),
        }
    };
    servers.set_interceptor(0, Some(Arc::new(refuse_segment_reads)));
    let problems = client.verify().await.unwrap().problems;
    assert!(
        matches!(&problems[..], [problem] if problem.ends_with("not on this server")),
        "{problems:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_claim_an_obsolete_format_are_reported_and_rebuilt() {
    for keeps_trailer in [true, false] {
        let (mut servers, client) = start_cluster(3).await;
        import_replicated_corpus(&client).await;
        for index in 0..3 {
            servers.stop_server(index).await;
            claim_obsolete_format(&servers, index, keeps_trailer);
            servers.start_server(index).await;
        }
        if keeps_trailer {
            wait_until(async || {
                let problems = client.verify().await.unwrap().problems;
                problems.iter().any(|problem| problem.contains("segment"))
            })
            .await;
        }
        let indexer = connect_indexer(&servers).await;
        wait_until(async || try_search(&indexer).await).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_names_a_server_that_withholds_its_fragments() {
    let (servers, client) = start_cluster(3).await;
    import_replicated_corpus(&client).await;
    wait_until(async || client.verify().await.unwrap().problems.is_empty()).await;
    // An upload may leave out one slow server.
    let holder = client.0.cluster.read_state(|state| {
        *state.objects.iter_range(..).next().unwrap().1.holders.iter().flatten().next().unwrap()
    });
    let withhold_fragments = |request: &mut Request| -> ResultEditor {
        match request {
            Request::Storage(StorageRequest::Read { key, .. })
                if matches!(key.id, FileId::Object(_)) =>
            {
                Box::new(|result| *result = Err(ServerError::NotFound))
            }
            _ => Box::new(|_| ()),
        }
    };
    servers.set_interceptor(usize::from(holder.number) - 1, Some(Arc::new(withhold_fragments)));
    let problems = client.verify().await.unwrap().problems;
    let prefix = format!("server {}: it has not returned", holder.number);
    assert!(matches!(&problems[..], [problem] if problem.starts_with(&prefix)), "{problems:?}");
    assert!(client.0.cluster.context.get_failed_checks(holder.number).is_some());
}

/// Such a server checks only the files that it knows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_reports_a_server_that_has_not_applied_the_latest_commands() {
    let (servers, client) = start_cluster(3).await;
    client.put_document(create_document("first", "lease")).await.unwrap();
    client.synchronize().await.unwrap();
    let put_index = client.0.cluster.get_index();
    // The server lags by this many commands, if the request names the index of the put.
    let add_lag = move |request: &mut Request| -> ResultEditor {
        if let Request::Storage(StorageRequest::Verify { min_index, .. }) = request
            && *min_index >= put_index
        {
            *min_index += 1_000_000;
        }
        Box::new(|_| ())
    };
    servers.set_interceptor(0, Some(Arc::new(add_lag)));
    let problems = client.verify().await.unwrap().problems;
    assert!(
        matches!(&problems[..], [problem] if problem.contains("was not applied")),
        "{problems:?}"
    );
}
