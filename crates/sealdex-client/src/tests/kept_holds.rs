//! Holds that precede the analyzer, when reindexing reads text that the earlier one did not.

use bytes::Bytes;
use sealdex_text::query::Grammar;
use sealdex_text::{ANALYZER_VERSION, ExtractedText};

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_hold_under_an_earlier_analyzer_keeps_a_document_that_no_longer_matches() {
    let (_servers, client) = start_cluster(1).await;
    assert!(client.activate_current_analyzer().await.unwrap());
    let stored_holds = vec![(["earlier", "client:a lease NOT draft", "", ""], false)];
    let value = sealdex_protocol::codec::encode(&(2u8, stored_holds));
    let begin_attempt = || client.begin_attempt(None, None);
    assert!(begin_attempt().put_setting(b"", "holds", 0, &value).await.unwrap());
    let query = "client:b lease NOT draft".into();
    let hold = Hold { name: "current".into(), query, ..Hold::default() };
    client.add_hold(hold.clone(), &begin_attempt()).await.unwrap();
    // Only the analyzer has changed since this one was placed.
    let (name, query) = ("same grammar".into(), "client:c lease NOT draft".into());
    let hold = Hold { name, query, analyzer_version: ANALYZER_VERSION - 1, ..hold };
    client.add_hold(hold, &begin_attempt()).await.unwrap();

    let create_exported_file = |(id, label, text): (&str, &str, &str)| {
        let body = Body::File {
            name: "-".into(),
            media_type: "text/plain".into(),
            words: split_words(text),
            content: Bytes::new().into(),
            source: None,
            extracted: Some(ExtractedText { text: format!("{text} \u{1e}"), ..Default::default() }),
        };
        Document { body, ..create_document(id, label) }
    };
    let files = [
        ("kept", "client:a", "lease"),
        ("excluded", "client:a", "lease draft"),
        ("current", "client:b", "lease"),
        ("same grammar", "client:c", "lease"),
    ];
    import_documents(&client, files.map(create_exported_file).into()).await;
    let ids = client.list_outdated_ids(10).await.unwrap();
    let documents = client.get_outdated_documents(&ids).await.unwrap();
    let reindexings = documents.into_iter().map(|document| Reindexing {
        content_hash: document.content_hash.unwrap(),
        document,
        extracted: ExtractedText { text: "lease draft".into(), ..Default::default() },
    });
    assert_eq!(client.reindex_documents(reindexings.collect()).await.unwrap(), 4);

    for _ in 0..2 {
        for id in ["kept", "same grammar"] {
            assert!(matches!(client.delete_document(id).await, Err(Error::OnHold { .. })), "{id}");
        }
        client.compact().await.unwrap();
    }
    for id in ["excluded", "current"] {
        client.delete_document(id).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holds_of_format_3_get_the_analyzer_version_of_their_release() {
    let (_servers, client) = start_cluster(1).await;
    assert!(client.activate_current_analyzer().await.unwrap());
    let stored_holds = [0u8, 1, 2].map(|index| (index.to_string(), "lease", "", "", index));
    let value = sealdex_protocol::codec::encode(&(3u8, &stored_holds[..]));
    let begin_attempt = || client.begin_attempt(None, None);
    assert!(begin_attempt().put_setting(b"", "holds", 0, &value).await.unwrap());
    // This rewrites the table in the current format.
    let hold = Hold { name: "new".into(), query: "lease".into(), ..Hold::default() };
    client.add_hold(hold, &begin_attempt()).await.unwrap();
    let holds = client.list_holds().await.unwrap();
    assert_eq!(
        Vec::from_iter(holds.iter().map(|hold| (hold.grammar, hold.analyzer_version))),
        [(Grammar::V3, 3), (Grammar::V2, 2), (Grammar::V4, 4), (Grammar::V5, ANALYZER_VERSION)]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hold_that_precedes_the_switch_records_the_active_analyzer() {
    let (_servers, client) = start_cluster(1).await;
    let hold = Hold { name: "early".into(), query: "lease".into(), ..Hold::default() };
    client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();
    assert_eq!(client.list_holds().await.unwrap()[0].analyzer_version, ANALYZER_VERSION - 1);
}
