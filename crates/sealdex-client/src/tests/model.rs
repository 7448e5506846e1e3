//! Random sequences of operations give the same answers as a plaintext model.

use std::collections::BTreeMap;

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use sealdex_protocol::command::{Rejection, Task};

use super::*;

#[derive(Clone, Debug)]
enum Step {
    Batch(Vec<Operation>),
    Import(Vec<Document>),
    /// Prepares a seal, or publishes the prepared one. The steps between race with it.
    Seal,
    /// Prepares a further seal beside the prepared ones.
    Hedge,
    /// Publishes all prepared seals, starting with the one at this index. Only that one may apply.
    RaceSeals(usize),
    /// Like `Seal`, for a merge to this depth.
    Merge(u8),
    Compact,
    RestartClient,
    RestartServers,
}

type Model = BTreeMap<String, Document>;

fn generate_keywords(max_count: usize) -> impl Strategy<Value = Vec<String>> {
    btree_set("[a-f]", 0..=max_count).prop_map(Vec::from_iter)
}

fn generate_document() -> impl Strategy<Value = Document> {
    let text = ("[x-z]", prop::sample::select(vec![1, 200, 30_000]));
    let body = prop::option::of(text.prop_map(|(word, count)| format!("{word} ").repeat(count)));
    ("[A-P]", generate_keywords(5), body).prop_map(|(id, keywords, text)| Document {
        id,
        keywords,
        body: text.map_or(Body::Empty, Body::Text),
    })
}

fn generate_step() -> impl Strategy<Value = Step> {
    let operation = prop_oneof![
        2 => generate_document().prop_map(Operation::Put),
        1 => "[A-P]".prop_map(Operation::Delete),
    ];
    prop_oneof![
        16 => vec(operation, 1..6).prop_map(Step::Batch),
        4 => vec(generate_document(), 1..12).prop_map(Step::Import),
        12 => Just(Step::Seal),
        8 => (0..3_u8).prop_map(Step::Merge),
        2 => Just(Step::Compact),
        3 => Just(Step::RestartClient),
        1 => Just(Step::RestartServers),
    ]
}

fn generate_hedging_step() -> impl Strategy<Value = Step> {
    let is_concurrent = |step: &Step| matches!(step, Step::Batch(_) | Step::Merge(_));
    prop_oneof![
        5 => generate_step().prop_filter("waits for a seal", is_concurrent),
        3 => Just(Step::Hedge),
        1 => (0..4_usize).prop_map(Step::RaceSeals),
    ]
}

fn generate_search() -> impl Strategy<Value = SearchRequest> {
    let any_of = vec(vec("[a-fx]", 1..3), 1..3);
    (generate_keywords(1), any_of, generate_keywords(1), prop::option::of(1..4_usize)).prop_map(
        |(keywords, any_of, exclude, limit)| SearchRequest {
            keywords,
            any_of,
            exclude,
            limit,
            ..SearchRequest::default()
        },
    )
}

fn get_text(document: &Document) -> &str {
    if let Body::Text(text) = &document.body { text } else { "" }
}

async fn check_client(client: &Client, model: &Model, search: &SearchRequest, id: &str) {
    let matches = model.values().filter(|document| {
        let has = |keyword: &String| {
            document.keywords.contains(keyword) || get_text(document).starts_with(keyword)
        };
        search.keywords.iter().all(has)
            && search.any_of.iter().all(|group| group.iter().any(has))
            && !search.exclude.iter().any(has)
    });
    let expected = BTreeSet::from_iter(matches.map(|document| document.id.clone()));
    assert_eq!(collect_matches(client, search.clone()).await, expected);
    assert_eq!(client.get_status().await.unwrap().document_count, Some(model.len() as u64));

    let stored = client.get_document(id).await.unwrap();
    assert_eq!(
        stored.as_ref().map(|stored| &stored.keywords),
        model.get(id).map(|put| &put.keywords)
    );
    if let Some(stored) = stored {
        assert_eq!(read_bytes(client, &stored).await, get_text(&model[id]).as_bytes());
    }
}

