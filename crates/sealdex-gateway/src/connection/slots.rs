//! The limit on open connections.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

pub(crate) struct ConnectionSlots {
    limit: usize,
    permits: Arc<Semaphore>,
    /// Oldest first.
    slots: VecDeque<Weak<ConnectionSlot>>,
    shutdown: CancellationToken,
}

pub(crate) struct ConnectionSlot {
    /// Tells the connection to close after its current request.
    pub closing: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionSlots {
    pub fn new(limit: usize, shutdown: CancellationToken) -> Self {
        Self { limit, permits: Arc::new(Semaphore::new(limit)), slots: VecDeque::new(), shutdown }
    }

    /// Waits for a slot. Near the limit, each call closes the oldest connection, so that idle ones
    /// cannot lock new ones out.
    pub async fn acquire_slot(&mut self) -> Arc<ConnectionSlot> {
        if self.permits.available_permits() <= self.limit / 8 {
            let oldest =
                std::iter::from_fn(|| self.slots.pop_front()).find_map(|slot| slot.upgrade());
            oldest.inspect(|slot| slot.closing.cancel());
        }
        if self.slots.len() >= 2 * self.limit {
            self.slots.retain(|slot| slot.strong_count() > 0);
        }
        let permit = self.permits.clone().acquire_owned().await.expect("the semaphore stays open");
        // A child token has its own lock, so polling it contends with no other task.
        let slot =
            Arc::new(ConnectionSlot { closing: self.shutdown.child_token(), _permit: permit });
        self.slots.push_back(Arc::downgrade(&slot));
        slot
    }

    pub async fn wait_until_all_closed(&self) {
        _ = self.permits.acquire_many(self.limit as u32).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn oldest_open_connections_close_near_the_limit() {
        let mut slots = ConnectionSlots::new(16, CancellationToken::new());
        drop(slots.acquire_slot().await);
        let mut open = Vec::new();
        for _ in 0..16 {
            open.push(slots.acquire_slot().await);
        }
        let closing = (0..16).filter(|&index| open[index].closing.is_cancelled());
        assert_eq!(Vec::from_iter(closing), [0, 1]);
    }
}
