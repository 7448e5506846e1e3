//! `lease~1`, which matches the [spellings](crate::spelling) within one edit of a word.
//!
//! It belongs to no [`Grammar`](super::Grammar), so no stored hold or rule has it. It only replaces a
//! refusal: in quotes, `~1` remains text, as in the file name `"progra~1"`.

use super::error::SyntaxProblem;
use super::extensions::{Lowered, get_mail_field};
use super::operand::{Operand, normalize_operand, trim_final_punctuation};
use super::pattern::Pattern;
use super::tree::Query;
use crate::fold::fold_words;
use crate::label::QUOTES;
use crate::spelling::{Foldings, list_edited_spellings};
use crate::term::Field;

/// Lowers `source` if it has an edit distance, and otherwise returns `lowered`.
pub(super) fn add_edit_distance(source: &str, lowered: Lowered, foldings: Foldings) -> Lowered {
    let source = trim_final_punctuation(source.strip_prefix('+').unwrap_or(source));
    let Some((typed, distance)) = source.rsplit_once('~') else { return lowered };
    if lowered.is_ok() || !distance.starts_with(|next: char| next.is_ascii_digit()) {
        return lowered;
    }
    let (field, word) = match typed.split_once(':') {
        None => (Field::Text, typed),
        Some((name, word)) => match name.to_ascii_lowercase().as_str() {
            "from" => (Field::From, word),
            "to" => (Field::To, word),
            "name" => (Field::Name, word),
            _ if let Some(field) = get_mail_field(name) => (field, word),
            _ => return lowered,
        },
    };
    // After a phrase, other search tools read the number as a distance between its words.
    if typed.is_empty() || typed.ends_with(QUOTES) {
        return lowered;
    }
    let spellings = list_edited_spellings(&fold_words(word), foldings).filter(|_| distance == "1");
    let spellings = spellings.ok_or(SyntaxProblem::UnsupportedEditDistance)?;
    let terms = Vec::from_iter(spellings.iter().map(|spelling| field.build_term(spelling)));
    // Like the word by itself, the operand matches the label that it spells.
    let label = Some(normalize_operand(typed)).filter(|label| *label != terms[0]);
    Ok(Operand {
        query: Query::any(terms.iter().cloned().chain(label.map(Into::into)).map(Query::Term)),
        word_count: terms.len(),
        pattern: (field == Field::Text)
            .then(|| Pattern::Any(terms.into_iter().map(Pattern::Word).collect())),
    })
}
