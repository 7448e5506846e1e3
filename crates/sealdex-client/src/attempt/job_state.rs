//! What attempts and jobs both know of a job's steps and of its end.

use bytes::Bytes;
use sealdex_protocol::SessionId;
use sealdex_protocol::job::{JobId, JobOutcome};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The progress of one part of a job after the next command. See [`Progress::advance`](crate::Progress::advance).
#[derive(Clone)]
pub struct NextStep {
    pub(crate) part: u32,
    pub(crate) expected_index: u64,
    pub(crate) claim: Option<SessionId>,
    pub(crate) previous: Bytes,
    pub(crate) next: Bytes,
}

/// The plaintext of a part's progress.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredProgress {
    pub value: Bytes,
    /// Replaces `value` if readers refuse the step's update. It is set whenever they can.
    pub previous: Option<Bytes>,
}

/// Fails if a job with `outcome` can neither continue nor report a success.
pub(crate) fn check_job_outcome(id: JobId, outcome: Option<JobOutcome>) -> Result<()> {
    match outcome {
        None | Some(JobOutcome::Finished) => Ok(()),
        Some(JobOutcome::Canceled) => Err(Error::JobEnded { id: id.0, is_canceled: true }),
        Some(JobOutcome::Expired) => Err(Error::JobEnded { id: id.0, is_canceled: false }),
        Some(JobOutcome::Failed) => Err(Error::from_expired_session()),
    }
}
