//! The keywords of access rules.
//!
//! A rule that is misread must hide too much, never too little. So a denied keyword covers every
//! reading, and a required one has only one.
//!
//! A new denied keyword is accepted only if it hides each term that it names. It always hides the
//! labels among them. No word is hidden on a guess, so the refusal lists the terms instead.
//!
//! - A grant or `require` matches exactly its label, and never a word of the text. Quote one that
//!   resembles a list or a typing error: `'"client: acme"'`. As in a search, the name alone may be
//!   quoted: `'"401k":2019'`.
//! - A denied keyword hides what `sealdex search` finds for that argument: `merger` and
//!   `'project falcon'` also hide the documents that mention them, and a field such as `from:`,
//!   `subject:` or `date:` those with that field. Prefer labels such as `matter:merger`: with any
//!   other denied keyword, a request that concerns an outdated document gets 503, even with
//!   `allow_outdated`, except for gets and updates of most texts.
//! - After an upgrade, a wall or key [still hides](super::coverage) all that it did. A new one cannot
//!   deny a proximity inside another.
//! - A denied search that starts with a parenthesis also hides what it finds without its
//!   parentheses.
//! - A denied keyword hides everything that it may have been meant as: each label of
//!   `matter:a|matter:b`, `matter:a,b`, `matter:a and b`, `matter:a & client:b` or
//!   `year:2018..2021`, and `matter:a` for `matter: a`. Put a value in quotes to keep it whole:
//!   `client:"Smith, John"`, `client:"Smith & Jones"`. What follows a label and a comma is a value
//!   of that name, so give a word or a label without a name its own `--deny`.
//! - `*`, `?`, an exclusion, `AND` before a word, a field or an operator that is no valid search,
//!   such as `date:>2004`, and a list in a grant or `require` are refused. An older key that denies
//!   a wildcard gets 403, and an older invalid search hides what each of its terms finds, unless it
//!   is one unquoted label such as `matter:lease w/ the city`.
//! - A keyword that names a term which it would not hide is refused, such as
//!   `subject:sale or lease`, `status:filed not served` or `terms and conditions`. The error lists
//!   keywords that together hide every reading, starting with the whole in quotes. An older
//!   `subject:sale or lease` hides that label, and each value around `or` as in a list.

use indexmap::IndexSet;

use super::arguments::{join_arguments, join_unchecked_arguments};
use super::denied_terms::{DeniedTerms, split_name};
use super::dialect::Dialect;
use super::error::{QueryError, SyntaxProblem};
use super::grammar::Grammar;
use super::lexer::{LexemeKind, Syntax, quote_text, split_lexemes};
use super::parser::{check_foreign_operators, check_storable_forms, parse_query};
use super::range::{expand_range, lower_dates};
use super::repetition::NestedProximityError;
use super::spellings::{list_meanings, list_spellings};
use super::tree::Query;
use super::typed_label::QuotedNameLabel;
use crate::fields::is_date_field;
use crate::fold::{is_mark, is_unspaced};
use crate::label::{
    QUOTES, iter_apostrophe_spellings, list_implied_labels, list_label_readings, remove_enclosures,
    remove_quotes, split_any_label, split_items, split_label,
};
use crate::normalize::normalize_keyword;

/// Why a keyword of an access rule has no safe reading.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RuleError {
    /// The `keyword` has a wildcard, an exclusion, a conjunction or an invalid range.
    #[error(
        "{keyword:?} has an operator that access rules do not support; list each keyword whole, \
         or put it in quotes"
    )]
    UnsupportedOperator { keyword: String },
    /// The denied `keyword` has a field or an operator, but is no valid search.
    #[error("{keyword:?} is not a valid search: {error}; for a label, put all of it in quotes")]
    InvalidSearch { keyword: String, error: Box<QueryError> },
    /// The denied `keyword` would not hide all of `terms`, which together cover its readings.
    #[error(
        "{keyword:?} has several readings; deny each of {terms:?} separately, or only those that \
         you mean: the first is the whole keyword as one label or phrase"
    )]
    SeveralReadings { keyword: String, terms: Vec<String> },
    /// The denied `keyword` has a proximity inside another.
    #[error("{keyword:?} {error}")]
    NestedProximity { keyword: String, error: NestedProximityError },
    /// The required `keyword` lists several.
    #[error(
        "{keyword:?} lists several keywords; a document needs every required keyword, so give \
         each one separately, or put a value with this punctuation in quotes"
    )]
    SeveralKeywords { keyword: String },
    /// The required `keyword` may be a mistyped `label`.
    #[error(
        "{keyword:?} is not the label {label:?}; write that one, or put the whole keyword in quotes"
    )]
    AmbiguousKeyword { keyword: String, label: String },
}

