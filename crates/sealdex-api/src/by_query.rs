//! Requests that act on every match of a query.

use std::collections::BTreeMap;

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
    /// Also selects each document that is in the family of a match.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_family: bool,
    /// Changes nothing, and returns a `DryRunResponse`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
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
    /// Nothing is deleted unless this is the count of a dry run, which alone may omit it.
    pub expected_count: Option<u64>,
    /// Changes nothing, and returns a `DryRunResponse`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
}

/// What a change by query would apply to.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DryRunResponse {
    /// The number of `ids`.
    pub count: u64,
    pub ids: Vec<String>,
    /// The matches that a deletion leaves, because a member or content that was not read may not match.
    pub excluded_ids: Vec<String>,
}

/// The reply `T` to a change by query, or that to its dry run.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum ChangeResponse<T> {
    Applied(T),
    DryRun(DryRunResponse),
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DeleteByQueryResponse {
    /// The documents that this attempt deleted.
    pub deleted: u64,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportByQueryBody {
    pub query: String,
    /// A match must also have all of these labels, as in a search.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub labels: Option<Vec<String>>,
    /// Exports only these matches. If one of them is no match, nothing is exported.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ids: Option<Vec<String>>,
    /// The ETag of each document that the archive must have, by ID. If it would have other documents
    /// or versions, the status is 412. With `deduplicate`, these documents stand for their copies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub etags: Option<BTreeMap<String, String>>,
    /// Also selects each document that is in the family of a match.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_family: bool,
    /// Exports one of each set of equal files or messages. The manifest then has `duplicate_ids` and
    /// `custodians`, and the field `custodian` of a load file has the values of all copies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deduplicate: bool,
    /// Writes a production with a Concordance load file instead of the manifest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub concordance: Option<ConcordanceOptions>,
}

/// The name of the load file in the archive of a production.
pub const LOAD_FILE_NAME: &str = "loadfile.dat";

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConcordanceOptions {
    /// Precedes the eight digits of each document's number.
    pub bates_prefix: String,
    /// The number of the first document, 1 by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bates_start: Option<u32>,
    /// Further columns: label fields, `document.id` or `document.warning`.
    #[serde(default)]
    pub fields: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldBody {
    pub name: String,
    /// The hold covers each document that matches, now or later.
    pub query: String,
    /// Whether the reply has `covered_count`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub count: bool,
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
    /// How many documents a new hold covers now, if that was requested and searches succeed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub covered_count: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct HoldListResponse {
    /// Oldest first.
    pub holds: Vec<HoldResponse>,
}
