//! Limits of one gateway. Limits of documents and queries are in [`sealdex_protocol::limits`].

use std::time::Duration;

/// Bytes of a put or batch body, or of an import line. The largest content fits in base64.
pub const MAX_DOCUMENT_JSON_BYTES: usize = 1536 << 20;
/// Strings in such a body or line. A short string takes ten times its size once it is parsed.
pub const MAX_JSON_STRINGS: usize = 20_000_000;
/// Bytes of any other JSON body.
pub const MAX_REQUEST_JSON_BYTES: usize = 1 << 20;
/// Required terms of one search that `explain` examines.
pub const MAX_EXPLAINED_TERMS: usize = 64;
/// Searches of one multi-search.
pub const MAX_SEARCHES_PER_REQUEST: usize = 256;
/// Bytes of a multipart form outside its file.
pub const MAX_FORM_OVERHEAD_BYTES: usize = 64 << 20;
/// Bytes of the IDs of one request for import buckets.
pub const MAX_BUCKET_REQUEST_BYTES: usize = 16 << 20;
/// How long an import, a restore or a backup in progress waits for more memory, and an upload for
/// the memory of other users.
pub const TRANSFER_MEMORY_TIMEOUT: Duration = Duration::from_secs(30);
/// Peak bytes that an import or a restore allocates for each byte of a file, or of its base64.
pub const MEMORY_PER_FILE_BYTE: usize = 4;
/// Peak bytes that a request allocates for each byte of JSON or extracted text
/// (`journal/decisions/resources/memory-budget.md`).
pub const MEMORY_PER_TEXT_BYTE: usize = 8;
/// Further bytes for each quote, `[` and `{` of its JSON.
pub const MEMORY_PER_JSON_DELIMITER: usize = 32;
/// A parser process, besides [`MEMORY_PER_FILE_BYTE`] for its file.
pub const MEMORY_PER_PARSER: usize = 32 << 20;
/// A tesseract process with the image of one page.
pub const MEMORY_PER_OCR_PROCESS: usize = 128 << 20;
/// The chunks that a read of a large content has requested, queued or begun to send.
pub const MAX_CONTENT_READ_MEMORY_BYTES: usize = 48 << 20;
/// The objects that an upload of a large content is filling, encoding or sending.
pub const MAX_CONTENT_UPLOAD_MEMORY_BYTES: usize = 128 << 20;
/// The records that a change or an export by query holds at once, besides its list of matches.
pub const MEMORY_PER_QUERY_REQUEST: usize = 40 << 20;
/// A request that needs at most this memory is bounded by the concurrency limits alone, so large
/// requests cannot cause searches and small updates to be refused.
pub const MAX_UNRESERVED_BYTES: usize = 32 << 10;
/// Bytes of an `Idempotency-Key` header.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 1024;

/// Open HTTP connections. Near this limit the oldest ones close after their current request.
pub const MAX_CONNECTIONS: usize = 32_768;
/// The read buffer of a connection, which bounds a request's head. A small memory budget lowers it,
/// and then the number of connections.
pub const CONNECTION_BUFFER_BYTES: std::ops::RangeInclusive<usize> = 64 << 10..=408 << 10;
/// The read buffers of all connections take at most this fraction of the memory budget.
pub const BUDGET_BYTES_PER_BUFFER_BYTE: usize = 4;
/// One user's searches, gets and status requests in progress.
pub const MAX_CONCURRENT_READS: usize = 8192;
/// How many of those run. The others wait, so that they do not delay other users.
pub const MAX_RUNNING_READS: usize = 512;
/// How many run while their latency exceeds the target.
pub const MIN_RUNNING_READS: usize = 8;
/// The same for searches with phrases, proximity or prefixes, which have their own queue.
pub const MIN_RUNNING_TEXT_SEARCHES: usize = 4;
/// The least target for the time until a response head. The target is twice the unloaded latency.
pub const MIN_TARGET_LATENCY: Duration = Duration::from_millis(100);
/// The greatest such target.
pub const MAX_TARGET_LATENCY: Duration = Duration::from_millis(500);
/// The time from the head of a read to the head of its response, in all queues and retries.
pub const READ_TIMEOUT: Duration = Duration::from_secs(150);
/// How often a half-closed connection with a pending read is checked for a reset.
pub const DISCONNECT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How often that connection, or one with a pipelined request, is sent a byte that would cause a reset.
pub const DISCONNECT_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which the weight of a user's past requests falls by a factor of e.
pub const USAGE_DECAY_PERIOD: Duration = Duration::from_secs(10);
/// One user's puts, deletes and batches in progress.
pub const MAX_CONCURRENT_UPDATES: usize = 4096;
/// How many of those run.
pub const MAX_RUNNING_UPDATES: usize = 1024;
/// The readable text that one request returns of a document.
pub const MAX_DISPLAYED_TEXT_BYTES: usize = 4 << 20;

/// The hits in the reply to one search.
pub const MAX_HITS_PER_SEARCH: usize = 1000;
/// The excerpts of one hit.
pub const MAX_EXCERPTS_PER_HIT: usize = 10;
/// The hits of one search that are read at once.
pub const MAX_CONCURRENT_HIT_READS: usize = 32;

