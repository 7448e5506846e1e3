//! The servers whose replies failed a check.

use std::fmt::Display;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;
use sealdex_protocol::SegmentId;
use tokio::time::Instant;

/// The first quarantine is short, because a flipped bit in memory also fails a check.
const FIRST_PERIOD: Duration = Duration::from_secs(60);
const MAX_PERIOD: Duration = Duration::from_secs(24 * 3600);
const MAX_INVALID_REPLICAS: usize = 65_536;
const PERIOD_FACTOR: u32 = 4;
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The failed checks of each server, by the number in its certificate.
#[derive(Default)]
pub(crate) struct Quarantine(RwLock<HashMap<u16, FailedChecks>>);

/// The segments and server numbers of the replicas whose replies failed a check.
#[derive(Default)]
pub(crate) struct InvalidReplicas(RwLock<HashSet<(SegmentId, u16)>>);

impl InvalidReplicas {
    pub fn add_replica(&self, segment: SegmentId, number: u16) {
        let mut replicas = self.0.write();
        // Most entries are then of replaced segments, and the next searches restore the others.
        if replicas.len() >= MAX_INVALID_REPLICAS {
            replicas.clear();
        }
        replicas.insert((segment, number));
    }

    pub fn remove_replica(&self, segment: SegmentId, number: u16) {
        self.0.write().remove(&(segment, number));
    }

    pub fn list_replicas(&self) -> Vec<(SegmentId, u16)> {
        self.0.read().iter().copied().collect()
    }

    pub fn contains_replica(&self, segment: SegmentId, number: u16) -> bool {
        self.0.read().contains(&(segment, number))
    }
}

/// What one server has failed since this client started.
#[derive(Clone)]
pub struct FailedChecks {
    /// The number of failed checks.
    pub count: u64,
    /// What the latest of them found.
    pub last_reason: String,
    period: Duration,
    end_time: Instant,
    next_log_time: Instant,
}

impl Quarantine {
    /// Makes server `number` the last choice for a period, which grows if it fails again after that.
    /// `reason` is logged, so it must hold no keyword, token or document ID.
    pub fn add_server(&self, number: u16, reason: impl Display) {
        let now = Instant::now();
        let mut servers = self.0.write();
        let checks = servers.entry(number).or_insert_with(|| FailedChecks {
            count: 0,
            last_reason: String::new(),
            period: FIRST_PERIOD,
            end_time: now,
            next_log_time: now,
        });
        if now > checks.end_time + MAX_PERIOD {
            checks.period = FIRST_PERIOD;
        } else if now > checks.end_time {
            checks.period = (checks.period * PERIOD_FACTOR).min(MAX_PERIOD);
        }
        checks.count += 1;
        checks.last_reason = reason.to_string();
        checks.end_time = now + checks.period;
        if now >= checks.next_log_time {
            checks.next_log_time = now + LOG_INTERVAL;
            let period = checks.period;
            drop(servers);
            tracing::error!(
                "server {number} failed a check and is quarantined for {period:?}: {reason}"
            );
        }
    }

    pub fn contains_server(&self, number: u16) -> bool {
        self.0.read().get(&number).is_some_and(|checks| Instant::now() < checks.end_time)
    }

    pub fn get_failed_checks(&self, number: u16) -> Option<FailedChecks> {
        self.0.read().get(&number).cloned()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn quarantine_ends_and_is_longer_after_another_failure() {
        let quarantine = Quarantine::default();
        for period in [FIRST_PERIOD, FIRST_PERIOD * PERIOD_FACTOR] {
            // The failures of concurrent requests count as one incident.
            quarantine.add_server(2, "first");
            quarantine.add_server(2, "second");
            advance(period - Duration::from_secs(1)).await;
            assert!(quarantine.contains_server(2) && !quarantine.contains_server(1));
            advance(Duration::from_secs(2)).await;
            assert!(!quarantine.contains_server(2));
        }
        let checks = quarantine.get_failed_checks(2).unwrap();
        assert_eq!((checks.count, checks.last_reason.as_str()), (4, "second"));
    }
}
