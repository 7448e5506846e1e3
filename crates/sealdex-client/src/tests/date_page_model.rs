//! Pages in date order against a model, beside updates, imports, seals, merges and restarts.

use std::collections::BTreeMap;

use rand::prelude::*;

use super::*;

const DOCUMENT_COUNT: u32 = 24;

/// For each live document, its year, if it has one.
type Years = BTreeMap<String, Option<u32>>;

fn create_dated_document(id: &str, year: Option<u32>, random: &mut StdRng) -> Document {
    let date = year.map_or(String::new(), |year| format!(" date:{year}-01-01"));
    create_document(id, &format!("all review:{}{date}", random.random::<u32>()))
}

/// Applies one random change to the cluster and to `years`. Half of the writes keep the date.
async fn apply_change(writer: &Client, years: &mut Years, random: &mut StdRng) {
    let id = format!("d{}", random.random_range(0..DOCUMENT_COUNT));
    let new_year = random.random_ratio(9, 10).then(|| random.random_range(2000..2010));
    let year = years.get(&id).copied().filter(|_| random.random_bool(0.5)).unwrap_or(new_year);
    match random.random_range(0..10) {
        0 => {
            writer.delete_document(&id).await.unwrap();
            years.remove(&id);
        }
        1 | 2 => writer.seal().await.unwrap(),
        3 => merge_runs(writer, random.random_range(0..3)).await,
        kind => {
            let document = create_dated_document(&id, year, random);
            match kind {
                4 | 5 => import_documents(writer, vec![document]).await,
                _ => writer.put_document(document).await.unwrap(),
            }
            years.insert(id, year);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_list_no_document_twice_and_each_that_keeps_its_date() {
    let (servers, writer) = start_cluster(1).await;
    let random = &mut StdRng::seed_from_u64(1);
    let mut years: Years = (0..DOCUMENT_COUNT)
        .map(|number| (format!("d{number}"), Some(2000 + number % 10)))
        .collect();
    let documents = years.iter().map(|(id, year)| create_dated_document(id, *year, random));
    import_documents(&writer, documents.collect()).await;
    let mut reader = connect_client(&servers).await;
    for pass in 0..8 {
        let (mut unchanged, mut listed, mut cursor) = (years.clone(), BTreeSet::new(), None);
        loop {
            let request = SearchRequest {
                sort: SortOrder::Date,
                limit: Some(6),
                cursor,
                ..create_search("all")
            };
            let mut results = reader.search(request).await.unwrap();
            for id in results.collect_ids().await.unwrap() {
                assert!(years.contains_key(&id) && listed.insert(id.clone()), "pass {pass}: {id}");
            }
            cursor = results.cursor().map(str::to_owned);
            if cursor.is_none() {
                break;
            }
            for _ in 0..6 {
                apply_change(&writer, &mut years, random).await;
                unchanged.retain(|id, year| years.get(id) == Some(year));
            }
            if random.random_ratio(1, 3) {
                reader = connect_client(&servers).await;
            }
        }
        let missing = Vec::from_iter(unchanged.keys().filter(|id| !listed.contains(*id)));
        assert!(missing.is_empty() && !unchanged.is_empty(), "pass {pass} lacks {missing:?}");
    }
}
