//! What gateways know of each other, and the members that follow from it. No I/O and no clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{KeyFingerprint, SegmentId};
use serde::{Deserialize, Serialize};

use super::table::{OwnerTable, SAMPLE_SLOT};

/// A gateway that is unavailable this long loses its slots. A restart takes less.
pub(super) const EVICTION_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 6 } else { 300 });
/// The timeout for the owners of a slot that has no other.
pub(super) const OUTAGE_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 2 } else { 10 });
/// A reply is late if its latency exceeds twice the median by this much.
const LATE_MARGIN: Duration = Duration::from_millis(100);
/// After two late replies in a row, a gateway counts as slow for this many rounds. Its latency may
/// fall only because it is no longer asked.
pub(super) const SLOW_ROUND_COUNT: u8 = 10;

/// What one gateway reports to the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// For each gateway that it has probed, how long that has been unavailable, or `None`.
    pub outages: BTreeMap<KeyFingerprint, Option<Duration>>,
    /// The tables and indexes that it holds, in memory and in files.
    pub index_bytes: u64,
    pub zone: Option<Zone>,
    /// See [`Liveness::lacks_servers`].
    pub lacks_servers: bool,
}

/// The answer to one probe.
#[derive(Clone)]
pub(super) struct ProbeReply {
    pub report: Report,
    /// The segments that the gateway can search at once. `None` before cluster version 11.
    pub served_segments: Option<HashSet<SegmentId>>,
    /// The probe's round trip, plus that of the gateway's last barrier from cluster version 11.
    pub latency: Duration,
}

/// One probe of each other gateway, and one read barrier.
pub(super) struct ProbeRound {
    pub replies: BTreeMap<KeyFingerprint, Option<ProbeReply>>,
    /// `None` if the barrier has failed.
    pub barrier_latency: Option<Duration>,
    /// The time since the end of the previous round.
    pub elapsed: Duration,
    /// The segments of this gateway's catalog when the round began.
    pub segments: HashSet<SegmentId>,
}

struct Peer {
    reply: Option<ProbeReply>,
    /// How long it has not answered, or has lacked the servers while this gateway reached them.
    outage: Option<Duration>,
    is_late: bool,
    /// The rounds for which it still counts as slow.
    slow_round_count: u8,
}

/// The state after the last round of probes.
#[derive(Default)]
pub(crate) struct Liveness {
    peers: BTreeMap<KeyFingerprint, Peer>,
    /// Whether this gateway's read barrier has failed.
    pub lacks_servers: bool,
    /// That of this gateway's read barrier, or 0 if it has failed.
    pub barrier_latency: Duration,
    /// [`ProbeRound::segments`] of the last round, and of the one before.
    segments: [Arc<HashSet<SegmentId>>; 2],
}

impl Liveness {
    /// Returns the state after `round`.
    pub(super) fn apply_round(&self, round: ProbeRound) -> Self {
        let ProbeRound { replies, barrier_latency, elapsed, segments } = round;
        let mut latencies = Vec::from_iter(replies.values().flatten().map(|reply| reply.latency));
        latencies.sort_unstable();
        let median = latencies.get(latencies.len().saturating_sub(1) / 2);
        let max_latency = 2 * median.copied().unwrap_or_default() + LATE_MARGIN;
        let peers = replies.into_iter().map(|(key, reply)| {
            let previous = self.get_outage(key);
            let outage = match &reply {
                Some(reply) if !reply.report.lacks_servers => None,
                // An outage of the servers counts neither against a gateway nor for it.
                Some(_) if barrier_latency.is_none() => previous,
                _ => Some(previous.unwrap_or_default() + elapsed),
            };
            let is_late = reply.as_ref().is_some_and(|reply| reply.latency > max_latency);
            let slow_round_count =
                self.peers.get(&key).map_or(0, |peer| match is_late && peer.is_late {
                    true => SLOW_ROUND_COUNT,
                    false => peer.slow_round_count.saturating_sub(1),
                });
            (key, Peer { reply, outage, is_late, slow_round_count })
        });
        Self {
            peers: peers.collect(),
            lacks_servers: barrier_latency.is_none(),
            barrier_latency: barrier_latency.unwrap_or_default(),
            segments: [segments.into(), self.segments[0].clone()],
        }
    }

    fn get_reply(&self, gateway: KeyFingerprint) -> Option<&ProbeReply> {
        self.peers.get(&gateway).filter(|peer| peer.outage.is_none())?.reply.as_ref()
    }

    /// Returns the last report of `gateway`, if that is available.
    pub fn get_report(&self, gateway: KeyFingerprint) -> Option<&Report> {
        Some(&self.get_reply(gateway)?.report)
    }

    /// Returns how long `gateway` has been unavailable, if it is.
    pub fn get_outage(&self, gateway: KeyFingerprint) -> Option<Duration> {
        self.peers.get(&gateway)?.outage
    }

    /// Whether `gateway` has lately needed much longer than the others to answer and to reach the servers.
    pub fn is_slow(&self, gateway: KeyFingerprint) -> bool {
        self.peers.get(&gateway).is_some_and(|peer| peer.slow_round_count > 0)
    }

    pub fn list_outages(
        &self,
        own_key: KeyFingerprint,
    ) -> BTreeMap<KeyFingerprint, Option<Duration>> {
        self.peers.keys().chain([&own_key]).map(|&key| (key, self.get_outage(key))).collect()
    }

    /// Returns whether the available `gateway` serves `segment`, if it has reported its segments.
    pub fn is_serving(&self, gateway: KeyFingerprint, segment: SegmentId) -> Option<bool> {
        Some(self.get_reply(gateway)?.served_segments.as_ref()?.contains(&segment))
    }

