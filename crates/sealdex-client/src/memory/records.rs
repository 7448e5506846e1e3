//! Charges a stored record to the request that reads it, by its size and before the read.
//!
//! A request of a few bytes can name a record of many megabytes, and a stored document must stay
//! readable under any budget. So these charges have their own account and wait instead of failing.
//! One request at a time may overdraw, and that one waits for no further records. So no cycle of
//! waits passes only through records (`journal/decisions/resources/record-memory.md`).

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use super::budget::{MemoryAccount, MemoryReservation};
use super::request::{get_current_request, scope_request};
use crate::{Error, Result};

/// A record with its decoded words and labels, or with the parts from which it is encoded again.
pub(crate) const MEMORY_PER_RECORD_BYTE: usize = 12;
/// A charge below this fraction of the pool is bounded by the concurrency limits alone, so that
/// large records do not delay ordinary gets and updates.
const POOL_BYTES_PER_UNRESERVED_BYTE: usize = 2048;
const RECORD_MEMORY_TIMEOUT: Duration = Duration::from_secs(30);

type Overdraft = OwnedMutexGuard<()>;

tokio::task_local! {
    static CURRENT_ACCOUNT: MemoryAccount;
}

/// The memory of some records, which is released when the last clone is dropped.
#[derive(Clone, Default)]
pub(crate) struct RecordCharge {
    _reservation: Option<Arc<MemoryReservation>>,
    _overdraft: Option<Arc<Overdraft>>,
}

/// The charge for records whose sizes a lookup gives. A wait outdates the lookup, so it is repeated.
#[derive(Default)]
pub(crate) struct LookupMemory {
    charge: RecordCharge,
    charged_bytes: usize,
    missing_bytes: Option<usize>,
}

impl MemoryAccount {
    /// Runs `request` as one of this user's. Each stored record that its own task reads is charged.
    pub fn run_request<F: Future>(self, request: F) -> impl Future<Output = F::Output> {
        CURRENT_ACCOUNT.scope(self, scope_request(request))
    }
}

impl RecordCharge {
    /// Whether [`Self::reserve`] would charge `bytes`. Background work has its own reservations.
    pub fn is_required(bytes: usize) -> bool {
        let get_min_bytes =
            |account: &MemoryAccount| account.get_pool_bytes() / POOL_BYTES_PER_UNRESERVED_BYTE;
        CURRENT_ACCOUNT.try_with(get_min_bytes).is_ok_and(|min_bytes| bytes > min_bytes)
    }

    /// Waits for `bytes` in the account of the current request, or for the overdraft.
    pub async fn reserve(bytes: usize) -> Result<Self> {
        if !Self::is_required(bytes) {
            return Ok(Self::default());
        }
        let account = CURRENT_ACCOUNT.with(MemoryAccount::get_record_account);
        let request = get_current_request().expect("a request is running");
        let wait_for_memory = async {
            let mut own_overdraft = request.overdraft.lock().await;
            let overdraft = match own_overdraft.upgrade() {
                Some(overdraft) => overdraft,
                None => tokio::select! {
                    biased;
                    reservation = account.reserve(bytes) => {
                        return Self { _reservation: Some(reservation.into()), _overdraft: None };
                    }
                    overdraft = account.wait_for_overdraft() => Arc::new(overdraft),
                },
            };
            *own_overdraft = Arc::downgrade(&overdraft);
            Self { _reservation: None, _overdraft: Some(overdraft) }
        };
        Box::pin(timeout(RECORD_MEMORY_TIMEOUT, wait_for_memory)).await.map_err(|_| Error::Overloaded {
            reason: format!(
                "the request needs {bytes} bytes of memory for stored records, which other requests \
                 have held for {RECORD_MEMORY_TIMEOUT:?}"
            ),
        })
    }
}

impl LookupMemory {
    /// Charges `bytes` if that needs no wait. Otherwise, drop the lookup and call [`Self::reserve_missing`].
    pub fn try_cover(&mut self, bytes: usize) -> bool {
        // A record that other updates extend must not restart the wait each time.
        if bytes <= self.charged_bytes + self.charged_bytes / 2 {
            return true;
        }
        *self = Self::default();
        match tokio::task::unconstrained(RecordCharge::reserve(bytes)).now_or_never() {
            Some(Ok(charge)) => (self.charge, self.charged_bytes) = (charge, bytes),
            _ => self.missing_bytes = Some(bytes),
        }
        self.missing_bytes.is_none()
    }

    /// Waits for the bytes that the last [`Self::try_cover`] could not charge, if any.
    pub async fn reserve_missing(&mut self) -> Result<()> {
        if let Some(bytes) = self.missing_bytes.take() {
            (self.charge, self.charged_bytes) = (RecordCharge::reserve(bytes).await?, bytes);
        }
        Ok(())
    }

    pub fn into_charge(self) -> RecordCharge {
        self.charge
    }
}
