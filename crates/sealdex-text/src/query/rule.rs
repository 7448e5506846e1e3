//! The keywords of access rules.
//!
//! A rule that is misread must hide too much, never too little. So a denied keyword covers every
//! reading, and a required one has only one.

use super::range::expand_range;
use super::tree::Query;
use crate::label::{
    QUOTES, iter_apostrophe_spellings, list_implied_labels, remove_enclosures, split_label,
};

/// Why a keyword of an access rule has no safe reading.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RuleError {
    /// The `keyword` has a wildcard, an exclusion or an invalid range.
    #[error(
        "{keyword:?} has an operator that access rules do not support; list each keyword whole"
    )]
    UnsupportedOperator { keyword: String },
    /// The required `keyword` lists several.
    #[error(
        "{keyword:?} lists several keywords; a document needs every required keyword, so give \
         each one separately, or put a value with this punctuation in quotes"
    )]
    SeveralKeywords { keyword: String },
}

/// Returns the documents that the normalized `keyword` hides, as queries of terms: those with the
/// keyword itself, and those with any item of it if it reads as a list or a range.
pub fn parse_denied_keyword(keyword: &str) -> Result<Vec<Query>, RuleError> {
    let readings = list_readings(keyword)?;
    let queries = readings
        .iter()
        .flat_map(|reading| iter_apostrophe_spellings(reading))
        .map(|spelling| Query::from_keyword(&spelling));
    Ok(queries.map(|query| query.remove_leaves(|leaf| matches!(leaf, Query::Check(_)))).collect())
}

/// Returns the one label or word that the normalized `keyword` evidently requires.
pub fn parse_required_keyword(keyword: &str) -> Result<String, RuleError> {
    let mut readings = list_readings(keyword)?;
    if readings.len() > 2 {
        return Err(RuleError::SeveralKeywords { keyword: keyword.to_owned() });
    }
    Ok(readings.pop().unwrap_or_default())
}

/// Returns `keyword`, followed by the distinct other keywords that it may stand for.
fn list_readings(keyword: &str) -> Result<Vec<String>, RuleError> {
    let build_error = || RuleError::UnsupportedOperator { keyword: keyword.to_owned() };
    let has_wildcard = keyword.split(QUOTES).step_by(2).any(|part| part.contains(['*', '?']));
    let negated = keyword.strip_prefix(['-', '!']).or(keyword.strip_prefix("not "));
    if has_wildcard || negated.and_then(split_label).is_some() {
        return Err(build_error());
    }
    let mut readings = indexmap::IndexSet::from([keyword.to_owned()]);
    let list = &remove_enclosures(keyword);
    readings.extend(list_implied_labels(list));
    let mut name = None;
    for item in split_items(list) {
        let item = item.replace(QUOTES, "");
        match (split_label(&item), &name) {
            (Some((item_name, value)), _) => {
                readings.insert(format!("{item_name}:{}", value.trim_start()));
                name = Some(item_name.to_owned());
            }
            // `matter:a|b` continues the label before it.
            (None, Some(name)) => _ = readings.insert(format!("{name}:{item}")),
            (None, None) => _ = readings.insert(item),
        }
    }
    if !keyword.contains(QUOTES) {
        let is_item = |reading: &&String| !reading.contains([' ', ',', ';', '|']);
        let ranges = readings.iter().filter(is_item).map(|reading| expand_range(reading));
        let ranges: Vec<_> = ranges.collect::<Result<_, _>>().map_err(|_| build_error())?;
        readings.extend(ranges.into_iter().flatten().flatten());
        // In a query, the `b` of `matter:a|b` is a word.
        let alternatives = list.split('|').skip(1).map(str::trim);
        readings.extend(alternatives.map(str::to_owned));
    }
    Ok(readings.into_iter().filter(|reading| !reading.is_empty()).collect())
}

/// Splits at `|`, `;`, `,` and `or` outside quotes, but not inside `acme, inc.` or `1,000`.
fn split_items(list: &str) -> Vec<&str> {
    let mut items = Vec::new();
    let mut is_quoted = false;
    let mut start = 0;
    for (index, character) in list.char_indices() {
        is_quoted ^= QUOTES.contains(&character);
        let rest = &list[index + character.len_utf8()..];
        let is_in_number = || list.chars().all(|next| next.is_ascii_digit() || ",.".contains(next));
        let separator_length = match character {
            _ if is_quoted || index < start => continue,
            '|' | ';' => 1,
            ',' if !is_company_suffix(rest) && !is_in_number() => 1,
            ' ' if rest.starts_with("or ") => 4,
            _ => continue,
        };
        items.push(list[start..index].trim());
        start = index + separator_length;
    }
    items.push(list[start..].trim());
    items.retain(|item| !item.is_empty());
    items
}

/// Whether `text` starts with a word that follows a comma inside a name.
fn is_company_suffix(text: &str) -> bool {
    const SUFFIXES: [&str; 14] = [
        "inc", "llc", "llp", "lp", "ltd", "plc", "co", "corp", "na", "sa", "pc", "jr", "sr", "esq",
    ];
    let word = text.trim_start().split([' ', ',', ';', '|']).next().unwrap_or_default();
    SUFFIXES.contains(&word.replace('.', "").as_str())
}
