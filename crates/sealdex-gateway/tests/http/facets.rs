//! Facets, the list of fields, `*` and `client:*`.

use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, start_single_server};

async fn search_documents(api: &Api, body: &Value) -> Value {
    api.request("POST /v1/search").json(body).expect_json().await
}

fn create_document(id: &str, labels: &str) -> Value {
    let keywords = Vec::from_iter(labels.split(','));
    json!({ "id": id, "keywords": keywords, "text": format!("The lease of {id}.") })
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_has_the_commonest_values_and_the_fields() {
    let (_system, api) = start_single_server().await;
    let imported = [
        create_document("a", "client:Acme Corp,date:2019-03-01"),
        create_document("b", "client:zeta,date:2020-12-31"),
        create_document("c", "draft"),
    ];
    api.import_lines(imported).expect_json().await;
    api.put_document("d", create_document("d", "client:zeta,client:beta,date:2020-01-01")).await;

    let body = json!({ "query": "lease", "limit": 0, "facets": ["Client", "date.year", "absent"],
        "facet_limit": 2, "list_fields": true });
    let expected = json!({ "ids": [], "count": 4, "cursor": null,
        "facets": {
            "Client": [{ "value": "zeta", "count": 2 }, { "value": "acme corp", "count": 1 }],
            "date.year": [{ "value": "2020", "count": 2 }, { "value": "2019", "count": 1 }],
            "absent": [],
        },
        "fields": [{ "name": "client", "count": 3 }, { "name": "date", "count": 3 },
            { "name": "date.month", "count": 3 }, { "name": "date.year", "count": 3 }],
    });
    assert_eq!(search_documents(&api, &body).await, expected);
    let searches = json!({ "searches": [body, { "query": "* -client:*" }] });
    let reply = api.request("POST /v1/multi-search").json(&searches).expect_json().await;
    assert_eq!(reply["results"], json!([expected, { "ids": ["c"], "count": 1, "cursor": null }]));
    assert_eq!(api.search_ids("*").await, ["a", "b", "c", "d"]);
    assert_eq!(api.search_ids("client:*").await, ["a", "b", "d"]);

    let deletion = json!({ "query": "date:* -client:zeta", "expected_count": 1 });
    api.request("POST /v1/delete-by-query").json(&deletion).expect_json().await;
    assert_eq!(api.search_ids("*").await, ["b", "c", "d"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_facets_are_refused_with_their_cause() {
    let (_system, api) = start_single_server().await;
    for (mut body, fragment) in [
        (json!({ "facets": "client" }), "facets"),
        (json!({ "facets": ["client", ""] }), "facets[1] is invalid: a field name has a letter"),
        (json!({ "facets": ["client:acme"] }), "no `:`"),
        (json!({ "facets": ["date.week"] }), "\"date.year\" or \"date.month\""),
        (json!({ "facets": ["client"], "facet_limit": 0 }), "at least 1"),
        (json!({ "facets": ["client"], "facet_limit": 10_001 }), "limit of 10000"),
        (json!({ "facets": ["client"], "facet_limit": -1 }), "facet_limit"),
        (json!({ "facet_limit": 5 }), "needs facets"),
    ] {
        body["query"] = json!("*");
        api.request("POST /v1/search").json(&body).expect_error(400, fragment).await;
    }
    let hold = json!({ "name": "all", "query": "client:*" });
    api.request("POST /v1/holds").json(&hold).expect_error(400, "query").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn walled_documents_change_no_reply() {
    let (_system, admin) = start_single_server().await;
    let visible = (0..30).map(|number| {
        let labels = format!("client:{},date:{}-01-01", number % 4, 2000 + number % 3);
        create_document(&format!("v{number}"), &labels)
    });
    admin.import_lines(visible).expect_json().await;
    let user = admin.create_key(json!({ "name": "user", "scope": "read" })).await;
    let wall = json!({ "deny": ["matter:sealed"], "everyone": true });
    admin.request("PUT /v1/walls/sealed").json(&wall).expect_json().await;
    let search_all = async || {
        let mut replies = Vec::new();
        for query in ["*", "lease", "client:*", "secret:*", "lease -secret:*", "client:3 matter:*"]
        {
            let body = json!({ "query": query, "limit": 5, "explain": true, "list_fields": true,
                "facets": ["client", "secret", "matter", "date.year"], "facet_limit": 3 });
            replies.push(search_documents(&user, &body).await);
        }
        replies
    };
    let expected = search_all().await;
    assert_eq!(expected[0]["facets"]["client"][0], json!({ "value": "0", "count": 8 }));

    let labels = "matter:sealed,client:3,secret:x,date:1999-01-01";
    let walled = (0..40).map(|number| create_document(&format!("w{number}"), labels));
    admin.import_lines(walled).expect_json().await;
    admin.put_document("w40", create_document("w40", labels)).await;
    assert_eq!(admin.search_ids("secret:*").await.len(), 41);
    assert_eq!(search_all().await, expected);
    admin.request("POST /v1/compact").expect_json().await;
    assert_eq!(search_all().await, expected);
    let deletion = json!({ "query": "secret:*", "expected_count": 41 });
    admin.request("POST /v1/delete-by-query").json(&deletion).expect_json().await;
    assert_eq!(search_all().await, expected);
}
