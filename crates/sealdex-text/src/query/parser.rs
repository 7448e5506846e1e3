//! The grammar of queries, from the loosest operator to the tightest.
//!
//! ```text
//! group        = conjunction ("OR" conjunction)*
//! conjunction  = clause ("AND"? clause)*
//! clause       = ("NOT" | "-") clause | proximity
//! proximity    = alternatives (("w/5" | "/5" | "pre/5") alternatives)*
//! alternatives = primary ("|" primary)*
//! primary      = operand | "(" group ")"
//! ```

use std::ops::Range;

use super::dialect::Dialect;
use super::error::{AmbiguityKind, QueryError, SyntaxProblem};
use super::foreign_operators::check_lexemes;
use super::grammar::Grammar;
use super::hidden_operators::check_hidden_operators;
use super::label_lists::check_label_lists;
use super::lexer::{Lexeme, LexemeKind, Syntax, split_lexemes};
use super::operand::{Operand, is_punctuation};
use super::pattern::Pattern;
use super::range::expand_range;
use super::spaced_terms::{check_currency_sides, join_spaced_terms};
use super::stemming::Stemming;
use super::symbols::resolve_symbols;
use super::text::lower_pattern;
use super::tree::Query;
use super::typed_label::{check_citations, check_spaced_labels, split_typed_label};
use super::word_operators::{check_ambiguities, resolve_conjunctions};
use crate::limits::{MAX_PROXIMITY_DEPTH, MAX_QUERY_DEPTH};

/// Parses and lowers `query`. The result may be only exclusions: see [`Query::is_bounded`].
pub fn parse_query(query: &str) -> Result<Query, QueryError> {
    parse_stemmed_query(query, Stemming::default())
}

/// Like [`parse_query`], with another `stemming`.
pub fn parse_stemmed_query(query: &str, stemming: Stemming) -> Result<Query, QueryError> {
    let clauses = parse_search_clauses(query, stemming)?;
    check_foreign_operators(query)?;
    Ok(Query::all(clauses.into_iter().map(|clause| clause.operand.query)))
}

fn parse_search_clauses(query: &str, stemming: Stemming) -> Result<Vec<Clause>, QueryError> {
    Parser::parse_clauses(query, Syntax::Current, Dialect::from_stemming(stemming))
}

/// Refuses a new `query` that has an operator of another search tool.
pub fn check_foreign_operators(query: &str) -> Result<(), QueryError> {
    check_lexemes(query, &read_lexemes(query, Syntax::Current).unwrap_or_default())
}

/// Refuses the `query` of a new hold or rule if an operand has a meaning that only a search gives it,
/// as `"lease~"`, `*:*` and `amt:-5..5` do, or if a search refuses what the stored grammar accepts.
pub fn check_storable_forms(query: &str) -> Result<(), QueryError> {
    let search = Dialect::from_stemming(Stemming::default());
    let whole = parse_in_dialect(query, search);
    if whole.is_err() && parse_in_dialect(query, Dialect::Frozen(Grammar::default())).is_ok() {
        return whole.map(drop);
    }
    let lexemes = read_lexemes(query, Syntax::Current).unwrap_or_default();
    for Lexeme { span, .. } in lexemes.into_iter().filter(|next| next.kind == LexemeKind::Operand) {
        let operand = &query[span.clone()];
        let searched =
            if operand == query { whole.clone() } else { parse_in_dialect(operand, search) };
        if searched.is_ok() && parse_in_dialect(operand, Dialect::Storable) != searched {
            return Err(SyntaxProblem::SearchOnlyForm.locate_in(query, span));
        }
    }
    Ok(())
}

/// Returns the meaning of `query` in which `subject:`, `cc:`, `bcc:` and `has:ocr` are only labels,
/// as they were in earlier releases, if it has one.
pub fn parse_label_meaning(query: &str) -> Option<Query> {
    parse_in_dialect(query, Dialect::Search(Grammar::V4, Stemming::default())).ok()
}

