//! Backups in a store, their restore, and label changes in incremental backups.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::{RngCore, SeedableRng};
use sealdex_gateway::{BackupStoreConfig, Gateway, STORE_MARKER_NAME};
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::message::Request;
use sealdex_testkit::ResultEditor;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server, wait_until};
use crate::restores::restore_backup;

const FILE_BYTES: usize = 300_000;

/// Starts a cluster whose gateway has `directory` as the store `nas`.
async fn start_with_store(directory: &Path) -> (TestSystem, Api) {
    std::fs::write(directory.join(STORE_MARKER_NAME), "").unwrap();
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.backup_stores.insert("nas".into(), BackupStoreConfig::Directory(directory.into()));
    let api = system.start_gateway_with(config).await;
    (system, api)
}

async fn upload_scan(api: &Api, name: &str, seed: u64, label: &str) {
    let mut bytes = vec![0; FILE_BYTES];
    rand::rngs::StdRng::seed_from_u64(seed).fill_bytes(&mut bytes[2..]);
    api.upload_file(name, &bytes, label).expect_json().await;
}

async fn add_label(api: &Api, id: &str, label: &str) {
    let change = json!({"add_keywords": [label]});
    api.request(&format!("PATCH /v1/documents/{id}")).json(&change).expect_json().await;
}

/// Returns the job once it has ended.
async fn run_job(api: &Api, kind: &str, body: Value) -> Value {
    let mut job = api.request(&format!("POST /v1/{kind}-jobs")).json(&body).expect_json().await;
    let route = format!("GET /v1/jobs/{}", job["id"]);
    wait_until(async || {
        job = api.request(&route).expect_json().await;
        job["status"] != "running"
    })
    .await;
    job
}

pub(crate) async fn finish_job(api: &Api, kind: &str, body: Value) -> Value {
    let mut job = run_job(api, kind, body).await;
    assert_eq!(job["status"], "finished", "{job}");
    job["result"].take()
}

async fn expect_failure(api: &Api, kind: &str, body: Value, fragment: &str) {
    let job = run_job(api, kind, body).await;
    assert!(
        job["status"] == "failed" && job["error"].as_str().unwrap().contains(fragment),
        "{job}"
    );
}

fn name_backup(name: &str) -> Value {
    json!({"store": "nas", "name": name})
}

/// Returns the chunks of the backup `name`, the largest first.
fn list_chunks(directory: &Path, name: &str) -> Vec<PathBuf> {
    let list_paths =
        |path: PathBuf| path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(list_paths(directory.join(name)).flat_map(list_paths));
    paths.sort_by_key(|path| std::cmp::Reverse(path.metadata().unwrap().len()));
    paths
}