/// Returns the queries for the documents that `keyword` hid in the releases of `grammar`: those of its
/// readings, and those with any label, address or date that it names.
pub fn parse_denied_keyword(keyword: &str, grammar: Grammar) -> Result<Vec<Query>, RuleError> {
    let mut queries = list_denied_queries(keyword, Dialect::Frozen(Grammar::V4))?;
    add_later_readings(&mut queries, keyword, grammar)?;
    Ok(queries.into_iter().collect())
}

/// Adds to the `queries` of [`Grammar::V4`], because `grammar` hides no less, also where it takes a
/// label for a field.
fn add_later_readings(
    queries: &mut IndexSet<Query>,
    keyword: &str,
    grammar: Grammar,
) -> Result<(), RuleError> {
    if grammar.has_mail_fields() {
        for query in list_denied_queries(keyword, Dialect::Frozen(grammar))? {
            add_alternatives(queries, query);
        }
    }
    Ok(())
}

pub(super) fn list_denied_queries(
    keyword: &str,
    dialect: Dialect,
) -> Result<IndexSet<Query>, RuleError> {
    let mut queries = parse_readings(keyword, dialect)?;
    let grammar = dialect.get_grammar();
    let keyword = &*normalize_keyword(keyword);
    // A stored `status:filed not served` is one label. A new one is refused.
    let DeniedTerms { terms, adjacent_labels: labels } = DeniedTerms::split_keyword(keyword, false);
    let labels = labels.iter().filter(|&label| label != keyword && !has_field(label, grammar));
    let readings = labels.flat_map(|label| parse_readings(label, dialect).unwrap_or_default());
    queries.extend(readings.filter(|query| get_term(query).is_some_and(|term| term.contains(':'))));
    // A part of a file name is a word, which is not hidden on a guess.
    let fields = terms.iter().filter(|term| has_field(term, grammar) && !term.starts_with("name:"));
    let fields =
        fields.filter(|&term| term != keyword && check_search_syntax(term, grammar).is_ok());
    for query in fields.flat_map(|term| parse_readings(term, dialect).unwrap_or_default()) {
        add_alternatives(&mut queries, query);
    }
    Ok(queries)
}

fn get_term(query: &Query) -> Option<&str> {
    if let Query::Term(term) = query { Some(term) } else { None }
}

/// Returns the queries for `keyword` itself, for each item of it if it reads as a list or a range,
/// and for what a search for either finds.
fn parse_readings(keyword: &str, dialect: Dialect) -> Result<IndexSet<Query>, RuleError> {
    // A stored keyword is normalized, so it cannot tell these operators from words.
    if has_narrowing_operator(keyword) {
        return Err(RuleError::UnsupportedOperator { keyword: keyword.to_owned() });
    }
    let keyword = &normalize_keyword(keyword);
    let readings = list_readings(keyword)?;
    let values = list_range_values(keyword, &readings)?;
    let spellings = readings.iter().chain(&values).flat_map(|next| iter_apostrophe_spellings(next));
    let mut queries = IndexSet::new();
    for spelling in spellings.chain(list_completed_fragments(keyword).into_iter().map(Into::into)) {
        let query = Query::from_keyword(&spelling);
        add_alternatives(&mut queries, query.remove_leaves(|leaf| matches!(leaf, Query::Check(_))));
    }
    // The other readings have lost the quotes that keep their punctuation from being an operator.
    let arguments =
        if keyword.contains(QUOTES) { list_quoted_arguments(keyword) } else { readings };
    let is_label = is_label_with_operator_word(keyword);
    let searches = arguments.iter().filter(|next| !is_label || !is_label_with_operator_word(next));
    for query in searches.flat_map(|argument| parse_argument(argument, dialect)) {
        add_alternatives(&mut queries, query);
    }
    let mut guesses =
        Vec::from_iter(arguments.iter().filter_map(|next| parse_date_comparison(next)));
    // Only an earlier release stored such a keyword.
    if values.is_empty()
        && !is_plain_label(keyword)
        && parse_date_comparison(keyword).is_none()
        && check_search_syntax(keyword, dialect.get_grammar()).is_err()
    {
        guesses.extend(parse_invalid_search(keyword, dialect));
    }
    guesses.into_iter().for_each(|query| add_alternatives(&mut queries, query));
    Ok(queries)
}

