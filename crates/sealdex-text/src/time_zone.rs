//! The time zone in which dates without one are read. The program contains the IANA database, so
//! that all gateways agree.

use jiff::Timestamp;
use jiff::tz::{self, AmbiguousOffset, Offset};
use serde::{Deserialize, Serialize};

/// An IANA time zone, by its name. The default is UTC.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeZone(String);

/// A name that the IANA database lacks.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not the IANA name of a time zone, such as America/New_York, Europe/Berlin or UTC"
)]
pub struct UnknownTimeZone(String);

impl Default for TimeZone {
    fn default() -> Self {
        Self("UTC".to_owned())
    }
}

/// Ignores letter case and surrounding white space.
impl std::str::FromStr for TimeZone {
    type Err = UnknownTimeZone;

    fn from_str(name: &str) -> Result<Self, UnknownTimeZone> {
        let rules = tz::TimeZone::get(name.trim()).ok();
        let canonical_name = rules.as_ref().and_then(tz::TimeZone::iana_name);
        Ok(Self(canonical_name.ok_or_else(|| UnknownTimeZone(name.to_owned()))?.to_owned()))
    }
}

impl TimeZone {
    /// Returns the name, such as `America/New_York`.
    pub fn get_name(&self) -> &str {
        &self.0
    }

    /// Returns the seconds east of UTC.
    pub(crate) fn get_offset_at_instant(&self, unix_seconds: i64) -> i32 {
        self.get_rules().to_offset(convert_seconds(unix_seconds)).seconds()
    }

    /// A local time that a change of the clocks skips or repeats gets the offset before the change.
    pub(crate) fn get_offset_at_local_time(&self, local_seconds: i64) -> i32 {
        let local_time = Offset::UTC.to_datetime(convert_seconds(local_seconds));
        match self.get_rules().to_ambiguous_timestamp(local_time).offset() {
            AmbiguousOffset::Unambiguous { offset }
            | AmbiguousOffset::Gap { before: offset, .. }
            | AmbiguousOffset::Fold { before: offset, .. } => offset.seconds(),
        }
    }

    /// The database never drops a name, so only an edited import has an unknown one.
    fn get_rules(&self) -> tz::TimeZone {
        tz::TimeZone::get(&self.0).unwrap_or(tz::TimeZone::UTC)
    }
}

fn convert_seconds(seconds: i64) -> Timestamp {
    Timestamp::from_second(seconds).unwrap_or(Timestamp::UNIX_EPOCH)
}
