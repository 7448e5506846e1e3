//! Checks the files of the active replica, and repairs them from memory.
//!
//! A running server serves its log from memory. It checks that the files are complete every 2 s and
//! for each `status`, and checks their checksums every 10 minutes and for each `verify`. It
//! rewrites damaged files from memory. Until then it has `log_intact: false` and counts as lost in
//! `tolerated_server_losses`. So does a server that cannot write, whose disk is so slow that a
//! check takes 1.5 s, whose last check of a stored file could not open it, that has heard from no
//! leader for 1 s, or that does not reach the gateway's head within 500 ms. Its `fault` in the
//! status says which. A violated invariant, such as a gap in the log, stops the server before it
//! writes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::disk::CheckDepth;
use super::handle::LogHandle;
use super::integrity;
use super::local_log::Log;
use super::replica::Replica;
use super::types::to_server_id;

const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);

impl Log {
    /// Whether the log would survive a restart, judging by the last scrub and the files' lengths.
    pub async fn is_intact(&self) -> bool {
        let Ok(LogHandle(replica)) = self.get_handle() else { return false };
        let is_damaged = self.is_damaged.lock().await;
        !*is_damaged && self.check_files(replica, CheckDepth::Lengths).await.is_ok()
    }

    /// Checks the files of the active replica. On damage, writes them again from memory and
    /// returns what was wrong.
    pub async fn scrub_files(&self, depth: CheckDepth) -> io::Result<()> {
        let Ok(LogHandle(replica)) = self.get_handle() else { return Ok(()) };
        let mut is_damaged = self.is_damaged.lock().await;
        let depth = if *is_damaged { CheckDepth::Checksums } else { depth };
        let result = self.check_files(replica.clone(), depth).await;
        let was_damaged = std::mem::replace(&mut *is_damaged, result.is_err());
        let Err(damage) = &result else { return result };
        let repair = timeout(REPAIR_TIMEOUT, self.rewrite_files(replica)).await;
        match repair.map_err(io::Error::from).flatten() {
            Ok(()) => {
                *is_damaged = false;
                tracing::warn!(%damage, "the log's files were damaged and are rewritten");
            }
            Err(_) if was_damaged => {}
            Err(error) => {
                tracing::error!(%damage, %error, "cannot rewrite the log's damaged files")
            }
        }
        result
    }

    async fn check_files(&self, replica: Arc<Replica>, depth: CheckDepth) -> io::Result<()> {
        let directory = self.directory.clone();
        let identity = self.create_identity(to_server_id(replica.node), false);
        replica
            .run_blocking(move |replica| {
                integrity::check_files(replica, &directory, identity, depth)
            })
            .await
    }

    async fn rewrite_files(&self, replica: Arc<Replica>) -> io::Result<()> {
        let identity = self.create_identity(to_server_id(replica.node), false);
        integrity::rewrite_files(&replica, self.directory.clone(), identity).await
    }
}
