//! `lease~`, which matches the [forms](crate::word_forms) of a word, also in a phrase or a proximity.
//!
//! It belongs to no [`Grammar`](super::Grammar), so a new hold or rule cannot have it.

use foldhash::HashMap;

use super::check::{Check, Condition};
use super::error::SyntaxProblem;
use super::operand::{Operand, normalize_operand};
use super::pattern::Pattern;
use super::tree::Query;
use crate::fold::{fold_words, is_letter, is_letter_or_digit, is_mark};
use crate::label::QUOTES;
use crate::limits::MAX_QUERY_WORDS;
use crate::term::{Term, is_label_only};
use crate::word_forms::{Language, list_word_forms, split_inflectable};

/// Which words of a search match their other forms. By default, the English ones before a `~` do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stemming {
    /// The language of the words.
    pub language: Language,
    /// Whether the words without a `~` do too, except for function words.
    pub is_implicit: bool,
}

/// An operand without its operators `~`.
struct MarkedOperand {
    source: String,
    /// The folded words that had one.
    words: Vec<String>,
    /// Whether one followed the closing quotation mark.
    marks_phrase: bool,
}

/// For each index term that has other forms, all of them.
struct FormTable(HashMap<Term, Vec<Term>>);

impl Stemming {
    /// Returns the query for one label, word or phrase, in which nothing is an operator.
    pub fn lower_keyword(self, keyword: &str) -> Query {
        let query = Query::from_keyword_or_phrase(keyword);
        if !self.is_implicit {
            return query;
        }
        let is_stemmed = |word: &str| !self.language.is_function_word(word);
        FormTable::new(&query, self.language, is_stemmed).expand_query(&query)
    }

    /// Extends `lowered`, which is the result of `lower_source` for `source`. A `~` that follows no
    /// word keeps its meaning.
    pub(super) fn add_word_forms(
        self,
        source: &str,
        lowered: Result<Operand, SyntaxProblem>,
        lower_source: impl Fn(&str) -> Result<Operand, SyntaxProblem>,
    ) -> Result<Operand, SyntaxProblem> {
        if let Some(marked) = MarkedOperand::parse(source)
            && let Ok(operand) = lower_source(&marked.source)
            && let table = FormTable::new(&operand.query, self.language, |word| {
                (self.is_implicit || marked.marks_phrase) && !self.language.is_function_word(word)
                    || marked.words.iter().any(|other| other == word)
            })
            && !table.0.is_empty()
        {
            let operand = table.expand_operand(operand);
            // In quotes, the operand still spells a label.
            let label = lowered.is_ok().then(|| Query::from_term(normalize_operand(source)));
            return Ok(Operand {
                query: Query::any(label.into_iter().chain([operand.query])),
                ..operand
            });
        }
        let operand = lowered?;
        if !self.is_implicit {
            return Ok(operand);
        }
        let is_stemmed = |word: &str| !self.language.is_function_word(word);
        Ok(FormTable::new(&operand.query, self.language, is_stemmed).expand_operand(operand))
    }
}

impl MarkedOperand {
    /// Returns `None` if `source` has no operator `~`.
    fn parse(source: &str) -> Option<Self> {
        let (first, rest) = source.split_once('~')?;
        let mut marked = Self { source: first.to_owned(), words: Vec::new(), marks_phrase: false };
        for part in rest.split('~') {
            let start = marked.source.trim_end_matches(|last| is_letter(last) || is_mark(last));
            let word = &marked.source[start.len()..];
            let is_operator = !part.starts_with(|next| is_letter_or_digit(next) || next == '.');
            if is_operator && !word.is_empty() {
                marked.words.push(fold_words(word));
            } else if part.is_empty() && start.ends_with(QUOTES) {
                marked.marks_phrase = true;
            } else {
                marked.source.push('~');
            }
            marked.source.push_str(part);
        }
        (marked.source.len() < source.len()).then_some(marked)
    }
}

impl FormTable {
    /// Lists the forms of those words of `query` for which `is_stemmed` holds.
    fn new(query: &Query, language: Language, is_stemmed: impl Fn(&str) -> bool) -> Self {
        let mut terms = Vec::new();
        query.visit_leaves(&mut |leaf| match leaf {
            Query::Term(term) => terms.push(term),
            Query::Check(check) if let Condition::Pattern(pattern) = &check.0 => {
                pattern.visit_leaves(&mut |leaf| {
                    terms.extend(leaf.get_term().filter(|_| matches!(leaf, Pattern::Word(_))));
                });
            }
            _ => {}
        });
        let mut table = HashMap::default();
        // The parser refuses an operand with more words.
        for term in terms.into_iter().take(2 * MAX_QUERY_WORDS) {
            if split_inflectable(term).is_some_and(|(_, word)| is_stemmed(word)) {
                table.entry(term.clone()).or_insert_with(|| list_word_forms(term, language));
            }
        }
        Self(table)
    }

    fn expand_operand(&self, operand: Operand) -> Operand {
        let added_count: usize = self.0.values().map(|forms| forms.len() - 1).sum();
        Operand {
            query: self.expand_query(&operand.query),
            pattern: operand.pattern.map(|pattern| self.expand_pattern(pattern)),
            word_count: operand.word_count + added_count,
        }
    }

    fn expand_query(&self, query: &Query) -> Query {
        query.replace_leaves(&|leaf, _| match leaf {
            Query::Term(term) if let Some(forms) = self.0.get(term) => {
                Query::any(forms.iter().cloned().map(Query::Term))
            }
            // Excluding the documents that have the word only as a label would lose their other forms.
            Query::Term(term) if is_label_only(term) && self.0.contains_key(&term[1..]) => {
                Query::from_constant(false)
            }
            Query::Check(check) if let Condition::Pattern(pattern) = &check.0 => {
                Query::Check(Check(Condition::Pattern(self.expand_pattern(pattern.clone()))).into())
            }
            _ => leaf.clone(),
        })
    }

    fn expand_pattern(&self, pattern: Pattern) -> Pattern {
        pattern.replace_leaves(&|leaf| match &leaf {
            Pattern::Word(word)
                if let Some(forms @ [_, _, ..]) = self.0.get(word).map(Vec::as_slice) =>
            {
                Pattern::Any(forms.iter().cloned().map(Pattern::Word).collect())
            }
            _ => leaf,
        })
    }
}
