//! Pages in date order against a model, beside updates through two gateways, concurrent imports,
//! seals, merges and restarts.

use std::collections::{BTreeMap, VecDeque};

use rand::prelude::*;

use super::paused_import::PausedImport;
use super::*;

const DOCUMENT_COUNT: u32 = 24;

/// For each document, its year, if it has one.
type Years = BTreeMap<String, Option<u32>>;

struct Model {
    servers: InProcessCluster,
    writer: Client,
    /// Its catalog is that of its last search.
    lagging_writer: Client,
    /// Each with the label and the years of its documents.
    imports: VecDeque<(PausedImport, String, Years)>,
    random: StdRng,
    years: Years,
    /// The documents that no write has deleted or given another date since the first page.
    unchanged: Years,
}

fn create_dated_document(id: &str, year: Option<u32>, label: &str) -> Document {
    let date = year.map_or(String::new(), |year| format!(" date:{year}-01-01"));
    create_document(id, &format!("all {label}{date}"))
}

fn create_dated_documents(years: &Years, label: &str) -> Vec<Document> {
    years.iter().map(|(id, year)| create_dated_document(id, *year, label)).collect()
}

impl Model {
    async fn start(seed: u64) -> Self {
        let (servers, writer) = start_cluster(1).await;
        let years: Years = (0..DOCUMENT_COUNT)
            .map(|number| (format!("d{number}"), Some(2000 + number % 10)))
            .collect();
        import_documents(&writer, create_dated_documents(&years, "initial")).await;
        let lagging_writer = create_passive_client(&servers);
        search_ids(&lagging_writer, "all").await;
        let (imports, unchanged) = Default::default();
        let random = StdRng::seed_from_u64(seed);
        Self { servers, writer, lagging_writer, imports, random, years, unchanged }
    }

    /// Draws `count` documents. Each keeps its current year with `keep_probability`.
    fn draw_years(&mut self, count: usize, keep_probability: f64) -> Years {
        let random = &mut self.random;
        let draw_document = |_| {
            let id = format!("d{}", random.random_range(0..DOCUMENT_COUNT));
            let new_year = random.random_ratio(9, 10).then(|| random.random_range(2000..2010));
            let year = self.years.get(&id).filter(|_| random.random_bool(keep_probability));
            (id, year.copied().unwrap_or(new_year))
        };
        (0..count).map(draw_document).collect()
    }

    fn record_writes(&mut self, written: Years) {
        self.unchanged.retain(|id, year| written.get(id).is_none_or(|new_year| new_year == year));
        self.years.extend(written);
    }

    async fn apply_change(&mut self) {
        let label = format!("review:{}", self.random.random::<u32>());
        match self.random.random_range(0..16) {
            0 => {
                let id = format!("d{}", self.random.random_range(0..DOCUMENT_COUNT));
                self.writer.delete_document(&id).await.unwrap();
                self.years.remove(&id);
                self.unchanged.remove(&id);
            }
            1..=3 => self.writer.seal().await.unwrap(),
            4 => merge_runs(&self.writer, self.random.random_range(0..3)).await,
            5 | 6 => {
                let written = self.draw_years(6, 0.5);
                import_documents(&self.writer, create_dated_documents(&written, &label)).await;
                self.record_writes(written);
            }
            7 | 8 if self.imports.len() < 2 => {
                let written = self.draw_years(24, 0.9);
                let documents = create_dated_documents(&written, &label);
                let import = PausedImport::start(&self.servers, documents).await;
                self.imports.push_back((import, label, written));
            }
            7..=9 => self.publish_import().await,
            kind => {
                let written = self.draw_years(3, 0.7);
                let writer = if kind < 12 { &self.writer } else { &self.lagging_writer };
                for document in create_dated_documents(&written, &label) {
                    writer.put_document(document).await.unwrap();
                }
                self.record_writes(written);
            }
        }
    }

    async fn publish_import(&mut self) {
        let Some((import, label, mut written)) = self.imports.pop_front() else { return };
        import.publish_runs().await;
        // A concurrent update overrides an imported version, which counts as written before it.
        self.unchanged.retain(|id, year| written.get(id).is_none_or(|new_year| new_year == year));
        let visible = search_ids(&self.writer, &label).await;
        written.retain(|id, _| visible.contains(id));
        self.years.extend(written);
    }

    /// Reads all pages, with changes before and between them.
    async fn check_pages(&mut self, pass: &str) {
        let (mut listed, mut cursor) = (BTreeSet::new(), None);
        let mut reader = connect_client(&self.servers).await;
        loop {
            for _ in 0..4 {
                self.apply_change().await;
            }
            if cursor.is_none() {
                self.unchanged = self.years.clone();
            } else if self.random.random_ratio(1, 3) {
                reader = connect_client(&self.servers).await;
            }
            let request = SearchRequest {
                sort: SortOrder::Date,
                limit: Some(8),
                cursor,
                ..create_search("all")
            };
            let mut results = reader.search(request).await.unwrap();
            for id in results.collect_ids().await.unwrap() {
                assert!(self.years.contains_key(&id) && listed.insert(id.clone()), "{pass}: {id}");
            }
            cursor = results.cursor().map(str::to_owned);
            if cursor.is_none() {
                break;
            }
        }
        let missing = Vec::from_iter(self.unchanged.keys().filter(|id| !listed.contains(*id)));
        assert!(missing.is_empty() && !self.unchanged.is_empty(), "{pass} lacks {missing:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_list_no_document_twice_and_each_that_keeps_its_date() {
    let mut model = Model::start(1).await;
    for pass in 0..12 {
        model.check_pages(&format!("pass {pass}")).await;
    }
    while !model.imports.is_empty() {
        model.publish_import().await;
    }
}
