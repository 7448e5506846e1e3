//! A file on the drive: its metadata, and the hash of its bytes.

use std::fs::Metadata;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::digest::{self, SHA256};
use sealdex_api::{ContentDigest, FileState, PathDigest, hash_text};
use serde::{Deserialize, Serialize};

use super::listing_depth::encode_depth;
use super::positions::Position;

/// A file that changed this recently can change again without a new timestamp, as on FAT.
const TIMESTAMP_GRANULARITY_SECONDS: i64 = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LocalFile {
    /// As the user spelled it.
    pub path: PathBuf,
    /// The ID of a new document.
    pub id: String,
    pub source: String,
    pub path_digest: PathDigest,
    pub directory: Rc<Position>,
    pub length: u64,
    pub state: FileState,
    /// Every decision applies to these bytes, and an upload of any others fails.
    pub sha256: String,
    pub content: ContentDigest,
}

impl LocalFile {
    /// Sets `sha256` and `content`, and `length` to that of the same read.
    pub fn set_hash(&mut self, (sha256, length): (String, u64)) {
        (self.content, self.sha256, self.length) =
            (ContentDigest::from_sha256(&sha256), sha256, length);
    }

    /// Takes `other`, which another link to this file has led to, because the rules of both apply.
    pub fn add_listing(&mut self, other: &Self) {
        Rc::make_mut(&mut self.directory).add_aliases(&other.directory);
        self.state.listing_depth = self.state.listing_depth.min(other.state.listing_depth);
    }

    /// Returns the content, unless the file is empty: equal empty files are not related.
    pub fn get_content_identity(&self) -> Option<ContentDigest> {
        (self.length > 0).then_some(self.content)
    }

    pub fn get_name_digest(&self) -> u64 {
        self.path_digest.last().copied().unwrap_or_default()
    }

    pub fn has_birth_time(&self, other: &FileState) -> bool {
        self.state.birth_time != 0 && self.state.birth_time == other.birth_time
    }

    /// Whether the writer of `claimed` has seen this file, because it knows one of its times.
    pub fn proves_claim(&self, claimed: &FileState) -> bool {
        self.has_birth_time(claimed)
            || self.state.birth_time == 0
                && self.state.modification_time == claimed.modification_time
    }
}

/// Returns the state of a file that was found by listing a directory `listing_depth` levels deep.
pub(super) fn build_file_state(metadata: &Metadata, listing_depth: usize) -> FileState {
    let modification_time = (metadata.mtime(), metadata.mtime_nsec());
    let stamp = (metadata.len(), modification_time, metadata.ctime(), metadata.ctime_nsec());
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let is_settled = metadata.ctime() + TIMESTAMP_GRANULARITY_SECONDS < now.cast_signed();
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let birth_time = birth_time.filter(|time| !time.is_zero());
    let hash_numbers = |numbers: &dyn std::fmt::Debug| hash_text(&format!("{numbers:?}"));
    FileState {
        stamp: if is_settled { hash_numbers(&stamp) } else { 0 },
        birth_time: birth_time.map_or(0, |time| hash_numbers(&time.as_nanos())),
        modification_time: hash_numbers(&modification_time) as u32,
        listing_depth: encode_depth(listing_depth),
        ..FileState::default()
    }
}

/// Returns as much of the file at `path` as tells its format.
pub(super) fn read_head(path: &Path) -> std::io::Result<Vec<u8>> {
    let mut head = Vec::new();
    std::fs::File::open(path)?.take(sealdex_extract::HEAD_BYTES as u64).read_to_end(&mut head)?;
    Ok(head)
}

/// Returns the SHA-256 and the length of the file at `path`.
pub(super) fn hash_file(path: &Path) -> std::io::Result<(String, u64)> {
    hash_bytes(std::fs::File::open(path)?)
}

/// Returns the SHA-256 and the length of `input`.
pub(super) fn hash_bytes(mut input: impl Read) -> std::io::Result<(String, u64)> {
    let mut hasher = digest::Context::new(&SHA256);
    let (mut buffer, mut byte_count) = ([0; 64 << 10], 0);
    while let length @ 1.. = input.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
        byte_count += length as u64;
    }
    Ok((hex::encode(hasher.finish()), byte_count))
}
