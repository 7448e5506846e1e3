//! Requests that act on every match of a query.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The file in an exported archive that lists the others.
pub const MANIFEST_FILE_NAME: &str = "manifest.csv";

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateByQueryBody {
    pub query: String,
    pub add_keywords: Option<Vec<String>>,
    pub remove_keywords: Option<Vec<String>>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct UpdateByQueryResponse {
    pub matched: u64,
    /// The matches whose labels this attempt changed.
    pub updated: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteByQueryBody {
    pub query: String,
    /// Nothing is deleted unless this is the number of matches.
    pub expected_count: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DeleteByQueryResponse {
    /// The documents that this attempt deleted.
    pub deleted: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportByQueryBody {
    pub query: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldBody {
    pub name: String,
    /// The hold covers each document that matches, now or later.
    pub query: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct HoldResponse {
    pub name: String,
    pub query: String,
    pub created_by: String,
    /// In RFC 3339.
    pub created_at: String,
    /// The query meant something else in the release that stored it. The hold covers both meanings.
    #[serde(default)]
    pub has_two_meanings: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct HoldListResponse {
    /// Oldest first.
    pub holds: Vec<HoldResponse>,
}
