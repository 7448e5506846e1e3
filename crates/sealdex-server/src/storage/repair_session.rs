//! The session that protects the files of a repair until the catalog lists them.

use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::limits::SESSION_RENEWAL_INTERVAL;
use sealdex_protocol::message::ServerError;

use crate::log::LogHandle;

/// Runs `repair` in a new session. Cancels it if the leader closes the session first.
pub async fn run_in_session<T, F: Future<Output = Result<T, ServerError>>>(
    log: &LogHandle,
    repair: impl FnOnce(SessionId) -> F,
) -> Result<T, ServerError> {
    let session = SessionId(log.propose(Command::OpenSession(Task::Repair)).await?);
    let renew_session = async {
        loop {
            tokio::time::sleep(SESSION_RENEWAL_INTERVAL).await;
            let result = log.propose(Command::RenewSession(session)).await;
            if let Err(error @ ServerError::Rejected(_)) = result {
                return error;
            }
        }
    };
    let result = tokio::select! {
        result = repair(session) => result,
        error = renew_session => return Err(error),
    };
    // If this fails, the session expires.
    _ = log.propose(Command::CloseSession(session)).await;
    result
}
