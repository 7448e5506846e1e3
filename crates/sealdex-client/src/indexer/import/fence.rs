//! Keeps an import from publishing after a retry of it was acknowledged.
//!
//! A publication is a compare-and-swap on a catalog version that was read before the check here.
//! So an update that follows the retry is either in the tail, which overrides every run, or its
//! seal makes the publication repeat the check.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Publication, Rejection, Task};
use sealdex_protocol::proposal::SettingVersion;
use serde::{Deserialize, Serialize};

use crate::attempt::{Attempt, Guard, RequestDigest};
use crate::cluster::{Cluster, SessionGuard};
use crate::settings::{decode_setting, get_setting};
use crate::snapshot::HashedRecord;
use crate::{BodyKind, ContentCheck, Error, Result};

const FINISHED_IMPORTS_SETTING: &str = "finished-imports";
const MAX_FINISHED_IMPORTS: usize = 256;

/// A hash of a sequence of documents.
pub(super) type Fingerprint = [u8; 16];

#[derive(Serialize, Deserialize)]
struct FinishedImport {
    start_index: u64,
    fingerprint: Fingerprint,
}

pub(in crate::indexer) struct ImportFence {
    cluster: Arc<Cluster>,
    attempt: Attempt,
    /// Lasts for the whole import. It also tells the indexers to postpone large merges.
    session: SessionGuard,
    /// Set if the request was delayed between its arrival and the start of `session`. An
    /// import that started after this index may be an earlier one or a retry.
    index_before_delay: Option<u64>,
    /// Set once the input has ended.
    pub(super) fingerprint: OnceLock<Fingerprint>,
    /// Set if the request has other steps than the import.
    request_digest: OnceLock<RequestDigest>,
    may_have_published: AtomicBool,
    /// Set if documents without content must not erase content.
    pub(super) content_check: OnceLock<Arc<ContentCheck>>,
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
            fingerprint: OnceLock::new(),
            request_digest: OnceLock::new(),
            may_have_published: AtomicBool::new(false),
            content_check: OnceLock::new(),
        })
    }

    /// Whether another attempt has done this import's work. Call it after a barrier.
    pub(super) async fn is_superseded(&self) -> Result<bool> {
        let (_, finished) = self.list_finished_imports()?;
        let equal =
            finished.iter().filter(|other| Some(&other.fingerprint) == self.fingerprint.get());
        let latest_start = equal.map(|other| other.start_index).max();
        // An equal import that began later has replaced every version that this one must replace.
        if latest_start > Some(self.session.id.0) || self.attempt.is_applied().await? {
            return Ok(true);
        }
        self.check_session()?;
        if self.index_before_delay.is_some_and(|index| latest_start > Some(index)) {
            return Err(Error::Superseded);
        }
        Ok(false)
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
        // A replay replaces no version, so it must not supersede other imports.
        while !self.attempt.is_applied().await? {
            let (version, mut finished) = self.list_finished_imports()?;
            finished.push_front(FinishedImport { start_index: self.session.id.0, fingerprint });
            finished.truncate(MAX_FINISHED_IMPORTS);
            let value = codec::encode(&finished);
            let step = self.attempt.begin_step(None);
            match step.put_setting(&[], FINISHED_IMPORTS_SETTING, version, &value).await {
                Ok(true) => break,
                Err(error) if !self.attempt.is_applied().await? => return Err(error),
                _ => {}
            }
        }
        let digest = *self.request_digest.get_or_init(|| self.attempt.hash_request(&fingerprint));
        let command = Command::CloseSession(self.session.id);
        self.attempt.commit_command(command, (digest, Guard::Absent), None).await??;
        Ok(())
    }

    /// Replaces an error that promises that nothing was applied, if something may have been.
    pub(super) fn qualify_error(&self, error: Error) -> Error {
        match error {
            Error::Unavailable { .. } | Error::Overloaded { .. } | Error::Superseded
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
    fn list_finished_imports(&self) -> Result<(u64, VecDeque<FinishedImport>)> {
        decode_setting(get_setting(&self.cluster, FINISHED_IMPORTS_SETTING)?)
    }

    pub(super) fn may_have_published(&self) -> bool {
        self.may_have_published.load(Relaxed)
    }
}
