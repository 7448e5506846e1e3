//! Deletes that are acknowledged while an import of the same documents is running.

use std::collections::BTreeMap;

use super::*;

/// A bulk import, or one in batches.
pub(super) enum RunningImport {
    Bulk(Box<Importer>),
    Batches(BatchImporter),
}

impl RunningImport {
    pub async fn begin(client: &Client, is_bulk: bool) -> Self {
        if is_bulk {
            return Self::Bulk(client.begin_import().await.unwrap().into());
        }
        let attempt =
            client.begin_attempt(Some(&format!("import-{}", rand::random::<u64>())), None);
        Self::Batches(client.begin_batch_import(attempt, Restriction::default()).await.unwrap())
    }

    pub async fn add_documents(&mut self, documents: Vec<Document>) {
        match self {
            Self::Bulk(importer) => {
                let mut encoded = EncodedDocuments::default();
                documents.into_iter().for_each(|document| encoded.push(document).unwrap());
                importer.add_documents(encoded).await.unwrap();
            }
            Self::Batches(importer) => importer.apply_batch(documents).await.unwrap(),
        }
    }

    pub async fn finish(self, documents: Vec<Document>) {
        match self {
            Self::Bulk(importer) => finish_import(*importer, documents).await,
            Self::Batches(mut importer) => _ = importer.finish(documents).await.unwrap(),
        }
    }
}

async fn delete_stored_version(client: &Client, id: &str) {
    let condition = Condition { if_match: Some(VersionSet::Any), if_none_match: None };
    let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
    let delete = Operation::Delete(id.into());
    client.apply_conditionally(delete, condition, &attempt, &restriction).await.unwrap();
}

