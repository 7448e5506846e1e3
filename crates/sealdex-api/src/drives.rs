//! What `sealdex add` keeps in the cluster about the directories that files come from.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Labels for every file under a directory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DirectoryRule {
    /// Derived by the gateway from the other fields.
    #[serde(default)]
    pub id: String,
    /// As `HOST:/absolute/path/`.
    pub directory: String,
    #[serde(default)]
    pub keywords: Vec<String>,
    /// Names the levels of subdirectories, as in `{client}/*/{matter}`.
    pub path_labels: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DirectoryRuleList {
    /// Sorted by directory.
    pub rules: Vec<DirectoryRule>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DirectoryLabelsBody {
    pub directories: Vec<DirectoryQuery>,
    /// Applied besides the stored rules. Their directories are those that are being added.
    pub rules: Vec<DirectoryRule>,
    /// Labels to test for `protected`.
    pub labels: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DirectoryQuery {
    /// As `HOST:/absolute/path/`.
    pub directory: String,
    /// Whether to fill `required`, which takes several searches.
    #[serde(default)]
    pub find_required: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DirectoryLabelsResponse {
    /// In the order of the request. Null if the labels are outside the caller's access.
    pub directories: Vec<Option<DirectoryLabels>>,
    /// Those of `labels` that a wall denies or a hold selects.
    pub protected: Vec<String>,
    /// Whether any wall or hold names a label.
    pub has_protected_labels: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DirectoryLabels {
    /// What the rules give to a file in the directory.
    pub labels: Vec<String>,
    /// The walled or held labels that every file of the nearest stored directory has.
    pub required: Vec<String>,
}

/// Two hashes of 8 bytes: a key, such as a file's source, and a value, such as its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String)]
pub struct FileFingerprint(#[serde(with = "hex")] pub [u8; 16]);

/// Fingerprints in one of the 256 parts of the set of added files.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddedFiles {
    pub bucket: u8,
    pub fingerprints: Vec<FileFingerprint>,
}

/// Iterates over the directories that contain `source`, deepest first, each with its last `/`.
pub fn iter_source_directories(source: &str) -> impl Iterator<Item = &str> {
    source.rmatch_indices('/').map(|(index, _)| &source[..=index])
}

/// Returns the directory of the file `source`, with its last `/`.
pub fn get_source_directory(source: &str) -> &str {
    iter_source_directories(source).next().unwrap_or_default()
}

/// Whether `new_labels` has a label with the name of `label` that `old_labels` lacks, such as
/// `client:beta` for `client:acme`.
pub fn is_label_replaced(label: &str, old_labels: &[String], new_labels: &[String]) -> bool {
    let Some(index) = label.find(':') else { return false };
    new_labels.iter().any(|new| new.starts_with(&label[..=index]) && !old_labels.contains(new))
}
