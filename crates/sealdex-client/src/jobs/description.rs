//! The plaintexts that say what a job is, and how it has finished.

use bytes::Bytes;
use sealdex_protocol::job::{Job as StoredJob, JobId};
use sealdex_scheme::keys::Purpose;
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::{Error, RequestDigest, Result};

/// What a job does. The state stores it, so new kinds are appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobKind {
    Import,
    Restore,
    UpdateByQuery,
    DeleteByQuery,
    Backup,
    Verify,
    /// The import of one part of the background restore `parent`. No list shows it.
    RestorePart {
        parent: u64,
    },
    /// Has no steps, and keeps the writes since the first request of an import that has several. No
    /// list shows it. It needs cluster version 11.
    ImportParent,
    /// One request of the [`Self::ImportParent`] job `parent`.
    ImportPart {
        parent: u64,
    },
}

impl JobKind {
    /// Returns the name that users see.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Import | Self::ImportParent | Self::ImportPart { .. } => "import",
            Self::Restore | Self::RestorePart { .. } => "restore",
            Self::Backup => "backup",
            Self::Verify => "verify",
            Self::UpdateByQuery => "update_by_query",
            Self::DeleteByQuery => "delete_by_query",
        }
    }

    /// Whether the job stores the documents of an input.
    pub(super) fn is_import(self) -> bool {
        self.is_restore() || matches!(self, Self::Import | Self::ImportPart { .. })
    }

    pub(crate) fn is_restore(self) -> bool {
        matches!(self, Self::Restore | Self::RestorePart { .. })
    }

    /// Returns the background job of which this one is a part.
    pub(crate) fn get_parent(self) -> Option<JobId> {
        if let Self::RestorePart { parent } = self { Some(JobId(parent)) } else { None }
    }

    /// Returns the job since whose start this one keeps what was written.
    pub(super) fn get_tracking_job(self) -> Option<JobId> {
        match self {
            Self::RestorePart { parent } | Self::ImportPart { parent } => Some(JobId(parent)),
            _ => None,
        }
    }

    /// Whether a retry or a part must know the documents that were written since the job began.
    pub(super) fn tracks_writes(self) -> bool {
        !matches!(self, Self::Backup | Self::Verify | Self::RestorePart { .. })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct JobDescription {
    pub kind: JobKind,
    /// Of the part of the request that is known when it begins.
    pub digest: [u8; 32],
    pub user: String,
    pub owner: String,
    pub unix_seconds: u64,
    /// What the workers of a background job, or the retries of a request, need to know.
    pub arguments: Bytes,
}

pub(super) fn get_unix_seconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[derive(Serialize, Deserialize)]
pub(super) struct JobResult {
    /// Of the whole request.
    pub digest: [u8; 32],
    pub document_count: u64,
    pub output: Vec<u8>,
}

impl JobDescription {
    pub fn decrypt(cluster: &Cluster, job: &StoredJob) -> Result<Self> {
        Ok(cluster.servers.decrypt_envelope(Purpose::Job, &[], &job.definition.description)?)
    }
}

impl JobResult {
    /// Returns `None` unless `job` is finished.
    pub fn decrypt(cluster: &Cluster, job: &StoredJob) -> Result<Option<Self>> {
        let decrypt = |result| cluster.servers.decrypt_envelope(Purpose::Job, &[], result);
        Ok(job.result.as_ref().map(decrypt).transpose()?)
    }
}

/// Returns the indexes after `index` at which a job with `digest` was finished, under any key.
pub(crate) fn list_equal_jobs(
    cluster: &Cluster,
    digest: RequestDigest,
    index: u64,
) -> Result<Vec<u64>> {
    let ended = cluster.read_state(|state| state.added.jobs.list_ended_jobs(index));
    let mut indexes = Vec::new();
    for job in ended.ok_or(Error::Superseded)? {
        if JobResult::decrypt(cluster, &job)?
            .is_some_and(|result| result.digest == digest.into_bytes())
        {
            indexes.push(job.last_index);
        }
    }
    Ok(indexes)
}
