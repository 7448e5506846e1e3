use std::time::Duration;

use futures::FutureExt;

use super::*;
use crate::limits::{self, BURST_QUEUE_TIMEOUT, OVERLOAD_QUEUE_TIMEOUT};

#[tokio::test]
async fn each_user_leaves_slots_for_other_users_and_classes() {
    let admission = Admission::new(MemoryBudget::new(0), 2);
    let mut permits = Vec::new();
    for (user_name, expected_count) in [("a", limits::MAX_CONCURRENT_TRANSFERS), ("b", 4), ("c", 2)]
    {
        for _ in 0..expected_count {
            permits.push(admission.admit_request(user_name, RequestClass::Transfer).await.unwrap());
        }
        let refused = admission.admit_request(user_name, RequestClass::Transfer).await;
        assert_eq!(refused.err().unwrap().code, ErrorCode::Overloaded);
    }
    assert!(admission.admit_request("a", RequestClass::Backup).await.is_ok());
    permits.truncate(1);
    assert!(admission.admit_request("a", RequestClass::Transfer).await.is_ok());
}

#[tokio::test]
async fn exhausted_memory_refuses_only_large_bodies() {
    let admission = Admission::new(MemoryBudget::new(0), 2);
    let mut permit = admission.admit_request("a", RequestClass::Read).await.unwrap();
    assert!(permit.reserve_memory(MAX_UNRESERVED_BYTES).is_ok());
    assert!(permit.reserve_memory(MAX_UNRESERVED_BYTES + 1).is_err());
}

fn take_free_slots(admission: &Admission, user_name: &str, class: RequestClass) -> Vec<Slot> {
    let user = admission.get_user_share(user_name);
    std::iter::from_fn(|| user.acquire_slot(class).now_or_never()?.ok()).collect()
}

#[tokio::test(start_paused = true)]
async fn timeout_shortens_under_overload_and_recovers() {
    let admission = Admission::new(MemoryBudget::new(0), 2);
    let _running = take_free_slots(&admission, "a", RequestClass::Read);
    let measure_wait = async |delay| {
        tokio::time::sleep(delay).await;
        let start_time = Instant::now();
        assert!(admission.admit_request("a", RequestClass::Read).await.is_err());
        start_time.elapsed()
    };
    for _ in 0..2 {
        let late = BURST_QUEUE_TIMEOUT - Duration::from_millis(1);
        let waits = tokio::join!(measure_wait(Duration::ZERO), measure_wait(late));
        assert_eq!(waits, (BURST_QUEUE_TIMEOUT, OVERLOAD_QUEUE_TIMEOUT));
    }
}

#[tokio::test(start_paused = true)]
async fn many_users_share_one_limit_and_the_lightest_runs_first() {
    let admission = Admission::new(MemoryBudget::new(0), 2);
    for class in
        [RequestClass::Read, RequestClass::TextSearch, RequestClass::Extraction, RequestClass::Ocr]
    {
        let [heavy, light] = ["heavy", "light"].map(|name| admission.get_user_share(name));
        for (user, millis) in [(&heavy, 20), (&light, 1)] {
            let _slot = user.acquire_slot(class).await.unwrap();
            tokio::time::advance(Duration::from_millis(millis)).await;
        }
        let slots =
            (0..1000).flat_map(|number| take_free_slots(&admission, &number.to_string(), class));
        let mut running = Vec::from_iter(slots);
        assert!(running.len() <= 16 * limits::MIN_RUNNING_READS);
        let mut waiters = [&heavy, &light].map(|user| user.acquire_slot(class).boxed());
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        // Without a latency sample, the limit stays the same and exactly one slot is freed.
        running.pop().unwrap().start_time = None;
        let started = waiters.each_mut().map(FutureExt::now_or_never);
        assert_eq!(started.map(|slot| slot.is_some()), [false, true]);
    }
}

#[tokio::test(start_paused = true)]
async fn long_queue_that_does_not_drain_sheds_the_heaviest_user_at_once() {
    let admission = Admission::new(MemoryBudget::new(0), 2);
    let [heavy, light] = ["heavy", "light"].map(|name| admission.get_user_share(name));
    let slot = heavy.acquire_slot(RequestClass::Read).await.unwrap();
    tokio::time::advance(Duration::from_millis(20)).await;
    drop(slot);
    // The light user has more running requests, so it is the last to be served.
    let slots = ["light", "a", "b", "c", "d", "e", "f", "g", "h"]
        .map(|name| take_free_slots(&admission, name, RequestClass::Read));
    let mut first = light.acquire_slot(RequestClass::Read).boxed();
    assert!((&mut first).now_or_never().is_none());
    tokio::time::advance(BURST_QUEUE_TIMEOUT + Duration::from_millis(1)).await;

    let users = [&light].into_iter().chain([&heavy; limits::MIN_OVERLOAD_QUEUE_LENGTH]);
    let mut waiters =
        Vec::from_iter(users.map(|user| user.acquire_slot(RequestClass::Read).boxed()));
    assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
    let is_shed = |index: &usize| matches!((&mut waiters[*index]).now_or_never(), Some(Err(_)));
    assert_eq!(Vec::from_iter((0..=limits::MIN_OVERLOAD_QUEUE_LENGTH).filter(is_shed)), [1, 2]);

    drop((first, waiters, slots));
    assert!(!take_free_slots(&admission, "heavy", RequestClass::Read).is_empty());
}

#[tokio::test]
async fn abandoned_waiters_release_their_slots() {
    let admission = Admission::new(MemoryBudget::new(0), 2);
    let user = admission.get_user_share("a");
    for _ in 0..2 {
        let mut running = take_free_slots(&admission, "a", RequestClass::Extraction);
        assert_eq!(running.len(), 4);
        let mut waiters = [(); 2].map(|()| user.acquire_slot(RequestClass::Extraction).boxed());
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        // The first waiter gets this slot, but is dropped before it is polled.
        running.pop();
    }
}

/// 100 users send 1,000 reads a second, which take 80 ms, and for 6 s 300 ms, whatever their number.
#[tokio::test(start_paused = true)]
async fn partitioned_gateway_refuses_no_read_while_other_gateways_are_slow() {
    let admission = Admission::new(MemoryBudget::new(0), 8).with_partition_check(|| true);
    let mut reads = tokio::task::JoinSet::new();
    for number in 0..14_000 {
        let user = admission.get_user_share(&(number % 100).to_string());
        let latency =
            Duration::from_millis(if (5000..11_000).contains(&number) { 300 } else { 80 });
        reads.spawn(async move {
            let start_time = Instant::now();
            let _slot = user.acquire_slot(RequestClass::Read).await.ok()?;
            tokio::time::sleep(latency).await;
            Some(start_time.elapsed())
        });
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let times = reads.join_all().await;
    assert_eq!(times.iter().filter(|time| time.is_none()).count(), 0);
    assert!(times.into_iter().flatten().all(|time| time < Duration::from_millis(500)));
}
