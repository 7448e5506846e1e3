//! Commands that must apply once among all attempts of a job, such as the walls of a restore.

use std::sync::Arc;

use super::Job;
use crate::{Attempt, Error, RequestDigest, Result};

/// Part 0 belongs to the job's documents.
pub(super) const SINGLE_STEPS_PART: u32 = 1;

/// A sequence of commands that is equal in all attempts.
pub struct SingleSteps {
    job: Arc<Job>,
    step: Attempt,
    digest: [u8; 32],
    begun_count: u64,
}

impl SingleSteps {
    /// `step` is a step of `job`, and `digest` identifies the sequence.
    pub(crate) fn new(job: Arc<Job>, step: Attempt, digest: RequestDigest) -> Self {
        Self { job, step, digest: digest.into_bytes(), begun_count: 0 }
    }

    /// Returns the step for the commands that may be repeated.
    pub fn get_repeatable_step(&self) -> &Attempt {
        &self.step
    }

    /// Returns the step for the next command, or `None` if an attempt has applied it or a later one.
    pub async fn begin_next_step(&mut self) -> Result<Option<Attempt>> {
        self.begun_count += 1;
        let progress = self.job.load_progress::<(u64, [u8; 32])>(SINGLE_STEPS_PART).await?;
        let (done_count, digest) = progress.value;
        if done_count > 0 && digest != self.digest {
            return Err(Error::IdempotencyKeyReused);
        }
        let next = progress.advance(0, &(self.begun_count, self.digest));
        Ok((done_count < self.begun_count).then(|| self.step.with_fixed_job_step(next)))
    }
}
