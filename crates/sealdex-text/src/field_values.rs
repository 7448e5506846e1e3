//! The values of label fields as numbers and dates, for ranges of any width and for sorting.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::amount::is_currency_symbol;
use crate::date::parse_period;
use crate::fields::split_field_label;
use crate::range_terms::split_decimal;
use crate::term::Term;

/// A number is an integer count of units of this many decimal places.
const FRACTION_DIGITS: usize = 12;
const UNITS_PER_ONE: i128 = 10_i128.pow(FRACTION_DIGITS as u32);
const DAY_BYTES: usize = "2002-08-31".len();

/// A condition on the labels of one field.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldTest {
    /// The normalized name of the field.
    pub name: Term,
    /// `None` for any value.
    pub range: Option<ValueRange>,
}

impl FieldTest {
    /// Whether the normalized `label` passes the test.
    pub fn accepts_label(&self, label: &str) -> bool {
        split_field_label(label).is_some_and(|(name, value)| {
            name == self.name && self.range.as_ref().is_none_or(|range| range.contains_value(value))
        })
    }
}

/// The values between two ends, of which one may be open.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ValueRange {
    /// The numbers after a prefix such as `$`. Without a prefix, a date counts as its year.
    Numbers(Term, RangeInclusive<i128>),
    /// The years, months, days and timestamps that lie within these days.
    Days(RangeInclusive<i32>),
    /// Only this value. No typed query has it.
    Equal(Term),
}

impl ValueRange {
    /// Parses the normalized `100..`, `..$1,500.50`, `-5..5` or `2002-08..2023-12-31`.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        // `0...300` may end at 300 or at 0.3.
        let (first, last) = text.split_once("..").filter(|_| !text.contains("..."))?;
        let ends = [first, last].map(|end| Some(end).filter(|end| !end.is_empty()));
        let is_date = |end: &&str| split_number(end).is_none() && parse_period(end).is_some();
        if ends.iter().flatten().any(is_date) {
            let start = ends[0].map_or(Some(i32::MIN), |end| Some(*parse_period(end)?.start()))?;
            let end = ends[1].map_or(Some(i32::MAX), |end| Some(*parse_period(end)?.end()))?;
            return (start <= end).then_some(Self::Days(start..=end));
        }
        let (prefix, _) = split_number(ends[0].or(ends[1])?)?;
        let parse_end = |end: &str| {
            let (own_prefix, number) = split_number(end)?;
            (own_prefix.is_empty() || own_prefix == prefix).then_some(number)
        };
        let start = ends[0].map_or(Some(i128::MIN), parse_end)?;
        let end = ends[1].map_or(Some(i128::MAX), parse_end)?;
        (start <= end).then(|| Self::Numbers(prefix.into(), start..=end))
    }

    /// Whether the normalized `value` of a label is in the range.
    pub fn contains_value(&self, value: &str) -> bool {
        match self {
            Self::Equal(expected) => expected == value,
            Self::Days(days) => parse_dated_value(value)
                .is_some_and(|own| days.contains(own.start()) && days.contains(own.end())),
            Self::Numbers(prefix, numbers) => {
                let read_year = || parse_dated_value(value).and_then(|_| split_number(&value[..4]));
                let number = split_number(value).or_else(read_year);
                number.is_some_and(|(own, number)| own == prefix && numbers.contains(&number))
            }
        }
    }
}

/// A value as it is sorted: numbers, with or without a currency, precede all other values.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SortValue {
    /// In units of a fixed size.
    Number(i128),
    /// In the order of its bytes, which is also that of dates such as `2002-08-31`.
    Text(Term),
}

impl SortValue {
    /// Reads the normalized `value` of a label.
    pub fn new(value: &str) -> Self {
        match split_number(value.trim_end_matches(is_currency_symbol).trim_end()) {
            Some((prefix, number)) if prefix.chars().all(is_currency_symbol) => {
                Self::Number(number)
            }
            _ => Self::Text(value.into()),
        }
    }
}

