//! Storage requests and their responses.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::FileId;
use crate::read_lease::ReadLease;
use crate::{ObjectId, SegmentId, ServerId, SessionId};

/// Bytes in each chunk of a segment transfer, except the last.
pub const CHUNK_BYTES: u64 = 4 << 20;
/// Chunks that one segment transfer has in flight.
pub const CHUNKS_IN_FLIGHT: usize = 6;

/// A request to a server's file store.
#[derive(Clone, Serialize, Deserialize)]
pub enum StorageRequest {
    /// Checks the objects and segments with `ids` that the catalog assigns to the server, and starts repair
    /// of the damaged. The first range includes the log's files. It fails unless the server applies `min_index` soon.
    Verify { ids: RangeInclusive<[u8; 16]>, min_index: u64 },
    /// Succeeds if the server has space for new files.
    CheckSpace,
    /// Reads a range of a fragment, of a segment, or of the received chunks of a segment.
    Read { key: FileKey, range: Range<u64> },
    /// Writes and fsyncs a fragment.
    WriteFragment { file: NewFile, data: Bytes },
    /// Writes one chunk of a segment. Chunks may arrive in any order, and more than once.
    WriteChunk { file: NewFile, chunk_index: u64, source: ChunkSource },
    /// Verifies and fsyncs a segment whose chunks have all been written.
    FinishSegment(NewFile),
    /// Asks for the session under which a file was stored.
    GetSession(FileKey),
    /// Asks for some of the files that the server considers garbage. Those that a reader may
    /// still need are included only if `includes_recent`. The server keeps `deposit`.
    ListGarbage { includes_recent: bool, deposit: StoredHead },
    /// Deletes those of the files that the server still considers garbage. Only for gateways.
    DeleteFiles(Vec<(FileKey, SessionId)>),
    /// Like `Verify`, for one segment. If `is_forged`, the server replaces it whatever it finds.
    ScrubSegment { segment: SegmentId, is_forged: bool },
    /// Makes the server hold a replica of these segments for the next minute, because the gateway
    /// does not reach their other holders.
    KeepReplicas(Vec<SegmentId>),
    /// Replaces the lease of the client `holder`, or ends it. From cluster version 11.
    SetReadLease { holder: u64, lease: Option<ReadLease> },
    /// Asks for the catalog versions that leases cover. From cluster version 11.
    ListLeasedVersions,
    /// Like `ListGarbage` with `includes_recent`, for the first files that follow `after` in the
    /// order of their keys. From cluster version 11.
    ListGarbageAfter { after: Option<FileKey>, deposit: StoredHead },
}

/// The successful response to a [`StorageRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StorageResponse {
    /// Has one problem for each missing or corrupt file.
    Verified { file_count: u64, byte_count: u64, problems: Vec<String> },
    /// Answers [`StorageRequest::Read`].
    Data(Bytes),
    /// Answers [`StorageRequest::GetSession`].
    Session(SessionId),
    /// Answers [`StorageRequest::ListGarbage`], with each author's last deposit.
    Garbage { files: Vec<(FileKey, SessionId)>, deposits: Vec<StoredHead> },
    /// Answers the other requests.
    Done,
    /// Answers [`StorageRequest::SetReadLease`] and [`StorageRequest::ListLeasedVersions`].
    LeasedVersions(Vec<Range<u64>>),
}

/// A gateway's head, which a server keeps beside its files, where no leader can roll it back. Only a
/// gateway whose chain includes every deposit of a server orders deletions there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredHead {
    /// Identifies the gateway's process, so that a restart with an old disk replaces no later head.
    pub author: u64,
    /// The encrypted head.
    pub ciphertext: Bytes,
}

/// Identifies a file on one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileKey {
    /// The object or the segment.
    pub id: FileId,
    /// The generation of the object's layout. 0 for a segment.
    pub generation: u64,
}

impl FileKey {
    /// Returns the key of a server's fragment of `object`.
    pub fn for_fragment(object: ObjectId, generation: u64) -> Self {
        Self { id: FileId::Object(object), generation }
    }

    /// Returns the key of a server's replica of `segment`.
    pub fn for_segment(segment: SegmentId) -> Self {
        Self { id: FileId::Segment(segment), generation: 0 }
    }
}

impl std::fmt::Display for FileKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.id {
            FileId::Object(object) => write!(formatter, "fragment of object {object}"),
            FileId::Segment(segment) => write!(formatter, "segment {segment}"),
        }
    }
}

/// A file that a server is asked to store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFile {
    /// A server never overwrites the file with this key.
    pub key: FileKey,
    /// The size of the fragment or segment in bytes.
    pub length: u64,
    /// The server keeps the file at least until this session closes.
    pub session: SessionId,
    /// The incarnation that the writer will record as the holder. Any other refuses the file.
    pub server: ServerId,
    /// Selects [`DiskReserve::Redistribution`]. Otherwise the task of `session` selects the reserve.
    pub is_repair: bool,
}

impl NewFile {
    /// Returns the number of chunks in the file.
    pub fn count_chunks(&self) -> u64 {
        self.length.div_ceil(CHUNK_BYTES)
    }

    /// Returns the byte range of a chunk. `chunk_index` must be less than the chunk count.
    pub fn get_chunk_range(&self, chunk_index: u64) -> Range<u64> {
        let start = chunk_index * CHUNK_BYTES;
        start..start + CHUNK_BYTES.min(self.length - start)
    }
}

/// The free space that a new file must leave on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskReserve {
    /// For a seal, a merge or a collection, without which no deletion frees anything. The rest is the log's.
    Compaction,
    /// For new data, and for the repair of an object that is not durable.
    Upload,
    /// For a copy that no object's durability needs, so that it cannot make other writes fail.
    Redistribution,
}

impl DiskReserve {
    /// Returns the size on a disk of `total_bytes`.
    pub fn count_bytes(self, total_bytes: u64) -> u64 {
        let upload_bytes = (total_bytes / 20).min(1 << 30);
        match self {
            Self::Compaction => upload_bytes / 2,
            Self::Upload => upload_bytes,
            Self::Redistribution => upload_bytes * 4,
        }
    }
}

/// Where a server gets a chunk.
#[derive(Clone, Serialize, Deserialize)]
pub enum ChunkSource {
    /// From the request.
    Inline(Bytes),
    /// From the member with this server number.
    Peer(u16),
}
