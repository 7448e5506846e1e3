//! Holds that the third release stored, in forms that are now read differently or refused.

use sealdex_protocol::codec;

use super::{create_document, import_documents, start_cluster};
use crate::{Body, Document, Error, Hold};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hold_of_the_third_release_covers_its_former_and_its_current_meanings() {
    let (_servers, client) = start_cluster(1).await;
    let queries = ["lease OR rent AND NOT draft", "memo NOT § iv", "note $$$", "client: acme"];
    let held = ["lease draft", "rent", "memo iv", "memo", "note", "client:acme", "client acme"];
    let free = ["rent draft", "client"];
    let documents = held
        .iter()
        .chain(&free)
        .map(|&text| Document { body: Body::Text(text.into()), ..create_document(text, text) });
    import_documents(&client, documents.collect()).await;
    let holds = queries.iter().chain(&["same"]).map(|query| (query, query, "", "", false));
    let value = codec::encode(&(2u8, Vec::from_iter(holds)));
    let attempt = || client.begin_attempt(None, None);
    assert!(attempt().put_setting(b"", "holds", 0, &value).await.unwrap());
    let holds = client.list_holds().await.unwrap();
    let flags = Vec::from_iter(holds.iter().map(Hold::has_two_meanings));
    assert_eq!(flags, [true, true, true, true, false]);
    // This rewrites the table in the current format.
    client.remove_hold("same", &attempt()).await.unwrap();
    for id in held {
        assert!(matches!(client.delete_document(id).await, Err(Error::OnHold { .. })), "{id}");
    }
    for id in free {
        client.delete_document(id).await.unwrap();
    }
    let new = Hold { name: "new".into(), query: queries[0].into(), ..Hold::default() };
    let error = client.add_hold(new, &attempt()).await.unwrap_err();
    assert!(error.to_string().contains("`(lease OR rent) AND NOT draft`"), "{error}");
}
