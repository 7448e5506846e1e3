//! Keeps two tasks of one gateway from splitting the same container. Correctness does not need it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use tokio::sync::Mutex;

#[derive(Default)]
pub(crate) struct ContainerLocks(parking_lot::Mutex<HashMap<String, Weak<Mutex<()>>>>);

impl ContainerLocks {
    /// Returns the lock of the container `id`, which exists while anyone refers to it.
    pub fn get_lock(&self, id: &str) -> Arc<Mutex<()>> {
        let locks = &mut *self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(id.to_owned(), Arc::downgrade(&lock));
        lock
    }
}
