//! Keeps an import from publishing after a retry of it was acknowledged.
//!
//! A publication is a compare-and-swap on a catalog version that was read before the check here.
//! So an update that follows the retry is either in the tail, which overrides every run, or its
//! seal makes the publication repeat the check.
//!
//! An import that publishes a chunk before its input has ended cannot compare its whole input with
//! another's. So every import registers a summary of its input before it publishes, and a chunk of
//! one cannot follow a publication of a later import whose input may be equal.
//!
//! A user who interrupts an import may run it again with its input divided in another way. So an
//! import whose caller has disconnected publishes nothing after any later import, and one whose
//! process has stalled nothing after an import that began during the stall. An atomic import is an
//! undivided input, so a disconnect does not affect it.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Publication, Rejection, Task};
use sealdex_protocol::proposal::SettingVersion;
use sealdex_scheme::keys::DocumentHash;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::concurrent_deletes::ConcurrentDeletes;
use super::input_summary::{Fingerprint, InputHasher};
use super::label_keeper::LabelSource;
use super::progress::{ImportProgress, PartRecord, PendingLines, PendingPart};
use super::recent::{
    IMPORTS_SETTING, LaterImports, Phase, RecentImport, insert_import, list_recent_imports,
};
use crate::attempt::{Attempt, Guard, LoggedStep, RequestDigest, spawn_periodically};
use crate::cluster::{Cluster, POLL_INTERVAL, SessionGuard};
use crate::holds::HoldTable;
use crate::record::Record;
use crate::snapshot::CatalogView;
use crate::snapshot::HashedRecord;
use crate::update::hash_document;
use crate::{Client, ContentCheck, Document, Error, HoldExemption, Result};

pub(super) fn hash_input_document(document: &Document) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hash_document(&mut hasher, document);
    hasher.finalize().into()
}

/// What an import is about to do.
#[derive(Clone, Copy, PartialEq)]
enum NextStep {
    Change,
    Completion,
}

pub(in crate::indexer) struct ImportFence {
    pub(super) client: Client,
    cluster: Arc<Cluster>,
    attempt: Attempt,
    /// Lasts for the whole import. It also tells the indexers to postpone large merges.
    session: SessionGuard,
    /// If the request was delayed between its arrival and the start of `session`, those that
    /// started in between may be earlier ones or retries.
    later_imports: Arc<Mutex<LaterImports>>,
    /// Keeps `later_imports` complete while a slow import outlasts the entries of the setting.
    _reader: Arc<AbortOnDropHandle<()>>,
    deletes: Arc<ConcurrentDeletes>,
    _delete_reader: Arc<AbortOnDropHandle<()>>,
    pub(super) input: Arc<parking_lot::Mutex<InputHasher>>,
    /// Set once the input has ended.
    pub(super) fingerprint: OnceLock<Fingerprint>,
    /// Set if the request has other steps than the import.
    request_step: OnceLock<(RequestDigest, Attempt)>,
    /// Commits the publications or batches, unless `request_step` is set.
    part_step: Attempt,
    may_have_published: AtomicBool,
    /// Whether the whole input is one batch, which applies although its caller has disconnected.
    pub(super) is_atomic: AtomicBool,
    /// Whether another attempt applied a batch or a part before `session` started.
    pub(super) is_resumed: AtomicBool,
    /// Set if documents without content must not erase content.
    pub(super) content_check: OnceLock<Arc<ContentCheck>>,
    /// Set if documents keep some labels of the versions that they replace.
    pub(super) kept_labels: OnceLock<LabelSource>,
    /// Set if the documents may replace some held versions.
    pub(super) hold_exemptions: OnceLock<Vec<HoldExemption>>,
}

