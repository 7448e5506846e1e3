//! The bodies of `/v1/jobs`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An import, a restore or a change by query.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct JobResponse {
    pub id: u64,
    /// `import`, `restore`, `update_by_query` or `delete_by_query`. Later releases add kinds
    pub kind: String,
    /// `running`; `interrupted` until a retry resumes it; then `finished`, `canceled`, `expired`, or
    /// `failed` if it had no Idempotency-Key
    pub status: String,
    /// The API key or the person that started it
    pub created_by: String,
    /// In RFC 3339
    pub created_at: String,
    /// The lines or matches that it has dealt with. Null once it has ended without finishing
    pub document_count: Option<u64>,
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
