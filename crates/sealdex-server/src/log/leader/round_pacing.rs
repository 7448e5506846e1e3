//! Decides when the next round starts (`journal/decisions/log/round-pacing.md`).
//!
//! A round costs every follower two calls and an fsync, so concurrent proposals share one. A fixed
//! long interval would slow writers that wait for each reply. So a round waits for the longer one
//! only while it has fewer proposals than have recently been concurrent.

use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout_at};

use crate::log::proposal_queue::ProposalQueue;

/// While proposals are concurrent, rounds are this far apart for each follower, within the bounds below.
const INTERVAL_PER_FOLLOWER: Duration = Duration::from_micros(750);
const MIN_INTERVAL: Duration = Duration::from_millis(5);
const MAX_INTERVAL: Duration = Duration::from_millis(50);
/// A round waits for further proposals until this long for each follower after the start of the
/// previous one. Without followers that would save little, and searches would index more updates at once.
const GATHERING_TIME_PER_FOLLOWER: Duration = Duration::from_micros(2500);
const MAX_GATHERING_TIME: Duration = Duration::from_millis(10);
/// The share of the estimate of concurrent proposals that remains after each round.
const CONCURRENCY_DECAY: f64 = 7.0 / 8.0;

#[derive(Default)]
pub(super) struct RoundPacer {
    /// A decaying maximum of the proposals that were in progress at once.
    concurrency: f64,
}

/// A round that has just ended.
pub(super) struct Round {
    pub start_time: Instant,
    pub proposal_count: usize,
    pub follower_count: u32,
    /// The bytes after which it would have taken no further proposal.
    pub max_bytes: usize,
}

impl RoundPacer {
    /// Returns when the round after `round` may start. A single sequential writer does not wait.
    pub async fn wait_for_next_round(&mut self, queue: &ProposalQueue, round: Round) {
        let (queued_count, _) = queue.get_size();
        let concurrent_count = (round.proposal_count + queued_count) as f64;
        self.concurrency = concurrent_count.max(CONCURRENCY_DECAY * self.concurrency);
        if round.proposal_count <= 1 && queued_count == 0 {
            return;
        }
        let interval = INTERVAL_PER_FOLLOWER * round.follower_count;
        sleep_until(round.start_time + interval.clamp(MIN_INTERVAL, MAX_INTERVAL)).await;
        let deadline = round.start_time
            + MAX_GATHERING_TIME.min(GATHERING_TIME_PER_FOLLOWER * round.follower_count);
        while let (count, byte_count) = queue.get_size()
            && (count as f64) < self.concurrency.floor()
            && byte_count < round.max_bytes
            && Instant::now() < deadline
        {
            _ = timeout_at(deadline, queue.has_proposals.notified()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::command::{Command, Task};
    use sealdex_protocol::proposal::Proposal;

    use super::*;

    /// Ends a round of `proposal_count`, after which one proposal arrives at each of `arrival_millis`.
    /// Returns the milliseconds until the next round.
    async fn measure_interval(
        pacer: &mut RoundPacer,
        (proposal_count, max_bytes): (usize, usize),
        arrival_millis: &[u64],
    ) -> u128 {
        let (queue, start_time) = (ProposalQueue::default(), Instant::now());
        let push_proposals = async {
            for &millis in arrival_millis {
                sleep_until(start_time + Duration::from_millis(millis)).await;
                let proposal = Proposal::new(Command::OpenSession(Task::Seal), 0);
                queue.push_proposal(proposal.into()).unwrap();
            }
            std::future::pending().await
        };
        let round = Round { start_time, proposal_count, follower_count: 4, max_bytes };
        tokio::select! {
            biased;
            () = pacer.wait_for_next_round(&queue, round) => start_time.elapsed().as_millis(),
            millis = push_proposals => millis,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn round_waits_only_for_proposals_that_were_concurrent() {
        let pacer = &mut RoundPacer::default();
        assert_eq!(measure_interval(pacer, (1, usize::MAX), &[1]).await, 0);
        assert_eq!(measure_interval(pacer, (3, usize::MAX), &[1, 2, 3]).await, 5);
        assert_eq!(measure_interval(pacer, (3, usize::MAX), &[1, 2, 7]).await, 7);
        assert_eq!(measure_interval(pacer, (3, usize::MAX), &[1, 2, 20]).await, 10);
        assert_eq!(measure_interval(pacer, (3, 1), &[1]).await, 5);
        assert_eq!(measure_interval(pacer, (1, usize::MAX), &[1]).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn few_writers_stop_waiting_after_the_others_have_left() {
        let pacer = &mut RoundPacer::default();
        measure_interval(pacer, (1000, usize::MAX), &[]).await;
        let mut long_count = 0;
        for _ in 0..100 {
            long_count += usize::from(measure_interval(pacer, (2, usize::MAX), &[1, 2]).await > 5);
        }
        assert!((1..50).contains(&long_count), "long_count = {long_count}");
    }
}
