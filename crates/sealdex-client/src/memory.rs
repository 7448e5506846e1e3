//! One memory budget for all of a gateway, in the shares of [`MemoryShare`].
//!
//! Users divide the share of requests by a dynamic threshold: each may hold a multiple of what stays
//! free, so a lone user gets most of it, and a newcomer still finds room (`journal/memory-budget.md`).

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::sync::Notify;

use crate::error::{Error, Result, check_limit};

/// The rest is for the tail and the allocator's slack.
const DEFAULT_BUDGET_PERCENT: u64 = 85;
const MIN_BUDGET_BYTES: usize = 128 << 20;
/// A user may hold this many times the bytes that remain free.
const USER_TO_FREE_RATIO: usize = 3;

/// The parts of a [`MemoryBudget`]. Each value is a percentage.
#[derive(Clone, Copy)]
pub enum MemoryShare {
    /// The tables and resident lists of runs.
    Tables = 30,
    /// Bodies, replies, parser processes and extracted text.
    Requests = 25,
    /// Seals, merges and import builds, which requests may be waiting for. With 32 GiB it holds two
    /// of the largest builds, so that one is built while the other is uploaded.
    Background = 36,
    /// tesseract processes.
    Ocr = 6,
    /// The cached walls of users.
    Walls = 3,
}

const _: () = {
    use MemoryShare::{Background, Ocr, Requests, Tables, Walls};
    assert!(Tables as u8 + Requests as u8 + Background as u8 + Ocr as u8 + Walls as u8 == 100);
};

impl MemoryShare {
    fn compute_bytes(self, total_bytes: usize) -> usize {
        total_bytes.saturating_mul(self as usize) / 100
    }
}

/// The memory that a client and its gateway may allocate. Clones share it.
#[derive(Clone)]
pub struct MemoryBudget {
    total_bytes: usize,
    requests: Arc<Pool>,
    user_accounts: Arc<Mutex<HashMap<String, Weak<Account>>>>,
    background: MemoryAccount,
}

/// The share of one user, or of the background work. Clones share it.
#[derive(Clone)]
pub struct MemoryAccount(Arc<Account>);

/// Bytes of a [`MemoryAccount`], released on drop.
pub struct MemoryReservation {
    account: Arc<Account>,
    bytes: usize,
}

struct Pool {
    total_bytes: usize,
    free_bytes: Mutex<usize>,
    released: Notify,
}

struct Account {
    pool: Arc<Pool>,
    /// Whether the account must leave room for others.
    is_pool_shared: bool,
    /// Locked after `pool.free_bytes`.
    reserved_bytes: Mutex<usize>,
    /// Held by the first of the waiting tasks.
    queue: tokio::sync::Mutex<()>,
}

impl MemoryBudget {
    /// Creates a budget of `total_bytes`, or for `None` a share of the memory of this process.
    pub fn from_config(total_bytes: Option<usize>) -> Result<Self> {
        let refuse = |reason| Error::from_input("memory_budget_bytes", reason);
        Ok(Self::new(match total_bytes {
            Some(..MIN_BUDGET_BYTES) => {
                return Err(refuse(format!("must be at least {MIN_BUDGET_BYTES}")));
            }
            Some(total_bytes) => total_bytes,
            None => {
                let limit = read_memory_limit().map_err(|error| {
                    refuse(format!("must be set, as the memory size is unknown: {error}"))
                })?;
                (limit / 100 * DEFAULT_BUDGET_PERCENT) as usize
            }
        }))
    }

    /// Creates a budget of `total_bytes`.
    pub fn new(total_bytes: usize) -> Self {
        let create_pool = |share: MemoryShare| Pool::new(share.compute_bytes(total_bytes));
        Self {
            total_bytes,
            requests: create_pool(MemoryShare::Requests),
            user_accounts: Arc::default(),
            background: MemoryAccount::new(create_pool(MemoryShare::Background), false),
        }
    }

    /// Returns the account for the requests of `user`.
    pub fn get_account(&self, user: &str) -> MemoryAccount {
        let mut accounts = self.user_accounts.lock();
        if let Some(account) = accounts.get(user).and_then(Weak::upgrade) {
            return MemoryAccount(account);
        }
        if accounts.len() == accounts.capacity() {
            accounts.retain(|_, account| account.strong_count() > 0);
        }
        let account = MemoryAccount::new(self.requests.clone(), true);
        accounts.insert(user.to_owned(), Arc::downgrade(&account.0));
        account
    }

    /// Returns the account of seals, merges, rebuilds and import builds.
    pub fn get_background_account(&self) -> MemoryAccount {
        self.background.clone()
    }

    /// Returns the size of the budget.
    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    /// Returns the size of `share`.
    pub fn get_share_bytes(&self, share: MemoryShare) -> usize {
        share.compute_bytes(self.total_bytes)
    }

    /// Returns the bytes that all accounts hold.
    pub fn get_reserved_bytes(&self) -> usize {
        let pools = [&self.requests, &self.background.0.pool];
        pools.iter().map(|pool| pool.total_bytes - *pool.free_bytes.lock()).sum()
    }
}

/// Returns the least of the machine's memory, the cgroup's limit and the resource limits.
fn read_memory_limit() -> Result<u64, sysinfo::Error> {
    let process_id = Pid::from_u32(std::process::id());
    let mut system = System::new()?;
    system.refresh_memory();
    let own_process = ProcessesToUpdate::Some(&[process_id]);
    system.refresh_processes_specifics(own_process, false, ProcessRefreshKind::nothing());
    let cgroup = system.process(process_id).and_then(|process| process.cgroup_limits());
    let limits = [
        cgroup.map(|limits| limits.total_memory),
        getrlimit(Resource::As).current,
        getrlimit(Resource::Data).current,
    ];
    Ok(limits.into_iter().flatten().fold(system.total_memory(), u64::min))
}

