//! The documents that updates wrote while a job was open. Seals record them for its retries.

use std::collections::BTreeMap;

use sealdex_protocol::job::{JobCommand, JobId, SealedWrites};
use sealdex_protocol::{SessionId, codec};
use sealdex_scheme::envelope::pad_length;
use sealdex_scheme::keys::{DocumentHash, Purpose};
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};

use crate::attempt::proposal::Maintenance;
use crate::cluster::{Cluster, ObjectWriter, Payload, run_blocking, run_concurrently};
use crate::record::VersionId;
use crate::snapshot::LoggedUpdate;
use crate::{Error, Result};

const MAX_INLINE_BYTES: usize = 512;
const MAX_CONCURRENT_READS: usize = 16;

/// The writes of one seal to one document. Its encoding has a fixed size.
#[derive(Clone, Default, Serialize, Deserialize)]
struct DocumentWrites {
    hash: [u8; 16],
    /// The index of the last write that did not depend on the stored version, or 0.
    unconditional_index: [u8; 8],
    /// The index of the first write that did, or 0, and the version that it found.
    conditional_index: [u8; 8],
    replaced_version: VersionId,
}

/// Stores what the `updates` of the seal with `session` wrote, if an open job tracks that. A seal
/// calls this before it publishes, with its refused updates cleared.
pub(crate) async fn record_sealed_writes(
    cluster: &std::sync::Arc<Cluster>,
    session: SessionId,
    updates: &[(u64, LoggedUpdate)],
) -> Result<()> {
    let Some(job) = cluster.read_state(|state| state.added.jobs.find_first_tracking_job()) else {
        return Ok(());
    };
    let mut documents = BTreeMap::<_, DocumentWrites>::new();
    for (index, update) in updates.iter().filter(|(index, _)| *index > job.0) {
        for operation in update.operations.iter().filter(|operation| !operation.is_imported) {
            let hash = operation.get_hash().0.to_be_bytes();
            let writes =
                documents.entry(hash).or_insert(DocumentWrites { hash, ..Default::default() });
            match operation.replaced_version {
                None => writes.unconditional_index = index.to_le_bytes(),
                Some(version) if writes.conditional_index == [0; 8] => {
                    (writes.conditional_index, writes.replaced_version) =
                        (index.to_le_bytes(), version)
                }
                Some(_) => {}
            }
        }
    }
    if documents.is_empty() {
        return Ok(());
    }
    let mut documents = Vec::from_iter(documents.into_values());
    let entry_bytes = size_of::<DocumentWrites>();
    documents.resize(pad_length(documents.len() * entry_bytes) / entry_bytes, Default::default());
    let bytes = codec::encode(&documents);
    let mut writer = ObjectWriter::new(cluster, session);
    let payload = match bytes.len() {
        ..=MAX_INLINE_BYTES => Payload::Inline(bytes.into()),
        _ => Payload::Stored(writer.append_bytes(&bytes).await?),
    };
    let uploads = writer.finish_uploads().await?;
    let objects = uploads.iter().map(|upload| upload.object);
    let writes = cluster.encrypt_envelope(Purpose::Job, &[], &payload, objects);
    let writes = SealedWrites { seal: session, document_count: documents.len() as u64, writes };
    let command = Maintenance::Job(JobCommand::RecordWrites { writes, uploads });
    Ok(cluster.propose_command(command).await?.map(drop)?)
}

/// The sealed writes since a job began: the hash of each document, and the version that the write
/// depended on, if any. They are in ascending order.
pub(super) struct EarlierWrites(Vec<([u8; 16], Option<VersionId>)>);

impl EarlierWrites {
    /// Fails with [`Error::JobEnded`] if a limit has dropped some of them.
    pub(super) async fn load(cluster: &Cluster, job: JobId) -> Result<Self> {
        let seals = cluster.read_state(|state| state.added.jobs.list_sealed_writes(job));
        let seals = seals.ok_or(Error::JobEnded { id: job.0, is_canceled: false })?;
        let mut writes = Vec::new();
        for seals in seals.chunks(MAX_CONCURRENT_READS) {
            let loads = seals.iter().map(|sealed| {
                cluster.load_payload::<Vec<DocumentWrites>>(
                    Purpose::Job,
                    &[],
                    &sealed.writes,
                    Lane::Bulk,
                )
            });
            let loaded = run_concurrently(MAX_CONCURRENT_READS, loads.collect()).await?;
            for document in loaded.into_iter().flatten() {
                if u64::from_le_bytes(document.unconditional_index) > job.0 {
                    writes.push((document.hash, None));
                } else if u64::from_le_bytes(document.conditional_index) > job.0 {
                    writes.push((document.hash, Some(document.replaced_version)));
                }
            }
        }
        run_blocking(64 * writes.len(), move || {
            writes.sort_unstable();
            writes.dedup();
            Self(writes)
        })
        .await
    }

    /// Iterates over the versions that the writes of the document with `hash` depended on.
    pub fn iter_replaced_versions(
        &self,
        hash: DocumentHash,
    ) -> impl Iterator<Item = Option<VersionId>> {
        let hash = hash.0.to_be_bytes();
        let later = &self.0[self.0.partition_point(|(other, _)| *other < hash)..];
        later.iter().take_while(move |(other, _)| *other == hash).map(|(_, version)| *version)
    }

    /// Whether a put or a delete of the document with `hash` did not depend on its stored version.
    pub fn has_unconditional_write(&self, hash: DocumentHash) -> bool {
        self.iter_replaced_versions(hash).any(|version| version.is_none())
    }
}
