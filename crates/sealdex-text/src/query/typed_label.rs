//! Which operands of a query are labels, which text never matches.

use std::borrow::Cow;

use super::error::{AmbiguityKind, QueryError, SyntaxProblem};
use super::lexer::{
    Lexeme, LexemeKind, Syntax, is_format_control, measure_passage, quote_text,
    split_outside_quotes,
};
use super::range::expand_range;
use crate::date::parse_period;
use crate::field_values::ValueRange;
use crate::fold::{is_digit, is_letter, is_letter_or_digit, is_unspaced};
use crate::label::{QUOTES, split_any_label, split_label};
use crate::normalize::normalize_keyword;

/// Splits the operand `source` into the name and the value of a label.
pub(super) fn split_typed_label(source: &str, syntax: Syntax) -> Option<(&str, &str)> {
    split_label(source).or_else(|| split_any_name(source).filter(|_| syntax == Syntax::Current))
}

/// A label whose name is in quotes, such as `"matter no":1042`. Its value is read by the rules for
/// any other label, which are applied to `substitute`.
pub(super) struct QuotedNameLabel<'a> {
    name: &'a str,
    /// The same label with [`Self::SUBSTITUTE_NAME`] as its name.
    pub substitute: String,
}

impl<'a> QuotedNameLabel<'a> {
    /// A name that needs no quotes and is no field.
    const SUBSTITUTE_NAME: &'static str = "label";

    pub fn parse(source: &'a str) -> Option<Self> {
        let (name, rest) = source.strip_prefix(QUOTES)?.split_once(QUOTES)?;
        let value = rest.strip_prefix(':').filter(|value| !value.is_empty())?;
        let substitute = format!("{}:{value}", Self::SUBSTITUTE_NAME);
        (!name.trim().is_empty()).then_some(Self { name, substitute })
    }

    /// Whether the value is a range, valid or not.
    pub fn is_range(&self) -> bool {
        !self.substitute.contains(QUOTES)
            && expand_range(&normalize_keyword(&self.substitute)) != Ok(None)
    }

    /// Returns the normalized `label`, which is a reading of `substitute`, with the original name.
    pub fn restore_name(&self, label: &str) -> String {
        normalize_keyword(&label.replacen(Self::SUBSTITUTE_NAME, self.name, 1)).into_owned()
    }
}

/// Writes the range `fee/hour:100..` as `"fee/hour":100..`, because [`expand_range`] recognizes only
/// the names of [`split_label`]. Returns any other operand unchanged.
pub(super) fn quote_range_name(source: &str) -> Cow<'_, str> {
    let label = source.strip_prefix('+').unwrap_or(source);
    let has_other_name = !label.contains(QUOTES) && split_label(label).is_none();
    let Some((name, value)) = split_any_label(label).filter(|_| has_other_name) else {
        return source.into();
    };
    let range = normalize_keyword(value);
    let is_range = match split_any_name(label) {
        Some(_) => range.contains(".."),
        // The operand may be a citation, but no text has a range.
        None => ValueRange::parse(range.trim_end_matches([',', ';'])).is_some(),
    };
    if is_range { format!("\"{name}\":{value}").into() } else { source.into() }
}

/// Whether a word of `keyword` has a name and a value, as in `m&a:pending` or `matter no:1042`.
pub(super) fn has_label_form(keyword: &str) -> bool {
    keyword.split_whitespace().filter_map(split_any_name).any(|(_, value)| !value.is_empty())
        || split_possible_label(keyword).is_some_and(|(name, value)| {
            name.bytes().all(|byte| byte.is_ascii_alphanumeric()) && !may_be_section(name, value)
        })
}

/// Whether `name` can be a title and `value` a section, as in `2A:14-1` and `151B:4`, or they can be a
/// quarter or half and its year, as in `4Q:2001`. No section is numbered like the year of `10k:2019`.
fn may_be_section(name: &str, value: &str) -> bool {
    let letter_count = name.trim_start_matches(is_digit).len();
    let is_part_of_year =
        matches!(name.as_bytes(), [b'1'..=b'4', b'q' | b'Q'] | [b'1' | b'2', b'h' | b'H']);
    letter_count == 1 && (is_part_of_year || parse_period(value).is_none())
}

/// Splits `party(s):Acme Corp`, whose first word may be a label or a citation.
pub(super) fn split_ambiguous_label(source: &str) -> Option<(&str, &str)> {
    split_possible_label(source).filter(|&(name, value)| {
        value.starts_with(|first: char| !first.is_whitespace()) && may_be_text(name, value)
    })
}

