//! Keeps an import from publishing after a retry of it was acknowledged.
//!
//! A publication is a compare-and-swap on a catalog version that was read before the check here.
//! So an update that follows the retry is either in the tail, which overrides every run, or its
//! seal makes the publication repeat the check.
//!
//! An import that publishes a chunk before its input has ended cannot compare its whole input with
//! another's. So every import registers its first document before it publishes, and a chunk of
//! one cannot follow a publication of a later import with the same first document.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Publication, Rejection, Task};
use sealdex_protocol::proposal::SettingVersion;
use serde::{Deserialize, Serialize};

use super::label_keeper::LabelSource;
use crate::attempt::{Attempt, Guard, RequestDigest};
use crate::cluster::{Cluster, SessionGuard};
use crate::settings::{decode_setting, get_setting};
use crate::snapshot::HashedRecord;
use crate::{BodyKind, ContentCheck, Error, Result};

const IMPORTS_SETTING: &str = "recent-imports";
const MAX_RECENT_IMPORTS: usize = 256;

/// A hash of a sequence of documents.
pub(super) type Fingerprint = [u8; 16];

#[derive(Serialize, Deserialize)]
struct RecentImport {
    start_index: u64,
    first_document: Option<Fingerprint>,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Phase {
    /// It may have published a version that a later document of its input replaces.
    PublishingChunks,
    /// It began to publish after its input had ended.
    PublishingWholeInput,
    Finished(Fingerprint),
}

pub(in crate::indexer) struct ImportFence {
    cluster: Arc<Cluster>,
    attempt: Attempt,
    /// Lasts for the whole import. It also tells the indexers to postpone large merges.
    session: SessionGuard,
    /// Set if the request was delayed between its arrival and the start of `session`. An
    /// import that started after this index may be an earlier one or a retry.
    index_before_delay: Option<u64>,
    pub(super) first_document: OnceLock<Fingerprint>,
    /// Set once the input has ended.
    pub(super) fingerprint: OnceLock<Fingerprint>,
    /// Set if the request has other steps than the import.
    request_digest: OnceLock<RequestDigest>,
    may_have_published: AtomicBool,
    /// Set if documents without content must not erase content.
    pub(super) content_check: OnceLock<Arc<ContentCheck>>,
    /// Set if documents keep some labels of the versions that they replace.
    pub(super) kept_labels: OnceLock<LabelSource>,
}

impl ImportFence {
    pub(super) async fn open(cluster: &Arc<Cluster>, attempt: Attempt) -> Result<Self> {
        attempt.check_no_long_pause()?;
        let session = cluster.open_session(Task::Import).await?;
        Ok(Self {
            cluster: cluster.clone(),
            index_before_delay: attempt.get_index_before_delay(),
            attempt,
            session,
            first_document: OnceLock::new(),
            fingerprint: OnceLock::new(),
            request_digest: OnceLock::new(),
            may_have_published: AtomicBool::new(false),
            content_check: OnceLock::new(),
            kept_labels: OnceLock::new(),
        })
    }

    /// Whether another attempt has done this import's work. Call it after a barrier.
    pub(super) async fn is_superseded(&self) -> Result<bool> {
        self.is_superseded_by(&self.list_recent_imports()?.1).await
    }

