//! Bounds the work of the large searches that run at once.
//!
//! A search waits for servers most of its time. So it counts by its estimated work, since a bound on
//! their number leaves cores idle (`journal/decisions/search/large-search-weights.md`).

use sealdex_transport::waits::{WaitReason, begin_wait};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::cluster::OPERATION_TIMEOUT;
use crate::{Error, Result};

/// Of the largest searches, a gateway runs this many for its callers, and as many for other gateways.
pub(super) const MAX_CONCURRENT_LARGE_SEARCHES: usize = 32;
/// A weight of 1 stands for as many candidates as a small search may have.
pub(super) const MAX_WEIGHT: u32 = 16;

/// Bounds the expensive searches that run at once.
#[derive(Debug)]
pub struct LargeSearchLimit(Semaphore);

impl LargeSearchLimit {
    /// Admits `search_count` of the most expensive searches, or up to 16 times as many cheaper ones.
    pub fn new(search_count: usize) -> Self {
        Self(Semaphore::new(search_count * MAX_WEIGHT as usize))
    }

    pub(crate) async fn acquire_permit(
        &self,
        weight: u32,
        subject: &str,
    ) -> Result<SemaphorePermit<'_>> {
        let _wait = begin_wait(WaitReason::LargeSearchPermit);
        match timeout(OPERATION_TIMEOUT, self.0.acquire_many(weight)).await {
            Ok(permit) => Ok(permit?),
            Err(_) => Err(Error::Overloaded {
                reason: format!("{subject} has too many large searches running"),
            }),
        }
    }
}
