//! The date of a document. Days count from 1970-01-01.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use time::{Date, Month};

const SECONDS_PER_DAY: i64 = 86_400;
const EPOCH_JULIAN_DAY: i32 = 2_440_588;
/// The second day of the year 1, to the last day but one of the year 9999.
const VALID_SECONDS: RangeInclusive<i64> = -62_135_510_400..=253_402_214_399;

/// An instant, with the calendar day that it had where it was written. Dates are ordered by instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocumentDate(i64);

impl DocumentDate {
    /// Clamps `unix_seconds` to the years 1 to 9999.
    pub fn new(unix_seconds: i64, utc_offset_seconds: i32) -> Self {
        let seconds = unix_seconds.clamp(*VALID_SECONDS.start(), *VALID_SECONDS.end());
        let local_day = (seconds + i64::from(utc_offset_seconds)).div_euclid(SECONDS_PER_DAY);
        let day_shift = (local_day - seconds.div_euclid(SECONDS_PER_DAY)).clamp(-1, 1);
        Self(seconds << 2 | (day_shift + 1))
    }

    /// Reads a label of the form `date:2002-08-31`, with or without spaces around its colon.
    pub fn from_label(label: &[u8]) -> Option<Self> {
        let value = label.strip_prefix(b"date")?.trim_ascii_start().strip_prefix(b":")?;
        let day = parse_day(str::from_utf8(value.trim_ascii_start()).ok()?)?;
        Some(Self((i64::from(day) * SECONDS_PER_DAY) << 2 | 1))
    }

    /// Returns a signed integer of 41 bits with the same order.
    pub fn to_bits(self) -> i64 {
        self.0
    }

    /// Inverts [`Self::to_bits`].
    pub fn from_bits(bits: i64) -> Self {
        Self(bits)
    }

    /// Returns the same instant with the day that it has in UTC.
    pub fn to_utc(self) -> Self {
        Self::new(self.0 >> 2, 0)
    }

    /// Returns the day as written.
    pub fn get_day(self) -> i32 {
        ((self.0 >> 2).div_euclid(SECONDS_PER_DAY) + (self.0 & 3) - 1) as i32
    }

    /// Returns the year and the month, from 1, of [`Self::get_day`].
    pub(crate) fn get_year_and_month(self) -> (i32, u8) {
        let date = convert_day(self.get_day());
        (date.year(), date.month().into())
    }
}

/// Writes the day as `2002-08-31`.
impl std::fmt::Display for DocumentDate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&format_day(self.get_day()))
    }
}

pub(crate) fn format_day(day: i32) -> String {
    convert_day(day).to_string()
}

fn convert_day(day: i32) -> Date {
    Date::from_julian_day(day.saturating_add(EPOCH_JULIAN_DAY)).unwrap_or(Date::MAX)
}

pub(crate) fn parse_day(text: &str) -> Option<i32> {
    parse_period(text).filter(|days| days.start() == days.end()).map(|days| *days.start())
}

/// Returns the days of `2002`, `2002-08`, `2002-08-31` or `20020831`. `/` and `.` may replace `-`.
pub(crate) fn parse_period(text: &str) -> Option<RangeInclusive<i32>> {
    let mut parts = Vec::from_iter(text.splitn(4, ['-', '/', '.']));
    if !parts.iter().all(|part| part.bytes().all(|byte| byte.is_ascii_digit())) {
        return None;
    }
    if parts.len() == 1 && text.len() == 8 {
        parts = vec![&text[..4], &text[4..6], &text[6..]];
    }
    let year = parts[0].parse().ok().filter(|_| parts[0].len() == 4)?;
    let parse_month = |month: &str| Month::try_from(month.parse::<u8>().ok()?).ok();
    let get_day = |month, day| {
        Some(Date::from_calendar_date(year, month, day).ok()?.to_julian_day() - EPOCH_JULIAN_DAY)
    };
    match parts[1..] {
        [] => Some(get_day(Month::January, 1)?..=get_day(Month::December, 31)?),
        [month] => {
            let month = parse_month(month)?;
            Some(get_day(month, 1)?..=get_day(month, month.length(year))?)
        }
        [month, day] => get_day(parse_month(month)?, day.parse().ok()?).map(|day| day..=day),
        _ => None,
    }
}