async fn run_steps(steps: Vec<(Step, SearchRequest, String)>) {
    let (mut servers, writer) = start_cluster(3).await;
    let mut reader = connect_client(&servers).await;
    let indexer = &writer.0.indexer;
    let (mut model, mut seal, mut merge) = (Model::new(), None, None);
    let mut racing_seals = Vec::new();
    for (step, search, id) in steps {
        // These steps would wait for a prepared task, or outlast its session.
        if matches!(step, Step::Import(_) | Step::Compact | Step::RestartServers) {
            indexer.publish_if_claimed(seal.take()).await.unwrap();
        }
        if matches!(step, Step::Compact | Step::RestartServers) {
            indexer.publish_if_claimed(merge.take()).await.unwrap();
        }
        match step {
            Step::Batch(operations) => {
                writer.apply_batch(operations.clone(), None).await.unwrap();
                for operation in operations {
                    match operation {
                        Operation::Put(document) => model.insert(document.id.clone(), document),
                        Operation::Delete(id) => model.remove(&id),
                    };
                }
            }
            Step::Import(documents) => {
                import_documents(&reader, documents.clone()).await;
                model.extend(documents.into_iter().map(|document| (document.id.clone(), document)));
            }
            Step::Seal if seal.is_none() => seal = indexer.prepare_seal().await.unwrap(),
            Step::Seal => assert!(indexer.publish_if_claimed(seal.take()).await.unwrap()),
            Step::Hedge => {
                let latest = writer.0.cluster.read_state(|state| state.iter_seals().last());
                let task = latest.map_or(Task::Seal, Task::HedgeSeal);
                let session = indexer.claim_seal(task.clone()).await.unwrap().unwrap();
                assert!(reader.0.indexer.claim_seal(task).await.unwrap().is_none());
                racing_seals.push(indexer.build_seal(session).await.unwrap());
            }
            Step::RaceSeals(_) if racing_seals.is_empty() => {}
            Step::RaceSeals(index) => {
                let winner = racing_seals.remove(index % racing_seals.len());
                assert!(indexer.publish_if_claimed(Some(winner)).await.unwrap());
                for loser in racing_seals.drain(..) {
                    let expected = Error::from(Rejection::SessionClosed(loser.session.id));
                    let error = indexer.publish_if_claimed(Some(loser)).await.unwrap_err();
                    assert_eq!(error.to_string(), expected.to_string());
                }
            }
            Step::Merge(depth) if merge.is_none() => {
                merge =
                    indexer.prepare_merge(&plan_full_merge(&writer, depth).await).await.unwrap();
            }
            Step::Merge(_) => assert!(indexer.publish_if_claimed(merge.take()).await.unwrap()),
            Step::Compact => reader.compact().await.unwrap(),
            Step::RestartClient => reader = connect_client(&servers).await,
            Step::RestartServers => {
                for index in 0..3 {
                    servers.stop_server(index).await;
                }
                for index in 0..3 {
                    servers.start_server(index).await;
                }
                wait_until(async || {
                    writer.get_status().await.unwrap().tolerated_server_losses == 1
                })
                .await;
            }
        }
        check_client(&reader, &model, &search, &id).await;
        check_client(&writer, &model, &search, &id).await;
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 12,
        max_shrink_iters: 32,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn operation_sequences_equal_the_model(steps in vec((generate_step(), generate_search(), "[A-P]"), 20..60)) {
        tokio::runtime::Runtime::new().unwrap().block_on(run_steps(steps));
    }

    #[test]
    fn hedged_seals_equal_the_model(steps in vec((generate_hedging_step(), generate_search(), "[A-P]"), 15..25)) {
        tokio::runtime::Runtime::new().unwrap().block_on(run_steps(steps));
    }
}
