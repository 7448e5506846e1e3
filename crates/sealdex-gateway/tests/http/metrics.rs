//! The metrics of servers and jobs, and the files in `deploy/` that use them.

use std::collections::HashMap;
use std::sync::Arc;

use sealdex_gateway::{BackupStoreConfig, STORE_MARKER_NAME};
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::wait::{LongWaits, WaitReason};
use sealdex_testkit::ResultEditor;
use serde_json::json;

use crate::harness::{Api, ExpectResponse, TestSystem};

const MONITORING_FILES: [&str; 2] = [
    include_str!("../../../../deploy/alerts.yml"),
    include_str!("../../../../deploy/grafana-dashboard.json"),
];

/// Returns the value of each series, by its name and labels.
async fn read_metrics(api: &Api) -> HashMap<String, f64> {
    let text = String::from_utf8(api.request("GET /metrics").expect_bytes().await).unwrap();
    let samples = text.lines().filter(|line| !line.starts_with('#'));
    let samples = samples.map(|line| line.rsplit_once(' ').unwrap());
    samples.map(|(series, value)| (series.to_owned(), value.parse().unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_and_jobs_have_every_metric_of_the_alerts_and_the_dashboard() {
    let (system, store) = (TestSystem::start(1).await, tempfile::tempdir().unwrap());
    let marker_path = store.path().join(STORE_MARKER_NAME);
    std::fs::write(&marker_path, "").unwrap();
    let mut config = system.build_config("gateway");
    config.backup_stores.insert("nas".into(), BackupStoreConfig::Directory(store.path().into()));
    let api = system.start_gateway_with(config).await;
    api.put_document("a", json!({"keywords": ["x"]})).await;
    api.request("POST /v1/compact").expect_json().await;
    let intercept = move |request: &mut Request| -> ResultEditor {
        // Without its marker, the backup stays open.
        if let Request::Propose(proposal) = request
            && matches!(*proposal.command, Command::OpenSession(Task::Scan))
        {
            _ = std::fs::remove_file(&marker_path);
        }
        Box::new(|result| {
            if let Ok(Response::Status(status)) = result {
                let (reason, duration_ms) = (WaitReason::LogSync, 1500);
                status.long_waits = vec![LongWaits {
                    reason,
                    ended_count: 2,
                    running_count: 1,
                    duration_ms,
                    age_seconds: 0,
                }];
            }
        })
    };
    system.cluster.set_interceptor(0, Some(Arc::new(intercept)));
    let backup = json!({"store": "nas", "name": "full"});
    let job = api.request("POST /v1/backup-jobs").json(&backup).expect_json().await;

    let before = read_metrics(&api).await;
    api.put_document("b", json!({"keywords": ["x"]})).await;
    let metrics = read_metrics(&api).await;
    for name in ["log_syncs_total", "log_sync_seconds_total", "cpu_seconds_total"] {
        let series = format!("sealdex_server_{name}{{server=\"1\"}}");
        assert!(metrics[&series] > before[&series], "{series}");
    }
    let [free_bytes, total_bytes] = ["free", "total"]
        .map(|name| metrics[&format!("sealdex_server_{name}_disk_bytes{{server=\"1\"}}")]);
    assert!(0.0 < free_bytes && free_bytes <= total_bytes);
    assert_eq!(metrics[r#"sealdex_server_long_waits_total{server="1",reason="log_sync"}"#], 3.0);
    assert!(
        metrics["sealdex_state_bytes"] > 100.0 && metrics["sealdex_purge_age_seconds"] < 3600.0
    );
    let series = format!("sealdex_job_part_count{{job_id=\"{}\",kind=\"backup\"}}", job["id"]);
    assert_eq!(metrics[&series], 0.0);

    let words = MONITORING_FILES
        .iter()
        .flat_map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    // Only a cluster with zones has that metric.
    for name in
        words.filter(|&word| word.starts_with("sealdex_") && word != "sealdex_tolerates_zone_loss")
    {
        assert!(metrics.keys().any(|series| series.split('{').next() == Some(name)), "{name}");
    }
}
