//! Splits a query into operators and operands.

use std::ops::Range;

use super::error::{QueryError, SyntaxProblem};
use crate::fold::{is_invisible, is_letter, is_letter_or_digit, is_mark};
use crate::label::{QUOTES, split_label};
use crate::limits::{MAX_QUERY_BYTES, MAX_QUERY_WORDS};

/// Enough for an operator and a pair of parentheses with each word.
const MAX_LEXEMES: usize = 4 * MAX_QUERY_WORDS;
/// The longest text in parentheses that can be part of an operand, as in `12(b)(6)`.
const MAX_INNER_PARENTHESIS_CHARACTERS: usize = 64;
/// What word processors substitute for a typed `-`.
pub(super) const DASHES: [char; 5] = ['\u{2010}', '\u{2011}', '–', '—', '−'];
/// Operators of other search tools that take a number, as in `NEAR5`, `ADJ/5` or `ATLEAST5(a)`.
const NUMBERED_OPERATORS: [&str; 6] = ["NEAR", "ONEAR", "ADJ", "PRE", "WITHIN", "ATLEAST"];

/// The rules by which a query is read. They are frozen, because stored queries depend on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Syntax {
    /// As in the third release, which chose a reading for several forms that are now refused. It
    /// also accepts `a b OR c`, as `(a b) OR c`, the reading with the most matches.
    Previous,
    /// As in the releases before it: only upper case makes an operator, symbols and quoted wildcards
    /// are punctuation, and `date:` also matches attachments.
    Legacy,
    /// As since the fourth release.
    Current,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LexemeKind {
    Operand,
    Open,
    Close,
    And,
    Or,
    Not,
    /// `and`, `or`, `and/or` or `not`, unless in upper case.
    OperatorOrWord,
    /// `-` directly before what it excludes.
    Minus,
    Pipe,
    Near {
        distance: u32,
        is_ordered: bool,
    },
    /// Something that looks like an operator, but is none of this language.
    Unsupported(SyntaxProblem),
}

impl LexemeKind {
    /// Whether this operator takes only the next operand, and not the terms that follow it.
    pub(super) fn binds_next_operand(self) -> bool {
        matches!(self, Self::Not | Self::Minus) || self.binds_previous_operand()
    }

    /// Whether this operator takes only the previous operand, and not the terms before it.
    pub(super) fn binds_previous_operand(self) -> bool {
        matches!(self, Self::Pipe | Self::Near { .. })
    }
}

#[derive(Clone)]
pub(super) struct Lexeme {
    pub kind: LexemeKind,
    /// Its bytes in the query.
    pub span: Range<usize>,
}

pub(super) fn split_lexemes(query: &str, syntax: Syntax) -> Result<Vec<Lexeme>, QueryError> {
    if query.len() > MAX_QUERY_BYTES {
        let span = query.floor_char_boundary(MAX_QUERY_BYTES)..query.len();
        return Err(SyntaxProblem::TooLong.locate_in(query, span));
    }
    let mut lexemes = Vec::new();
    let is_space =
        |next: char| next.is_whitespace() || syntax == Syntax::Current && is_format_control(next);
    let mut rest = query.trim_start_matches('\u{feff}').trim_start_matches(is_space);
    while !rest.is_empty() {
        let start = query.len() - rest.len();
        let Some((kind, length)) = read_lexeme(&query[..start], rest) else {
            let quote_offset = query.rfind(QUOTES).unwrap_or(start);
            return Err(SyntaxProblem::UnclosedQuote.locate_in(query, quote_offset..query.len()));
        };
        if lexemes.len() == MAX_LEXEMES {
            return Err(SyntaxProblem::TooManyWords.locate_in(query, start..start + length));
        }
        lexemes.push(Lexeme { kind, span: start..start + length });
        rest = rest[length..].trim_start_matches(is_space);
    }
    Ok(lexemes)
}

/// Whether `character` is invisible and, unlike a variation selector, modifies no other character.
pub(super) fn is_format_control(character: char) -> bool {
    is_invisible(character) && !is_mark(character)
}

/// Returns `text` as one quoted operand.
pub(super) fn quote_text(text: &str) -> String {
    format!("\"{}\"", text.replace(QUOTES, ""))
}

