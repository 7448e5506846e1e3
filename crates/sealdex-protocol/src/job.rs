//! Durable jobs: work of many commands, whose progress commits in the same commands as its effect.
//!
//! Servers see which commands belong to a job. Its kind, its user and its progress are encrypted.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::SessionId;
use crate::catalog::{Envelope, Upload};
use crate::ids::RequestId;

/// The index of the command that created a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

/// What ends a job that nobody finishes or cancels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobLifetime {
    /// The end of its session. Its request has no idempotency key, so no retry can resume it.
    Attempt,
    /// Its expiry, after no attempt has run for some time.
    Request,
    /// Nothing. Gateways run it without a request.
    Background,
}

/// How a job has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobOutcome {
    Finished,
    Canceled,
    /// No retry resumed it in time.
    Expired,
    /// The only attempt of a [`JobLifetime::Attempt`] has ended without finishing it.
    Failed,
}

/// What the creator of a job decides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobDefinition {
    /// Equal in all attempts of the request.
    pub request_id: RequestId,
    pub lifetime: JobLifetime,
    /// Whether seals record [`SealedWrites`] while the job is open.
    pub tracks_writes: bool,
    pub description: Envelope,
}

/// An open or a recently ended job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub definition: JobDefinition,
    /// The index of its creation, or of its last join, step or end.
    pub last_index: u64,
    /// The open sessions of its attempts or workers.
    pub sessions: BTreeSet<SessionId>,
    /// The parts that have had a step. An ended job has none.
    pub parts: BTreeMap<u32, JobPart>,
    /// The scan whose session stays open until the job's end, without renewals.
    pub scan: Option<SessionId>,
    /// `None` while it is open.
    pub outcome: Option<JobOutcome>,
    /// What the retry of a finished request answers.
    pub result: Option<Envelope>,
}

/// A sequence of steps. The parts of a job advance independently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobPart {
    /// The index of its last step.
    pub step_index: u64,
    /// While this session is open, only steps that name it apply.
    pub claim: Option<SessionId>,
    pub progress: Envelope,
}

/// Makes a command apply only while `job` is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobCondition {
    pub job: JobId,
    /// Applies together with the command.
    pub step: Option<JobStep>,
}

/// A compare-and-swap of one part's progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStep {
    pub part: u32,
    /// Must equal [`JobPart::step_index`], or be 0 for the first step of the part.
    pub expected_index: u64,
    /// Replaces [`JobPart::claim`].
    pub claim: Option<SessionId>,
    /// Can reference objects only in a [`Command::Noop`](crate::command::Command::Noop).
    pub progress: Envelope,
    /// The new objects that `progress` references.
    pub uploads: Vec<Upload>,
}

/// Which documents the updates of one seal wrote, so that no retry of a job undoes them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedWrites {
    /// The session of the seal, which follows its updates.
    pub seal: SessionId,
    /// The padded number of documents, each counted once for every version that a write depended on.
    pub document_count: u64,
    pub writes: Envelope,
}

/// A change to the [`JobTable`](crate::state::JobTable).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobCommand {
    /// Conflicts if a job has the request ID, or one that ended after `checked_index` was evicted.
    /// A background job also conflicts with another one that was created since.
    Create { definition: JobDefinition, session: SessionId, checked_index: u64 },
    /// Adds the session of a further attempt or worker.
    Join { job: JobId, session: SessionId },
    /// Ends the job with its result, and closes `session`.
    Finish { job: JobId, session: SessionId, result: Envelope },
    /// Ends the job. Its steps so far stay applied.
    Cancel(JobId),
    /// Ends the job if it has no session and still has this [`Job::last_index`].
    Expire { job: JobId, last_index: u64 },
    /// Removes a job that has had neither a step nor a join, so that its key is unused again.
    Discard(JobId),
    /// Precedes the publication of its seal, and replaces the writes of seals that failed.
    RecordWrites { writes: SealedWrites, uploads: Vec<Upload> },
    /// Replaces the first envelope of each pair with the second, if the table still has all of them.
    Reencrypt { envelopes: Vec<(Envelope, Envelope)>, uploads: Vec<Upload> },
    /// Sets [`Job::scan`], once.
    KeepScan { job: JobId, scan: SessionId },
}

impl JobCommand {
    /// Returns the envelopes that the command stores.
    pub fn list_envelopes(&self) -> Vec<&Envelope> {
        match self {
            Self::Create { definition, .. } => vec![&definition.description],
            Self::Finish { result, .. } => vec![result],
            Self::RecordWrites { writes, .. } => vec![&writes.writes],
            Self::Reencrypt { envelopes, .. } => envelopes.iter().map(|(_, new)| new).collect(),
            Self::Join { .. }
            | Self::Cancel(_)
            | Self::Expire { .. }
            | Self::Discard(_)
            | Self::KeepScan { .. } => vec![],
        }
    }
}

impl Job {
    /// Whether the job waits for a retry of its request.
    pub fn is_interrupted(&self) -> bool {
        self.outcome.is_none()
            && self.sessions.is_empty()
            && self.definition.lifetime == JobLifetime::Request
    }

    /// Returns the index of the last step of `part`, or 0 before its first one.
    pub fn get_step_index(&self, part: u32) -> u64 {
        self.parts.get(&part).map_or(0, |part| part.step_index)
    }

    pub(crate) fn iter_envelopes(&self) -> impl Iterator<Item = &Envelope> {
        let progress = self.parts.values().map(|part| &part.progress);
        progress.chain([&self.definition.description]).chain(&self.result)
    }

    pub(crate) fn iter_envelopes_mut(&mut self) -> impl Iterator<Item = &mut Envelope> {
        let progress = self.parts.values_mut().map(|part| &mut part.progress);
        progress.chain([&mut self.definition.description]).chain(&mut self.result)
    }
}
