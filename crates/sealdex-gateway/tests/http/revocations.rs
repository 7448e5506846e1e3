//! A request that is in progress gains nothing from having begun before a revocation or a wall.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use sealdex_protocol::command::Command;
use sealdex_protocol::message::{Request, ServerError};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server, wait_until};

/// Sends the head of a request with `body`, and waits until its handler asks for the body.
async fn send_head(api: &Api, route: &str, body: &Value) -> TcpStream {
    let mut stream = api.send_raw(route, body.to_string().len(), "").await;
    let mut reply = *b"HTTP/1.1 100 Continue\r\n\r\n";
    stream.read_exact(&mut reply).await.unwrap();
    assert!(reply.starts_with(b"HTTP/1.1 100"), "{route}");
    stream
}

async fn send_body(mut stream: TcpStream, body: &Value) -> String {
    stream.write_all(body.to_string().as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

#[tokio::test(flavor = "multi_thread")]
async fn body_that_follows_a_revocation_through_another_gateway_is_refused() {
    let (system, admin) = start_single_server().await;
    let other = system.start_gateway("other").await;
    let caller = admin.create_key(json!({"name": "caller", "scope": "admin"})).await;
    let file = json!({"id": "a", "source": "host:/a", "sha256": "0".repeat(64), "birth_time": 0});
    let requests = [
        ("POST /v1/delete-by-query", json!({"query": "merger", "dry_run": true})),
        ("POST /v1/file-entries/find", json!({"files": [file]})),
        ("POST /v1/directory-rules", json!({"directory": "host:/a", "keywords": ["matter:7"]})),
        ("POST /v1/api-keys", json!({"name": "successor", "scope": "admin"})),
        ("POST /v1/batch", json!({"operations": [{"op": "delete", "id": "later"}]})),
    ];
    let mut streams = Vec::new();
    for (route, body) in &requests {
        streams.push(send_head(&caller, route, body).await);
    }
    other.request("DELETE /v1/api-keys/caller").expect_json().await;
    other.put_document("later", json!({"text": "merger"})).await;
    for (stream, (route, body)) in streams.into_iter().zip(&requests) {
        let reply = send_body(stream, body).await;
        assert!(reply.starts_with("HTTP/1.1 401"), "{route}: {reply}");
    }
    assert_eq!(admin.search_ids("merger").await, ["later"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn body_that_follows_the_expiry_of_its_key_is_refused() {
    let (_system, admin) = start_single_server().await;
    let body = json!({"id": "late", "text": "merger"});
    let mut lifetime = Duration::from_secs(2);
    let (stream, expiry) = loop {
        let expiry = SystemTime::now() + lifetime;
        let expires = humantime::format_rfc3339(expiry).to_string();
        let key = json!({"name": format!("{lifetime:?}"), "scope": "write", "expires": expires});
        let writer = admin.create_key(key).await;
        let mut stream = writer.send_raw("POST /v1/import", body.to_string().len(), "").await;
        let mut reply = *b"HTTP/1.1 100 Continue\r\n\r\n";
        stream.read_exact(&mut reply).await.unwrap();
        if reply.starts_with(b"HTTP/1.1 100") {
            break (stream, expiry);
        }
        // On a slow machine, the key has expired before the head.
        lifetime *= 2;
    };
    wait_until(async || SystemTime::now() > expiry).await;
    let reply = send_body(stream, &body).await;
    assert!(reply.starts_with("HTTP/1.1 401"), "{reply}");
    assert!(admin.search_ids("merger").await.is_empty());
}

/// Runs `request`, and keeps its first command that changes documents from the log until `change`
/// has ended. The gateway sends the same proposal again. Returns the status of `request`.
async fn run_around_commit(
    system: &TestSystem,
    request: reqwest::RequestBuilder,
    change: reqwest::RequestBuilder,
) -> u16 {
    let is_delayed = Arc::new(AtomicBool::new(false));
    let has_delayed = is_delayed.clone();
    system.cluster.set_interceptor(
        0,
        Some(Arc::new(move |request| {
            // A seal or a merge has no cancellation ID.
            let is_selected = matches!(request, Request::Propose(proposal)
                if proposal.cancellation_id.is_some()
                    && matches!(*proposal.command, Command::Update(_) | Command::Publish(_)));
            if !is_selected {
                return Box::new(|_| ());
            }
            has_delayed.store(true, Relaxed);
            *request = Request::Evaluate(Vec::new());
            Box::new(|result| *result = Err(ServerError::OutcomeUnknown))
        })),
    );
    let (response, ()) = tokio::join!(request.send(), async {
        wait_until(async || is_delayed.load(Relaxed)).await;
        change.expect_json().await;
        system.cluster.set_interceptor(0, None);
    });
    response.unwrap().status().as_u16()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_document_changes_after_an_acknowledged_revocation_or_wall() {
    let (system, admin) = start_single_server().await;
    let other = system.start_gateway("other").await;
    admin.put_document("memo", json!({"keywords": ["client:acme"], "text": "original"})).await;
    let replacement = json!({"id": "memo", "text": "replaced"});
    let requests = [
        ("POST /v1/import", replacement.clone()),
        ("PUT /v1/documents/memo", replacement),
        ("POST /v1/delete-by-query", json!({"query": "original", "expected_count": 1})),
    ];
    for is_wall in [false, true] {
        for (index, (route, body)) in requests.iter().enumerate() {
            let name = format!("writer-{is_wall}-{index}");
            let writer = admin.create_key(json!({"name": name, "scope": "write"})).await;
            let wall = json!({"deny": ["client:acme"], "people": [name]});
            let change = match is_wall {
                true => other.request("PUT /v1/walls/conflict").json(&wall),
                false => other.request(&format!("DELETE /v1/api-keys/{name}")),
            };
            let status = run_around_commit(&system, writer.request(route).json(body), change).await;
            let expected: &[u16] = if is_wall { &[503, 504] } else { &[401] };
            assert!(expected.contains(&status), "{route}: {status}");
            assert_eq!(admin.search_ids("original").await, ["memo"], "{route}");
            if is_wall {
                other.request("DELETE /v1/walls/conflict").expect_json().await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn change_of_another_key_fails_no_update() {
    let (system, admin) = start_single_server().await;
    let writer = admin.create_key(json!({"name": "writer", "scope": "write"})).await;
    let import = writer.import_lines([json!({"id": "memo", "text": "lease"})]);
    let change = admin.request("POST /v1/api-keys").json(&json!({"name": "new", "scope": "read"}));
    assert_eq!(run_around_commit(&system, import, change).await, 200);
    assert_eq!(admin.search_ids("lease").await, ["memo"]);
}
