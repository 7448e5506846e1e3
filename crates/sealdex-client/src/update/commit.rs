//! Stores an update's large parts, and appends it to the log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use sealdex_protocol::command::{Command, Rejection, Update};
use sealdex_protocol::limits::MAX_BATCH_RECORD_BYTES;
use sealdex_protocol::pack::{Address, ContentUploads};
use sealdex_scheme::envelope::pad_length;
use sealdex_scheme::keys::{DocumentHash, Purpose};

use super::uploader::{NewUpdate, StoredUpdate};
use crate::attempt::{Guard, RequestDigest};
use crate::cluster::{retry_operation, run_blocking};
use crate::holds::HoldTable;
use crate::packs::{InlineContents, Uploaded, check_addresses, select_uploads};
use crate::record::Record;
use crate::snapshot::{LoggedOperation, LoggedRule, LoggedUpdate, Resolution};
use crate::{Attempt, Client, Result};

/// A client with a small memory budget takes the tail for full earlier than the log does.
pub(crate) const BUDGET_BYTES_PER_TAIL_BYTE: usize = 8;
/// Compressing a byte takes as long as copying this many.
const COMPRESSION_COST: usize = 8;
/// After this long the writer leaves the lookup of earlier versions to the readers.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

/// What a conditional update has read.
pub(super) struct ReadVersions {
    pub index: u64,
    pub resolution: Resolution,
    /// The first address of each content.
    pub addresses: HashSet<Address>,
}

pub(super) struct Commit<'a> {
    pub operations: Vec<LoggedOperation>,
    /// The contents that were uploaded for the operations.
    pub streamed: &'a [Uploaded],
    pub attempt: &'a Attempt,
    pub digest: RequestDigest,
    /// The holds that allow the operations, unless no hold could forbid them.
    pub holds: Option<&'a HoldTable>,
    /// Present for a conditional update.
    pub read: Option<ReadVersions>,
    /// Whether the limit of a batch applies. An import can store a record above it, which
    /// reindexing and label changes must replace.
    pub is_input: bool,
}

impl Client {
    /// Logs the final command of a request that has nothing left to change, so that its other
    /// attempts cannot apply later. Servers see an ordinary delete.
    pub(crate) async fn record_completion(
        &self,
        attempt: &Attempt,
        digest: RequestDigest,
    ) -> Result<()> {
        if attempt.is_step() || !attempt.may_be_retried() {
            return Ok(());
        }
        // The log refuses an envelope that precedes a key rotation.
        let commit = retry_operation(|| async {
            let operations = vec![LoggedOperation::new(DocumentHash(rand::random()), None)];
            let commit = self.commit_update(Commit {
                operations,
                streamed: &[],
                attempt,
                digest,
                holds: None,
                read: None,
                is_input: true,
            });
            Ok(commit.await??)
        });
        commit.await.map(drop)
    }

