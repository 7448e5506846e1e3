//! Directories that a cleanup job removes under a running gateway.

use crate::harness::{ExpectResponse, read_audit_records, start_single_server, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_spool_and_audit_directories_are_created_again() {
    let (system, api) = start_single_server().await;
    let data_directory = system.directory.path().join("gateway");
    for name in ["upload-spool", "audit"] {
        std::fs::rename(data_directory.join(name), system.directory.path().join(name)).unwrap();
    }
    api.upload_file("memo.txt", b"lease", "all").expect_json().await;
    assert_eq!(api.search_ids("lease").await, ["memo.txt"]);
    wait_until(async || {
        data_directory.join("audit").exists() && !read_audit_records(&system).is_empty()
    })
    .await;
}
