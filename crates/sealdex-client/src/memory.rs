//! One memory budget for all of a gateway, in the shares of [`MemoryShare`].
//!
//! Users divide the share of requests by a dynamic threshold: each may hold a multiple of what stays
//! free, so a lone user gets most of it, and a newcomer still finds room (`journal/decisions/resources/memory-budget.md`).

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use sealdex_transport::waits::{WaitReason, begin_wait};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use crate::error::{Error, Result, check_limit};

/// The rest is for the tail and the allocator's slack.
const DEFAULT_BUDGET_PERCENT: u64 = 85;
/// Resource limits also count stacks, unused capacity and the free parts of the allocator's arenas
/// (`journal/bugs/fixed/resources/distinct-words-abort-seal.md`).
const MAPPED_BYTES_PER_RESIDENT_BYTE: u64 = 2;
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
    /// Seals, merges and import builds, which requests may be waiting for. With 32 GiB it holds the
    /// build of one leaf, and the upload of another.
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
    /// Notified when bytes are released, and when a [`PendingResize`] ends.
    released: Notify,
    /// Oldest first.
    pending_resizes: Mutex<Vec<Arc<PendingResize>>>,
}

/// A reservation that holds memory while it waits for more.
struct PendingResize {
    account: Arc<Account>,
    held_bytes: usize,
    added_bytes: usize,
}

/// Keeps a [`PendingResize`] registered in its pool.
struct PendingResizeGuard(Arc<PendingResize>);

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

/// Returns the least of the machine's memory, the cgroup's limit and what the resource limits allow.
fn read_memory_limit() -> Result<u64, sysinfo::Error> {
    let process_id = Pid::from_u32(std::process::id());
    let mut system = System::new()?;
    system.refresh_memory();
    let own_process = ProcessesToUpdate::Some(&[process_id]);
    system.refresh_processes_specifics(own_process, false, ProcessRefreshKind::nothing());
    let cgroup = system.process(process_id).and_then(|process| process.cgroup_limits());
    let limits = [
        cgroup.map(|limits| limits.total_memory),
        getrlimit(Resource::As).current.map(|bytes| bytes / MAPPED_BYTES_PER_RESIDENT_BYTE),
        getrlimit(Resource::Data).current.map(|bytes| bytes / MAPPED_BYTES_PER_RESIDENT_BYTE),
    ];
    Ok(limits.into_iter().flatten().fold(system.total_memory(), u64::min))
}

impl Pool {
    fn new(total_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            total_bytes,
            free_bytes: Mutex::new(total_bytes),
            released: Notify::new(),
            pending_resizes: Mutex::default(),
        })
    }
}

impl PendingResizeGuard {
    fn new(resize: PendingResize) -> Self {
        let resize = Arc::new(resize);
        resize.account.pool.pending_resizes.lock().push(resize.clone());
        Self(resize)
    }

    /// Whether this is the newest of the pending resizes, and none of them could succeed even if all
    /// other memory were released.
    fn must_break_deadlock(&self) -> bool {
        let pool = &self.0.account.pool;
        let resizes = pool.pending_resizes.lock();
        let held_bytes: usize = resizes.iter().map(|resize| resize.held_bytes).sum();
        let can_succeed = |resize: &Arc<PendingResize>| {
            let own = resizes.iter().filter(|other| Arc::ptr_eq(&other.account, &resize.account));
            let own_bytes: usize = own.map(|other| other.held_bytes).sum();
            let available_bytes = pool.total_bytes - (held_bytes - own_bytes);
            own_bytes + resize.added_bytes <= resize.account.get_threshold(available_bytes)
        };
        resizes.last().is_some_and(|newest| Arc::ptr_eq(newest, &self.0))
            && !resizes.iter().any(can_succeed)
    }
}

impl Drop for PendingResizeGuard {
    fn drop(&mut self) {
        let pool = &self.0.account.pool;
        pool.pending_resizes.lock().retain(|other| !Arc::ptr_eq(other, &self.0));
        pool.released.notify_waiters();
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
        let _wait = begin_wait(WaitReason::Memory);
        let _first_in_queue = self.0.queue.lock().await;
        loop {
            let released = self.0.pool.released.notified();
            match self.try_reserve(bytes.min(self.get_max_bytes())) {
                Ok(reservation) => return reservation,
                Err(_) => released.await,
            }
        }
    }

    /// Like [`Self::reserve`], but fails with [`Error::Overloaded`] once other accounts have left too
    /// little for `max_wait` in total. In that time, it does not delay the account's later waiters.
    pub async fn reserve_with_timeout(
        &self,
        bytes: usize,
        max_wait: Duration,
    ) -> Result<MemoryReservation> {
        let bytes = bytes.min(self.get_max_bytes());
        let mut remaining = max_wait;
        let _wait = begin_wait(WaitReason::Memory);
        loop {
            tokio::select! {
                biased;
                () = self.wait_for_share(|share_bytes| share_bytes < bytes) => {}
                reservation = self.reserve(bytes) => return Ok(reservation),
            }
            let start_time = Instant::now();
            let has_room = self.wait_for_share(|share_bytes| share_bytes >= bytes);
            timeout(remaining, has_room).await.map_err(|_| Error::Overloaded {
                reason: format!(
                    "the request needs {bytes} bytes of memory, which other users have held for \
                     {max_wait:?}"
                ),
            })?;
            remaining = remaining.saturating_sub(start_time.elapsed());
        }
    }

