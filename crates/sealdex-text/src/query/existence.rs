//! `*`, which every document matches, and `client:*`, which each with a label of that field does.
//!
//! Both belong to no [`Grammar`], so no stored hold or rule has them.

use super::error::SyntaxProblem;
use super::grammar::Grammar;
use super::lexer::Syntax;
use super::operand::Operand;
use super::tree::Query;
use super::typed_label::split_typed_label;
use crate::fields::{YEAR_FIELD, parse_field_name};
use crate::label::QUOTES;

/// An [`Extension`](super::extensions::Extension) that accepts the two forms.
pub(super) fn add_existence(
    source: &str,
    lowered: Result<Operand, SyntaxProblem>,
) -> Result<Operand, SyntaxProblem> {
    let source = source.strip_prefix('+').unwrap_or(source);
    if source == "*" || source == "*:*" {
        return Ok(Query::Exists(None).into());
    }
    let Some((name, "*")) = split_typed_label(source, Syntax::Current) else { return lowered };
    let Ok(field) = parse_field_name(&name.replace(QUOTES, "")) else { return lowered };
    let own = Query::Exists(Some(field));
    match name {
        _ if name.eq_ignore_ascii_case("date") => {
            Ok(Query::any([own, Query::Exists(Some(YEAR_FIELD.into()))]).into())
        }
        // `from:*` would be expected to match the senders of mail, which are no labels.
        _ if Grammar::default().has_field(name) => lowered,
        _ => Ok(own.into()),
    }
}

#[cfg(test)]
mod tests {
    use crate::query::{Grammar, Query, parse_query, parse_stored_query};

    #[test]
    fn wildcards_test_for_a_document_or_a_field() {
        let has_field = |name: &str| Query::Exists(Some(name.into()));
        for (text, expected) in [
            ("*", Query::Exists(None)),
            ("Client:*", has_field("client")),
            ("\"matter no\":*", has_field("matter no")),
            ("* -client:*", Query::all([Query::Exists(None), !has_field("client")])),
            ("(*) NOT client:*", Query::all([Query::Exists(None), !has_field("client")])),
            ("client:* OR m&a:*", Query::any([has_field("client"), has_field("m&a")])),
            ("client:\"*\"", Query::from_term("client:*")),
        ] {
            assert_eq!(parse_query(text), Ok(expected), "{text}");
        }
        for text in ["from:*", "name:*", "subject:*", "client:a*", "* w/3 lease", "lease * rent"] {
            assert!(parse_query(text).is_err(), "{text}");
        }
        for text in ["*", "client:*"] {
            assert!(parse_stored_query(text, Grammar::default()).is_err(), "{text}");
        }
    }
}
