//! The request and the reply of `POST /v1/term-report`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most terms of one report.
pub const MAX_REPORT_TERMS: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TermReportBody {
    /// Up to 1,000 queries.
    pub terms: Vec<String>,
    /// Selects the documents that are searched. By default, all that the caller may read are.
    pub query: Option<String>,
    /// A label field such as `custodian`, or `date.year` or `date.month`, with up to 1,000 values.
    pub group_by: Option<String>,
    /// Lets every word of `terms` match its other forms.
    pub stemming: Option<bool>,
    /// The language of those forms, as in a search.
    pub language: Option<String>,
    /// Counts equal files and messages as one document, which is in the groups of all its copies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deduplicate: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TermReportResponse {
    /// All counts are those of the documents at this index of the log.
    pub log_index: u64,
    /// One row for each term, in order.
    pub terms: Vec<TermRow>,
    /// The hits of any valid term. Its unique hits are those of only one.
    pub total: ReportCounts,
}

/// It has either `error` or the counts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TermRow {
    pub term: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    #[serde(flatten)]
    pub counts: Option<ReportCounts>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReportCounts {
    #[serde(flatten)]
    pub all: HitCounts,
    /// Only with `group_by`, by ascending value. A term omits the groups without a hit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<GroupCounts>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupCounts {
    /// `null` for the documents without a value. One with several values is in several groups.
    pub value: Option<String>,
    #[serde(flatten)]
    pub counts: HitCounts,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct HitCounts {
    /// The searched documents.
    pub document_count: u64,
    /// Those that match.
    pub hits: u64,
    /// Those that match no other term. Terms with one meaning count as one.
    pub unique_hits: u64,
    /// The hits and the other documents of their families, whatever those match.
    pub hits_with_families: u64,
}
