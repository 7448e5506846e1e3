//! What clients see while processes are down, new or misconfigured.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Result, ensure};
use reqwest::Method;
use sealdex_faults::cluster::{Cluster, NodeId};
use sealdex_faults::gateway_client::send_request;
use sealdex_faults::retry::retry_until_success;
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_succeed_with_any_two_of_five_servers_killed() -> Result<()> {
    run_under_load(5, async |cluster, workload| {
        for first in 1..5 {
            for second in first + 1..=5 {
                kill_servers(cluster, &[first, second])?;
                workload.wait_for_progress(3).await?;
                start_all_nodes(cluster)?;
                cluster.wait_until_healthy().await?;
            }
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_fail_clearly_with_three_of_five_servers_killed() -> Result<()> {
    run_under_load(5, async |cluster, _| {
        // The leader survives, because it is the server most likely to answer without a quorum.
        let leader = cluster.find_leader().await?;
        kill_servers(cluster, &Vec::from_iter((1..=5).filter(|number| *number != leader).take(3)))?;
        let gateway = &cluster.gateways[0];
        let body = json!({"keywords": ["keyword"]});
        let (search, get, put) = tokio::join!(
            send_request(gateway.build_request(Method::POST, "/v1/search").json(&body)),
            gateway.get_bytes("/v1/documents/id"),
            send_request(gateway.build_request(Method::PUT, "/v1/documents/id").json(&body)),
        );
        for (result, is_update) in [(search, false), (get, false), (put, true)] {
            let error = result.expect_err("a minority must not answer");
            let code = match error.status {
                Some(503) => "unavailable",
                Some(504) if is_update => "outcome_unknown",
                _ => panic!("unexpected error: {error}"),
            };
            assert!(error.message.contains(&format!(r#""code":"{code}""#)), "{error}");
        }
        start_all_nodes(cluster)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn majority_replaces_a_leader_that_reaches_only_one_of_its_servers() -> Result<()> {
    run_under_load(5, async |cluster, workload| {
        let leader = cluster.find_leader().await?;
        let followers = Vec::from_iter((1..=5).filter(|number| *number != leader));
        kill_servers(cluster, &followers[..1])?;
        for &number in &followers[2..] {
            let [leader, follower] = [leader, number].map(NodeId::Server);
            cluster.network.block_links(&[(leader, follower), (follower, leader)]);
        }
        workload.wait_for_progress(3).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fresh_gateway_sees_imported_sealed_and_recent_updates() -> Result<()> {
    let mut cluster = Cluster::start(build_options(3)).await?;
    let gateway = cluster.gateways[0].clone();
    import_documents(
        &gateway,
        (0..5).map(|index| json!({"id": index.to_string(), "text": "lease"})),
    )
    .await?;
    let build_batch = |deleted: &str, replaced: &str| json!({"operations": [{"op": "delete", "id": deleted}, {"op": "put", "id": replaced, "text": "merger"}]});
    gateway.post_json("/v1/batch", &build_batch("0", "1")).await?;
    gateway.post_json("/v1/compact", &json!({})).await?;
    gateway.post_json("/v1/batch", &build_batch("2", "3")).await?;
    for number in 1..=2 {
        cluster.get_node(NodeId::Gateway(number)).kill_process()?;
    }

    cluster.add_gateway()?;
    let fresh_gateway = &cluster.gateways[2];
    retry_until_success("the fresh gateway", || async {
        Ok(fresh_gateway.get_bytes("/health").await?)
    })
    .await?;
    assert_eq!(search_ids(fresh_gateway, &["lease"]).await?, BTreeSet::from(["4".into()]));
    assert_eq!(
        search_ids(fresh_gateway, &["merger"]).await?,
        BTreeSet::from(["1".into(), "3".into()])
    );
    assert_eq!(fresh_gateway.get_bytes("/v1/documents/1/content").await?, "merger");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_with_wrong_master_key_names_the_cause_and_never_answers() -> Result<()> {
    let mut cluster = Cluster::start(build_options(1)).await?;
    let node = cluster.get_node(NodeId::Gateway(2));
    node.kill_process()?;
    let (key_path, log_path) = (node.bundle_directory.join("master.key"), node.get_log_file());
    let mut key_file: Value = serde_json::from_slice(&fs::read(&key_path)?)?;
    key_file["key"] = "ab".repeat(32).into();
    fs::write(key_path, key_file.to_string())?;
    fs::remove_file(&log_path)?;
    node.start_process()?;

    retry_until_success("an error about the master key", || async {
        assert!(search_ids(&cluster.gateways[1], &["keyword"]).await.is_err());
        let log = fs::read_to_string(&log_path)?;
        ensure!(log.contains("master key"), "the log is {log:?}");
        Ok(())
    })
    .await
}
