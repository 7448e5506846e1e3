//! Validates the keywords of API keys, groups and walls, and returns their stored form.

use sealdex_protocol::limits::MAX_KEYWORD_BYTES;
use sealdex_text::normalize_keyword;
use sealdex_text::query::{
    Grammar, Query, check_and_compare_grammars, may_have_lost_symbols, parse_denied_keyword,
    parse_required_keyword, spell_denied_keyword,
};
use serde::{Deserialize, Serialize};

use crate::error::{ApiError, ErrorCode};
use crate::limits::{MAX_RULE_KEYWORDS, MAX_RULE_RANGE_TERMS};

/// The grammar of the denied keywords of a stored rule. Its fields are those of the rule's entry.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RuleGrammar {
    /// `None` is that of the releases which stored none, and of every rule that means the same in it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    grammar: Option<Grammar>,
    /// Whether a keyword such as `co2` is known not to have been typed with a symbol. Without
    /// this, the rule only hides more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keeps_symbols: bool,
}

impl RuleGrammar {
    /// Makes the rule also hide the symbols that its keywords may have lost.
    pub fn assume_lost_symbols(&mut self) {
        self.keeps_symbols = false;
    }
}

impl From<RuleGrammar> for Grammar {
    fn from(stored: RuleGrammar) -> Self {
        if stored.keeps_symbols { Self::V6 } else { stored.grammar.unwrap_or(Self::V4) }
    }
}

/// Normalizes `require` and `deny` in place, and returns the grammar to store with them.
pub(super) fn normalize_rule(
    require: &mut [String],
    deny: &mut [String],
) -> Result<RuleGrammar, ApiError> {
    let count = require.len() + deny.len();
    if count > MAX_RULE_KEYWORDS {
        let message =
            format!("require and deny have {count} keywords; the limit is {MAX_RULE_KEYWORDS}");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    normalize_single_keywords("require", require)?;
    let typed = deny.to_vec();
    normalize_keywords("deny", deny)?;
    if let Some(keyword) = require.iter().find(|keyword| deny.contains(keyword)) {
        return Err(ApiError::invalid_input(format!("{keyword:?} is in both require and deny")));
    }
    check_range_terms(deny)?;
    let mut needs_grammar = false;
    for keyword in &typed {
        let result = check_and_compare_grammars(keyword);
        needs_grammar |=
            result.map_err(|error| ApiError::invalid_input(format!("deny {error}")))?;
    }
    for (keyword, typed) in deny.iter_mut().zip(&typed) {
        *keyword = spell_denied_keyword(typed);
        if keyword.len() > MAX_KEYWORD_BYTES {
            return Err(ApiError::too_large("a keyword in deny", MAX_KEYWORD_BYTES));
        }
    }
    Ok(RuleGrammar {
        grammar: needs_grammar.then_some(Grammar::V5),
        keeps_symbols: deny.iter().any(|keyword| may_have_lost_symbols(keyword)),
    })
}

/// Returns the number of terms to which the normalized denied `keyword` expands if it has a range,
/// and otherwise 0.
pub(super) fn count_range_terms(keyword: &str) -> usize {
    if !keyword.contains("..") {
        return 0;
    }
    let queries = parse_denied_keyword(keyword, Grammar::default()).unwrap_or_default();
    queries.iter().map(Query::count_leaves).sum()
}

/// Expands one keyword of `deny` at a time, and stops at the limit.
fn check_range_terms(deny: &[String]) -> Result<(), ApiError> {
    let mut term_count = 0;
    for keyword in deny {
        term_count += count_range_terms(keyword);
        if term_count > MAX_RULE_RANGE_TERMS {
            let message = format!(
                "the ranges in deny exceed the limit of {MAX_RULE_RANGE_TERMS} values at \
                 {keyword:?}; give those documents one label, and deny that"
            );
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
    }
    Ok(())
}

/// Replaces each of `keywords` with the label that it spells.
pub(super) fn normalize_single_keywords(
    field: &str,
    keywords: &mut [String],
) -> Result<(), ApiError> {
    normalize_keywords(field, keywords)?;
    for keyword in keywords {
        *keyword = parse_required_keyword(keyword)
            .map_err(|error| ApiError::invalid_input(format!("{field} {error}")))?;
    }
    Ok(())
}

fn normalize_keywords(field: &str, keywords: &mut [String]) -> Result<(), ApiError> {
    keywords.iter_mut().try_for_each(|keyword| {
        *keyword = normalize_keyword(keyword).into_owned();
        match keyword.len() {
            0 => Err(ApiError::invalid_input(format!("{field} has an empty keyword"))),
            1..=MAX_KEYWORD_BYTES => Ok(()),
            _ => Err(ApiError::too_large(&format!("a keyword in {field}"), MAX_KEYWORD_BYTES)),
        }
    })
}
