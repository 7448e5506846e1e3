//! Bounds on concurrent requests and on their memory. A request over a bound gets 429 at once.

use std::sync::Arc;

use sealdex_transport::priority::get_core_count;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ErrorCode};
use crate::limits;

/// Requests that share a concurrency limit, so that one class cannot starve another.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RequestClass {
    Read,
    Update,
    Upload,
    Transfer,
    Administration,
}

/// The name and the limit of each [`RequestClass`], in the order of its variants.
const CLASS_LIMITS: [(&str, usize); 5] = [
    ("reads", limits::MAX_CONCURRENT_READS),
    ("updates", limits::MAX_CONCURRENT_UPDATES),
    ("file uploads", limits::MAX_CONCURRENT_UPLOADS),
    ("imports, exports, backups and restores", limits::MAX_CONCURRENT_TRANSFERS),
    ("administrative requests", limits::MAX_CONCURRENT_ADMINISTRATION),
];

/// Bodies up to this size are bounded by the concurrency limits alone, so large bodies cannot
/// cause searches and small updates to be refused.
const UNRESERVED_BYTES: usize = 16 << 10;

pub(crate) struct Admission {
    request_slots: [Arc<Semaphore>; CLASS_LIMITS.len()],
    buffered_bytes: Arc<Semaphore>,
    blocking_slots: Arc<Semaphore>,
    pub core_count: usize,
}

/// A share of [`limits::MAX_BUFFERED_BYTES`], released on drop.
#[derive(Default)]
pub(crate) struct MemoryReservation(Option<OwnedSemaphorePermit>);

impl Admission {
    pub fn new() -> Self {
        let core_count = get_core_count();
        Self {
            request_slots: CLASS_LIMITS.map(|(_, limit)| Arc::new(Semaphore::new(limit))),
            buffered_bytes: Arc::new(Semaphore::new(limits::MAX_BUFFERED_BYTES)),
            blocking_slots: Arc::new(Semaphore::new(2 * core_count)),
            core_count,
        }
    }

    pub fn admit_request(&self, class: RequestClass) -> Result<OwnedSemaphorePermit, ApiError> {
        self.request_slots[class as usize].clone().try_acquire_owned().map_err(|_| {
            let (name, limit) = CLASS_LIMITS[class as usize];
            let message = format!("the gateway is at its limit of {limit} concurrent {name}");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }

    /// Grows `reservation` to `total_bytes`.
    pub fn reserve_memory(
        &self,
        reservation: &mut MemoryReservation,
        total_bytes: usize,
    ) -> Result<(), ApiError> {
        let reserved_bytes = reservation.0.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        if total_bytes <= reserved_bytes.max(UNRESERVED_BYTES) {
            return Ok(());
        }
        let added_bytes = u32::try_from(total_bytes - reserved_bytes).unwrap_or(u32::MAX);
        let Ok(added) = self.buffered_bytes.clone().try_acquire_many_owned(added_bytes) else {
            let limit = limits::MAX_BUFFERED_BYTES;
            let message = format!("the gateway is at its limit of {limit} buffered request bytes");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        };
        match &mut reservation.0 {
            Some(permit) => permit.merge(added),
            None => reservation.0 = Some(added),
        }
        Ok(())
    }

    /// Runs CPU-bound `work` on a blocking thread, with at most two such threads for each core.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let slot = self.blocking_slots.clone().acquire_owned().await;
        let task = tokio::task::spawn_blocking(move || {
            let _slot = slot;
            work()
        });
        Ok(task.await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_class_is_refused_without_affecting_other_classes() {
        let admission = Admission::new();
        let admit_transfer = || admission.admit_request(RequestClass::Transfer);
        let mut permits: Vec<_> = std::iter::from_fn(|| admit_transfer().ok()).collect();
        assert_eq!(permits.len(), limits::MAX_CONCURRENT_TRANSFERS);
        assert_eq!(admit_transfer().unwrap_err().code, ErrorCode::Overloaded);
        assert!(admission.admit_request(RequestClass::Read).is_ok());
        permits.pop();
        assert!(admit_transfer().is_ok());
    }

    #[test]
    fn exhausted_memory_refuses_only_large_bodies_until_released() {
        let admission = Admission::new();
        let reserve = |bytes| admission.reserve_memory(&mut MemoryReservation::default(), bytes);
        let mut reservation = MemoryReservation::default();
        admission.reserve_memory(&mut reservation, limits::MAX_BUFFERED_BYTES / 2).unwrap();
        admission.reserve_memory(&mut reservation, limits::MAX_BUFFERED_BYTES).unwrap();
        assert!(reserve(UNRESERVED_BYTES).is_ok());
        assert_eq!(reserve(UNRESERVED_BYTES + 1).unwrap_err().code, ErrorCode::Overloaded);
        drop(reservation);
        assert!(reserve(limits::MAX_BUFFERED_BYTES).is_ok());
    }
}
