//! The label fields of a document, which facets count and `client:*` tests.

use std::fmt::Write;

use crate::date::DocumentDate;
use crate::fold::is_letter;
use crate::label::remove_label_quotes;
use crate::limits::MAX_TERM_BYTES;
use crate::normalize::normalize_keyword;
use crate::term::Term;

/// The field whose values are the years of a document's dates, as in `2002`.
pub const YEAR_FIELD: &str = "date.year";
/// The field whose values are the months of a document's dates, as in `2002-08`.
pub const MONTH_FIELD: &str = "date.month";
/// What may be expected after `date.`, and would silently count nothing.
const UNSUPPORTED_PERIODS: [&str; 9] =
    ["century", "decade", "years", "quarter", "months", "week", "day", "hour", "minute"];

/// Why a text is no name of a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FieldNameError {
    /// It has no letter.
    #[error("a field name has a letter, as in \"client\" or \"date.year\"")]
    MissingLetter,
    /// It has a colon or a wildcard.
    #[error("a field name has no `:`, `*` or `,`; give each name by itself, as in \"client\"")]
    Punctuation,
    /// No label can be that long.
    #[error("a field name has fewer than {MAX_TERM_BYTES} bytes")]
    TooLong,
    /// It names another period than a year or a month.
    #[error("dates are counted by \"{YEAR_FIELD}\" or \"{MONTH_FIELD}\"")]
    UnsupportedPeriod,
}

/// Returns `text` as the normalized name of a field.
pub fn parse_field_name(text: &str) -> Result<Term, FieldNameError> {
    let name = normalize_keyword(text);
    if name.len() >= MAX_TERM_BYTES {
        Err(FieldNameError::TooLong)
    } else if name.contains([':', '*', ',']) {
        Err(FieldNameError::Punctuation)
    } else if !is_field_name(&name) {
        Err(FieldNameError::MissingLetter)
    } else if name.strip_prefix("date.").is_some_and(|unit| UNSUPPORTED_PERIODS.contains(&unit)) {
        Err(FieldNameError::UnsupportedPeriod)
    } else {
        Ok(name.into())
    }
}

/// Whether the values of the field `name` come from dates, and not only from labels.
pub fn is_date_field(name: &str) -> bool {
    [YEAR_FIELD, MONTH_FIELD].contains(&name)
}

fn is_field_name(name: &str) -> bool {
    split_field_label(&[name, ":x"].concat()).is_some()
}

/// Splits the normalized `label` into the name of its field and its value, if it has both.
#[inline]
pub fn split_field_label(label: &str) -> Option<(&str, &str)> {
    // Unlike typed text, a stored `path:\\host` or `url://host` is known to be a label.
    let (name, value) = label.split_once(':')?;
    // A search for `client:acme` does not find `client :acme`.
    let is_exact = name.contains(is_letter) && !name.ends_with(char::is_whitespace);
    (is_exact && !value.is_empty() && !name.contains(['*', ','])).then_some((name, value))
}

/// Calls `visit` with each label of a field that a document with `labels` and `dates` has, as a
/// search spells it. It may repeat one.
pub fn visit_field_labels<'a>(
    labels: impl IntoIterator<Item = &'a str>,
    dates: &[DocumentDate],
    mut visit: impl FnMut(&str),
) {
    for label in labels {
        let unquoted = remove_label_quotes(label);
        let label = unquoted.as_deref().unwrap_or(label);
        if split_field_label(label).is_some() {
            visit(label);
        }
    }
    let mut label = Term::default();
    for date in dates {
        let (year, month) = date.get_year_and_month();
        label.clear();
        _ = write!(label, "{YEAR_FIELD}:{year:04}");
        visit(&label);
        label.clear();
        _ = write!(label, "{MONTH_FIELD}:{year:04}-{month:02}");
        visit(&label);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_labels_with_a_name_and_a_value_are_in_a_field() {
        let labels =
            ["client:acme", "client:\"a b\"", "draft", "10:45", "unc://x", "tag:", "m&a:a:b"];
        let dates = [DocumentDate::from_label(b"date:0999-08-31").unwrap()];
        let mut actual = Vec::new();
        visit_field_labels(labels, &dates, |label| actual.push(label.to_owned()));
        let expected = [
            "client:acme",
            "client:a b",
            "unc://x",
            "m&a:a:b",
            "date.year:0999",
            "date.month:0999-08",
        ];
        assert_eq!(actual, expected);
    }

    #[test]
    fn field_names_are_normalized_or_refused() {
        for (text, expected) in [
            (" Client ", Ok("client")),
            ("matter no", Ok("matter no")),
            ("date.filed", Ok("date.filed")),
            ("", Err(FieldNameError::MissingLetter)),
            ("2019", Err(FieldNameError::MissingLetter)),
            ("client:acme", Err(FieldNameError::Punctuation)),
            ("client,year", Err(FieldNameError::Punctuation)),
            ("*", Err(FieldNameError::Punctuation)),
            ("Date.Week", Err(FieldNameError::UnsupportedPeriod)),
            (&"a".repeat(MAX_TERM_BYTES), Err(FieldNameError::TooLong)),
        ] {
            assert_eq!(parse_field_name(text), expected.map(Term::from), "{text}");
        }
    }
}
