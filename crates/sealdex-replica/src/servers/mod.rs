//! Requests to the servers' files: segments, objects and garbage.

mod assignment;
mod check_pacing;
mod envelopes;
mod extents;
mod fanout;
mod free_space;
mod garbage;
mod object_audit;
mod objects;
mod pins;
mod reachable_replicas;
mod read_leases;
mod rebalancing;
mod removal_check;
mod replicas;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use assignment::{Assignment, SegmentIndexes};
pub use envelopes::Payload;
pub use extents::{Extent, Extents};
pub use fanout::{Fanout, SegmentReply};
pub use object_audit::FalseHolders;
pub use objects::{Layouts, ObjectWriter};
use parking_lot::Mutex;
pub use pins::CatalogPin;
pub use rebalancing::FailedServers;
use sealdex_protocol::ObjectId;
use sealdex_protocol::limits::MAX_OBJECT_BYTES;
use sealdex_transport::pacing::Pacer;
use tokio::sync::Semaphore;

use crate::context::Context;
use crate::log::Log;

/// All servers answer a read at once. More bytes in flight than this overflow the network's queues.
const MAX_TRANSFER_BYTES: usize = 64 << 20;

/// Writes, reads, audits and deletes the files that the [`Log`] lists.
pub struct Servers {
    context: Arc<Context>,
    log: Arc<Log>,
    /// Objects with a verified layout, of which a holder has returned wrong bytes.
    suspect_objects: Mutex<BTreeSet<ObjectId>>,
    /// Bytes of the objects whose fragments may all be in memory.
    checked_bytes: Semaphore,
    /// Paces the reads of those objects.
    pacer: Pacer,
    /// Bytes of large objects that may be in transfer.
    transfer_bytes: Semaphore,
    is_full: AtomicBool,
    /// Locked before the replica's state.
    pins: Mutex<pins::Pins>,
}

impl Servers {
    /// Starts the tasks that check the files and delete garbage.
    pub fn start(context: &Arc<Context>, log: Arc<Log>) -> Arc<Self> {
        let servers = Arc::new(Self {
            context: context.clone(),
            log,
            suspect_objects: Mutex::default(),
            checked_bytes: Semaphore::new(MAX_OBJECT_BYTES),
            pacer: Pacer::default(),
            transfer_bytes: Semaphore::new(MAX_TRANSFER_BYTES),
            is_full: AtomicBool::new(false),
            pins: Mutex::default(),
        });
        context.spawn_task(servers.clone().run_garbage_collection());
        context.spawn_task(servers.clone().control_pacer());
        context.spawn_task(servers.clone().run_object_audits());
        context.spawn_task(servers.clone().run_removal_checks());
        context.spawn_task(servers.clone().request_reachable_replicas());
        context.spawn_task(servers.clone().monitor_free_space());
        servers
    }
}
