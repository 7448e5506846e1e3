//! Finds which of many documents have content, without reading the records of the others.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_text::query::Query;
use sealdex_text::term::{HAS_TEXT, IS_OUTDATED};
use sealdex_transport::Lane;
use tokio::sync::Mutex;

use crate::cluster::run_concurrently;
use crate::read::TailLookup;
use crate::search::SearchContext;
use crate::snapshot::{CatalogView, OrdinalSet, RunView};
use crate::{BodyKind, Client, Restriction, Result};

const MAX_CONCURRENT_READS: usize = 64;

/// The checks of one import.
pub struct ContentCheck {
    client: Client,
    restriction: Restriction,
    /// A superset of the ordinals with content, for each run that was searched.
    candidates: Mutex<HashMap<RunId, OrdinalSet>>,
}

impl ContentCheck {
    /// Creates a check that ignores the documents outside `restriction`.
    pub fn new(client: Client, restriction: Restriction) -> Self {
        Self { client, restriction, candidates: Mutex::default() }
    }

    /// Returns one of `ids` whose current version has text or a file, if there is one.
    pub async fn find_id_with_content(&self, ids: &[String]) -> Result<Option<String>> {
        let cluster = &self.client.0.cluster;
        let hashes =
            Vec::from_iter(ids.iter().map(|id| cluster.keys.hash_document_id(id.as_bytes())));
        let find_id = || async {
            let TailLookup { catalog, records, sealed, .. } =
                self.client.search_tail(&hashes).await?;
            let mut live =
                Vec::from_iter(catalog.find_live_documents(cluster, sealed).await?.into_values());
            self.retain_candidates(&catalog, &mut live).await;
            let mut records = Vec::from_iter(records.into_iter().map(|(_, record)| record));
            let mut chunks = live.chunks(MAX_CONCURRENT_READS);
            loop {
                let found = records.iter().find(|record| {
                    record.get_kind() != BodyKind::Empty && self.restriction.allows_record(record)
                });
                let (None, Some(chunk)) = (found, chunks.next()) else {
                    return Ok(found.map(|record| record.get_id()));
                };
                let reads = chunk
                    .iter()
                    .map(|(run, ordinal)| run.read_record(cluster, *ordinal, Lane::Bulk));
                records = run_concurrently(MAX_CONCURRENT_READS, reads.collect()).await?;
            }
        };
        self.client.0.snapshots.retry_read(find_id).await
    }

    /// Searches all new runs, whichever have `versions`. If that fails, their versions all stay,
    /// because an import must not need the segments.
    async fn retain_candidates(
        &self,
        catalog: &Arc<CatalogView>,
        versions: &mut Vec<(&RunView, u32)>,
    ) {
        if versions.is_empty() {
            return;
        }
        let mut candidates = self.candidates.lock().await;
        let runs = catalog.runs.iter().map(|run| run.run.id).enumerate();
        let (run_indexes, run_ids): (Vec<_>, Vec<_>) =
            runs.filter(|(_, id)| !candidates.contains_key(id)).unzip();
        if !run_indexes.is_empty() {
            let query = Query::any([HAS_TEXT, IS_OUTDATED].map(Query::from_term));
            let context = Arc::new(SearchContext::new(self.client.0.snapshots.clone()));
            let sets = context.find_candidates(query, catalog.clone(), run_indexes).await;
            candidates.extend(run_ids.into_iter().zip(sets.unwrap_or_default()));
        }
        versions.retain(|(run, ordinal)| {
            candidates.get(&run.run.id).is_none_or(|ordinals| ordinals.contains(*ordinal))
        });
    }
}
