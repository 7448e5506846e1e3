//! Keeps two tasks of one client from applying the same change. Correctness does not need it.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use tokio::sync::Mutex;

#[derive(Default)]
pub(crate) struct ChangeQueues(parking_lot::Mutex<HashMap<String, Weak<Mutex<()>>>>);

impl ChangeQueues {
    pub(super) fn get_queue(&self, id: &str) -> Arc<Mutex<()>> {
        let queues = &mut *self.0.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(id).and_then(Weak::upgrade).unwrap_or_default();
        queues.insert(id.to_owned(), Arc::downgrade(&queue));
        queue
    }
}