/// Also splits `401k:closed`, `m&a:pending` and `"matter no":1042`, but not `2019-01-01T10:45`.
fn split_any_name(source: &str) -> Option<(&str, &str)> {
    split_possible_label(source).filter(|&(name, value)| !may_be_text(name, value))
}

/// Whether text has this form too, as in `2A:14-1`, `12(b)(6):dismissal`, `ann@acme.com:lease` and
/// `3条:违约`.
fn may_be_text(name: &str, value: &str) -> bool {
    let name = name.trim_start_matches(['#', '@', '$', '§']);
    let is_citation =
        name.starts_with(is_digit) && (value.starts_with(is_digit) || name.contains(is_unspaced));
    !name.contains(QUOTES) && (is_citation || name.contains(['(', '@']))
}

fn split_possible_label(source: &str) -> Option<(&str, &str)> {
    let name = &source[split_outside_quotes(source, &[':']).next()?];
    let value = source.get(name.len() + 1..)?;
    let is_name = name.contains(is_letter)
        && name.starts_with(|first| {
            is_letter_or_digit(first) || "_#@$§".contains(first) || QUOTES.contains(&first)
        })
        && !name.contains(is_format_control)
        && split_outside_quotes(name, &[' ', '\t', ',', ';', '，', '；', '、', '｜']).count() == 1;
    let is_text = name.ends_with(is_digit) && value.starts_with(is_digit)
        || name.contains(QUOTES) && value.is_empty()
        || value.starts_with("//")
        || value.starts_with('\\')
        || measure_passage(source) == Some(source.len());
    (is_name && !is_text).then_some((name, value))
}

/// Refuses `401k:2019` and `2A:14-1`, which may be a label or a citation.
pub(super) fn check_citations(query: &str, lexemes: &[Lexeme]) -> Result<(), QueryError> {
    for Lexeme { span, .. } in lexemes.iter().filter(|lexeme| lexeme.kind == LexemeKind::Operand) {
        let source = query[span.clone()].trim_start_matches('+');
        // No text has a range, so `401k:2018..2021` has one reading.
        if let Some((name, value)) = split_ambiguous_label(source)
            && !matches!(expand_range(source), Ok(Some(_)))
        {
            let spellings = [format!("\"{name}\":{value}"), quote_text(source)];
            return Err(AmbiguityKind::LabelOrText.locate_in(query, span.clone(), spellings));
        }
    }
    Ok(())
}

/// Refuses `client: acme` and `client :acme`, which may be a label or pasted text.
pub(super) fn check_spaced_labels(query: &str, lexemes: &[Lexeme]) -> Result<(), QueryError> {
    let get_operand = |index: usize| {
        let operand = lexemes.get(index).filter(|lexeme| lexeme.kind == LexemeKind::Operand);
        operand.map(|operand| &query[operand.span.clone()])
    };
    for (first_index, first) in lexemes.iter().enumerate() {
        let Some(source) = get_operand(first_index) else { continue };
        let rest = get_operand(first_index + 1)
            .filter(|next| next.starts_with(':') && !source.contains(':'));
        let mut label = [source.trim_start_matches('+'), rest.unwrap_or_default()].concat();
        let mut last_index = first_index + usize::from(rest.is_some());
        // `"matter no":` is a name only before a number. Pasted definitions have this form too.
        let is_quoted_name = label.strip_suffix(':').is_some_and(|name| {
            name.starts_with(QUOTES)
                && name.ends_with(QUOTES)
                && get_operand(last_index + 1).is_some_and(|next| next.starts_with(is_digit))
        });
        let value = split_typed_label(&label, Syntax::Current).map(|(_, value)| value);
        let Some(value) = value.or(is_quoted_name.then_some("")) else { continue };
        if value.is_empty() {
            let next_kind = lexemes.get(last_index + 1).map(|next| next.kind);
            if matches!(next_kind, Some(LexemeKind::Open | LexemeKind::Minus)) {
                return Err(SyntaxProblem::InexactLabel.locate_in(query, first.span.clone()));
            }
            // No text has a range, so `year: 1950..2000` has one reading.
            let is_range = |value: &&str| {
                rest.is_none() && !is_quoted_name && matches!(expand_range(value), Ok(Some(_)))
            };
            let Some(value) = get_operand(last_index + 1).filter(|value| !is_range(value)) else {
                continue;
            };
            label += value;
            last_index += 1;
        }
        if last_index > first_index {
            let span = first.span.start..lexemes[last_index].span.end;
            let text = quote_text(&query[span.clone()]);
            return Err(AmbiguityKind::LabelOrText.locate_in(query, span, [label, text]));
        }
    }
    Ok(())
}
