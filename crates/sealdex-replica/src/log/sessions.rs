//! Opens, renews and closes sessions.

use std::sync::Arc;

use parking_lot::Mutex;
use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Rejection, Task};
use sealdex_protocol::limits::{SESSION_RENEWAL_INTERVAL, SESSION_TIMEOUT};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::Log;
use crate::proposal::Maintenance;
use crate::tasks::retry_operation;
use crate::{Error, Result};

/// An open session, which is renewed until it is dropped and is then closed.
pub struct SessionGuard {
    /// The index of the command that opened the session.
    pub id: SessionId,
    /// The last renewal that followed its predecessor within [`SESSION_TIMEOUT`].
    renewal_time: Arc<Mutex<Instant>>,
    _close_on_drop: oneshot::Sender<()>,
}

impl SessionGuard {
    /// Whether no renewal succeeded for [`SESSION_TIMEOUT`], at any time. The session may still be
    /// open, because each new leader restarts its timeout.
    pub fn has_lapsed(&self) -> bool {
        self.renewal_time.lock().elapsed() > SESSION_TIMEOUT
    }
}

impl Log {
    /// Opens a session for a task that excludes no other.
    pub async fn open_session(self: &Arc<Self>, task: Task) -> Result<SessionGuard> {
        self.claim_task(task).await?.ok_or_else(|| Rejection::TaskClaimed.into())
    }

    /// Lets the servers free the objects that follow the snapshot of the scan `session`, which the
    /// caller must already have.
    pub async fn fix_scan(self: &Arc<Self>, session: &SessionGuard) -> Result<()> {
        retry_operation(Error::is_transient, || async {
            match self.propose_command(Maintenance::FixScan(session.id)).await {
                // The command can be repeated.
                Err(Error::OutcomeUnknown { reason }) => Err(Error::Unavailable { reason }),
                result => Ok(result?.map(drop)),
            }
        })
        .await?
        .map_err(Error::from)
    }

    /// Opens a session for `task`, unless another session has claimed or completed it.
    pub async fn claim_task(self: &Arc<Self>, task: Task) -> Result<Option<SessionGuard>> {
        let id = match self.propose_command(Maintenance::OpenSession(task)).await {
            Ok(Err(Rejection::TaskClaimed | Rejection::Conflict)) => return Ok(None),
            // A session that opens without an owner changes no document, and expires.
            Err(Error::OutcomeUnknown { reason }) => return Err(Error::Unavailable { reason }),
            index => SessionId(index??),
        };
        let (sender, mut dropped) = oneshot::channel();
        let renewal_time = Arc::new(Mutex::new(Instant::now()));
        let guard = SessionGuard { id, renewal_time: renewal_time.clone(), _close_on_drop: sender };
        let log = self.clone();
        self.context.spawn_task(async move {
            while timeout(SESSION_RENEWAL_INTERVAL, &mut dropped).await.is_err() {
                // If the session expires, its owner's commit is rejected.
                let result = log.propose_command(Maintenance::RenewSession(id)).await;
                let mut renewal_time = renewal_time.lock();
                if matches!(result, Ok(Ok(_))) && renewal_time.elapsed() <= SESSION_TIMEOUT {
                    *renewal_time = Instant::now();
                }
            }
            if !log.read_state(|state| state.is_session_closed(id)) {
                _ = log.propose_command(Maintenance::CloseSession(id)).await;
            }
        });
        Ok(Some(guard))
    }
}