/// Returns the whole characters that `keyword` is a part of. The first release indexed such parts as
/// words, because it split Thai and Lao text inside the vowel sara am.
fn list_completed_fragments(keyword: &str) -> Vec<String> {
    let (nikhahit, sara_aa) = match keyword.chars().next_back() {
        _ if !keyword.chars().all(is_unspaced) => return Vec::new(),
        Some('\u{e01}'..='\u{e7f}') => ('\u{e4d}', "\u{e32}"),
        Some('\u{e81}'..='\u{eff}') => ('\u{ecd}', "\u{eb2}"),
        _ => return Vec::new(),
    };
    match keyword.trim_start_matches(is_mark) {
        "" => vec![sara_aa.to_owned()],
        rest => vec![rest.to_owned(), format!("{rest}{nikhahit}")],
    }
}

/// Returns a query for each operand of the invalid search `keyword`, which together cover whatever
/// it was meant to find. A `date:` that names no period stands for any date.
fn parse_invalid_search(keyword: &str, dialect: Dialect) -> impl Iterator<Item = Query> {
    let lexemes = split_lexemes(keyword, Syntax::Current).unwrap_or_default();
    let operands = lexemes.into_iter().filter(|lexeme| lexeme.kind == LexemeKind::Operand);
    operands.flat_map(move |lexeme| {
        let operand = &keyword[lexeme.span];
        let mut meanings = parse_argument(operand, dialect);
        if operand.starts_with("date:")
            && !meanings.iter().any(|next| next.has_leaf(Query::tests_date))
        {
            let any_date = || Query::from_period(i32::MIN..=i32::MAX);
            meanings.push(parse_date_comparison(operand).unwrap_or_else(any_date));
        }
        meanings
    })
}

/// Reads `date:>2004` and `date:>=2004` as `date:2004..`, and `date:<2004` as `date:..2004`.
fn parse_date_comparison(keyword: &str) -> Option<Query> {
    let value = keyword.strip_prefix("date:")?.trim_start();
    let period = value.get(1..)?.trim_start_matches(['=', ' ']);
    let range = match value.chars().next()? {
        '>' => format!("{period}.."),
        '<' => format!("..{period}"),
        _ => return None,
    };
    lower_dates(&range, Syntax::Current)
}

/// Whether `keyword` is a name and a value without quotes, fields or further labels. An operator in
/// such a value is an ordinary word, as in `matter:lease w/ the city`.
fn is_plain_label(keyword: &str) -> bool {
    let lexemes = split_lexemes(keyword, Syntax::Current).unwrap_or_default();
    let mut words = lexemes.into_iter().map(|lexeme| (lexeme.kind, &keyword[lexeme.span]));
    let name_end = words.find(|(kind, word)| *kind != LexemeKind::Operand || word.contains(':'));
    let is_label = |word| split_any_label(word).is_some_and(|(_, value)| !value.is_empty());
    !keyword.contains(QUOTES)
        && split_any_label(keyword).is_some()
        && name_end.is_some_and(|(kind, word)| {
            kind == LexemeKind::Operand && !has_field(word, Grammar::V4)
        })
        && !words.any(|(_, word)| is_label(word) || has_field(word, Grammar::V4))
}