/// Returns the kind and length of the first lexeme of `text`, or `None` for an unclosed quote.
fn read_lexeme(preceding: &str, text: &str) -> Option<(LexemeKind, usize)> {
    Some(match text.as_bytes() {
        [b'|', b'|', ..] => (LexemeKind::Or, 2),
        [b'|', ..] => (LexemeKind::Pipe, 1),
        [b')', ..] => (LexemeKind::Close, 1),
        [b'(', ..] if !starts_with_subsections(text) => (LexemeKind::Open, 1),
        // The hyphens of `thirty (30)-day` and of the page number `-2-` exclude nothing.
        [b'-', ..]
            if !preceding.ends_with(')')
                && text[1..].starts_with(|next: char| next != '-' && !next.is_whitespace())
                && !text
                    .split(is_delimiter)
                    .next()
                    .is_some_and(|word| word.len() > 1 && word.ends_with('-')) =>
        {
            (LexemeKind::Minus, 1)
        }
        _ => {
            let (word, following) = text.split_at(measure_operand(text)?);
            (classify_word(preceding.trim_end(), word, following.trim_start()), word.len())
        }
    })
}

/// Returns the length of the operand that starts `text`, or `None` for an unclosed quote.
fn measure_operand(text: &str) -> Option<usize> {
    if let Some(length) = measure_passage(text) {
        return Some(length);
    }
    let mut is_quoted = false;
    let mut has_quote = false;
    let mut parenthesis_end = 0;
    for (index, character) in text.char_indices() {
        if QUOTES.contains(&character) {
            // A quotation mark separates an operator as a space does: `"a"OR"b"`.
            let end = index + character.len_utf8();
            if !std::mem::replace(&mut has_quote, true) && is_operator(&text[..index]) {
                return Some(index);
            }
            if is_quoted && starts_with_connector(&text[end..]) {
                return Some(end + usize::from(text[end..].starts_with([',', ';'])));
            }
            is_quoted = !is_quoted;
        }
        if is_quoted || index < parenthesis_end {
            continue;
        }
        if character == '('
            && (parenthesis_end > 0 || !is_operator(&text[..index]))
            && let Some(length) = measure_inner_parenthesis(&text[index..])
        {
            parenthesis_end = index + length;
        } else if is_delimiter(character) {
            return Some(index);
        }
    }
    (!is_quoted).then_some(text.len())
}

/// Returns the length of a leading quoted passage, which may have quotations inside, as
/// `"on that day (the "Effective Date") it ends"` has.
pub(super) fn measure_passage(text: &str) -> Option<usize> {
    let inner = text.strip_prefix(QUOTES)?;
    let mut is_nested = false;
    for (index, quote) in inner.match_indices(QUOTES) {
        let following = &inner[index + quote.len()..];
        let opens_quotation = inner[..index]
            .chars()
            .next_back()
            .is_none_or(|last| last.is_whitespace() || last == '(')
            && following.starts_with(|next| !is_delimiter(next));
        if !is_nested && !opens_quotation {
            let is_whole = following.chars().next().is_none_or(is_delimiter);
            return is_whole.then_some(text.len() - following.len());
        }
        is_nested = !is_nested;
    }
    None
}

/// Returns the byte ranges of `text` between the `separators` that are outside quotes.
pub(super) fn split_outside_quotes(
    text: &str,
    separators: &[char],
) -> impl Iterator<Item = Range<usize>> {
    let mut is_quoted = false;
    let mut start = 0;
    let boundaries = text.match_indices(move |character| {
        is_quoted ^= QUOTES.contains(&character);
        !is_quoted && separators.contains(&character)
    });
    boundaries
        .chain([(text.len(), "")])
        .map(move |(end, separator)| std::mem::replace(&mut start, end + separator.len())..end)
}

fn is_operator(word: &str) -> bool {
    classify_word("", word, "") != LexemeKind::Operand
}

/// Whether `text`, which follows a closing quotation mark, joins it to another operand.
fn starts_with_connector(text: &str) -> bool {
    let length = text.find(|next| is_delimiter(next) || QUOTES.contains(&next));
    let (word, following) = text.split_at(length.unwrap_or(text.len()));
    match word {
        "," | ";" => following.starts_with(QUOTES),
        _ => !word.starts_with(DASHES) && word != "-" && is_operator(word),
    }
}

fn is_delimiter(character: char) -> bool {
    character.is_whitespace() || matches!(character, '|' | '(' | ')')
}

/// Returns the length of a leading `(b)`, whose parentheses enclose no operator.
fn measure_inner_parenthesis(text: &str) -> Option<usize> {
    let mut inner = text.strip_prefix('(')?.char_indices().take(MAX_INNER_PARENTHESIS_CHARACTERS);
    let (index, end) = inner.find(|(_, next)| is_delimiter(*next) || QUOTES.contains(next))?;
    (end == ')').then_some(index + 2)
}

