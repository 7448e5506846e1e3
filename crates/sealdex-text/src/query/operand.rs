//! Lowers one operand of a query: a word, phrase, prefix, label, range or field.

use icu_properties::props::GeneralCategoryGroup;

use super::error::SyntaxProblem;
use super::lexer::{Syntax, is_format_control, measure_passage};
use super::pattern::Pattern;
use super::range::{KeywordRange, expand_range, has_inexact_start, has_mixed_ends, lower_dates};
use super::text::{lower_label_or_pattern, lower_pattern};
use super::tree::Query;
use super::typed_label::{QuotedNameLabel, split_typed_label};
use crate::address::list_addresses;
use crate::amount::is_amount_symbol;
use crate::fold::{
    TRADEMARK_SIGNS, fold_words, is_in_category, is_invisible, is_letter_or_digit, is_mark,
};
use crate::label::{QUOTES, iter_apostrophe_spellings, list_implied_labels};
use crate::limits::MAX_TERM_BYTES;
use crate::normalize::normalize_keyword;
use crate::term::{Field, HAS_PREVIOUS_ANALYSIS, HAS_WARNING, truncate_to_stem};

/// What may end a label or only follow it, as in `client:inc.` and `tag:a, tag:b`.
const TRAILING_PUNCTUATION: [char; 3] = [',', ';', '.'];

/// A lowered part of a query.
pub(super) struct Operand {
    pub query: Query,
    /// What it matches in the text, if a proximity operator can take it.
    pub pattern: Option<Pattern>,
    /// The tokens or range values that it was written with.
    pub word_count: usize,
}

impl From<Query> for Operand {
    fn from(query: Query) -> Self {
        Self { query, pattern: None, word_count: 1 }
    }
}

/// Lowers `source`, which is an operand as typed, with its quotation marks.
pub(super) fn lower_operand(source: &str, syntax: Syntax) -> Result<Operand, SyntaxProblem> {
    let trimmed = trim_final_punctuation(source);
    if syntax != Syntax::Current || trimmed == source {
        return lower_whole_operand(source, syntax);
    }
    // Otherwise `-tag:a, -tag:b` would not exclude `tag:a`, nor `-client:inc., a` `client:inc.`.
    let operand = lower_whole_operand(trimmed, syntax)?;
    let next_end = source.ceil_char_boundary(trimmed.len() + 1);
    let mut spellings = vec![source, &source[..next_end]];
    spellings.dedup();
    let labels = spellings.iter().map(|label| lower_label(&normalize_operand(label)));
    Ok(Operand { query: Query::any(labels.chain([operand.query])), ..operand })
}

/// Returns `source` without the unquoted punctuation and invisible characters that may only follow it.
pub(super) fn trim_final_punctuation(source: &str) -> &str {
    let is_separator = |last| ",;，；、。".contains(last) || is_format_control(last);
    let mut trimmed = source.trim_end_matches(is_separator);
    // A period ends abbreviations in text, and two of them an open range.
    if split_typed_label(source, Syntax::Current).is_some() && !trimmed.ends_with("..") {
        trimmed = trimmed.trim_end_matches(|last| last == '.' || is_separator(last));
    }
    if trimmed.ends_with(':') || trimmed.is_empty() { source } else { trimmed }
}

pub(super) fn normalize_operand(source: &str) -> String {
    normalize_keyword(&source.replace(QUOTES, "")).into_owned()
}

