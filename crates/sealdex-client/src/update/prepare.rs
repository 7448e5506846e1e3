//! Validates and encodes a batch, and derives its request ID.

use std::sync::Arc;

use sealdex_protocol::codec;
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use sealdex_scheme::keys::{Keys, Purpose};

use super::Uploaded;
use crate::cluster::{Cluster, run_blocking};
use crate::document::{Body, Operation, validate_id};
use crate::error::{Result, check_limit};
use crate::record::Record;
use crate::snapshot::LoggedOperation;

pub(super) struct PreparedBatch {
    pub operations: Vec<LoggedOperation>,
    /// The contents that were uploaded before the batch.
    pub streamed: Vec<Uploaded>,
    pub request_id: RequestId,
    pub fingerprint: u64,
}

impl PreparedBatch {
    pub async fn encode(
        cluster: &Arc<Cluster>,
        operations: Vec<Operation>,
        idempotency_key: Option<&str>,
    ) -> Result<Self> {
        check_limit("operations", operations.len(), MAX_BATCH_OPERATIONS)?;
        let (cluster, idempotency_key) = (cluster.clone(), idempotency_key.map(str::to_owned));
        run_blocking(operations.iter().map(estimate_work).sum(), move || {
            let (request_id, fingerprint) = match idempotency_key {
                Some(key) => identify_request(&cluster.keys, &key, &operations),
                None => (RequestId::generate(), rand::random()),
            };
            let mut batch =
                Self { operations: Vec::new(), streamed: Vec::new(), request_id, fingerprint };
            for operation in operations {
                validate_id(operation.get_id())?;
                let hash = cluster.keys.hash_document_id(operation.get_id().as_bytes());
                let mut record = None;
                if let Operation::Put(document) = operation {
                    record = Some(Record::encode(&document)?);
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
            Body::File { .. } => 1 << 20,
        }
}

/// Returns pseudorandom functions of `idempotency_key`, and of it together with `operations`.
fn identify_request(
    keys: &Keys,
    idempotency_key: &str,
    operations: &[Operation],
) -> (RequestId, u64) {
    let scope = idempotency_key.as_bytes();
    let request_id =
        *keys.derive_key(Purpose::RequestId, scope).as_bytes().first_chunk().expect("32 bytes");
    let mut hasher =
        blake3::Hasher::new_keyed(keys.derive_key(Purpose::RequestFingerprint, scope).as_bytes());
    for operation in operations {
        let put = match operation {
            Operation::Delete(_) => None,
            Operation::Put(document) => Some((&document.keywords, hash_body(&document.body))),
        };
        hasher.update(&codec::encode(&(operation.get_id(), put)));
    }
    let fingerprint = *hasher.finalize().as_bytes().first_chunk().expect("32 bytes");
    (RequestId(request_id), u64::from_le_bytes(fingerprint))
}

/// Returns the file name and the hash of the content.
fn hash_body(body: &Body) -> Option<(Option<&str>, [u8; 32])> {
    match body {
        Body::Empty => None,
        Body::Text(text) => Some((None, blake3::hash(text.as_bytes()).into())),
        Body::File { name, content, .. } => Some((Some(name), content.get_hash())),
    }
}
