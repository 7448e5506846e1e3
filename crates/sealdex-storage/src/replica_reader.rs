//! Reads the ranges of a file that several servers hold.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use sealdex_protocol::membership::Member;
use sealdex_protocol::storage_message::FileKey;
use sealdex_transport::transfer::read_from_any;
use sealdex_transport::{Connections, Lane};

use super::{Failures, read_file};

/// Stays with one server until that fails or is slower than another.
pub struct ReplicaReader<'a> {
    connections: &'a Connections,
    sources: Vec<&'a Member>,
    /// The index of the source that has sent the last range.
    first_index: AtomicUsize,
}

impl<'a> ReplicaReader<'a> {
    /// Returns a reader that starts with the first of `sources`.
    pub fn new(connections: &'a Connections, sources: impl Iterator<Item = &'a Member>) -> Self {
        Self { connections, sources: sources.collect(), first_index: AtomicUsize::new(0) }
    }

    /// Fails only if every source does.
    pub async fn read_range(&self, key: FileKey, range: Range<u64>) -> Result<Bytes, Failures> {
        let (cause, range) = (&Mutex::new(Failures::default()), &range);
        let first_index = self.first_index.load(Ordering::Relaxed);
        let indexes = (first_index..self.sources.len()).chain(0..first_index);
        let reads = Vec::from_iter(indexes.map(|index| async move {
            let server = &self.sources[index].address;
            let result = read_file(self.connections, server, key, range.clone(), Lane::Bulk).await;
            let data = result.map_err(|error| cause.lock().record_error(server, &error))?;
            self.first_index.store(index, Ordering::Relaxed);
            Ok::<_, ()>(data)
        }));
        let gate = self.connections.get_hedge_gate(Lane::Bulk);
        read_from_any(gate, range.end - range.start, reads).await.map_err(|_| cause.lock().clone())
    }
}