/// Returns the meaning of `query` in which `?` and `~1` never add two letters, such as the `ss` of `ß`.
pub fn parse_single_letter_meaning(query: &str) -> Result<Query, QueryError> {
    parse_in_dialect(query, Dialect::SingleLetters)
}

/// Parses `query` with the syntax of [`Grammar::V4`].
pub(super) fn parse_in_dialect(query: &str, dialect: Dialect) -> Result<Query, QueryError> {
    parse_conjunction(query, Syntax::Current, dialect)
}

pub(super) fn parse_with_syntax(query: &str, syntax: Syntax) -> Result<Query, QueryError> {
    parse_conjunction(query, syntax, Dialect::Frozen(Grammar::V4))
}

fn parse_conjunction(query: &str, syntax: Syntax, dialect: Dialect) -> Result<Query, QueryError> {
    let clauses = Parser::parse_clauses(query, syntax, dialect)?;
    Ok(Query::all(clauses.into_iter().map(|clause| clause.operand.query)))
}

/// Returns the lexemes of `query`, with `and` as an operator. Some may still have two readings.
pub(super) fn read_lexemes(query: &str, syntax: Syntax) -> Result<Vec<Lexeme>, QueryError> {
    let mut lexemes = join_spaced_terms(query, &split_lexemes(query, syntax)?, syntax);
    resolve_conjunctions(query, &mut lexemes);
    Ok(lexemes)
}

/// Returns the span and the query of each part of `query` that every match must satisfy, without
/// the exclusions.
pub fn list_required_operands(
    query: &str,
    stemming: Stemming,
) -> Result<Vec<(Range<usize>, Query)>, QueryError> {
    let clauses = parse_search_clauses(query, stemming)?.into_iter();
    let operands = clauses.map(|clause| (clause.span, clause.operand.query));
    Ok(operands.filter(|(_, query)| query.is_bounded()).collect())
}

/// One part of a conjunction.
struct Clause {
    operand: Operand,
    span: Range<usize>,
    /// It follows another clause without `AND`.
    is_juxtaposed: bool,
    is_exclusion: bool,
}

struct Parser<'a> {
    query: &'a str,
    syntax: Syntax,
    dialect: Dialect,
    lexemes: Vec<Lexeme>,
    next_index: usize,
    depth: usize,
    word_count: usize,
}

impl<'a> Parser<'a> {
    fn parse_clauses(
        query: &'a str,
        syntax: Syntax,
        dialect: Dialect,
    ) -> Result<Vec<Clause>, QueryError> {
        let mut lexemes = if syntax == Syntax::Legacy {
            let mut lexemes = split_lexemes(query, syntax)?;
            let words = lexemes.iter_mut().filter(|next| next.kind == LexemeKind::OperatorOrWord);
            words.for_each(|word| word.kind = LexemeKind::Operand);
            lexemes
        } else {
            let lexemes = read_lexemes(query, syntax)?;
            check_ambiguities(query, &lexemes)?;
            lexemes
        };
        // The parser refuses an unsupported operator, with a more exact message.
        let is_unsupported = |lexeme: &Lexeme| matches!(lexeme.kind, LexemeKind::Unsupported(_));
        if syntax == Syntax::Current && !lexemes.iter().any(is_unsupported) {
            check_hidden_operators(query, &lexemes)?;
            check_spaced_labels(query, &lexemes)?;
            check_citations(query, &lexemes)?;
            check_currency_sides(query, &lexemes)?;
            lexemes = resolve_symbols(query, &lexemes)?;
        }
        if lexemes.is_empty() {
            return Err(QueryError::Empty);
        }
        let mut parser =
            Self { query, syntax, dialect, lexemes, next_index: 0, depth: 0, word_count: 0 };
        let clauses = parser.parse_group()?;
        match parser.peek_kind() {
            None if syntax == Syntax::Current => {
                check_label_lists(query, &parser.lexemes).map(|()| clauses)
            }
            None => Ok(clauses),
            Some(_) => {
                Err(parser.build_error(parser.next_index, SyntaxProblem::UnbalancedParenthesis))
            }
        }
    }

