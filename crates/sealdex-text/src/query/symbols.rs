//! Operands that are only symbols. Text does not index those, but a label can be one.

use icu_properties::props::GeneralCategoryGroup;

use super::error::{AmbiguityKind, QueryError};
use super::lexer::{Lexeme, LexemeKind, quote_text};
use super::operand::is_punctuation;
use crate::fold::is_in_category;

/// Removes the symbols that belong to the next term, as in `NOT § IV`, or that only separate terms,
/// as in `Smith & Jones`. One that no term adjoins stays, as a label. Any other is refused.
pub(super) fn resolve_symbols(query: &str, lexemes: &[Lexeme]) -> Result<Vec<Lexeme>, QueryError> {
    use LexemeKind::{Close, Open, Operand};
    let mut kept: Vec<Lexeme> = Vec::with_capacity(lexemes.len());
    for (index, lexeme) in lexemes.iter().enumerate() {
        let symbol = &query[lexeme.span.clone()];
        let next = lexemes.get(index + 1);
        let next_term = next.filter(|next| matches!(next.kind, Operand | Open));
        let follows_term = kept.last().is_some_and(|last| matches!(last.kind, Operand | Close));
        if lexeme.kind != Operand
            || !is_punctuation(symbol)
            || next.is_some_and(|next| next.kind.binds_previous_operand())
            || next_term.is_none() && !follows_term
        {
            kept.push(lexeme.clone());
            continue;
        }
        let is_prefix = next_term.is_some() && symbol.chars().all(|next| "§¶#©".contains(next));
        let is_bound = kept.last().is_some_and(|last| last.kind.binds_next_operand());
        if is_prefix || !is_bound && symbol.chars().all(is_separator) {
            continue;
        }
        let neighbor = next_term.unwrap_or_else(|| &lexemes[index - 1]);
        let term = &query[neighbor.span.clone()];
        let (span, as_label) = match next_term {
            Some(_) => {
                (lexeme.span.start..neighbor.span.end, [&quote_text(symbol), term].join(" "))
            }
            None => (neighbor.span.start..lexeme.span.end, [term, &quote_text(symbol)].join(" ")),
        };
        return Err(AmbiguityKind::LabelOrPunctuation.locate_in(
            query,
            span,
            [as_label, term.into()],
        ));
    }
    Ok(kept)
}

/// Whether `character` is punctuation or an ornament of running text, and no tool's operator.
fn is_separator(character: char) -> bool {
    const GROUPS: GeneralCategoryGroup =
        GeneralCategoryGroup::Control.union(GeneralCategoryGroup::PrivateUse);
    "&,;._…—•·°®、。，；".contains(character)
        || matches!(character, '─'..='◿' | '☐'..='☒')
        || is_in_category(character, GROUPS)
}
