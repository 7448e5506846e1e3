//! One memory budget for all of a gateway, in the shares of [`MemoryShare`].
//!
//! Users divide the share of requests by a dynamic threshold: each may hold a multiple of what stays
//! free, so a lone user gets most of it, and a newcomer still finds room (`journal/decisions/resources/memory-budget.md`).

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use sealdex_transport::waits::{WaitReason, begin_wait};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::sync::{Notify, OwnedMutexGuard};
use tokio::time::{Instant, timeout, timeout_at};

use super::request::{RequestMemory, get_current_request};
use crate::error::{Error, Result, check_limit};

/// The rest is for the tail and the allocator's slack.
const DEFAULT_BUDGET_PERCENT: u64 = 85;
/// Resource limits also count stacks, unused capacity and the free parts of the allocator's arenas
/// (`journal/bugs/fixed/resources/distinct-words-abort-seal.md`).
const MAPPED_BYTES_PER_RESIDENT_BYTE: u64 = 2;
const MIN_BUDGET_BYTES: usize = 128 << 20;
/// A user may hold this many times the bytes that remain free.
const USER_TO_FREE_RATIO: usize = 3;
const LIMIT_FIELD: &str =
    "the memory for this request, a share of the gateway's memory_budget_bytes,";

/// The parts of a [`MemoryBudget`]. Each value is a percentage.
#[derive(Clone, Copy)]
pub enum MemoryShare {
    /// The tables and resident lists of runs.
    Tables = 30,
    /// Bodies, replies, parser processes, extracted text, and the stored records that requests read.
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
    /// The request in whose task this was created.
    request: Option<Arc<RequestMemory>>,
    /// What this has added to [`RequestMemory::retained_bytes`].
    retained_bytes: usize,
}

struct Pool {
    total_bytes: usize,
    usage: Mutex<PoolUsage>,
    /// Notified when bytes are released, and when a [`PendingResize`] ends.
    released: Notify,
    /// Oldest first.
    pending_resizes: Mutex<Vec<Arc<PendingResize>>>,
    /// Held by the one request whose records are in no account. See [`super::records`].
    overdraft: Arc<tokio::sync::Mutex<()>>,
}

struct PoolUsage {
    free_bytes: usize,
    /// What all accounts of [`AccountKind::Records`] hold.
    record_bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum AccountKind {
    /// It may hold its whole pool.
    Background,
    /// That of one user, which must leave room for others.
    Requests,
    /// That of one user's stored records. Together, these fit in what a lone user's other account leaves.
    Records,
}

/// A reservation that waits for more memory while it or its request holds some.
struct PendingResize {
    account: Arc<Account>,
    request: Option<Arc<RequestMemory>>,
    held_bytes: usize,
    added_bytes: usize,
}

/// Keeps a [`PendingResize`] registered in its pool.
struct PendingResizeGuard(Arc<PendingResize>);

struct Account {
    pool: Arc<Pool>,
    kind: AccountKind,
    /// Locked after `pool.usage`.
    reserved_bytes: Mutex<usize>,
    /// Held by the first of the waiting tasks.
    queue: tokio::sync::Mutex<()>,
    /// Held by the first of the tasks that wait for `pool.overdraft`.
    overdraft_queue: tokio::sync::Mutex<()>,
    /// The same user's account of [`AccountKind::Records`].
    records: OnceLock<MemoryAccount>,
    /// See [`MemoryAccount::get_scan_account`].
    scans: OnceLock<MemoryAccount>,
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
            background: MemoryAccount::new(
                create_pool(MemoryShare::Background),
                AccountKind::Background,
            ),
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
        let account = MemoryAccount::new(self.requests.clone(), AccountKind::Requests);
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
        pools.iter().map(|pool| pool.total_bytes - pool.usage.lock().free_bytes).sum()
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
            usage: Mutex::new(PoolUsage { free_bytes: total_bytes, record_bytes: 0 }),
            released: Notify::new(),
            pending_resizes: Mutex::default(),
            overdraft: Arc::default(),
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
        let held_bytes = count_blocked_bytes(resizes.iter());
        let can_succeed = |resize: &Arc<PendingResize>| {
            let own = resizes.iter().filter(|other| Arc::ptr_eq(&other.account, &resize.account));
            let own_bytes = count_blocked_bytes(own);
            let available_bytes =
                pool.total_bytes.saturating_sub(held_bytes.saturating_sub(own_bytes));
            own_bytes + resize.added_bytes <= resize.account.get_threshold(available_bytes)
        };
        resizes.last().is_some_and(|newest| Arc::ptr_eq(newest, &self.0))
            && !resizes.iter().any(can_succeed)
    }
}

/// Returns the bytes that are not released before one of `resizes` ends.
fn count_blocked_bytes<'a>(resizes: impl Iterator<Item = &'a Arc<PendingResize>> + Clone) -> usize {
    let requests = resizes
        .clone()
        .flat_map(|resize| &resize.request)
        .unique_by(|request| Arc::as_ptr(request));
    let retained = requests.map(|request| request.retained_bytes.load(Relaxed));
    resizes.map(|resize| resize.held_bytes).chain(retained).sum()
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
        match self.kind {
            AccountKind::Background => available_bytes,
            _ => available_bytes / (USER_TO_FREE_RATIO + 1) * USER_TO_FREE_RATIO,
        }
    }

    /// Returns the most that this account, which has `reserved_bytes`, may hold beside the others.
    fn compute_share(&self, usage: &PoolUsage, reserved_bytes: usize) -> usize {
        let available_bytes = usage.free_bytes + reserved_bytes;
        match self.kind {
            AccountKind::Records => {
                let max_record_bytes = self.pool.total_bytes / (USER_TO_FREE_RATIO + 1);
                let other_record_bytes = usage.record_bytes - reserved_bytes;
                self.get_threshold(available_bytes.min(max_record_bytes - other_record_bytes))
            }
            // A request's own records must not lower the share that it waits for.
            _ => self.get_threshold(available_bytes + usage.record_bytes).min(available_bytes),
        }
    }

    fn get_max_bytes(&self) -> usize {
        self.compute_share(&PoolUsage { free_bytes: self.pool.total_bytes, record_bytes: 0 }, 0)
    }
}

