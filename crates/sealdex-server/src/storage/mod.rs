//! A server's fragments and segments: storing, evaluating, repairing and deleting them.
//!
//! `docs/internals/storage.md` gives an overview.
//!
//! # Segments
//!
//! A gateway uploads a segment in 4 MiB chunks and sends each chunk once, to the replicas in turn.
//! The other two fetch it from that one. Each replica verifies its whole copy before it
//! acknowledges.
//!
//! Servers map segments into memory, and lock them there while a fifth of the memory stays
//! available: first the dictionaries and cross-tags of all segments, then their heaps, and the rest
//! only if all of it fits. Locking needs a high `RLIMIT_MEMLOCK`. Under a container's memory limit,
//! only dictionaries and cross-tags are locked, up to a fifth of it. Locks take at most a sixteenth
//! of `RLIMIT_AS`. Ordinary searches run on the
//! network thread, and expensive ones on at most half the cores. Requests for what does not fit
//! run on up to 128 threads, so that their disk reads overlap. So do all requests for what is not
//! locked, while the process incurs major page faults.
//!
//! Merges, imports, repair and `verify` [yield](background_io) the disk and the link to requests.
//! The scrub reads 4 MB a second, in steps of 1 MiB. A verification evicts the text lists that it has
//! read, unless they fit in memory.
//!
//! # Disk space
//!
//! Every upload belongs to a session in the log. A file is garbage when that session is closed and
//! the catalog does not list the file. Every 2 s each gateway asks the servers for their garbage,
//! checks it against its own verified state, and orders the deletions. So no space is freed while
//! no gateway runs. A server lists no file that a [read lease](sealdex_protocol::read_lease) may
//! cover. A purge instead waits for those readers, and then deletes all. A server removes the name at once, and frees
//! the blocks in steps of 8 MiB, because a large discard would block every fsync on its disk. The
//! log's chunks and a gateway's cache and large temporary files are freed in the same way. A server
//! that rejoins with an old disk keeps the files that the catalog still lists for its earlier
//! incarnation: they do not count as durable, but reads and repair use them.
//!
//! | Free space | Effect |
//! |---|---|
//! | Under 4 GiB (a fifth of a disk smaller than 20 GiB) | New segments go to other servers if those have space. The server refuses copies of segments, and fragments of objects that are durable already. |
//! | Under 1 GiB (a twentieth of such a disk) | It refuses uploads and repairs with "the server's disk is full". |
//! | Under half of that | It also refuses the files of seals, merges and collections. The rest is left to the log. |
//!
//! Updates continue while the full servers are a minority. Beyond that, gateways refuse puts, and keep
//! deletes and label changes in the log, so that deletions still free space.
//!
//! # Limits
//!
//! - With close to half the servers down, new objects are stored almost as full copies. They shrink
//!   after the servers return.
//! - After the loss of more than a third of a large cluster, restart the lost servers with empty
//!   disks rather than remove them. A removal must first encode every object at that high cost, and
//!   does not finish if the result does not fit.
//! - Gateways read about three times the size of each repaired object, which can limit the speed of
//!   a membership change.
//! - A read searches for up to 4 s for fragments that agree, using a random 16-bit digest of each.
//!   With `t` liars that are not quarantined yet, it needs `C(N, k - 1) / C(N - t, k - 1)` trials
//!   on average. For a 100 kB object on one core, that took 0.09 s with 19 liars among 40 servers
//!   and 0.06 s with 20 among 100. With 25 among 100, 2 of 20 searches failed. Stop the suspected
//!   servers to read such an object.
//! - The scrub reads through the page cache. It finds damage on the disk only once the file is
//!   evicted.
//! - A media error in a mapped segment, or its truncation by another process, ends the server with
//!   `SIGBUS`. Delete the file and restart the server, and repair restores the replica.
//! - Each server has one file for each object, except for the small ones of recent updates.

