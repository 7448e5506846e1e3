//! Encodes the documents of a backup. Its cluster has accepted them, so no limit of input applies.

use sealdex_text::ANALYZER_VERSION;

use crate::record::Record;
use crate::{Body, Client, Document, EncodedDocuments, Result};

impl Client {
    /// Whether nothing is stored in this client's replica, not even a deletion.
    pub fn is_cluster_empty(&self) -> bool {
        self.0.cluster.read_state(|state| state.catalog.runs.is_empty() && state.tail.is_empty())
    }

    /// `analyzer_version` has indexed each [`Body::Text`] in the backup's cluster. The backup's holds
    /// must be installed.
    pub fn encode_restored_documents(
        &self,
        documents: Vec<Document>,
        analyzer_version: u8,
    ) -> Result<EncodedDocuments> {
        let holds = self.0.holds.load_table(&self.0.cluster)?;
        let may_lose_holds = analyzer_version < ANALYZER_VERSION && !holds.kept.is_empty();
        let mut encoded = EncodedDocuments::default();
        encoded.is_restored = true;
        for document in documents {
            let mut record = Record::encode_restored(&document)?;
            if may_lose_holds && let Body::Text(text) = &document.body {
                let earlier = record.analyze_by_version(text, analyzer_version);
                record = holds.kept.keep_coverage(&earlier, record);
            }
            encoded.push_record(record, document);
        }
        Ok(encoded)
    }
}