/// Whether the normalized `keyword` is a plain label with `or` or `not` after a word of its value.
fn is_label_with_operator_word(keyword: &str) -> bool {
    let lexemes = split_lexemes(keyword, Syntax::Current).unwrap_or_default();
    let mut spans = lexemes.into_iter().map(|lexeme| lexeme.span);
    let operator = spans.find(|span| ["or", "and/or", "not"].contains(&&keyword[span.clone()]));
    operator.is_some_and(|span| !keyword[..span.start].trim_end().ends_with(':'))
        && is_plain_label(keyword)
}

/// Refuses a new denied `keyword`, as typed, unless it hides each term that it names.
pub fn check_denied_keyword(keyword: &str) -> Result<(), RuleError> {
    check_and_compare_grammars(keyword).map(drop)
}

/// Like [`check_denied_keyword`], and returns whether `keyword` hides more in the current grammar than
/// in [`Grammar::V4`].
pub fn check_and_compare_grammars(keyword: &str) -> Result<bool, RuleError> {
    // Trimming would make a word of the operator in `a NOT `.
    if has_narrowing_operator(keyword) {
        return Err(RuleError::UnsupportedOperator { keyword: keyword.to_owned() });
    }
    let keyword = keyword.trim();
    let mut hidden = list_denied_queries(keyword, Dialect::Frozen(Grammar::V4))?;
    let earlier_count = hidden.len();
    add_later_readings(&mut hidden, keyword, Grammar::default())?;
    let hides_more = hidden.len() > earlier_count;
    check_hidden_terms(keyword, hidden).map(|()| hides_more)
}

/// `hidden` has the queries of the trimmed `keyword`.
fn check_hidden_terms(keyword: &str, mut hidden: IndexSet<Query>) -> Result<(), RuleError> {
    let normalized = &*normalize_keyword(keyword);
    let grammar = Grammar::default();
    if let Some(error) = hidden.iter().find_map(|query| query.check_proximity_depth().err()) {
        return Err(RuleError::NestedProximity { keyword: keyword.to_owned(), error });
    }
    for spelling in [keyword].into_iter().chain((normalized != keyword).then_some(normalized)) {
        let keyword = keyword.to_owned();
        match check_storable_forms(spelling) {
            Ok(()) => {}
            Err(QueryError::Syntax { problem: SyntaxProblem::SearchOnlyForm, .. }) => {
                return Err(RuleError::UnsupportedOperator { keyword });
            }
            Err(error) => return Err(RuleError::InvalidSearch { keyword, error: error.into() }),
        }
    }
    // A rule is more often on a label than on a search, so only text and fields are checked.
    if (split_any_label(normalized).is_none_or(|(name, _)| is_date_field(name))
        || has_field(normalized, grammar))
        && let Err(error) = check_foreign_operators(keyword)
    {
        return Err(RuleError::InvalidSearch { keyword: keyword.to_owned(), error: error.into() });
    }
    let hidden_count = hidden.len();
    if !is_label_with_operator_word(normalized) {
        check_search_syntax(keyword, grammar)?;
        let lexemes = split_lexemes(normalized, Syntax::Current).unwrap_or_default();
        // The operands of a proximity search are no terms by themselves.
        if lexemes.iter().any(|lexeme| matches!(lexeme.kind, LexemeKind::Near { .. })) {
            return Ok(());
        }
    }
    let DeniedTerms { mut terms, adjacent_labels: mut labels } =
        DeniedTerms::split_keyword(normalized, true);
    terms.retain(|term| term != normalized);
    labels.retain(|label| !has_field(label, grammar));
    for term in &terms {
        check_search_syntax(term, grammar)?;
        // A label with quotes is also indexed without them.
        let has_quotes = |query: &Query| get_term(query).is_some_and(|term| term.contains(QUOTES));
        let queries = parse_readings(term, Dialect::Frozen(grammar))?
            .into_iter()
            .filter(|query| !has_quotes(query));
        queries.for_each(|query| add_alternatives(&mut hidden, query));
    }
    if hidden.len() > hidden_count || labels.iter().any(|label| !has_label(&hidden, label)) {
        terms.shift_insert(0, quote_text(normalized));
        let advised =
            terms.iter().flat_map(|term| parse_denied_keyword(term, grammar).unwrap_or_default());
        let advised = advised.collect();
        terms.extend(labels.into_iter().filter(|label| !has_label(&advised, label)));
        let terms = terms.into_iter().collect();
        return Err(RuleError::SeveralReadings { keyword: keyword.to_owned(), terms });
    }
    check_search_syntax(keyword, grammar)
}