/// Returns the days of a year, a month, a day, or a timestamp by its day as written.
fn parse_dated_value(value: &str) -> Option<RangeInclusive<i32>> {
    match value.split_at_checked(DAY_BYTES) {
        Some((day, time)) if time.starts_with(['t', ' ']) => parse_period(day),
        _ => parse_period(value),
    }
}

/// Splits `$1,200.50` or `-$5` into its prefix and its units. The `-` of `abc-5` is no sign.
fn split_number(value: &str) -> Option<(&str, i128)> {
    const MINUS_SIGNS: [char; 2] = ['-', '\u{2212}'];
    let value =
        value.strip_prefix('+').filter(|rest| !rest.starts_with(MINUS_SIGNS)).unwrap_or(value);
    let unsigned = value.strip_prefix(MINUS_SIGNS).unwrap_or(value);
    let (prefix, digits) = unsigned.split_at(unsigned.find(|next: char| next.is_ascii_digit())?);
    let signed_currency =
        prefix.strip_suffix(MINUS_SIGNS).filter(|rest| rest.chars().all(is_currency_symbol));
    let is_negative = unsigned.len() < value.len() || signed_currency.is_some();
    let (prefix, units) = match signed_currency.unwrap_or(prefix) {
        "." => ("", parse_units(&format!("0.{digits}"))?),
        prefix => (prefix, parse_units(digits)?),
    };
    Some((prefix, if is_negative { -units } else { units }))
}

fn parse_units(number: &str) -> Option<i128> {
    if let Ok(whole) = number.parse::<u64>() {
        return Some(i128::from(whole) * UNITS_PER_ONE);
    }
    let (whole, fraction) = split_decimal(number)?;
    let (kept, dropped) = fraction.split_at(fraction.len().min(FRACTION_DIGITS));
    let units: i128 = format!("{whole}{kept:0<FRACTION_DIGITS$}").parse().ok()?;
    // Further digits keep a value above an end that lacks them.
    Some(units | i128::from(dropped.bytes().any(|digit| digit != b'0')))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_contain_the_values_between_their_ends() {
        for (range, inside, outside) in [
            ("100000..", "100000 1,200,000 100000.01 0100001", "99999.99 $200000 -200000 x"),
            ("..2000", "2000 2000.00 -5 12,50 .5 1999-12-31", "2000.01 2000.0000000000001 2001-01"),
            ("-5..1.5", "-5 -0.5 1.50 \u{2212}4 +1", "-5.1 1.51 a-3 \u{2212}6 +2"),
            ("$1,500..9000", "$1500 $8,999.99", "1500 €2000 -$2000 $-2000"),
            ("abc-100..", "abc-0100 abc-90000", "abc-99 abd-200 200"),
            (
                "2002-08-02..",
                "2002-08-02 2002-09 2003 2002-08-02t23:00z",
                "2002-08 2002 2002-08-01",
            ),
            ("1990-01..2023-12-31", "1990 2023-12-31 2000/01/02", "2024-01-01 1989-12 5000000"),
        ] {
            let parsed = ValueRange::parse(range).unwrap();
            for (values, expected) in [(inside, true), (outside, false)] {
                for value in values.split(' ') {
                    assert_eq!(parsed.contains_value(value), expected, "{value} in {range}");
                }
            }
        }
        for range in
            ["..", "9..1", "a..b", "$1..€2", "2002-02-30..", "2003-01..2002", "1..2..3", "0...3"]
        {
            assert_eq!(ValueRange::parse(range), None, "{range}");
        }
    }

    #[test]
    fn numbers_sort_by_their_size_and_before_text() {
        let values =
            "\u{2212}8|-$7|-1.5|2|+7|$9.99|10|20€|100,50 €|1,200|2002-08-31|2003-01|a10|a9";
        assert!(values.split('|').map(SortValue::new).is_sorted_by(|left, right| left < right));
    }
}
