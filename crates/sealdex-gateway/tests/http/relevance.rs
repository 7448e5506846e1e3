//! `"sort": "relevance"`, and the forms of words.

use reqwest::StatusCode;
use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, start_single_server};

async fn search_documents(api: &Api, body: Value) -> Value {
    api.request("POST /v1/search").json(&body).expect_json().await
}

/// Puts each text at the end of a document whose other words are equal.
async fn put_texts(api: &Api, texts: &[(&str, &str)]) {
    for (id, text) in texts {
        api.put_document(id, json!({ "text": format!("{}{text}", "filler ".repeat(100)) })).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn named_case_precedes_those_that_cite_it() {
    let (_system, api) = start_single_server().await;
    let text = format!("Miranda v. Arizona. {}", "The police questioned him. ".repeat(100));
    api.import_lines([json!({ "id": "named", "text": text })]).expect_json().await;
    let citation = "See Miranda v. Arizona. ";
    put_texts(&api, &[("once", citation), ("often", &citation.repeat(3)), ("other", "v.")]).await;
    for query in ["miranda arizona", "\"Miranda v. Arizona\"", "mirand* w/3 arizona"] {
        let body = json!({ "query": query, "sort": "relevance", "limit": 2 });
        let first = search_documents(&api, body.clone()).await;
        assert_eq!((&first["ids"], &first["count"]), (&json!(["named", "often"]), &json!(3)));
        let mut next = body;
        next["cursor"] = first["cursor"].clone();
        let expected = json!({ "ids": ["once"], "count": 3, "cursor": null });
        assert_eq!(search_documents(&api, next).await, expected, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn words_match_their_forms_only_on_request() {
    let (_system, api) = start_single_server().await;
    let imported = [
        json!({ "id": "a", "text": "the trade secret was terminated" }),
        json!({ "id": "b", "text": "trade secrets survive termination" }),
    ];
    api.import_lines(imported).expect_json().await;
    put_texts(&api, &[("c", "trading secrets"), ("d", "Die Kündigung der Verträge")]).await;
    for (mut body, expected) in [
        (json!({ "query": "secret" }), "a"),
        (json!({ "query": "secret~" }), "a b c"),
        (json!({ "query": "secret~ -terminate~" }), "c"),
        (json!({ "query": "\"trade secret~\"" }), "a b"),
        (json!({ "query": "\"trade secret\"~" }), "a b c"),
        (json!({ "query": "secret~ w/2 terminating~" }), "a b"),
        (json!({ "query": "\"trade secret\"", "stemming": true }), "a b c"),
        (json!({ "keywords": ["trades"], "exclude": ["surviving"], "stemming": true }), "a c"),
        (json!({ "query": "kündigen vertrag", "stemming": true }), ""),
        (json!({ "query": "kündigen vertrag", "stemming": true, "language": "german" }), "d"),
        (json!({ "query": "vertrag~", "language": "de" }), "d"),
    ] {
        for sort in [json!(null), json!("relevance")] {
            body["sort"] = sort;
            let reply = search_documents(&api, body.clone()).await;
            let mut ids: Vec<String> = serde_json::from_value(reply["ids"].clone()).unwrap();
            ids.sort();
            assert_eq!(ids.join(" "), expected, "{body}");
        }
    }
    let body = json!({ "query": "secret absent", "stemming": true, "explain": true });
    assert_eq!(search_documents(&api, body).await["unmatched_terms"], json!(["absent"]));
    let body = json!({ "keywords": ["survived"], "stemming": true, "include": ["excerpts"] });
    assert_eq!(search_documents(&api, body).await["hits"][0]["excerpts"][0][1], "survive");

    for (endpoint, body, expected) in [
        ("POST /v1/search", json!({ "query": "a", "language": "latin" }), "language must be"),
        ("POST /v1/search", json!({ "query": "secret~2" }), "edit distance"),
        ("POST /v1/search", json!({ "query": "from:ann~" }), "`~`"),
        ("POST /v1/search", json!({ "query": "client:acme~" }), "label"),
        ("POST /v1/holds", json!({ "name": "a", "query": "secret~" }), "`~`"),
    ] {
        let response = api.request(endpoint).json(&body).send().await.unwrap();
        assert_eq!(response.status(), StatusCode::BAD_REQUEST, "{body}");
        let message = response.text().await.unwrap();
        assert!(message.contains(expected), "{body}: {message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forms_of_a_word_are_ranked_as_one_term() {
    let (_system, api) = start_single_server().await;
    let common = ["b", "c", "d", "e"].map(|id| (id, "signed lease lease ends"));
    put_texts(&api, &common).await;
    put_texts(&api, &[("a", "signed leasing is due"), ("f", "signed leases leases leases")]).await;
    for query in ["lease~", "\"signed lease~\""] {
        let reply = search_documents(&api, json!({ "query": query, "sort": "relevance" })).await;
        assert_eq!([&reply["ids"][0], &reply["ids"][5]], ["f", "a"], "{query}");
    }
}
