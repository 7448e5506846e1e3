//! What an import in bulk and one in batches share: their job, and which lines they must omit.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use parking_lot::Mutex;
use sealdex_protocol::command::{Command, Publication, Rejection};
use sealdex_protocol::job::JobId;
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use sealdex_protocol::pack::ContentUploads;
use sealdex_protocol::proposal::SettingVersion;
use sealdex_scheme::keys::DocumentHash;

use super::label_keeper::LabelSource;
use super::lines::{DoneLines, InputPosition, LineState, PendingPart};
use super::repeats::RepeatFence;
use crate::attempt::{Attempt, Guard};
use crate::containers::{CopyJob, ImportedContainers};
use crate::content_check::EarlierAttempts;
use crate::holds::HoldTable;
use crate::jobs::ConcurrentWrites;
use crate::read::TailLookup;
use crate::record::Record;
use crate::record::relation::IS_DELETED;
use crate::snapshot::{CatalogView, HashedRecord};
use crate::update::hash_document;
use crate::{Client, ContentCheck, Document, Error, HoldExemption, Job, JobKind, NextStep, Result};

/// The part of the job that has its [`DoneLines`].
const LINES_PART: u32 = 0;

pub(super) fn hash_input_document(document: &Document) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hash_document(&mut hasher, document);
    hasher.finalize().into()
}

/// How to store a part, as of one step of the job.
#[derive(Clone)]
pub(in crate::indexer) struct PartPlan {
    /// The ascending hashes of the documents that another attempt has stored, or that a write has
    /// replaced since the job began.
    pub omitted: Vec<DocumentHash>,
    pub step: NextStep,
}

pub(in crate::indexer) struct ImportJob {
    pub(in crate::indexer) client: Client,
    pub(super) job: Arc<Job>,
    pub(super) fence: RepeatFence,
    pub(super) position: Mutex<InputPosition>,
    may_have_published: AtomicBool,
    has_parent: bool,
    /// Set if documents without content must not erase content.
    pub(super) content_check: OnceLock<Arc<ContentCheck>>,
    /// Set if documents keep some labels of the versions that they replace.
    pub(super) kept_labels: OnceLock<LabelSource>,
    /// Set if the documents may replace some held versions.
    pub(super) hold_exemptions: OnceLock<Vec<HoldExemption>>,
    /// Owns the pending changes that this stores.
    pub(super) owner: CopyJob,
    /// Those in the input so far.
    pub(super) containers: Mutex<ImportedContainers>,
    /// About the lines that this attempt of a restore has omitted.
    pub(super) warnings: Mutex<BTreeSet<String>>,
}

impl ImportJob {
    pub(super) async fn begin(
        client: &Client,
        attempt: &Attempt,
        kind: JobKind,
    ) -> Result<Arc<Self>> {
        let job = Arc::new(client.begin_job(attempt, kind, attempt.hash_request(&[])).await?);
        let progress = job.load_progress(LINES_PART).await.map_err(Error::into_unapplied)?;
        let id = kind.get_parent().unwrap_or(JobId(job.get_id()));
        let containers = ImportedContainers {
            job_id: id.0,
            may_own_changes: job.is_resumed(),
            unexpanded_ids: Vec::new(),
        };
        Ok(Arc::new(Self {
            owner: CopyJob { id, is_restore: kind.is_restore() },
            containers: containers.into(),
            warnings: Mutex::default(),
            client: client.clone(),
            fence: RepeatFence::new(job.clone()),
            job,
            position: InputPosition::new(progress.value).into(),
            may_have_published: AtomicBool::new(false),
            has_parent: matches!(kind, JobKind::ImportPart { .. }),
            content_check: OnceLock::new(),
            kept_labels: OnceLock::new(),
            hold_exemptions: OnceLock::new(),
        }))
    }

    /// Returns the holds in the replica.
    pub fn load_holds(&self) -> Result<Arc<HoldTable>> {
        self.client.0.holds.load_table(&self.client.0.cluster)
    }

    /// Returns the held versions that a restore may replace.
    pub fn list_hold_exemptions(&self) -> &[HoldExemption] {
        self.hold_exemptions.get().map_or(&[], Vec::as_slice)
    }

