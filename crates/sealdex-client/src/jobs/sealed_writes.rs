//! The documents that updates wrote while a job was open. Seals record them for its retries.

use std::collections::BTreeMap;
use std::iter::repeat;

use foldhash::HashSet;
use sealdex_protocol::job::{JobCommand, JobId, SealedWrites};
use sealdex_protocol::{SessionId, codec};
use sealdex_replica::Maintenance;
use sealdex_scheme::envelope::pad_length;
use sealdex_scheme::keys::{DocumentHash, Purpose};
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, ObjectWriter, Payload, run_blocking, run_concurrently};
use crate::record::deserialize_later_field;
use crate::restriction::{LabelTest, WallDigest};
use crate::snapshot::{LoggedOperation, LoggedUpdate, Precondition};
use crate::{Error, Result};

const MAX_INLINE_BYTES: usize = 512;
const MAX_CONCURRENT_READS: usize = 16;

/// What a write has left at the ID of its document.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum WriteKind {
    /// A document without members. The previous release records no kind, and takes each write for this.
    #[default]
    Put,
    /// A container with its members.
    ContainerPut,
    /// No document, or one that takes the place of a container whose members are deleted or moved.
    Deletion,
    /// A container that has lost its bytes with a member.
    ContentDeletion,
}

impl WriteKind {
    fn from_operation(operation: &LoggedOperation) -> Self {
        let Some(record) = &operation.record else { return Self::Deletion };
        // The steps of a pending change rewrite the container, and depend on its version.
        let (role, is_request) = (record.get_role(), operation.precondition == Precondition::None);
        if role.is_deleted() || is_request && record.removes_all_members() {
            Self::Deletion
        } else if is_request && role.get_deleted_content_hash().is_some() {
            Self::ContentDeletion
        } else if role.keeps_members() {
            Self::ContainerPut
        } else {
            Self::Put
        }
    }

    pub fn is_deletion(self) -> bool {
        matches!(self, Self::Deletion | Self::ContentDeletion)
    }

    pub fn removes_members(self) -> bool {
        matches!(self, Self::Put | Self::Deletion)
    }
}

/// Returns the writes of `update` that can override a job's line. A batch that puts a document after
/// its delete has only replaced it.
pub(super) fn list_last_writes(update: &LoggedUpdate) -> Vec<(&LoggedOperation, WriteKind)> {
    let mut hashes = HashSet::default();
    let operations = update.operations.iter().rev();
    let operations = operations
        .filter(|last| last.row.is_none() && hashes.insert(last.get_hash()) && !last.is_imported);
    operations.map(|last| (last, WriteKind::from_operation(last))).collect()
}

/// The payload of one seal.
#[derive(Serialize, Deserialize)]
struct SealPayload {
    writes: Vec<SealedWrite>,
    /// One for each of `writes`. The previous release neither writes nor reads them.
    #[serde(deserialize_with = "deserialize_later_field")]
    kinds: Vec<WriteKind>,
}

/// The last write of one seal to a document with one dependency and one kind. Its encoding has a fixed size.
#[derive(Clone, Default, Serialize, Deserialize)]
struct SealedWrite {
    hash: [u8; 16],
    /// 0 for padding.
    index: [u8; 8],
    /// The variant of its [`Precondition`], and that variant's value.
    precondition: (u8, [u8; 16]),
}

fn encode_precondition(precondition: Precondition) -> (u8, [u8; 16]) {
    match precondition {
        Precondition::None => (0, [0; 16]),
        Precondition::Version(version) => (1, version),
        Precondition::Walls(WallDigest(bytes)) => (2, bytes),
        Precondition::Labels(test) => (3, test.to_bytes()),
    }
}

