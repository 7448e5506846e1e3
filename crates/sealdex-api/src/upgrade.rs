//! The releases that the processes of a cluster run.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct UpgradeStatus {
    /// The version of the commands and formats in use. A process that lacks it cannot start.
    pub cluster_version: u32,
    /// The servers, and then the gateways that are not revoked.
    pub processes: Vec<ProcessRelease>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ProcessRelease {
    /// `server NUMBER` or `gateway ID`.
    pub name: String,
    pub address: String,
    /// What `sealdex --version` prints there, or null if it does not answer.
    pub release: Option<String>,
    /// The latest cluster version that it supports.
    pub latest_version: Option<u32>,
    /// Whether it serves, and has caught up with the log. No server is ready while the stored files
    /// would not survive the loss of one.
    pub ready: bool,
}
