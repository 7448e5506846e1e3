//! Labels of the form `name:value`, and the ways in which people mistype them.

use std::borrow::Cow;

use indexmap::IndexSet;

use crate::fold::{is_invisible, is_letter, is_letter_or_digit, is_mark};
use crate::limits::MAX_TERM_BYTES;
use crate::normalize::normalize_keyword;

pub(crate) const QUOTES: [char; 4] = ['"', '“', '”', '„'];
const LIST_SEPARATORS: [char; 7] = [' ', '\t', '\r', '\n', ',', ';', '|'];

/// Splits `client:acme` into its name and value. `10:45` and `https://host` are not labels.
pub(crate) fn split_label(text: &str) -> Option<(&str, &str)> {
    let is_name_character =
        |next| is_letter_or_digit(next) || is_mark(next) || matches!(next, '_' | '-' | '.');
    let (name, rest) = text.split_at(text.find(|next| !is_name_character(next))?);
    let value = rest.trim_start().strip_prefix(':')?;
    (name.starts_with(is_letter) && !value.starts_with("//") && !value.starts_with('\\'))
        .then_some((name, value))
}

/// Like [`split_label`] for any name with a letter, as in `401k:open`, `m&a:7` and `matter no:1042`.
pub(crate) fn split_any_label(text: &str) -> Option<(&str, &str)> {
    let (name, value) = text.split_once(':')?;
    (name.contains(is_letter) && !value.starts_with("//") && !value.starts_with('\\'))
        .then_some((name.trim_end(), value))
}

/// Like [`split_any_label`] for a name that is one word.
fn split_one_word_label(text: &str) -> Option<(&str, &str)> {
    split_any_label(text).filter(|(name, _)| !name.contains(LIST_SEPARATORS))
}

type SplitLabel = fn(&str) -> Option<(&str, &str)>;

/// Removes invisible characters, and the brackets or single quotes that enclose `keyword` or its
/// value, as in `matter:(a|b)` and `['matter:a']`.
pub(crate) fn remove_enclosures(keyword: &str) -> String {
    remove_enclosures_with(keyword, split_label)
}

fn remove_enclosures_with(keyword: &str, split_label: SplitLabel) -> String {
    const OPENINGS: [char; 5] = ['(', '[', '{', '\'', '‘'];
    let visible = keyword.replace(is_invisible, "");
    let value = split_label(&visible).map_or(&*visible, |(_, value)| value);
    if !value.trim_start().starts_with(OPENINGS) {
        return visible;
    }
    let kept = visible.char_indices().filter(|&(index, character)| match character {
        '(' | ')' | '[' | ']' | '{' | '}' => false,
        '\'' | '‘' | '’' => {
            visible[..index].ends_with(is_letter)
                && visible[index + character.len_utf8()..].starts_with(is_letter)
        }
        _ => true,
    });
    kept.map(|(_, character)| character).collect()
}

/// Returns the normalized `label` as a query or a grant spells it, if that differs: their double
/// quotes are syntax, and have no escape.
pub fn remove_label_quotes(label: &str) -> Option<String> {
    let unquoted = label.contains(QUOTES).then(|| label.replace(QUOTES, ""))?;
    let unquoted = normalize_keyword(&unquoted).into_owned();
    (1..=MAX_TERM_BYTES).contains(&unquoted.len()).then_some(unquoted)
}

/// Returns the label that `"label"` or `name:"value"` spells.
pub(crate) fn remove_quotes(keyword: &str) -> Option<String> {
    let (name, rest) = keyword.split_once(QUOTES)?;
    let value = rest.strip_suffix(QUOTES).filter(|value| !value.contains(QUOTES))?;
    ((name.is_empty() || name.ends_with(':')) && !value.trim().is_empty())
        .then(|| format!("{name}{value}").trim().to_owned())
}

/// Returns `keyword`, then its other spellings with only straight or only curly apostrophes. Phones
/// and word processors substitute a curly apostrophe for the typed one.
pub(crate) fn iter_apostrophe_spellings(keyword: &str) -> impl Iterator<Item = Cow<'_, str>> {
    let substitutions = [('’', "'"), ('\'', "’")].into_iter();
    let others = substitutions
        .filter(|&(present, _)| keyword.contains(present))
        .map(|(present, substitute)| keyword.replace(present, substitute).into());
    std::iter::once(keyword.into()).chain(others)
}

