//! Bounds the searches that wait for owners.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::cluster::OPERATION_TIMEOUT;
use crate::{Error, Result};

/// Once a run has been unserved this long, the searches that were retried from the start have failed.
const LASTING_OUTAGE_TIME: Duration =
    if cfg!(test) { Duration::from_secs(1) } else { OPERATION_TIMEOUT };
/// So many searches are still tried then. It is less than the reads that a gateway always admits.
pub(crate) const MAX_SEARCHES_IN_OUTAGE: usize = 2;

/// Whether searches wait for the gateways that hold the foreign runs.
pub(crate) struct OwnerWaits {
    /// Whether some run has only slow holders, or none.
    is_delayed: AtomicBool,
    /// Since when some run has had none.
    outage_start: Mutex<Option<Instant>>,
    has_lasting_outage: AtomicBool,
    outage_searches: Semaphore,
}

impl Default for OwnerWaits {
    fn default() -> Self {
        let (is_delayed, outage_start, has_lasting_outage) = Default::default();
        let outage_searches = Semaphore::new(MAX_SEARCHES_IN_OUTAGE);
        Self { is_delayed, outage_start, has_lasting_outage, outage_searches }
    }
}

impl OwnerWaits {
    /// Records whether some foreign run has no holder, and whether some has only slow ones.
    pub(super) fn set_state(&self, has_outage: bool, has_slow_run: bool) {
        let mut start = self.outage_start.lock();
        *start = has_outage.then(|| start.unwrap_or_else(Instant::now));
        let is_lasting = start.is_some_and(|time| time.elapsed() >= LASTING_OUTAGE_TIME);
        self.has_lasting_outage.store(is_lasting, Ordering::Relaxed);
        self.is_delayed.store(has_outage || has_slow_run, Ordering::Relaxed);
    }

    pub fn is_delayed(&self) -> bool {
        self.is_delayed.load(Ordering::Relaxed)
    }

    /// Refuses all but a few concurrent searches during a lasting outage, so that their retries
    /// leave room for gets. The result must be held during the search.
    pub fn admit_search(&self) -> Result<Option<SemaphorePermit<'_>>> {
        if !self.has_lasting_outage.load(Ordering::Relaxed) {
            return Ok(None);
        }
        self.outage_searches.try_acquire().map(Some).map_err(|_| Error::Unavailable {
            reason: format!(
                "no gateway has served a part of the index for {LASTING_OUTAGE_TIME:?}"
            ),
        })
    }
}
