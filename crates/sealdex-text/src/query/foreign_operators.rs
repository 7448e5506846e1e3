//! The operators of other search tools, which the grammar would read as text or as a label.
//!
//! Outside quotes, a symbol inside a word, a word before a parenthesis and a connector in upper case
//! are refused unless ordinary text has them too. Quotes always select the text or the label.

use super::error::{QueryError, SyntaxProblem};
use super::grammar::Grammar;
use super::lexer::{Lexeme, LexemeKind, Syntax};
use super::operand::mask_quoted;
use super::typed_label::split_typed_label;
use crate::fields::is_date_field;
use crate::fold::{is_digit, is_letter, is_letter_or_digit, is_unspaced};
use crate::label::QUOTES;

/// Refuses `query` if one of its `lexemes` is an operator of another search tool.
pub(super) fn check_lexemes(query: &str, lexemes: &[Lexeme]) -> Result<(), QueryError> {
    let get_source = |index: usize| lexemes.get(index).map_or("", |next| &query[next.span.clone()]);
    for (index, Lexeme { kind, span }) in lexemes.iter().enumerate() {
        if *kind != LexemeKind::Operand {
            continue;
        }
        let source = get_source(index).trim_start_matches('+');
        let words = [index.wrapping_sub(1), index, index + 1].map(get_source);
        let problem = match split_typed_label(source, Syntax::Current) {
            Some((name, value)) if Grammar::V5.has_field(name) => find_symbol(value),
            Some((name, value)) => find_field(name, value),
            None => find_question_mark(&lexemes[..index], words)
                .or_else(|| find_connector(words))
                .or_else(|| find_symbol(source))
                .or_else(|| find_function(source, &query[span.end..])),
        };
        if let Some(problem) = problem {
            return Err(problem.locate_in(query, span.clone()));
        }
    }
    Ok(())
}

/// Finds the `?` of `who is liable?`, with which the query would miss that word.
fn find_question_mark(
    preceding: &[Lexeme],
    [previous, word, _]: [&str; 3],
) -> Option<SyntaxProblem> {
    let follows_word = preceding.last().is_some_and(|last| last.kind == LexemeKind::Operand)
        && !previous.contains(':');
    let stem = word.trim_end_matches('?');
    (follows_word && stem.len() < word.len() && stem.ends_with(is_letter_or_digit))
        .then_some(SyntaxProblem::QuestionMark)
}

/// Finds a symbol of `source` at a position where text does not have it.
fn find_symbol(source: &str) -> Option<SyntaxProblem> {
    if source.trim_start_matches(QUOTES).starts_with("##") && source.contains(is_letter_or_digit) {
        return Some(SyntaxProblem::UnsupportedPattern);
    }
    let masked = mask_quoted(source);
    let text = masked.trim_end_matches([',', ';', '.']);
    if !text.contains(is_letter_or_digit) || text.contains("://") {
        return None;
    }
    // As a regular expression, the `/s/` of a signature finds the same word as it does as text.
    let expression = text.strip_prefix('/').and_then(|rest| rest.strip_suffix('/'));
    if expression
        .is_some_and(|inner| !inner.contains('/') && !inner.chars().all(is_letter_or_digit))
    {
        return Some(SyntaxProblem::UnsupportedPattern);
    }
    // `<b>`, `Ann<ann@acme.com>` and the tagged address `prvs=12=ann@acme.com` are text.
    let is_enclosed = text.starts_with('<') && text.ends_with('>')
        || text.contains('@') && (text.contains(['<', '>']) || text.matches('=').count() > 1);
    text.char_indices().find_map(|(index, symbol)| {
        let (before, after) = (&text[..index], &text[index + symbol.len_utf8()..]);
        match symbol {
            '%' if before.ends_with(is_letter)
                || before.is_empty() && after.starts_with(is_letter) =>
            {
                Some(SyntaxProblem::UnsupportedPattern)
            }
            // The operator takes a word, so `#B` and `#A-17` are text.
            '#' if after.chars().take_while(|&next| is_letter(next)).count() > 1 => {
                Some(SyntaxProblem::UnsupportedPattern)
            }
            '&' if after.is_empty() && before.ends_with(is_letter) => {
                Some(SyntaxProblem::UnsupportedPattern)
            }
            // In Chinese and Japanese text it is a dash.
            '～' if matches!(after, "1" | "2")
                && before.ends_with(|last| is_letter(last) && !is_unspaced(last)) =>
            {
                Some(SyntaxProblem::UnsupportedEditDistance)
            }
            '=' | '<' | '>' if !is_enclosed => Some(SyntaxProblem::UnsupportedComparison),
            '{' if !after.contains('}') => Some(SyntaxProblem::UnsupportedBraces),
            _ => None,
        }
    })
}

