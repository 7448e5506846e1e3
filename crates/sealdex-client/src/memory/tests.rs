//! The shares of accounts, and the order and the end of their waits.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tokio::time::{Instant, timeout};

use super::*;
use crate::{Error, Result};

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

/// Starts a request that retains `retained_bytes`, and then waits for `bytes` in another reservation.
fn start_request(
    account: &MemoryAccount,
    retained_bytes: usize,
    bytes: usize,
) -> BoxFuture<'_, Result<()>> {
    let request = account.clone().run_request(async move {
        let mut retained = account.try_reserve(retained_bytes)?;
        retained.retain_until_request_ends();
        tokio::time::sleep(Duration::from_secs(1)).await;
        account.try_reserve(0)?.resize_with_timeout(bytes, MAX_WAIT).await
    });
    request.boxed()
}

#[tokio::test(start_paused = true)]
async fn cycle_through_the_retained_memory_of_requests_ends_before_the_timeout() {
    let (account, start_time) = (MemoryBudget::new(2560).get_account("a"), Instant::now());
    let results = join_all([200, 200].map(|bytes| start_request(&account, bytes, 200))).await;
    assert!(matches!(results[..], [Ok(()), Err(Error::Overloaded { .. })]), "{results:?}");
    assert!(matches!(start_request(&account, 200, 300).await, Err(Error::TooLarge { .. })));
    assert!(start_time.elapsed() < MAX_WAIT);
}

#[test]
fn default_budget_is_a_plausible_share_of_the_memory() {
    assert!(
        (64 << 20..1 << 45).contains(&MemoryBudget::from_config(None).unwrap().get_total_bytes())
    );
}

/// Reserves `bytes` for records as a new request of `account` does.
fn charge_records(
    account: &MemoryAccount,
    bytes: usize,
) -> BoxFuture<'static, Result<RecordCharge>> {
    account.clone().run_request(RecordCharge::reserve(bytes)).boxed()
}

const MIB: usize = 1 << 20;

#[tokio::test(start_paused = true)]
async fn records_wait_once_their_account_and_the_overdraft_are_taken() {
    let budget = MemoryBudget::new(256 * MIB);
    let [account, other] = ["a", "b"].map(|user| budget.get_account(user));
    let charge_at_once = |account, bytes| charge_records(account, bytes).now_or_never();
    let [clamped, overdrawn] = [(); 2].map(|()| charge_at_once(&account, 100 * MIB).unwrap());
    assert_eq!(budget.get_reserved_bytes(), 12 * MIB);
    assert!(charge_at_once(&account, MIB).is_none());
    assert!(charge_at_once(&account, 1000).is_some() && charge_at_once(&other, MIB).is_some());
    assert!(matches!(charge_records(&account, MIB).await, Err(Error::Overloaded { .. })));
    for released in [overdrawn, clamped] {
        let mut waiter = charge_records(&account, MIB);
        assert!((&mut waiter).now_or_never().is_none());
        drop(released);
        std::mem::forget(waiter.now_or_never().unwrap().unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn request_never_waits_for_its_own_records_or_its_own_body() {
    let account = MemoryBudget::new(256 * MIB).get_account("a");
    let request = account.clone().run_request(async {
        let _first = RecordCharge::reserve(100 * MIB).await.unwrap();
        let _body = account.try_reserve(account.get_max_bytes()).unwrap();
        let _others = join_all((0..3).map(|_| RecordCharge::reserve(100 * MIB))).await;
    });
    assert!(request.now_or_never().is_some());
}
