//! An entry of an imported file's `words` is text, even if it has the form of a label.

use sealdex_text::ExtractedText;
use sealdex_text::query::parse_query;

use super::*;
use crate::record::Record;

const ENTRIES: [&str; 2] = ["client:acme", "force majeure"];

fn create_file(id: &str, labels: &[&str], words: &[&str]) -> Document {
    let to_strings = |values: &[&str]| values.iter().map(|&value| value.to_owned()).collect();
    let body = Body::File {
        name: "scan.bin".into(),
        media_type: "application/octet-stream".into(),
        words: to_strings(words),
        content: bytes::Bytes::new().into(),
        source: None,
        extracted: Some(ExtractedText { text: "A lease, signed.".into(), ..Default::default() }),
    };
    Document { id: id.into(), keywords: to_strings(labels), body }
}

async fn query_ids(client: &Client, query: &str) -> Vec<String> {
    let request = SearchRequest { query: Some(parse_query(query).unwrap()), ..Default::default() };
    Vec::from_iter(collect_matches(client, request).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_word_matches_as_text_and_not_as_a_label() {
    let (_servers, client) = start_cluster(1).await;
    client.put_document(create_file("both", &["client:acme"], &ENTRIES)).await.unwrap();
    client.put_document(create_file("word", &["client:beta"], &ENTRIES)).await.unwrap();
    for _ in ["tail", "run"] {
        assert_eq!(search_ids(&client, "client:acme").await, ["both"]);
        assert_eq!(query_ids(&client, "acme NOT client:acme").await, ["word"]);
        assert_eq!(query_ids(&client, "\"force majeure\"").await, ["both", "word"]);
        client.seal().await.unwrap();
    }
}

#[test]
fn imported_word_satisfies_no_grant_and_stays_behind_its_wall() {
    // These two have the maximum length, and differ only in their last byte.
    let [long, other_long] = ["b", "c"].map(|end| format!("a:{}{end}", "a".repeat(253)));
    let words = [ENTRIES[0], ENTRIES[1], &long, &other_long];
    let imported = Record::encode(&create_file("a", &[], &words)).unwrap();
    let body = Body::Analyzed {
        kind: imported.get_kind(),
        content: bytes::Bytes::new().into(),
        source: None,
        analysis: imported.get_stored_analysis().unwrap(),
    };
    let copied = Record::encode(&Document { body, ..create_document("a", "") }).unwrap();
    let relabeled = imported.replace_labels(&["year:2019".into()]).unwrap();
    let reindexed = imported.replace_analysis(ExtractedText::default(), [0; 32]);
    for record in [imported, copied, relabeled, reindexed] {
        for entry in ENTRIES {
            let keywords = [entry.to_owned()];
            assert!(!Restriction::new(&keywords, &[]).unwrap().allows_record(&record), "{entry}");
            assert!(!Restriction::new(&[], &keywords).unwrap().allows_record(&record), "{entry}");
            assert!(record.list_words().contains(&entry), "{entry}");
        }
    }
}
