//! Records above the limit of a batch, which only an import can store.

use sealdex_protocol::limits::MAX_BATCH_RECORD_BYTES;

use super::*;
use crate::record::Record;
use crate::{Condition, EncodedDocuments, LabelChange, Restriction};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn imported_record_above_the_batch_limit_takes_a_label() {
    let (_servers, client) = start_cluster(1).await;
    let keywords = Vec::from_iter((0..140_000).map(|index| format!("k{index:x<249}")));
    let document = Document { id: "large".into(), keywords, body: Body::Text("lease".into()) };
    assert!(Record::encode(&document).unwrap().0.len() > MAX_BATCH_RECORD_BYTES);
    let mut documents = EncodedDocuments::default();
    documents.push(document).unwrap();
    let mut importer = client.begin_import().await.unwrap();
    importer.add_documents(documents).await.unwrap();
    importer.finish().await.unwrap();
    let change = LabelChange::new(&["walled".to_owned()], &[]).unwrap();
    let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
    client
        .change_labels("large", change, Condition::default(), &attempt, &restriction)
        .await
        .unwrap();
    assert_eq!(search_ids(&client, "walled").await.len(), 1);
}
