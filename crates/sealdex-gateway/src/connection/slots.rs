//! The limit on open connections.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::limits::{BUDGET_BYTES_PER_BUFFER_BYTE, CONNECTION_BUFFER_BYTES};

pub(crate) struct ConnectionSlots {
    limit: usize,
    buffer_bytes: usize,
    permits: Arc<Semaphore>,
    /// Oldest first.
    slots: VecDeque<Weak<ConnectionSlot>>,
    shutdown: CancellationToken,
}

pub(crate) struct ConnectionSlot {
    /// Tells the connection to close after its current request.
    pub closing: CancellationToken,
    /// The most that the connection may buffer, as for a request's head.
    pub buffer_bytes: usize,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionSlots {
    /// Lowers `limit` so that half of the file descriptors remain for servers, files and parsers,
    /// and so that the buffers fit their share of a memory budget of `budget_bytes`.
    pub fn new(limit: usize, budget_bytes: usize, shutdown: CancellationToken) -> Self {
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let limit = (descriptor_count / 2).min(limit as u64) as usize;
        let share_bytes = budget_bytes / BUDGET_BYTES_PER_BUFFER_BYTE;
        let (min_bytes, max_bytes) = CONNECTION_BUFFER_BYTES.into_inner();
        let buffer_bytes = (share_bytes / limit).clamp(min_bytes, max_bytes);
        let limit = limit.min(share_bytes / buffer_bytes);
        Self {
            limit,
            buffer_bytes,
            permits: Arc::new(Semaphore::new(limit)),
            slots: VecDeque::new(),
            shutdown,
        }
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
        let slot = Arc::new(ConnectionSlot {
            closing: self.shutdown.child_token(),
            buffer_bytes: self.buffer_bytes,
            _permit: permit,
        });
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

    /// Runs itself again in a process with a low limit.
    #[test]
    fn connections_take_at_most_half_of_the_file_descriptors() {
        if getrlimit(Resource::Nofile).current == Some(100) {
            return assert_eq!(
                ConnectionSlots::new(1000, 1 << 30, CancellationToken::new()).limit,
                50
            );
        }
        let mut command = std::process::Command::new("sh");
        command.args(["-c", r#"ulimit -n 100 && exec "$0" at_most_half_of_the_file_descriptors"#]);
        let output = command.arg(std::env::current_exe().unwrap()).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
    }

    #[test]
    fn buffers_of_all_connections_fit_a_quarter_of_the_memory_budget() {
        for budget_bytes in [128 << 20, 1 << 30, 8 << 30, 64 << 30] {
            let slots = ConnectionSlots::new(32_768, budget_bytes, CancellationToken::new());
            assert!(slots.limit >= 512 && slots.limit * slots.buffer_bytes <= budget_bytes / 4);
        }
    }

    #[tokio::test]
    async fn oldest_open_connections_close_near_the_limit() {
        let mut slots = ConnectionSlots::new(16, 1 << 30, CancellationToken::new());
        drop(slots.acquire_slot().await);
        let mut open = Vec::new();
        for _ in 0..16 {
            open.push(slots.acquire_slot().await);
        }
        let closing = (0..16).filter(|&index| open[index].closing.is_cancelled());
        assert_eq!(Vec::from_iter(closing), [0, 1]);
    }
}
