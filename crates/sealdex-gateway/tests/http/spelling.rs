//! `word~1`, and the spelling that an empty result suggests.

use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, start_single_server};

async fn search_documents(api: &Api, body: Value) -> Value {
    api.request("POST /v1/search").json(&body).expect_json().await
}

async fn import_copies(api: &Api, id_prefix: &str, label: &str, text: &str, count: usize) {
    let create = |number| {
        let filler = String::from_iter((0..50).map(|index| format!(" w{}", number * 7 + index)));
        json!({ "id": format!("{id_prefix}{number}"), "keywords": [label],
            "text": format!("{text}{filler}") })
    };
    api.import_lines((0..count).map(create)).expect_json().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn close_spellings_are_matched_marked_and_ranked_as_one_term() {
    let (_system, api) = start_single_server().await;
    import_copies(&api, "common", "client:a", "Ann Smith met Smith", 40).await;
    import_copies(&api, "rare", "client:b", "Ann Smyth", 1).await;
    import_copies(&api, "distant", "client:b", "Ann Smythe", 3).await;
    api.put_document("recent", json!({ "text": "Smiht, Smiht and Smiht" })).await;
    for (query, expected) in [
        ("smith", 40),
        ("smith~1", 42),
        ("smith~1 client:b", 1),
        ("ann -smith~1", 3),
        ("ann pre/1 smith~1", 41),
    ] {
        for sort in [json!(null), json!("relevance")] {
            let reply = search_documents(&api, json!({ "query": query, "sort": sort })).await;
            assert_eq!(reply["count"], expected, "{query}");
        }
    }
    // With a weight of its own, the rare spelling would come first.
    let body = json!({ "query": "smith~1", "sort": "relevance", "limit": 42,
        "include": ["excerpts"] });
    let reply = search_documents(&api, body).await;
    assert_eq!([&reply["ids"][0], &reply["ids"][41]], ["recent", "rare0"]);
    assert_eq!(reply["hits"][41]["excerpts"][0][1], "Smyth");

    let hold = json!({ "name": "a", "query": "smith~1" });
    api.request("POST /v1/holds").json(&hold).expect_error(400, "no hold or rule").await;
    let wall = json!({ "deny": ["smith~1"], "everyone": true });
    api.request("PUT /v1/walls/a").json(&wall).expect_error(400, "~").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_result_suggests_the_commonest_close_spelling() {
    let (_system, api) = start_single_server().await;
    import_copies(&api, "a", "client:a", "lease with force majeure, not rent", 5).await;
    import_copies(&api, "b", "client:b", "least forge", 2).await;
    api.put_document("c", json!({ "text": "Wexcombe" })).await;
    for (query, expected) in [
        ("leas", json!("lease")),
        ("client:a  Wexcomb -laese laese", json!("client:a  wexcombe -laese lease")),
        ("“Forge majuere”", json!("“Forge majeure”")),
        ("(leese OR rnet) w/5 force", json!("(lease OR rent) w/5 force")),
        ("lease wexcombe", json!(null)),
        ("leasehold", json!(null)),
        ("client:leese", json!(null)),
        // `lease not rent` is refused.
        ("lease nto rent", json!(null)),
    ] {
        let reply = search_documents(&api, json!({ "query": query, "explain": true })).await;
        assert_eq!((&reply["count"], &reply["suggested_query"]), (&json!(0), &expected), "{query}");
    }
    let expected = json!({ "ids": [], "count": 0, "cursor": null });
    assert_eq!(search_documents(&api, json!({ "query": "leas" })).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn walled_and_deleted_documents_change_no_suggestion() {
    let (_system, admin) = start_single_server().await;
    import_copies(&admin, "visible", "client:a", "lease", 3).await;
    let mut users = Vec::new();
    for key in [
        json!({ "name": "label", "scope": "read", "deny": ["client:b"] }),
        json!({ "name": "word", "scope": "read", "deny": ["wexcombe"] }),
        json!({ "name": "required", "scope": "read", "require": ["client:a"] }),
    ] {
        users.push(admin.create_key(key).await);
    }
    let search_all = async |apis: &[Api]| {
        let mut replies = Vec::new();
        for api in apis {
            for query in ["leas", "least", "wexcomb", "wexcomb~1", "leas~1"] {
                let body = json!({ "query": query, "explain": true, "sort": "relevance",
                    "limit": 5, "include": ["excerpts"] });
                replies.push(search_documents(api, body).await);
            }
        }
        replies
    };
    let admins = std::slice::from_ref(&admin);
    let (expected, admin_expected) = (search_all(&users).await, search_all(admins).await);
    assert!(expected.chunks(5).all(|replies| replies[1]["suggested_query"] == "lease"));

    import_copies(&admin, "walled", "client:b", "least Wexcombe", 40).await;
    let walled = json!({ "keywords": ["client:b"], "text": "least Wexcombe" });
    admin.put_document("walled40", walled).await;
    let replies = search_all(admins).await;
    assert_eq!([0, 2].map(|index| &replies[index]["suggested_query"]), ["least", "wexcombe"]);
    assert_eq!(search_all(&users).await, expected);
    admin.request("POST /v1/compact").expect_json().await;
    assert_eq!(search_all(&users).await, expected);

    for number in 0..=40 {
        admin.request(&format!("DELETE /v1/documents/walled{number}")).expect_json().await;
    }
    assert_eq!(search_all(admins).await, admin_expected);
}
