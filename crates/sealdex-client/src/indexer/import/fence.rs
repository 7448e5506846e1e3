//! Keeps an import from publishing after a retry of it was acknowledged.
//!
//! A publication is a compare-and-swap on a catalog version that was read before the check here.
//! So an update that follows the retry is either in the tail, which overrides every run, or its
//! seal makes the publication repeat the check.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Task};
use serde::{Deserialize, Serialize};

use crate::attempt::Attempt;
use crate::cluster::{Cluster, SessionGuard};
use crate::settings::{get_setting, put_setting};
use crate::{Error, Result};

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
    /// Set if the process paused between the request's arrival and the start of `session`. An
    /// import that started after this index may be an earlier one or a retry.
    index_before_pause: Option<u64>,
    /// Set once the input has ended.
    pub(super) fingerprint: std::sync::OnceLock<Fingerprint>,
    may_have_published: AtomicBool,
}

impl ImportFence {
    pub(super) async fn open(cluster: &Arc<Cluster>, attempt: Attempt) -> Result<Self> {
        attempt.check_no_long_pause()?;
        let session = cluster.open_session(Task::Import).await?;
        Ok(Self {
            cluster: cluster.clone(),
            index_before_pause: attempt.get_index_before_pause(),
            attempt,
            session,
            fingerprint: Default::default(),
            may_have_published: AtomicBool::new(false),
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
        if self.index_before_pause.is_some_and(|index| latest_start > Some(index)) {
            return Err(Error::Unavailable { reason: "the gateway was paused, and the same documents may have been imported meanwhile"
                    .into() });
        }
        Ok(false)
    }

    /// Returns whether a publication may be proposed now.
    pub async fn allow_publication(&self) -> Result<bool> {
        let is_allowed = !self.is_superseded().await?;
        self.may_have_published.fetch_or(is_allowed, Relaxed);
        Ok(is_allowed)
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
        let mut is_recorded = self.attempt.is_applied().await?;
        while !is_recorded {
            let (version, mut finished) = self.list_finished_imports()?;
            finished.push_front(FinishedImport { start_index: self.session.id.0, fingerprint });
            finished.truncate(MAX_FINISHED_IMPORTS);
            let value = codec::encode(&finished);
            is_recorded =
                put_setting(&self.cluster, FINISHED_IMPORTS_SETTING, version, &value).await?;
        }
        let fingerprint =
            self.attempt.compute_fingerprint(|hasher| _ = hasher.update(&fingerprint));
        self.attempt.commit_command(Command::CloseSession(self.session.id), fingerprint).await??;
        Ok(())
    }

    /// Replaces an error that promises that nothing was applied, if something may have been.
    pub(super) fn qualify_error(&self, error: Error) -> Error {
        match error {
            Error::Unavailable { .. } | Error::Overloaded { .. } if self.may_have_published() => {
                Error::OutcomeUnknown {
                    reason: format!("a part may have been imported, then: {error}"),
                }
            }
            error => error,
        }
    }

    /// Returns the setting's version and the imports, newest first.
    fn list_finished_imports(&self) -> Result<(u64, VecDeque<FinishedImport>)> {
        match get_setting(&self.cluster, FINISHED_IMPORTS_SETTING)? {
            Some(setting) => Ok((setting.version, codec::decode(&setting.value)?)),
            None => Ok(Default::default()),
        }
    }

    pub(super) fn may_have_published(&self) -> bool {
        self.may_have_published.load(Relaxed)
    }
}
