//! Tells whether another attempt with the same idempotency key has finished.

use std::sync::atomic::Ordering::Relaxed;

use sealdex_protocol::chain::AppliedRequest;
use sealdex_protocol::job::JobOutcome;

use super::{Attempt, RequestDigest};
use crate::{Error, Result};

impl Attempt {
    pub(crate) async fn acknowledge_index(&self, index: u64) -> Result<()> {
        self.applied_index.fetch_max(index, Relaxed);
        Ok(self.get_cluster().log.record_acknowledgment(index).await?)
    }

    /// Whether this attempt has committed a command, or has acknowledged that of another attempt.
    pub fn has_committed(&self) -> bool {
        self.applied_index.load(Relaxed) > 0
    }

    /// Returns the index at which an attempt with this key applied, if the replica has it.
    pub(crate) async fn find_applied_index(&self, digest: RequestDigest) -> Result<Option<u64>> {
        let Some(request) = self.find_applied_request().await? else { return Ok(None) };
        if !digest.compute_fingerprints(request.id).contains(&request.fingerprint) {
            return Err(Error::IdempotencyKeyReused);
        }
        self.acknowledge_index(request.index).await?;
        Ok(Some(request.index))
    }

    /// Whether another attempt has written a setting for `request`, as of the last read barrier.
    pub async fn is_replay(&self, request: &[u8]) -> Result<bool> {
        Ok(self.find_applied_index(self.hash_request(request)).await?.is_some())
    }

    /// Whether a request with this idempotency key has finished, as of the last read barrier.
    pub async fn is_applied(&self) -> Result<bool> {
        self.check_no_long_pause()?;
        if let Some(id) = self.job {
            let outcome =
                self.get_cluster().read_state(|state| state.added.jobs.get_job(id)?.outcome);
            return Ok(outcome == Some(JobOutcome::Finished));
        }
        Ok(self.find_applied_request().await?.is_some())
    }

    /// Returns the final command of an attempt with this key, if the replica has it.
    async fn find_applied_request(&self) -> Result<Option<AppliedRequest>> {
        let Some((identity, _)) = &self.identity else { return Ok(None) };
        self.synchronize().await?;
        identity.find_request(self.get_cluster())
    }
}