    /// Iterates over the available gateways that have reported `segment`.
    pub fn iter_holders(&self, segment: SegmentId) -> impl Iterator<Item = KeyFingerprint> {
        self.peers.keys().copied().filter(move |&key| self.is_serving(key, segment) == Some(true))
    }

    /// Whether `segment` was published a whole round before the reports, so that a gateway which
    /// omits it is late.
    pub fn is_report_due(&self, segment: SegmentId) -> bool {
        self.segments[1].contains(&segment)
    }

    /// Returns the next members of `table` among the `registered` gateways, or `None` if the gateway
    /// `own_key` has no vote.
    ///
    /// Only a majority removes a member, so one that is cut off removes none. A member that reports
    /// a lack of servers abstains: it can write no table, so two majorities of the rest intersect.
    /// A minority admits the gateways that `own_key` reaches, but none of the `evicted`, which the
    /// majority would remove again.
    pub fn elect_members(
        &self,
        table: &OwnerTable,
        registered: &[KeyFingerprint],
        evicted: &[KeyFingerprint],
        own_key: KeyFingerprint,
    ) -> Option<Vec<KeyFingerprint>> {
        let mut members = table.get_members().to_vec();
        members.retain(|key| registered.contains(key));
        if !members.is_empty() && !members.contains(&own_key) {
            return None;
        }
        let is_abstaining = |key: &&KeyFingerprint| {
            self.peers.get(key).is_some_and(|peer| peer.reply.is_some() && peer.outage.is_some())
        };
        let voter_count = members.len() - members.iter().filter(is_abstaining).count();
        let own_votes = self.list_outages(own_key);
        let reports = members.iter().filter_map(|&key| self.get_report(key));
        let votes = Vec::from_iter(reports.map(|report| &report.outages).chain([&own_votes]));
        let is_down = |key: KeyFingerprint, timeout: Duration| {
            let outages = votes.iter().filter_map(|votes| *votes.get(&key)?);
            2 * outages.filter(|&outage| outage >= timeout).count() > voter_count
        };
        let is_up = |key: KeyFingerprint| {
            let needs_majority = evicted.contains(&key) || self.get_outage(key).is_some();
            let total_count = if needs_majority { voter_count } else { votes.len() };
            2 * votes.iter().filter(|votes| votes.get(&key) == Some(&None)).count() > total_count
        };
        let mut failed = members.clone();
        failed.retain(|&key| is_down(key, OUTAGE_TIMEOUT));
        let lost_slots = (SAMPLE_SLOT + 1..table.count_slots())
            .filter(|&index| table.iter_owners(index).all(|key| failed.contains(&key)));
        let lost_holders = Vec::from_iter(
            lost_slots.flat_map(|index| table.iter_owners(index).chain(table.iter_targets(index))),
        );
        failed.retain(|&key| lost_holders.contains(&key) || is_down(key, EVICTION_TIMEOUT));
        let remaining = members.iter().filter(|key| !failed.contains(key));
        let joining = registered.iter().filter(|&&key| !members.contains(&key) && is_up(key));
        Some(remaining.chain(joining).copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(number: u8) -> KeyFingerprint {
        KeyFingerprint([number; _])
    }

    /// Returns the members that gateway 0 elects among 6 gateways, of which the first 5 are members.
    /// Each pair in `failed_links` has been unable to communicate for `outage`.
    fn elect_members(failed_links: impl Fn(u8, u8) -> bool, outage: Duration) -> Vec<u8> {
        let is_failed = |from, to| from != to && (failed_links(from, to) || failed_links(to, from));
        let probe = |number| {
            let votes = (0..6).map(|to| (create_key(to), is_failed(number, to).then_some(outage)));
            let report = Report { outages: votes.collect(), ..Report::default() };
            (!is_failed(0, number)).then_some(ProbeReply {
                report,
                served_segments: None,
                latency: Duration::ZERO,
            })
        };
        let liveness = Liveness::default().apply_round(ProbeRound {
            replies: (1..6).map(|number| (create_key(number), probe(number))).collect(),
            barrier_latency: Some(Duration::ZERO),
            elapsed: outage,
            segments: HashSet::default(),
        });
        let registered = Vec::from_iter((0..6).map(create_key));
        let table = OwnerTable::new(registered[..5].to_vec(), 8);
        let members = liveness.elect_members(&table, &registered, &[], create_key(0)).unwrap();
        members.iter().map(|key| key.0[0]).collect()
    }

    #[test]
    fn only_a_majority_removes_a_member_and_early_only_for_a_slot_without_owners() {
        assert_eq!(elect_members(|from, _| from == 1, OUTAGE_TIMEOUT), [0, 1, 2, 3, 4, 5]);
        assert_eq!(elect_members(|from, _| from == 1, EVICTION_TIMEOUT), [0, 2, 3, 4, 5]);
        assert_eq!(elect_members(|from, _| from == 1 || from == 2, OUTAGE_TIMEOUT), [0, 3, 4, 5]);
        assert_eq!(elect_members(|from, _| from == 0, EVICTION_TIMEOUT), [0, 1, 2, 3, 4]);
        assert_eq!(
            elect_members(|from, to| (from, to) == (0, 1), EVICTION_TIMEOUT),
            [0, 1, 2, 3, 4, 5]
        );
        assert_eq!(
            elect_members(|from, to| from < 2 && to >= 2, EVICTION_TIMEOUT),
            [0, 1, 2, 3, 4]
        );
    }
}