    /// Returns the clauses that must all hold.
    fn parse_group(&mut self) -> Result<Vec<Clause>, QueryError> {
        let mut last = self.parse_conjunction()?;
        let or_index = self.next_index;
        let mut conjunctions = Vec::new();
        while self.consume_lexeme(LexemeKind::Or) {
            conjunctions.push(std::mem::replace(&mut last, self.parse_conjunction()?));
        }
        let Some(first) = conjunctions.first() else { return Ok(last) };
        // As in other search tools, `a OR b NOT c` excludes `c` from both alternatives.
        let is_trailing = |clause: &&Clause| clause.is_juxtaposed && clause.is_exclusion;
        let kept_count = last.len() - last.iter().rev().take_while(is_trailing).count();
        let mut clauses = last.split_off(kept_count);
        let span = first[0].span.start..last[kept_count - 1].span.end;
        conjunctions.push(last);
        // Those tools disagree on whether `a b OR c` needs `a`.
        if self.syntax == Syntax::Current
            && conjunctions.iter().flatten().any(|clause| clause.is_juxtaposed)
        {
            return Err(self.build_error(or_index, SyntaxProblem::AmbiguousOr));
        }
        if self.syntax == Syntax::Current {
            self.check_final_exclusion(span.clone(), &conjunctions[conjunctions.len() - 1])?;
        }
        let operand = join_alternatives(conjunctions.into_iter().map(join_clauses).collect());
        clauses.insert(0, Clause { operand, span, is_juxtaposed: false, is_exclusion: false });
        Ok(clauses)
    }

    /// Refuses `a OR b AND NOT c`: a final exclusion applies to every alternative, but `AND` is
    /// tighter than `OR`. `last` is the last of the alternatives at `span`.
    fn check_final_exclusion(&self, span: Range<usize>, last: &[Clause]) -> Result<(), QueryError> {
        let required = last.iter().rfind(|clause| clause.operand.query.is_bounded());
        let required_end = required.unwrap_or(&last[0]).span.end;
        if required_end == span.end {
            return Ok(());
        }
        let enclose = |inner: Range<usize>| {
            let [before, after] = [span.start..inner.start, inner.end..span.end];
            format!("{}({}){}", &self.query[before], &self.query[inner], &self.query[after])
        };
        let spellings = [span.start..required_end, last[0].span.start..span.end].map(enclose);
        Err(AmbiguityKind::ExclusionScope.locate_in(self.query, span, spellings))
    }

    fn parse_conjunction(&mut self) -> Result<Vec<Clause>, QueryError> {
        let mut clauses: Vec<Clause> = Vec::new();
        while clauses.is_empty()
            || !matches!(self.peek_kind(), None | Some(LexemeKind::Or | LexemeKind::Close))
        {
            let is_juxtaposed = !clauses.is_empty() && !self.consume_lexeme(LexemeKind::And);
            let is_exclusion =
                matches!(self.peek_kind(), Some(LexemeKind::Not | LexemeKind::Minus));
            let first_index = self.next_index;
            let operand = self.parse_clause()?;
            let end = self.lexemes[self.next_index - 1].span.end;
            let span = self.lexemes[first_index].span.start..end;
            clauses.push(Clause { operand, span, is_juxtaposed, is_exclusion });
        }
        // Earlier releases dropped every symbol that `resolve_symbols` now decides on.
        let is_indexed = |clause: &Clause| !is_punctuation(&self.query[clause.span.clone()]);
        if self.syntax != Syntax::Current
            && clauses.iter().any(|clause| is_indexed(clause) && !clause.is_exclusion)
        {
            clauses.retain(is_indexed);
            clauses[0].is_juxtaposed = false;
        }
        Ok(clauses)
    }

