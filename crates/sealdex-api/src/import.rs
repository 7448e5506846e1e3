//! Imports, exports and restores.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One line of an import or an export. It has `text`, `file` or neither.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DocumentLine {
    pub id: String,
    pub keywords: Option<Vec<String>>,
    pub text: Option<String>,
    pub file: Option<FileField>,
    /// How the exported document was indexed, in an opaque form. It is ignored once `text`, or the
    /// `name`, `words` or `extracted` of `file`, has been edited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub analysis: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FileField {
    pub name: String,
    pub media_type: String,
    /// Words to index besides those of the text.
    #[serde(default)]
    pub words: Vec<String>,
    /// Where the file came from.
    pub source: Option<String>,
    /// The text, fields, warning and members, as an export writes them. Without it, the import
    /// extracts them.
    #[schema(value_type = Option<Object>)]
    pub extracted: Option<sealdex_text::ExtractedText>,
    pub content_base64: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportResponse {
    /// The number of documents that were read.
    pub imported: u64,
    /// The exported mailboxes and archives among them for which the cluster lacks members. No search
    /// finds those members until their lines are imported, or the file is uploaded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub incomplete_containers: Vec<IncompleteContainer>,
    /// The job of the request's `Sealdex-Parent-Key`. Cancel it after the import's last request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent_job: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct IncompleteContainer {
    pub id: String,
    /// The count of a search with this `container_id` once no member is missing.
    pub expected_member_count: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketsBody {
    pub ids: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BucketsResponse {
    /// From 0 to 255.
    #[schema(value_type = Vec<u16>)]
    pub buckets: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoreResponse {
    /// The number of documents.
    pub restored: u64,
    /// The names of the API keys that were added.
    pub api_keys: Vec<String>,
    /// One for each API key, group, sign-on provider, rule or hold that was skipped or removed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}
