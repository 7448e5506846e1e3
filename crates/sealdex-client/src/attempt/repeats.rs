//! Finds the *repeats* of a request: equal ones that applied after it arrived, under any key.

use std::sync::atomic::Ordering::Relaxed;

use super::{Attempt, RequestDigest, Step};
use crate::cluster::run_blocking;
use crate::jobs::list_equal_jobs;
use crate::{Error, Result};

impl Attempt {
    /// Returns the indexes of the equal requests in the replica that may have applied after this one
    /// arrived, and after `checked_index`.
    pub(crate) async fn list_repeats(
        &self,
        digest: RequestDigest,
        checked_index: u64,
    ) -> Result<Vec<u64>> {
        if !self.detects_repeats {
            return Ok(Vec::new());
        }
        let index = self.load_min_arrival_index().await?.max(checked_index);
        if self.job.is_some() {
            return list_equal_jobs(self.get_cluster(), digest, index);
        }
        let requests =
            self.get_cluster().log.read_requests(|window| window.list_requests_after(index));
        let requests = requests.map_err(|_| Error::Unavailable {
            reason:
                "the request waited for more commands than the log remembers, so a retry of it \
                     may have finished; send it again with an Idempotency-Key"
                    .into(),
        })?;
        run_blocking(64 * requests.len(), move || {
            let equal = requests.iter().filter(|request| {
                digest.compute_fingerprints(request.id).contains(&request.fingerprint)
            });
            equal.map(|request| request.index).collect()
        })
        .await
    }

    /// Acknowledges the repeat at `index` as this attempt's own command. That is linearizable only if
    /// it certainly followed the request's arrival and its earlier parts.
    pub(crate) async fn adopt_repeat(&self, index: u64) -> Result<()> {
        let max_index = self.load_max_arrival_index().await?;
        if index <= max_index.max(self.previous_part_index) {
            return Err(Error::Superseded);
        }
        self.acknowledge_index(index).await
    }

    pub(super) async fn check_no_repeat(&self, step: &Step) -> Result<()> {
        let Some(digest) = step.digest else { return Ok(()) };
        let index = self.get_cluster().get_index();
        if !self.list_repeats(digest, step.checked_index.load(Relaxed)).await?.is_empty() {
            return Err(Error::Superseded);
        }
        step.checked_index.fetch_max(index, Relaxed);
        Ok(())
    }
}
