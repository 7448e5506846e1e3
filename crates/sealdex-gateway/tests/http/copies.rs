//! A restore, and an import of an export, give the same records and answers as their source.

use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server};

const FRAGMENTS: [&str; 40] = [
    "5", "500", "00", "0", "1007", "2bn", "plus", "deal", "a", "u", "s", "c", "Café", "İ", "ŉ",
    "ﬁ", "合", "同", "관계", "٣", "$", "€", "%", ".", ",", ". ", " ", " ", " ", "-", "-\n", "/",
    "'", "@", "(", ":", "\u{200b}", "\u{ad}", "\u{301}", "\u{1e}",
];
const SETTING_ROUTES: [&str; 5] = ["holds", "walls", "groups", "api-keys", "directory-rules"];

fn generate_text(rng: &mut StdRng, max_fragments: usize) -> String {
    (0..rng.random_range(1..=max_fragments)).map(|_| *FRAGMENTS.choose(rng).unwrap()).collect()
}

/// Sends what the gateway may refuse, and returns whether it was accepted.
async fn offer_request(request: reqwest::RequestBuilder) -> bool {
    let status = request.send().await.unwrap().status();
    assert!([200, 400].contains(&status.as_u16()), "{status}");
    status == 200
}

async fn offer_document(api: &Api, rng: &mut StdRng, index: usize) -> bool {
    let (text, label) = (generate_text(rng, 30), generate_text(rng, 5));
    let build_message = |year, body: &str| {
        format!(
            "From ann Mon Jun  1 10:00:00 {year}\nFrom: {label:?} <a@b.c>\n\
             Date: 1 Jun {year} 10:00:00 +0100\nContent-Type: text/plain; charset=utf-8\n\n{body}\n\n"
        )
    };
    offer_request(match index % 5 {
        0 => {
            api.import_lines([json!({"id": index.to_string(), "keywords": [label], "text": text})])
        }
        1 => {
            let file = json!({"name": generate_text(rng, 5), "media_type": "", "content_base64": "",
                "words": [generate_text(rng, 5)], "extracted": {"text": text}, "source": "h:/a/b"});
            api.import_lines([json!({"id": index.to_string(), "file": file})])
        }
        2 => {
            let mailbox = build_message(1998, &text) + &build_message(2002, &generate_text(rng, 9));
            api.upload_file(&format!("{index}.mbox"), mailbox.as_bytes(), "date:2010-01-01")
        }
        _ => api.upload_file(&format!("{index}.txt"), text.as_bytes(), &label),
    })
    .await
}

async fn offer_settings(api: &Api, rng: &mut StdRng, index: usize) {
    let label = format!("tag:{}", generate_text(rng, 3));
    let name = format!("n{index}");
    for (route, body) in [
        ("POST /v1/holds".into(), json!({"name": name, "query": generate_text(rng, 5)})),
        (format!("PUT /v1/walls/{name}"), json!({"deny": [label], "people": ["nobody"]})),
        (format!("PUT /v1/groups/{name}"), json!({"scope": "read", "grant": [label]})),
        ("POST /v1/api-keys".into(), json!({"name": name, "scope": "read", "deny": [label]})),
        ("POST /v1/directory-rules".into(), json!({"directory": "h:/a/", "keywords": [label]})),
    ] {
        offer_request(api.request(&route).json(&body)).await;
    }
}

/// Returns a new cluster that has restored a backup of `source`, and one that has imported its export.
async fn create_copies(source: &Api) -> [(TestSystem, Api); 2] {
    let copy = async |from: &str, to: &str| {
        let (system, target) = start_single_server().await;
        let bytes = source.request(from).expect_bytes().await;
        target.request(to).body(bytes).expect_json().await;
        (system, target)
    };
    let copies = tokio::join!(
        copy("GET /v1/backup", "POST /v1/restore"),
        copy("GET /v1/export", "POST /v1/import")
    );
    copies.into()
}

/// An exported line has every part of a record.
async fn assert_same_records(source: &Api, copies: &[(TestSystem, Api)]) {
    let expected = source.export_documents().await;
    for (_, copy) in copies {
        let actual = copy.export_documents().await;
        assert!(actual.keys().eq(expected.keys()));
        for (id, line) in &expected {
            assert!(actual[id] == *line, "{id}");
        }
    }
}

