//! The audit log of all gateways.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AuditSummary {
    /// Whether every gateway has answered, and no record is known to be missing or altered.
    pub complete: bool,
    pub record_count: u64,
    /// The records of earlier releases, and of chains whose end is unknown. No gap among them shows.
    pub unchained_count: u64,
    pub missing_count: u64,
    pub problem_count: u64,
    /// The first 1,000.
    pub problems: Vec<AuditProblem>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditProblem {
    /// The gateway's ID, as in the status.
    pub gateway: String,
    pub message: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AuditRetentionBody {
    /// The full UTC days that are kept before the current one, or null to keep all.
    #[serde(deserialize_with = "Option::deserialize")]
    pub days: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditRetentionResponse {
    /// Null if all records are kept.
    pub days: Option<u32>,
    /// The first UTC date whose records are kept today.
    pub first_date: Option<String>,
}
