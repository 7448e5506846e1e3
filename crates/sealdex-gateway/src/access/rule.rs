//! Validates the keywords of API keys, groups and walls, and returns their stored form.

use sealdex_client::KeywordSet;
use sealdex_protocol::limits::MAX_KEYWORD_BYTES;
use sealdex_text::normalize_keyword;
use sealdex_text::query::{check_denied_keyword, parse_denied_keyword, parse_required_keyword};

use crate::error::{ApiError, ErrorCode};
use crate::limits::{MAX_RULE_KEYWORDS, MAX_RULE_RANGE_TERMS};

/// Normalizes `require` and `deny` in place.
pub(super) fn normalize_rule(require: &mut [String], deny: &mut [String]) -> Result<(), ApiError> {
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
    KeywordSet::from_denied(&typed)?;
    let result = typed.iter().try_for_each(|keyword| check_denied_keyword(keyword));
    result.map_err(|error| ApiError::invalid_input(format!("deny {error}")))
}

/// Returns the number of terms to which the normalized denied `keyword` expands if it has a range,
/// and otherwise 0.
pub(super) fn count_range_terms(keyword: &str) -> usize {
    let mut term_count = 0;
    if keyword.contains("..") {
        for query in parse_denied_keyword(keyword).unwrap_or_default() {
            query.visit_leaves(&mut |_| term_count += 1);
        }
    }
    term_count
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
