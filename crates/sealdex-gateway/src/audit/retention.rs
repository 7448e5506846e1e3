//! How long audit records are kept.

use std::time::SystemTime;

use sealdex_client::{Attempt, Client};
use sealdex_protocol::codec;
use serde::{Deserialize, Serialize};

use super::chain::Day;
use crate::error::ApiError;

const RETENTION_SETTING: &str = "audit-retention";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// The full days that are kept before the current one. `None` keeps all.
    pub day_count: Option<u32>,
}

impl Retention {
    /// Returns the retention as of the last read barrier.
    pub fn read(client: &Client) -> Result<Self, ApiError> {
        let Some(setting) = client.get_setting(RETENTION_SETTING)? else {
            return Ok(Self::default());
        };
        codec::decode(&setting.value).map_err(ApiError::internal)
    }

    pub async fn write(
        client: &Client,
        attempt: &Attempt,
        day_count: Option<u32>,
    ) -> Result<Self, ApiError> {
        let retention = Self { day_count };
        let request = codec::encode(&(RETENTION_SETTING, day_count));
        loop {
            let version = client.get_setting_version(RETENTION_SETTING);
            let value = codec::encode(&retention);
            if attempt.put_setting(&request, RETENTION_SETTING, version, &value).await? {
                return Ok(retention);
            }
        }
    }

    /// Returns the first day whose records have not expired, by this machine's clock.
    pub fn get_first_day(self) -> Day {
        let today = Day::from(SystemTime::now());
        Day(today.0.saturating_sub(self.day_count.unwrap_or(u32::MAX)))
    }

    /// Returns those of `written_days`, which are in the order of their last writes, whose files are
    /// kept whatever the clock says.
    pub(super) fn select_recent(self, written_days: &[Day]) -> &[Day] {
        let kept_count = self.day_count.unwrap_or(u32::MAX) as usize + 1;
        &written_days[written_days.len().saturating_sub(kept_count)..]
    }

    /// Returns those of `days`, in the order of their last writes, whose files have expired. The clock
    /// may be ahead, or have been behind, so as many files must have been written later too.
    pub(super) fn select_expired(self, mut days: Vec<Day>) -> Vec<Day> {
        days.truncate(days.len() - self.select_recent(&days).len());
        let first_day = self.get_first_day();
        days.retain(|&day| day < first_day);
        days
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::audit::stored_state::StoredState;

    const RETENTION: Retention = Retention { day_count: Some(3) };

    fn list_recent_days(count: u32) -> Vec<Day> {
        let today = Day::from(SystemTime::now());
        (today.0 + 1 - count..=today.0).map(Day).collect()
    }

    #[test]
    fn clock_that_is_years_ahead_expires_no_more_than_one_day_would() {
        let days = [(97..=100).map(Day).collect(), list_recent_days(1)].concat();
        assert_eq!(RETENTION.select_expired(days.clone()), [Day(97)]);
        assert_eq!(Retention::default().select_expired(days), []);
    }

    #[test]
    fn file_from_a_clock_that_was_years_behind_is_kept_for_the_retention() {
        let (mut state, mut lengths) = (StoredState::default(), BTreeMap::new());
        let mut write_and_expire = |day| {
            *lengths.entry(day).or_default() += 1;
            state.record_lengths(lengths.clone());
            RETENTION.select_expired(state.list_written_days())
        };
        // The second pass appends to a file that has expired.
        list_recent_days(4).into_iter().for_each(|day| _ = write_and_expire(day));
        for _ in 0..2 {
            assert_eq!(write_and_expire(Day(0)), []);
            let expired =
                Vec::from_iter(list_recent_days(4).into_iter().map(&mut write_and_expire));
            assert_eq!(expired, [vec![], vec![], vec![], vec![Day(0)]]);
        }
    }
}