    fn get_writes(&self) -> &ConcurrentWrites {
        self.job.writes.as_ref().expect("the job of an import tracks writes")
    }

    pub(super) fn set_content_check(&self, check: Arc<ContentCheck>) {
        _ = check.earlier_attempts.set(EarlierAttempts {
            attempt: self.job.get_attempt().clone(),
            lines: self.position.lock().get_earlier_lines().clone(),
        });
        _ = self.content_check.set(check);
    }

    /// Advances by the line of the document `id`, which has `input_hash`.
    pub(super) fn add_line(&self, input_hash: &[u8], id: &[u8]) -> Result<LineState> {
        let keys = &self.client.0.cluster.keys;
        self.position.lock().add_line(input_hash, || keys.hash_document_id(id))
    }

    /// Call this for each line that another attempt has done, with a function that encodes it.
    pub(super) async fn skip_done_line(
        &self,
        state: LineState,
        id: &str,
        encode_record: impl FnOnce() -> Result<Record>,
    ) -> Result<()> {
        // With a content check, the import fails later unless a line with content replaces this one.
        if state == LineState::Skipped
            && self.content_check.get().is_none()
            && !self.job.is_finished().await?
        {
            let reason = format!(
                "belongs to an attempt that skipped the line of {id:?}, which would erase content; \
                 send the import again with a new key"
            );
            return Err(Error::from_input("the idempotency key", reason));
        }
        // If the line was stored after such a write, the later lines of its ID follow that write too.
        let hash = self.client.0.cluster.keys.hash_document_id(id.as_bytes());
        if self.get_writes().has_earlier_conditional_write(hash) {
            let (record, holds) = (encode_record()?, self.load_holds()?);
            let records = [(hash, &record)].into_iter();
            self.get_writes().list_replaced(records, &Default::default(), &holds).await?;
        }
        Ok(())
    }

    /// Reads the job's progress and the updates in the replica, for the `records` of `part`.
    pub async fn plan_part<'a>(
        &self,
        part: &PendingPart,
        records: impl Iterator<Item = (DocumentHash, &'a Record)> + Clone,
        holds: &HoldTable,
    ) -> Result<PartPlan> {
        let progress = self.job.load_progress::<DoneLines>(LINES_PART).await?;
        let hashes = records.clone().map(|(hash, _)| hash);
        let published = self.position.lock().list_published(&progress.value, part, hashes);
        let mut omitted = match published {
            // The caller will then commit nothing.
            Err(Error::Superseded) if self.fence.is_superseded().await? => Vec::new(),
            result => result?,
        };
        let new_count = (records.clone().count() - omitted.len()) as u64;
        if !self.is_plain_batch() {
            self.forget_overwritten_writes(records.clone().map(|(hash, _)| hash)).await?;
            let replaced = self.get_writes().list_replaced(records, &part.line_versions, holds);
            omitted.extend(replaced.await?);
        }
        omitted.extend(&part.skipped);
        omitted.sort_unstable();
        omitted.dedup();
        let skips = self.content_check.get().map(|check| check.list_skips(part.buckets.clone()));
        let mut lines = progress.value.clone();
        lines.add_part(part, skips.unwrap_or_default())?;
        Ok(PartPlan {
            omitted,
            step: progress.advance(progress.document_count + new_count, &lines),
        })
    }

    /// Whether the whole import is one batch, which is ordered like any other update.
    pub(super) fn is_plain_batch(&self) -> bool {
        self.fence.is_atomic.load(Relaxed) && !self.has_parent
    }

