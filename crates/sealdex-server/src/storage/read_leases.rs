//! The clients' leases on the files of replaced catalogs. They are kept only in memory.

use std::collections::HashMap;
use std::ops::Range;

use parking_lot::Mutex;
use sealdex_protocol::read_lease::{READ_LEASE_TIMEOUT, ReadLease};
use tokio::time::Instant;

/// Each holder's lease, with its expiry.
#[derive(Default)]
pub(super) struct ReadLeases(Mutex<HashMap<u64, (ReadLease, Instant)>>);

impl ReadLeases {
    /// Replaces the lease of `holder`, or ends it if `lease` is `None`.
    pub fn set_lease(&self, holder: u64, lease: Option<ReadLease>) {
        let mut leases = self.0.lock();
        match lease {
            Some(lease) => leases.insert(holder, (lease, Instant::now() + READ_LEASE_TIMEOUT)),
            None => leases.remove(&holder),
        };
    }

    /// Returns the leases that have not expired.
    pub fn list_leases(&self) -> Vec<ReadLease> {
        let (mut leases, now) = (self.0.lock(), Instant::now());
        leases.retain(|_, (_, expiry)| now < *expiry);
        leases.values().map(|(lease, _)| lease.clone()).collect()
    }

    /// Returns the catalog versions that any lease covers, without repeated ranges.
    pub fn list_versions(&self) -> Vec<Range<u64>> {
        let mut ranges =
            Vec::from_iter(self.list_leases().iter().flat_map(ReadLease::iter_versions));
        ranges.sort_unstable_by_key(|range| (range.start, range.end));
        ranges.dedup();
        ranges
    }
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::SessionId;
    use sealdex_protocol::read_lease::LeasedCatalog;

    use super::*;

    fn create_lease() -> ReadLease {
        let replaced = vec![LeasedCatalog { version: 2, index: 20 }];
        ReadLease { replaced, latest: LeasedCatalog { version: 5, index: 50 } }
    }

    #[test]
    fn lease_covers_the_files_of_its_catalogs_and_none_that_lived_between_them() {
        let covers_file = |session, index| create_lease().covers_file(SessionId(session), index);
        assert!(covers_file(10, 21) && covers_file(30, 51) && covers_file(60, 70));
        assert!(!covers_file(10, 20) && !covers_file(21, 50));
    }

    #[tokio::test(start_paused = true)]
    async fn lease_expires_unless_it_is_renewed() {
        let leases = ReadLeases::default();
        for _ in 0..3 {
            leases.set_lease(1, Some(create_lease()));
            tokio::time::advance(READ_LEASE_TIMEOUT / 2).await;
            assert_eq!(leases.list_versions(), [2..3, 5..u64::MAX]);
        }
        tokio::time::advance(READ_LEASE_TIMEOUT / 2).await;
        assert_eq!(leases.list_leases(), []);
    }
}
