//! What follows an import whose gateway has failed, or has been upgraded.

use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Command, Task};
use sealdex_text::ExtractedText;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn elections_do_not_prolong_the_publication_of_a_dead_gateway() {
    let (mut servers, client) = start_cluster(1).await;
    let cluster = &client.0.cluster;
    let index = cluster.propose_command(Command::OpenSession(Task::Import)).await.unwrap().unwrap();
    let session = SessionId(index);
    cluster.propose_command(Command::BeginImportPublication(session)).await.unwrap().unwrap();
    let _waiting_update = cluster.open_session(Task::ConditionalUpdate).await.unwrap();
    // No term lasts as long as the session's timeout.
    for _ in 0..15 {
        servers.stop_server(0).await;
        servers.start_server(0).await;
        servers.wait_for_leader(0).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        if cluster.read_state(|state| state.is_session_closed(session)) {
            return;
        }
    }
    panic!("the publication still excludes conditional updates");
}

async fn begin_retry(client: &Client) -> BatchImporter {
    let attempt = client.begin_attempt(Some("key"), None);
    client.begin_batch_import(attempt, Restriction::default()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_resumes_the_batches_that_an_earlier_release_logged() {
    let (_servers, client) = start_cluster(1).await;
    let mut part = client.begin_attempt(Some("key"), None);
    for id in ["a", "b"] {
        let operations = vec![Operation::Put(create_document(id, "all"))];
        client.apply_attempt(operations, &part, &Restriction::default()).await.unwrap();
        client.delete_document(id).await.unwrap();
        part = part.begin_next_part();
    }
    let mut retry = begin_retry(&client).await;
    for id in ["a", "b"] {
        retry.apply_batch(vec![create_document(id, "all")]).await.unwrap();
    }
    assert_eq!(retry.finish(vec![create_document("c", "all")]).await.unwrap(), 3);
    let result = begin_retry(&client).await.finish(vec![create_document("other", "all")]).await;
    assert!(matches!(result, Err(Error::IdempotencyKeyReused)), "{result:?}");
    assert_eq!(search_ids(&client, "all").await, ["c"]);
}

/// An open bug: see `journal/bugs/open/upload-retry-across-upgrade-is-refused.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "IdempotencyKeyReused")]
async fn retry_of_a_file_that_an_earlier_release_extracted_is_a_replay() {
    let (_servers, client) = start_cluster(1).await;
    let create_text = |text: &str| ExtractedText { text: text.into(), ..Default::default() };
    let create_file = |extracted| {
        let (name, media_type, content) =
            ("a.txt".into(), "text/plain".into(), bytes::Bytes::from("lease").into());
        let body =
            Body::File { name, media_type, words: Vec::new(), content, source: None, extracted };
        Document { body, ..create_document("a", "all") }
    };
    let logged = create_file(Some(create_text("as the earlier release read it")));
    client.apply_batch(vec![Operation::Put(logged)], Some("key")).await.unwrap();
    let mut retried = create_file(None);
    retried.body.add_extraction(create_text("lease"), None);
    begin_retry(&client).await.finish_atomically(vec![retried]).await.unwrap();
}
