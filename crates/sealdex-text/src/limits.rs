//! Limits of the analyzer and of the query language.

/// Bytes in an index term. That of a longer word is its first bytes and a hash of all.
pub const MAX_TERM_BYTES: usize = 256;
/// Bytes of a file's text that are kept in order: the default of `ExtractOptions::max_text_bytes`.
pub const MAX_TEXT_BYTES: usize = 64 << 20;
/// Bytes of the new words that are kept after `ExtractOptions::max_text_bytes`.
pub const MAX_OVERFLOW_BYTES: usize = 16 << 20;
/// Distinct words that are indexed from one file.
pub const MAX_FILE_WORDS: usize = 900_000;
/// Total size of those words. It keeps the document's record within one update.
pub const MAX_FILE_WORD_BYTES: usize = 12 << 20;
/// Further distinct words that are indexed from its name, senders and recipients.
pub const MAX_FIELD_WORDS: usize = 90_000;
/// Bytes in the token stream of one document, which is at least 16 million words.
pub const MAX_STREAM_BYTES: usize = 48 << 20;
/// Bytes in a typed query.
pub const MAX_QUERY_BYTES: usize = 128 << 10;
/// Words, labels and range values in a typed query.
pub const MAX_QUERY_WORDS: usize = 4096;
/// Levels of parentheses and exclusions in a typed query.
pub const MAX_QUERY_DEPTH: usize = 32;
/// Proximity operators that apply to one another's matches.
pub const MAX_PROXIMITY_DEPTH: usize = 8;
/// Proximities inside another proximity that have the same word, in a new query.
pub const MAX_NESTED_PROXIMITIES_PER_WORD: usize = 100;
/// Distinct proximities of a new query that have a word or phrase and no operand which is repeated less often.
pub const MAX_REPEATED_PROXIMITIES_PER_WORD: usize = 256;
/// A proximity inside another counts this many times toward that limit.
pub const NESTED_PROXIMITY_WEIGHT: usize = 16;
/// Estimated words that the prefixes in the phrases and proximity of a query stand for together.
pub const MAX_ESTIMATED_EXPANSIONS: u64 = 65_536;
/// The words that a passage of a file's other reading has on each side of a difference.
pub const PASSAGE_CONTEXT_WORDS: usize = 25;
