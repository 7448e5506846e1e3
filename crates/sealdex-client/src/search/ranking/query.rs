//! The terms of a query that add to a score, and the matches to which each of them adds.
//!
//! A leaf adds to the documents that satisfy it and every part of the query that contains it.
//! Exclusions, dates, labels of fields and addresses only select documents.

use foldhash::HashMap;
use itertools::Itertools;
use sealdex_scheme::keys::{KeywordDigest, LookupKeys};
use sealdex_scheme::ranking::{MAX_RANKED_TERMS, RankedTerm};
use sealdex_text::extract_words;
use sealdex_text::query::{Pattern, Query};
use sealdex_text::spelling::{count_leading_spellings, count_leading_wildcard_spellings};
use sealdex_text::term::{Term, can_be_word, is_internal, strip_title_tag};
use sealdex_text::word_forms::count_leading_forms;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::requirement::Requirement;
use crate::Restriction;
use crate::formula::get_pattern;

/// A shorter prefix stands for too many lists, so it is ranked like a word.
const MIN_RANKED_PREFIX_BYTES: usize = 4;

type TermIndexes = SmallVec<[usize; 4]>;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::search) struct RankedQuery {
    pub terms: Vec<RankedTerm>,
    /// The terms of each leaf that has any.
    pub(super) leaves: HashMap<Query, TermIndexes>,
    /// The same for the leaves that are keywords. It is empty if every term adds to every match.
    pub(super) keywords: HashMap<KeywordDigest, TermIndexes>,
    pub(super) root: Clause,
    pub(super) requirement: Requirement,
}

/// A conjunction, reduced to what has terms.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Clause {
    pub term_indexes: Vec<usize>,
    /// The terms of its disjunctions in which only one alternative has any. So is a phrase lowered,
    /// beside the label that it spells.
    sole_indexes: Vec<usize>,
    /// The alternatives of its disjunctions.
    pub alternatives: Vec<(Query, Clause)>,
}

/// Returns the parts of a conjunction that [`convert_query`](crate::formula::convert_query) keeps.
fn iter_searched_parts(parts: &[Query]) -> impl Iterator<Item = &Query> {
    let implied = Query::list_pattern_terms(parts);
    parts.iter().filter(move |&part| !implied.contains(part))
}

impl RankedQuery {
    /// Takes the terms of the caller's `query`. [`Self::locate_terms`] completes the result.
    pub fn new(query: &Query) -> Self {
        let mut ranked = Self::default();
        ranked.add_leaves(query, &mut HashMap::default());
        ranked
    }

    /// Makes each of `words` a term that is only weighed.
    pub fn set_words(&mut self, words: Vec<Term>) {
        self.terms = Vec::from_iter(words.into_iter().map(|word| RankedTerm {
            words: [word].into(),
            is_prefix: false,
            is_alternative: false,
            is_joint: false,
        }));
    }

    /// Finds the terms in the `searched` query, which also has the labels that `restriction` requires.
    pub fn locate_terms(
        mut self,
        keys: &LookupKeys,
        searched: &Query,
        restriction: &Restriction,
    ) -> Self {
        let mut root = Clause::default();
        self.extend_clause(&mut root, searched);
        for &index in root.term_indexes.iter().chain(&root.sole_indexes) {
            self.terms[index].is_joint = !self.terms[index].is_alternative;
        }
        if !root.alternatives.is_empty() {
            self.keywords.extend(self.leaves.iter().filter_map(|(leaf, indexes)| match leaf {
                Query::Term(term) => Some((keys.digest_keyword(term.as_bytes()), indexes.clone())),
                _ => None,
            }));
        }
        Self { root, requirement: Requirement::new(keys, restriction), ..self }
    }

    /// Returns the ascending indexes of the terms that add to a match in the tail, for which
    /// `is_satisfied` evaluates a part of the query.
    pub fn list_matched_terms(&self, mut is_satisfied: impl FnMut(&Query) -> bool) -> TermIndexes {
        let mut indexes = TermIndexes::new();
        let mut clauses = SmallVec::<[_; 8]>::from_elem(&self.root, 1);
        while let Some(clause) = clauses.pop() {
            indexes.extend_from_slice(&clause.term_indexes);
            let satisfied = clause.alternatives.iter().filter(|(part, _)| is_satisfied(part));
            clauses.extend(satisfied.map(|(_, clause)| clause));
        }
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }

    fn add_leaves(&mut self, query: &Query, numbers: &mut HashMap<RankedTerm, usize>) {
        let mut terms = Vec::new();
        match query {
            Query::All(parts) => {
                iter_searched_parts(parts).for_each(|part| self.add_leaves(part, numbers));
            }
            Query::Any(parts) => {
                let mut parts = &parts[..];
                while let Some(group) = parts.split_off(..count_leading_variants(iter_words(parts)))
                {
                    match group {
                        [part] => self.add_leaves(part, numbers),
                        _ => self.add_terms(
                            group,
                            create_term(iter_words(group), false, false),
                            numbers,
                        ),
                    }
                }
            }
            Query::Term(term) if is_spelling(term) => {}
            Query::Term(term) => terms.extend(create_term([&**term], false, false)),
            Query::Prefix(prefix) => terms.extend(create_term([&**prefix], true, false)),
            _ => get_pattern(query).into_iter().for_each(|pattern| {
                collect_pattern_terms(pattern, false, &mut terms);
            }),
        }
        self.add_terms(std::slice::from_ref(query), terms, numbers);
    }

