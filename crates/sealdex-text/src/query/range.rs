//! Ranges of labels and of dates.

use std::ops::RangeInclusive;

use super::check::{Check, Condition};
use super::error::SyntaxProblem;
use super::lexer::Syntax;
use super::tree::Query;
use crate::amount::is_currency_symbol;
use crate::date::{DocumentDate, format_day, parse_day, parse_period};
use crate::label::split_label;
use crate::limits::{MAX_QUERY_WORDS, MAX_TERM_BYTES};
use crate::term::{HAS_FOREIGN_DATES, HAS_SEVERAL_DATES};

/// The keywords of a range. Each is built only when it is read, because a query may discard them
/// without counting them toward its limit.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum KeywordRange {
    Numbers { prefix: String, width: usize, values: RangeInclusive<u64> },
    Days { name: String, days: RangeInclusive<i32> },
}

impl Iterator for KeywordRange {
    type Item = String;

    fn next(&mut self) -> Option<String> {
        match self {
            Self::Numbers { prefix, width, values } => {
                values.next().map(|value| format!("{prefix}{value:0width$}", width = *width))
            }
            Self::Days { name, days } => {
                days.next().map(|day| format!("{name}:{}", format_day(day)))
            }
        }
    }
}

impl KeywordRange {
    /// Returns the same numbers with leading zeros, up to the width of the last and at least to 2.
    /// A range whose first number has a leading zero means only that width.
    pub fn list_padded_ranges(&self) -> Vec<Self> {
        let Self::Numbers { prefix, width, values } = self else { return Vec::new() };
        let [first_width, last_width] = [values.start(), values.end()].map(|n| n.to_string().len());
        let widths = (width + 1..=last_width.max(2)).filter(|_| *width == first_width);
        let ranges = widths.map(|width| Self::Numbers {
            prefix: prefix.clone(),
            width,
            values: *values.start()..=(10_u64.pow(width as u32 - 1) - 1).min(*values.end()),
        });
        ranges.collect()
    }

    /// Whether every keyword is a label that spells one of its document's dates.
    pub fn has_only_dates(&self) -> bool {
        // A range of numbers leaves its month after 31 keywords, and one of days has one spelling.
        let tested_count = if let Self::Days { .. } = self { 1 } else { usize::MAX };
        let mut labels = self.clone().take(tested_count);
        labels.all(|label| DocumentDate::from_label(label.as_bytes()).is_some())
    }
}

/// Lists the keywords of `year:2018..2021` or `signed:2002-08-01..2002-08-31`. Returns `None` if
/// the normalized `keyword` does not look like a range.
pub(super) fn expand_range(keyword: &str) -> Result<Option<KeywordRange>, SyntaxProblem> {
    let Some((head, last)) = keyword.rsplit_once("..") else { return Ok(None) };
    let is_digit = |character: char| character.is_ascii_digit();
    let has_digits = [head.ends_with(is_digit), last.starts_with(is_digit)];
    if has_digits != [true; 2] && split_label(keyword).is_none() {
        return Ok(None);
    }
    if head.len() > MAX_TERM_BYTES {
        return Err(SyntaxProblem::InvalidRange);
    }
    let (prefix, first) = head.split_at(head.trim_end_matches(is_digit).len());
    let keywords = expand_numbers(prefix, first, last).or_else(|| expand_days(head, last));
    keywords.map(Some).ok_or(SyntaxProblem::InvalidRange)
}

/// Whether the range `keyword` starts with a negative, decimal or grouped number, as `amt:1.5..10`
/// does. [`expand_range`] would count only through its last digits.
pub(super) fn has_inexact_start(keyword: &str) -> bool {
    let value = split_label(keyword).map_or(keyword, |(_, value)| value);
    let first = value.rsplit_once("..").unwrap_or_default().0.replace(is_currency_symbol, "");
    let number = first.strip_prefix('-').unwrap_or(&first);
    number.bytes().all(|byte| byte.is_ascii_digit() || b".,".contains(&byte))
        && number.matches('.').count() <= 1
        && first.contains(['-', '.', ','])
}