mod background_io;
mod cached_io;
mod directory;
mod evaluation;
mod failed_files;
mod fragment_file;
mod garbage;
mod head_deposits;
mod locked_memory;
mod object_repair;
mod page;
mod page_commits;
mod page_file;
#[cfg(test)]
mod page_tests;
mod pools;
mod read_leases;
mod repair_session;
mod requested_replicas;
mod residency;
mod scrub;
mod segment_file;
mod segment_mapping;
mod segment_repair;
#[cfg(test)]
mod segment_tests;
mod segment_verifier;
mod suspect_files;
mod write_window;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use directory::Directory;
pub(crate) use head_deposits::HeadDeposits;
use pools::{BlockingPool, EvaluationPools, MAX_QUEUED_READS};
use read_leases::ReadLeases;
use requested_replicas::RequestedReplicas;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::limits::MAX_OBJECT_BYTES;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{
    ChunkSource, DiskReserve, FileKey, NewFile, StorageRequest, StorageResponse, StoredHead,
};
use sealdex_transport::panics::spawn_supervised;
use sealdex_transport::runtimes::get_bulk_runtime;
use sealdex_transport::waits::{WaitReason, begin_wait};
use sealdex_transport::{Connections, Lane};
use suspect_files::SuspectFiles;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use write_window::WriteWindow;

use crate::log::LogHandle;

/// Reads that run at once, and likewise writes. Concurrent fsyncs share a file system commit.
const FILE_THREADS: usize = 64;
/// Writes that may wait for a thread. Small fragments share a connection with searches, and this
/// keeps those that wait for a slow disk from exhausting the connection's request budget.
const MAX_QUEUED_WRITES: usize = 512;

/// A fragment, and where to send whether the page file has stored it.
type QueuedFragment = ((NewFile, Bytes), oneshot::Sender<Result<bool, ServerError>>);

/// The file store of one server.
pub struct Storage {
    directory: Directory,
    memory_budget_bytes: Option<u64>,
    log: LogHandle,
    connections: Connections,
    read_pool: BlockingPool,
    /// Also runs maintenance.
    write_pool: BlockingPool,
    chunk_window: WriteWindow,
    fragment_window: WriteWindow,
    page_queue: mpsc::Sender<QueuedFragment>,
    evaluation: EvaluationPools,
    suspect_files: SuspectFiles,
    failed_files: failed_files::FailedFiles,
    head_deposits: HeadDeposits,
    /// The files that neither the catalog nor a reader needs.
    expired_files: parking_lot::Mutex<Vec<FileKey>>,
    read_leases: ReadLeases,
    requested_replicas: RequestedReplicas,
    tasks: TaskTracker,
}

impl Storage {
    /// Opens or creates the store in `directory`, and maintains it until `shutdown` is cancelled.
    pub fn start(
        directory: impl Into<PathBuf>,
        memory_budget_bytes: Option<u64>,
        log: LogHandle,
        connections: Connections,
        shutdown: CancellationToken,
    ) -> io::Result<Arc<Self>> {
        let path: PathBuf = directory.into();
        // A server uploads only the fragments of repairs, to all servers at once.
        connections.get_upload_window().set_enabled(true);
        let (page_queue, queued_fragments) = mpsc::channel(MAX_QUEUED_WRITES);
        let storage = Arc::new(Self {
            head_deposits: HeadDeposits::open(&path),
            directory: Directory::open(path)?,
            memory_budget_bytes,
            log,
            connections,
            read_pool: BlockingPool::new(FILE_THREADS, MAX_QUEUED_READS),
            write_pool: BlockingPool::new(FILE_THREADS, MAX_QUEUED_WRITES),
            chunk_window: WriteWindow::default(),
            fragment_window: WriteWindow::default(),
            page_queue,
            evaluation: EvaluationPools::new(),
            suspect_files: SuspectFiles::default(),
            failed_files: Default::default(),
            expired_files: Default::default(),
            read_leases: ReadLeases::default(),
            requested_replicas: RequestedReplicas::default(),
            tasks: TaskTracker::new(),
        });
        let maintained = storage.clone();
        // Mapping, verifying or deleting a segment occupies a core for many milliseconds.
        let file_maintenance = storage.tasks.track_future(async move {
            tokio::join!(
                maintained.keep_segments_resident(),
                maintained.track_garbage(),
                maintained.store_head_deposits(),
                maintained.run_scrubber(),
            )
        });
        spawn_supervised(get_bulk_runtime(), &shutdown, file_maintenance);
        let runtime = &tokio::runtime::Handle::current();
        let writer = storage.clone();
        let page_commits = async move { writer.run_page_commits(queued_fragments).await };
        spawn_supervised(runtime, &shutdown, storage.tasks.track_future(page_commits));
        let maintained = storage.clone();
        let repairs = storage.tasks.track_future(async move {
            tokio::join!(
                maintained.monitor_page_faults(),
                maintained.run_segment_repair(),
                maintained.run_object_repair(),
            )
        });
        spawn_supervised(runtime, &shutdown, repairs);
        storage.tasks.close();
        Ok(storage)
    }

