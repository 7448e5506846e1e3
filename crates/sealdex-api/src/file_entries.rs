//! What the cluster records about each file that `sealdex add` has seen.
//!
//! An entry has only digests, because it outlives its document and that document's purge.

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::drives::hash_text;

/// The most entries in one page of `POST /v1/file-entries/list`.
pub const MAX_LISTED_ENTRIES: usize = 10_000;
/// The most files and keys of a `find`, files of an `add`, and operations of a `commit`.
pub const MAX_ENTRY_OPERATIONS: usize = 1000;
/// The most items of [`Drive::directory_sync_counts`].
pub const MAX_COUNTED_DIRECTORIES: usize = 1000;
/// The [`FileState::listing_depth`] of an entry whose path a caller with a grant or `require` has
/// stated, and that no unrestricted command has verified. No listing records this value.
pub const CLAIMED_LISTING_DEPTH: u8 = 0xfe;

/// The [`hash_text`] of each component of a source. Entries are ordered by it, so a subtree is a range.
pub type PathDigest = Vec<u64>;

/// Returns the digest of a file's or a directory's `source`, whose first component is `HOST:`.
pub fn digest_path(source: &str) -> PathDigest {
    source.split('/').filter(|component| !component.is_empty()).map(hash_text).collect()
}

/// Identifies the bytes of a file.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[schema(value_type = String)]
pub struct ContentDigest(#[serde(with = "hex")] pub [u8; 16]);

impl ContentDigest {
    /// `sha256` is hexadecimal, in lower case.
    pub fn from_sha256(sha256: &str) -> Self {
        Self(*digest(&SHA256, sha256.as_bytes()).as_ref().first_chunk().expect("32 bytes"))
    }

    /// Returns the [`hash_text`] of the SHA-256, which is all that earlier releases recorded.
    pub fn get_prefix(self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("16 bytes"))
    }
}

/// Several entries can have one path, such as that of a deleted document and that of a newer one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EntryKey {
    #[schema(value_type = Vec<u64>)]
    pub path: PathDigest,
    pub content: ContentDigest,
    /// The [`hash_text`] of the document's ID, or 0 if the entry never had a document.
    pub id_hash: u64,
}

impl EntryKey {
    /// Returns a key that follows those of all entries under the directory `path`.
    pub fn build_subtree_end(path: &[u64]) -> Self {
        let path = [path, &[u64::MAX]].concat();
        Self { path, content: ContentDigest([u8::MAX; 16]), id_hash: u64::MAX }
    }
}

