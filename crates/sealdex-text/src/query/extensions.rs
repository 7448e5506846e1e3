//! What the current grammar adds to an operand. It still matches whatever it did without that.

use super::error::SyntaxProblem;
use super::lexer::Syntax;
use super::operand::{Operand, lower_field, normalize_operand, trim_final_punctuation};
use super::tree::Query;
use super::typed_label::split_typed_label;
use crate::date::{format_day, parse_period};
use crate::label::{QUOTES, split_any_label};
use crate::range_terms::{list_date_terms, list_terms_within};
use crate::term::{Field, HAS_OCR, is_internal};

pub(super) type Lowered = Result<Operand, SyntaxProblem>;

/// Gets an operand as it was typed and its meaning so far, and returns its meaning.
pub(super) type Extension<'a> = &'a dyn Fn(&str, Lowered) -> Lowered;

/// Returns the name and value of `source`, without a leading `+` and final punctuation.
fn split_operand(source: &str) -> Option<(&str, &str)> {
    let source = trim_final_punctuation(source.strip_prefix('+').unwrap_or(source));
    split_typed_label(source, Syntax::Current).filter(|(_, value)| !value.is_empty())
}

fn is_range(value: &str) -> bool {
    !value.contains(QUOTES) && normalize_operand(value).contains("..")
}

fn add_alternatives(operand: Operand, alternatives: impl IntoIterator<Item = Query>) -> Operand {
    Operand { query: Query::any([operand.query].into_iter().chain(alternatives)), ..operand }
}

/// Extends a range or a `date:` to the labels with a decimal number, a period or a timestamp in it.
pub(super) fn add_finer_labels(source: &str, lowered: Lowered) -> Lowered {
    let operand = lowered?;
    let Some((_, value)) = split_operand(source) else { return Ok(operand) };
    let (mut labels, mut period) = (Vec::new(), None);
    operand.query.visit_leaves(&mut |leaf| match leaf {
        Query::Date(days) => period = Some(days),
        // With final punctuation, the operand also is one label.
        Query::Term(label) if !label.contains("..") => labels.push(label.as_str()),
        _ => {}
    });
    let terms = match period {
        Some(days) => list_date_terms(days),
        None if is_range(value) => list_terms_within(&labels),
        None => Vec::new(),
    };
    Ok(add_alternatives(operand, terms.into_iter().map(Query::Term)))
}

/// Extends a range of days or months to the labels that spell a day without separators, as a wide one does.
pub(super) fn add_compact_days(source: &str, lowered: Lowered) -> Lowered {
    let operand = lowered?;
    let is_listed =
        |(name, value): (&str, &str)| is_range(value) && !name.eq_ignore_ascii_case("date");
    let mut labels = Vec::new();
    if split_operand(source).is_some_and(is_listed) {
        operand.query.visit_leaves(&mut |leaf| {
            // `matter:1042-01` is no month.
            if let Query::Term(label) = leaf
                && let Some((name, value)) =
                    split_any_label(label).filter(|_| !is_internal(label.as_bytes()))
                && (value.starts_with("19") || value.starts_with("20"))
                && let Some(days) = parse_period(value).filter(|_| value.contains('-'))
            {
                labels
                    .extend(days.map(|day| format!("{name}:{}", format_day(day).replace('-', ""))));
            }
        });
    }
    labels.sort_unstable();
    labels.dedup();
    Ok(add_alternatives(operand, labels.into_iter().map(Query::from_term)))
}

pub(super) fn get_mail_field(name: &str) -> Option<Field> {
    match name.to_ascii_lowercase().as_str() {
        "subject" => Some(Field::Subject),
        "cc" => Some(Field::Cc),
        "bcc" => Some(Field::Bcc),
        _ => None,
    }
}

/// Extends the labels `subject:`, `cc:`, `bcc:` and `has:ocr` to what a file's parser has found.
pub(super) fn add_mail_fields(source: &str, lowered: Lowered) -> Lowered {
    let Some((name, value)) = split_operand(source) else { return lowered };
    let keyword = normalize_operand(&[name, ":", value].concat());
    if keyword == "has:ocr" && !name.contains(QUOTES) {
        return lowered.map(|operand| add_alternatives(operand, [Query::from_term(HAS_OCR)]));
    }
    // A group or a comparison after a field is refused, as it is after a label.
    let is_group = value.starts_with(['[', '{', '<', '>', '(']) && !value.contains('@');
    let Some(field) = get_mail_field(name).filter(|_| !is_group && !is_range(value)) else {
        return lowered;
    };
    match (lowered, lower_field(field, value, &keyword)) {
        (Ok(label), Ok(field)) => Ok(add_alternatives(field, [label.query])),
        (Ok(label), Err(_)) => Ok(label),
        (Err(_), field) => field,
    }
}