impl Pool {
    fn new(total_bytes: usize) -> Arc<Self> {
        Arc::new(Self { total_bytes, free_bytes: Mutex::new(total_bytes), released: Notify::new() })
    }
}

impl Account {
    /// Returns the most that this account may hold of `available_bytes`, which no other holds.
    fn get_threshold(&self, available_bytes: usize) -> usize {
        match self.is_pool_shared {
            true => available_bytes / (USER_TO_FREE_RATIO + 1) * USER_TO_FREE_RATIO,
            false => available_bytes,
        }
    }
}

impl MemoryAccount {
    fn new(pool: Arc<Pool>, is_pool_shared: bool) -> Self {
        let queue = tokio::sync::Mutex::new(());
        Self(Arc::new(Account { pool, is_pool_shared, reserved_bytes: Mutex::new(0), queue }))
    }

    /// Returns the most that this account can ever hold.
    pub fn get_max_bytes(&self) -> usize {
        self.0.get_threshold(self.0.pool.total_bytes)
    }

    /// Reserves `bytes`, or fails like [`MemoryReservation::try_resize`].
    pub fn try_reserve(&self, bytes: usize) -> Result<MemoryReservation> {
        let mut reservation = MemoryReservation { account: self.0.clone(), bytes: 0 };
        reservation.try_resize(bytes)?;
        Ok(reservation)
    }

    /// Waits for `bytes`, or for [`Self::get_max_bytes`] if that is less, after the account's
    /// earlier waiters. The caller must hold no reservation that only it can release.
    pub async fn reserve(&self, bytes: usize) -> MemoryReservation {
        let _first_in_queue = self.0.queue.lock().await;
        loop {
            let released = self.0.pool.released.notified();
            match self.try_reserve(bytes.min(self.get_max_bytes())) {
                Ok(reservation) => return reservation,
                Err(_) => released.await,
            }
        }
    }
}

impl MemoryReservation {
    /// Returns the size of the reservation.
    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// Changes the size to `bytes`. Growing fails with [`Error::Overloaded`], or with
    /// [`Error::TooLarge`] if it could never succeed.
    pub fn try_resize(&mut self, bytes: usize) -> Result<()> {
        if bytes <= self.bytes {
            self.release_bytes(self.bytes - bytes);
            return Ok(());
        }
        let account = &self.account;
        let field = "the memory for this request, a share of the gateway's memory_budget_bytes,";
        check_limit(field, bytes, account.get_threshold(account.pool.total_bytes))?;
        let added_bytes = bytes - self.bytes;
        let mut free_bytes = account.pool.free_bytes.lock();
        let mut reserved_bytes = account.reserved_bytes.lock();
        let threshold = account.get_threshold(*free_bytes + *reserved_bytes);
        if *reserved_bytes + added_bytes > threshold {
            return Err(Error::Overloaded {
                reason: format!(
                    "the request needs {bytes} bytes of memory, and this user's requests hold \
                 {reserved_bytes} of a share of {threshold}"
                ),
            });
        }
        *free_bytes -= added_bytes;
        *reserved_bytes += added_bytes;
        self.bytes = bytes;
        Ok(())
    }

    fn release_bytes(&mut self, bytes: usize) {
        if bytes == 0 {
            return;
        }
        self.bytes -= bytes;
        {
            let mut free_bytes = self.account.pool.free_bytes.lock();
            *free_bytes += bytes;
            *self.account.reserved_bytes.lock() -= bytes;
        }
        self.account.pool.released.notify_waiters();
    }
}

impl Drop for MemoryReservation {
    fn drop(&mut self) {
        self.release_bytes(self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn reserve_all(account: &MemoryAccount) -> MemoryReservation {
        let mut reservation = account.try_reserve(0).unwrap();
        while reservation.try_resize(reservation.get_bytes() + 1).is_ok() {}
        reservation
    }

    #[test]
    fn each_user_leaves_room_for_the_next_and_none_takes_from_the_background() {
        let budget = MemoryBudget::new(2560);
        let reservations = ["a", "a", "b", "c"].map(|user| reserve_all(&budget.get_account(user)));
        assert_eq!(reservations.each_ref().map(MemoryReservation::get_bytes), [480, 0, 120, 30]);
        assert_eq!(reserve_all(&budget.get_background_account()).get_bytes(), 921);
        assert!(matches!(budget.get_account("d").try_reserve(480), Err(Error::Overloaded { .. })));
        assert!(matches!(budget.get_account("d").try_reserve(481), Err(Error::TooLarge { .. })));
        drop(reservations);
        assert_eq!(budget.get_reserved_bytes(), 0);
    }

    #[tokio::test]
    async fn oversized_waiter_is_clamped_and_not_overtaken() {
        let account = MemoryBudget::new(500).get_background_account();
        let first = account.reserve(10).await;
        let mut oversized = account.reserve(1000).boxed();
        let mut small = account.reserve(1).boxed();
        assert!((&mut oversized).now_or_never().is_none());
        assert!((&mut small).now_or_never().is_none());
        drop(first);
        assert_eq!(oversized.await.get_bytes(), 180);
        assert_eq!(small.await.get_bytes(), 1);
    }

    #[test]
    fn default_budget_is_a_plausible_share_of_the_memory() {
        assert!(
            (64 << 20..1 << 45)
                .contains(&MemoryBudget::from_config(None).unwrap().get_total_bytes())
        );
    }
}
