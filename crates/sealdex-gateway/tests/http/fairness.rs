//! One user's requests must leave memory and slots for the others.

use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use crate::harness::{Api, ExpectResponse, TestSystem, generate_bytes, wait_until};

async fn start_with_budget(memory_budget_bytes: usize) -> (TestSystem, Api, Api) {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.memory_budget_bytes = Some(memory_budget_bytes);
    let admin = system.start_gateway_with(config).await;
    let user = admin.create_key(json!({"name": "user", "scope": "write"})).await;
    (system, admin, user)
}

/// Repeats `route` without reading the bodies until the gateway answers 429.
async fn leave_replies_unread(api: &Api, route: &str) -> Vec<TcpStream> {
    let request =
        format!("{route} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\n\r\n", api.key);
    let mut streams = Vec::new();
    while streams.len() < 40 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut stream = socket.connect(api.address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        stream.peek(&mut status_line).await.unwrap();
        if &status_line == b"HTTP/1.1 429" {
            assert!(!streams.is_empty());
            return streams;
        }
        streams.push(stream);
    }
    panic!("{route} was never refused");
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_replies_are_charged_to_their_user_alone() {
    let (_system, admin, user) = start_with_budget(2 << 30).await;
    let content = generate_bytes(30 << 20);
    admin.upload_file("large.bin", &content, "k").expect_json().await;
    for route in ["GET /v1/documents/large.bin/content", "GET /v1/export"] {
        let unread = leave_replies_unread(&user, route).await;
        for route in [route, "GET /v1/backup"] {
            assert!(admin.request(route).expect_bytes().await.len() >= content.len());
        }
        assert_eq!(user.search_ids("k").await, ["large.bin"]);
        drop(unread);
        wait_until(async || user.request(route).send().await.unwrap().status() == 200).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn body_is_charged_for_its_strings_and_not_only_for_its_bytes() {
    let (_system, _, user) = start_with_budget(256 << 20).await;
    user.put_document("a", json!({"text": "word ".repeat(800_000)})).await;
    let request =
        user.request("PUT /v1/documents/b").json(&json!({"keywords": vec!["ab"; 800_000]}));
    request.expect_error(413, "memory_budget_bytes").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compressed_uploads_wait_for_the_memory_of_their_text() {
    let (_system, _, user) = start_with_budget(512 << 20).await;
    let text = "lien ".to_owned() + &" ".repeat(8 << 20) + "end";
    let mut encoder = flate2::read::GzEncoder::new(text.as_bytes(), flate2::Compression::fast());
    let mut file = Vec::new();
    std::io::Read::read_to_end(&mut encoder, &mut file).unwrap();
    let uploads =
        (0..8).map(|number| user.upload_file(&format!("{number}.gz"), &file, "k").expect_json());
    futures::future::join_all(uploads).await;
    assert_eq!(user.search_ids("lien").await.len(), 8);
}
