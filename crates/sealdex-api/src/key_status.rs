//! The state of the master key.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The reply to `POST /v1/key-rotation`, and `master_key` in the reply to `GET /v1/status`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyStatusResponse {
    /// The number of rotations that have started.
    pub epoch: u32,
    /// Identifies the key in use.
    pub key_id: String,
    /// Identifies a key that this gateway has and that the cluster has not used yet.
    pub next_key_id: Option<String>,
    /// Whether the cluster still needs the previous key.
    pub rotating: bool,
    /// The runs that are still encrypted under the previous key.
    pub remaining_run_count: usize,
}