/// If the text of a larger file is not stored, its excerpts come from its indexed words.
pub const MAX_EXCERPTED_FILE_BYTES: u64 = 4 << 20;

/// How long a reader waits for the OCR of a scan, before getting its indexed words instead.
pub const READING_OCR_TIMEOUT: Duration = Duration::from_secs(20);

/// One user's multipart uploads and text reads in progress. Each one spools a file to the data directory.
pub const MAX_CONCURRENT_UPLOADS: usize = 64;
/// One user's imports, exports and changes by query in progress; also its backups and restores.
pub const MAX_CONCURRENT_TRANSFERS: usize = 8;
/// One user's other administrative requests in progress.
pub const MAX_CONCURRENT_ADMINISTRATION: usize = 64;
/// One user's running expensive searches, while other users are active.
pub const MAX_LARGE_SEARCHES_PER_USER: usize = 2;
/// The same while no other is. It leaves half of the gateway's permits for a newcomer.
pub const MAX_LARGE_SEARCHES_OF_LONE_USER: usize = 16;
/// How long a user counts as active after a request.
pub const USER_ACTIVITY_PERIOD: Duration = Duration::from_secs(1);
/// How long a queue of requests may take to drain. It outlasts a change of leader.
pub const BURST_QUEUE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a request waits in a queue that has not drained in that time.
pub const OVERLOAD_QUEUE_TIMEOUT: Duration = Duration::from_millis(500);
/// How many requests wait in such a queue for each one that runs.
pub const WAITING_PER_RUNNING_REQUEST: usize = 2;
/// How many may wait in it however few run.
pub const MIN_OVERLOAD_QUEUE_LENGTH: usize = 512;
/// Responses with status 429 beyond this rate are delayed. It takes about a tenth of the CPU.
pub const REFUSALS_PER_CORE_SECOND: u32 = 2000;
/// The longest such delay.
pub const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(5);
/// The least time between the barriers of `/health`, and between those of unknown API keys.
pub const SHARED_BARRIER_INTERVAL: Duration = Duration::from_millis(50);

/// How long a starting gateway refuses connections while it loads tables and resident indexes.
pub const INDEX_LOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a connection may take to send a request head, including idle time before it.
pub const REQUEST_HEAD_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a client may send or read nothing in the middle of a body.
pub const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Bytes of an unread request body that are discarded to keep its connection open.
pub const MAX_DISCARDED_BODY_BYTES: usize = 8 << 10;
/// How long a response waits for those bytes.
pub const DISCARDED_BODY_TIMEOUT: Duration = Duration::from_millis(100);
/// How long input is discarded after the last response of a connection.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a TLS handshake may take.
pub const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Bytes that the built-in API key must have.
pub const MIN_API_KEY_BYTES: usize = 16;
/// API keys, groups, walls and people of a cluster.
pub const MAX_DIRECTORY_ENTRIES: usize = 50_000;
/// Their total size as JSON. They are part of the replicated state.
pub const MAX_DIRECTORY_BYTES: usize = 64 << 20;
/// How many of those entries may be directory rules.
pub const MAX_DIRECTORY_RULES: usize = 20_000;
/// The total size of the directory rules as JSON.
pub const MAX_DIRECTORY_RULE_BYTES: usize = 8 << 20;
/// Bytes of the labels that the rules give to one directory, with repeats.
pub const MAX_DIRECTORY_LABEL_BYTES: usize = 1 << 20;
/// Callers whose rights a gateway keeps in memory.
pub const MAX_CACHED_CALLERS: usize = 50_000;
/// One person's revoked sessions that have not expired. One more revokes all of their tokens.
pub const MAX_REVOKED_SESSIONS: usize = 64;
/// How long a revocation outlasts its session, because the clocks of gateways differ.
pub const REVOKED_SESSION_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// Sign-ins that are waiting for the identity provider.
pub const MAX_CONCURRENT_SIGN_INS: usize = 64;
/// How long one request to the identity provider may take.
pub const PROVIDER_TIMEOUT: Duration = Duration::from_secs(10);
/// Bytes in the name of an API key, a person, a group or a wall.
pub const MAX_NAME_BYTES: usize = 128;
/// Keywords in `require` and `deny` of one API key together.
pub const MAX_RULE_KEYWORDS: usize = 4096;
/// Terms to which the ranges in `deny` of one wall or API key expand. Each takes about 500 bytes.
pub const MAX_RULE_RANGE_TERMS: usize = 100_000;
/// The same for all walls and API keys together.
pub const MAX_DIRECTORY_RANGE_TERMS: usize = 500_000;
/// Bytes of audit records that wait for the disk.
pub const MAX_AUDIT_BUFFER_BYTES: usize = 64 << 20;
/// Bytes in a message with the head of another gateway.
pub(crate) const MAX_HEAD_MESSAGE_BYTES: usize = 1024;

/// The name of a backup in a store is one segment of a path.
pub(crate) const MAX_BACKUP_NAME_BYTES: usize = 128;

/// Returns the size of a job's part for `total_bytes`: enough parts for all gateways, each of which
/// takes about a minute at most to repeat.
pub(crate) fn choose_part_bytes(total_bytes: u64) -> u64 {
    (total_bytes / 64).clamp(4 << 20, 8 << 30)
}
