//! The write-ahead log: blocking access to the `raft-log` crate.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use openraft::LogIdOptionExt;
use raft_log::RaftLog;
use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::codeq::{Decode, Encode};
use sealdex_protocol::codec;
use sealdex_protocol::priority::{ThreadPriority, set_thread_priority};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::create_corruption_error;
use crate::log::types::{Entry, LogId, Vote};

const MAX_CHUNK_BYTES: usize = 4 << 20;
const MAX_CHUNK_RECORDS: usize = 8192;

/// The contents of a log, or what to add to one.
#[derive(Default)]
pub(super) struct Records {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub entries: VecDeque<Entry>,
}

pub(super) struct Wal(RaftLog<WalTypes>);

impl Wal {
    /// Opens the log in the existing directory `path` and checks every record's checksum.
    pub fn open(path: &Path) -> io::Result<Self> {
        let directory = path.to_str().ok_or_else(|| io::Error::other("the path is not UTF-8"))?;
        let mut config = raft_log::Config::new(directory);
        config.wal.read_buffer_size = Some(64 << 10);
        config.wal.chunk_max_size = Some(MAX_CHUNK_BYTES);
        config.wal.chunk_max_records = Some(MAX_CHUNK_RECORDS);
        // `LogStore` does the batching and the caching.
        config.wal.flush_batch_wait = Some(Duration::ZERO);
        config.log_cache_max_items = Some(0);
        let mut wal = match RaftLog::open(Arc::new(config)) {
            // The operating system never reports `Other`: the records contradict each other.
            Err(error) if error.kind() == io::ErrorKind::Other => {
                return Err(create_corruption_error(error));
            }
            result => Self(result?),
        };
        // After a crash of the process, the last records may be in the page cache only.
        wal.sync_records()?;
        Ok(wal)
    }

    pub fn read_records(&self) -> io::Result<Records> {
        let entries = self.0.read(0, u64::MAX).map(|record| Ok(record?.1.0));
        let entries: VecDeque<Entry> = entries.collect::<io::Result<_>>()?;
        let purged = self.get_purged();
        // `raft-log` cannot tell a missing first chunk from one that it has deleted.
        let expected_indexes = purged.next_index()..self.get_last_entry().next_index();
        if !entries.iter().map(|entry| entry.log_id.index).eq(expected_indexes) {
            return Err(create_corruption_error("the first entries of the log are missing"));
        }
        Ok(Records { vote: self.get_vote(), purged, entries })
    }

    /// Returns the ID of the last entry that is not purged.
    pub fn get_last_entry(&self) -> Option<LogId> {
        self.0.log_state().last().map(|last| last.0).filter(|&last| Some(last) != self.get_purged())
    }

    pub fn get_write_count(&self) -> u64 {
        self.0.log_state().user_data.as_ref().map_or(0, |count| count.0)
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.0.on_disk_size()
    }

    /// Removes the entries from `index` on. The next `write_records` makes that durable.
    pub fn truncate_entries(&mut self, index: u64) -> io::Result<()> {
        self.0.truncate(index).map(drop)
    }

    /// Starts a new chunk file. Only earlier chunks are deleted when their entries are purged.
    pub fn rotate_chunk(&mut self) -> io::Result<()> {
        // `raft-log` rotates only a full chunk, and this record is idempotent.
        let write_count = self.get_write_count();
        // This takes milliseconds, for which request threads on the same core would wait.
        let fill_chunk = || {
            set_thread_priority(ThreadPriority::Large);
            (0..MAX_CHUNK_RECORDS).try_for_each(|_| self.set_write_count(write_count))
        };
        thread::scope(|scope| {
            let handle = thread::Builder::new().spawn_scoped(scope, fill_chunk)?;
            handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Adds `records` with one fsync.
    pub fn write_records(&mut self, records: Records) -> io::Result<()> {
        let vote = records.vote.filter(|&vote| Some(vote) != self.get_vote());
        let is_counted = vote.is_some() || !records.entries.is_empty();
        if let Some(vote) = vote {
            self.0.save_vote(Field(vote))?;
        }
        if let Some(purged) = records.purged.filter(|&purged| Some(purged) != self.get_purged()) {
            self.0.purge(Field(purged))?;
        }
        self.0
            .append(records.entries.into_iter().map(|entry| (Field(entry.log_id), Field(entry))))?;
        // The count comes last, so that losing any of these records also loses the count.
        if is_counted {
            self.set_write_count(self.get_write_count() + 1)?;
        }
        self.sync_records()
    }

    fn get_vote(&self) -> Option<Vote> {
        self.0.log_state().vote().map(|vote| vote.0)
    }

    fn get_purged(&self) -> Option<LogId> {
        self.0.log_state().purged().map(|purged| purged.0)
    }

    fn set_write_count(&mut self, write_count: u64) -> io::Result<()> {
        self.0.save_user_data(Some(Field(write_count))).map(drop)
    }

    /// Waits for the fsync and for the deletion of purged chunks.
    fn sync_records(&mut self) -> io::Result<()> {
        let (sender, receiver) = sync_channel(1);
        let submission = self.0.flush(true, Some(sender));
        // The worker's error names the cause, while a failed submission only says that it stopped.
        self.0.wait_worker_idle()?;
        submission?;
        receiver.recv().map_err(io::Error::other)?
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct WalTypes;

impl raft_log::Types for WalTypes {
    type LogId = Field<LogId>;
    type LogPayload = Field<Entry>;
    type Vote = Field<Vote>;
    type UserData = Field<u64>;
    type Callback = SyncSender<io::Result<()>>;

    fn log_index(log_id: &Self::LogId) -> u64 {
        log_id.0.index
    }

    fn payload_size(_: &Self::LogPayload) -> u64 {
        size_of::<Entry>() as u64
    }
}

/// A value in a record: its length, the complement of its length, and its encoding.
///
/// `raft-log` takes a record that ends beyond its file for a torn write and truncates the file
/// there. The complement makes a damaged length an error instead.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Field<T>(T);

impl<T: Serialize> Encode for Field<T> {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        let bytes = codec::encode(&self.0);
        let length = u32::try_from(bytes.len()).map_err(io::Error::other)?;
        let header_bytes = (length, !length).encode(&mut writer)?;
        writer.write_all(&bytes)?;
        Ok(header_bytes + bytes.len())
    }
}

impl<T: DeserializeOwned> Decode for Field<T> {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        let (length, complement) = <(u32, u32)>::decode(&mut reader)?;
        if length != !complement {
            return Err(create_corruption_error("the length of a field is damaged"));
        }
        let mut bytes = vec![0; length as usize];
        reader.read_exact(&mut bytes)?;
        codec::decode(&bytes).map(Self).map_err(create_corruption_error)
    }
}
