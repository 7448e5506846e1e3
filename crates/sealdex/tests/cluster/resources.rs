//! Each server's share of the index, overload, and disk use.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use reqwest::Method;
use reqwest::multipart::{Form, Part};
use sealdex_faults::cluster::{Cluster, NodeId, list_files};
use sealdex_faults::gateway_client::{GatewayClient, RequestError, send_request};
use sealdex_faults::model::{ContentKind, Version};
use sealdex_faults::retry::retry_until_success;
use sealdex_gateway::limits::MAX_CONCURRENT_UPLOADS;
use serde_json::json;

use crate::support::*;

fn generate_file(index: usize, sequence: u32) -> Vec<u8> {
    Version::new(sequence, ContentKind::File).generate_content(index)
}

async fn upload_file(
    gateway: &GatewayClient,
    index: usize,
    sequence: u32,
) -> Result<u64, RequestError> {
    let content = generate_file(index, sequence);
    let length = content.len() as u64;
    let form = Form::new()
        .text("keyword", "file")
        .part("file", Part::bytes(content).file_name("file.bin"));
    send_request(
        gateway.build_request(Method::PUT, &format!("/v1/documents/{index}")).multipart(form),
    )
    .await?;
    Ok(length)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_server_holds_the_whole_index() -> Result<()> {
    let mut cluster = Cluster::start(build_options(5)).await?;
    let documents = (0..10_000).map(|index| {
        json!({"id": index.to_string(), "keywords": Vec::from_iter((1..=20).map(|field| format!("{field}:{}", index % field)))})
    });
    import_documents(&cluster.gateways[0], documents).await?;
    cluster.wait_until_healthy().await?;
    assert_eq!(search_ids(&cluster.gateways[1], &["1:0", "4:0", "5:0"]).await?.len(), 500);

    // A substitute for a slow replica keeps its copy until repair and the grace period are over.
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let runs = fetch_state(&mut cluster).await?.catalog.runs.clone();
        let stored_counts = Vec::from_iter((1..=5).map(|number| {
            let files = list_files(cluster.get_node(NodeId::Server(number)).disk.get_directory());
            let is_stored =
                |id: &String| files.iter().any(|(path, _)| path.to_string_lossy().contains(id));
            runs.iter().map(|run| run.segment.id.to_string()).filter(is_stored).count()
        }));
        if stored_counts.iter().all(|count| (1..runs.len()).contains(count)) {
            return Ok(());
        }
        assert!(
            Instant::now() < deadline,
            "the servers have {stored_counts:?} of {} segments",
            runs.len()
        );
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overload_is_refused_without_effect_and_the_cluster_recovers() -> Result<()> {
    run_under_load(3, async |cluster, _| {
        // With a majority paused nothing commits, so the uploads accumulate on any machine.
        let majority = [NodeId::Server(1), NodeId::Server(2)];
        majority.iter().try_for_each(|server| cluster.get_node(*server).pause_process())?;
        let gateway = &cluster.gateways[0].clone();
        let uploads = (0..3 * MAX_CONCURRENT_UPLOADS)
            .map(async |index| (index, upload_file(gateway, index, 1).await));
        let mut uploads = FuturesUnordered::from_iter(uploads);
        let mut statuses = BTreeMap::new();
        while let Some((index, result)) = uploads.next().await {
            let status = result.map_or_else(|error| error.status, |_| Some(200));
            if status == Some(429) {
                majority
                    .iter()
                    .try_for_each(|server| cluster.get_node(*server).resume_process())?;
            }
            statuses.insert(index, status);
        }
        assert!(statuses.values().any(|status| *status == Some(429)), "{statuses:?}");

        cluster.wait_until_healthy().await?;
        for (index, status) in statuses {
            match (status, gateway.get_bytes(&format!("/v1/documents/{index}/content")).await) {
                (Some(200 | 504), Ok(content)) => {
                    assert!(content == generate_file(index, 1), "document {index}")
                }
                (Some(429 | 503 | 504), Err(error)) => {
                    assert_eq!(error.status, Some(404), "{error}")
                }
                (_, content) => panic!(
                    "upload {index} got {status:?}, then {:?}",
                    content.map(|content| content.len())
                ),
            }
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_use_stays_bounded_under_churn_without_compaction() -> Result<()> {
    /// Replaced files pass through each server at several times this size.
    const MAX_SERVER_BYTES: u64 = 32 << 20;
    let mut cluster = Cluster::start(build_options(3)).await?;
    let gateway = cluster.gateways[0].clone();
    let (mut written_bytes, mut sequence) = (0, 0);
    while written_bytes < 6 * MAX_SERVER_BYTES {
        sequence += 1;
        let deletes =
            Vec::from_iter((0..16).map(|index| json!({"op": "delete", "id": index.to_string()})));
        gateway.post_json("/v1/batch", &json!({"operations": deletes})).await?;
        // One file of each round stays, and must not keep the others that share its object.
        let indexes = (0..32).chain([32 + sequence as usize]);
        written_bytes += try_join_all(indexes.map(|index| upload_file(&gateway, index, sequence)))
            .await?
            .iter()
            .sum::<u64>();
    }
    for number in 1..=3 {
        let directory = cluster.get_node(NodeId::Server(number)).disk.get_directory();
        retry_until_success("garbage collection", || async {
            let disk_bytes: u64 = list_files(directory).iter().map(|(_, length)| length).sum();
            ensure!(disk_bytes <= MAX_SERVER_BYTES, "server {number} uses {disk_bytes} bytes");
            Ok(())
        })
        .await?;
    }
    for (index, sequence) in (0..32).map(|index| (index, sequence)).chain((33..).zip(1..=sequence))
    {
        assert!(
            gateway.get_bytes(&format!("/v1/documents/{index}/content")).await?
                == generate_file(index, sequence)
        );
    }
    Ok(())
}
