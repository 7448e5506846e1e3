//! A chain: the records that one process writes on one UTC day, numbered from 1.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

const SECONDS_PER_DAY: u64 = 24 * 60 * 60;

/// The number of UTC days since 1970. As text it is `YYYY-MM-DD`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Day(pub u32);

impl From<SystemTime> for Day {
    fn from(time: SystemTime) -> Self {
        let seconds = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        Self((seconds / SECONDS_PER_DAY) as u32)
    }
}

impl fmt::Display for Day {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let start = UNIX_EPOCH + Duration::from_secs(u64::from(self.0) * SECONDS_PER_DAY);
        formatter.write_str(&humantime::format_rfc3339(start).to_string()[.."YYYY-MM-DD".len()])
    }
}

impl FromStr for Day {
    type Err = humantime::TimestampError;

    fn from_str(date: &str) -> Result<Self, Self::Err> {
        Ok(humantime::parse_rfc3339(&format!("{date}T00:00:00Z"))?.into())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ChainId {
    pub day: Day,
    /// Random. Records have it in hexadecimal.
    pub number: u64,
}

/// What a chain has at least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ChainEnd {
    pub record_count: u64,
    /// Of the lines of those records.
    pub digest: [u8; 16],
}

impl ChainEnd {
    pub fn new(record_count: u64, hasher: &blake3::Hasher) -> Self {
        let digest = *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self { record_count, digest }
    }
}

pub(super) type ChainEnds = BTreeMap<ChainId, ChainEnd>;
