//! openraft's storage traits for the [`LogStore`].
//!
//! The assertions also run in release builds. Each stops the server before the files change.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use sealdex_protocol::codec::measure_bytes;

use super::LogStore;
use crate::log::disk::wal::count_entries_before;
use crate::log::types::{Entry, LogId, Types, Vote};

/// A replication message takes no further entry once it has this many bytes.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

impl RaftLogReader<Types> for Arc<LogStore> {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.memory.lock().iter_entries(range).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut message_bytes = 0;
        let has_capacity = |entry: &&Entry| {
            let previous_bytes = message_bytes;
            message_bytes += measure_bytes(entry);
            previous_bytes < MAX_MESSAGE_BYTES
        };
        Ok(self.memory.lock().iter_entries(start..end).take_while(has_capacity).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for Arc<LogStore> {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.memory.lock().purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let stored_term = self.term.fetch_max(vote.leader_id.term, Ordering::SeqCst);
        assert!(stored_term <= vote.leader_id.term, "vote {vote} precedes term {stored_term}");
        self.update_durably(|memory| memory.vote = Some(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.update_memory(callback, |memory| {
            for entry in entries {
                if let Some(last) = memory.get_last_log_id() {
                    let is_next = entry.log_id > last && entry.log_id.index == last.index + 1;
                    assert!(is_next, "entry {} does not follow entry {last}", entry.log_id);
                }
                memory.pending.include_index(Some(entry.log_id.index));
                memory.entries.push_back(entry);
            }
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.update_memory(IOFlushed::noop(), |memory| {
            let purged = memory.purged;
            assert!(
                purged.next_index() <= last_log_id.next_index(),
                "truncation after {last_log_id:?} removes committed {purged:?}"
            );
            let count = count_entries_before(&memory.entries, last_log_id.next_index());
            memory.entries.truncate(count);
        });
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.update_memory(IOFlushed::noop(), |memory| {
            let count = count_entries_before(&memory.entries, log_id.index + 1);
            memory.entries.drain(..count);
            memory.purged = memory.purged.max(Some(log_id));
        });
        Ok(())
    }
}
