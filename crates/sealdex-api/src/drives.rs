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
    /// Hexadecimal values of label fingerprints, to test for `protected_hashes`.
    pub label_hashes: Vec<String>,
    /// Document IDs, to test for `held_ids`.
    pub ids: Vec<String>,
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
    /// The same for `label_hashes`.
    pub protected_hashes: Vec<String>,
    /// Those of `ids` whose documents the caller may read and a hold covers.
    pub held_ids: Vec<String>,
    /// Whether any wall or hold names a label.
    pub has_protected_labels: bool,
    /// Whether the caller may use an `Idempotency-Key` that starts with `sealdex-add-`.
    #[serde(default)]
    pub may_share_keys: bool,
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

impl FileFingerprint {
    const PRIVATE_PREFIX: [u8; 3] = *b"prv";

    /// This value states that the others of its key are hashes of labels. A caller with a restriction
    /// finds only those that a wall denies or a hold selects.
    pub const LABEL_MARKER: u64 = u64::from_be_bytes(*b"\0labels\0");

    /// In each bucket, the gateway keeps under this key the hashes of the labels that were denied to a
    /// caller who inserted into it.
    pub const DENIED_LABELS_KEY: u64 = u64::from_be_bytes(*b"\0denied\0");

    pub fn from_halves(key: u64, value: u64) -> Self {
        Self((u128::from(key) << 64 | u128::from(value)).to_be_bytes())
    }

    /// Returns the key and the value.
    pub fn split_halves(&self) -> (u64, u64) {
        let bits = u128::from_be_bytes(self.0);
        ((bits >> 64) as u64, bits as u64)
    }

    /// Returns a key with the last 40 bits of `hash`, whose fingerprints are private.
    pub fn build_private_key(hash: u64) -> u64 {
        let mut bytes = hash.to_be_bytes();
        bytes[..Self::PRIVATE_PREFIX.len()].copy_from_slice(&Self::PRIVATE_PREFIX);
        u64::from_be_bytes(bytes)
    }

    /// Whether only a caller without a restriction can find it.
    pub fn is_private(&self) -> bool {
        self.0.starts_with(&Self::PRIVATE_PREFIX)
    }
}

/// Fingerprints in one of the 256 parts of the set of added files.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddedFiles {
    pub bucket: u8,
    pub fingerprints: Vec<FileFingerprint>,
}

/// An `Idempotency-Key` with this start is not scoped to its caller, so that another can resume an
/// interrupted `sealdex add`. Only a writer without a restriction may use it.
pub const SHARED_KEY_PREFIX: &str = "sealdex-add-";

/// The most items of [`SharedKeys`].
pub const MAX_SHARED_KEYS_PER_REQUEST: usize = 1000;

/// Values of `Idempotency-Key`: the caller's own, or shared ones, which start with `sealdex-add-`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SharedKeys {
    pub keys: Vec<String>,
}

/// Returns one half of a [`FileFingerprint`].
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

/// Returns the first half of the fingerprints with the labels of `identity`: a source or a SHA-256.
pub fn hash_label_identity(identity: &str) -> u64 {
    hash_text(&format!("labels of {identity}"))
}

/// Returns the first half of the fingerprints of the files with `sha256` that are stored, or whose
/// documents a user has deleted. The last 32 bits of each are those of the [`hash_text`] of its source,
/// or of an empty one once `sealdex add` has replaced or deleted the document.
pub fn hash_time_identity(sha256: &str) -> u64 {
    hash_text(&format!("modification times of {sha256}"))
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
