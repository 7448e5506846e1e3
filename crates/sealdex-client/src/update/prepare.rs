//! Validates and encodes a batch, and computes its digest.

use std::sync::Arc;

use sealdex_protocol::codec;
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;

use super::Uploaded;
use crate::attempt::{Attempt, RequestDigest};
use crate::cluster::{Cluster, run_blocking};
use crate::document::{Body, Document, Operation, validate_id};
use crate::error::{Result, check_limit};
use crate::holds::HoldTable;
use crate::indexer::check_build_memory;
use crate::record::Record;
use crate::snapshot::LoggedOperation;

#[derive(Clone)]
pub(crate) struct PreparedBatch {
    pub operations: Vec<LoggedOperation>,
    /// The contents that were uploaded before the batch.
    pub streamed: Vec<Uploaded>,
    pub attempt: Attempt,
    pub digest: RequestDigest,
    /// In an import, the holds for [`HoldTable::merge_held_analysis`].
    pub import_holds: Option<Arc<HoldTable>>,
}

impl PreparedBatch {
    pub async fn encode(
        cluster: &Arc<Cluster>,
        operations: Vec<Operation>,
        attempt: &Attempt,
    ) -> Result<Self> {
        check_limit("operations", operations.len(), MAX_BATCH_OPERATIONS)?;
        if operations.iter().any(|operation| matches!(operation, Operation::Put(_))) {
            cluster.servers.require_free_space().await?;
        }
        let cluster = cluster.clone();
        let attempt = attempt.clone();
        run_blocking(operations.iter().map(estimate_work).sum(), move || {
            let digest = attempt.compute_digest(|hasher| {
                operations.iter().for_each(|operation| hash_operation(hasher, operation));
            });
            let mut batch = Self {
                operations: Vec::new(),
                streamed: Vec::new(),
                attempt,
                digest,
                import_holds: None,
            };
            for operation in operations {
                validate_id(operation.get_id())?;
                let hash = cluster.keys.hash_document_id(operation.get_id().as_bytes());
                let mut record = None;
                if let Operation::Put(document) = operation {
                    check_build_memory(record.insert(Record::encode(&document)?), &cluster.memory)?;
                    batch.streamed.extend(document.body.into_uploaded());
                }
                batch.operations.push(LoggedOperation::new(hash, record));
            }
            Ok(batch)
        })
        .await?
    }
}

/// Returns the number of copied bytes that would take as long as encoding `operation`.
fn estimate_work(operation: &Operation) -> usize {
    let Operation::Put(document) = operation else { return 256 };
    256 + document.keywords.len() * 64
        + match &document.body {
            Body::Empty => 0,
            Body::Text(text) => text.len() * 16,
            Body::File { .. } | Body::Analyzed { .. } => 1 << 20,
        }
}

fn hash_operation(hasher: &mut blake3::Hasher, operation: &Operation) {
    match operation {
        Operation::Delete(id) => _ = hasher.update(&codec::encode(&(id, None::<()>))),
        Operation::Put(document) => hash_document(hasher, document),
    }
}

/// Hashes every field of `document` that the request gave.
pub(crate) fn hash_document(hasher: &mut blake3::Hasher, document: &Document) {
    let Document { id, keywords, body } = document;
    hasher.update(&codec::encode(&(id, Some((keywords, hash_body(body))))));
    hasher.update(&body.encode_request_fields().unwrap_or_default());
}

/// Returns the file name and the hash of the content.
fn hash_body(body: &Body) -> Option<(Option<&str>, [u8; 32])> {
    match body {
        Body::Empty => None,
        Body::Text(text) => Some((None, blake3::hash(text.as_bytes()).into())),
        Body::File { name, content, .. } => Some((Some(name), content.get_hash())),
        Body::Analyzed { content, .. } => Some((None, content.get_hash())),
    }
}
