//! What `sealdex add` keeps in the cluster about the directories that files come from.

use std::collections::BTreeSet;

use aws_lc_rs::digest::{SHA256, digest};
use sealdex_text::{DocumentDate, list_deniable_labels};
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
    /// Labels to normalize, and to test for `protected`.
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
    /// Each of `labels` as a document would store it.
    #[serde(default)]
    pub normalized: Vec<String>,
    /// Those of `labels` that a wall denies or a hold selects.
    pub protected: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DirectoryLabels {
    /// What the rules give to a file in the directory.
    pub labels: Vec<String>,
    /// The walled or held labels that every file of the nearest stored directory has.
    pub required: Vec<String>,
}

/// Returns the first 8 bytes of the SHA-256 of `text`.
pub fn hash_text(text: &str) -> u64 {
    u64::from_be_bytes(*digest(&SHA256, text.as_bytes()).as_ref().first_chunk().expect("32 bytes"))
}

/// Like [`hash_text`], but the upper 16 bits depend only on the name of `label`.
pub fn hash_label(label: &str) -> u64 {
    hash_text(label.split(':').next().unwrap_or(label)) << 48 | hash_text(label) >> 16
}

/// Returns the ascending hashes of each meaning of `labels` that a wall could deny.
pub fn hash_labels(labels: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<u64> {
    let mut hashes = BTreeSet::new();
    for label in labels {
        let meanings = list_deniable_labels(label.as_ref());
        let dates = meanings.iter().filter_map(|next| DocumentDate::from_label(next.as_bytes()));
        hashes.extend(dates.map(|date| encode_day_hash(date.get_day())));
        hashes.extend(meanings.iter().map(|meaning| hash_label(meaning)));
    }
    hashes.into_iter().collect()
}

/// Returns what stands beside the [`hash_label`] of a `date:` label, so that a period can select it.
pub fn encode_day_hash(day: i32) -> u64 {
    hash_text("date") << 48 | u64::from(day.cast_unsigned())
}

/// Reverses [`encode_day_hash`].
pub fn decode_day_hash(hash: u64) -> Option<i32> {
    Some((hash as u32).cast_signed()).filter(|&day| encode_day_hash(day) == hash)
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