    /// After cancellation, waits until no task or thread uses the directory.
    pub async fn wait_for_shutdown(&self) {
        self.tasks.wait().await;
    }

    /// Returns the total size of the stored files.
    pub fn get_disk_bytes(&self) -> u64 {
        self.directory.get_total_bytes()
    }

    /// Returns the available and the total bytes of the file system.
    pub async fn read_disk_space(self: &Arc<Self>) -> Result<(u64, u64), ServerError> {
        self.run_blocking(&self.read_pool, |storage| storage.directory.read_disk_space()).await
    }

    /// Returns the heads that gateways have deposited.
    pub fn list_head_deposits(&self) -> Vec<StoredHead> {
        self.head_deposits.list_deposits()
    }

    /// Executes a request from a gateway or another server.
    pub async fn handle(
        self: &Arc<Self>,
        request: StorageRequest,
    ) -> Result<StorageResponse, ServerError> {
        match request {
            StorageRequest::Verify { ids, min_index } => {
                self.log.require_index(min_index).await?;
                return self.verify_assigned_files(ids).await;
            }
            StorageRequest::Read { key, range } => {
                return self.read_range(key, range).await.map(StorageResponse::Data);
            }
            StorageRequest::GetSession(key) => {
                let entry = self.directory.get_entry(key).ok_or(ServerError::NotFound)?;
                return Ok(StorageResponse::Session(entry.session));
            }
            StorageRequest::ListGarbage { includes_recent, deposit } => {
                self.head_deposits.add_deposit(deposit);
                let files = self.list_garbage(includes_recent).await?;
                let deposits = self.list_head_deposits();
                return Ok(StorageResponse::Garbage { files, deposits });
            }
            StorageRequest::ListGarbageAfter { after, deposit } => {
                self.head_deposits.add_deposit(deposit);
                let files = self.list_garbage_after(after).await?;
                let deposits = self.list_head_deposits();
                return Ok(StorageResponse::Garbage { files, deposits });
            }
            StorageRequest::SetReadLease { holder, lease } => {
                self.read_leases.set_lease(holder, lease);
                return Ok(StorageResponse::LeasedVersions(self.read_leases.list_versions()));
            }
            StorageRequest::ListLeasedVersions => {
                return Ok(StorageResponse::LeasedVersions(self.read_leases.list_versions()));
            }
            StorageRequest::DeleteFiles(files) => self.delete_in_groups(files).await?,
            StorageRequest::ScrubSegment { segment, is_forged } => {
                self.scrub_segment(segment, is_forged).await?
            }
            StorageRequest::KeepReplicas(segments) => {
                self.requested_replicas.add_segments(segments)
            }
            StorageRequest::CheckSpace => {
                self.access_files(Directory::check_writable).await?;
            }
            StorageRequest::WriteFragment { file, data } => {
                self.check_recipient(&file)?;
                self.write_fragment(file, data).await?;
            }
            StorageRequest::WriteChunk { file, chunk_index, source } => {
                self.write_chunk(file, chunk_index, source).await?;
            }
            StorageRequest::FinishSegment(file) => {
                let budget_bytes = self.memory_budget_bytes;
                self.access_files(move |directory| {
                    segment_file::finish(directory, &file, budget_bytes)
                })
                .await?;
            }
        }
        Ok(StorageResponse::Done)
    }

    async fn read_range(
        self: &Arc<Self>,
        key: FileKey,
        range: Range<u64>,
    ) -> Result<Bytes, ServerError> {
        if range.start > range.end || range.end - range.start > MAX_OBJECT_BYTES as u64 {
            let reason = format!("range {range:?} is reversed or exceeds {MAX_OBJECT_BYTES} bytes");
            return Err(ServerError::InvalidRequest { reason });
        }
        // A thread's wakeup costs more than such a read, and separates the responses to one gateway.
        if let Some(data) = fragment_file::read_cached(&self.directory, key, range.clone()) {
            return Ok(data);
        }
        let read = move |Self { directory, .. }: &Self| match key.id {
            FileId::Object(_) => fragment_file::read(directory, key, range),
            FileId::Segment(_) => segment_file::read(directory, key, range),
        };
        let _wait = begin_wait(WaitReason::FileRead);
        let result = self.run_blocking(&self.read_pool, read).await;
        result.inspect_err(|error| self.report_file_error(key, error))
    }

