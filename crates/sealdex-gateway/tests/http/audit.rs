//! No reply leaves before its audit record is written.

use serde_json::json;

use crate::harness::{ExpectResponse, read_audit_records, start_single_server, wait_until};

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
