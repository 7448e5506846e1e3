//! Each user's share of the concurrent work and of its memory.

mod class;
mod limit;
mod queue;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use parking_lot::Mutex;
use sealdex_client::{
    LargeSearchLimit, MemoryAccount, MemoryBudget, MemoryReservation, MemoryShare,
};
use sealdex_transport::waits::{WaitReason, begin_wait};
use tokio::time::{Instant, timeout_at};

pub(crate) use self::class::RequestClass;
use self::class::list_class_limits;
use self::queue::{Queues, Turn, UserResources};
use crate::error::{ApiError, ErrorCode};
use crate::limits::{MAX_UNRESERVED_BYTES, USER_ACTIVITY_PERIOD};

pub(crate) struct Admission {
    queues: Arc<Mutex<Queues>>,
    pub core_count: usize,
}

/// One user's handle to the queues and the memory budget.
#[derive(Clone)]
pub(crate) struct UserShare {
    queues: Arc<Mutex<Queues>>,
    resources: Arc<UserResources>,
}

/// A position in a queue, and then a slot for running. It is released on drop.
pub(crate) struct Slot {
    user: UserShare,
    class: RequestClass,
    ticket: u64,
    start_time: Option<Instant>,
}

/// The slot and the memory of one request, released on drop.
pub(crate) struct RequestPermit {
    pub user: UserShare,
    reservation: MemoryReservation,
    slot: Option<Slot>,
}

impl Admission {
    pub fn new(memory_budget: MemoryBudget, core_count: usize) -> Self {
        let limits = list_class_limits(core_count, memory_budget.get_share_bytes(MemoryShare::Ocr));
        Self { queues: Arc::new(Mutex::new(Queues::new(limits, memory_budget))), core_count }
    }

    /// Makes the limits allow for the latency of other gateways while `is_partitioned` holds.
    pub fn with_partition_check(self, is_partitioned: impl Fn() -> bool + Send + 'static) -> Self {
        self.queues.lock().is_partitioned = Box::new(is_partitioned);
        self
    }

    pub fn get_user_share(&self, name: &str) -> UserShare {
        UserShare { queues: self.queues.clone(), resources: self.queues.lock().register_user(name) }
    }

    /// Waits until a request of `user_name` may run.
    pub async fn admit_request(
        &self,
        user_name: &str,
        class: RequestClass,
    ) -> Result<RequestPermit, ApiError> {
        let user = self.get_user_share(user_name);
        let slot = Some(user.acquire_slot(class).await?);
        Ok(RequestPermit { reservation: user.resources.memory.try_reserve(0)?, user, slot })
    }
}

impl UserShare {
    pub fn get_memory_account(&self) -> &MemoryAccount {
        &self.resources.memory
    }

    /// Waits for a slot, or fails if the request is shed.
    pub async fn acquire_slot(&self, class: RequestClass) -> Result<Slot, ApiError> {
        let (ticket, turn) = self.queues.lock().insert_ticket(&self.resources.name, class)?;
        let mut slot = Slot { user: self.clone(), class, ticket, start_time: None };
        if let Some(Turn { receiver, shedding_time }) = turn {
            let _wait = begin_wait(WaitReason::Admission);
            if !class.is_shed_under_overload() {
                _ = receiver.await;
            } else if Box::pin(timeout_at(shedding_time, receiver)).await != Ok(Ok(())) {
                let name = self.queues.lock().get_class_name(class);
                let message = format!(
                    "{name} arrive faster than the cluster completes them, and this user is above its share"
                );
                return Err(ApiError::new(ErrorCode::Overloaded, message));
            }
        }
        slot.start_time = Some(Instant::now());
        Ok(slot)
    }

    /// Runs `work` on a blocking thread, which holds a slot of `class`.
    pub async fn run_in_slot<T: Send + 'static>(
        &self,
        class: RequestClass,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let slot = self.acquire_slot(class).await?;
        Ok(tokio::task::spawn_blocking(move || (work(), slot).0).await?)
    }

    /// Runs CPU-bound `work` on a blocking thread.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        self.run_in_slot(RequestClass::Computation, work).await
    }

    /// Returns what bounds the user's expensive searches.
    pub fn get_large_search_limit(&self) -> Arc<LargeSearchLimit> {
        let change_time = self.queues.lock().user_change_time;
        let has_others = change_time.is_some_and(|time| time.elapsed() < USER_ACTIVITY_PERIOD);
        self.resources.large_search_limits[usize::from(has_others)].clone()
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let latency = self.start_time.map(|start_time| start_time.elapsed());
        self.user.queues.lock().remove_ticket(
            &self.user.resources.name,
            self.class,
            self.ticket,
            latency,
        );
    }
}

impl RequestPermit {
    pub fn get_memory_account(&self) -> &MemoryAccount {
        self.user.get_memory_account()
    }

    /// Lets the next read run while this one's response is sent. Its memory still bounds those.
    pub fn finish_running(&mut self) {
        self.slot
            .take_if(|slot| !matches!(slot.class, RequestClass::Transfer | RequestClass::Backup));
    }

    /// Moves a read whose body shows that it may be slow to the queue of `class`.
    pub async fn reclassify_read(&mut self, class: RequestClass) -> Result<(), ApiError> {
        if let Some(mut slot) = self.slot.take_if(|slot| slot.class == RequestClass::Read) {
            slot.start_time = None;
            drop(slot);
            self.slot = Some(self.user.acquire_slot(class).await?);
        }
        Ok(())
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reservation.get_bytes()
    }

    /// Grows the request's reservation to `total_bytes`.
    pub fn reserve_memory(&mut self, total_bytes: usize) -> Result<(), ApiError> {
        if total_bytes > self.reservation.get_bytes().max(MAX_UNRESERVED_BYTES) {
            self.reservation.try_resize(total_bytes)?;
            self.reservation.retain_until_request_ends();
        }
        Ok(())
    }
}
