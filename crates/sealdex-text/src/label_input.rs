//! A label as a person types it for a document. Imports and restores do not use this.

use crate::label::{
    QUOTES, list_label_readings, remove_enclosures, remove_quotes, replace_punctuation,
    split_any_label, split_items, split_label,
};
use crate::normalize::normalize_keyword;

/// A typed `label` that a search for one of `readings` would miss.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the label `{label}` is ambiguous; write `{}`{}, or `\"{}\"` with the quotes for exactly that label",
    readings.join("` and `"),
    if readings.len() > 1 { " as separate labels" } else { "" },
    label.replace(QUOTES, "")
)]
pub struct AmbiguousLabel {
    /// As it was typed.
    pub label: String,
    /// The normalized labels that it probably stands for.
    pub readings: Vec<String>,
}

/// Returns the label to store for `text`, or refuses one that may be a misspelling or a list of
/// others, as a query does. Quotes around it or its value select the literal label.
pub fn parse_typed_label(text: &str) -> Result<String, AmbiguousLabel> {
    let normalized = normalize_keyword(text);
    if let Some(literal) = remove_quotes(&normalized) {
        // Quotes that resolve no ambiguity are part of the label, as they are in an import.
        let needs_quotes = !list_other_readings(&literal).is_empty();
        return Ok(if needs_quotes { literal } else { text.to_owned() });
    }
    match list_other_readings(&normalized) {
        readings if readings.is_empty() => Ok(text.to_owned()),
        readings => Err(AmbiguousLabel { label: text.trim().to_owned(), readings }),
    }
}

/// Returns the labels that the normalized `label` may have been typed for.
fn list_other_readings(label: &str) -> Vec<String> {
    let ascii = replace_punctuation(label).unwrap_or_else(|| label.to_owned());
    let list = remove_enclosures(&ascii);
    let Some((name, value)) = split_any_label(&list) else { return Vec::new() };
    // The comma of `amt:1,000` separates no items.
    let is_list = split_items(value).len() > 1 || split_items(name).len() > 1;
    let unquoted = value.trim_start().split(QUOTES).step_by(2);
    let mut further_words = unquoted.flat_map(|part| part.split(' ').skip(1));
    // A colon before a space is punctuation, unless the first name is written that way too.
    let is_name = |word: &str| value.starts_with(' ') || !word.ends_with(':');
    let has_several_names = further_words.any(|word| split_label(word).is_some() && is_name(word));
    let tight = format!("{name}:{}", value.trim_start());
    if is_list || has_several_names {
        let mut readings = Vec::from_iter(list_label_readings(&tight));
        // Only the shortest readings are single labels.
        let all = readings.clone();
        readings.retain(|reading| {
            !reading.contains(QUOTES) && !all.iter().any(|other| is_item_of(other, reading))
        });
        return readings;
    }
    let is_misspelled = tight != ascii && !value.is_empty() && !ascii.contains(QUOTES);
    Vec::from_iter(is_misspelled.then_some(tight))
}

/// Whether `list` starts with the whole of `item`, and goes on.
fn is_item_of(item: &str, list: &str) -> bool {
    list.strip_prefix(item).is_some_and(|rest| rest.starts_with([' ', ',', ';', '|']))
}
