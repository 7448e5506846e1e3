//! Each user's share of the concurrent requests and of their memory.

mod class;
mod queue;

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use sealdex_client::{MemoryAccount, MemoryBudget};
use sealdex_transport::priority::get_core_count;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) use self::class::RequestClass;
use self::class::{CLASS_COUNT, CLASS_LIMITS, ClassLimits};
use self::queue::{RunPermit, RunQueue};
use crate::error::{ApiError, ErrorCode};
use crate::limits::{self, MAX_UNRESERVED_BYTES};

pub(crate) struct Admission {
    request_slots: [Arc<Semaphore>; CLASS_COUNT],
    users: Mutex<Users>,
    memory_budget: MemoryBudget,
    blocking_slots: Arc<Semaphore>,
    pub core_count: usize,
}

#[derive(Default)]
struct Users {
    /// Those with a request in progress, by name.
    shares: HashMap<String, Weak<UserShare>>,
    latest_name: String,
    /// When two consecutive requests last had different users.
    latest_change_time: Option<Instant>,
}

struct UserShare {
    admitted_counts: [AtomicUsize; CLASS_COUNT],
    queues: [Arc<RunQueue>; CLASS_COUNT],
    large_search_permits: Arc<Semaphore>,
    memory: MemoryAccount,
}

/// The slot and the memory of one request, released on drop.
pub(crate) struct RequestPermit {
    user: Arc<UserShare>,
    class: RequestClass,
    reservation: sealdex_client::MemoryReservation,
    _slot: OwnedSemaphorePermit,
    run_permit: Option<RunPermit>,
}

impl RequestPermit {
    pub fn get_memory_account(&self) -> &MemoryAccount {
        &self.user.memory
    }

    /// Lets the user's next request run, while this one's response is still being sent.
    pub fn finish_running(&mut self) {
        self.run_permit = None;
    }

    /// Grows the request's reservation to `total_bytes`.
    pub fn reserve_memory(&mut self, total_bytes: usize) -> Result<(), ApiError> {
        if total_bytes > self.reservation.get_bytes().max(MAX_UNRESERVED_BYTES) {
            self.reservation.try_resize(total_bytes)?;
        }
        Ok(())
    }
}

impl Drop for RequestPermit {
    fn drop(&mut self) {
        self.user.admitted_counts[self.class as usize].fetch_sub(1, Relaxed);
    }
}

impl Admission {
    pub fn new(memory_budget: MemoryBudget) -> Self {
        let core_count = get_core_count();
        Self {
            request_slots: CLASS_LIMITS
                .map(|class| Arc::new(Semaphore::new(2 * class.max_admitted))),
            users: Mutex::default(),
            memory_budget,
            blocking_slots: Arc::new(Semaphore::new(2 * core_count)),
            core_count,
        }
    }

    /// Admits a request while `user_name` holds fewer slots of `class` than remain free, and waits
    /// until it may run.
    pub async fn admit_request(
        &self,
        user_name: &str,
        class: RequestClass,
    ) -> Result<RequestPermit, ApiError> {
        let user = self.get_user_share(user_name);
        let ClassLimits { name, .. } = CLASS_LIMITS[class as usize];
        let slots = &self.request_slots[class as usize];
        let reservation = user.memory.try_reserve(0)?;
        let admitted_count = &user.admitted_counts[class as usize];
        let increment = |count| (count <= slots.available_permits()).then_some(count + 1);
        let slot = slots.clone().try_acquire_owned().ok();
        let Some(slot) =
            slot.filter(|_| admitted_count.fetch_update(Relaxed, Relaxed, increment).is_ok())
        else {
            let count = admitted_count.load(Relaxed);
            let message =
                format!("this user is at its share of {count} concurrent {name} on this gateway");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        };
        let mut permit = RequestPermit { user, class, reservation, _slot: slot, run_permit: None };
        permit.run_permit = permit.user.queues[class as usize].acquire_permit().await;
        if permit.run_permit.is_none() {
            let message = format!("this user sends {name} faster than the cluster completes them");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(permit)
    }

    /// Returns what bounds the expensive searches of `permit`'s user, unless it is the only user.
    pub fn get_large_search_permits(&self, permit: &RequestPermit) -> Option<Arc<Semaphore>> {
        let change_time = self.users.lock().latest_change_time?;
        (change_time.elapsed() < limits::USER_ACTIVITY_PERIOD)
            .then(|| permit.user.large_search_permits.clone())
    }

    fn get_user_share(&self, name: &str) -> Arc<UserShare> {
        let mut users = self.users.lock();
        if users.latest_name != name {
            users.latest_change_time = (!users.latest_name.is_empty()).then(Instant::now);
            name.clone_into(&mut users.latest_name);
        }
        if let Some(share) = users.shares.get(name).and_then(Weak::upgrade) {
            return share;
        }
        if users.shares.len() == users.shares.capacity() {
            users.shares.retain(|_, share| share.strong_count() > 0);
        }
        let share = Arc::new(UserShare {
            admitted_counts: Default::default(),
            queues: CLASS_LIMITS.map(|class| RunQueue::new(class.min_running, class.max_running)),
            large_search_permits: Arc::new(Semaphore::new(limits::MAX_LARGE_SEARCHES_PER_USER)),
            memory: self.memory_budget.get_account(name),
        });
        users.shares.insert(name.to_owned(), Arc::downgrade(&share));
        share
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

    #[tokio::test]
    async fn each_user_leaves_slots_for_other_users_and_classes() {
        let admission = Admission::new(MemoryBudget::new(0));
        let mut permits = Vec::new();
        for (user_name, expected_count) in
            [("a", limits::MAX_CONCURRENT_TRANSFERS), ("b", 4), ("c", 2)]
        {
            for _ in 0..expected_count {
                permits.push(
                    admission.admit_request(user_name, RequestClass::Transfer).await.unwrap(),
                );
            }
            let refused = admission.admit_request(user_name, RequestClass::Transfer).await;
            assert_eq!(refused.err().unwrap().code, ErrorCode::Overloaded);
        }
        assert!(admission.admit_request("a", RequestClass::Backup).await.is_ok());
        permits.truncate(1);
        assert!(admission.admit_request("a", RequestClass::Transfer).await.is_ok());
    }

    #[tokio::test]
    async fn exhausted_memory_refuses_only_large_bodies() {
        let admission = Admission::new(MemoryBudget::new(0));
        let mut permit = admission.admit_request("a", RequestClass::Read).await.unwrap();
        assert!(permit.reserve_memory(MAX_UNRESERVED_BYTES).is_ok());
        assert!(permit.reserve_memory(MAX_UNRESERVED_BYTES + 1).is_err());
    }
}
