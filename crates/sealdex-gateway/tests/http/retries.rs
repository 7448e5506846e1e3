//! Which requests count as retries of each other, and what their replies say.

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Api, ExpectResponse, start_single_server};

const KEY_HEADER: &str = "idempotency-key";

/// A request whose last byte has not been sent.
struct HeldRequest {
    stream: TcpStream,
    last_byte: u8,
}

impl HeldRequest {
    /// Returns when the gateway has begun the request, and so asks for its body.
    async fn start(api: &Api, route: &str, body: &str) -> Self {
        let mut stream = api.send_raw(route, body.len(), "").await;
        stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        let (&last_byte, rest) = body.as_bytes().split_last().unwrap();
        stream.write_all(rest).await.unwrap();
        Self { stream, last_byte }
    }

    /// Sends the last byte, and returns the response. With `closes`, the end of the input follows it.
    async fn finish(mut self, closes: bool) -> String {
        self.stream.try_write(&[self.last_byte]).unwrap();
        if closes {
            self.stream.shutdown().await.unwrap();
        }
        let mut response = String::new();
        self.stream.read_to_string(&mut response).await.unwrap();
        response
    }
}

fn create_line(id: impl ToString, keyword: &str) -> Value {
    json!({"id": id.to_string(), "keywords": [keyword]})
}

