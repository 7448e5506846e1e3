//! Keeps an import from publishing after a retry without its idempotency key was acknowledged.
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

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use sealdex_protocol::codec;
use sealdex_protocol::proposal::SettingVersion;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::input_summary::{Fingerprint, InputHasher};
use super::recent::{
    IMPORTS_SETTING, LaterImports, Phase, RecentImport, insert_import, list_recent_imports,
};
use crate::attempt::{Attempt, RequestDigest, spawn_periodically};
use crate::cluster::{Cluster, POLL_INTERVAL};
use crate::{Error, Job, Result};

/// What an import is about to do.
#[derive(Clone, Copy, PartialEq)]
enum NextCommand {
    Change,
    Completion,
}

pub(super) struct RepeatFence {
    cluster: Arc<Cluster>,
    job: Arc<Job>,
    attempt: Attempt,
    /// If the request was delayed between its arrival and the start of its session, those that
    /// started in between may be earlier ones or retries.
    later_imports: Arc<Mutex<LaterImports>>,
    /// Keeps `later_imports` complete while a slow import outlasts the entries of the setting.
    _reader: Arc<AbortOnDropHandle<()>>,
    pub input: Arc<parking_lot::Mutex<InputHasher>>,
    /// Set once the input has ended.
    pub fingerprint: OnceLock<Fingerprint>,
    /// Set if the request has other steps than the import.
    request_step: OnceLock<(RequestDigest, Attempt)>,
    /// Whether the whole input is one batch, which applies although its caller has disconnected.
    pub is_atomic: AtomicBool,
}

impl RepeatFence {
    pub fn new(job: Arc<Job>) -> Self {
        let (attempt, start_index) = (job.get_attempt().clone(), job.session.id.0);
        let min_index = attempt.get_index_before_delay().unwrap_or(start_index);
        let later_imports = Arc::new(Mutex::new(LaterImports::new(start_index, min_index)));
        let input = Arc::<parking_lot::Mutex<InputHasher>>::default();
        let reader_state = (attempt.clone(), later_imports.clone(), input.clone());
        let reader = spawn_periodically(POLL_INTERVAL, move || {
            let (attempt, imports, input) = reader_state.clone();
            async move {
                let first_document = input.lock().summary.get_first_document();
                _ = imports.lock().await.read_setting(&attempt, first_document).await;
            }
        });
        Self {
            cluster: attempt.get_cluster().clone(),
            job,
            attempt,
            later_imports,
            _reader: reader,
            input,
            fingerprint: OnceLock::new(),
            request_step: OnceLock::new(),
            is_atomic: AtomicBool::new(false),
        }
    }

    /// Returns the step that commits a publication or a batch.
    pub fn get_step(&self) -> Attempt {
        self.request_step
            .get()
            .map_or_else(|| self.attempt.begin_step(None), |(_, step)| step.clone())
    }

    /// Whether another attempt has done this import's work. Call it after a barrier.
    pub async fn is_superseded(&self) -> Result<bool> {
        self.is_superseded_before(NextCommand::Change).await
    }

    /// Fails unless the import can show that `next_command` undoes nothing that followed its retry.
    async fn is_superseded_before(&self, next_command: NextCommand) -> Result<bool> {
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
        // An equal import that began later has replaced every version that this one must replace.
        if retries.clone().any(|other| {
            Some(other.phase) == finished.map(Phase::Finished)
                && other.start_index > self.job.session.id.0
        }) {
            return Ok(true);
        }
        self.job.check_running()?;
        let may_be_abandoned = later.has_any_during_stall
            || (later.has_any && !self.is_atomic.load(Relaxed) && self.attempt.is_disconnected());
        if later.has_gap
            || (next_command == NextCommand::Change && may_be_abandoned)
            || retries.any(|other| is_equal(other) || finished.is_none() || is_chunked(other))
        {
            return Err(Error::Superseded);
        }
        Ok(false)
    }

    /// Call this before the first publication.
    pub async fn register_import(&self) -> Result<()> {
        let phase = match self.fingerprint.get() {
            Some(_) => Phase::PublishingWholeInput,
            None => Phase::PublishingChunks,
        };
        // Unlike a publication, a registration that applies late changes no document.
        self.record_phase(phase, NextCommand::Change).await.map_err(Error::into_unapplied)
    }

    /// A superseded import replaces no version, so it records nothing that would supersede others.
    async fn record_phase(&self, phase: Phase, next_command: NextCommand) -> Result<()> {
        let start_index = self.job.session.id.0;
        loop {
            let (version, mut imports) = list_recent_imports(&self.cluster)?;
            if self.is_superseded_before(next_command).await? {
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

    /// For a request that changes more than documents. `request` identifies its whole input.
    pub fn add_request(&self, request: &[u8]) -> RequestDigest {
        // Another request with the same documents does not make those changes, so it is no retry.
        self.input.lock().add_request(request);
        let digest = self.attempt.hash_request(request);
        self.request_step.get_or_init(|| (digest, self.attempt.begin_step(digest))).0
    }

    /// Records that the import is complete, which fences its other attempts.
    pub async fn record_completion(
        &self,
        fingerprint: Fingerprint,
        document_count: u64,
    ) -> Result<()> {
        let phase = match self.job.is_resumed() {
            true => Phase::Resumed(fingerprint),
            false => Phase::Finished(fingerprint),
        };
        self.record_phase(phase, NextCommand::Completion).await?;
        let digest = match self.request_step.get() {
            Some((digest, _)) => *digest,
            None => self.attempt.hash_request(&fingerprint),
        };
        loop {
            // No other attempt may register between the check and the final command.
            let version =
                self.cluster.read_state(|state| state.get_setting_version(IMPORTS_SETTING));
            self.is_superseded_before(NextCommand::Completion).await?;
            let required_setting = Some(SettingVersion { name: IMPORTS_SETTING.into(), version });
            if self.job.try_finish(digest, document_count, Vec::new(), required_setting).await? {
                return Ok(());
            }
        }
    }
}
