//! The terms through which a range finds labels that are more precise than its values: `rate:12.50`
//! in `rate:10..20`, `signed:2003-05` in `signed:2000..2005`, and `sent:2024-03-01T10:00Z` in `sent:2024-03-01..2024-03-02`.
//!
//! Such a label is also indexed under each coarser value, in a field of its own. That field is absent
//! from most runs, which their resident indexes know (`journal/decisions/queries/grammar-versions.md`).

use std::ops::RangeInclusive;

use crate::date::{format_day, parse_period};
use crate::label::split_any_label;
use crate::term::{Term, build_range_term};

const FIRST_DAY: &str = "0000-01-01";
const DAY_BYTES: usize = FIRST_DAY.len();
const MONTH_BYTES: usize = 7;
const YEAR_BYTES: usize = 4;
/// The lengths of the prefixes of a day that name its millennium, century, decade, year, month and
/// itself.
const PERIOD_LENGTHS: [usize; 6] = [1, 2, 3, YEAR_BYTES, MONTH_BYTES, DAY_BYTES];
/// Follows a number in the term of the labels that are not above it.
const EXACT_SUFFIX: &str = "=";

/// Whether [`list_range_terms`] can return anything for `label`. It is much faster.
#[inline]
pub fn may_have_range_terms(label: &[u8]) -> bool {
    label.iter().fold(false, |is_found, byte| is_found | matches!(byte, b','..=b'/'))
        || label.starts_with(b"date:")
}

/// Returns the terms of the coarser values of the normalized `label`.
pub fn list_range_terms(label: &str) -> Vec<Term> {
    let label = Some(label).filter(|label| may_have_range_terms(label.as_bytes()));
    let Some((name, value)) = label.and_then(split_any_label) else { return Vec::new() };
    let values = list_periods(name, value).or_else(|| list_whole_numbers(value));
    values.iter().flatten().map(|value| build_range_term(name, value)).collect()
}

/// Returns the periods that contain `value`, if that is a year, a month, a day or a timestamp.
fn list_periods(name: &str, value: &str) -> Option<Vec<String>> {
    let (period, time) = value.split_at_checked(DAY_BYTES).unwrap_or((value, ""));
    let clock = time.strip_prefix(['t', ' ']);
    if !time.is_empty() && !clock?.starts_with(|first: char| first.is_ascii_digit()) {
        return None;
    }
    let days = parse_period(period)?;
    let day = format_day(*days.start());
    let own_length = match days.end() - days.start() {
        0 => DAY_BYTES,
        1..=30 => MONTH_BYTES,
        _ => YEAR_BYTES,
    };
    let min_length = match name {
        // Such a label dates its document.
        "date" if own_length == DAY_BYTES && time.is_empty() => return Some(Vec::new()),
        // Only a range of dates can be open.
        "date" => 0,
        // In any other field, `2003` and `2003.05` are numbers.
        _ if time.is_empty() && split_decimal(value).is_some() => return None,
        _ => YEAR_BYTES,
    };
    let lengths = PERIOD_LENGTHS.into_iter();
    let lengths = lengths.filter(|length| (min_length..=own_length).contains(length));
    let periods = lengths.map(|length| format_period(&day, length));
    // Outside `date:`, a range lists the usual spelling of a period as a label.
    let periods = periods.filter(|period| name == "date" || period != value);
    Some(periods.chain([[&day[..YEAR_BYTES], EXACT_SUFFIX].concat()]).collect())
}

/// Returns the first `length` bytes of `day`, with an `x` for each missing digit of its year.
fn format_period(day: &str, length: usize) -> String {
    format!("{:x<YEAR_BYTES$}", &day[..length])
}

/// Returns the whole part of `value`, if that is a decimal or grouped number after an optional prefix.
fn list_whole_numbers(value: &str) -> Option<Vec<String>> {
    let (prefix, number) = value.split_at(value.find(|next: char| next.is_ascii_digit())?);
    let (prefix, number) = match prefix.strip_suffix('.') {
        Some("") => ("", format!("0.{number}")),
        _ => (prefix, number.to_owned()),
    };
    let (whole, fraction) = split_decimal(&number)?;
    if whole == number {
        return None;
    }
    let is_whole = fraction.bytes().all(|digit| digit == b'0');
    let suffixes = [""].into_iter().chain(is_whole.then_some(EXACT_SUFFIX));
    Some(suffixes.map(|suffix| format!("{prefix}{whole}{suffix}")).collect())
}