/// An import first seals the tail, which would otherwise override a late publication.
async fn delete_and_seal(api: &Api, id: &str) {
    api.request(&format!("DELETE /v1/documents/{id}")).expect_json().await;
    api.request("POST /v1/import").expect_json().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_import_undoes_no_delete_whichever_way_it_and_its_retry_are_stored() {
    let (_system, admin) = start_single_server().await;
    let restricted =
        admin.create_key(json!({"name": "r", "scope": "write", "deny": ["a:b"]})).await;
    let paths = [
        (&admin, "POST /v1/import"),
        (&admin, "POST /v1/import?atomic=true"),
        (&restricted, "POST /v1/import"),
    ];
    for (late_index, (late_api, late_route)) in paths.iter().enumerate() {
        for (retry_index, (retry_api, retry_route)) in paths.iter().enumerate() {
            let id = format!("d{late_index}{retry_index}");
            let line = create_line(&id, "all").to_string();
            let late = HeldRequest::start(late_api, late_route, &line).await;
            retry_api.request(retry_route).body(line).expect_json().await;
            delete_and_seal(&admin, &id).await;
            let response = late.finish(false).await;
            assert_eq!(admin.search_ids("all").await, [""; 0], "{response}");
        }
    }
}

/// On one thread, the gateway cannot read the last byte before the end of the input has arrived.
#[tokio::test]
async fn import_whose_client_has_closed_replaces_nothing_that_a_later_import_wrote() {
    let (_system, api) = start_single_server().await;
    let restricted = api.create_key(json!({"name": "r", "scope": "write", "deny": ["a:b"]})).await;
    let draft = create_line("d", "draft").to_string();
    for (route, sender) in [("segments", &api), ("batches", &restricted)] {
        for (closes, expected_status, expected_label) in
            [(true, 503, "final"), (false, 200, "draft")]
        {
            let late = HeldRequest::start(sender, "POST /v1/import", &draft).await;
            api.import_lines([create_line("other", "x"), create_line("d", "final")])
                .expect_json()
                .await;
            let response = late.finish(closes).await;
            assert!(
                response.starts_with(&format!("HTTP/1.1 {expected_status}")),
                "{route}: {response}"
            );
            assert_eq!(api.search_ids(expected_label).await, ["d"], "{route}");
        }
    }
}

/// On one thread, the gateway cannot read the last byte before the end of the input has arrived.
#[tokio::test]
async fn atomic_import_whose_client_has_closed_applies_unless_its_retry_has() {
    let (_system, api) = start_single_server().await;
    let route = "POST /v1/import?atomic=true";
    for (id, other_route) in [("a", route), ("b", "POST /v1/import")] {
        let line = create_line(id, id).to_string();
        let request = HeldRequest::start(&api, route, &line).await;
        api.request(other_route).json(&create_line("other", "x")).expect_json().await;
        let response = request.finish(true).await;
        assert!(response.starts_with("HTTP/1.1 200"), "{other_route}: {response}");
        assert_eq!(api.search_ids(id).await, [id]);

        let late = HeldRequest::start(&api, route, &line).await;
        api.request(other_route).body(line).expect_json().await;
        delete_and_seal(&api, id).await;
        let response = late.finish(true).await;
        assert_eq!(api.search_ids(id).await, [""; 0], "{response}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_an_atomic_import_that_an_earlier_release_logged_as_a_batch_is_refused() {
    let (_system, api) = start_single_server().await;
    let batch = json!({"operations": [{"op": "put", "id": "d", "keywords": ["all"]}]});
    api.request("POST /v1/batch").header(KEY_HEADER, "key").json(&batch).expect_json().await;
    api.request("DELETE /v1/documents/d").expect_json().await;
    let import = |keyword| {
        let request = api.request("POST /v1/import?atomic=true").header(KEY_HEADER, "key");
        request.json(&create_line("d", keyword))
    };
    for keyword in ["all", "other"] {
        import(keyword).expect_error(409, "already used").await;
    }
    api.request("GET /v1/documents/d").expect_error(404, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_an_import_covers_its_whole_input_before_and_after_the_first_wall() {
    let (_system, admin) = start_single_server().await;
    let writer = admin.create_key(json!({"name": "w", "scope": "write"})).await;
    let import = |count: usize, key| {
        writer.import_lines((0..count).map(|id| create_line(id, key))).header(KEY_HEADER, key)
    };
    import(2, "first").expect_json().await;
    let wall = json!({"deny": ["a:b"], "people": ["p"]});
    admin.request("PUT /v1/walls/w").json(&wall).expect_json().await;
    admin.request("DELETE /v1/documents/0").expect_json().await;
    assert_eq!(import(2, "first").expect_json().await["imported"], 2);
    assert_eq!(admin.search_ids("first").await, ["1"]);

    import(1000, "second").expect_json().await;
    import(1001, "second").expect_error(409, "already used").await;
    assert_eq!(admin.search_ids("second").await.len(), 1000);
    let empty_batch = writer.request("POST /v1/batch").json(&json!({"operations": []}));
    empty_batch.header(KEY_HEADER, "second").expect_error(409, "already used").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_patch_reports_no_version_that_never_existed() {
    let (_system, api) = start_single_server().await;
    api.put_document("d", json!({"keywords": ["draft"]})).await;
    let patch = || {
        let request = api.request("PATCH /v1/documents/d").header(KEY_HEADER, "patch");
        request.json(&json!({"add_keywords": ["privileged"]}))
    };
    assert_eq!(patch().expect_json().await["keywords"], json!(["draft", "privileged"]));
    api.put_document("d", json!({"keywords": ["final"]})).await;
    let response = patch().send().await.unwrap();
    assert_eq!((response.status().as_u16(), response.headers().get("etag")), (200, None));
    assert_eq!(response.json::<Value>().await.unwrap()["keywords"], Value::Null);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_change_by_query_reports_the_counts_of_the_request() {
    let (_system, api) = start_single_server().await;
    api.import_lines((0..3).map(|id| create_line(id, "open"))).expect_json().await;
    api.put_document("0", json!({"keywords": ["open", "seen"]})).await;
    for (route, body, expected) in [
        (
            "update",
            json!({"query": "open", "add_keywords": ["seen"]}),
            json!({"matched": 3, "updated": 2}),
        ),
        (
            "update",
            json!({"query": "open", "remove_keywords": ["open"]}),
            json!({"matched": 3, "updated": 3}),
        ),
        ("delete", json!({"query": "seen", "expected_count": 3}), json!({"deleted": 3})),
    ] {
        for _ in 0..2 {
            let request = api.request(&format!("POST /v1/{route}-by-query")).json(&body);
            assert_eq!(request.header(KEY_HEADER, body.to_string()).expect_json().await, expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_authenticated_route_refuses_an_unknown_query_parameter() {
    let (_system, api) = start_single_server().await;
    api.put_document("1", json!({"keywords": ["all"]})).await;
    let delete = api.request("POST /v1/delete-by-query?dry_run=true");
    delete.json(&json!({"query": "all", "expected_count": 1})).expect_error(400, "dry_run").await;

    let description = api.request("GET /openapi.json").expect_json().await;
    for (path, methods) in description["paths"].as_object().unwrap() {
        let segments = path.split('/').map(|segment| match segment {
            "{id}" if path.starts_with("/v1/gateways") => "00000000000000000000000000000007",
            _ if segment.starts_with('{') => "1",
            _ => segment,
        });
        let path = Vec::from_iter(segments).join("/");
        for method in methods.as_object().unwrap().keys() {
            let route = format!("{} {path}?dry_run=true", method.to_uppercase());
            let is_public = ["/health", "/v1/sign-out"].contains(&path.as_str())
                || path.starts_with("/v1/sign-on/");
            if !is_public {
                api.request(&route).body("{}").expect_error(400, "query").await;
            }
        }
    }
    assert_eq!(api.search_ids("all").await, ["1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn request_on_an_idle_connection_is_no_retry_of_one_that_finished_before_it_arrived() {
    let (system, api) = start_single_server().await;
    let other = system.start_gateway("other").await;
    for _ in 0..3 {
        other.put_document("d", json!({"keywords": ["all"]})).await;
        other.request("DELETE /v1/documents/d").expect_json().await;
        // Lets the first gateway learn of both updates, and its connection be idle for a while.
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        api.put_document("d", json!({"keywords": ["all"]})).await;
        assert_eq!(api.search_ids("all").await, ["d"]);
        api.request("DELETE /v1/documents/d").expect_json().await;
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_file_is_recognized_by_a_gateway_that_extracts_other_text() {
    let (system, first) = start_single_server().await;
    let mut config = system.build_config("other");
    config.extract_options.max_text_bytes = 4;
    let second = system.start_gateway_with(config).await;
    let file =
        json!({"name": "a.txt", "media_type": "text/plain", "content_base64": "bGVhc2UgZGVlZA=="});
    for api in [&first, &second] {
        api.upload_file("a.txt", b"lease deed", "all")
            .header(KEY_HEADER, "put")
            .expect_json()
            .await;
        let line = json!({"id": "line", "file": file});
        api.import_lines([line]).header(KEY_HEADER, "import").expect_json().await;
    }
    let other_content = second.upload_file("a.txt", b"lease", "all");
    other_content.header(KEY_HEADER, "put").expect_error(409, "already used").await;
}
