//! Reading and updating documents.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DocumentIds {
    pub ids: Vec<String>,
}

/// Which requests for a document the gateway would accept from the caller now.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DocumentActionsResponse {
    pub can_download: bool,
    pub can_delete: bool,
    /// Whether a hold on other content of its mailbox or archive forbids the deletion.
    pub has_held_member: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DocumentResponse {
    pub id: String,
    /// The keywords that were given, without the words of the content.
    pub keywords: Vec<String>,
    pub kind: DocumentKind,
    pub content_length: u64,
    /// The number of distinct words that were indexed from the content.
    pub word_count: usize,
    /// The value of the `ETag` header.
    #[serde(default)]
    #[schema(required)]
    pub etag: String,
    /// The SHA-256 of the content, in hexadecimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sha256: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file_name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub media_type: Option<String>,
    /// Where the file came from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// Only for a message of a mailbox or a member of an archive: the ID of that container.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub container_id: Option<String>,
    /// Only for a message whose attachments are documents, and for those: the ID of that message.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub family_id: Option<String>,
    /// Only for such an attachment: the ID of the message that has it, which may be attached itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent_id: Option<String>,
    /// Only for a mailbox or an archive. A search with `container_id` lists its members.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub container: Option<ContainerState>,
    /// Why its text is missing or incomplete in the index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    /// The date by which it is sorted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<String>,
    /// The day of that instant in UTC, if it is not `date`, which is in the writer's time zone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub utc_date: Option<String>,
    /// The senders of its messages.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub from: Vec<String>,
    /// Their recipients.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub to: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DocumentKind {
    Empty,
    Text,
    File,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ContainerState {
    /// Not all of its members are stored yet.
    Expanding,
    Complete,
    /// Its bytes were deleted with one of its members.
    ContentDeleted,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PutBody {
    /// If present, it must equal the ID in the path.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// Each one is indexed whole.
    pub keywords: Option<Vec<String>>,
    /// Stored as the content; its words are indexed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct UpdateResponse {
    pub id: String,
    /// Only for a file: the number of distinct words that were indexed from it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub word_count: Option<usize>,
    /// Only for a file: null, or why its text is missing or incomplete.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<Option<String>>,
    /// Only for a mailbox or an archive: the number of its members, which have its words.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member_count: Option<u64>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchBody {
    /// Applied in order, all or nothing.
    pub operations: Vec<BatchOperation>,
    /// Whether the response lists the deleted IDs that did not exist.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub report_missing: bool,
}

/// A delete has no `keywords` and no `text`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchOperation {
    pub op: OperationKind,
    pub id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keywords: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
}

impl BatchOperation {
    pub fn new_put(id: String, keywords: Vec<String>, text: Option<String>) -> Self {
        Self { op: OperationKind::Put, id, keywords: Some(keywords), text }
    }

    pub fn new_delete(id: String) -> Self {
        Self { op: OperationKind::Delete, id, keywords: None, text: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum OperationKind {
    Put,
    Delete,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchResponse {
    /// The number of operations.
    pub applied: usize,
    /// With `report_missing`, unless an earlier attempt applied the batch: the deleted IDs that did
    /// not exist just before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing: Option<Vec<String>>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PatchBody {
    pub add_keywords: Option<Vec<String>>,
    pub remove_keywords: Option<Vec<String>>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PatchResponse {
    pub id: String,
    /// The labels after the change. A retry of an applied request may get null.
    pub keywords: Option<Vec<String>>,
}