    /// Makes `terms` those of each of `leaves` that has none yet.
    fn add_terms(
        &mut self,
        leaves: &[Query],
        terms: impl IntoIterator<Item = RankedTerm>,
        numbers: &mut HashMap<RankedTerm, usize>,
    ) {
        let indexes = TermIndexes::from_iter(terms.into_iter().filter_map(|term| {
            if self.terms.len() < MAX_RANKED_TERMS && !numbers.contains_key(&term) {
                numbers.insert(term.clone(), self.terms.len());
                self.terms.push(term.clone());
            }
            numbers.get(&term).copied()
        }));
        for leaf in leaves.iter().filter(|_| !indexes.is_empty()) {
            self.leaves.entry(leaf.clone()).or_insert_with(|| indexes.clone());
        }
    }

    fn extend_clause(&self, clause: &mut Clause, query: &Query) {
        match query {
            Query::All(parts) => {
                iter_searched_parts(parts).for_each(|part| self.extend_clause(clause, part));
            }
            // The forms of one word are one term.
            Query::Any(parts)
                if let Ok(Some(indexes)) =
                    parts.iter().map(|part| self.leaves.get(part)).all_equal_value()
                    && self.terms[indexes[0]].words.len() > 1 =>
            {
                clause.term_indexes.extend(indexes);
            }
            Query::Any(parts) => {
                let earlier_count = clause.alternatives.len();
                for part in parts {
                    let mut inner = Clause::default();
                    self.extend_clause(&mut inner, part);
                    if !inner.term_indexes.is_empty() || !inner.alternatives.is_empty() {
                        clause.alternatives.push((part.clone(), inner));
                    }
                }
                if let [(_, sole)] = &clause.alternatives[earlier_count..] {
                    clause.sole_indexes.extend(sole.term_indexes.iter().chain(&sole.sole_indexes));
                }
            }
            leaf => clause.term_indexes.extend(self.leaves.get(leaf).into_iter().flatten()),
        }
    }
}

/// Whether `term` is the label or the compound that an operand spells, as `leas*`, `café` and
/// `third-party` do. It has no frequency, and the operand's words stand beside it.
fn is_spelling(term: &str) -> bool {
    let word = strip_tag(term);
    word.trim_start_matches('$').contains(|next: char| next.is_ascii_punctuation())
        || !word.is_ascii() && !extract_words(word).iter().any(|extracted| extracted == word)
}

fn strip_tag(term: &str) -> &str {
    &term[term.len() - strip_title_tag(term.as_bytes()).map_or(term.len(), <[u8]>::len)..]
}

/// A word of the file name or of a subject is ranked as that word of the text.
fn create_term<'a>(
    forms: impl IntoIterator<Item = &'a str>,
    is_prefix: bool,
    is_alternative: bool,
) -> Option<RankedTerm> {
    let words =
        SmallVec::<[Term; 1]>::from_iter(forms.into_iter().map(|form| strip_tag(form).into()));
    let first = words.first().filter(|word| can_be_word(word) && !is_internal(word.as_bytes()))?;
    let is_prefix = is_prefix && first.len() >= MIN_RANKED_PREFIX_BYTES;
    Some(RankedTerm { words, is_prefix, is_alternative, is_joint: false })
}

/// Returns how many of the leading `terms` stand for one word, as its forms or its spellings.
fn count_leading_variants<'a>(terms: impl Iterator<Item = &'a str> + Clone) -> usize {
    let counts =
        [count_leading_forms(terms.clone()), count_leading_wildcard_spellings(terms.clone())];
    counts.into_iter().fold(count_leading_spellings(terms.map(strip_tag)), usize::max)
}

/// Iterates over the leading `parts` that are terms.
fn iter_words(parts: &[Query]) -> impl Iterator<Item = &str> + Clone {
    parts.iter().map_while(|part| if let Query::Term(term) = part { Some(&**term) } else { None })
}

fn collect_pattern_terms(pattern: &Pattern, is_alternative: bool, terms: &mut Vec<RankedTerm>) {
    let is_prefix = matches!(pattern, Pattern::Prefix(_));
    terms.extend(create_term(pattern.get_term().map(Term::as_str), is_prefix, is_alternative));
    let (parts, is_any) = (pattern.get_matched_parts(), matches!(pattern, Pattern::Any(_)));
    let words = parts.iter().map_while(|part| part.get_term()).map(Term::as_str);
    if is_any && parts.len() > 1 && count_leading_variants(words.clone()) == parts.len() {
        return terms.extend(create_term(words, false, is_alternative));
    }
    parts.iter().for_each(|part| collect_pattern_terms(part, is_alternative || is_any, terms));
}
