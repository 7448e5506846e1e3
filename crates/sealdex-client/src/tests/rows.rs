//! Rows through seals, merges, files, concurrent writers and key rotation.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::snapshot::{Row, RowView};

fn create_row(key: &[u8], term: u8, value: Option<&[u8]>) -> Row {
    let terms = Vec::from_iter(value.map(|_| [term; 8]));
    Row { key: Bytes::copy_from_slice(key), terms, value: value.map(Bytes::copy_from_slice) }
}

async fn write_rows(client: &Client, rows: Vec<Row>) {
    client.write_background_rows(&[], &Default::default(), move |_, _| rows.clone()).await.unwrap();
}

async fn load_view(client: &Client) -> RowView {
    client.synchronize().await.unwrap();
    client.0.snapshots.retry_read(|| client.load_rows()).await.unwrap()
}

async fn list_row_runs(client: &Client) -> Vec<sealdex_protocol::RunId> {
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    catalog.row_runs.iter().map(|view| view.run.id).collect()
}

async fn merge_row_runs(client: &Client, inputs: Vec<sealdex_protocol::RunId>, depth: u8) {
    let plan = MergePlan { inputs, depth, weight: 0, is_purge: false, is_paced: false };
    assert!(client.0.indexer.merge_runs(&plan).await.unwrap());
}

#[tokio::test]
async fn lookups_equal_the_model_across_seals_and_merges_of_any_runs() {
    let (servers, writer) = start_cluster(1).await;
    let reader = connect_client(&servers).await;
    reader.0.snapshots.table_store.exhaust_memory();
    writer.put_document(create_document("only", "word")).await.unwrap();
    let (rng, mut model) = (&mut StdRng::seed_from_u64(1), BTreeMap::new());
    for step in 0..60 {
        let rows = Vec::from_iter((0..rng.random_range(1..40)).map(|_| {
            let key = Vec::from_iter((0..rng.random_range(1..4)).map(|_| rng.random_range(0..4)));
            let value = format!("plaintext {step}");
            create_row(
                &key,
                rng.random_range(0..5),
                rng.random_ratio(2, 3).then_some(value.as_bytes()),
            )
        }));
        model.extend(rows.iter().map(|row| (row.key.clone(), row.clone())));
        write_rows(&writer, rows).await;
        if rng.random_ratio(1, 2) {
            writer.seal().await.unwrap();
        }
        let inputs = list_row_runs(&writer).await.into_iter().choose_multiple(rng, 3);
        if inputs.len() > 1 && rng.random_ratio(1, 2) {
            merge_row_runs(&writer, inputs, rng.random_range(0..2)).await;
        }

        let live = || model.values().filter(|row| row.value.is_some()).cloned();
        let (prefix, start, term) = (rng.random_range(0..4), [rng.random_range(0..4), 2], step % 5);
        for view in [load_view(&writer).await, load_view(&reader).await] {
            assert!(view.iter_range(Vec::new(), &[]).eq(live()), "step {step}");
            let in_range = live().filter(|row| row.key[0] == prefix && row.key[..] >= start[..]);
            assert!(view.iter_range(vec![prefix], &start).eq(in_range), "step {step}");
            let mut found = Vec::from_iter(view.iter_term_rows([term; 8]));
            found.sort_by_key(|row| row.key.clone());
            assert_eq!(found, Vec::from_iter(live().filter(|row| row.terms == [[term; 8]])));
            for (key, row) in &model {
                assert_eq!(view.get_row(key).as_ref(), row.value.as_ref().map(|_| row));
            }
        }
    }
    let files = reader.0.snapshots.table_store.written_files.lock().concat();
    assert!(files.len() > 10_000 && !files.windows(9).any(|bytes| bytes == b"plaintext"));

    writer.compact().await.unwrap();
    merge_row_runs(&writer, list_row_runs(&writer).await, 0).await;
    let catalog = writer.0.indexer.load_latest_catalog().await.unwrap();
    let live_count = model.values().filter(|row| row.value.is_some()).count();
    assert_eq!(catalog.row_runs[0].descriptor.document_count as usize, live_count);
    assert_eq!(search_ids(&reader, "word").await, ["only"]);
    assert_eq!(reader.get_status().await.unwrap().document_count, Some(1));
}

#[tokio::test]
async fn concurrent_writers_of_one_row_lose_no_update() {
    let (servers, first) = start_cluster(1).await;
    let second = connect_client(&servers).await;
    let append_byte = |view: &RowView, _: &_| {
        let value = view.get_row(b"counter").and_then(|row| row.value).unwrap_or_default();
        vec![create_row(b"counter", 0, Some(&[&value[..], b"x"].concat()))]
    };
    let append_bytes = async |client: &Client| {
        for _ in 0..20 {
            client.write_background_rows(&[], &Default::default(), append_byte).await.unwrap();
        }
    };
    tokio::join!(append_bytes(&first), append_bytes(&second), append_bytes(&second));
    assert_eq!(load_view(&first).await.get_row(b"counter").unwrap().value.unwrap().len(), 60);
}

#[tokio::test]
async fn indexer_merges_row_runs_in_the_background() {
    let (servers, writer) = start_cluster(1).await;
    for number in 0..6 {
        write_rows(&writer, vec![create_row(&[number], 0, Some(b"value"))]).await;
        writer.seal().await.unwrap();
    }
    let indexer = IndexerConfig::default();
    let merger =
        Client::connect(ClientConfig { indexer, ..create_config(&servers) }).await.unwrap();
    wait_until(async || list_row_runs(&merger).await.len() == 1).await;
    assert_eq!(load_view(&merger).await.iter_term_rows([0; 8]).count(), 6);
}