/// Whether `queries` hide `label`, with or without its quotes.
fn has_label(queries: &IndexSet<Query>, label: &str) -> bool {
    [label, &label.replace(QUOTES, "")]
        .iter()
        .any(|&next| queries.contains(&Query::from_term(next)))
}

/// Refuses a `keyword` that has a field or an operator, but is no valid search.
fn check_search_syntax(keyword: &str, grammar: Grammar) -> Result<(), RuleError> {
    if !has_search_syntax(keyword, grammar)
        || !parse_argument(keyword, Dialect::Frozen(grammar)).is_empty()
    {
        return Ok(());
    }
    let keyword = keyword.to_owned();
    match join_arguments(std::slice::from_ref(&keyword)).and_then(|query| parse_query(&query)) {
        Ok(_) => Err(RuleError::UnsupportedOperator { keyword }),
        Err(error) => Err(RuleError::InvalidSearch { keyword, error: error.into() }),
    }
}

/// Returns the label that the normalized `keyword` requires: all of it, or all that is in quotes.
pub fn parse_required_keyword(keyword: &str) -> Result<String, RuleError> {
    let readings = list_readings(keyword)?;
    if let Some(label) = remove_quotes(keyword) {
        return Ok(label);
    }
    if let Some(quoted) = QuotedNameLabel::parse(keyword) {
        let keyword = keyword.to_owned();
        return match parse_required_keyword(&quoted.substitute) {
            // A remaining quote belongs to another label, as in `"401k":1 "m&a":2`.
            Ok(label) if !label.contains(QUOTES) => Ok(quoted.restore_name(&label)),
            Ok(_) | Err(RuleError::SeveralKeywords { .. }) => {
                Err(RuleError::SeveralKeywords { keyword })
            }
            Err(RuleError::AmbiguousKeyword { label, .. }) => {
                Err(RuleError::AmbiguousKeyword { keyword, label: quoted.restore_name(&label) })
            }
            Err(_) => Err(RuleError::UnsupportedOperator { keyword }),
        };
    }
    let list = &remove_enclosures(keyword);
    let mut implied = list_implied_labels(keyword);
    if split_items(list).len() > 1
        || implied.len() > 1 && split_label(list).is_some()
        || !list_range_values(keyword, &readings)?.is_empty()
    {
        return Err(RuleError::SeveralKeywords { keyword: keyword.to_owned() });
    }
    match implied.pop().filter(|_| split_label(list).is_some() && !keyword.contains(QUOTES)) {
        Some(label) => Err(RuleError::AmbiguousKeyword { keyword: keyword.to_owned(), label }),
        None => Ok(keyword.to_owned()),
    }
}

/// Whether `keyword` has an unquoted `NOT`, or an `AND` that no label follows.
fn has_narrowing_operator(keyword: &str) -> bool {
    keyword.split(QUOTES).step_by(2).any(|part| {
        let mut operators = part.match_indices(" AND ");
        part.contains(" NOT ")
            || operators.any(|(index, and)| split_label(&part[index + and.len()..]).is_none())
    })
}

/// Like [`parse_argument`] for a `keyword` that is not normalized, unless it is one label.
pub(super) fn parse_typed_keyword(keyword: &str, dialect: Dialect) -> Vec<Query> {
    match is_label_with_operator_word(&normalize_keyword(keyword)) {
        true => Vec::new(),
        false => parse_argument(keyword, dialect),
    }
}

