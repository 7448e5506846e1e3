//! Why a query is refused.

use std::ops::Range;

use crate::limits::{MAX_PROXIMITY_DEPTH, MAX_QUERY_BYTES, MAX_QUERY_DEPTH, MAX_QUERY_WORDS};

const MAX_EXCERPT_CHARACTERS: usize = 60;

/// Why a query was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// The query has no operand.
    #[error("the query is empty")]
    Empty,
    /// The `excerpt` that starts at the character `position`, counted from 1, has a `problem`.
    #[error("`{excerpt}` at position {position}: {problem}")]
    Syntax { position: usize, excerpt: String, problem: SyntaxProblem },
    /// The `word` at the character `position` may be an operator or text.
    #[error(
        "`{word}` at position {position} may be an operator or a word; write `{as_operator}` for \
         the operator, or `{as_word}` for the word"
    )]
    AmbiguousWord { position: usize, word: String, as_operator: String, as_word: String },
    /// The value of the label at the character `position` may be a list of values.
    #[error(
        "the label at position {position} may have one value or several; write `{as_list}` for any \
         of them, `{as_label}` for one label, or separate independent terms by spaces only"
    )]
    AmbiguousLabel { position: usize, as_list: String, as_label: String },
    /// The bytes `span` of the query, which start with `excerpt` at the character `position`, have
    /// two `readings`. Each of `spellings` replaces them to select one.
    #[error(
        "`{excerpt}` at position {position} may be {readings}; write `{}` or `{}`",
        spellings[0],
        spellings[1]
    )]
    Ambiguous {
        position: usize,
        excerpt: String,
        span: Range<usize>,
        readings: AmbiguityKind,
        spellings: Box<[String; 2]>,
    },
    /// A command's argument has only words and spaces, which `search` alone reads as a phrase.
    #[error(
        "the query may be a phrase or separate words; write `{as_phrase}` for the phrase, or \
         `{as_words}` for the words in any position"
    )]
    AmbiguousPhrase { as_phrase: String, as_words: String },
    /// The prefixes in phrases and proximity are too short for the number of documents, and `prefix`
    /// is the shortest.
    #[error(
        "`{prefix}*` is too short for a phrase or proximity in a collection of this size; \
         write a longer prefix, or fewer short ones"
    )]
    ShortPrefix { prefix: String },
}

/// The two things that a part of a query may mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AmbiguityKind {
    #[error("an exclusion from every alternative or only from the last")]
    ExclusionScope,
    #[error("a label or text")]
    LabelOrText,
    #[error("one label or several terms")]
    LabelOrTerms,
    #[error("a symbol of the first number or of the second")]
    CurrencySide,
    #[error("a group or text")]
    GroupOrText,
    #[error("query syntax or text")]
    SyntaxOrText,
    #[error("a label or punctuation")]
    LabelOrPunctuation,
}

impl AmbiguityKind {
    /// Attributes both readings to the bytes `span` of `query`.
    pub(super) fn locate_in(
        self,
        query: &str,
        span: Range<usize>,
        spellings: [String; 2],
    ) -> QueryError {
        let (position, excerpt) = describe_span(query, span.clone());
        QueryError::Ambiguous {
            position,
            excerpt,
            span,
            readings: self,
            spellings: spellings.into(),
        }
    }
}