impl ImportFence {
    pub(super) async fn open(client: &Client, attempt: Attempt) -> Result<Self> {
        attempt.check_no_long_pause()?;
        let cluster = &client.0.cluster;
        let backlog = cluster.read_state(|state| cluster.log.update_feed.subscribe(state));
        let session = cluster.open_session(Task::Import).await?;
        let deletes =
            Arc::new(ConcurrentDeletes::new(client.0.snapshots.clone(), backlog, session.id.0));
        let polled_deletes = deletes.clone();
        let delete_reader = spawn_periodically(POLL_INTERVAL, move || {
            let deletes = polled_deletes.clone();
            async move { _ = deletes.read_backlog().await }
        });
        let min_index = attempt.get_index_before_delay().unwrap_or(session.id.0);
        let later_imports = Arc::new(Mutex::new(LaterImports::new(session.id.0, min_index)));
        let input = Arc::<parking_lot::Mutex<InputHasher>>::default();
        let reader_state = (attempt.clone(), later_imports.clone(), input.clone());
        let reader = spawn_periodically(POLL_INTERVAL, move || {
            let (attempt, imports, input) = reader_state.clone();
            async move {
                let first_document = input.lock().summary.get_first_document();
                _ = imports.lock().await.read_setting(&attempt, first_document).await;
            }
        });
        Ok(Self {
            client: client.clone(),
            cluster: cluster.clone(),
            part_step: attempt.begin_step(None),
            attempt,
            session,
            later_imports,
            _reader: reader,
            deletes,
            _delete_reader: delete_reader,
            input,
            fingerprint: OnceLock::new(),
            request_step: OnceLock::new(),
            may_have_published: AtomicBool::new(false),
            is_atomic: AtomicBool::new(false),
            is_resumed: AtomicBool::new(false),
            content_check: OnceLock::new(),
            kept_labels: OnceLock::new(),
            hold_exemptions: OnceLock::new(),
        })
    }

    /// Returns the holds in the replica.
    pub fn load_holds(&self) -> Result<Arc<HoldTable>> {
        self.client.0.holds.load_table(&self.cluster)
    }

    /// Returns the ascending hashes of those `records` that the import must omit, because they
    /// were deleted after it began. An atomic import omits none, like any other batch.
    async fn list_deleted<'a>(
        &self,
        records: impl Iterator<Item = (DocumentHash, &'a Record)>,
        holds: &HoldTable,
    ) -> Result<Vec<DocumentHash>> {
        match self.is_atomic.load(Relaxed) {
            true => Ok(Vec::new()),
            false => self.deletes.list_deleted(records, holds).await,
        }
    }

    /// Returns the ascending hashes of those `records` of `part` that were deleted after the import
    /// began, or that another attempt has stored meanwhile.
    pub async fn list_omitted<'a>(
        &self,
        part: &PendingPart,
        records: impl Iterator<Item = (DocumentHash, &'a Record)> + Clone,
        holds: &HoldTable,
    ) -> Result<Vec<DocumentHash>> {
        let hashes = records.clone().map(|(hash, _)| hash);
        let later_parts = self.list_later_parts(part).await?;
        let mut omitted = match part.list_published(later_parts, hashes) {
            // The caller will then commit nothing.
            Err(Error::Superseded) if self.is_superseded().await? => Vec::new(),
            result => result?,
        };
        omitted.extend(self.list_deleted(records, holds).await?);
        omitted.sort_unstable();
        omitted.dedup();
        Ok(omitted)
    }

    /// Returns what other attempts have stored. Call it before the input arrives, because the log may
    /// forget that meanwhile, and again after [`Self::begin_step`].
    pub(super) async fn load_progress(&self) -> Result<Box<ImportProgress>> {
        let (steps, index) = self.list_applied_parts(|_| true).await?;
        let is_resumed = steps.iter().any(|step| step.index < self.session.id.0);
        self.is_resumed.store(is_resumed, Relaxed);
        Ok(ImportProgress::new(&steps, index).into())
    }

    pub(super) fn set_content_check(&self, check: Arc<ContentCheck>, progress: &ImportProgress) {
        *check.stored_lines.lock() = progress.stored.clone();
        _ = self.content_check.set(check);
    }

    /// Fails for a line without content that another attempt may have skipped, unless this one skips
    /// it too. Storing it now could replace a later line of `id`, or a user's change.
    pub(super) async fn check_possibly_skipped_line(
        &self,
        id: &str,
        hash: DocumentHash,
    ) -> Result<()> {
        if self.content_check.get().is_some_and(|check| check.is_skipped(hash))
            || self.attempt.is_applied().await?
        {
            return Ok(());
        }
        let reason = format!(
            "belongs to an attempt that skipped a line which would erase content, perhaps that of \
             {id:?}; send the import again with a new key"
        );
        Err(Error::from_input("the idempotency key", reason))
    }

