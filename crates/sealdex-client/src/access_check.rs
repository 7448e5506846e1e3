//! Tells whether a caller may still read some documents, cheaply enough for a page to poll it.

use rand::seq::SliceRandom;
use sealdex_transport::Lane;

use crate::memory::{MEMORY_PER_RECORD_BYTE, RecordCharge};
use crate::ownership::{TestedVersion, test_versions};
use crate::read::TailLookup;
use crate::record::relation::IS_DELETED;
use crate::{Client, Restriction, Result};

impl Client {
    /// Returns those of `ids` whose documents exist and `restriction` allows.
    ///
    /// Servers see a read only of a record about which the resident index cannot decide, and only
    /// once for each run and rule.
    pub async fn find_allowed_ids(
        &self,
        mut ids: Vec<String>,
        restriction: &Restriction,
    ) -> Result<Vec<String>> {
        let cluster = &self.0.cluster;
        let hash_id = |id: &String| cluster.keys.hash_document_id(id.as_bytes());
        let mut hashes = Vec::from_iter(ids.iter().map(hash_id));
        // The order of the reads would be that of the page.
        hashes.shuffle(&mut rand::rng());
        let find_allowed_hashes = || async {
            let TailLookup { catalog, records, sealed, .. } = self.search_tail(&hashes).await?;
            let mut allowed = Vec::new();
            for (hash, record) in records {
                allowed.extend(restriction.decide_access(&record)?.then_some(hash));
            }
            let live = catalog.find_live_documents(cluster, sealed).await?;
            let Some(test) = restriction.build_version_test(&cluster.keys) else {
                return Ok([allowed, live.into_keys().collect()].concat());
            };
            let versions = Vec::from_iter(hashes.iter().map(|hash| TestedVersion {
                location: live.get(hash).copied(),
                kept_labels: None,
            }));
            let runs = Vec::from_iter(&catalog.runs);
            let results = test_versions(&self.0.searcher, &test, runs, &versions).await;
            for (index, is_passed) in results.into_iter().enumerate() {
                let Some((run, ordinal)) = versions[index].location else { continue };
                let read_decision = async {
                    let record_bytes = run.estimate_record_bytes(cluster, ordinal).await?;
                    let _memory =
                        RecordCharge::reserve(MEMORY_PER_RECORD_BYTE * record_bytes).await?;
                    restriction.decide_access(&run.read_record(cluster, ordinal, Lane::Bulk).await?)
                };
                let is_allowed = is_passed
                    || restriction.load_decision((run.run.id, ordinal), read_decision).await?;
                allowed.extend(is_allowed.then_some(hashes[index]));
            }
            Ok(allowed)
        };
        let allowed = self.0.snapshots.retry_read(find_allowed_hashes).await?;
        let deleted = self.read_marked_records(&allowed, &[IS_DELETED]).await?;
        let deleted_ids = Vec::from_iter(deleted.iter().map(|record| record.get_id()));
        ids.retain(|id| allowed.contains(&hash_id(id)) && !deleted_ids.contains(id));
        Ok(ids)
    }
}