    fn parse_clause(&mut self) -> Result<Operand, QueryError> {
        if self.depth > MAX_QUERY_DEPTH {
            return Err(self.build_error(self.next_index, SyntaxProblem::TooDeep));
        }
        self.depth += 1;
        let is_exclusion =
            self.consume_lexeme(LexemeKind::Not) || self.consume_lexeme(LexemeKind::Minus);
        let operand = if is_exclusion {
            Operand::from(!self.parse_clause()?.query)
        } else {
            self.parse_proximity()?
        };
        self.depth -= 1;
        Ok(operand)
    }

    fn parse_proximity(&mut self) -> Result<Operand, QueryError> {
        let mut left = self.parse_alternatives()?;
        while let Some(LexemeKind::Near { distance, is_ordered }) = self.peek_kind() {
            let operator_index = self.next_index;
            self.next_index += 1;
            let Some(operands) = left.pattern.zip(self.parse_alternatives()?.pattern) else {
                let problem = SyntaxProblem::InvalidProximityOperand;
                return Err(self.build_error(operator_index, problem));
            };
            let operands: Box<[Pattern; 2]> = Box::new(operands.into());
            let can_reuse_words = self.syntax != Syntax::Current
                && operands.iter().any(|operand| operand.get_proximity_depth() > 0);
            let pattern = Pattern::Near { operands, distance, is_ordered, can_reuse_words };
            if pattern.get_proximity_depth() > MAX_PROXIMITY_DEPTH {
                return Err(self.build_error(operator_index, SyntaxProblem::ProximityTooDeep));
            }
            left = lower_pattern(&pattern).into();
            left.pattern = Some(pattern);
        }
        if let Some([not, near, ..]) = self.lexemes.get(self.next_index..)
            && let (LexemeKind::Not, LexemeKind::Near { distance, is_ordered }) =
                (not.kind, near.kind)
            && self.dialect.has_negated_proximity()
        {
            let operator_index = self.next_index + 1;
            self.next_index += 2;
            let operands = left.pattern.zip(self.parse_alternatives()?.pattern).map(<[_; 2]>::from);
            let operands =
                operands.filter(|both| both.iter().all(|next| next.get_proximity_depth() == 0));
            let operands = operands.ok_or_else(|| {
                self.build_error(operator_index, SyntaxProblem::InvalidNegatedProximity)
            })?;
            left = lower_pattern(&Pattern::NotNear {
                operands: operands.into(),
                distance,
                is_ordered,
            })
            .into();
            if let Some(LexemeKind::Near { .. }) = self.peek_kind() {
                return Err(
                    self.build_error(self.next_index, SyntaxProblem::InvalidNegatedProximity)
                );
            }
        }
        Ok(left)
    }

    fn parse_alternatives(&mut self) -> Result<Operand, QueryError> {
        let mut alternatives = vec![self.parse_primary()?];
        while self.consume_lexeme(LexemeKind::Pipe) {
            alternatives.push(self.parse_primary()?);
        }
        Ok(join_alternatives(alternatives))
    }

    /// Skips the `§` of `a NOT § 365`, as earlier releases did only before a number.
    fn skip_symbol(&mut self) {
        let index = self.next_index;
        if self.syntax != Syntax::Current
            && let Some([operator, symbol, number, ..]) = self.lexemes.get(index.wrapping_sub(1)..)
            && operator.kind.binds_next_operand()
            && [symbol.kind, number.kind] == [LexemeKind::Operand; 2]
            && self.get_source(index).chars().all(|next| "§¶#$€£¥".contains(next))
            && self.get_source(index + 1).contains(char::is_numeric)
        {
            self.next_index += 1;
        }
    }

