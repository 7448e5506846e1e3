//! The retry of an import skips the stored lines, also if a wall makes it take the other path.

use serde_json::json;

use crate::harness::{ExpectResponse, TestSystem};

#[tokio::test(flavor = "multi_thread")]
async fn retry_keeps_later_changes_although_the_first_wall_was_created_or_removed() {
    const LINE_COUNT: usize = 3000;
    for has_wall_first in [false, true] {
        let system = TestSystem::start(1).await;
        let mut config = system.build_config("gateway");
        config.client.indexer.import_chunk_bytes = 1;
        let admin = system.start_gateway_with(config).await;
        let writer = admin.create_key(json!({"name": "writer", "scope": "write"})).await;
        let wall = json!({"deny": ["matter:z"], "people": ["p"]});
        let create_wall = || admin.request("PUT /v1/walls/w").json(&wall).expect_json();
        let import_lines = |last_line| {
            let padding = " ".repeat(1000);
            let create_line = |number: usize| json!({"id": number.to_string(), "keywords": ["all"], "text": padding});
            let lines = (1..LINE_COUNT).map(create_line).chain([last_line]);
            writer.import_lines(lines).header("idempotency-key", "key")
        };

        if has_wall_first {
            create_wall().await;
        }
        assert_eq!(import_lines(json!("invalid")).send().await.unwrap().status(), 400);
        let change = json!({"add_keywords": ["privileged"]});
        admin.request("PATCH /v1/documents/1").json(&change).expect_json().await;
        admin.request("DELETE /v1/documents/2").expect_json().await;
        match has_wall_first {
            true => admin.request("DELETE /v1/walls/w").expect_json().await,
            false => create_wall().await,
        };

        import_lines(json!({"id": "last", "keywords": ["all"]})).expect_json().await;
        assert_eq!(admin.search_ids("privileged").await, ["1"]);
        assert_eq!(admin.search_ids("all").await.len(), LINE_COUNT - 1);
    }
}