fn lower_whole_operand(source: &str, syntax: Syntax) -> Result<Operand, SyntaxProblem> {
    let keyword = normalize_operand(source);
    let split_label = |text| split_typed_label(text, syntax);
    if keyword.is_empty() {
        return Err(SyntaxProblem::MissingOperand);
    }
    if let Some(required) = source.strip_prefix('+').filter(|rest| split_label(rest).is_some()) {
        return lower_operand(required, syntax);
    }
    if syntax == Syntax::Current
        && let Some(label) = QuotedNameLabel::parse(source).filter(QuotedNameLabel::is_range)
    {
        let operand = lower_whole_operand(&label.substitute, syntax)?;
        let query = operand.query.replace_leaves(&|leaf, _| match leaf {
            Query::Term(term) => lower_label(&label.restore_name(term)),
            _ => leaf.clone(),
        });
        return Ok(Operand { query, ..operand });
    }
    let range = if source.contains(QUOTES) { Ok(None) } else { expand_range(&keyword) };
    let range = match range {
        Ok(Some(_)) if syntax != Syntax::Legacy && has_inexact_start(&keyword) => {
            Err(SyntaxProblem::InexactRange)
        }
        Ok(Some(_)) if syntax == Syntax::Current && has_mixed_ends(&keyword) => {
            Err(SyntaxProblem::MixedRange)
        }
        range => range,
    };
    let lower_field = |field, text| lower_text(field, text, &keyword, syntax);
    // `wit:—` is pasted text.
    let has_value = |(_, value): &(&str, &str)| !value.trim_matches(['-', '–', '—']).is_empty();
    let Some((name, value)) = split_label(source).filter(has_value) else {
        return match range? {
            Some(keywords) => Ok(lower_keywords(keywords)),
            None => lower_field(Field::Text, source),
        };
    };
    match name.to_ascii_lowercase().as_str() {
        _ if value.starts_with(['[', '{', '<', '>', '(']) && !value.contains('@') => {
            Err(SyntaxProblem::InexactLabel)
        }
        "date" => lower_date_operand(value, &keyword, range.unwrap_or_default(), syntax),
        _ if matches!(range, Ok(Some(_))) => {
            let padded = range.iter().flatten().filter(|_| syntax == Syntax::Current);
            let padded = padded.flat_map(KeywordRange::list_padded_ranges).flatten();
            let padded = lower_keywords(padded).query;
            let labels = lower_keywords(range?.into_iter().flatten());
            Ok(Operand { query: Query::any([labels.query, padded]), ..labels })
        }
        "from" => lower_field(Field::From, value),
        "to" => lower_field(Field::To, value),
        "name" => lower_field(Field::Name, value),
        "has" if keyword == "has:warning" => {
            Ok(Query::any([lower_label(&keyword), Query::from_term(HAS_WARNING)]).into())
        }
        _ if !value.contains("://") && mask_quoted(value).contains(['*', '?', '~']) => {
            Err(SyntaxProblem::InexactLabel)
        }
        _ if !value.contains(QUOTES) && list_implied_labels(&keyword).len() > 1 => {
            Err(SyntaxProblem::InexactLabel)
        }
        _ if syntax == Syntax::Previous && source.ends_with(TRAILING_PUNCTUATION) => {
            let trimmed = source.trim_end_matches(TRAILING_PUNCTUATION).replace(QUOTES, "");
            let labels = [lower_label(&keyword), lower_label(&normalize_keyword(&trimmed))];
            range.map(|_| Query::any(labels).into())
        }
        _ => range.map(|_| lower_label(&keyword).into()),
    }
}

/// Whether `source` is only punctuation, such as the `§` of `§ 1983`, which text does not index.
pub(super) fn is_punctuation(source: &str) -> bool {
    const GROUPS: GeneralCategoryGroup = GeneralCategoryGroup::Punctuation
        .union(GeneralCategoryGroup::MathSymbol)
        .union(GeneralCategoryGroup::CurrencySymbol)
        .union(GeneralCategoryGroup::ModifierSymbol)
        .union(GeneralCategoryGroup::Control)
        .union(GeneralCategoryGroup::PrivateUse);
    source.chars().all(|character| {
        // The ranges hold box drawings, bullets and check boxes.
        let is_ornament = matches!(character, '©' | '®' | '°' | '─'..='◿' | '☐'..='☒')
            || TRADEMARK_SIGNS.contains(&character);
        !QUOTES.contains(&character)
            && (is_ornament || is_invisible(character) || is_in_category(character, GROUPS))
    })
}

/// Returns `source` without its final wildcard, if it has one after a word.
pub(super) fn strip_wildcard(source: &str) -> Option<&str> {
    let stem = source.trim_end_matches([',', ';']).strip_suffix(['*', '!'])?;
    let is_word_end = |last| is_letter_or_digit(last) || is_mark(last);
    stem.trim_end_matches(QUOTES).ends_with(is_word_end).then_some(stem)
}

fn lower_keywords(keywords: impl Iterator<Item = String>) -> Operand {
    let keywords = Vec::from_iter(keywords);
    let word_count = keywords.len();
    let query = Query::any(keywords.iter().map(|keyword| Query::from_keyword(keyword)));
    Operand { query, pattern: None, word_count }
}

/// Returns the query for the label `keyword`, which is false if no label can be that long.
fn lower_label(keyword: &str) -> Query {
    let spellings = iter_apostrophe_spellings(keyword);
    Query::any(
        spellings
            .filter(|label| label.len() <= MAX_TERM_BYTES)
            .map(|label| Query::from_term(&*label)),
    )
}

