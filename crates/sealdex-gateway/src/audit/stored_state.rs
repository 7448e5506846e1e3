//! What the cluster stores about one gateway's audit log.

use std::collections::{BTreeMap, BTreeSet};

use sealdex_client::Client;
use sealdex_protocol::{KeyFingerprint, codec};
use serde::{Deserialize, Serialize};

use super::chain::{ChainEnds, Day};
use crate::error::ApiError;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredState {
    pub ends: ChainEnds,
    /// The day and the length of each file, in the order of their last writes. Unlike the days,
    /// that order does not depend on the clock.
    files: Vec<(Day, u64)>,
}

impl StoredState {
    /// Returns the state of `gateway` as of the last read barrier, and the version of its setting.
    pub fn read(client: &Client, gateway: KeyFingerprint) -> Result<(Self, u64), ApiError> {
        let Some(setting) = client.get_audit_state(gateway)? else { return Ok(Default::default()) };
        Ok((codec::decode(&setting.value).map_err(ApiError::internal)?, setting.version))
    }

    /// Moves the files whose `lengths` are new to the end of the order. An absent file has a
    /// position while it has a chain in `ends`.
    pub fn record_lengths(&mut self, mut lengths: BTreeMap<Day, u64>) {
        let mut absent_days = BTreeSet::from_iter(self.ends.keys().map(|chain| chain.day));
        absent_days.retain(|day| !lengths.contains_key(day));
        self.files.retain(|(day, stored_length)| match lengths.get(day) {
            Some(length) => length == stored_length && lengths.remove(day).is_some(),
            None => absent_days.remove(day),
        });
        lengths.extend(absent_days.into_iter().map(|day| (day, 0)));
        self.files.extend(lengths);
    }

    /// Returns the days of the files, the last written one last.
    pub fn list_written_days(&self) -> Vec<Day> {
        self.files.iter().map(|&(day, _)| day).collect()
    }
}
