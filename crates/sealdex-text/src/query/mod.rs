//! The query language: `client:acme (lease OR rent) -draft "force majeure" indemn* a w/5 b`.
//!
//! The parser lowers each operand to index terms as it reads it, so one [`Query`] tree serves the
//! planner, the tail and the check of a single record.

mod arguments;
mod character_wildcard;
mod check;
mod correction;
mod coverage;
mod denied_terms;
mod dialect;
mod edit_distance;
mod error;
mod excerpt;
mod existence;
mod extensions;
mod foreign_operators;
mod grammar;
mod hidden_operators;
mod highlight;
mod hints;
mod label_lists;
mod lexer;
mod lost_symbols;
mod migration;
mod nested_proximity;
mod operand;
mod parser;
mod pattern;
mod prefix;
mod proximity;
mod range;
mod repetition;
mod rule;
mod spaced_terms;
mod spellings;
mod stemming;
mod steps;
mod symbols;
mod text;
mod tree;
mod typed_label;
mod uncertainty;
mod word_operators;

pub use arguments::{check_query_argument, join_arguments, read_spaced_name};
pub use check::{Check, Condition, DocumentText, PartMatches};
pub use correction::Correction;
pub use coverage::{
    may_have_lost_symbols, parse_hold_coverage, parse_rule_coverage, spell_denied_keyword,
};
pub use error::{AmbiguityKind, QueryError, SyntaxProblem};
pub use excerpt::{Excerpter, format_opening};
pub use existence::is_file_field;
pub use grammar::Grammar;
pub use highlight::{find_matches, split_spans};
pub use hints::{QueryHint, list_hints};
pub use migration::parse_stored_query;
pub use parser::{
    check_foreign_operators, check_storable_forms, list_required_operands, parse_label_meaning,
    parse_query, parse_single_letter_meaning, parse_stemmed_query,
};
pub use pattern::Pattern;
pub use proximity::{PART_DISTANCE, Span};
pub use repetition::{NestedProximityError, RepetitionError};
pub use rule::{
    RuleError, check_and_compare_grammars, check_denied_keyword, parse_denied_keyword,
    parse_required_keyword,
};
pub use stemming::Stemming;
pub use steps::{ExtraSteps, StepBudget};
pub use tree::Query;
pub use uncertainty::has_repeated_passage;

pub use crate::term::Term;