/// What is wrong with a part of a query. Each message gives an alternative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum SyntaxProblem {
    #[error("the quotation mark is not closed; close or remove it")]
    UnclosedQuote,
    #[error("the parenthesis has no partner; add one, or put the text in quotes")]
    UnbalancedParenthesis,
    #[error("a term is missing beside this operator; add one, or put the text in quotes")]
    MissingOperand,
    #[error("write `-word`, with a hyphen and no space, to exclude it, or put the text in quotes")]
    AmbiguousDash,
    #[error("the scope of OR is ambiguous; add parentheses, as in `a (b OR c)` or `(a b) OR c`")]
    AmbiguousOr,
    #[error("sentences and paragraphs are not indexed; give a number of words, as in `a w/15 b`")]
    UnsupportedScope,
    #[error("this operator is not supported; use AND, OR, NOT, w/5 or pre/5, or put it in quotes")]
    UnsupportedOperator,
    #[error(
        "the wildcards are `*` or `!` at the end of a word, and up to two `?` in a Latin, Greek or \
         Cyrillic word; write `licen*`, `licen?e` or `licence|license`, or put the text in quotes"
    )]
    UnsupportedWildcard,
    #[error(
        "in quotes too, a ? inside a word stands for one character, at most twice in a Latin, Greek \
         or Cyrillic word; write a space instead if it is punctuation"
    )]
    UnsupportedQuotedWildcard,
    #[error(
        "a final ? stands for one character, but may end a question; remove it, or write AND before \
         that word"
    )]
    QuestionMark,
    #[error("the prefix is too long; shorten it to 200 bytes, or write the whole word")]
    LongPrefix,
    #[error(
        "`~` can only end a word of Latin letters or a phrase, and no hold or rule takes it; write \
         `lease~`, `lease~1`, `leas*` or `a w/5 b`, or put the text in quotes"
    )]
    UnsupportedFuzziness,
    #[error(
        "the only edit distance is 1, after one Latin, Greek or Cyrillic word of at most 32 letters \
         and digits; write `smith~1`, `sm??h` or `smith|smyth`, or put the text in quotes"
    )]
    UnsupportedEditDistance,
    #[error(
        "a hold or a rule takes no `~`, no `*` without a word and no wide range; list the words or \
         labels, as in `lease|leases`"
    )]
    SearchOnlyForm,
    #[error("a term takes no weight; remove the `^` and its weight, or put the text in quotes")]
    UnsupportedBoost,
    #[error(
        "fuzzy, phonic and synonym searches and regular expressions are not supported; write \
         `indemn*` or `smith|smyth`, or put the text in quotes"
    )]
    UnsupportedPattern,
    #[error(
        "comparisons are not supported; write `client:acme`, `year:2018..2021`, `date:2018-03..` \
         or `date:..2021`, or put the text or the label in quotes"
    )]
    UnsupportedComparison,
    #[error("braces are not supported; write `(a OR b)`, or put the text in quotes")]
    UnsupportedBraces,
    #[error(
        "functions and segments are not supported; write `subject:word` or `a OR b`, add a space \
         before a group, or put the text in quotes"
    )]
    UnsupportedFunction,
    #[error(
        "this field is not supported; write from:, to:, cc:, bcc:, subject:, name:, date: or only \
         the word, or for a label put its name in quotes, as in `\"body\":senate`"
    )]
    UnsupportedField,
    #[error(
        "a label matches whole; write `client:a|client:b` or `year:2018..2021`, or put the value \
         in quotes"
    )]
    InexactLabel,
    #[error("the distance must be a number of words from 1, as in `a w/5 b`")]
    InvalidDistance,
    #[error("proximity joins words, phrases, prefixes and their alternatives; use AND otherwise")]
    InvalidProximityOperand,
    #[error(
        "NOT w/5 joins two words, phrases, prefixes or alternatives of those, and no other proximity; \
         write `a NOT w/5 (b OR c)`, or join several with AND"
    )]
    InvalidNegatedProximity,
    #[error("more than {MAX_PROXIMITY_DEPTH} proximity operators are chained; join some with AND")]
    ProximityTooDeep,
    #[error(
        "a range ascends, as in `year:2018..2021`, and in a hold or a rule it has both ends and at \
         most {MAX_QUERY_WORDS} values; otherwise put the text in quotes"
    )]
    InvalidRange,
    #[error(
        "the ends of this range must be whole numbers from 0, without separators; write \
         `amt:1..10`, which includes `amt:1.5`, or put the text in quotes"
    )]
    InexactRange,
    #[error(
        "the ends of the range have different forms; write both in full, as in \
         `signed:2002-08-01..2003-12-31`, or put the text in quotes"
    )]
    MixedRange,
    #[error(
        "write `date:2002`, `date:2002-08` or `date:2002-08-01..2002-08-31`, earlier day first"
    )]
    InvalidDate,
    #[error("the query has more than {MAX_QUERY_WORDS} words; split it into several searches")]
    TooManyWords,
    #[error("the query has more than {MAX_QUERY_BYTES} bytes; split it into several searches")]
    TooLong,
    #[error("the query is nested more than {MAX_QUERY_DEPTH} levels deep; remove parentheses")]
    TooDeep,
}

impl SyntaxProblem {
    /// Attributes the problem to the bytes `span` of `query`.
    pub(super) fn locate_in(self, query: &str, span: Range<usize>) -> QueryError {
        let (position, excerpt) = describe_span(query, span);
        QueryError::Syntax { position, excerpt, problem: self }
    }
}

/// Returns the character position of `span` in `query`, counted from 1, and its first characters.
fn describe_span(query: &str, span: Range<usize>) -> (usize, String) {
    let position = query[..span.start].chars().count() + 1;
    (position, query[span].chars().take(MAX_EXCERPT_CHARACTERS).collect())
}
