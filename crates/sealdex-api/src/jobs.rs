//! The bodies of `/v1/jobs`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An import, a backup, a restore, a verification or a change by query.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct JobResponse {
    pub id: u64,
    /// `import`, `backup`, `restore`, `verify`, `update_by_query` or `delete_by_query`. Later releases add kinds
    pub kind: String,
    /// `running`; `interrupted` until a retry resumes it; then `finished`, `canceled`, `expired`, or
    /// `failed` if it had no Idempotency-Key or has an `error`
    pub status: String,
    /// The API key or the person that started it
    pub created_by: String,
    /// In RFC 3339
    pub created_at: String,
    /// The lines or matches that it has dealt with. Null once it has ended without finishing, and
    /// in a restricted admin's backup, which also lacks the parts and `result`
    pub document_count: Option<u64>,
    /// Of an open job that the gateways run by themselves, once it is planned
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part_count: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finished_part_count: Option<u32>,
    /// Why such a job has failed or, while it is running, why a part is tried again
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Of such a job once it is finished: a BackupJobResult, a RestoreResponse or the report of `/v1/verify`
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub result: Option<serde_json::Value>,
}

/// A backup to write.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupJobBody {
    /// One of the gateways' `backup_stores`
    pub store: String,
    /// A name that the store does not have yet: up to 128 letters, digits, `-`, `_` and `.`
    pub name: String,
    /// An earlier backup in the store, whose contents this one omits
    #[serde(default)]
    pub since: Option<String>,
}

/// What a backup job has written.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BackupJobResult {
    /// The documents that no earlier backup has
    pub stored_document_count: u64,
    pub byte_count: u64,
}

/// A backup to restore.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreJobBody {
    /// One of the gateways' `backup_stores`
    pub store: String,
    /// If the backup is incremental, the store must have its bases too
    pub name: String,
    /// Bring deleted documents back without the label `restored:unreviewed`
    #[serde(default)]
    pub trust_labels: bool,
}

/// The open jobs and then the recently ended ones, latest first.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct JobListResponse {
    pub jobs: Vec<JobResponse>,
}

impl JobResponse {
    /// Whether the job may still apply something.
    pub fn is_open(&self) -> bool {
        matches!(self.status.as_str(), "running" | "interrupted")
    }
}
