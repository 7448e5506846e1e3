//! Divides members into batches, by the size of the records that a batch reads and writes.

use std::mem::take;
use std::time::Duration;

use sealdex_protocol::limits::{MAX_MATCH_BATCH_BYTES, MAX_MATCH_BATCH_DOCUMENTS};
use sealdex_scheme::keys::DocumentHash;

use crate::{Client, MemoryReservation, Result};

/// The old and the new records, and the encoded and the encrypted update.
const MEMORY_PER_RECORD_BYTE: usize = 4;
/// No user has this name. A batch that waited in its caller's account could wait for that caller.
const BATCH_ACCOUNT: &str = "\0containers";
const MEMORY_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct MemberBatch<'a> {
    pub ids: &'a [String],
    pub hashes: Vec<DocumentHash>,
    /// An upper bound of the size of its new records.
    record_bytes: usize,
}

impl Client {
    pub(super) fn get_max_batch_members(&self) -> usize {
        self.0.indexer.config.max_batch_members.map_or(MAX_MATCH_BATCH_DOCUMENTS, usize::from)
    }

    /// Divides the documents `ids`, each of which grows by up to `added_bytes`.
    pub(super) async fn plan_member_batches<'a>(
        &self,
        ids: &'a [String],
        added_bytes: usize,
    ) -> Result<Vec<MemberBatch<'a>>> {
        let mut batches = Vec::new();
        for ids in ids.chunks(self.get_max_batch_members()) {
            let sizes = self.measure_records(ids).await?;
            let (mut hashes, mut record_bytes) = (Vec::new(), 0);
            for (end, id) in (1..).zip(ids) {
                let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
                hashes.push(hash);
                record_bytes += sizes.get(&hash).map_or(0, |bytes| bytes + added_bytes);
                if record_bytes >= MAX_MATCH_BATCH_BYTES || end == ids.len() {
                    let ids = &ids[end - hashes.len()..end];
                    batches.push(MemberBatch {
                        ids,
                        hashes: take(&mut hashes),
                        record_bytes: take(&mut record_bytes),
                    });
                }
            }
        }
        Ok(batches)
    }

    /// Any request may finish another's change, so all batches share one account.
    pub(super) async fn reserve_batch_memory(
        &self,
        batch: &MemberBatch<'_>,
    ) -> Result<MemoryReservation> {
        let account = self.0.cluster.memory.get_account(BATCH_ACCOUNT);
        let bytes = (MEMORY_PER_RECORD_BYTE * batch.record_bytes).min(account.get_max_bytes() / 4);
        account.reserve_with_timeout(bytes, MEMORY_TIMEOUT).await
    }
}
