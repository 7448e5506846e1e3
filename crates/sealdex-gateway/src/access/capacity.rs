//! The limits of the directory. They are totals, while a write compares only its own bucket.

use super::entry::DirectoryEntry;
use super::index::{DirectoryIndex, count_entry_range_terms};
use crate::error::{ApiError, ErrorCode};
use crate::limits::{
    MAX_DIRECTORY_BYTES, MAX_DIRECTORY_ENTRIES, MAX_DIRECTORY_RANGE_TERMS,
    MAX_DIRECTORY_RULE_BYTES, MAX_DIRECTORY_RULES,
};

/// The changes that may be in progress at once, in all gateways.
const MAX_CONCURRENT_CHANGES: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Capacity {
    /// [`MAX_CONCURRENT_CHANGES`] changes of this size fit.
    Ample,
    /// This change fits, but must conflict with every concurrent one.
    Scarce,
}

/// Fails unless `index`, whose buckets have `total_bytes`, has room for `entry` and its `added_bytes`.
pub(super) fn check_directory_capacity(
    index: &DirectoryIndex,
    entry: &DirectoryEntry,
    total_bytes: usize,
    added_bytes: usize,
) -> Result<Capacity, ApiError> {
    let added_count = usize::from(!index.entries.contains_key(&entry.get_id()));
    let compute_capacity = |(count, max_count), (bytes, max_bytes)| {
        let entries = compute_total_capacity(count, added_count, max_count)?;
        Some(entries.max(compute_total_capacity(bytes, added_bytes, max_bytes)?))
    };
    let capacity = compute_capacity(
        (index.entries.len(), MAX_DIRECTORY_ENTRIES),
        (total_bytes, MAX_DIRECTORY_BYTES),
    );
    let capacity = capacity.ok_or_else(|| {
        let message = format!(
            "API keys, groups, walls and people are at their limit of {MAX_DIRECTORY_ENTRIES} \
             entries or {MAX_DIRECTORY_BYTES} bytes"
        );
        ApiError::new(ErrorCode::TooLarge, message)
    })?;
    if !matches!(entry, DirectoryEntry::Rule(_)) {
        return Ok(capacity.max(check_range_capacity(index, entry)?));
    }
    // Writers must not use up the space for walls and API keys.
    let rules = index.entries.values().filter(|entry| matches!(***entry, DirectoryEntry::Rule(_)));
    let rules = Vec::from_iter(rules);
    let rule_bytes = serde_json::to_vec(&rules).expect("rules serialize").len();
    let rule_capacity = compute_capacity(
        (rules.len(), MAX_DIRECTORY_RULES),
        (rule_bytes, MAX_DIRECTORY_RULE_BYTES),
    );
    rule_capacity.map(|rule_capacity| rule_capacity.max(capacity)).ok_or_else(|| {
        let message = format!(
            "directory rules are at their limit of {MAX_DIRECTORY_RULES} rules or \
             {MAX_DIRECTORY_RULE_BYTES} bytes; one rule with path_labels can replace many"
        );
        ApiError::new(ErrorCode::TooLarge, message)
    })
}

/// Fails unless `index` has room for the values of the ranges in `entry`.
fn check_range_capacity(
    index: &DirectoryIndex,
    entry: &DirectoryEntry,
) -> Result<Capacity, ApiError> {
    let previous = index.entries.get(&entry.get_id());
    let previous_count = previous.map_or(0, |previous| count_entry_range_terms(previous));
    let added_count = count_entry_range_terms(entry).saturating_sub(previous_count);
    let capacity =
        compute_total_capacity(index.range_term_count, added_count, MAX_DIRECTORY_RANGE_TERMS);
    capacity.ok_or_else(|| {
        let message = format!(
            "the ranges of all walls and API keys would exceed the limit of \
             {MAX_DIRECTORY_RANGE_TERMS} values; give those documents one label, and deny that"
        );
        ApiError::new(ErrorCode::TooLarge, message)
    })
}

/// Returns `None` if `added` does not fit. A restore can have taken `total` above `limit`, and a
/// change that adds nothing stays possible then.
fn compute_total_capacity(total: usize, added: usize, limit: usize) -> Option<Capacity> {
    let remaining = limit.saturating_sub(total);
    let is_ample = added * MAX_CONCURRENT_CHANGES <= remaining;
    (added <= remaining).then_some(if is_ample { Capacity::Ample } else { Capacity::Scarce })
}