fn create_documents(ids: &str, keywords: &str) -> Vec<Document> {
    ids.split(' ').map(|id| create_document(id, keywords)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_documents_stay_deleted_although_one_sync_applies_their_seal() {
    for is_bulk in [true, false] {
        let (servers, other) = start_cluster(1).await;
        import_documents(&other, create_documents("stored rewritten earlier", "old")).await;
        other.delete_document("earlier").await.unwrap();
        let client = create_passive_client(&servers);
        client.synchronize().await.unwrap();
        let import = RunningImport::begin(&client, is_bulk).await;
        for id in ["stored", "rewritten", "absent"] {
            other.delete_document(id).await.unwrap();
        }
        other.put_document(create_document("rewritten", "final")).await.unwrap();
        let put = Operation::Put(create_document("added", "old"));
        other.apply_batch(vec![Operation::Delete("added".into()), put], None).await.unwrap();
        other.seal().await.unwrap();

        import.finish(create_documents("stored rewritten absent earlier added", "new")).await;
        for _ in 0..2 {
            assert_eq!(search_ids(&other, "new").await, ["added", "earlier"]);
            assert_eq!(search_ids(&other, "final").await, ["rewritten"]);
            assert!(search_ids(&other, "old").await.is_empty());
            other.seal().await.unwrap();
            merge_runs(&other, 0).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_removes_no_imported_version_that_it_was_not_allowed_to() {
    for is_bulk in [true, false] {
        let (_servers, client) = start_cluster(1).await;
        let ids = "plain held matched edited visible walled";
        import_documents(&client, create_documents(ids, "all")).await;
        let hold = Hold { name: "hold".into(), query: "frozen".into(), ..Hold::default() };
        client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();
        let import = RunningImport::begin(&client, is_bulk).await;

        for id in ["plain", "held"] {
            client.delete_document(id).await.unwrap();
        }
        for id in ["matched", "edited"] {
            delete_stored_version(&client, id).await;
        }
        let restriction = Restriction::new(&[], &["secret".into()]).unwrap();
        let deletes = Vec::from(["visible", "walled"].map(|id| Operation::Delete(id.into())));
        client.apply_restricted_batch(deletes, None, &restriction).await.unwrap();

        let documents = [
            create_documents("plain edited", "all new"),
            create_documents("held", "all frozen"),
            create_documents("matched visible", "all"),
            create_documents("walled", "all secret"),
        ];
        import.finish(documents.concat()).await;
        assert_eq!(search_ids(&client, "all").await, ["edited", "held", "walled"]);
    }
}

/// Stores "a" with the `stored` keyword, deletes that version during an import of `lines`, and
/// returns the keywords that "a" has afterwards. Each element of `lines` is a batch or a chunk.
async fn import_repeated_id(is_bulk: bool, stored: &str, lines: &[&[&str]]) -> Vec<String> {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.import_chunk_bytes = 1;
    let client = Client::connect(config).await.unwrap();
    client.put_document(create_document("a", stored)).await.unwrap();
    let mut import = RunningImport::begin(&client, is_bulk).await;
    delete_stored_version(&client, "a").await;
    for keywords in lines {
        import
            .add_documents(keywords.iter().map(|next| create_document("a", next)).collect())
            .await;
    }
    import.finish(Vec::new()).await;
    let mut found = Vec::new();
    for keyword in ["draft", "final"] {
        found.extend(search_ids(&client, keyword).await.iter().map(|_| keyword.to_owned()));
    }
    found
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_is_compared_with_the_last_line_of_an_id() {
    for is_bulk in [true, false] {
        assert_eq!(import_repeated_id(is_bulk, "draft", &[&["draft", "final"]]).await, ["final"]);
        assert!(import_repeated_id(is_bulk, "final", &[&["draft", "final"]]).await.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn line_replaces_an_earlier_one_that_was_stored_after_the_delete() {
    for (is_bulk, stored) in [(true, "draft"), (true, "final"), (false, "draft"), (false, "final")]
    {
        assert_eq!(import_repeated_id(is_bulk, stored, &[&["draft"], &["final"]]).await, ["final"]);
    }
}

/// Deletes "a" in a batch whose operations are stored in an object.
async fn delete_in_large_batch(client: &Client) {
    let ids = (0..6000).map(|number| number.to_string()).chain(["a".to_owned()]);
    client.apply_batch(ids.map(Operation::Delete).collect(), None).await.unwrap();
    client.synchronize().await.unwrap();
    let has_object = |state: &sealdex_protocol::state::ClusterState| {
        state.tail.iter().any(|entry| !entry.records.objects.is_empty())
    };
    assert!(client.0.cluster.read_state(has_object));
}

#[tokio::test(flavor = "multi_thread")]
async fn import_reads_a_large_update_after_its_seal_and_during_a_compaction() {
    for is_compacted in [false, true] {
        let (servers, other) = start_cluster(1).await;
        let client = create_passive_client(&servers);
        client.synchronize().await.unwrap();
        let import = RunningImport::begin(&client, true).await;
        delete_in_large_batch(&other).await;
        other.seal().await.unwrap();
        let mut compaction = std::pin::pin!(async {
            if is_compacted {
                other.compact().await.unwrap();
            }
        });
        // A purge that does not wait for the import ends within this time.
        let has_ended = tokio::time::timeout(Duration::from_secs(2), &mut compaction).await.is_ok();
        import.finish(create_documents("a b", "new")).await;
        if !has_ended {
            compaction.await;
        }
        assert_eq!(search_ids(&other, "new").await, ["b"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_is_judged_by_the_holds_at_its_index() {
    for is_bulk in [true, false] {
        let (servers, other) = start_cluster(1).await;
        let hold = Hold { name: "hold".into(), query: "frozen".into(), ..Hold::default() };
        other.add_hold(hold, &other.begin_attempt(None, None)).await.unwrap();
        let client = create_passive_client(&servers);
        client.synchronize().await.unwrap();
        let import = RunningImport::begin(&client, is_bulk).await;
        other.delete_document("before").await.unwrap();
        other.remove_hold("hold", &other.begin_attempt(None, None)).await.unwrap();
        other.delete_document("after").await.unwrap();
        import.finish(create_documents("before after", "frozen")).await;
        assert_eq!(search_ids(&other, "frozen").await, ["before"]);
    }
}

/// What the requests of one import must do with the next line of a document.
#[derive(Default)]
struct DocumentModel {
    stored: Option<String>,
    has_delete: bool,
    has_put: bool,
    /// The versions on which a delete was conditional.
    deleted_versions: Vec<String>,
}

impl DocumentModel {
    fn list_outcomes(&self, line: &str) -> Vec<Option<String>> {
        let is_deleted = self.has_delete || self.deleted_versions.iter().any(|next| next == line);
        let (kept, replaced) = (self.stored.clone(), Some(line.to_owned()));
        match (&self.stored, self.has_put) {
            (None, _) if is_deleted => vec![None],
            (_, true) => vec![kept, replaced],
            (_, false) => vec![replaced],
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_of_one_import_revive_no_deleted_document_and_store_the_last_line() {
    use rand::prelude::*;

    let (_servers, client) = start_cluster(1).await;
    let seed = rand::random();
    let mut random = StdRng::seed_from_u64(seed);
    let versions = ["first", "second"];
    let mut models = BTreeMap::from_iter((0..48).map(|number| {
        let stored = Some(versions[number % 2].to_owned());
        (format!("d{number}"), DocumentModel { stored, ..Default::default() })
    }));
    let create_stored = |(id, model): (&String, &DocumentModel)| {
        create_document(id, model.stored.as_ref().unwrap())
    };
    import_documents(&client, models.iter().map(create_stored).collect()).await;

    for request_index in 0..6 {
        let attempt = client.begin_attempt(Some(&format!("request {request_index}")), None);
        let parent = client.join_import_parent(&attempt, "parent").await.unwrap().unwrap();
        let kind = JobKind::ImportPart { parent: parent.get_id() };
        let ids = Vec::from_iter(models.keys().filter(|_| random.random_bool(0.7))).into_iter();
        let lines =
            Vec::from_iter(ids.map(|id| (id.clone(), *versions.choose(&mut random).unwrap())));
        let documents = Vec::from_iter(lines.iter().map(|(id, line)| create_document(id, line)));
        if request_index % 3 == 0 {
            let importer = client.begin_importer(attempt, kind, std::env::temp_dir());
            finish_import(importer.await.unwrap(), documents).await;
        } else {
            let importer = client.begin_batch_importer(attempt, kind, Restriction::default());
            let mut importer = importer.await.unwrap();
            match request_index % 3 {
                1 => importer.finish(documents).await.unwrap(),
                _ => importer.finish_atomically(documents).await.unwrap(),
            };
        }
        drop(parent);
        for (id, line) in lines {
            let document = client.get_document(&id).await.unwrap();
            let stored = document.map(|document| document.keywords.concat());
            let model = models.get_mut(&id).unwrap();
            assert!(model.list_outcomes(line).contains(&stored), "seed {seed}: {id} is {stored:?}");
            model.stored = stored;
        }
        for (id, model) in &mut models {
            match (random.random_range(0..16), &model.stored) {
                (0, _) => {
                    client.delete_document(id).await.unwrap();
                    (model.stored, model.has_delete) = (None, true);
                }
                (1, _) => {
                    client.put_document(create_document(id, "put")).await.unwrap();
                    (model.stored, model.has_put) = (Some("put".into()), true);
                }
                (2..=6, Some(_)) => {
                    delete_stored_version(&client, id).await;
                    model.deleted_versions.extend(model.stored.take());
                }
                _ => {}
            }
        }
    }
    assert!(
        client.list_jobs(None).await.unwrap().iter().all(|job| job.kind != JobKind::ImportParent)
    );
}
