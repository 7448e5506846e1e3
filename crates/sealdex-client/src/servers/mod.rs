//! Requests to the servers' files: segments, objects, garbage, and the table of server health.

mod assignment;
mod envelopes;
mod extents;
mod fanout;
mod garbage;
mod health;
mod object_audit;
mod objects;
mod quarantine;
mod reachable_replicas;
mod removal_check;
mod replicas;

use std::collections::BTreeSet;

pub(crate) use assignment::{Assignment, SegmentIndexes};
pub(crate) use envelopes::Payload;
pub(crate) use extents::{Extent, Extents};
pub(crate) use fanout::{Fanout, SegmentReply};
pub(crate) use objects::{Layouts, ObjectWriter};
use parking_lot::Mutex;
pub(crate) use quarantine::FailedChecks;
use sealdex_protocol::ObjectId;
use sealdex_protocol::limits::MAX_OBJECT_BYTES;
use tokio::sync::Semaphore;

/// All servers answer a read at once. More bytes in flight than this overflow the network's queues.
const MAX_TRANSFER_BYTES: usize = 64 << 20;

pub(crate) struct Servers {
    pub health: health::ServerHealth,
    /// Objects with a verified layout, of which a holder has returned wrong bytes.
    suspect_objects: Mutex<BTreeSet<ObjectId>>,
    /// Bytes of the objects whose fragments may all be in memory.
    checked_bytes: Semaphore,
    /// Bytes of large objects that may be in transfer.
    transfer_bytes: Semaphore,
}

impl Default for Servers {
    fn default() -> Self {
        Self {
            health: Default::default(),
            suspect_objects: Mutex::default(),
            checked_bytes: Semaphore::new(MAX_OBJECT_BYTES),
            transfer_bytes: Semaphore::new(MAX_TRANSFER_BYTES),
        }
    }
}