    /// Returns the part that stores those of `lines` that are in `buckets`.
    pub(super) fn create_part(
        &self,
        buckets: RangeInclusive<u8>,
        lines: PendingLines,
    ) -> PendingPart {
        let check = self.content_check.get();
        let is_complete = !check
            .is_some_and(|check| check.has_unstored_line(buckets.clone(), lines.input.line_count));
        PendingPart { record: PartRecord { buckets, input: lines.input, is_complete }, lines }
    }

    /// Returns what other attempts have stored of `part` or beyond it since its progress was read.
    async fn list_later_parts(&self, part: &PendingPart) -> Result<Vec<PartRecord>> {
        let (steps, _) = self.list_applied_parts(|step| part.is_overlapped_by(step)).await?;
        Ok(steps.into_iter().map(|step| step.record).collect())
    }

    /// Also returns the index up to which the list is complete.
    async fn list_applied_parts(
        &self,
        is_selected: impl Fn(&LoggedStep<PartRecord>) -> bool,
    ) -> Result<(Vec<LoggedStep<PartRecord>>, u64)> {
        let (steps, index) = self.get_part_step().list_other_steps(None).await?;
        let mut applied = Vec::new();
        for step in steps {
            if is_selected(&step) && !self.client.is_update_refused(step.index).await? {
                applied.push(step);
            }
        }
        Ok((applied, index))
    }

    fn get_part_step(&self) -> &Attempt {
        self.request_step.get().map_or(&self.part_step, |(_, step)| step)
    }

    /// Returns the step that stores `part`.
    pub(super) fn begin_part(&self, part: &PendingPart) -> Attempt {
        self.get_part_step().with_step_record(u128::from(&part.record))
    }

    /// Returns the held versions that a restore may replace.
    pub fn list_hold_exemptions(&self) -> &[HoldExemption] {
        self.hold_exemptions.get().map_or(&[], Vec::as_slice)
    }

    /// Whether another attempt has done this import's work. Call it after a barrier.
    pub(super) async fn is_superseded(&self) -> Result<bool> {
        self.is_superseded_before(NextStep::Change).await
    }

    /// Fails unless the import can show that `next_step` undoes nothing that followed its retry.
    async fn is_superseded_before(&self, next_step: NextStep) -> Result<bool> {
        if self.attempt.is_applied().await? {
            return Ok(true);
        }
        let input = self.input.lock().summary;
        let mut later = self.later_imports.lock().await;
        later.read_setting(&self.attempt, input.get_first_document()).await?;
        let retries = later.list_possible_retries(&self.cluster, &input);
        let mut retries = retries.iter();
        let finished = self.fingerprint.get().copied();
        let is_equal =
            |other: &RecentImport| finished.is_some() && other.phase.get_fingerprint() == finished;
        let is_chunked = |other: &RecentImport| other.phase == Phase::PublishingChunks;
        // The final command would make an attempt with the same key skip its remaining chunks.
        if next_step == NextStep::Completion
            && self.attempt.has_key()
            && retries.clone().any(is_chunked)
        {
            return Err(Error::Superseded);
        }
        // An equal import that began later has replaced every version that this one must replace.
        if retries.clone().any(|other| {
            Some(other.phase) == finished.map(Phase::Finished)
                && other.start_index > self.session.id.0
        }) {
            return Ok(true);
        }
        self.check_session()?;
        let may_be_abandoned = later.has_any_during_stall
            || (later.has_any && !self.is_atomic.load(Relaxed) && self.attempt.is_disconnected());
        if later.has_gap
            || (next_step == NextStep::Change && may_be_abandoned)
            || retries.any(|other| is_equal(other) || finished.is_none() || is_chunked(other))
        {
            return Err(Error::Superseded);
        }
        Ok(false)
    }

