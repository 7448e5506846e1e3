//! Syntax that the lexer takes for the punctuation of an operand, which the analyzer would drop:
//! other brackets than `( )`, full-width forms, and an operator or a label that lacks its space.

use super::error::{AmbiguityKind, QueryError};
use super::lexer::{
    DASHES, Lexeme, LexemeKind, Syntax, is_format_control, measure_passage, quote_text,
    split_lexemes,
};
use super::typed_label::split_typed_label;
use crate::fold::is_letter;
use crate::label::QUOTES;
use crate::normalize::fold_text;

const BRACKETS: [[char; 2]; 13] = [
    ['[', ']'],
    ['{', '}'],
    ['<', '>'],
    ['«', '»'],
    ['（', '）'],
    ['［', '］'],
    ['｛', '｝'],
    ['【', '】'],
    ['〔', '〕'],
    ['「', '」'],
    ['『', '』'],
    ['《', '》'],
    ['〈', '〉'],
];
/// These are also apostrophes, so they enclose only from the start of an operand.
const SINGLE_QUOTES: [[char; 2]; 4] = [['\'', '\''], ['‘', '’'], ['`', '`'], ['＂', '＂']];

/// Refuses `query` with both spellings if it may have a group, an operator or a label that
/// `lexemes` lack.
pub(super) fn check_hidden_operators(query: &str, lexemes: &[Lexeme]) -> Result<(), QueryError> {
    check_brackets(query, lexemes)?;
    for (index, Lexeme { kind, span }) in lexemes.iter().enumerate() {
        let source = &query[span.clone()];
        let spelled = match kind {
            LexemeKind::Operand if is_word_before_exclusion(source, lexemes.get(index + 1)) => {
                Some("AND".to_owned())
            }
            LexemeKind::Operand if source.ends_with('-') && query[span.end..].starts_with('(') => {
                Some(format!("{} -", source.trim_end_matches('-')))
            }
            LexemeKind::Operand if continues_number(query, &lexemes[..index]) => None,
            LexemeKind::Operand => spell_exclusion(source).or_else(|| spell_syntax(source)),
            _ => None,
        };
        if let Some(spelled) = spelled {
            let spellings = [spelled, quote_text(source)];
            return Err(AmbiguityKind::SyntaxOrText.locate_in(query, span.clone(), spellings));
        }
    }
    Ok(())
}

/// Refuses brackets around several operands, unless those are words that no operator applies to.
fn check_brackets(query: &str, lexemes: &[Lexeme]) -> Result<(), QueryError> {
    struct Opening {
        offset: usize,
        pair: [char; 2],
        lexeme_index: usize,
    }
    let is_bound =
        |index: usize| lexemes[..index].last().is_some_and(|last| last.kind.binds_next_operand());
    let mut openings: Vec<Opening> = Vec::new();
    // The last operator or label so far.
    let mut syntax_index = None;
    for (lexeme_index, Lexeme { kind, span }) in lexemes.iter().enumerate() {
        let source = &query[span.clone()];
        if *kind != LexemeKind::Operand || is_label(source) {
            syntax_index = Some(lexeme_index);
        }
        for (index, character) in iter_unquoted_characters(source) {
            let offset = span.start + index;
            let Some(opening) = openings.pop_if(|opening| opening.pair[1] == character) else {
                let quotes = SINGLE_QUOTES.iter().filter(|_| index == 0 && is_bound(lexeme_index));
                let pair = BRACKETS.iter().chain(quotes).find(|pair| pair[0] == character);
                openings.extend(pair.map(|&pair| Opening { offset, pair, lexeme_index }));
                continue;
            };
            let next = lexemes.get(lexeme_index + 1);
            let has_operator = syntax_index > Some(opening.lexeme_index)
                || is_bound(opening.lexeme_index)
                || next.is_some_and(|next| next.kind.binds_previous_operand());
            if opening.lexeme_index < lexeme_index && has_operator {
                let span = opening.offset..offset + character.len_utf8();
                let inner = &query[opening.offset + opening.pair[0].len_utf8()..offset];
                let spellings = [format!("({inner})"), quote_text(&query[span.clone()])];
                return Err(AmbiguityKind::GroupOrText.locate_in(query, span, spellings));
            }
        }
    }
    Ok(())
}