#[tokio::test(flavor = "multi_thread")]
async fn each_backup_of_a_chain_restores_its_snapshot_and_stores_a_content_once() {
    let store = TempDir::new().unwrap();
    let (_system, source) = start_with_store(store.path()).await;
    for seed in 0..40 {
        upload_scan(&source, &format!("{seed}.bin"), seed, "client:acme").await;
    }
    source.put_document("labels", json!({"keywords": ["a"]})).await;
    source.put_document("text", json!({"keywords": ["date:2020-01-01"], "text": "lease"})).await;
    source.request("POST /v1/compact").expect_json().await;
    let mut snapshots = Vec::new();
    for (name, since, expected_count) in [("0", None, 42), ("1", Some("0"), 3), ("2", Some("1"), 0)]
    {
        let body = json!({"store": "nas", "name": name, "since": since});
        let result = finish_job(&source, "backup", body).await;
        assert_eq!(result["stored_document_count"], expected_count);
        let file_count = result["byte_count"].as_u64().unwrap() as usize / FILE_BYTES;
        assert!(file_count <= expected_count + expected_count / 8, "{result}");
        snapshots.push((name, source.export_documents().await));
        if since.is_none() {
            upload_scan(&source, "0.bin", 100, "client:acme").await;
            upload_scan(&source, "new.bin", 101, "client:acme").await;
            add_label(&source, "labels", "b").await;
            add_label(&source, "1.bin", "first").await;
            let change = json!({"remove_keywords": ["date:2020-01-01"]});
            source.request("PATCH /v1/documents/text").json(&change).expect_json().await;
        }
        for id in ["2.bin", "new.bin"].iter().take(1 + usize::from(since.is_some())) {
            add_label(&source, id, &format!("after:{name}")).await;
        }
        source.request(&format!("DELETE /v1/documents/1{name}.bin")).expect_json().await;
        source.request("POST /v1/compact").expect_json().await;
    }
    // The full backup has several parts, each with its documents and its manifest.
    assert!(list_chunks(store.path(), "0").len() > 6);
    for (name, expected) in snapshots {
        let (_system, target) = start_with_store(store.path()).await;
        assert_eq!(
            finish_job(&target, "restore", name_backup(name)).await["restored"],
            expected.len()
        );
        assert!(target.export_documents().await == expected, "backup {name}");
        assert_eq!(
            target.request("GET /v1/jobs").expect_json().await["jobs"].as_array().unwrap().len(),
            1
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn label_change_adds_no_content_to_an_incremental_file() {
    let (_system, source) = start_single_server().await;
    upload_scan(&source, "a.bin", 1, "first").await;
    upload_scan(&source, "b.bin", 2, "first").await;
    let mut files = vec![source.request("GET /v1/backup").expect_bytes().await];
    for id in ["a.bin", "b.bin", "a.bin"] {
        add_label(&source, id, &format!("day:{}", files.len())).await;
        files.insert(
            0,
            source.request("POST /v1/backup").body(files[0].clone()).expect_bytes().await,
        );
        assert!(files[0].len() < FILE_BYTES / 10, "{} bytes", files[0].len());
    }
    let (_system, target) = start_single_server().await;
    let without_contents = target.request("POST /v1/restore").body(files[..3].concat());
    without_contents.expect_error(400, "2 of its documents are in an earlier backup").await;
    restore_backup(&target, &files.concat()).await;
    assert!(target.export_documents().await == source.export_documents().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_walls_holds_keys_and_the_quarantine() {
    let store = TempDir::new().unwrap();
    let (_system, source) = start_with_store(store.path()).await;
    for (id, label) in
        [("held", "matter:a"), ("walled", "client:acme"), ("later", "x"), ("deleted", "x")]
    {
        source.put_document(id, json!({"keywords": [label], "text": "lease"})).await;
    }
    source
        .request("POST /v1/holds")
        .json(&json!({"name": "h", "query": "matter:a"}))
        .expect_json()
        .await;
    let wall = json!({"deny": ["client:acme"], "people": ["ann"]});
    source.request("PUT /v1/walls/w").json(&wall).expect_json().await;
    let ann = source.create_key(json!({"name": "k", "scope": "admin", "person": "ann"})).await;
    finish_job(&source, "backup", name_backup("full")).await;

    let (_system, target) = start_with_store(store.path()).await;
    // The backup's hold does not bind this earlier version.
    target.put_document("held", json!({"keywords": ["matter:a"], "text": "draft"})).await;
    let result = finish_job(&target, "restore", name_backup("full")).await;
    assert_eq!(result, json!({"restored": 4, "api_keys": ["k"]}));
    assert_eq!(target.with_key(&ann.key).search_ids("lease").await, ["deleted", "held", "later"]);
    target.request("DELETE /v1/documents/held").expect_error(409, "h").await;

    add_label(&source, "later", "client:acme").await;
    source.request("DELETE /v1/documents/deleted").expect_json().await;
    ann.request("POST /v1/restore-jobs").json(&name_backup("full")).expect_error(403, "").await;
    let result = finish_job(&source, "restore", name_backup("full")).await;
    assert!(result["warnings"][0].as_str().unwrap().contains("(1 in all)"), "{result}");
    assert_eq!(source.search_ids("restored:unreviewed").await, ["deleted"]);
    assert_eq!(ann.search_ids("lease").await, ["held"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_names_and_damaged_stores_are_refused_with_their_cause() {
    let store = TempDir::new().unwrap();
    let (_system, api) = start_with_store(store.path()).await;
    upload_scan(&api, "a.bin", 1, "x").await;
    let start_job =
        |kind: &str, body: Value| api.request(&format!("POST /v1/{kind}-jobs")).json(&body);
    for name in ["", "..", "../a", "a/b", &"a".repeat(129)] {
        start_job("backup", name_backup(name)).expect_error(400, "name must have").await;
    }
    start_job("backup", json!({"store": "/tmp", "name": "a"}))
        .expect_error(400, "it has [\"nas\"]")
        .await;
    start_job("restore", name_backup("full")).expect_error(400, "no finished backup").await;
    let incremental = json!({"store": "nas", "name": "next", "since": "full"});
    expect_failure(&api, "backup", incremental.clone(), "no finished backup").await;

    let start_keyed = || start_job("backup", name_backup("keyed")).header("Idempotency-Key", "k");
    assert_eq!(start_keyed().expect_json().await["id"], start_keyed().expect_json().await["id"]);
    finish_job(&api, "backup", name_backup("full")).await;
    expect_failure(&api, "backup", name_backup("full"), "already has a backup").await;
    let (_other_system, other) = start_with_store(store.path()).await;
    expect_failure(&other, "backup", incremental.clone(), "of another cluster").await;
    finish_job(&api, "backup", incremental).await;

    let path = list_chunks(store.path(), "full").remove(0);
    let mut bytes = std::fs::read(&path).unwrap();
    other
        .request("POST /v1/restore")
        .body(bytes.clone())
        .expect_error(400, "one part of a backup")
        .await;
    finish_job(&api, "backup", name_backup("twin")).await;
    std::fs::copy(&list_chunks(store.path(), "twin")[0], &path).unwrap();
    expect_failure(&other, "restore", name_backup("next"), "replaced with another").await;
    bytes[FILE_BYTES / 2] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    expect_failure(&other, "restore", name_backup("next"), "fails authentication").await;
    std::fs::remove_file(&path).unwrap();
    start_job("restore", name_backup("next"))
        .expect_error(400, "\"full\" is missing or incomplete")
        .await;
    assert!(other.export_documents().await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_fails_if_another_takes_its_name_during_its_plan() {
    let store = TempDir::new().unwrap();
    let (system, api) = start_with_store(store.path()).await;
    let other_directory = store.path().join("sunday/other-job");
    let write_other_file = move |request: &mut Request| -> ResultEditor {
        if let Request::Propose(proposal) = request
            && matches!(*proposal.command, Command::OpenSession(Task::Scan))
        {
            std::fs::create_dir_all(&other_directory).unwrap();
            std::fs::write(other_directory.join("settings"), "other").unwrap();
        }
        Box::new(|_| ())
    };
    system.cluster.set_interceptor(0, Some(Arc::new(write_other_file)));
    expect_failure(&api, "backup", name_backup("sunday"), "already has a backup").await;
    assert!(!store.path().join("sunday/index").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_with_an_empty_mount_point_writes_no_backup() {
    let [store, mount_point] = [(); 2].map(|()| TempDir::new().unwrap());
    let (system, api) = start_with_store(store.path()).await;
    let mut config = system.build_config("unmounted");
    let directory = BackupStoreConfig::Directory(mount_point.path().into());
    config.backup_stores.insert("nas".into(), directory);
    let unmounted = system.start_gateway_with(config).await;
    upload_scan(&api, "a.bin", 1, "x").await;
    // Either gateway can claim each plan.
    for name in (0..8).map(|index| index.to_string()) {
        finish_job(&api, "backup", name_backup(&name)).await;
        assert!(store.path().join(name).join("index").exists());
    }
    let request = unmounted.request("POST /v1/backup-jobs").json(&name_backup("refused"));
    request.expect_error(503, "is not mounted on this gateway").await;
    assert_eq!(mount_point.path().read_dir().unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_waits_for_a_store_that_is_unmounted_during_its_plan() {
    let root = TempDir::new().unwrap();
    let [store, share, local] = ["store", "share", "local"].map(|name| root.path().join(name));
    std::fs::create_dir(&store).unwrap();
    let (system, api) = start_with_store(&store).await;
    upload_scan(&api, "a.bin", 1, "x").await;
    let paths = (store.clone(), share.clone());
    let unmount_store = move |request: &mut Request| -> ResultEditor {
        if let Request::Propose(proposal) = request
            && matches!(*proposal.command, Command::OpenSession(Task::Scan))
            && !paths.1.exists()
        {
            std::fs::rename(&paths.0, &paths.1).unwrap();
            std::fs::create_dir(&paths.0).unwrap();
        }
        Box::new(|_| ())
    };
    system.cluster.set_interceptor(0, Some(Arc::new(unmount_store)));
    let job = api.request("POST /v1/backup-jobs").json(&name_backup("full")).expect_json().await;
    let route = format!("GET /v1/jobs/{}", job["id"]);
    wait_until(async || {
        let job = api.request(&route).expect_json().await;
        assert_eq!(job["status"], "running", "{job}");
        job["error"].as_str().is_some_and(|error| error.contains("is not mounted"))
    })
    .await;
    let get_failing_task = async |api: &Api| {
        api.request("GET /v1/status").expect_json().await["failing_tasks"][0].clone()
    };
    wait_until(async || get_failing_task(&api).await["task"] == "job").await;
    let failing = get_failing_task(&api).await;
    assert_eq!(failing["item"], job["id"].to_string().trim_matches('"'));
    assert!(failing["error"].as_str().unwrap().contains("is not mounted"), "{failing}");
    let monitor = api.create_key(json!({"name": "monitor", "scope": "monitor"})).await;
    let failing = get_failing_task(&monitor).await;
    assert!(failing["task"] == "job" && failing["item"].is_null() && failing["error"].is_null());
    system.cluster.set_interceptor(0, None);
    std::fs::rename(&store, local).unwrap();
    std::fs::rename(share, &store).unwrap();
    wait_until(async || api.request(&route).expect_json().await["status"] == "finished").await;
    assert_eq!(get_failing_task(&api).await, Value::Null);
    let (_system, target) = start_with_store(&store).await;
    assert_eq!(finish_job(&target, "restore", name_backup("full")).await["restored"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_checks_each_file_once_and_finds_damage() {
    let (system, api) = start_single_server().await;
    for seed in 0..40 {
        upload_scan(&api, &format!("{seed}.bin"), seed, "x").await;
    }
    // Merges and packing change the files between two checks.
    wait_until(async || {
        let whole = api.request("POST /v1/verify").expect_json().await;
        whole["problems"] == json!([]) && finish_job(&api, "verify", json!({})).await == whole
    })
    .await;
    api.request("POST /v1/compact").expect_json().await;
    let largest = &list_chunks(system.cluster.data_directory(0).as_path(), "")[0];
    let mut bytes = std::fs::read(largest).unwrap();
    bytes[100] ^= 1;
    std::fs::write(largest, bytes).unwrap();
    assert_ne!(finish_job(&api, "verify", json!({})).await["problems"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn s3_store_needs_explicit_credentials_and_follows_no_redirect() {
    let system = TestSystem::start(1).await;
    let [endpoint, elsewhere] =
        [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let build_config = |secret: Value| {
        let store = json!({"s3": {"endpoint": format!("http://{}", endpoint.local_addr().unwrap()),
            "region": "r", "bucket": "b", "access_key_id": "id", "secret_access_key": secret}});
        let mut config = system.build_config("gateway");
        config.backup_stores.insert("s3".into(), serde_json::from_value(store).unwrap());
        config
    };
    for (secret, cause) in
        [(json!(" "), "it is empty"), (json!({"variable": "SEALDEX_UNSET"}), "is not set")]
    {
        let error = Gateway::start(build_config(secret)).await.err().unwrap().to_string();
        assert!(error.contains("secret_access_key") && error.contains(cause), "{error}");
    }
    let api = system.start_gateway_with(build_config(json!("secret"))).await;
    let redirect = format!(
        "HTTP/1.1 307 Moved\r\nLocation: http://{}/\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
        elsewhere.local_addr().unwrap()
    );
    endpoint.set_nonblocking(true).and(elsewhere.set_nonblocking(true)).unwrap();
    let endpoint = TcpListener::from_std(endpoint).unwrap();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = endpoint.accept().await {
            _ = stream.read(&mut [0; 4096]).await;
            _ = stream.write_all(redirect.as_bytes()).await;
        }
    });
    let request = api.request("POST /v1/backup-jobs").json(&json!({"store": "s3", "name": "a"}));
    request.expect_error(503, "307").await;
    assert!(elsewhere.accept().is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_job_shows_a_walled_admin_no_count() {
    let store = TempDir::new().unwrap();
    let (_system, admin) = start_with_store(store.path()).await;
    admin.put_document("hidden", json!({"keywords": ["client:acme"]})).await;
    let walled = admin.create_key(json!({"name": "walled", "scope": "admin"})).await;
    let wall = json!({"deny": ["client:acme"], "people": ["walled"]});
    admin.request("PUT /v1/walls/conflict").json(&wall).expect_json().await;
    let job = run_job(&walled, "backup", json!({"store": "nas", "name": "first"})).await;
    assert_eq!(job["status"], "finished");
    let list = walled.request("GET /v1/jobs").expect_json().await;
    for job in [&job, &list["jobs"][0]] {
        assert!(job["document_count"].is_null() && job["result"].is_null(), "{job}");
    }
    let job = admin.request(&format!("GET /v1/jobs/{}", job["id"])).expect_json().await;
    assert_eq!(job["document_count"], 1);
}