    /// Call this before the first publication.
    pub(super) async fn register_import(&self) -> Result<()> {
        let phase = match self.fingerprint.get() {
            Some(_) => Phase::PublishingWholeInput,
            None => Phase::PublishingChunks,
        };
        // Unlike a publication, a registration that applies late changes no document.
        self.record_phase(phase, NextStep::Change).await.map_err(|error| match error {
            Error::OutcomeUnknown { reason } => Error::Unavailable { reason },
            error => error,
        })
    }

    /// A superseded import replaces no version, so it records nothing that would supersede others.
    async fn record_phase(&self, phase: Phase, next_step: NextStep) -> Result<()> {
        let start_index = self.session.id.0;
        loop {
            let (version, mut imports) = list_recent_imports(&self.cluster)?;
            if self.is_superseded_before(next_step).await? {
                return Ok(());
            }
            let input = self.input.lock().summary;
            insert_import(&mut imports, RecentImport { start_index, input, phase });
            let step = self.attempt.begin_step(None);
            match step.put_setting(&[], IMPORTS_SETTING, version, &codec::encode(&imports)).await {
                Ok(true) => return Ok(()),
                Err(error) if !self.attempt.is_applied().await? => return Err(error),
                _ => {}
            }
        }
    }

    /// See [`Importer::begin_step`](super::Importer::begin_step).
    pub(super) fn begin_step(&self, request: &[u8]) -> Attempt {
        let digest = self.attempt.hash_request(request);
        self.request_step.get_or_init(|| (digest, self.attempt.begin_step(digest))).1.clone()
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
            && !self.is_superseded().await?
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

    /// Commits `publication`, unless another attempt has done this import's work.
    pub async fn commit_publication(
        &self,
        publication: Publication,
        part: &PendingPart,
        required_setting: Option<SettingVersion>,
    ) -> Result<Result<(), Rejection>> {
        if self.is_superseded().await? {
            return Ok(Ok(()));
        }
        self.may_have_published.store(true, Relaxed);
        let step = self.begin_part(part);
        let identity = (step.hash_request(&[]), Guard::Absent);
        match step.commit_command(Command::Publish(publication), identity, required_setting).await?
        {
            Err(Rejection::Superseded) if self.attempt.is_applied().await? => Ok(Ok(())),
            result => Ok(result.map(drop)),
        }
    }

    /// Fails if this client was paused or cut off for so long that the caller may have given up.
    pub(super) fn check_session(&self) -> Result<()> {
        if self.session.has_lapsed()
            || self.cluster.read_state(|state| state.is_session_closed(self.session.id))
        {
            return Err(Error::Unavailable {
                reason: "the import's session expired while the gateway was paused or cut off"
                    .into(),
            });
        }
        self.attempt.check_no_long_pause()
    }

    /// Records that the import is complete, which fences its other attempts.
    pub(super) async fn record_completion(&self, fingerprint: Fingerprint) -> Result<()> {
        let phase = match self.is_resumed.load(Relaxed) {
            true => Phase::Resumed(fingerprint),
            false => Phase::Finished(fingerprint),
        };
        self.record_phase(phase, NextStep::Completion).await?;
        let digest = match self.request_step.get() {
            Some((digest, _)) => *digest,
            None => self.attempt.hash_request(&fingerprint),
        };
        loop {
            // No other attempt may register between the check and the final command.
            let version =
                self.cluster.read_state(|state| state.get_setting_version(IMPORTS_SETTING));
            self.is_superseded_before(NextStep::Completion).await?;
            let required_setting = Some(SettingVersion { name: IMPORTS_SETTING.into(), version });
            let command = Command::CloseSession(self.session.id);
            let identity = (digest, Guard::Absent);
            match self.attempt.commit_command(command, identity, required_setting).await? {
                Err(Rejection::Conflict) => {}
                result => return Ok(result.map(drop)?),
            }
        }
    }

    /// Replaces an error that promises that nothing was applied, if something may have been.
    pub(super) fn qualify_error(&self, error: Error) -> Error {
        if self.may_have_published() { error.qualify_after_change() } else { error }
    }

    pub(super) fn may_have_published(&self) -> bool {
        self.may_have_published.load(Relaxed)
    }
}
