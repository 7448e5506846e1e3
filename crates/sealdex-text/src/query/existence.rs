//! What gateways answer from their facet indexes: `*`, which every document matches, `client:*`, and
//! the ranges that are no short list of labels, such as `amount:1000..`.
//!
//! These forms belong to no [`Grammar`], so no stored hold or rule has them.

use super::error::SyntaxProblem;
use super::grammar::Grammar;
use super::lexer::Syntax;
use super::operand::{Operand, normalize_operand, trim_final_punctuation};
use super::tree::Query;
use super::typed_label::split_typed_label;
use crate::field_values::{FieldTest, ValueRange};
use crate::fields::{YEAR_FIELD, parse_field_name};
use crate::label::QUOTES;
use crate::term::Term;

fn test_field(name: Term, range: Option<ValueRange>) -> Query {
    Query::Exists(Some(FieldTest { name, range }.into()))
}

/// Whether a query reads `name:` as a part of a file, such as its senders, and not only as a label.
pub fn is_file_field(name: &str) -> bool {
    Grammar::default().has_field(name) && !name.eq_ignore_ascii_case("date")
}

/// An [`Extension`](super::extensions::Extension) that accepts these forms.
pub(super) fn add_existence(
    source: &str,
    lowered: Result<Operand, SyntaxProblem>,
) -> Result<Operand, SyntaxProblem> {
    let source = source.strip_prefix('+').unwrap_or(source);
    if source == "*" || source == "*:*" {
        return Ok(Query::Exists(None).into());
    }
    let Err(problem) = lowered else { return lowered };
    let label = split_typed_label(trim_final_punctuation(source), Syntax::Current);
    let (name, value) = label.filter(|(name, _)| !is_file_field(name)).ok_or(problem)?;
    let field = parse_field_name(&name.replace(QUOTES, "")).map_err(|_| problem)?;
    let query = match (value, problem) {
        ("*", _) if name.eq_ignore_ascii_case("date") => {
            Query::any([field, YEAR_FIELD.into()].map(|name| test_field(name, None)))
        }
        ("*", _) => test_field(field, None),
        (_, SyntaxProblem::InvalidRange | SyntaxProblem::InexactRange) => {
            test_field(field, Some(ValueRange::parse(&normalize_operand(value)).ok_or(problem)?))
        }
        _ => return Err(problem),
    };
    Ok(query.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::{parse_query, parse_stored_query};

    #[test]
    fn wildcards_and_wide_ranges_test_a_field() {
        let has_field = |name: &str| test_field(name.into(), None);
        let has_range = |name: &str, range| test_field(name.into(), ValueRange::parse(range));
        for (text, expected) in [
            ("*", Query::Exists(None)),
            ("Client:*", has_field("client")),
            ("\"matter no\":*", has_field("matter no")),
            ("* -client:*", Query::all([Query::Exists(None), !has_field("client")])),
            ("(*) NOT client:*", Query::all([Query::Exists(None), !has_field("client")])),
            ("client:* OR m&a:*", Query::any([has_field("client"), has_field("m&a")])),
            ("amt:100..", has_range("amt", "100..")),
            ("* -amt:..$1500.5", Query::all([Query::Exists(None), !has_range("amt", "..$1500.5")])),
            ("amt:-5..10,", has_range("amt", "-5..10")),
            ("\"matter no\":1..500000", has_range("matter no", "1..500000")),
            ("signed:2000-01-01..2021-12-31", has_range("signed", "2000-01-01..2021-12-31")),
            ("client:\"*\"", Query::from_term("client:*")),
        ] {
            assert_eq!(parse_query(text), Ok(expected), "{text}");
        }
        for text in ["from:*", "name:*", "subject:*", "client:a*", "* w/3 lease", "lease * rent"] {
            assert!(parse_query(text).is_err(), "{text}");
        }
        for text in ["*", "client:*", "amt:100.."] {
            assert!(parse_stored_query(text, Grammar::default()).is_err(), "{text}");
        }
    }
}
