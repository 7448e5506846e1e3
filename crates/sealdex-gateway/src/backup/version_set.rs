//! The document versions that a backup's manifest lists.

use sealdex_client::{MemoryAccount, MemoryReservation};

use crate::backup::format::VersionHash;
use crate::error::ApiError;
use crate::reservation::resize_reservation;

/// Takes 17 bytes for each version, where a hash set would take up to 40.
pub(crate) struct VersionSet {
    /// With whether each was removed.
    versions: Vec<(VersionHash, bool)>,
    reservation: MemoryReservation,
}

impl VersionSet {
    pub fn new(account: &MemoryAccount) -> Result<Self, ApiError> {
        Ok(Self { versions: Vec::new(), reservation: account.try_reserve(0)? })
    }

    pub async fn add_versions(&mut self, versions: &[VersionHash]) -> Result<(), ApiError> {
        let length = self.versions.len() + versions.len();
        if length > self.versions.capacity() {
            let capacity = length + length / 8;
            resize_reservation(&mut self.reservation, capacity * (size_of::<VersionHash>() + 1))
                .await?;
            self.versions.reserve_exact(capacity - self.versions.len());
        }
        self.versions.extend(versions.iter().map(|&version| (version, false)));
        Ok(())
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reservation.get_bytes()
    }

    /// Prepares for [`Self::remove_version`].
    pub async fn into_sorted(mut self) -> Result<Self, ApiError> {
        let sort = move || {
            self.versions.sort_unstable_by_key(|&(version, _)| u128::from_le_bytes(version));
            self
        };
        Ok(tokio::task::spawn_blocking(sort).await?)
    }

    /// Returns whether the sorted set had `version`.
    pub fn remove_version(&mut self, version: VersionHash) -> bool {
        self.find_index(version).inspect(|&index| self.versions[index].1 = true).is_some()
    }

    /// Whether the sorted set has `version`.
    pub fn contains_version(&self, version: VersionHash) -> bool {
        self.find_index(version).is_some()
    }

    fn find_index(&self, version: VersionHash) -> Option<usize> {
        let key = u128::from_le_bytes(version);
        let found =
            self.versions.binary_search_by_key(&key, |&(other, _)| u128::from_le_bytes(other));
        found.ok().filter(|&index| !self.versions[index].1)
    }

    /// Takes up to `count` of the versions that were added, unless none is left.
    pub fn pop_versions(&mut self, count: usize) -> Option<Vec<VersionHash>> {
        let start = self.versions.len().checked_sub(1)?.saturating_sub(count - 1);
        Some(self.versions.drain(start..).map(|(version, _)| version).collect())
    }

    pub fn iter_versions(&self) -> impl Iterator<Item = VersionHash> {
        self.versions.iter().filter(|(_, is_removed)| !is_removed).map(|&(version, _)| version)
    }
}
