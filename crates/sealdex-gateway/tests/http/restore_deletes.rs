//! Restores of documents that were deleted after their backup.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::{ExpectResponse, start_single_server};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delete_between_the_interim_response_and_the_body_of_a_restore_lasts() {
    let (_system, api) = start_single_server().await;
    for id in ["deleted", "kept"] {
        api.put_document(id, json!({"text": "lease"})).await;
    }
    let backup = api.request("GET /v1/backup").expect_bytes().await;
    let mut stream = api.send_raw("POST /v1/restore", backup.len(), "").await;
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    api.request("DELETE /v1/documents/deleted").expect_json().await;
    stream.write_all(&backup).await.unwrap();
    let mut status_line = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
    assert_eq!(api.search_ids("lease").await, ["kept"]);
}