    /// Waits until `predicate` holds for the most that this account may hold beside the others.
    async fn wait_for_share(&self, predicate: impl Fn(usize) -> bool) {
        loop {
            let released = self.0.pool.released.notified();
            let available_bytes = {
                let free_bytes = self.0.pool.free_bytes.lock();
                *free_bytes + *self.0.reserved_bytes.lock()
            };
            if predicate(self.0.get_threshold(available_bytes)) {
                return;
            }
            released.await;
        }
    }
}

impl MemoryReservation {
    /// Returns the size of the reservation.
    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// Moves all but `kept_bytes` to a new reservation.
    pub(crate) fn split_off(&mut self, kept_bytes: usize) -> Self {
        let bytes = self.bytes.saturating_sub(kept_bytes);
        self.bytes -= bytes;
        Self { account: self.account.clone(), bytes }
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

    /// Like [`Self::try_resize`], but waits up to `max_wait` for the memory. Of reservations that
    /// wait only for each other, the newest fails at once.
    pub async fn resize_with_timeout(&mut self, bytes: usize, max_wait: Duration) -> Result<()> {
        let deadline = Instant::now() + max_wait;
        let account = self.account.clone();
        let mut pending = None;
        let _wait = begin_wait(WaitReason::Memory);
        loop {
            let released = account.pool.released.notified();
            let error = match self.try_resize(bytes) {
                Err(error @ Error::Overloaded { .. }) => error,
                result => return result,
            };
            let create_guard = || {
                PendingResizeGuard::new(PendingResize {
                    account: account.clone(),
                    held_bytes: self.bytes,
                    added_bytes: bytes - self.bytes,
                })
            };
            // An empty reservation blocks no other.
            if self.bytes > 0 && pending.get_or_insert_with(create_guard).must_break_deadlock()
                || Instant::now() >= deadline
                || timeout_at(deadline, released).await.is_err()
            {
                return Err(error);
            }
        }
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

    const MAX_WAIT: Duration = Duration::from_secs(30);

    #[tokio::test(start_paused = true)]
    async fn waiter_for_the_memory_of_other_users_times_out_and_is_overtaken() {
        let budget = MemoryBudget::new(2560);
        let _other = budget.get_account("a").try_reserve(100).unwrap();
        let account = budget.get_account("b");
        let mut large = account.reserve_with_timeout(1000, MAX_WAIT).boxed();
        assert!((&mut large).now_or_never().is_none());
        assert!(account.reserve_with_timeout(1, MAX_WAIT).now_or_never().unwrap().is_ok());
        assert!(matches!(large.await, Err(Error::Overloaded { .. })));
    }

    #[tokio::test(start_paused = true)]
    async fn waiter_for_the_memory_of_its_own_user_does_not_time_out() {
        let account = MemoryBudget::new(2560).get_account("a");
        let own = account.try_reserve(100).unwrap();
        let mut large = account.reserve_with_timeout(1000, MAX_WAIT).boxed();
        assert!(timeout(10 * MAX_WAIT, &mut large).await.is_err());
        drop(own);
        assert_eq!(large.await.unwrap().get_bytes(), 480);
    }

    #[tokio::test(start_paused = true)]
    async fn newer_of_two_resizes_that_wait_for_each_other_fails_at_once() {
        for users in [["a", "a"], ["a", "b"]] {
            let budget = MemoryBudget::new(2560);
            let [mut older, mut newer] =
                users.map(|user| budget.get_account(user).try_reserve(200).unwrap());
            let mut older_resize = older.resize_with_timeout(400, MAX_WAIT).boxed();
            assert!((&mut older_resize).now_or_never().is_none());
            let result = newer.resize_with_timeout(400, MAX_WAIT).now_or_never().unwrap();
            assert!(matches!(result, Err(Error::Overloaded { .. })));
            drop(newer);
            older_resize.now_or_never().unwrap().unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn resizes_wait_until_their_timeout_for_memory_that_may_be_released() {
        let account = MemoryBudget::new(2560).get_account("a");
        let [mut older, mut newer, _running] =
            [100, 100, 250].map(|bytes| account.try_reserve(bytes).unwrap());
        let start_time = Instant::now();
        let resize = async |reservation: &mut MemoryReservation| {
            assert!(reservation.resize_with_timeout(200, MAX_WAIT).await.is_err());
            assert!(start_time.elapsed() >= MAX_WAIT);
        };
        tokio::join!(resize(&mut older), resize(&mut newer));
    }

    #[test]
    fn default_budget_is_a_plausible_share_of_the_memory() {
        assert!(
            (64 << 20..1 << 45)
                .contains(&MemoryBudget::from_config(None).unwrap().get_total_bytes())
        );
    }
}
