//! Words that span a footnote number match in a segment as they do in the tail.

use rand::prelude::*;
use serde_json::json;

use crate::harness::{ExpectResponse, TestSystem};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn segment_finds_the_phrases_across_footnote_numbers() {
    const WORDS: [&str; 9] = ["fee", "fee²", "tax.¹²", "due", "2", "$5³", "合", "同", "合¹"];
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.min_segment_pairs = 0;
    let api = system.start_gateway_with(config).await;
    let random = &mut StdRng::seed_from_u64(1);
    let texts = Vec::from_iter(
        (0..40).map(|_| Vec::from_iter((0..12).map(|_| *WORDS.choose(random).unwrap())).join(" ")),
    );
    for (index, text) in texts.iter().enumerate() {
        api.put_document(&format!("{index:02}"), json!({"text": text})).await;
    }
    api.request("POST /v1/compact").expect_json().await;
    let cases: [(&str, &[&str]); 7] = [
        ("\"fee due\"", &["fee due", "fee² due"]),
        ("\"fee 2\"", &["fee 2", "fee²"]),
        ("\"due tax fee\"", &["due tax.¹² fee"]),
        ("\"$5 fe*\"", &["$5³ fee"]),
        ("tax w/1 due", &["tax.¹² due", "due tax"]),
        ("fee w/1 fee", &["fee fee", "fee² fee"]),
        ("合同", &["合 同", "合¹ 同"]),
    ];
    for (query, spellings) in cases {
        let has_spelling =
            |index: &usize| spellings.iter().any(|next| texts[*index].contains(next));
        let expected =
            Vec::from_iter((0..40).filter(has_spelling).map(|index| format!("{index:02}")));
        let mut ids = api.search_ids(query).await;
        ids.sort();
        assert!(!expected.is_empty() && ids == expected, "{query}: {ids:?}, expected {expected:?}");
    }
}
