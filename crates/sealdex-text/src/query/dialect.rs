//! Lowers one operand. Every search, deletion, hold and access rule gets its operands from here.

use super::character_wildcard::add_checked_wildcards;
use super::edit_distance::add_edit_distance;
use super::existence::add_existence;
use super::extensions::{Lowered, add_compact_days, add_finer_labels, add_mail_fields};
use super::grammar::Grammar;
use super::lexer::Syntax;
use super::operand::lower_operand;
use super::stemming::Stemming;
use super::typed_label::quote_range_name;
use crate::limits::MAX_QUERY_WORDS;
use crate::spelling::Foldings;

/// The word limit of [`Dialect::Coverage`]. A stored query cannot be refused, and was accepted
/// without counting the spellings of some wildcards.
const MAX_COVERAGE_WORDS: usize = 16 * MAX_QUERY_WORDS;

/// Selects the meaning of operands. The [`Grammar`] of a variant decides which names are fields.
#[derive(Clone, Copy)]
pub(super) enum Dialect {
    /// The meaning in the releases that stored the grammar.
    Frozen(Grammar),
    /// The meaning in a search.
    Search(Grammar, Stemming),
    /// [`Self::Search`] without the forms that a new hold or rule may not have.
    Storable,
    /// [`Self::Search`] with [`Foldings::Single`].
    SingleLetters,
    /// [`Self::Search`] for a stored query. An operand that a search refuses has its frozen meaning.
    Coverage(Grammar),
}

impl Dialect {
    pub fn from_stemming(stemming: Stemming) -> Self {
        Self::Search(Grammar::default(), stemming)
    }

    pub fn get_grammar(self) -> Grammar {
        match self {
            Self::Frozen(grammar) | Self::Search(grammar, _) | Self::Coverage(grammar) => grammar,
            Self::Storable | Self::SingleLetters => Grammar::default(),
        }
    }

    pub fn get_word_limit(self) -> usize {
        if let Self::Coverage(_) = self { MAX_COVERAGE_WORDS } else { MAX_QUERY_WORDS }
    }

    fn get_foldings(self) -> Foldings {
        if let Self::SingleLetters = self { Foldings::Single } else { Foldings::All }
    }

    /// Whether `a NOT w/5 b` is valid.
    pub fn has_negated_proximity(self) -> bool {
        !matches!(self, Self::Frozen(grammar) if grammar.list_extensions().is_empty())
    }

    /// Lowers the typed operand `source`. Only [`Self::Frozen`] has another `syntax` than the current.
    pub fn lower_source(self, source: &str, syntax: Syntax) -> Lowered {
        match self {
            Self::Frozen(grammar) => {
                let extensions = grammar.list_extensions().iter();
                extensions.fold(lower_operand(source, syntax), |last, extend| extend(source, last))
            }
            Self::Search(_, stemming) => self.lower_search_form(source, stemming),
            Self::SingleLetters => self.lower_search_form(source, Stemming::default()),
            Self::Storable => self.lower_storable_form(&quote_range_name(source)),
            Self::Coverage(grammar) => self
                .lower_search_form(source, Stemming::default())
                .or_else(|_| Self::Frozen(grammar).lower_source(source, syntax)),
        }
    }

    fn lower_search_form(self, source: &str, stemming: Stemming) -> Lowered {
        let source = &quote_range_name(source);
        let lowered = add_existence(source, self.lower_storable_form(source));
        let lowered =
            stemming.add_word_forms(source, lowered, |rest| self.lower_storable_form(rest));
        add_edit_distance(source, lowered, self.get_foldings())
    }

    fn lower_storable_form(self, source: &str) -> Lowered {
        let mut lowered = add_finer_labels(source, lower_operand(source, Syntax::Current));
        lowered = add_compact_days(source, lowered);
        if self.get_grammar().has_mail_fields() {
            lowered = add_mail_fields(source, lowered);
        }
        add_checked_wildcards(source, lowered, self.get_word_limit(), self.get_foldings())
    }
}