fn lower_date_operand(
    value: &str,
    keyword: &str,
    range: Option<KeywordRange>,
    syntax: Syntax,
) -> Result<Operand, SyntaxProblem> {
    let dates = lower_dates(&value.replace(QUOTES, ""), syntax);
    let is_date_like = value.contains(|next: char| next.is_ascii_digit() || "*.".contains(next));
    if dates.is_none() && is_date_like && (range.is_none() || syntax == Syntax::Current) {
        return Err(SyntaxProblem::InvalidDate);
    }
    // A label that spells a day is one of its document's dates, so `dates` already matches it.
    let range = range.filter(|labels| dates.is_none() || !labels.has_only_dates());
    let labels = range.map_or_else(|| lower_label(keyword).into(), lower_keywords);
    Ok(Operand { query: Query::any([labels.query].into_iter().chain(dates)), ..labels })
}

/// Lowers the `value` of `field`. The whole operand is the label `keyword`.
pub(super) fn lower_field(
    field: Field,
    value: &str,
    keyword: &str,
) -> Result<Operand, SyntaxProblem> {
    lower_text(field, value, keyword, Syntax::Current)
}

fn lower_text(
    field: Field,
    source: &str,
    keyword: &str,
    syntax: Syntax,
) -> Result<Operand, SyntaxProblem> {
    // A field matches any of its words, so `name:*.pdf` and `from:*@acme.com` need no wildcard.
    let is_redundant = |rest: &&str| field != Field::Text && rest.starts_with(['.', '@']);
    let is_open = source.starts_with('*');
    let source = source.strip_prefix('*').filter(is_redundant).unwrap_or(source);
    let stem = strip_wildcard(source);
    let text = stem.unwrap_or(source);
    check_symbols(&mask_quoted(text))?;
    let label = lower_label(keyword);
    let mut phrase = source.to_owned();
    if syntax == Syntax::Legacy {
        phrase = text.replace(|next| is_amount_symbol(next) || "*!".contains(next), ";");
        phrase.extend(stem.map(|_| '*'));
    }
    let Some((mut pattern, word_count)) = Pattern::from_text_in_syntax(field, &phrase, syntax)
    else {
        return Ok(label.into());
    };
    let is_too_long = |leaf: &Pattern| matches!(leaf, Pattern::Prefix(prefix) if truncate_to_stem(prefix) != prefix.as_str());
    if syntax != Syntax::Current {
        pattern.widen_long_words();
    } else if pattern.has_leaf(&is_too_long) {
        return Err(SyntaxProblem::LongPrefix);
    }
    let is_exact = !is_open && !pattern.has_leaf(&|leaf| matches!(leaf, Pattern::Prefix(_)));
    let addresses = match field {
        Field::From | Field::To | Field::Cc | Field::Bcc
            if is_exact && syntax == Syntax::Current =>
        {
            list_addresses(&fold_words(source))
        }
        _ => Vec::new(),
    };
    let query = if addresses.is_empty() {
        lower_label_or_pattern(label, &pattern)
    } else {
        // An earlier analysis has only the words of an address.
        let terms = addresses.iter().map(|address| Query::Term(field.build_term(address)));
        let has_addresses =
            Query::any([Query::all(terms), Query::from_term(HAS_PREVIOUS_ANALYSIS)]);
        Query::any([label, Query::all([lower_pattern(&pattern), has_addresses])])
    };
    Ok(Operand { query, pattern: (field == Field::Text).then_some(pattern), word_count })
}

/// Refuses the symbols that other search tools read as operators inside a word.
fn check_symbols(text: &str) -> Result<(), SyntaxProblem> {
    if text != "*" && (!text.contains(is_letter_or_digit) || text.contains("://")) {
        Ok(())
    } else if text.contains(['*', '?']) {
        Err(SyntaxProblem::UnsupportedWildcard)
    } else if text.contains('~') {
        Err(SyntaxProblem::UnsupportedFuzziness)
    } else if text.contains('^') {
        Err(SyntaxProblem::UnsupportedBoost)
    } else if text
        .split('!')
        .skip(1)
        .any(|rest| rest.trim_start_matches('/').starts_with(is_letter_or_digit))
    {
        Err(SyntaxProblem::UnsupportedWildcard)
    } else {
        Ok(())
    }
}

/// Replaces each quoted part of `source` by one letter.
pub(super) fn mask_quoted(source: &str) -> String {
    if measure_passage(source) == Some(source.len()) {
        return "q".to_owned();
    }
    Vec::from_iter(source.split(QUOTES).step_by(2)).join("q")
}
