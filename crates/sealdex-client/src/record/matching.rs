//! Evaluates a query on one record.

use std::cell::LazyCell;

use foldhash::HashSet;
use itertools::Itertools;
use sealdex_text::query::{DocumentText, ExtraSteps, Query, has_repeated_passage};
use sealdex_text::term::{CUT_MARK, HAS_ONE_READING, can_match_prefix};

use super::layout::Record;
use crate::document::BodyKind;
use crate::error::{Error, Result};

/// After this many linear searches of a record's terms, a hash set is cheaper.
const MAX_LINEAR_SEARCHES: usize = 8;
/// After this many linear searches for a prefix, sorting a record's words is cheaper.
const MAX_LINEAR_PREFIXES: usize = 16;

impl Record {
    /// Returns the index terms that the token stream numbers, and that stream, unless it is empty.
    pub fn get_words_and_stream(&self) -> Option<(impl Iterator<Item = &[u8]>, &[u8])> {
        let details = self.get_details().filter(|details| !details.stream.is_empty())?;
        Some((self.get_header().iter_keywords().take(details.word_count as usize), details.stream))
    }

    /// Iterates over the distinct words of this upgraded record.
    pub fn iter_words(&self) -> impl Iterator<Item = &[u8]> {
        let word_count = self.get_details().map_or(0, |details| details.word_count as usize);
        self.get_header().iter_keywords().take(word_count)
    }

    /// Like [`Self::is_covered_by`], but also true if this record lacks the terms of `active_analyzer`
    /// or of a field in `query`, and may match once it has them.
    pub fn may_match(&self, query: &Query, active_analyzer: u8) -> bool {
        let get_required = || query.get_min_analyzer().max(active_analyzer);
        match self.is_outdated() && self.get_analyzer_version() < get_required() {
            true => self.is_covered_by(&query.remove_leaves(Query::depends_on_analysis)),
            false => self.is_covered_by(query),
        }
    }

    /// Whether the `query` of a wall or a hold matches, or needs extra steps to decide that. Those
    /// get none, because one request may test every document.
    pub fn is_covered_by(&self, query: &Query) -> bool {
        self.evaluate_with_steps(query, ExtraSteps::Zero) != Some(false)
    }

    /// Whether the `query` of a hold matches without extra steps.
    pub fn matches_without_extra_steps(&self, query: &Query) -> bool {
        self.evaluate_with_steps(query, ExtraSteps::Zero) == Some(true)
    }

    /// Whether this version of the document is known to match `query`.
    pub fn matches(&self, query: &Query) -> bool {
        self.evaluate_query(query) == Some(true)
    }

    /// Like [`Self::matches`], but fails if that is undecided.
    pub fn decide_match(&self, query: &Query) -> Result<bool> {
        self.evaluate_query(query).ok_or_else(Error::from_undecided_query)
    }

    /// Returns `None` if the match depends on a nested proximity that exceeds its step limit.
    fn evaluate_query(&self, query: &Query) -> Option<bool> {
        self.evaluate_with_steps(query, ExtraSteps::PerPart)
    }

    /// Like [`Self::evaluate_query`], with another step limit.
    pub fn evaluate_with_steps(&self, query: &Query, extra_steps: ExtraSteps) -> Option<bool> {
        self.upgrade().evaluate_with_terms(query, extra_steps, |_| None)
    }

    /// Like [`Self::matches`] on an upgraded record. `find_term` may know which terms it has.
    pub fn matches_with(&self, query: &Query, find_term: impl Fn(&[u8]) -> Option<bool>) -> bool {
        self.evaluate_with_terms(query, ExtraSteps::PerPart, find_term) == Some(true)
    }

    /// Like [`Self::matches_with`], but returns `None` if `extra_steps` do not suffice.
    pub fn evaluate_with_terms(
        &self,
        query: &Query,
        extra_steps: ExtraSteps,
        find_term: impl Fn(&[u8]) -> Option<bool>,
    ) -> Option<bool> {
        self.evaluate_any(&[query], extra_steps, find_term, |_| true)
    }

    /// Like [`Self::evaluate_with_terms`] for the disjunction of `queries`, which share the decoded
    /// record. A leaf is unknown unless `admit_leaf` accepts it.
    pub fn evaluate_any(
        &self,
        queries: &[&Query],
        extra_steps: ExtraSteps,
        find_term: impl Fn(&[u8]) -> Option<bool>,
        admit_leaf: impl Fn(&Query) -> bool,
    ) -> Option<bool> {
        let iter_terms = || self.get_header().iter_keywords();
        let terms = LazyCell::new(|| HashSet::from_iter(iter_terms()));
        let details = LazyCell::new(|| self.get_details().unwrap_or_default());
        let words =
            LazyCell::new(|| Vec::from_iter(iter_terms().take(details.word_count as usize)));
        let has_one_reading = LazyCell::new(|| {
            let text_stream = &details.stream[..details.text_stream_bytes as usize];
            !matches!(self.get_kind(), BodyKind::File { .. })
                || !words.contains(&CUT_MARK.as_bytes()) && !has_repeated_passage(text_stream)
        });
        let sorted_words = LazyCell::new(|| {
            Vec::from_iter(
                self.iter_words().filter(|word| can_match_prefix(word)).sorted_unstable(),
            )
        });
        let (mut search_count, mut prefix_count) = (0, 0);
        let mut evaluate_leaf = |leaf: &Query| {
            if extra_steps.is_cancelled() || !admit_leaf(leaf) {
                return None;
            }
            Some(match leaf {
                Query::Term(term) if term == HAS_ONE_READING => *has_one_reading,
                Query::Term(term) => find_term(term.as_bytes()).unwrap_or_else(|| {
                    search_count += 1;
                    if search_count > MAX_LINEAR_SEARCHES {
                        terms.contains(term.as_bytes())
                    } else {
                        iter_terms().any(|stored| stored == term.as_bytes())
                    }
                }),
                Query::Prefix(prefix) if prefix_count >= MAX_LINEAR_PREFIXES => {
                    let index = sorted_words.partition_point(|&word| word < prefix.as_bytes());
                    sorted_words.get(index).is_some_and(|word| word.starts_with(prefix.as_bytes()))
                }
                // Comparing the first byte avoids most calls of `memcmp`.
                Query::Prefix(prefix) => {
                    prefix_count += 1;
                    iter_terms().take(details.word_count as usize).any(|word| {
                        word.first() == prefix.as_bytes().first()
                            && word.starts_with(prefix.as_bytes())
                            && can_match_prefix(word)
                    })
                }
                Query::Date(days) => {
                    details.dates.first().is_some_and(|date| days.contains(&date.get_day()))
                }
                Query::Check(check) => check.evaluate_with_steps(
                    DocumentText {
                        words: &words,
                        stream: details.stream,
                        dates: &details.dates,
                        file_dates: &details.fields.dates,
                    },
                    extra_steps,
                )?,
                Query::Exists(test) => test.as_ref().is_none_or(|test| self.passes_test(test)),
                Query::Ids(ids) => {
                    ids.binary_search_by(|id| id.as_bytes().cmp(self.get_header().id)).is_ok()
                }
                Query::All(_) | Query::Any(_) | Query::Not(_) => unreachable!("it is not a leaf"),
            })
        };
        let mut result = Some(false);
        for query in queries {
            match query.evaluate(&mut evaluate_leaf) {
                Some(true) => return Some(true),
                Some(false) => {}
                None => result = None,
            }
        }
        result
    }
}
