//! HTTP/1.1 framing on one connection.

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::harness::{ADMIN_KEY, read_audit_records, start_single_server, wait_until};

const SEARCH_BODY: &str = r#"{"keywords":["k"]}"#;

fn format_head(route: &str, key: &str, framing: &str) -> String {
    format!("{route} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\n{framing}\r\n\r\n")
}

fn format_request(route: &str, key: &str, body: &str) -> String {
    format_head(route, key, &format!("Content-Length: {}", body.len())) + body
}

/// Returns the sorted lines of the next response's head, without the date's value, and its body.
async fn read_response(stream: &mut BufReader<TcpStream>) -> (Vec<String>, Value) {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(stream.read_line(&mut head).await.unwrap(), 0, "incomplete head {head:?}");
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    stream.read_exact(&mut body).await.unwrap();
    let lines =
        head.trim().lines().map(|line| if line.starts_with("date: ") { "date" } else { line });
    let mut lines = Vec::from_iter(lines.map(str::to_owned));
    lines.sort();
    (lines, serde_json::from_slice(&body).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn pipelined_requests_are_answered_in_order_wherever_they_are_split() {
    let (system, api) = start_single_server().await;
    let search = format_request("POST /v1/search", ADMIN_KEY, SEARCH_BODY);
    let chunked_search = format_head("POST /v1/search", ADMIN_KEY, "Transfer-Encoding: chunked")
        + &format!("{:x}\r\n{SEARCH_BODY}\r\n0\r\n\r\n", SEARCH_BODY.len());
    let exchanges = [
        (search.clone(), 200, json!([])),
        (format_request("PUT /v1/documents/d", ADMIN_KEY, SEARCH_BODY), 200, Value::Null),
        (search.clone(), 200, json!(["d"])),
        (format_request("POST /v1/search", "wrong", SEARCH_BODY), 401, Value::Null),
        // A body that no handler reads must not be taken for the next request.
        (format_request("POST /unknown", ADMIN_KEY, &search), 404, Value::Null),
        (format_request("POST /v1/search", ADMIN_KEY, "{"), 400, Value::Null),
        (chunked_search, 200, json!(["d"])),
        (format_request("DELETE /v1/documents/d", ADMIN_KEY, ""), 200, Value::Null),
        (search.clone(), 200, json!([])),
    ];
    let requests = String::from_iter(exchanges.iter().map(|(request, ..)| request.as_str()));
    let write_lengths = [requests.len(), search.len() - SEARCH_BODY.len(), search.len() + 9, 1];
    for write_length in write_lengths {
        let mut stream = BufReader::new(TcpStream::connect(api.address).await.unwrap());
        stream.get_ref().set_nodelay(true).unwrap();
        let (first_part, second_part) = requests.as_bytes().split_at(write_length);
        stream.write_all(first_part).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        stream.write_all(second_part).await.unwrap();
        let mut heads = Vec::new();
        for (request, expected_status, expected_ids) in &exchanges {
            let (head, body) = read_response(&mut stream).await;
            assert!(head[0].starts_with(&format!("HTTP/1.1 {expected_status} ")), "{request}");
            assert!(!head.contains(&"connection: close".to_owned()), "{request}");
            assert_eq!(&body["ids"], expected_ids, "{request}");
            heads.push(head);
        }
        assert_eq!(heads[2], heads[6], "the framing of a request must not change the response");
    }
    // Each request but the one without a route has exactly one audit record.
    let expected_count = write_lengths.len() * (exchanges.len() - 1);
    wait_until(async || read_audit_records(&system).len() == expected_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn response_to_an_unread_body_announces_the_end_of_the_connection() {
    let (_system, api) = start_single_server().await;
    for framing in ["Content-Length: 1000000", "Transfer-Encoding: chunked"] {
        let mut stream = BufReader::new(TcpStream::connect(api.address).await.unwrap());
        stream
            .write_all(format_head("POST /v1/import", "wrong", framing).as_bytes())
            .await
            .unwrap();
        let (head, _) = read_response(&mut stream).await;
        assert!(head.contains(&"connection: close".to_owned()), "{head:?}");
    }
}

/// On one thread, the gateway cannot run ahead of the test between its first response and `cancel`.
#[tokio::test]
async fn shutdown_starts_no_further_pipelined_request() {
    const REQUEST_COUNT: usize = 20;
    let (system, api) = start_single_server().await;
    let requests = format_request("POST /v1/search", ADMIN_KEY, SEARCH_BODY).repeat(REQUEST_COUNT);
    let mut stream = TcpStream::connect(api.address).await.unwrap();
    stream.write_all(requests.as_bytes()).await.unwrap();
    stream.peek(&mut [0]).await.unwrap();
    system.shutdown.cancel();
    let mut responses = String::new();
    stream.read_to_string(&mut responses).await.unwrap();
    assert!((1..REQUEST_COUNT).contains(&responses.matches("200 OK").count()), "{responses}");
}

#[tokio::test(flavor = "multi_thread")]
async fn complete_put_applies_although_its_client_closes_at_once() {
    const PUT_COUNT: usize = 40;
    let (_system, admin) = start_single_server().await;
    let writer = admin.create_key(json!({ "name": "writer", "scope": "write" })).await;
    for number in 0..PUT_COUNT {
        let body = json!({ "keywords": ["k"], "text": "a ".repeat(number / 30 * 100_000) });
        let (body, route) = (body.to_string(), format!("PUT /v1/documents/d{number}"));
        drop([&admin, &writer][number % 2].send_raw(&route, body.len(), &body).await);
    }
    wait_until(async || admin.search_ids("k").await.len() == PUT_COUNT).await;

    let mut stream = admin.send_raw("POST /v1/search", SEARCH_BODY.len(), SEARCH_BODY).await;
    stream.shutdown().await.unwrap();
    assert_eq!(read_response(&mut BufReader::new(stream)).await.1["count"], PUT_COUNT);
}

/// On one thread, the client has closed before the gateway reads the requests.
#[tokio::test]
async fn read_is_dropped_when_its_client_closes_and_a_put_behind_it_applies() {
    let (system, api) = start_single_server().await;
    api.put_document("long", json!({ "text": "word ".repeat(500_000) })).await;
    let requests = format_request("POST /v1/documents/long/text", ADMIN_KEY, r#"{"query":"word"}"#)
        + &format_request("PUT /v1/documents/d", ADMIN_KEY, SEARCH_BODY);
    let mut stream = std::net::TcpStream::connect(api.address).unwrap();
    std::io::Write::write_all(&mut stream, requests.as_bytes()).unwrap();
    drop(stream);
    wait_until(async || api.search_ids("k").await == ["d"]).await;
    let find_record =
        || read_audit_records(&system).into_iter().find(|record| record["operation"] == "get_text");
    wait_until(async || find_record().is_some()).await;
    assert_eq!(find_record().unwrap()["status"], 408);
}