    /// Returns the index of the update, or of an earlier attempt's.
    pub(super) async fn commit_update(&self, commit: Commit<'_>) -> Result<Result<u64, Rejection>> {
        let Commit { mut operations, streamed, attempt, digest, holds, read, is_input } = commit;
        let cluster = &self.0.cluster;
        cluster.check_record_versions(operations.iter().flat_map(|operation| &operation.record))?;
        let hashes: Vec<_> = operations.iter().map(LoggedOperation::get_hash).collect();
        let read_index = read.as_ref().map(|read| read.index);
        let (known_resolution, read_addresses) =
            read.map(|read| (Some(read.resolution), read.addresses)).unwrap_or_default();
        let max_inline_bytes = self.0.uploader.get_max_inline_bytes();
        let resolve_documents = async {
            match known_resolution {
                Some(resolution) => resolution,
                None => self.resolve_documents(hashes).await,
            }
        };
        let (contents, resolution) =
            tokio::join!(encode_contents(&operations, max_inline_bytes), resolve_documents);
        for operation in &mut operations {
            if let Some(&(run, ordinal)) = resolution.ordinals.get(&operation.get_hash()) {
                operation.set_superseded(run, ordinal);
            }
        }

        let guard = read_index.map(|index| (index, LoggedRule::default()));
        let new_update = NewUpdate {
            update: LoggedUpdate { operations, resolved_version: resolution.version, guard },
            contents: contents?,
            max_inline_bytes,
            max_bytes: if is_input { MAX_BATCH_RECORD_BYTES } else { usize::MAX },
        };
        let StoredUpdate { update: logged_update, payload, byte_count, uploads, uploaded } =
            self.0.uploader.store_update(new_update).await?;

        let records = logged_update.operations.iter().flat_map(|operation| &operation.record);
        let packs = streamed.iter().chain(&uploaded).flat_map(|uploaded| &uploaded.packs);
        let contents =
            ContentUploads { packs: select_uploads(records.clone(), packs), sessions: Vec::new() };
        check_addresses(records.clone(), &contents, &read_addresses)?;
        let contents = (!contents.packs.is_empty()).then(|| Arc::new(contents));
        // A relabeled record keeps a released content where it is.
        let extents = records.flat_map(|record| record.get_content_extents().0);
        let mut objects = BTreeSet::from_iter(extents.map(|extent| extent.object));
        objects.extend(uploads.iter().map(|upload| upload.object));
        let records = cluster.servers.encrypt_envelope(Purpose::Update, &[], &payload, objects);
        drop(logged_update);
        // For an inline payload, a second rounding of its length would reveal more than the first.
        let record_bytes = pad_length(byte_count).max(records.ciphertext.len()) as u64;
        let update = Update { records, record_bytes, uploads, read_index };
        let setting = holds.map(HoldTable::get_required_setting);
        let guard = if read_index.is_some() { Guard::Present } else { Guard::Absent };
        let commit_command = |command| {
            attempt.commit_records((command, contents.clone()), (digest, guard), setting.clone())
        };
        let max_tail_bytes = (cluster.memory.get_total_bytes() / BUDGET_BYTES_PER_TAIL_BYTE) as u64;
        let mut result = match cluster.read_state(|state| state.tail_bytes < max_tail_bytes) {
            true => commit_command(Command::Update(update.clone())).await?,
            false => Err(Rejection::TailFull),
        };
        let (reserve, user) = (&self.0.tail_reserve, attempt.get_user());
        if result == Err(Rejection::TailFull)
            && cluster.read_state(|state| reserve.try_charge(state, user, record_bytes))
        {
            result = commit_command(Command::ReserveUpdate(update)).await?;
        }
        Ok(result)
    }

    /// Looks up `hashes` in the runs. After a failure, version 0 leaves that to the readers.
    async fn resolve_documents(&self, hashes: Vec<DocumentHash>) -> Resolution {
        let catalog = self.0.snapshots.get_cached_catalog();
        let lookup = catalog.find_live_documents(&self.0.cluster, hashes);
        match tokio::time::timeout(LOOKUP_TIMEOUT, lookup).await {
            Ok(Ok(live)) => Resolution::new(&catalog, &live),
            _ => Resolution::default(),
        }
    }
}

/// Compresses and encrypts the contents for a pack, unless the whole update fits in the log.
async fn encode_contents(
    operations: &[LoggedOperation],
    max_inline_bytes: usize,
) -> Result<Option<InlineContents>> {
    let records = operations.iter().flat_map(|operation| &operation.record);
    if records.clone().map(|record| record.0.len()).sum::<usize>() <= max_inline_bytes {
        return Ok(None);
    }
    let byte_count: usize = records.clone().map(Record::count_oversized_bytes).sum();
    if byte_count == 0 {
        return Ok(None);
    }
    let copies = Vec::from_iter(records.cloned());
    run_blocking(COMPRESSION_COST * byte_count, move || Some(InlineContents::encode(&copies))).await
}
