//! Storage requests and their responses.

use serde::{Deserialize, Serialize};

/// A request to a server's file store.
#[derive(Clone, Serialize, Deserialize)]
pub enum StorageRequest {
    /// Checks every file that the catalog assigns to the server, and starts repair of the damaged.
    Verify,
}

/// The successful response to a [`StorageRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StorageResponse {
    /// Has one problem for each missing or corrupt file.
    Verified { file_count: u64, byte_count: u64, problems: Vec<String> },
}