/// Returns the digits of `number` before and after its decimal point or comma.
pub(crate) fn split_decimal(number: &str) -> Option<(String, &str)> {
    split_at_separator(number, ',', '.')
        .or_else(|| split_at_separator(number, '.', ',').filter(|(_, fraction)| fraction.len() < 3))
}

fn split_at_separator(
    number: &str,
    group_separator: char,
    decimal_separator: char,
) -> Option<(String, &str)> {
    let (whole, fraction) = number.split_once(decimal_separator).unwrap_or((number, "0"));
    let groups = Vec::from_iter(whole.split(group_separator));
    let is_number = |text: &&str| !text.is_empty() && text.bytes().all(|b| b.is_ascii_digit());
    // `1.234.567` is as likely a version or a section.
    let is_valid = (group_separator == ',' || number.contains(decimal_separator))
        && groups.iter().chain([&fraction]).all(is_number)
        && (groups.len() == 1 || groups[0].len() <= 3)
        && groups[1..].iter().all(|group| group.len() == 3);
    is_valid.then(|| (groups.concat(), fraction))
}

/// Returns the terms of the labels between and within `labels`, which are the values of one range.
pub(crate) fn list_terms_within(labels: &[&str]) -> Vec<Term> {
    let parse_number = |label: &str| {
        let prefix = label.trim_end_matches(|last: char| last.is_ascii_digit());
        label[prefix.len()..].parse::<u64>().ok()
    };
    let last_number = labels.iter().filter_map(|label| parse_number(label)).max();
    let terms = labels.iter().filter_map(|label| {
        let (name, value) = split_any_label(label)?;
        // A range includes all of its last day or month, but nothing above its last number.
        let is_period = value.contains('-') && parse_period(value).is_some();
        let suffix =
            if !is_period && parse_number(label) == last_number { EXACT_SUFFIX } else { "" };
        Some(build_range_term(name, &[value, suffix].concat()))
    });
    terms.chain(list_whole_periods(labels)).collect()
}

/// Returns the labels and terms of the months and years that the days or months of `labels` fill.
fn list_whole_periods(labels: &[&str]) -> Vec<Term> {
    let mut periods = Vec::from_iter(labels.iter().filter_map(|label| {
        let (name, value) = split_any_label(label).filter(|(_, value)| value.contains('-'))?;
        Some((name, parse_period(value)?))
    }));
    periods.sort_unstable_by_key(|(_, days)| *days.start());
    let Some((name, last)) = periods.last() else {
        return Vec::new();
    };
    let mut terms = Vec::new();
    for (_, days) in &periods {
        let day = format_day(*days.start());
        for period in [&day[..YEAR_BYTES], &day[..MONTH_BYTES]] {
            let Some(whole) = parse_period(period).filter(|whole| whole.start() == days.start())
            else {
                continue;
            };
            if whole.end() > days.end() && whole.end() <= last.end() {
                terms.push([name, ":", period].concat().into());
                // The term of a year also has the decimal numbers that begin with it.
                terms.extend((period.len() == MONTH_BYTES).then(|| build_range_term(name, period)));
            }
        }
    }
    terms
}

/// Returns the fewest terms of the `date:` labels that lie within `days` without dating their document:
/// years, months and timestamps.
pub(crate) fn list_date_terms(days: &RangeInclusive<i32>) -> Vec<Term> {
    let get_days = |period: &str| parse_period(period).expect("the years 0 to 9999 are valid");
    let (first_year, last_year) = (get_days("0000"), get_days("9999"));
    let mut next_day = *days.start().max(first_year.start());
    let mut terms = Vec::new();
    while next_day <= *days.end().min(last_year.end()) {
        let day = format_day(next_day);
        let starts_period = |&length: &usize| day[length..] == FIRST_DAY[length..];
        let periods = PERIOD_LENGTHS.into_iter().filter(starts_period);
        let periods = periods.map(|length| format_period(&day, length));
        let (last_day, period) = periods
            .map(|period| (*get_days(&period.replace('x', "9")).end(), period))
            .find(|(last_day, _)| last_day <= days.end())
            .expect("the last period is the day itself");
        terms.push(build_range_term("date", &period));
        next_day = last_day + 1;
    }
    terms
}
