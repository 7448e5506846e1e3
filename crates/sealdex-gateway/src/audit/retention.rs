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
    /// The first day that was kept when an admin set this.
    pub first_day_when_set: Day,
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
        let mut retention = Self { day_count, ..Self::default() };
        retention.first_day_when_set = retention.get_first_day();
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

    /// Returns those of the ascending `days` whose files are deleted now. The clock may have jumped,
    /// so a day that has expired since the admin's request goes only if `is_next_due`, and alone.
    pub(super) fn select_expired(
        self,
        days: impl Iterator<Item = Day>,
        is_next_due: bool,
    ) -> Vec<Day> {
        let first_day = self.get_first_day();
        let mut expired = Vec::from_iter(days.take_while(|&day| day < first_day));
        let certain_count = expired.partition_point(|&day| day < self.first_day_when_set);
        expired.truncate(certain_count + usize::from(is_next_due));
        expired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_that_is_years_ahead_expires_one_further_day_at_a_time() {
        let days = || (98..104).map(Day);
        let retention = Retention { day_count: Some(30), first_day_when_set: Day(100) };
        assert_eq!(retention.select_expired(days(), false), [98, 99].map(Day));
        assert_eq!(retention.select_expired(days(), true), [98, 99, 100].map(Day));
        assert_eq!(Retention::default().select_expired(days(), true), []);
    }
}
