//! The fingerprints that `sealdex add` recorded before file entries, which are now only read. Each has
//! two halves. Those of a stored version are the [`hash_text`] of its source and of its SHA-256.

use crate::drives::{hash_text, iter_source_directories};

/// This second half states that the others with its first half are hashes of labels. Among the
/// `label_hashes` of an entry, it stands for any label that the document got after its last `add`.
pub const LABEL_MARKER: u64 = u64::from_be_bytes(*b"\0labels\0");

/// Returns the first half of the fingerprints with the labels of `identity`: a source or a SHA-256.
pub fn hash_label_identity(identity: &str) -> u64 {
    hash_text(&format!("labels of {identity}"))
}

/// Like [`hash_label_identity`], for the labels that all files under `directory` had.
pub fn hash_directory_identity(directory: &str) -> u64 {
    hash_text(&format!("common labels of {directory}"))
}

/// Returns the first half of the fingerprints of the files with `sha256` that are stored, or whose
/// documents a user has deleted. The last 32 bits of each are those of the [`hash_text`] of its source,
/// or of an empty one once `sealdex add` has replaced or deleted the document.
pub fn hash_time_identity(sha256: &str) -> u64 {
    hash_text(&format!("modification times of {sha256}"))
}

/// Returns, for each directory of `source`, the first halves for the files with its name at any depth:
/// that of their origins, whose last 32 bits are those of the [`hash_text`] of a source, and that of
/// their labels.
pub fn iter_name_identities(source: &str) -> impl Iterator<Item = (u64, u64)> {
    let name = source.rsplit('/').next().unwrap_or(source);
    iter_source_directories(source).map(move |directory| {
        let identity = format!("name {directory}{name}");
        (hash_text(&format!("origins of {identity}")), hash_label_identity(&identity))
    })
}
