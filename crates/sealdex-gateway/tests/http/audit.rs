//! No reply leaves before its audit record is written, and an admin reads the records of all gateways.

use std::path::PathBuf;

use sealdex_gateway::Gateway;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use crate::harness::{
    Api, ExpectResponse, TestSystem, read_audit_records, start_single_server, wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn updates_gets_and_searches_are_in_the_audit_log_before_their_replies() {
    let (system, api) = start_single_server().await;
    for round in 0..5 {
        api.put_document("memo", json!({"text": "lease"})).await;
        assert_eq!(read_audit_records(&system).len(), 3 * round + 1);
        api.request("GET /v1/documents/memo/content").expect_bytes().await;
        assert_eq!(read_audit_records(&system).len(), 3 * round + 2);
        api.search_ids("lease").await;
        assert_eq!(read_audit_records(&system).len(), 3 * round + 3);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_disclosed_or_deleted_while_the_audit_log_cannot_be_written() {
    let (system, api) = start_single_server().await;
    api.put_document("memo", json!({"text": "lease"})).await;
    let directory = system.directory.path().join("gateway/audit");
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::write(&directory, "not a directory").unwrap();
    let get_status = async |route| api.request(route).send().await.unwrap().status().as_u16();
    for route in ["GET /v1/documents/memo/content", "DELETE /v1/documents/memo", "GET /health"] {
        assert_eq!(get_status(route).await, 503, "{route}");
    }
    std::fs::remove_file(&directory).unwrap();
    wait_until(async || get_status("GET /health").await == 200).await;
    assert_eq!(api.search_ids("lease").await, ["memo"]);
    assert!(read_audit_records(&system).iter().any(|record| record["dropped_records"] == 1));
}

/// Returns the records and the summary.
async fn read_cluster_log(api: &Api, parameters: &str) -> (Vec<Value>, Value) {
    let body = api.request(&format!("GET /v1/audit?{parameters}")).expect_bytes().await;
    let lines = serde_json::Deserializer::from_slice(&body).into_iter::<Value>();
    let mut records = Vec::from_iter(lines.map(Result::unwrap));
    let summary = records.pop().unwrap()["summary"].take();
    (records, summary)
}

async fn wait_for_gateways(api: &Api, expected_count: usize) {
    wait_until(async || {
        let status = api.request("GET /v1/status").expect_json().await;
        let gateways = status["gateways"].as_array().unwrap().iter();
        gateways.filter(|gateway| gateway["witness"] == true).count() == expected_count
    })
    .await;
}

fn find_file_with(system: &TestSystem, gateway_name: &str, word: &str) -> (PathBuf, String) {
    let entries = std::fs::read_dir(system.directory.path().join(gateway_name).join("audit"));
    let paths = entries.unwrap().map(|entry| entry.unwrap().path());
    let mut files = paths.map(|path| (path.clone(), std::fs::read_to_string(path).unwrap()));
    files.find(|(_, text)| text.contains(word)).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn search_that_fails_after_its_record_gets_a_correction() {
    let (system, api) = start_single_server().await;
    api.put_document("memo", json!({"text": "lease"})).await;
    let search =
        api.request("POST /v1/search").json(&json!({"keywords": ["lease"], "cursor": "00"}));
    search.expect_error(400, "cursor").await;
    let [_, first, second] = &read_audit_records(&system)[..] else { panic!("expected 3 records") };
    assert_eq!([&first["status"], &second["status"]], [200, 400]);
    assert_eq!(second["corrects"], json!({"chain": first["chain"], "sequence": first["sequence"]}));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn admin_reads_all_gateways_in_order_and_sees_removed_and_edited_lines() {
    let (system, api) = start_single_server().await;
    let other = system.start_gateway("other").await;
    wait_for_gateways(&api, 2).await;
    let words = ["first", "second", "third", "fourth", "fifth", "sixth"];
    for (word, api) in words.iter().zip([&api, &other].into_iter().cycle()) {
        api.search_ids(word).await;
        // Times have whole milliseconds.
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    }
    let (records, summary) = read_cluster_log(&api, "").await;
    let queries = records.iter().filter_map(|record| record["target"]["query"].as_str());
    assert_eq!(Vec::from_iter(queries), words);
    assert_eq!(
        (&summary["complete"], &summary["record_count"]),
        (&json!(true), &json!(records.len()))
    );
    assert_eq!(read_cluster_log(&api, "until=2020-01-01").await.0, [] as [Value; 0]);

    let (path, text) = find_file_with(&system, "other", "fourth");
    let remove_line =
        |word| String::from_iter(text.split_inclusive('\n').filter(|line| !line.contains(word)));
    for (changed_text, expected_problem) in [
        (remove_line("fourth"), "are missing"),
        (remove_line("sixth"), "are missing"),
        (String::new(), "are missing"),
        (text.replace("fourth", "eighth"), "is altered"),
    ] {
        std::fs::write(&path, changed_text).unwrap();
        let (_, summary) = read_cluster_log(&api, "").await;
        assert_eq!((&summary["complete"], &summary["problem_count"]), (&json!(false), &json!(1)));
        assert!(summary["problems"][0]["message"].as_str().unwrap().ends_with(expected_problem));
    }

    let forged_line = text.lines().last().unwrap().replace("sixth", "forged");
    std::fs::write(&path, format!("{text}{forged_line}\n")).unwrap();
    let (records, summary) = read_cluster_log(&api, "").await;
    assert!(records.iter().all(|record| record["target"]["query"] != "forged"));
    assert_eq!(summary["record_count"], records.len());

    let wall = json!({"deny": ["client:a"], "everyone": true});
    api.request("PUT /v1/walls/wall").json(&wall).expect_json().await;
    let walled = api.create_key(json!({"name": "walled", "scope": "admin"})).await;
    walled.request("GET /v1/audit").expect_error(403, "the audit log").await;
    api.request("GET /v1/audit?since=yesterday").expect_error(400, "since must be").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_end_shows_what_a_stopped_gateway_has_lost() {
    let (system, api) = start_single_server().await;
    let config = system.build_config("other");
    let gateway = Gateway::start(config.clone()).await.unwrap();
    let (mut other, stop) = (api.clone(), CancellationToken::new());
    other.address = gateway.local_address();
    let serving = tokio::spawn(gateway.serve(stop.clone()));
    wait_for_gateways(&api, 2).await;
    for word in ["first", "last"] {
        other.search_ids(word).await;
    }
    let count_missing = async || read_cluster_log(&api, "").await.1["missing_count"].take();
    let (path, text) = find_file_with(&system, "other", "last");
    stop.cancel();
    serving.await.unwrap();
    wait_until(async || count_missing().await == 2).await;

    std::fs::write(path, text.split_inclusive('\n').next().unwrap()).unwrap();
    system.start_gateway_with(config).await;
    wait_until(async || count_missing().await == 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_of_a_crashed_process_are_checked_after_the_restart() {
    let (system, api) = start_single_server().await;
    let directory = system.directory.path().join("other/audit");
    let path = directory.join("2020-01-01.v1.jsonl");
    let lines = [1, 2].map(|sequence| {
        let time = "2020-01-01T09:00:00.000Z";
        format!("{}\n", json!({"time": time, "chain": "00000000000000aa", "sequence": sequence}))
    });
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(&path, lines.concat()).unwrap();
    system.start_gateway("other").await;
    wait_for_gateways(&api, 2).await;
    wait_until(async || read_cluster_log(&api, "").await.1["unchained_count"] == 0).await;
    std::fs::write(&path, &lines[0]).unwrap();
    assert_eq!(read_cluster_log(&api, "").await.1["missing_count"], 1);

    // Its clock may have been behind, so a retention does not excuse the last written file.
    api.request("PUT /v1/audit/retention").json(&json!({"days": 1})).expect_json().await;
    std::fs::remove_file(&path).unwrap();
    wait_until(async || read_cluster_log(&api, "").await.1["missing_count"] == 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_of_earlier_releases_are_read_and_expire_only_with_a_retention() {
    let (system, api) = start_single_server().await;
    wait_for_gateways(&api, 1).await;
    let path = system.directory.path().join("gateway/audit/2020-01-01.v1.jsonl");
    std::fs::write(&path, "{\"time\":\"2020-01-01T09:00:00.000Z\",\"status\":200}\n{\"ti").unwrap();
    let (records, summary) = read_cluster_log(&api, "until=2020-01-01").await;
    assert_eq!((records.len(), &summary["unchained_count"]), (1, &json!(1)));
    let route = "PUT /v1/audit/retention";
    api.request(route).json(&json!({"days": 0})).expect_error(400, "at least 1").await;
    api.request(route).json(&json!({})).expect_error(400, "days").await;
    let later_path = path.with_file_name("2020-01-02.v1.jsonl");
    std::fs::write(&later_path, "").unwrap();
    api.request(route).json(&json!({"days": 1})).expect_json().await;
    // The reader's clock may be wrong, so it omits no file that exists.
    let (records, _) = read_cluster_log(&api, "until=2020-01-01").await;
    assert!(records.len() == 1 || !path.exists());
    wait_until(async || !path.exists()).await;
    let (records, summary) = read_cluster_log(&api, "").await;
    assert_eq!(summary["complete"], true);
    assert!(records.iter().any(|record| record["target"] == json!({"days": 1})));
}
