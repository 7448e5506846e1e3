//! Orders the writes of members and those of their container.
//!
//! Readers refuse a conditional update only if another has written one of its own hashes since its
//! read. So each container has [`GUARD_COUNT`] further hashes, which no document has. A write of
//! members deletes one of them, and a write that depends on all members deletes all.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use sealdex_scheme::keys::LookupKeys;

use crate::snapshot::LoggedOperation;

/// Writes of different members conflict if they take the same guard.
const GUARD_COUNT: u8 = 64;

fn build_guard(keys: &LookupKeys, container_id: &str, index: u8) -> LoggedOperation {
    // No document ID starts with this byte, because it is not UTF-8.
    let key = [&[0xfc, index], container_id.as_bytes()].concat();
    LoggedOperation::new(keys.hash_document_id(&key), None)
}

/// Iterates over the operations that conflict with every write of a member of `container_id`.
pub(super) fn iter_all_guards(
    keys: &LookupKeys,
    container_id: &str,
) -> impl Iterator<Item = LoggedOperation> {
    (0..GUARD_COUNT).map(move |index| build_guard(keys, container_id, index))
}

/// Gives the concurrent updates of one client different guards.
pub(crate) struct GuardCounter(AtomicU8);

impl Default for GuardCounter {
    fn default() -> Self {
        Self(rand::random::<u8>().into())
    }
}

impl GuardCounter {
    /// Returns the operation that accompanies a write of members of `container_id`.
    pub(super) fn build_next_guard(
        &self,
        keys: &LookupKeys,
        container_id: &str,
    ) -> LoggedOperation {
        build_guard(keys, container_id, self.0.fetch_add(1, Relaxed) % GUARD_COUNT)
    }
}