    async fn write_chunk(
        self: &Arc<Self>,
        file: NewFile,
        chunk_index: u64,
        source: ChunkSource,
    ) -> Result<(), ServerError> {
        self.check_recipient(&file)?;
        if chunk_index >= file.count_chunks() {
            let reason = format!("a file of {} bytes has no chunk {chunk_index}", file.length);
            return Err(ServerError::InvalidRequest { reason });
        }
        self.delay_chunk(&file, chunk_index).await;
        let data = match source {
            ChunkSource::Inline(data) => data,
            ChunkSource::Peer(number) => {
                let membership = self.log.read_state(|state| state.membership.clone());
                let peer = membership.get_member_by_number(number).ok_or_else(|| {
                    ServerError::NotReady {
                        reason: format!("server {number} is not a known member"),
                    }
                })?;
                let (connections, range) = (&self.connections, file.get_chunk_range(chunk_index));
                sealdex_storage::read_file(connections, &peer.address, file.key, range, Lane::Bulk)
                    .await
                    .map_err(|error| ServerError::NotReady {
                        reason: format!("server {number}: {error}"),
                    })?
            }
        };
        let _wait = begin_wait(WaitReason::FileWrite);
        self.write_file(file, data.len(), move |directory, step_bytes| {
            segment_file::write_chunk(directory, &file, chunk_index, &data, step_bytes)
        })
        .await
    }

    /// Runs `write` on a blocking thread, if the disk has the space that the session of `file` may use.
    /// It writes `byte_count` bytes, and gets the most that it may write between two fsyncs.
    async fn write_file(
        self: &Arc<Self>,
        file: NewFile,
        byte_count: usize,
        write: impl Fn(&Directory, usize) -> Result<(), ServerError> + Clone + Send + 'static,
    ) -> Result<(), ServerError> {
        loop {
            let (reserve, is_session_known) = self.log.read_state(|state| match file.is_repair {
                true => (DiskReserve::Redistribution, true),
                false => (state.get_disk_reserve(file.session), file.session.0 <= state.index),
            });
            let permit = self.admit_write(&file, byte_count as u64).await;
            let (write, step_bytes) = (write.clone(), permit.step_bytes);
            let admit_and_write = move |directory: &Directory| {
                directory.admit_file(&file, reserve).and_then(|()| write(directory, step_bytes))
            };
            let result = self.access_files(admit_and_write).await;
            drop(permit);
            match result {
                Err(ServerError::DiskFull) if !is_session_known => {
                    self.log.require_index(file.session.0).await?
                }
                result => return result,
            }
        }
    }

    fn check_recipient(&self, file: &NewFile) -> Result<(), ServerError> {
        let server = self.log.server_id();
        if file.server != server {
            return Err(ServerError::NotReady {
                reason: format!("it is {server}, not {}", file.server),
            });
        }
        // Its state no longer advances, so it would never collect the file.
        if self.log.is_refusing_leader() {
            let reason = "it stores no new file while it refuses the leader's log".into();
            return Err(ServerError::NotReady { reason });
        }
        Ok(())
    }

    /// Runs a write or a maintenance operation on a blocking thread.
    async fn access_files<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Directory) -> Result<T, ServerError> + Send + 'static,
    ) -> Result<T, ServerError> {
        self.run_blocking(&self.write_pool, |storage| operation(&storage.directory)).await
    }

    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        pool: &BlockingPool,
        operation: impl FnOnce(&Self) -> Result<T, ServerError> + Send + 'static,
    ) -> Result<T, ServerError> {
        let thread_permit = pool.reserve_thread().await?;
        let storage = self.clone();
        let task = self.tasks.spawn_blocking(move || {
            let _thread_permit = thread_permit;
            operation(&storage)
        });
        task.await.map_err(|error| ServerError::Internal { reason: error.to_string() })?
    }
}