async fn request_search(api: &Api, query: &str) -> Value {
    let request = api.request("POST /v1/search").json(&json!({ "query": query }));
    let mut reply: Value = request.send().await.unwrap().json().await.unwrap();
    if let Some(Value::Array(ids)) = reply.get_mut("ids") {
        ids.sort_by_key(Value::to_string);
    }
    reply
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_random_documents_and_settings_answer_alike() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (_system, source) = start_single_server().await;
    let mut accepted_count = 0;
    for index in 0..150 {
        accepted_count += usize::from(offer_document(&source, rng, index).await);
    }
    assert!(accepted_count > 120, "{accepted_count}");
    for (index, text) in ["Series 5, $.01 par", "a $5m-\nplus deal", "为 .5% 每"].iter().enumerate()
    {
        source.upload_file(&format!("amount-{index}"), text.as_bytes(), "a").expect_json().await;
    }
    for index in 0..10 {
        offer_settings(&source, rng, index).await;
    }
    let copies = create_copies(&source).await;

    let queries = ["$5", "00", "5%", "\"5m plus deal\"", "date:2002", "from:a", "has:warning"];
    let random_queries = (0..200).map(|_| format!("\"{}\"", generate_text(rng, 4)));
    let mut matching_count = 0;
    for query in queries.map(String::from).into_iter().chain(random_queries) {
        let expected = request_search(&source, &query).await;
        matching_count += usize::from(expected["count"].as_u64() > Some(0));
        for (_, copy) in &copies {
            assert_eq!(request_search(copy, &query).await, expected, "{query}");
        }
    }
    assert!(matching_count > 50, "{matching_count}");
    assert_same_records(&source, &copies).await;
    for route in SETTING_ROUTES.map(|name| format!("GET /v1/{name}")) {
        let expected = source.request(&route).expect_json().await;
        assert!(expected.to_string().len() > 100, "{expected}");
        assert_eq!(copies[0].1.request(&route).expect_json().await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn document_with_the_longest_strings_is_copied() {
    let (_system, source) = start_single_server().await;
    let file = json!({"name": "n".repeat(4096), "media_type": "m".repeat(4096),
        "source": "/".repeat(4096), "content_base64": "", "extracted": {"text": "é".repeat(300)}});
    let line = json!({"id": "i".repeat(1024), "keywords": ["k".repeat(256)], "file": file});
    source.import_lines([line]).expect_json().await;

    let copies = create_copies(&source).await;
    assert_same_records(&source, &copies).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edited_line_is_indexed_as_edited_and_damaged_analysis_is_refused() {
    let (_system, api) = start_single_server().await;
    api.upload_file("memo.txt", b"Pay the rent", "a").expect_json().await;
    let line = api.export_documents().await.remove("memo.txt").unwrap();

    let mut renamed = line.clone();
    renamed["file"]["name"] = "notice.txt".into();
    api.import_lines([renamed]).expect_json().await;
    assert_eq!(api.search_ids("name:notice \"the rent\"").await, ["memo.txt"]);

    let mut damaged = line.clone();
    damaged["analysis"] = line["analysis"].as_str().unwrap()[..60].into();
    api.import_lines([damaged]).expect_error(400, "analysis").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edited_extracted_text_in_lower_case_is_indexed_as_written() {
    let (_system, api) = start_single_server().await;
    api.upload_file("memo.txt", b"Falcon pays the rent", "a").expect_json().await;
    let mut line = api.export_documents().await.remove("memo.txt").unwrap();
    let file = &mut line["file"];
    file["words"].as_array_mut().unwrap().retain(|word| word != "falcon");
    let text = file["extracted"]["text"].as_str().unwrap().replace("falcon", "fee $900 room 00");
    file["extracted"]["text"] = text.into();
    api.import_lines([line]).expect_json().await;
    assert_eq!(api.search_ids("fee $900 \"room 00\"").await, ["memo.txt"]);
    assert!(api.search_ids("falcon").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn key_that_denies_a_word_imports_an_export_of_an_earlier_release() {
    let (_system, admin) = start_single_server().await;
    admin.upload_file("memo.txt", b"Pay the rent", "a").expect_json().await;
    let mut line = admin.export_documents().await.remove("memo.txt").unwrap();
    line.as_object_mut().unwrap().remove("analysis");
    line["id"] = "copy".into();
    let create_key = async |word: &str| {
        admin.create_key(json!({"name": word, "scope": "write", "deny": [word]})).await
    };
    create_key("rent").await.import_lines([line.clone()]).expect_error(403, "").await;
    create_key("privileged").await.import_lines([line]).expect_json().await;
    assert_eq!(admin.search_ids("rent").await.len(), 2);
}
