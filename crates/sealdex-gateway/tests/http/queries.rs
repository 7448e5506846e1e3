//! The query language and access rules through HTTP.

use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{ExpectResponse, TestSystem, start_single_server};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_joins_the_other_fields_or_is_refused_with_its_position() {
    let (_system, api) = start_single_server().await;
    api.put_document("final", json!({"text": "lease"})).await;
    api.put_document("draft", json!({"text": "draft lease"})).await;
    let search = |body: Value| api.request("POST /v1/search").json(&body);
    let result = search(json!({"keywords": ["lease"], "query": "-draft"})).expect_json().await;
    assert_eq!(result, json!({"ids": ["final"], "count": 1, "cursor": null}));
    let without_phrase = json!({"keywords": ["lease"], "exclude": ["Draft Lease"]});
    assert_eq!(search(without_phrase).expect_json().await, result);
    search(json!({"query": "lease not draft"})).expect_error(400, "`lease NOT draft`").await;
    assert_eq!(search(json!({"keywords": ["leas*"]})).expect_json().await["count"], 0);
    search(json!({"query": "lease OR NOT draft"})).expect_error(400, "not excluded").await;
    for fragment in ["`/s` at position 7", "a w/15 b"] {
        search(json!({"query": "lease /s draft"})).expect_error(400, fragment).await;
    }
    search(json!({"query": "lease", "sort": "size"})).expect_error(400, "date").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_explanation_reveals_nothing_behind_a_wall() {
    let (_system, admin) = start_single_server().await;
    admin.put_document("open", json!({"text": "lease term"})).await;
    admin.put_document("walled", json!({"keywords": ["client:b"], "text": "merger"})).await;
    let user = admin.create_key(json!({"name": "u", "scope": "read", "deny": ["client:b"]})).await;
    let body = json!({"keywords": ["x"], "query": "lease merg* \"term lease\"", "explain": true});
    for (api, expected) in
        [(admin, json!(["x", "\"term lease\""])), (user, json!(["x", "merg*", "\"term lease\""]))]
    {
        let result = api.request("POST /v1/search").json(&body).expect_json().await;
        assert_eq!(result["unmatched_terms"], expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_uploaded_file_has_fields_and_a_searchable_warning() {
    let (_system, api) = start_single_server().await;
    let message = "From: Ann Lee <ann@acme.example>\r\nTo: bo@firm.example\r\n\
        Date: Sat, 31 Aug 2002 22:00:00 -0500\r\nSubject: client:beta\r\n\r\nSee you.";
    api.upload_file("Offer_2.eml", message.as_bytes(), "a").expect_json().await;
    api.upload_file("broken.pdf", b"%PDF-1.7 \0", "a").expect_json().await;
    let query = "from:ann@acme.example to:bo name:offer offer date:2002-08-01..2002-08-31";
    assert_eq!(api.search_ids(query).await, ["Offer_2.eml"]);
    assert_eq!(api.search_ids("has:warning|client:beta|from:bo").await, ["broken.pdf"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mistyped_rules_and_labels_hide_or_are_refused() {
    let (_system, admin) = start_single_server().await;
    for (id, label) in [("a", "matter:a"), ("b", "matter: a"), ("c", "year:1 matter:a"), ("d", "x")]
    {
        admin.put_document(id, json!({"keywords": ["all", label]})).await;
    }
    for rule in ["matter:a", "matter:b|matter:a", "matter:b,matter:a", "matter: a"] {
        let user = admin.create_key(json!({"name": rule, "scope": "read", "deny": [rule]})).await;
        assert_eq!(user.search_ids("all").await, ["d"], "{rule}");
        user.request("GET /v1/documents/c").expect_error(404, "c").await;
    }
    for (field, rule) in [("deny", "matter:a*"), ("require", "matter:a|matter:b")] {
        let key = json!({"name": "refused", "scope": "read", field: [rule]});
        admin.request("POST /v1/api-keys").json(&key).expect_error(400, rule).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paragraph_a_long_list_and_a_wide_prefix_are_exact() {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.min_segment_pairs = 0;
    let api = system.start_gateway_with(config).await;
    let paragraph = String::from_iter((0..500).map(|number| format!("p{number}, ")));
    let lines = (0..1000)
        .map(|number| json!({"id": number.to_string(), "text": format!("bates{number} end")}));
    let passages = [("whole", paragraph.clone()), ("edited", paragraph.replace("p250,", "p250 x"))];
    let lines = lines.chain(passages.map(|(id, text)| json!({"id": id, "text": text})));
    api.import_lines(lines).expect_json().await;
    for query in [format!("\"{paragraph}\""), format!("{paragraph} -x")] {
        assert_eq!(api.search_ids(&query).await, ["whole"]);
    }
    let list = Vec::from_iter((0..200).map(|number| format!("\"bates{} end\"", number * 10)));
    assert_eq!(api.search_ids(&list.join(" OR\n")).await.len(), 100);
    assert_eq!(api.search_ids("bates*").await.len(), 1000);
    assert_eq!(api.search_ids("end -bates9*").await.len(), 889);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rare_phrase_of_common_words_is_counted_without_reading_every_candidate() {
    let (_system, api) = start_single_server().await;
    let filler = ["w", "x", "y", "z"].map(|letter| letter.repeat(200)).join(" ");
    let lines = (0..=20_000).map(|number| {
        let words = if number % 1000 == 7 { "a b" } else { "b a" };
        json!({"id": number.to_string(), "text": format!("{words} {filler}")})
    });
    api.import_lines(lines).expect_json().await;
    let count_matches =
        |query| api.request("POST /v1/search").json(&json!({"query": query, "limit": 0}));
    assert_eq!(count_matches("\"a b\"").expect_json().await["count"], 20);
    assert_eq!(count_matches("a -\"a b\"").expect_json().await["count"], 19_981);
    assert_eq!(count_matches("a pre/1 b").expect_json().await["count"], 20);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_search_waits_for_the_extraction_of_an_imported_file() {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    let worker = concat!(env!("CARGO_MANIFEST_DIR"), "/../sealdex-extract/tests/hanging-worker.sh");
    config.extract_options.worker_program = Some(worker.into());
    config.extract_options.timeout = sealdex_protocol::limits::REINDEXING_TIMEOUT * 3 / 2;
    let api = system.start_gateway_with(config).await;
    api.put_document("memo", json!({"text": "draft lease"})).await;
    let file = json!({"name": "scan.pdf", "media_type": "", "content_base64": "JVBERi0xLjcK"});
    let lines = [json!({"id": "scan", "file": file}), json!({"id": "next", "keywords": ["next"]})];
    let mut import = std::pin::pin!(api.import_lines(lines).expect_json());
    while tokio::time::timeout(Duration::from_millis(100), &mut import).await.is_err() {
        assert_eq!(api.search_ids("lease \"draft lease\"").await, ["memo"]);
    }
    assert_eq!(api.search_ids("lease|next|has:warning").await, ["memo", "next", "scan"]);
}
