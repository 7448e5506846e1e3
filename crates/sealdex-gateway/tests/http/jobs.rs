//! `/v1/jobs`, and what a request answers when its job has ended.

use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, TestSystem, wait_until};

async fn list_jobs(api: &Api) -> Vec<Value> {
    api.request("GET /v1/jobs").expect_json().await["jobs"].as_array().unwrap().clone()
}

/// Imports 2,500 valid lines and `last_line`, as a request that was first sent at index 0.
async fn import_lines(api: &Api, key: &str, last_line: Value) -> u16 {
    let create_line = |number: usize| json!({"id": number.to_string(), "keywords": ["all"], "text": " ".repeat(1000)});
    let request = api.import_lines((0..2500).map(create_line).chain([last_line]));
    let request = request.header("idempotency-key", key).header("sealdex-log-index", "0");
    request.send().await.unwrap().status().as_u16()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_its_owner_and_an_unrestricted_admin_see_and_cancel_a_job() {
    let system = TestSystem::start(1).await;
    let admin = system.start_gateway("gateway").await;
    let create_key =
        |name, scope| admin.create_key(json!({"name": name, "scope": scope, "person": name}));
    let wall = json!({"deny": ["a:b"], "people": ["restricted"]});
    admin.request("PUT /v1/walls/w").json(&wall).expect_json().await;
    let owner = create_key("owner", "write").await;
    assert_eq!(import_lines(&owner, "key", json!("invalid")).await, 400);
    wait_until(async || list_jobs(&owner).await[0]["status"] == "interrupted").await;
    let jobs = list_jobs(&admin).await;
    assert_eq!(jobs, list_jobs(&owner).await);
    assert_eq!((&jobs[0]["kind"], &jobs[0]["created_by"]), (&json!("import"), &json!("owner")));
    assert_eq!(jobs[0]["document_count"], admin.search_ids("all").await.len());

    let route = format!("POST /v1/jobs/{}/cancel", jobs[0]["id"]);
    for other in [create_key("writer", "write").await, create_key("restricted", "admin").await] {
        assert!(list_jobs(&other).await.is_empty());
        assert_eq!(other.request(&route).send().await.unwrap().status(), 404);
    }
    for api in [&owner, &admin] {
        assert_eq!(api.request(&route).expect_json().await["status"], "canceled");
    }
    assert_eq!(import_lines(&owner, "key", json!({"id": "last"})).await, 410);
    assert_eq!(admin.request("POST /v1/jobs/x/cancel").send().await.unwrap().status(), 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_with_an_old_log_index_resumes_only_a_known_job() {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.deduplication_window = Some(64);
    let admin = system.start_gateway_with(config).await;
    let writer = admin.create_key(json!({"name": "w", "scope": "write", "deny": ["a:b"]})).await;
    assert_eq!(import_lines(&writer, "key", json!("invalid")).await, 400);
    for id in ["0", "2499"] {
        admin.request(&format!("DELETE /v1/documents/{id}")).expect_json().await;
    }
    let put_with_old_index =
        || admin.request("PUT /v1/documents/filler").header("sealdex-log-index", "0");
    for _ in 0..64 {
        admin.put_document("filler", json!({})).await;
    }
    wait_until(async || {
        put_with_old_index().json(&json!({})).send().await.unwrap().status() == 428
    })
    .await;
    assert_eq!(import_lines(&writer, "unknown", json!({"id": "last"})).await, 428);
    assert_eq!(import_lines(&writer, "key", json!({"id": "last"})).await, 200);
    assert_eq!(admin.search_ids("all").await.len(), 2498);
}

#[tokio::test(flavor = "multi_thread")]
async fn request_that_is_refused_before_its_first_step_leaves_no_job() {
    let system = TestSystem::start(1).await;
    let api = system.start_gateway("gateway").await;
    let delete = |query, expected_count| {
        let body = json!({"query": query, "expected_count": expected_count});
        api.request("POST /v1/delete-by-query").header("idempotency-key", "key").json(&body)
    };
    assert_eq!(delete("other", 1).send().await.unwrap().status(), 409);
    assert!(list_jobs(&api).await.is_empty());
    api.put_document("a", json!({"keywords": ["all"]})).await;
    assert_eq!(delete("all", 1).expect_json().await["deleted"], 1);
    assert_eq!(list_jobs(&api).await[0]["status"], "finished");
}
