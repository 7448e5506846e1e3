//! What the reservations of one request know of each other.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard};

#[derive(Default)]
pub(super) struct RequestMemory {
    /// See [`MemoryReservation::retain_until_request_ends`](super::MemoryReservation::retain_until_request_ends).
    pub retained_bytes: AtomicUsize,
    /// Locked while a charge for records waits, so that none waits for the overdraft of its own request.
    pub overdraft: Mutex<Weak<OwnedMutexGuard<()>>>,
}

tokio::task_local! {
    /// Most requests reserve nothing, and allocate no [`RequestMemory`].
    static CURRENT_REQUEST: OnceLock<Arc<RequestMemory>>;
}

pub(super) fn scope_request<F: Future>(request: F) -> impl Future<Output = F::Output> {
    CURRENT_REQUEST.scope(OnceLock::new(), request)
}

/// Returns `None` outside the task of a request.
pub(super) fn get_current_request() -> Option<Arc<RequestMemory>> {
    CURRENT_REQUEST.try_with(|request| request.get_or_init(Arc::default).clone()).ok()
}