/// Returns the query of a search for each meaning of `argument`, without its exclusions.
fn parse_argument(argument: &str, dialect: Dialect) -> Vec<Query> {
    let argument = argument.trim();
    let spellings = match join_unchecked_arguments(&[argument.to_owned()]) {
        Ok(query) => vec![query],
        Err(error) => list_spellings(argument, error),
    };
    let meanings = spellings.iter().flat_map(|spelling| list_meanings(spelling, dialect));
    let queries = meanings.map(|query| {
        query.replace_leaves(&|leaf, is_positive| match is_positive {
            true => leaf.clone(),
            false => Query::from_constant(false),
        })
    });
    queries.filter(Query::is_bounded).collect()
}

/// Returns `keyword` and its items, with their quotes. An item without a name continues the label
/// before it, as in `to:"ann lee", "bob ray"`.
fn list_quoted_arguments(keyword: &str) -> IndexSet<String> {
    let mut arguments = IndexSet::from([keyword.to_owned()]);
    let mut prefix = String::new();
    for item in split_items(keyword) {
        if split_label(item).is_none() {
            arguments.insert([&prefix, item].concat());
        }
        if let Some((name, value)) = split_name(item) {
            prefix = format!("{name}:");
            arguments.insert([&prefix, value].concat());
        }
    }
    arguments
}

/// Whether `text` starts with a field of the query language.
fn has_field(text: &str, grammar: Grammar) -> bool {
    split_label(text).is_some_and(|(name, _)| grammar.has_field(name))
}

/// Whether `keyword` has an operator or a field that no label is likely to have.
fn has_search_syntax(keyword: &str, grammar: Grammar) -> bool {
    use SyntaxProblem::{InvalidDistance, UnsupportedOperator, UnsupportedScope};
    let lexemes = split_lexemes(keyword, Syntax::Current).unwrap_or_default();
    has_field(keyword, grammar)
        || QuotedNameLabel::parse(keyword).is_some_and(|label| label.is_range())
        || lexemes.iter().any(|lexeme| {
            matches!(
                lexeme.kind,
                LexemeKind::Or
                    | LexemeKind::Near { .. }
                    | LexemeKind::Unsupported(
                        InvalidDistance | UnsupportedOperator | UnsupportedScope
                    )
            )
        })
}

/// Adds each alternative of `query` that can match a document which no term of `queries` matches.
pub(super) fn add_alternatives(queries: &mut IndexSet<Query>, query: Query) {
    if let Query::Any(parts) = query {
        parts.into_iter().for_each(|part| add_alternatives(queries, part));
    } else if query.evaluate(&mut |leaf| queries.contains(leaf).then_some(false)) != Some(false) {
        queries.insert(query);
    }
}

/// Returns `keyword`, followed by the distinct other keywords that it may stand for.
fn list_readings(keyword: &str) -> Result<IndexSet<String>, RuleError> {
    let has_wildcard = keyword.split(QUOTES).step_by(2).any(|part| part.contains(['*', '?']));
    let negated = keyword.strip_prefix(['-', '!']).or(keyword.strip_prefix("not "));
    if has_wildcard || negated.and_then(split_label).is_some() {
        return Err(RuleError::UnsupportedOperator { keyword: keyword.to_owned() });
    }
    let mut readings = list_label_readings(keyword);
    if !keyword.contains(QUOTES) {
        // In a query, the `b` of `matter:a|b` is a word.
        let list = remove_enclosures(keyword);
        let alternatives = list.split('|').skip(1).map(str::trim);
        readings.extend(alternatives.filter(|word| !word.is_empty()).map(str::to_owned));
    }
    Ok(readings)
}

/// Returns the labels of each range among the `readings` of `keyword`.
fn list_range_values(keyword: &str, readings: &IndexSet<String>) -> Result<Vec<String>, RuleError> {
    if keyword.contains(QUOTES) {
        return Ok(Vec::new());
    }
    let mut values = Vec::new();
    for reading in readings.iter().filter(|reading| !reading.contains([' ', ',', ';', '|'])) {
        match expand_range(reading) {
            Ok(range) => values.extend(range.into_iter().flatten()),
            Err(_) => return Err(RuleError::UnsupportedOperator { keyword: keyword.to_owned() }),
        }
    }
    Ok(values)
}
