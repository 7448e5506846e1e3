//! `sealdex bench` against a plaintext mock of the gateway.

mod mock_gateway;

use std::path::Path;

use clap::Parser;
use mock_gateway::{Defect, MockGateway};
use sealdex_bench::{BenchArguments, BenchError, run_bench};
use serde_json::Value;

const SHORT_RUN: &str = "run --rate 1000 --duration 0.7 --warmup 0";
const STATE_DOCUMENT_ID: &str = "sealdex-bench-state-v1";

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    arguments: BenchArguments,
}

/// Runs the words of `command`, followed by `paths`.
async fn run_command(
    gateway: &MockGateway,
    command: &str,
    paths: &[&Path],
) -> Result<(), BenchError> {
    let words = command.split(' ').chain(paths.iter().map(|path| path.to_str().unwrap()));
    let command_line = CommandLine::try_parse_from(["bench"].into_iter().chain(words)).unwrap();
    run_bench(
        command_line.arguments,
        || Ok(gateway.settings.clone()),
        |_| unreachable!("no test passes --bundle"),
    )
    .await
}

async fn start_loaded_gateway() -> MockGateway {
    let gateway = MockGateway::start().await;
    for index in 0..3 {
        let command =
            format!("load --documents 2000 --documents-per-request 300 --partition {index}/3");
        run_command(&gateway, &command, &[]).await.unwrap();
    }
    assert_eq!(gateway.store.lock().documents.len(), 2001);
    gateway
}