    fn parse_primary(&mut self) -> Result<Operand, QueryError> {
        self.skip_symbol();
        let index = self.next_index;
        let kind = self.peek_kind();
        self.next_index += 1;
        match kind {
            Some(LexemeKind::Operand) => self.parse_operand(index),
            Some(LexemeKind::Open) => {
                let clauses = self.parse_group()?;
                if !self.consume_lexeme(LexemeKind::Close) {
                    return Err(self.build_error(index, SyntaxProblem::UnbalancedParenthesis));
                }
                Ok(join_clauses(clauses))
            }
            Some(LexemeKind::Unsupported(problem)) => Err(self.build_error(index, problem)),
            _ => Err(self.build_error(index, SyntaxProblem::MissingOperand)),
        }
    }

    fn parse_operand(&mut self, index: usize) -> Result<Operand, QueryError> {
        let operand = self.lower_lexeme(index)?;
        let source = self.get_source(index);
        if !matches!(split_typed_label(source, self.syntax), Some((_, ""))) {
            return Ok(operand);
        }
        if self.query[self.lexemes[index].span.end..].starts_with('(') {
            return Err(self.build_error(index, SyntaxProblem::InexactLabel));
        }
        if self.peek_kind() != Some(LexemeKind::Operand)
            || is_punctuation(self.get_source(index + 1))
        {
            return Ok(operand);
        }
        // Earlier releases read `client: acme` as a label and as words. Now only a range gets here.
        self.next_index += 1;
        let words = Query::all([operand.query, self.lower_lexeme(index + 1)?.query]);
        let value = self.get_source(index + 1);
        let label = self.lower_source(&[source, value].concat());
        if matches!(expand_range(value), Ok(Some(_))) {
            return label.map_err(|problem| self.build_error(index + 1, problem));
        }
        Ok(Query::any(label.map(|label| label.query).into_iter().chain([words])).into())
    }

    fn lower_lexeme(&mut self, index: usize) -> Result<Operand, QueryError> {
        let operand = self
            .lower_source(self.get_source(index))
            .map_err(|problem| self.build_error(index, problem))?;
        self.word_count += operand.word_count;
        if self.word_count > self.dialect.get_word_limit() {
            return Err(self.build_error(index, SyntaxProblem::TooManyWords));
        }
        Ok(operand)
    }

    fn lower_source(&self, source: &str) -> Result<Operand, SyntaxProblem> {
        self.dialect.lower_source(source, self.syntax)
    }

    fn get_source(&self, index: usize) -> &'a str {
        &self.query[self.lexemes[index].span.clone()]
    }

    fn peek_kind(&self) -> Option<LexemeKind> {
        self.lexemes.get(self.next_index).map(|lexeme| lexeme.kind)
    }

    fn consume_lexeme(&mut self, kind: LexemeKind) -> bool {
        let is_next = self.peek_kind() == Some(kind);
        self.next_index += usize::from(is_next);
        is_next
    }

    /// Attributes `problem` to the lexeme at `index`, or to the last one if the query ends before.
    fn build_error(&self, index: usize, problem: SyntaxProblem) -> QueryError {
        let lexeme = &self.lexemes[index.min(self.lexemes.len() - 1)];
        problem.locate_in(self.query, lexeme.span.clone())
    }
}

fn join_clauses(clauses: Vec<Clause>) -> Operand {
    match <[Clause; 1]>::try_from(clauses) {
        Ok([only]) => only.operand,
        Err(clauses) => Query::all(clauses.into_iter().map(|clause| clause.operand.query)).into(),
    }
}

fn join_alternatives(alternatives: Vec<Operand>) -> Operand {
    let alternatives = match <[Operand; 1]>::try_from(alternatives) {
        Ok([only]) => return only,
        Err(alternatives) => alternatives.into_iter(),
    };
    let (queries, patterns): (Vec<_>, Vec<_>) =
        alternatives.map(|operand| (operand.query, operand.pattern)).unzip();
    let pattern = patterns.into_iter().collect::<Option<_>>().map(Pattern::Any);
    Operand { pattern, ..Query::any(queries).into() }
}