    /// A bulk import passes no seal, so only the absence of a document shows that no earlier request has
    /// stored it since a write. If it exists, storing the next line revives nothing.
    async fn forget_overwritten_writes(
        &self,
        hashes: impl Iterator<Item = DocumentHash>,
    ) -> Result<()> {
        let writes = self.get_writes();
        let hashes = Vec::from_iter(hashes.filter(|&hash| writes.may_have_overwritten_write(hash)));
        for hashes in hashes.chunks(MAX_BATCH_OPERATIONS) {
            let list_stored = || async {
                let TailLookup { catalog, records, sealed, .. } =
                    self.client.search_cached_tail(hashes).await?;
                let live = catalog.find_live_documents(&self.client.0.cluster, sealed).await?;
                Ok(records.into_iter().map(|(hash, _)| hash).chain(live.into_keys()).collect())
            };
            let mut stored: HashSet<_> = self.client.0.snapshots.retry_read(list_stored).await?;
            // A deleted member keeps a record.
            for record in self.client.read_marked_records(hashes, &[IS_DELETED]).await? {
                stored.remove(&self.client.0.cluster.keys.hash_document_id(record.get_header().id));
            }
            writes.forget_overwritten_writes(stored).await;
        }
        Ok(())
    }

    /// Removes the bytes from the containers among `lines` of which a member has been deleted since the
    /// job began, which orders the import before that deletion. Returns whether there were any.
    pub(super) async fn remove_deleted_contents(
        &self,
        mut lines: Vec<(DocumentHash, &mut Record)>,
    ) -> Result<bool> {
        if self.is_plain_batch() {
            return Ok(false);
        }
        let (holds, records) =
            (self.load_holds()?, lines.iter().map(|(hash, line)| (*hash, &**line)));
        let hashes = self.get_writes().list_deleted_contents(records, &holds).await?;
        lines.retain(|(hash, line)| hashes.contains(hash) && line.has_split_content());
        lines.iter_mut().for_each(|(_, line)| **line = line.delete_container_content());
        Ok(!lines.is_empty())
    }

    /// Whether the job has had another step since `plan` was made.
    pub(super) fn is_outdated(&self, plan: &PartPlan) -> bool {
        self.job.get_step_index(LINES_PART) != plan.step.expected_index
    }

    /// Fails if `records` that are not among the ascending `omitted` would erase protected content.
    /// Call it after loading the catalog whose version the publication expects.
    pub async fn check_content(
        &self,
        records: &[HashedRecord],
        omitted: &[DocumentHash],
    ) -> Result<()> {
        let Some(check) = self.content_check.get() else { return Ok(()) };
        let empty = records
            .iter()
            .filter(|new| !new.record.has_content() && omitted.binary_search(&new.hash).is_err());
        let ids = Vec::from_iter(empty.map(|new| new.record.get_id()));
        if !ids.is_empty()
            && let Some(id) = check.find_ids_with_content(&ids).await?.into_iter().min()
            && !self.fence.is_superseded().await?
        {
            return Err(Error::from_erased_content(&id));
        }
        Ok(())
    }

    /// Shows servers the search of [`Self::check_content`], for `records` that replace nothing.
    pub async fn send_cover_search(&self, catalog: &Arc<CatalogView>, records: &[HashedRecord]) {
        if let Some(check) = self.content_check.get()
            && records.iter().any(|new| !new.record.has_content())
        {
            check.send_cover_search(catalog).await;
        }
    }

    /// Commits `publication` with `step`, unless another attempt has done this import's work.
    /// After a [`Rejection::Conflict`], the part needs a new plan.
    pub async fn commit_publication(
        &self,
        (publication, contents): (Publication, ContentUploads),
        step: NextStep,
        required_setting: Option<SettingVersion>,
    ) -> Result<Result<(), Rejection>> {
        if self.fence.is_superseded().await? {
            return Ok(Ok(()));
        }
        self.may_have_published.store(true, Relaxed);
        let attempt = self.fence.get_step().with_fixed_job_step(step);
        let (command, identity) = (
            (Command::Publish(publication), Some(contents.into())),
            (attempt.hash_request(&[]), Guard::Absent),
        );
        Ok(match attempt.commit_records(command, identity, required_setting).await? {
            Err(Rejection::JobChanged) => Err(Rejection::Conflict),
            result => result.map(drop),
        })
    }

    /// Replaces an error that promises that nothing was applied, if something may have been.
    pub(super) fn qualify_error(&self, error: Error) -> Error {
        if self.may_have_published() { error.qualify_after_change() } else { error }
    }

    pub(super) fn may_have_published(&self) -> bool {
        self.may_have_published.load(Relaxed)
    }
}
