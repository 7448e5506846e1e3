//! The client's own limits, and the relation of the analyzer's limits to those of a record.

use std::time::Duration;

use sealdex_protocol::limits::{MAX_DOCUMENT_KEYWORDS, MAX_KEYWORD_BYTES};
use sealdex_text::limits::{MAX_FIELD_WORDS, MAX_FILE_WORDS, MAX_TERM_BYTES};

const _: () = assert!(MAX_TERM_BYTES == MAX_KEYWORD_BYTES);
const _: () = assert!(MAX_FILE_WORDS + MAX_FIELD_WORDS < MAX_DOCUMENT_KEYWORDS);

/// Distinct terms of a text, with its compounds, amounts and abbreviations.
pub(crate) const MAX_TEXT_TERMS: usize = 4 * MAX_DOCUMENT_KEYWORDS;
/// Distinct terms of an exported document, which has kept those of each earlier analyzer.
pub(crate) const MAX_STORED_WORDS: usize = 2 * MAX_TEXT_TERMS;

/// Words, labels and range values in the queries of all holds. Only a new hold is checked.
pub(crate) const MAX_HOLD_TABLE_TERMS: usize = 200_000;

/// A prefetch sends queries to other gateways before its barrier, but only if an earlier one began
/// this recently. A revocation waits as long, so a revoked gateway receives no query after it.
pub(crate) const MAX_BARRIER_AGE: Duration = Duration::from_secs(1);

/// Fields whose values one search counts.
pub(crate) const MAX_FACET_FIELDS: usize = 64;
/// Values of one field, or fields, in the results of a search.
pub(crate) const MAX_FACET_LIMIT: usize = 10_000;
/// Distinct values of all counted fields among the matches of a search. They take up to 35 MB,
/// and the length of those above 16 bytes.
pub(crate) const MAX_COUNTED_VALUES: usize = 500_000;

/// Values of the field by which a report is grouped.
pub(crate) const MAX_REPORT_GROUPS: usize = 1000;

/// The seen matches that one saved search, all of one owner, and all of the cluster can record. Each takes 8 bytes.
pub(crate) const MAX_SEEN_MATCHES: usize = 100_000;
pub(crate) const MAX_OWNER_SEEN_MATCHES: usize = 1_000_000;
pub(crate) const MAX_CLUSTER_SEEN_MATCHES: usize = 1 << 27;
/// The saved searches of one owner.
pub(crate) const MAX_SAVED_SEARCHES: usize = 100;
pub(crate) const MAX_SAVED_NAME_BYTES: usize = 256;
pub(crate) const MAX_SAVED_QUERY_BYTES: usize = 64 << 10;