impl MemoryAccount {
    fn new(pool: Arc<Pool>, kind: AccountKind) -> Self {
        let (reserved_bytes, queue, overdraft_queue, records, scans) = Default::default();
        Self(Arc::new(Account {
            pool,
            kind,
            reserved_bytes,
            queue,
            overdraft_queue,
            records,
            scans,
        }))
    }

    /// Returns the most that this account can ever hold.
    pub fn get_max_bytes(&self) -> usize {
        self.0.get_max_bytes()
    }

    pub(super) fn get_pool_bytes(&self) -> usize {
        self.0.pool.total_bytes
    }

    pub(super) fn get_record_account(&self) -> Self {
        self.0.records.get_or_init(|| Self::new(self.0.pool.clone(), AccountKind::Records)).clone()
    }

    /// Only one waiter of an account competes for the overdraft, so users take turns.
    pub(super) async fn wait_for_overdraft(&self) -> OwnedMutexGuard<()> {
        let _first_in_queue = self.0.overdraft_queue.lock().await;
        self.0.pool.overdraft.clone().lock_owned().await
    }

    /// Returns an account of the same size that is outside the budget. It bounds how many of the user's
    /// scans run at once, each of which may hold more records than it can be charged for.
    pub fn get_scan_account(&self) -> &Self {
        self.0
            .scans
            .get_or_init(|| Self::new(Pool::new(self.get_max_bytes()), AccountKind::Background))
    }

    /// Reserves `bytes`, or fails like [`MemoryReservation::try_resize`].
    pub fn try_reserve(&self, bytes: usize) -> Result<MemoryReservation> {
        let mut reservation = MemoryReservation {
            account: self.0.clone(),
            bytes: 0,
            request: get_current_request(),
            retained_bytes: 0,
        };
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
            let share_bytes = {
                let usage = self.0.pool.usage.lock();
                self.0.compute_share(&usage, *self.0.reserved_bytes.lock())
            };
            if predicate(share_bytes) {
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
        Self {
            account: self.account.clone(),
            bytes,
            request: self.request.clone(),
            retained_bytes: 0,
        }
    }

    /// Declares that the current request keeps these bytes until it ends, and waits for no more in
    /// this reservation. They then count in each wait of [`Self::resize_with_timeout`] of that request.
    pub fn retain_until_request_ends(&mut self) {
        if let Some(request) = get_current_request() {
            request
                .retained_bytes
                .fetch_add(self.bytes.saturating_sub(self.retained_bytes), Relaxed);
            self.retained_bytes = self.retained_bytes.max(self.bytes);
        }
    }

    /// Changes the size to `bytes`. Growing fails with [`Error::Overloaded`], or with
    /// [`Error::TooLarge`] if it could never succeed.
    pub fn try_resize(&mut self, bytes: usize) -> Result<()> {
        if bytes <= self.bytes {
            self.release_bytes(self.bytes - bytes);
            return Ok(());
        }
        let account = &self.account;
        check_limit(LIMIT_FIELD, bytes, account.get_max_bytes())?;
        let added_bytes = bytes - self.bytes;
        let mut usage = account.pool.usage.lock();
        let mut reserved_bytes = account.reserved_bytes.lock();
        let threshold = account.compute_share(&usage, *reserved_bytes);
        if *reserved_bytes + added_bytes > threshold {
            return Err(Error::Overloaded {
                reason: format!(
                    "the request needs {bytes} bytes of memory, and this user's requests hold \
                 {reserved_bytes} of a share of {threshold}"
                ),
            });
        }
        usage.free_bytes -= added_bytes;
        if account.kind == AccountKind::Records {
            usage.record_bytes += added_bytes;
        }
        *reserved_bytes += added_bytes;
        self.bytes = bytes;
        Ok(())
    }

    /// Like [`Self::try_resize`], but waits up to `max_wait` for the memory. Of reservations that
    /// wait only for each other and for what their requests retain, the newest fails at once.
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
            let retained_bytes =
                self.request.as_ref().map_or(0, |request| request.retained_bytes.load(Relaxed));
            check_limit(LIMIT_FIELD, retained_bytes + bytes, account.get_max_bytes())?;
            let create_guard = || {
                PendingResizeGuard::new(PendingResize {
                    account: account.clone(),
                    request: self.request.clone(),
                    held_bytes: self.bytes,
                    added_bytes: bytes - self.bytes,
                })
            };
            // A request without memory blocks no other.
            if self.bytes + retained_bytes > 0
                && pending.get_or_insert_with(create_guard).must_break_deadlock()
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
            let mut usage = self.account.pool.usage.lock();
            usage.free_bytes += bytes;
            if self.account.kind == AccountKind::Records {
                usage.record_bytes -= bytes;
            }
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