/// Whether `text` starts like `(b)(6)` or `(s)he`.
fn starts_with_subsections(text: &str) -> bool {
    let measure_short = |text| measure_inner_parenthesis(text).filter(|&length| length <= 6);
    measure_short(text).is_some_and(|length| {
        let word = text[length..].split(is_delimiter).next().unwrap_or_default();
        word.starts_with(|next: char| next.is_ascii_lowercase()) && !is_operator(word)
            || measure_short(&text[length..]).is_some()
    })
}

fn classify_word(preceding: &str, word: &str, following: &str) -> LexemeKind {
    let is_infix = !preceding.is_empty() && !following.is_empty();
    let get_previous_word = || preceding.rsplit(char::is_whitespace).next().unwrap_or_default();
    let is_digit = |character: char| character.is_ascii_digit();
    let problem = match word {
        "AND" | "&&" => return LexemeKind::And,
        "OR" => return LexemeKind::Or,
        "NOT" | "ANDNOT" => return LexemeKind::Not,
        "BUT" if following.split(is_delimiter).next() == Some("NOT") => return LexemeKind::And,
        "TO" if get_previous_word().contains(['[', '{']) => SyntaxProblem::InvalidRange,
        ".." if split_label(get_previous_word()).is_some()
            && preceding.ends_with(is_digit)
            && following.starts_with(is_digit) =>
        {
            SyntaxProblem::InvalidRange
        }
        "NEAR" | "ONEAR" | "ADJ" | "XOR" | "ANDANY" | "AND/OR" if is_infix => {
            SyntaxProblem::UnsupportedOperator
        }
        _ if ["and", "or", "not"].iter().any(|name| word.eq_ignore_ascii_case(name))
            || is_infix && word.eq_ignore_ascii_case("and/or") =>
        {
            return LexemeKind::OperatorOrWord;
        }
        "xfirstword" | "xlastword" => SyntaxProblem::UnsupportedOperator,
        _ if is_foreign_operator(word, is_infix) => SyntaxProblem::UnsupportedOperator,
        "%" if is_infix && !preceding.ends_with(is_digit) => SyntaxProblem::UnsupportedOperator,
        "-" => SyntaxProblem::AmbiguousDash,
        _ if word.strip_prefix(DASHES).is_some_and(|rest| {
            rest.starts_with(is_letter) || rest.starts_with(QUOTES) || rest.starts_with('(')
        }) =>
        {
            SyntaxProblem::AmbiguousDash
        }
        _ if word.starts_with('!') && word.contains(is_letter_or_digit) => {
            SyntaxProblem::UnsupportedOperator
        }
        "+s" | "+p" | "+S" | "+P" => SyntaxProblem::UnsupportedScope,
        _ if is_infix && word.starts_with('+') && word.parse::<u8>().is_ok() => {
            SyntaxProblem::UnsupportedOperator
        }
        _ => return classify_proximity(word).unwrap_or(LexemeKind::Operand),
    };
    LexemeKind::Unsupported(problem)
}

/// Whether `word` is a proximity or frequency operator in the spelling of another search tool.
fn is_foreign_operator(word: &str, is_infix: bool) -> bool {
    let argument = word.trim_start_matches(|next: char| next.is_ascii_alphabetic());
    let name = &word[..word.len() - argument.len()];
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    if let Some(distance) = argument.strip_prefix(['/', '\\']) {
        let mut names = NUMBERED_OPERATORS.iter().chain(&["W", "N", "P", "NOT"]);
        return is_infix
            && is_number(distance)
            && classify_proximity(word).is_none()
            && names.any(|known| name.eq_ignore_ascii_case(known));
    }
    NUMBERED_OPERATORS.contains(&name)
        && (argument.starts_with('(') || is_number(argument) && argument.len() <= 3)
}

fn classify_proximity(word: &str) -> Option<LexemeKind> {
    let (name, scope) = word.split_once('/')?;
    let is_ordered = match name.to_ascii_lowercase().as_str() {
        "" | "w" | "near" => false,
        "pre" => true,
        _ => return None,
    };
    if ["s", "p", "sent", "sentence", "para", "paragraph", "seg"]
        .contains(&scope.to_ascii_lowercase().as_str())
    {
        return Some(LexemeKind::Unsupported(SyntaxProblem::UnsupportedScope));
    }
    let is_distance = scope.eq_ignore_ascii_case("n")
        || word != "/" && scope.bytes().all(|byte| byte.is_ascii_digit() || b"-.".contains(&byte));
    is_distance.then(|| match scope.parse() {
        Ok(distance @ 1..) => LexemeKind::Near { distance, is_ordered },
        _ => LexemeKind::Unsupported(SyntaxProblem::InvalidDistance),
    })
}
