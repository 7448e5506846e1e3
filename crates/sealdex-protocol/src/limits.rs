//! Limits on input and on replicated state.

/// Bytes in a document ID.
pub const MAX_ID_BYTES: usize = 1024;
/// Bytes in a keyword.
pub const MAX_KEYWORD_BYTES: usize = 256;
/// Distinct keywords in a document, the words of its content included.
pub const MAX_DOCUMENT_KEYWORDS: usize = 1_000_000;
/// Bytes of content in a document.
pub const MAX_CONTENT_BYTES: u64 = 1 << 30;
/// Replaces [`MAX_CONTENT_BYTES`] for a mailbox or an archive, which no process holds in memory.
pub const MAX_CONTAINER_BYTES: u64 = 64 << 30;
/// Bytes in the name or the media type of a file.
pub const MAX_FILE_NAME_BYTES: usize = 4096;
/// Keywords in a search, alternatives and excluded keywords included.
pub const MAX_SEARCH_KEYWORDS: usize = 4096;
/// IDs in a page. A search without a limit streams any number.
pub const MAX_PAGE_IDS: usize = 1_000_000;
/// Postings that the large searches of a client have requested and not yet decoded.
pub const MAX_POSTINGS_IN_FLIGHT: usize = 32 << 20;
/// How long a search waits for the outdated documents that it depends on to be indexed again.
pub const REINDEXING_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);
/// Operations in a batch.
pub const MAX_BATCH_OPERATIONS: usize = 10_000;
/// Bytes of IDs and keywords in a batch.
pub const MAX_BATCH_RECORD_BYTES: usize = 128 << 20;
/// Documents in one batch of a change by query.
pub const MAX_MATCH_BATCH_DOCUMENTS: usize = 2000;
/// Such a batch takes no further document once its records have this size.
pub const MAX_MATCH_BATCH_BYTES: usize = 8 << 20;
/// How long a conditional update is repeated while other updates overtake it.
pub const CONTENTION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);
/// How long an update takes in all, besides the time for its size at [`MIN_UPDATE_BYTES_PER_SECOND`].
pub const UPDATE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(70);
/// See [`UPDATE_TIMEOUT`].
pub const MIN_UPDATE_BYTES_PER_SECOND: usize = 1 << 18;
/// How long an update waits for the search of the holds, before it reads the records instead.
pub const HOLD_COVERAGE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
/// Bytes in the name of a hold.
pub const MAX_HOLD_NAME_BYTES: usize = 128;
/// Bytes in the names and queries of all holds.
pub const MAX_HOLD_TABLE_BYTES: usize = 1 << 20;

/// Plaintext bytes in a full object.
pub const OBJECT_BYTES: usize = 32 << 20;
/// Bytes in a stored object, which include its authentication tags.
pub const MAX_OBJECT_BYTES: usize = OBJECT_BYTES + OBJECT_BYTES / 32;
/// Bytes in a frame between two processes.
pub const MAX_FRAME_BYTES: usize = 256 << 20;
/// Bytes of commands in the reply to a barrier's sync, of which a gateway has many in flight.
pub const MAX_SYNC_BYTES: usize = 512 << 10;
/// Bytes of a state, a Raft snapshot or a backlog of commands that travel in one message.
pub const CHUNK_BYTES: usize = 4 << 20;
/// Bytes of an encoded state, snapshot or backlog. The object table of 100 TB has a sixteenth of this.
pub const MAX_STATE_BYTES: u64 = 2 << 30;
/// Bytes of records in the tail, above which only its reserve takes updates until a seal.
pub const MAX_TAIL_BYTES: u64 = 96 << 20;
/// The tail with its reserve, of which 32 MiB remain after the largest batch.
pub const MAX_TAIL_WITH_RESERVE_BYTES: u64 = 256 << 20;
/// The tail's own part of the state, above which the reserve takes no update.
pub const MAX_INLINE_TAIL_BYTES: u64 = MAX_FRAME_BYTES as u64 / 2;
/// Bytes of the reserve that one gateway grants one user between two seals.
pub const MAX_USER_RESERVE_BYTES: u64 = 8 << 20;
/// Sessions that are open at once.
pub const MAX_SESSIONS: usize = 4096;
/// Object IDs of all open scans, above which no further scan opens. They take 64 MiB of the state.
pub const MAX_SCAN_OBJECTS: usize = 1 << 22;
/// Number of commands for which a request ID is remembered.
pub const DEDUPLICATION_WINDOW: u64 = 1 << 18;
/// The smallest window that tests may set instead.
pub const MIN_DEDUPLICATION_WINDOW: u64 = 16;
/// Jobs that are open at once. A further one expires the one that has been interrupted the longest.
pub const MAX_OPEN_JOBS: usize = 4096;
/// Ended jobs that the state remembers.
pub const MAX_ENDED_JOBS: usize = 4096;
/// Seals whose writes the state keeps for open jobs. A job that needs more cannot be resumed.
pub const MAX_RECORDED_SEALS: usize = 16_384;
/// Documents in the writes of those seals. A retry needs 33 bytes of memory for each.
pub const MAX_RECORDED_WRITES: u64 = 1 << 23;
/// Number of commands by which the head in an authenticator may precede its command.
pub const DIGEST_WINDOW: usize = 1 << 16;
/// Gateways and other clients whose last commands the state remembers.
pub const MAX_AUTHORS: usize = 1024;
/// How long a server waits for an index whose digest a gateway requests.
pub const DIGEST_WAIT: std::time::Duration = std::time::Duration::from_millis(500);
/// How long servers ignore a leader that a gateway has deposed.
pub const DEPOSITION_PERIOD: std::time::Duration = std::time::Duration::from_secs(3);
/// Copies of a segment.
pub const SEGMENT_REPLICAS: usize = 3;
/// The leader closes a session that was not renewed for this long.
pub const SESSION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);
/// Replaces [`SESSION_TIMEOUT`] for a session that users' requests are waiting for.
pub const BLOCKING_SESSION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);
/// How often the owner of a session renews it.
pub const SESSION_RENEWAL_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);
/// Gateways in the membership, revoked ones included.
pub const MAX_GATEWAYS: usize = 4096;
/// Bytes in the name of a zone.
pub const MAX_ZONE_BYTES: usize = 64;