/// Whether the range `keyword` goes from a day or a month to a year, as `signed:2002-08-01..2003`
/// does. [`expand_range`] would count only through its last digits.
pub(super) fn has_mixed_ends(keyword: &str) -> bool {
    let value = keyword.rsplit(':').next().unwrap_or_default();
    let Some((first, last)) = value.rsplit_once("..") else { return false };
    let widths = Vec::from_iter(first.split(['-', '/', '.']).map(str::len));
    let is_date = match widths[..] {
        [4, ..=2] | [4, ..=2, ..=2] => parse_period(first).is_some(),
        [..=2, ..=2, 4] => !first.contains(char::is_alphabetic),
        _ => false,
    };
    is_date && last.len() >= 4 && last.bytes().all(|byte| byte.is_ascii_digit())
}

/// Pads each number with zeros to the width of `first`.
fn expand_numbers(prefix: &str, first: &str, last: &str) -> Option<KeywordRange> {
    let width = first.len();
    let first = first.parse::<u64>().ok()?;
    let last = last.parse::<u64>().ok()?;
    (last.checked_sub(first)? < MAX_QUERY_WORDS as u64).then(|| KeywordRange::Numbers {
        prefix: prefix.to_owned(),
        width,
        values: first..=last,
    })
}

fn expand_days(head: &str, last: &str) -> Option<KeywordRange> {
    let (name, first) = split_label(head)?;
    let first = parse_day(first).filter(|&day| format_day(day) == first)?;
    let last = parse_day(last)?;
    (usize::try_from(last - first).ok()? < MAX_QUERY_WORDS)
        .then(|| KeywordRange::Days { name: name.to_owned(), days: first..=last })
}

/// Returns the query for the value of `date:`, which is a period or a range with optional ends.
pub(super) fn lower_dates(value: &str, syntax: Syntax) -> Option<Query> {
    let completed = complete_last_end(value).filter(|_| syntax == Syntax::Current);
    let days = parse_days(completed.as_deref().unwrap_or(value)).filter(|days| !days.is_empty())?;
    let foreign = (syntax == Syntax::Legacy).then(|| {
        let check = Query::Check(Box::new(Check(Condition::AnyFileDate(days.clone()))));
        Query::all([Query::from_term(HAS_FOREIGN_DATES), check])
    });
    Some(Query::any([Query::from_period(days)].into_iter().chain(foreign)))
}

impl Query {
    /// Returns the query for the documents that have a date of their own among `days`.
    pub fn from_period(days: RangeInclusive<i32>) -> Self {
        let later =
            Self::all([Self::from_term(HAS_SEVERAL_DATES), Self::from_any_date(days.clone())]);
        Self::any([Self::Date(days), later])
    }

    /// Returns the check that any of a document's own dates is among `days`.
    pub(crate) fn from_any_date(days: RangeInclusive<i32>) -> Self {
        Self::Check(Box::new(Check(Condition::AnyDate(days))))
    }
}

/// Writes `2002-08..12` as `2002-08..2002-12`, which is how a range of labels reads it.
fn complete_last_end(value: &str) -> Option<String> {
    let (first, last) = value.split_once("..")?;
    let prefix = &first[..=first.rfind(['-', '/', '.'])?];
    matches!(last.len(), 1 | 2).then(|| format!("{first}..{prefix}{last}"))
}

fn parse_days(value: &str) -> Option<RangeInclusive<i32>> {
    match value.split_once("..") {
        None => parse_period(value),
        Some(("", last)) => Some(i32::MIN..=*parse_period(last)?.end()),
        Some((first, "")) => Some(*parse_period(first)?.start()..=i32::MAX),
        Some((first, last)) => Some(*parse_period(first)?.start()..=*parse_period(last)?.end()),
    }
}