fn decode_precondition(encoded: (u8, [u8; 16])) -> Precondition {
    match encoded {
        (0, _) => Precondition::None,
        (1, version) => Precondition::Version(version),
        (2, bytes) => Precondition::Walls(WallDigest(bytes)),
        (_, bytes) => Precondition::Labels(LabelTest::from_bytes(bytes)),
    }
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
    let (mut last_indexes, mut write_count) = (BTreeMap::new(), 0);
    for (index, update) in updates.iter().filter(|(index, _)| *index > job.0) {
        write_count += update.operations.iter().filter(|operation| !operation.is_imported).count();
        for (operation, kind) in list_last_writes(update) {
            let hash = operation.get_hash().0.to_be_bytes();
            last_indexes.insert((hash, operation.precondition, kind), *index);
        }
    }
    if write_count == 0 {
        return Ok(());
    }
    let mut documents =
        Vec::from_iter(last_indexes.into_iter().map(|((hash, precondition, kind), index)| {
            let precondition = encode_precondition(precondition);
            (SealedWrite { hash, index: index.to_le_bytes(), precondition }, kind)
        }));
    let entry_bytes = size_of::<SealedWrite>();
    // The number of distinct documents would show the servers that some were written twice.
    documents.resize(pad_length(write_count * entry_bytes) / entry_bytes, Default::default());
    let (writes, kinds) = documents.iter().cloned().unzip();
    let bytes = codec::encode(&SealPayload { writes, kinds });
    let mut writer = ObjectWriter::new(&cluster.servers, session);
    let payload = match bytes.len() {
        ..=MAX_INLINE_BYTES => Payload::Inline(bytes.into()),
        _ => Payload::Stored(writer.append_bytes(&bytes).await?),
    };
    let uploads = writer.finish_uploads().await?;
    let objects = uploads.iter().map(|upload| upload.object);
    let writes = cluster.servers.encrypt_envelope(Purpose::Job, &[], &payload, objects);
    let writes = SealedWrites { seal: session, document_count: documents.len() as u64, writes };
    let command = Maintenance::Job(JobCommand::RecordWrites { writes, uploads });
    Ok(cluster.propose_command(command).await?.map(drop)?)
}

/// The sealed writes since a job began: the hash of each document, and the write. They are in
/// ascending order.
pub(super) struct EarlierWrites(Vec<([u8; 16], EarlierWrite)>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EarlierWrite {
    pub precondition: Precondition,
    pub kind: WriteKind,
    /// Whether it has a precondition, and an earlier request of the same import may have followed it.
    pub may_be_overwritten: bool,
}

impl EarlierWrites {
    /// Fails with [`Error::JobEnded`] if a limit has dropped some of them. The earlier requests of
    /// the same import precede `request_index`.
    pub(super) async fn load(cluster: &Cluster, job: JobId, request_index: u64) -> Result<Self> {
        let seals = cluster.read_state(|state| state.added.jobs.list_sealed_writes(job));
        let seals = seals.ok_or(Error::JobEnded { id: job.0, is_canceled: false })?;
        let mut writes = Vec::new();
        for seals in seals.chunks(MAX_CONCURRENT_READS) {
            let loads = seals.iter().map(|sealed| async {
                Ok(cluster
                    .servers
                    .load_payload::<SealPayload>(Purpose::Job, &[], &sealed.writes, Lane::Bulk)
                    .await?)
            });
            let loaded = run_concurrently(MAX_CONCURRENT_READS, loads.collect()).await?;
            let later = loaded
                .into_iter()
                .flat_map(|SealPayload { writes, kinds }| {
                    writes.into_iter().zip(kinds.into_iter().chain(repeat(WriteKind::Put)))
                })
                .filter(|(write, _)| u64::from_le_bytes(write.index) > job.0);
            writes.extend(later.map(|(write, kind)| {
                let precondition = decode_precondition(write.precondition);
                let may_be_overwritten = precondition != Precondition::None
                    && u64::from_le_bytes(write.index) < request_index;
                (write.hash, EarlierWrite { precondition, kind, may_be_overwritten })
            }));
        }
        run_blocking(64 * writes.len(), move || {
            writes.sort_unstable();
            writes.dedup();
            Self(writes)
        })
        .await
    }

    /// Iterates over the writes of the document with `hash`.
    pub fn iter_writes(&self, hash: DocumentHash) -> impl Iterator<Item = EarlierWrite> {
        let hash = hash.0.to_be_bytes();
        let later = &self.0[self.0.partition_point(|(other, _)| *other < hash)..];
        later.iter().take_while(move |(other, _)| *other == hash).map(|(_, write)| *write)
    }

    /// Whether a put or a delete of the document with `hash` did not depend on its stored version.
    pub fn has_unconditional_write(&self, hash: DocumentHash) -> bool {
        self.iter_writes(hash).any(|write| !write.precondition.is_version())
    }
}