    async fn is_superseded_by(&self, imports: &VecDeque<RecentImport>) -> Result<bool> {
        let start_index = self.session.id.0;
        let min_index = self.index_before_delay.unwrap_or(start_index);
        let retries = Vec::from_iter(imports.iter().filter(|other| {
            other.start_index > min_index
                && other.start_index != start_index
                && other.first_document.as_ref() == self.first_document.get()
        }));
        let finished = self.fingerprint.get().copied().map(Phase::Finished);
        let is_equal = |other: &RecentImport| Some(other.phase) == finished;
        // An equal import that began later has replaced every version that this one must replace.
        if retries.iter().any(|other| is_equal(other) && other.start_index > start_index)
            || self.attempt.is_applied().await?
        {
            return Ok(true);
        }
        self.check_session()?;
        if retries.iter().any(|other| {
            is_equal(other) || finished.is_none() || other.phase == Phase::PublishingChunks
        }) {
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
        self.record_phase(phase).await.map_err(|error| match error {
            Error::OutcomeUnknown { reason } => Error::Unavailable { reason },
            error => error,
        })
    }

    /// A superseded import replaces no version, so it records nothing that would supersede others.
    async fn record_phase(&self, phase: Phase) -> Result<()> {
        let start_index = self.session.id.0;
        loop {
            let (version, mut imports) = self.list_recent_imports()?;
            if self.is_superseded_by(&imports).await? {
                return Ok(());
            }
            let first_document = self.first_document.get().copied();
            imports.retain(|other| other.start_index != start_index);
            imports.push_front(RecentImport { start_index, first_document, phase });
            imports.truncate(MAX_RECENT_IMPORTS);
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
        self.attempt
            .begin_step(*self.request_digest.get_or_init(|| self.attempt.hash_request(request)))
    }

    /// Fails if `records` would erase protected content. Call it after loading the catalog whose
    /// version the publication expects.
    pub async fn check_content(&self, records: &[HashedRecord]) -> Result<()> {
        let Some(check) = self.content_check.get() else { return Ok(()) };
        let empty = records.iter().filter(|new| new.record.get_kind() == BodyKind::Empty);
        let ids = Vec::from_iter(empty.map(|new| new.record.get_id()));
        if !ids.is_empty()
            && let Some(id) = check.find_id_with_content(&ids).await?
            && !self.is_superseded().await?
        {
            return Err(Error::from_erased_content(&id));
        }
        Ok(())
    }

    /// Commits `publication`, unless another attempt has done this import's work.
    pub async fn commit_publication(
        &self,
        publication: Publication,
        required_setting: Option<SettingVersion>,
    ) -> Result<Result<(), Rejection>> {
        if self.is_superseded().await? {
            return Ok(Ok(()));
        }
        self.may_have_published.store(true, Relaxed);
        let step = self.attempt.begin_step(self.request_digest.get().copied());
        let identity = (step.hash_request(&[]), Guard::Absent);
        match step.commit_command(Command::Publish(publication), identity, required_setting).await?
        {
            Err(Rejection::Superseded) if self.attempt.is_applied().await? => Ok(Ok(())),
            result => Ok(result.map(drop)),
        }
    }

    /// Fails if this client was paused or cut off for so long that the caller may have given up.
    pub(super) fn check_session(&self) -> Result<()> {
        if self.cluster.read_state(|state| state.is_session_closed(self.session.id)) {
            return Err(Error::Unavailable {
                reason: "the import's session expired while the gateway was paused or cut off"
                    .into(),
            });
        }
        self.attempt.check_no_long_pause()
    }

    /// Records that the import is complete, which fences its other attempts.
    pub(super) async fn record_completion(&self, fingerprint: Fingerprint) -> Result<()> {
        self.record_phase(Phase::Finished(fingerprint)).await?;
        let digest = *self.request_digest.get_or_init(|| self.attempt.hash_request(&fingerprint));
        let command = Command::CloseSession(self.session.id);
        self.attempt.commit_command(command, (digest, Guard::Absent), None).await??;
        Ok(())
    }

    /// Replaces an error that promises that nothing was applied, if something may have been.
    pub(super) fn qualify_error(&self, error: Error) -> Error {
        match error {
            Error::Unavailable { .. }
            | Error::Overloaded { .. }
            | Error::Superseded
            | Error::WrongMasterKey
                if self.may_have_published() =>
            {
                Error::OutcomeUnknown {
                    reason: format!("a part may have been imported, then: {error}"),
                }
            }
            error => error,
        }
    }

    /// Returns the setting's version and the imports, newest first.
    fn list_recent_imports(&self) -> Result<(u64, VecDeque<RecentImport>)> {
        decode_setting(get_setting(&self.cluster, IMPORTS_SETTING)?)
    }

    pub(super) fn may_have_published(&self) -> bool {
        self.may_have_published.load(Relaxed)
    }
}
