//! Authentication, scopes, keyword rules, revocation and the audit log.

use serde_json::json;

use crate::harness::{
    ADMIN_KEY, Api, ExpectResponse, TestSystem, read_audit_records, start_single_server, wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_described_route_checks_the_key_and_its_scope() {
    let (_system, admin) = start_single_server().await;
    let reader = admin.create_key(json!({"name": "reader", "scope": "read"})).await;
    let writer = admin.create_key(json!({"name": "writer", "scope": "write"})).await;
    let anonymous = admin.with_key("");
    let description = anonymous.request("GET /openapi.json").expect_json().await;
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/restore"));
    for (path, operations) in paths {
        for (method, operation) in operations.as_object().unwrap() {
            let route = format!("{} {path}", method.to_uppercase());
            let forbidden_keys: &[&Api] = match operation["operationId"].as_str().unwrap() {
                "start_sign_in" | "finish_sign_in" => continue,
                "get_health" | "get_sign_on_availability" => {
                    anonymous.request(&route).expect_json().await;
                    continue;
                }
                "search_documents"
                | "search_many"
                | "report_terms"
                | "save_search"
                | "list_saved_searches"
                | "remove_saved_search"
                | "list_new_matches"
                | "mark_matches_seen"
                | "get_document"
                | "get_document_actions"
                | "get_content"
                | "get_text"
                | "export_documents"
                | "get_status"
                | "get_metrics"
                | "get_identity"
                | "find_readable_documents"
                | "sign_out"
                | "export_by_query" => &[],
                "put_document" | "delete_document" | "apply_batch" | "import_documents"
                | "get_import_buckets" | "patch_document" | "update_by_query"
                | "delete_by_query" | "check_labels" | "list_jobs" | "get_job" | "cancel_job" => {
                    &[&reader]
                }
                "list_directory_rules" | "create_directory_rule" | "find_directory_labels" => {
                    &[&reader]
                }
                "list_drives"
                | "find_drives"
                | "put_drive"
                | "list_file_entries"
                | "find_file_entries"
                | "add_text_files"
                | "commit_file_entries" => &[&reader],
                _ => &[&reader, &writer],
            };
            anonymous.request(&route).expect_error(401, "Authorization").await;
            admin.with_key("sdx_unknown").request(&route).expect_error(401, "unknown").await;
            for api in forbidden_keys {
                api.request(&route).expect_error(403, "scope").await;
            }
        }
    }
    writer.put_document("a", json!({"keywords": ["x"]})).await;
    assert_eq!(reader.search_ids("x").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn creation_and_revocation_hold_at_once_on_another_gateway() {
    let (system, first) = start_single_server().await;
    let second = system.start_gateway("second").await;
    first.put_document("a", json!({})).await;
    let routes = [
        "POST /v1/search",
        "GET /v1/documents/a",
        "PUT /v1/documents/b",
        "GET /v1/export",
        "GET /v1/status",
    ];
    for route in routes {
        let user = first.create_key(json!({"name": "user", "scope": "write"})).await;
        let request =
            || second.with_key(&user.key).build_request(route, &json!({"keywords": ["x"]}));
        request().expect_bytes().await;
        first.request("DELETE /v1/api-keys/user").expect_json().await;
        request().expect_error(401, "revoked").await;
    }
    first.request("DELETE /v1/api-keys/user").expect_error(404, "user").await;
    first.request("DELETE /v1/api-keys/admin").expect_error(400, "built in").await;

    let gateways = [&first, &second].into_iter().cycle();
    let creations = (0..10).zip(gateways).map(|(number, api)| {
        api.create_key(json!({"name": format!("key-{number}"), "scope": "read"}))
    });
    futures::future::join_all(creations).await;
    let list = second.request("GET /v1/api-keys").expect_json().await;
    assert_eq!(list["api_keys"].as_array().unwrap().len(), 10);
    let expected = json!({"name": "key-0", "scope": "read", "require": [], "deny": []});
    assert_eq!(list["api_keys"][0], expected);
    first.request("POST /v1/api-keys").json(&expected).expect_error(409, "exists").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rule_holds_for_every_operation_in_the_tail_and_in_segments() {
    let (_system, admin) = start_single_server().await;
    admin.put_document("permitted", json!({"keywords": ["all", "CLIENT:ACME"]})).await;
    admin.put_document("other", json!({"keywords": ["all", "client:beta"]})).await;
    admin.put_document("denied", json!({"keywords": ["all", "client:acme", "Merger"]})).await;
    let denied_by_word = json!({"keywords": ["all", "client:acme"], "text": "The MERGER."});
    admin.put_document("denied-by-word", denied_by_word).await;
    let rule =
        json!({"name": "u", "scope": "write", "require": [" Client:Acme"], "deny": ["merger"]});
    let user = admin.create_key(rule).await;

    let expected = admin.export_documents().await;
    for _ in 0..2 {
        check_reads(&user).await;
        check_refused_updates(&user).await;
        assert_eq!(admin.export_documents().await, expected);
        admin.request("POST /v1/compact").expect_json().await;
    }

    user.put_document("put", json!({"keywords": ["client:acme", "new"]})).await;
    user.upload_file("upload.txt", b"new", "client:acme").expect_json().await;
    let line = json!({"id": "import", "keywords": ["client:acme", "new"]});
    assert_eq!(user.import_lines([line]).expect_json().await["imported"], 1);
    user.request("DELETE /v1/documents/permitted").expect_json().await;
    assert_eq!(user.search_ids("new|all").await, ["import", "put", "upload.txt"]);
}

const HIDDEN_IDS: [&str; 3] = ["other", "denied", "denied-by-word"];

async fn check_reads(user: &Api) {
    assert_eq!(user.search_ids("all").await, ["permitted"]);
    for query in ["merger", "client:beta|merger", "all -client:acme"] {
        assert!(user.search_ids(query).await.is_empty(), "{query}");
    }
    let search = |body| user.request("POST /v1/search").json(&body);
    assert_eq!(search(json!({"keywords": ["all"], "limit": 1})).expect_json().await["count"], 1);
    search(json!({"keywords": []})).expect_error(400, "at least one").await;
    search(json!({"keywords": ["all"], "trace": true})).expect_error(403, "trace").await;
    user.request("GET /v1/status").expect_error(403, "require or deny").await;
    assert_eq!(Vec::from_iter(user.export_documents().await.into_keys()), ["permitted"]);
    user.request("GET /v1/documents/permitted").expect_json().await;
    for id in HIDDEN_IDS {
        for route in [format!("GET /v1/documents/{id}"), format!("GET /v1/documents/{id}/content")]
        {
            user.request(&route).expect_error(404, "no document").await;
        }
    }
}

async fn check_refused_updates(user: &Api) {
    let replacements = HIDDEN_IDS.map(|id| json!({"id": id, "keywords": ["client:acme"]}));
    let outside_the_rule = [
        json!({"id": "new", "keywords": ["client:beta"]}),
        json!({"id": "permitted", "keywords": ["client:acme"], "text": "Merger"}),
    ];
    for mut document in replacements.into_iter().chain(outside_the_rule) {
        let route = format!("PUT /v1/documents/{}", document["id"].as_str().unwrap());
        user.request(&route).json(&document).expect_error(403, "").await;
        user.import_lines([document.clone()]).expect_error(403, "").await;
        document["op"] = json!("put");
        let batch = json!({"operations": [{"op": "delete", "id": "permitted"}, document]});
        user.request("POST /v1/batch").json(&batch).expect_error(403, "").await;
    }
    for id in HIDDEN_IDS {
        user.request(&format!("DELETE /v1/documents/{id}")).expect_error(403, id).await;
        user.upload_file(id, b"text", "client:acme").expect_error(403, id).await;
    }
    user.upload_file("new.txt", b"a merger", "client:acme").expect_error(403, "new.txt").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restricted_delete_never_removes_a_concurrently_denied_version() {
    let (system, admin) = start_single_server().await;
    let user = admin.create_key(json!({"name": "u", "scope": "write", "deny": ["secret"]})).await;
    let user = system.start_gateway("second").await.with_key(&user.key);
    let races = (0..100).map(async |number| {
        let id = format!("document-{number}");
        admin.put_document(&id, json!({"keywords": ["public"]})).await;
        let delete = user.request(&format!("DELETE /v1/documents/{id}")).send();
        let put = admin.put_document(&id, json!({"keywords": ["secret"]}));
        let status = tokio::join!(delete, put).0.unwrap().status();
        assert!(status == 200 || status == 403, "{status}");
    });
    futures::future::join_all(races).await;
    assert_eq!(admin.search_ids("secret").await.len(), 100);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audit_log_records_who_did_what_without_secrets() {
    let (system, admin) = start_single_server().await;
    let user = admin.create_key(json!({"name": "alice", "scope": "read"})).await;
    admin.put_document("a%0Ab", json!({"text": "confidential"})).await;
    user.search_ids("lease").await;
    user.request("DELETE /v1/documents/a").expect_error(403, "scope").await;
    admin.with_key("sdx_unknown").request("GET /v1/export").expect_error(401, "").await;

    wait_until(async || read_audit_records(&system).len() == 5).await;
    let records = read_audit_records(&system);
    let fields = ["api_key", "operation", "status", "target"];
    let summaries: Vec<_> =
        records.iter().map(|record| json!(fields.map(|field| &record[field]))).collect();
    let expected_summaries = [
        json!(["admin", "put_document", 200, "a\nb"]),
        json!(["alice", "search_documents", 200, {"query": "lease"}]),
        json!(["alice", "delete_document", 403, null]),
        json!([null, "export_documents", 401, null]),
    ];
    for expected in expected_summaries {
        assert!(summaries.contains(&expected), "{expected} is not in {summaries:?}");
    }
    let text = json!(records).to_string();
    assert!([ADMIN_KEY, "sdx_", "confidential"].iter().all(|secret| !text.contains(secret)));
}

#[tokio::test(flavor = "multi_thread")]
async fn retried_key_creation_returns_the_same_secret_until_the_key_is_revoked() {
    let system = TestSystem::start(1).await;
    let [first, second] = [system.start_gateway("a").await, system.start_gateway("b").await];
    let create_key = |api: &Api, idempotency_key: &str, scope: &str| {
        let request = api.request("POST /v1/api-keys").header("Idempotency-Key", idempotency_key);
        request.json(&json!({"name": "k", "scope": scope}))
    };
    let created = create_key(&first, "1", "read").expect_json().await;
    assert_eq!(create_key(&second, "1", "read").expect_json().await, created);
    let secret = created["key"].as_str().unwrap();
    first.with_key(secret).request("GET /v1/identity").expect_json().await;
    create_key(&second, "1", "admin").expect_error(409, "idempotency").await;
    create_key(&second, "2", "read").expect_error(409, "exists").await;

    first.request("DELETE /v1/api-keys/k").expect_json().await;
    create_key(&second, "1", "read").expect_error(409, "revoked").await;
    assert_ne!(create_key(&first, "3", "read").expect_json().await, created);
    create_key(&second, "1", "read").expect_error(409, "revoked").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn update_with_an_idempotency_key_is_refused_once_another_gateway_has_revoked_its_api_key() {
    let system = TestSystem::start(1).await;
    // No head reaches this gateway, so its replica is outdated until its next barrier.
    let mut config = system.build_config("b");
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    config.public_address = Some(silent_listener.local_addr().unwrap().to_string());
    let [first, second] =
        [system.start_gateway("a").await, system.start_gateway_with(config).await];
    for number in 0..10 {
        let name = format!("writer{number}");
        let writer = second.create_key(json!({"name": name, "scope": "write"})).await;
        let send_update = |route: &str| {
            writer
                .build_request(route, &json!({"keywords": ["k"]}))
                .header("Idempotency-Key", route)
        };
        send_update("PUT /v1/documents/kept").expect_json().await;
        first.request(&format!("DELETE /v1/api-keys/{name}")).expect_json().await;
        let route = ["PUT /v1/documents/refused", "DELETE /v1/documents/kept"][number % 2];
        send_update(route).expect_error(401, "").await;
    }
    assert_eq!(first.search_ids("k").await, ["kept"]);
}