/// What the client has observed. The default makes it hash the file again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FileState {
    /// A digest of the size, the modification time and the status change time, or 0.
    pub stamp: u64,
    /// A digest, or 0 if the file system has none.
    pub birth_time: u64,
    /// A digest.
    pub modification_time: u32,
    /// The depth of the shallowest complete listing that has seen the file.
    pub listing_depth: u8,
    pub status: FileStatus,
    /// Whether other files with these bytes are stored although this one's document is deleted.
    pub allows_copies: bool,
    pub is_rename_pending: bool,
    /// Whether a retired entry only keeps the labels of a former path or version.
    pub has_moved: bool,
    /// Whether the file has failed as a possible version of a deleted one, and awaits a decision.
    pub is_refused: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FileStatus {
    /// Without a document, the entry records that someone has deleted it.
    #[default]
    Present,
    /// The file is not stored.
    Skipped,
    /// The file has vanished. It may still have a document.
    Gone,
    /// A synchronization deleted the document, so the file may return. Only the labels still count.
    Retired,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FileEntry {
    pub key: EntryKey,
    pub state: FileState,
    /// A page reads no record, so there it is also true if the document was replaced.
    pub has_document: bool,
    /// The ascending `hash_label` of each meaning of each label that the document has, or last had.
    pub label_hashes: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ListEntriesBody {
    #[schema(value_type = Vec<u64>)]
    pub prefix: PathDigest,
    pub after: Option<EntryKey>,
    /// From 1 to 10,000.
    pub limit: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ListEntriesResponse {
    /// In ascending order of their keys.
    pub entries: Vec<FileEntry>,
    /// The `after` of the next page, which may be empty.
    pub next: Option<EntryKey>,
    /// Whether the caller gets only the entries of documents that it may read.
    pub is_restricted: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FindEntriesBody {
    pub files: Vec<FileQuery>,
    pub keys: Vec<EntryKey>,
    /// Whether the reply has `unseen_deletions`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lists_unseen_deletions: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FileQuery {
    /// As `HOST:/absolute/path`.
    pub source: String,
    pub id: String,
    /// Hexadecimal, in lower case.
    pub sha256: String,
    /// See [`FileState::birth_time`].
    pub birth_time: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct FindEntriesResponse {
    /// The entries with one of `keys`, or with the path, the ID or the bytes of a file. Also those
    /// with its name or its birth time that lack a document or have a protected label. Beyond 64 of
    /// one kind, only those that differ in their state or their protected labels. What an earlier
    /// release recorded about the bytes of a file has an empty path, and about its name only that name.
    pub entries: Vec<FoundEntry>,
    /// The documents with the IDs of the files, with or without an entry.
    pub documents: Vec<EntryDocument>,
    /// The other files with the name of a file whose documents were deleted under an earlier release.
    /// Only for a caller without restrictions.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deleted_names: Vec<DeletedName>,
    /// Only on request, and for a caller without restrictions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unseen_deletions: Option<UnseenDeletions>,
}

/// The files of any directory whose documents were deleted under an earlier release, and whose bytes
/// no later `sealdex add` has seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct UnseenDeletions {
    /// The last 32 bits of the hash of each source.
    pub source_hashes: Vec<u32>,
    /// All of them were created before this many milliseconds since 1970.
    pub max_birth_time: u64,
}

/// A deleted file of an earlier release, which did not record its birth time.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeletedName {
    /// The source of the requested file with the same name.
    pub source: String,
    /// The source of the directory that was added, and that contains both at any depth.
    pub directory: String,
    /// The last 32 bits of the hash of the deleted file's source.
    pub source_hash: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FoundEntry {
    pub entry: FileEntry,
    pub document: Option<EntryDocument>,
    pub protected_labels: Vec<ProtectedLabel>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EntryDocument {
    pub id: String,
    /// The document's version, without the quotation marks of the header.
    pub etag: String,
    pub keywords: Vec<String>,
    pub source: Option<String>,
    pub sha256: Option<String>,
    pub is_held: bool,
    /// Whether it is a mailbox or an archive, whose members have labels and deletions of their own.
    pub is_container: bool,
}

/// A label that a wall denies or a hold selects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProtectedLabel {
    /// One of [`FileEntry::label_hashes`].
    pub hash: u64,
    /// The document's spelling, or else that of the wall or the hold, unless that names a period or the
    /// label is unknown.
    pub name: Option<String>,
}

/// The form field `entry` of a put, as JSON. It needs the field `source`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PutEntry {
    pub state: FileState,
    /// Entries without a document, which the same command removes. A restricted caller can name none.
    pub removes: Vec<EntryKey>,
    /// Whether the put fails with 412 if this file's document was deleted and is not in `removes`.
    pub is_sync: bool,
    /// Whether a restricted caller may omit the protected labels of hidden entries with the file's
    /// bytes or birth time.
    pub allows_missing_labels: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CommitEntriesBody {
    /// They apply simultaneously, all or nothing.
    pub operations: Vec<EntryOperation>,
    /// See [`PutEntry::allows_missing_labels`].
    pub allows_missing_labels: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum EntryOperation {
    /// Gives the document `id` the ID `new_id`, which may be equal, the `source` with its file name,
    /// and exactly `keywords`. Its entry follows. A held document keeps its ID and its file name.
    Move {
        id: String,
        etag: String,
        new_id: String,
        source: String,
        keywords: Vec<String>,
        state: FileState,
    },
    /// Deletes the document, and retires its entry.
    Delete { id: String, etag: String },
    /// Changes the state of an entry, if that exists and is not retired.
    Record { key: EntryKey, state: FileState },
    /// Writes an entry without a document. Only for a caller without a restriction.
    Skip {
        #[schema(value_type = Vec<u64>)]
        path: PathDigest,
        content: ContentDigest,
        label_hashes: Vec<u64>,
        state: FileState,
    },
    /// Removes an entry, unless it has a document. Only for a caller without a restriction.
    Remove { key: EntryKey },
}

/// A directory whose files keep their sources on any host and under any mount point.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Drive {
    /// The start of its files' sources, as `HOST:/absolute/path/`.
    pub name: String,
    /// The start of its documents' IDs.
    pub id_prefix: String,
    pub locations: Vec<DriveLocation>,
    /// The sources that the directory has in the drives that contain it.
    pub parent_sources: Vec<String>,
    /// The names that `--drive` has given it.
    pub aliases: Vec<String>,
    /// The version that the last synchronization wrote into its marker.
    pub marker_version: u64,
    /// For each recently synchronized directory, the [`hash_text`] of its source and its number of runs.
    pub directory_sync_counts: Vec<[u64; 2]>,
    pub sync_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DriveLocation {
    pub host: String,
    /// Canonical, with its last `/`.
    pub path: String,
    pub has_marker: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DriveList {
    /// Sorted by name.
    pub drives: Vec<Drive>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FindDrivesBody {
    pub names: Vec<String>,
    /// Compared with the path of each location, on any host.
    pub paths: Vec<String>,
}

impl FileState {
    /// Whether no `add` of this release has seen the file, as after an upgrade or an import.
    pub fn is_unlisted(&self) -> bool {
        (self.birth_time, self.modification_time) == (0, 0)
    }

    /// See [`CLAIMED_LISTING_DEPTH`].
    pub fn is_claimed(&self) -> bool {
        self.listing_depth == CLAIMED_LISTING_DEPTH
    }
}

/// The body of `POST /v1/file-entries/add`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AddFilesBody {
    /// Stored all or nothing. No document may have the ID of one.
    pub files: Vec<NewFile>,
    /// As in the entry of a put.
    pub is_sync: bool,
    /// As in the entry of a put.
    pub allows_missing_labels: bool,
}

/// A plain text file, with the fields of its upload.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewFile {
    /// The ID of its document.
    pub id: String,
    /// Where it came from.
    pub source: String,
    /// The last name of its path.
    pub file_name: String,
    /// Its labels.
    #[serde(default)]
    pub keywords: Vec<String>,
    /// That of its entry.
    #[serde(default)]
    pub state: FileState,
    /// Its bytes.
    pub content_base64: String,
}

/// The reply to `POST /v1/file-entries/add`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AddFilesResponse {
    /// For each file, why its text is not completely indexed.
    pub warnings: Vec<Option<String>>,
}