fn read_report(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

#[tokio::test]
async fn concurrent_partitions_accept_correct_answers_and_their_reports_merge() {
    let gateway = start_loaded_gateway().await;
    let directory = tempfile::tempdir().unwrap();
    let paths = ["0.json", "1.json", "merged.json"].map(|name| directory.path().join(name));
    let run_partition = async |index: usize| {
        let command = format!("{SHORT_RUN} --background commonest --partition {index}/2 --report");
        run_command(&gateway, &command, &[&paths[index]]).await.unwrap();
    };
    tokio::join!(run_partition(0), run_partition(1));
    run_command(&gateway, "merge --report", &[&paths[2], &paths[0], &paths[1]]).await.unwrap();

    let steps = paths.each_ref().map(|path| read_report(path)["steps"][0].take());
    let counts = steps
        .each_ref()
        .map(|step| step["measurements"]["latencies"]["search"]["count"].as_u64().unwrap());
    assert_eq!(counts[0] + counts[1], counts[2]);
    assert!((600..800).contains(&counts[2]), "counts = {counts:?}");
    assert!(steps[0]["searches_per_cpu_second"].is_null());
    let error = run_command(&gateway, "merge", &[&paths[0], &paths[0]]).await.unwrap_err();
    assert!(error.to_string().contains("same partition"), "{error}");
}

#[tokio::test]
async fn planted_defects_fail_the_run() {
    for defect in [Defect::IgnoreDeletes, Defect::OmitLastMatch] {
        let gateway = start_loaded_gateway().await;
        gateway.store.lock().defect = Some(defect);
        // The second step starts after every update of the first has been acknowledged.
        let result = run_command(&gateway, &format!("{SHORT_RUN} --rate 1000"), &[]).await;
        assert!(matches!(result, Err(BenchError::WrongAnswers(_))), "{defect:?}: {result:?}");
    }
}

#[tokio::test]
async fn each_answer_of_a_multi_search_is_checked() {
    let gateway = start_loaded_gateway().await;
    let report = tempfile::NamedTempFile::new().unwrap();
    let command = format!("{SHORT_RUN} --mix firm --searches-per-request 8 --report");
    run_command(&gateway, &command, &[report.path()]).await.unwrap();
    let search_count = gateway.store.lock().search_count;
    assert_eq!(read_report(report.path())["check"]["checked_answers"], search_count);
    let cost = &read_report(report.path())["steps"][0]["search_cost"];
    assert!(
        (2.0..=3.0).contains(&cost["calls"].as_f64().unwrap()) && cost["bytes"].is_null(),
        "{cost}"
    );
    gateway.store.lock().defect = Some(Defect::OmitLastMatch);
    let result = run_command(&gateway, &command, &[report.path()]).await;
    assert!(matches!(result, Err(BenchError::WrongAnswers(_))), "{result:?}");
}

#[tokio::test]
async fn failed_updates_count_as_errors_and_keep_the_model_exact() {
    let gateway = start_loaded_gateway().await;
    gateway.store.lock().defect = Some(Defect::RefuseFirstDeleteAttempt);
    let report = tempfile::NamedTempFile::new().unwrap();
    run_command(&gateway, &format!("{SHORT_RUN} --report"), &[report.path()]).await.unwrap();
    let errors = &read_report(report.path())["steps"][0]["measurements"]["errors"];
    assert!(errors["http_503"]["count"].as_u64().unwrap() > 100, "{errors}");
    run_command(&gateway, &format!("{SHORT_RUN} --mix common"), &[]).await.unwrap();
}

#[tokio::test]
async fn requests_fail_over_from_a_gateway_that_refuses_connections() {
    let mut gateway = start_loaded_gateway().await;
    // A bound socket that does not listen refuses connections, and keeps its port reserved.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    gateway.settings.urls.push(format!("http://{}", socket.local_addr().unwrap()));
    let report = tempfile::NamedTempFile::new().unwrap();
    run_command(&gateway, &format!("{SHORT_RUN} --report"), &[report.path()]).await.unwrap();
    let errors = &read_report(report.path())["steps"][0]["measurements"]["errors"];
    assert_eq!(*errors, serde_json::json!({}));
}

#[tokio::test]
async fn run_completes_the_reserved_updates_of_an_interrupted_run() {
    let gateway = start_loaded_gateway().await;
    let mut keywords = gateway.store.lock().documents[STATE_DOCUMENT_ID].clone();
    keywords[3] = "bench-reserved:20".to_owned();
    gateway.store.lock().set_document(STATE_DOCUMENT_ID, Some(keywords));
    run_command(&gateway, "run --mix firm --concurrency 2 --duration 0.5 --warmup 0", &[])
        .await
        .unwrap();
    let documents = &gateway.store.lock().documents;
    assert!(documents.contains_key("case-000000000002008"));
    assert_eq!(documents[STATE_DOCUMENT_ID][2], "bench-acknowledged:20");
}

#[tokio::test]
async fn state_file_detects_a_rollback_between_runs() {
    let gateway = start_loaded_gateway().await;
    let snapshot = gateway.store.lock().clone();
    let directory = tempfile::tempdir().unwrap();
    let (command, path) =
        (format!("{SHORT_RUN} --state-file"), directory.path().join("state.json"));
    run_command(&gateway, &command, &[&path]).await.unwrap();
    run_command(&gateway, &command, &[&path]).await.unwrap();
    *gateway.store.lock() = snapshot;
    let error = run_command(&gateway, &command, &[&path]).await.unwrap_err();
    assert!(error.to_string().contains("lost updates"), "{error}");
}

#[tokio::test]
async fn real_mix_is_checked_against_the_file() {
    let gateway = MockGateway::start().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let lines = [r#"{"id":"a","text":"Writ of error"}"#, r#"{"id":"b","keywords":["WRIT"]}"#];
    std::fs::write(&file, lines.join("\n")).unwrap();
    let command = format!("{SHORT_RUN} --mix real --file");
    gateway.store.lock().set_document("a", Some(["writ", "of", "error"].map(String::from).into()));
    let result = run_command(&gateway, &command, &[file.path()]).await;
    assert!(matches!(result, Err(BenchError::WrongAnswers(_))), "{result:?}");
    gateway.store.lock().set_document("b", Some(vec!["writ".to_owned()]));
    run_command(&gateway, &command, &[file.path()]).await.unwrap();
}

#[tokio::test]
async fn missing_or_different_corpus_is_an_error() {
    let error = run_command(&MockGateway::start().await, SHORT_RUN, &[]).await.unwrap_err();
    assert!(error.to_string().contains("sealdex bench load"), "{error}");
    let error = run_command(&start_loaded_gateway().await, "load --seed 2", &[]).await.unwrap_err();
    assert!(error.to_string().contains("use an empty cluster"), "{error}");
}