/// Whether [`list_implied_labels`] can return anything for `keyword`. It is much faster.
#[inline]
pub(crate) fn may_imply_labels(keyword: &[u8]) -> bool {
    // A fold has no early exit, so the compiler vectorizes it. Curly quotes and invisible
    // characters start with the last three bytes.
    keyword.iter().fold(false, |has_separator, byte| {
        has_separator
            | matches!(
                byte,
                0..=b' '
                    | b','
                    | b';'
                    | b'|'
                    | b'"'
                    | b'\''
                    | b'('
                    | b'['
                    | b'{'
                    | 0xc2
                    | 0xe2
                    | 0xef
            )
    })
}

/// Returns the other labels that the normalized `keyword` evidently stands for: `client:acme` for
/// `client: acme` or `client:"acme"`, and both labels for `client:acme year:2019`.
pub(crate) fn list_implied_labels(keyword: &str) -> Vec<String> {
    list_implied_labels_with(keyword, split_label)
}

fn list_implied_labels_with(keyword: &str, split_label: SplitLabel) -> Vec<String> {
    if !may_imply_labels(keyword.as_bytes()) {
        return Vec::new();
    }
    let unquoted = remove_enclosures_with(keyword, split_label).replace(QUOTES, "");
    let boundaries = unquoted.match_indices(LIST_SEPARATORS).map(|(index, _)| index + 1);
    let mut starts = Vec::from_iter(std::iter::once(0).chain(boundaries));
    starts.retain(|&start| split_label(&unquoted[start..]).is_some());
    let ends = starts.iter().skip(1).copied().chain([unquoted.len()]);
    let items = starts.iter().zip(ends).map(|(&start, end)| {
        let item = &unquoted[start..end];
        item.strip_suffix(" or ").or(item.strip_suffix(" and ")).unwrap_or(item)
    });
    // The whole keyword is one reading too, as in `title: memo re: lease` or `case no: 5`.
    let mut labels = Vec::from_iter(items.chain([unquoted.as_str()]).filter_map(|item| {
        let (name, value) = item.trim_matches(LIST_SEPARATORS).split_once(':')?;
        (!value.is_empty()).then(|| format!("{}:{}", name.trim_end(), value.trim_start()))
    }));
    labels.push(keyword.replace(is_invisible, "").trim().to_owned());
    labels.retain(|label| label != keyword && !label.is_empty());
    labels.sort_unstable();
    labels.dedup();
    labels
}

/// Returns the normalized `keyword`, followed by the distinct other keywords that it may stand for.
pub(crate) fn list_label_readings(keyword: &str) -> IndexSet<String> {
    let mut readings = IndexSet::from([keyword.to_owned()]);
    // A wider rule can split a keyword differently, so the readings of each rule are kept.
    let rules: [(SplitLabel, SplitLabel); 2] =
        [(split_label, split_label), (split_one_word_label, split_any_label)];
    let ascii = replace_punctuation(keyword);
    for spelling in [keyword].into_iter().chain(ascii.as_deref()) {
        for (split_word, split_item) in rules {
            let list = &remove_enclosures_with(spelling, split_item);
            let implied = [spelling, list].map(|next| list_implied_labels_with(next, split_word));
            readings.extend(implied.iter().flatten().cloned());
            add_list_items(&mut readings, list, split_item);
            // The implied labels have lost the quotes that keep a value whole.
            for label in implied[1].iter().filter(|_| !list.contains(QUOTES)) {
                add_list_items(&mut readings, label, split_item);
            }
        }
    }
    readings.retain(|reading| !reading.is_empty());
    readings
}

/// Returns `keyword` with ASCII quotes and list separators, if it has others or a line break.
pub(crate) fn replace_punctuation(keyword: &str) -> Option<String> {
    let replace = |character| match character {
        '«' | '»' | '‹' | '›' | '「' | '」' | '『' | '』' | '〝' | '〞' | '‟' => '"',
        '、' | '،' => ',',
        '؛' | '\n'..='\r' | '\u{85}' | '\u{2028}' | '\u{2029}' => ';',
        _ => character,
    };
    Some(String::from_iter(keyword.chars().map(replace))).filter(|replaced| replaced != keyword)
}

fn add_list_items(readings: &mut IndexSet<String>, list: &str, split_label: SplitLabel) {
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
}

/// Splits at `|`, `;`, `,` and `or` outside quotes, but not inside `acme, inc.` or `1,000`.
pub(crate) fn split_items(list: &str) -> Vec<&str> {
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
