//! The hits of a search's reply.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::documents::DocumentKind;

/// What the hits of a search have besides their IDs and scores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum HitPart {
    /// The labels, the date, the file name and the mail fields.
    Metadata,
    /// The best passages, with the matches marked.
    Excerpts,
}

/// One match, in the version that the search found.
#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    pub id: String,
    /// Null unless the search is sorted by relevance. Higher is better.
    #[schema(required)]
    pub score: Option<f32>,
    /// Present with `"metadata"` in `include`.
    #[serde(flatten)]
    pub metadata: Option<HitMetadata>,
    /// Present with `"excerpts"` in `include`. The best passage comes first, and each is unmatched
    /// and matched strings in turn. A text without a match has its opening.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excerpts: Option<Vec<Vec<String>>>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HitMetadata {
    /// The keywords that were given, without the words of the content.
    pub labels: Vec<String>,
    /// The date by which it is sorted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<String>,
    /// The day of that instant in UTC, if it is not `date`, which is in the writer's time zone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub utc_date: Option<String>,
    /// The name of its file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The subject of its first message.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    /// The senders of its messages.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub from: Vec<String>,
    /// All their recipients, also those in `cc` and `bcc`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub to: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cc: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bcc: Vec<String>,
    /// Whether the labels or a list of addresses were cut to 200. A get returns all.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub truncated: bool,
    pub kind: DocumentKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub media_type: Option<String>,
    pub content_length: u64,
    /// The `ETag` of this version.
    pub etag: String,
    /// Only for a message of a mailbox or a member of an archive: the ID of that container.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub container_id: Option<String>,
    /// Only for a message whose attachments are documents, and for those: the ID of that message.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub family_id: Option<String>,
    /// Only for such an attachment: the ID of the message that has it, which may be attached itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent_id: Option<String>,
    /// Why its text is missing or incomplete in the index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}
