//! Deletes that are acknowledged while an import of the same documents is running.

use super::*;

/// A bulk import, or one in batches.
enum RunningImport {
    Bulk(Importer),
    Batches(BatchImporter),
}

impl RunningImport {
    async fn begin(client: &Client, is_bulk: bool) -> Self {
        if is_bulk {
            return Self::Bulk(client.begin_import().await.unwrap());
        }
        let attempt = client.begin_attempt(Some("import"), None);
        Self::Batches(client.begin_batch_import(attempt, Restriction::default()).await.unwrap())
    }

    async fn finish(self, documents: Vec<Document>) {
        match self {
            Self::Bulk(importer) => finish_import(importer, documents).await,
            Self::Batches(mut importer) => _ = importer.finish(documents).await.unwrap(),
        }
    }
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
            let condition = Condition { if_match: Some(VersionSet::Any), if_none_match: None };
            let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
            let delete = Operation::Delete(id.into());
            client.apply_conditionally(delete, condition, &attempt, &restriction).await.unwrap();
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