/// Finds `allcaps(era)` and `TI(smith jones)`, but not `party(s)` or `section(iv)`. `following` is the
/// rest of the query.
fn find_function(source: &str, following: &str) -> Option<SyntaxProblem> {
    let rest = source.trim_start_matches(|next: char| next.is_ascii_alphabetic() || next == '-');
    let is_call = match rest.strip_prefix('(').and_then(|rest| rest.split_once(')')) {
        Some((argument, _)) => !is_ending_or_subsection(argument),
        None => rest.is_empty() && following.starts_with('('),
    };
    (is_call && rest.len() + 1 < source.len()).then_some(SyntaxProblem::UnsupportedFunction)
}

fn is_ending_or_subsection(text: &str) -> bool {
    text.chars().count() <= 2
        || ["ies", "ren"].contains(&text)
        || text.chars().all(|next| "ivxIVX".contains(next))
        || text.len() == 3 && text.chars().all(is_digit)
}

/// Finds a connector such as that of `a AROUND 5 b`, `subject contains a` or `date aft 2000`.
fn find_connector([previous, word, next]: [&str; 3]) -> Option<SyntaxProblem> {
    const CONNECTORS: [&str; 9] =
        ["AROUND", "WITHIN", "PRE", "XRANK", "CONTAINS", "SAME", "LIKE", "NOTNEAR", "NOR"];
    let is_any =
        |word: &str, names: &[&str]| names.iter().any(|name| word.eq_ignore_ascii_case(name));
    if previous.is_empty() || next.is_empty() {
        return None;
    }
    // In pasted text, a word has the letter case of its neighbors.
    let name = word.split('(').next().unwrap_or_default();
    if CONNECTORS.contains(&name) && [previous, next].concat().contains(char::is_lowercase) {
        Some(SyntaxProblem::UnsupportedOperator)
    } else if is_any(previous, &["date"])
        && is_any(word, &["aft", "after", "bef", "before", "is"])
        && next.starts_with(is_digit)
    {
        Some(SyntaxProblem::UnsupportedComparison)
    } else {
        let is_field = Grammar::V5.has_field(previous) || is_any(previous, &["author", "filename"]);
        (is_field && is_any(word, &["contains"])).then_some(SyntaxProblem::UnsupportedField)
    }
}

/// Finds the fields of mail programs that are unlikely to be labels, and operators after any name.
fn find_field(name: &str, value: &str) -> Option<SyntaxProblem> {
    let masked = mask_quoted(value);
    let weight = masked.rsplit_once('^').map(|(_, weight)| weight);
    if weight.is_some_and(|weight| weight.parse::<f32>().is_ok()) {
        return Some(SyntaxProblem::UnsupportedBoost);
    } else if masked.starts_with('=') {
        return Some(SyntaxProblem::UnsupportedComparison);
    }
    let value = value.replace(QUOTES, "").to_ascii_lowercase();
    let is_foreign = match name.to_ascii_lowercase().as_str() {
        _ if value.is_empty() => false,
        "after" | "before" | "older" | "newer" | "older_than" | "newer_than" => {
            return value.starts_with(is_digit).then_some(SyntaxProblem::UnsupportedComparison);
        }
        "larger" | "smaller" => value.starts_with(is_digit),
        "body" | "participants" | "recipients" | "deliveredto" | "rfc822msgid" | "_exists_"
        | "hasattachment" | "hasattachments" | "attachmentnames" | "isread" => true,
        "has" => value.starts_with("attachment") || masked == "*",
        // Facets print these like labels, but no document has such a label.
        name if is_date_field(name) => return Some(SyntaxProblem::InvalidDate),
        "is" => ["read", "unread", "starred", "important"].contains(&&*value),
        "in" => ["anywhere", "inbox", "sent", "spam", "trash"].contains(&&*value),
        "c" => ["c", "s"].contains(&&*value),
        _ => false,
    };
    is_foreign.then_some(SyntaxProblem::UnsupportedField)
}