/// Whether `source` is the `but` of `a but NOT b`.
fn is_word_before_exclusion(source: &str, next: Option<&Lexeme>) -> bool {
    source.eq_ignore_ascii_case("but")
        && next.is_some_and(|next| matches!(next.kind, LexemeKind::Not | LexemeKind::Minus))
}

/// Whether the `preceding` lexemes end like those before the `-day` of `thirty (30)-day`.
fn continues_number(query: &str, preceding: &[Lexeme]) -> bool {
    let [.., open, number, close] = preceding else { return false };
    [open.kind, close.kind] == [LexemeKind::Open, LexemeKind::Close]
        && query[number.span.clone()].bytes().all(|byte| byte.is_ascii_digit())
        && query[close.span.end..].starts_with('-')
}

/// Writes `--draft`, `-pre-` or the end of `(a OR b)-draft` as an exclusion.
fn spell_exclusion(source: &str) -> Option<String> {
    let term = source.strip_prefix('-')?.trim_start_matches('-');
    // `-2-` is a page number.
    let is_term =
        term.contains(is_letter) || !source.trim_end_matches([',', ';', '.']).ends_with('-');
    is_term.then(|| format!("NOT {term}"))
}

/// Returns `source` in the characters and with the spaces of the syntax, if it then has an operator
/// or a label that it did not have.
fn spell_syntax(source: &str) -> Option<String> {
    if source.contains("://") {
        return None;
    }
    let was_label = is_label(source);
    let mut spelled = String::new();
    let mut copied_bytes = 0;
    for (index, character) in iter_unquoted_characters(source) {
        spelled += &source[copied_bytes..index];
        let follows_quote = index > copied_bytes;
        copied_bytes = index + character.len_utf8();
        let precedes_quote = source[copied_bytes..].starts_with(QUOTES);
        match character {
            '&' if source[..index].ends_with('&') => {}
            '&' if follows_quote || precedes_quote || source[copied_bytes..].starts_with('&') => {
                spelled += " AND ";
            }
            '+' if follows_quote && precedes_quote => spelled += " AND ",
            '｜' => spelled.push('|'),
            '，' | '；' => spelled.push(' '),
            '-' if follows_quote => spelled += " -",
            _ if was_label => spelled.push(character),
            ',' | ';' | '、' => spelled.push(' '),
            '：' => spelled.push(':'),
            '－' | '﹣' | '‒' | '―' => spelled.push('-'),
            'Ａ'..='Ｚ' => spelled += &fold_text(&character.to_string()).to_uppercase(),
            _ if DASHES.contains(&character) && !source[..index].ends_with('-') => {
                spelled.push('-')
            }
            _ if is_format_control(character) => {}
            _ => spelled.push(character),
        }
    }
    spelled += &source[copied_bytes..];
    let mut spelled = spelled.trim();
    while let Some([opening, closing]) =
        BRACKETS.iter().chain(&SINGLE_QUOTES).find(|pair| spelled.starts_with(pair[0]))
    {
        spelled = &spelled[opening.len_utf8()..];
        spelled = spelled.strip_suffix(*closing).unwrap_or(spelled);
    }
    if spelled == source {
        return None;
    }
    let lexemes = split_lexemes(spelled, Syntax::Current).ok()?;
    let is_syntax = |lexeme: &Lexeme| match lexeme.kind {
        LexemeKind::Operand => {
            let operand = &spelled[lexeme.span.clone()];
            is_label(operand) || spell_exclusion(operand).is_some()
        }
        LexemeKind::Open | LexemeKind::Close | LexemeKind::Unsupported(_) => false,
        _ => true,
    };
    let has_syntax = if was_label { lexemes.len() > 1 } else { lexemes.iter().any(is_syntax) };
    has_syntax.then(|| spelled.to_owned())
}

fn is_label(source: &str) -> bool {
    split_typed_label(source.trim_start_matches('+'), Syntax::Current).is_some()
}

/// Returns the characters of the operand `source` that are outside quotes, with their offsets.
fn iter_unquoted_characters(source: &str) -> impl Iterator<Item = (usize, char)> {
    let is_passage = measure_passage(source) == Some(source.len());
    let mut is_quoted = false;
    source.char_indices().filter(move |(_, character)| {
        let is_quote = QUOTES.contains(character);
        is_quoted ^= is_quote;
        !is_passage && !is_quoted && !is_quote
    })
}
