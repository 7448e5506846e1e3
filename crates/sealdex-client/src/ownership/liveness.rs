//! What gateways know of each other's reachability, and the members that follow from it. No I/O.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::zone::Zone;
use serde::{Deserialize, Serialize};

use super::table::{OwnerTable, SAMPLE_SLOT};

/// A gateway that is unreachable this long loses its slots. A restart takes less.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 6 } else { 300 });
/// The timeout for the owners of a slot that has no other.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 2 } else { 10 });
/// A gateway then loads such a slot by itself, because no majority has reassigned it.
const TAKEOVER_TIMEOUT: Duration = OUTAGE_TIMEOUT.saturating_mul(2);

/// What one gateway reports to the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// For each gateway that it has probed, how long that has been unreachable, or `None`.
    pub outages: BTreeMap<KeyFingerprint, Option<Duration>>,
    /// The tables and indexes that it holds, in memory and in files.
    pub index_bytes: u64,
    pub zone: Option<Zone>,
    /// See [`Liveness::lacks_servers`].
    pub lacks_servers: bool,
}

#[derive(Clone)]
pub(crate) enum Probe {
    Answered(Report),
    FailedSince(Instant),
}

/// The results of the last round of probes.
#[derive(Clone, Default)]
pub(crate) struct Liveness {
    /// For each other gateway.
    pub probes: BTreeMap<KeyFingerprint, Probe>,
    /// Whether this gateway's read barrier has failed.
    pub lacks_servers: bool,
}

impl Liveness {
    pub fn get_report(&self, gateway: KeyFingerprint) -> Option<&Report> {
        match self.probes.get(&gateway)? {
            Probe::Answered(report) => Some(report),
            Probe::FailedSince(_) => None,
        }
    }

    /// Returns how long `gateway` has been unreachable, if it is.
    pub fn get_outage(&self, gateway: KeyFingerprint) -> Option<Duration> {
        match self.probes.get(&gateway)? {
            Probe::Answered(_) => None,
            Probe::FailedSince(start_time) => Some(start_time.elapsed()),
        }
    }

    pub fn list_outages(
        &self,
        own_key: KeyFingerprint,
    ) -> BTreeMap<KeyFingerprint, Option<Duration>> {
        self.probes.keys().chain([&own_key]).map(|&key| (key, self.get_outage(key))).collect()
    }

    /// Whether every gateway that has or loads the slot at `index` has been unreachable for long.
    pub fn is_abandoned(&self, table: &OwnerTable, index: usize) -> bool {
        let mut holders = table.iter_owners(index).chain(table.iter_targets(index));
        holders.all(|key| self.get_outage(key).is_some_and(|outage| outage >= TAKEOVER_TIMEOUT))
    }

    /// Returns the next members of `table` among the `registered` gateways, or `None` if the gateway
    /// `own_key` has no vote. Only a majority removes a member, so one that is cut off removes none.
    pub fn elect_members(
        &self,
        table: &OwnerTable,
        registered: &[KeyFingerprint],
        own_key: KeyFingerprint,
    ) -> Option<Vec<KeyFingerprint>> {
        let mut voters = table.get_members().to_vec();
        voters.retain(|key| registered.contains(key));
        if !voters.is_empty() && !voters.contains(&own_key) {
            return None;
        }
        let own_votes = self.list_outages(own_key);
        let reports = voters.iter().filter_map(|&key| self.get_report(key));
        let votes = Vec::from_iter(reports.map(|report| &report.outages).chain([&own_votes]));
        let is_down = |key: KeyFingerprint, timeout: Duration| {
            let outages = votes.iter().filter_map(|votes| *votes.get(&key)?);
            2 * outages.filter(|&outage| outage >= timeout).count() > voters.len()
        };
        let is_up = |key: KeyFingerprint| {
            2 * votes.iter().filter(|votes| votes.get(&key) == Some(&None)).count() > votes.len()
        };
        let mut failed = voters.clone();
        failed.retain(|&key| is_down(key, OUTAGE_TIMEOUT));
        let lost_slots = (SAMPLE_SLOT + 1..table.count_slots())
            .filter(|&index| table.iter_owners(index).all(|key| failed.contains(&key)));
        let lost_holders = Vec::from_iter(
            lost_slots.flat_map(|index| table.iter_owners(index).chain(table.iter_targets(index))),
        );
        failed.retain(|&key| lost_holders.contains(&key) || is_down(key, EVICTION_TIMEOUT));
        let remaining = voters.iter().filter(|key| !failed.contains(key));
        let joining = registered.iter().filter(|&&key| !voters.contains(&key) && is_up(key));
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
        let probe = |number| match is_failed(0, number) {
            true => Probe::FailedSince(Instant::now() - outage),
            false => {
                let votes =
                    (0..6).map(|to| (create_key(to), is_failed(number, to).then_some(outage)));
                Probe::Answered(Report { outages: votes.collect(), ..Report::default() })
            }
        };
        let probes = (1..6).map(|number| (create_key(number), probe(number))).collect();
        let liveness = Liveness { probes, lacks_servers: false };
        let registered = Vec::from_iter((0..6).map(create_key));
        let table = OwnerTable::new(registered[..5].to_vec(), 8);
        let members = liveness.elect_members(&table, &registered, create_key(0)).unwrap();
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
