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

#[tokio::test(flavor = "multi_thread")]
async fn wide_ranges_and_sorting_by_a_field_equal_the_model() {
    use rand::{Rng, SeedableRng};
    let (_system, api) = start_single_server().await;
    let rng = &mut rand::rngs::StdRng::seed_from_u64(1);
    let mut amounts = std::collections::BTreeMap::new();
    for step in 0..3 {
        let documents = (0..80).map(|_| {
            let id = format!("d{}", rng.random_range(0..150));
            let count = [1, 1, 0, 2][rng.random_range(0..4)];
            let values = Vec::from_iter((0..count).map(|_| rng.random_range(-9..60) * 2500));
            let labels =
                values.iter().map(|value| format!("amount:{value}{}", ["", ".00"][step % 2]));
            let labels = Vec::from_iter(labels.chain([format!("date:{}-01-01", 2000 + step)]));
            amounts.insert(id.clone(), (values, step));
            json!({ "id": id, "keywords": labels })
        });
        let mut documents = Vec::from_iter(documents);
        if step < 2 {
            api.import_lines(documents).expect_json().await;
        } else {
            documents.iter_mut().for_each(|document| document["op"] = json!("put"));
            api.request("POST /v1/batch")
                .json(&json!({ "operations": documents }))
                .expect_json()
                .await;
        }
    }
    for (query, range) in [
        ("amount:100000..", 100_000..=i32::MAX),
        ("amount:..-2500", i32::MIN..=-2500),
        ("amount:2500.5..90000", 2501..=90_000),
    ] {
        let matches =
            amounts.iter().filter(|(_, (values, _))| values.iter().any(|v| range.contains(v)));
        let expected = Vec::from_iter(matches.map(|(id, _)| id.clone()));
        assert!(expected.len() > 5, "{query}");
        assert_eq!(api.search_ids(query).await, expected, "{query}");
    }
    for sort in ["Amount:asc", "amount:desc", "date:asc"] {
        let (mut ids, mut cursor) = (Vec::new(), Value::Null);
        while ids.is_empty() || !cursor.is_null() {
            let body = json!({ "query": "*", "sort": sort, "limit": 7, "cursor": cursor });
            let reply = search_documents(&api, &body).await;
            ids.extend(serde_json::from_value::<Vec<String>>(reply["ids"].clone()).unwrap());
            cursor = reply["cursor"].clone();
        }
        let keys = ids.iter().map(|id| match (sort, &amounts[id]) {
            ("date:asc", (_, step)) => *step as i32,
            ("amount:desc", (values, _)) => {
                values.iter().map(|value| -value).min().unwrap_or(i32::MAX)
            }
            (_, (values, _)) => values.iter().copied().min().unwrap_or(i32::MAX),
        });
        assert!(keys.is_sorted(), "{sort}");
        ids.sort();
        assert!(ids.iter().eq(amounts.keys()), "{sort}");
    }
    let first_page =
        search_documents(&api, &json!({ "query": "*", "sort": "amount:asc", "limit": 1 })).await;
    for (sort, fragment) in [
        ("amount", "`amount:desc`"),
        ("amount:up", "`amount:desc`"),
        (":asc", "has a letter"),
        ("from:asc", "no label field"),
        ("amount:desc", "cursor was not issued"),
    ] {
        let body = json!({ "query": "*", "sort": sort, "cursor": first_page["cursor"] });
        api.request("POST /v1/search").json(&body).expect_error(400, fragment).await;
    }
}
