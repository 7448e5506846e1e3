//! Turns text and typed queries into keywords.
//!
//! ```
//! use sealdex_text::{extract_words, normalize_keyword};
//!
//! assert_eq!(normalize_keyword(" Force Majeure "), "force majeure");
//! assert_eq!(extract_words("“Non-compete.”"), ["non", "compete", "non-compete"]);
//! ```

#![forbid(unsafe_code)]

mod address;
mod amount;
mod analyzer;
mod byte_search;
mod compound;
mod date;
mod extracted;
pub mod field_values;
pub mod fields;
mod fold;
mod folded_text;
mod joined_words;
mod label;
mod label_input;
mod label_selection;
mod label_variants;
pub mod limits;
mod normalize;
pub mod previous_version;
pub mod query;
mod range_terms;
mod restore;
pub mod spelling;
pub mod stream;
pub mod term;
mod time_zone;
mod tokenizer;
pub mod word_forms;
mod word_set;

pub use analyzer::{ANALYZER_VERSION, Analyzer, extract_words};
pub use date::DocumentDate;
pub use extracted::{
    DuplicateKey, ExtractedText, FileDate, FileFields, MailFields, Member, ZonelessDates,
};
pub use label::remove_label_quotes;
pub use label_input::{AmbiguousLabel, parse_typed_label};
pub use label_selection::LabelSelection;
pub use label_variants::{
    UNVERIFIED_PREFIX, build_variant_term, list_covering_terms, list_deniable_labels,
    list_label_variants, may_have_variants,
};
pub use normalize::normalize_keyword;
pub use range_terms::{list_range_terms, may_have_range_terms};
pub use restore::restore_text;
pub use time_zone::{TimeZone, UnknownTimeZone};

/// Separates the parts of an extracted text, such as a message and its attachment. No phrase spans it.
pub const PART_SEPARATOR: char = '\u{1e}';

/// Part of the warning of a file whose text includes the guessed versions of a scanned redline.
/// Deletions look for it in stored warnings, so it must not change.
pub const STRUCK_TEXT_WARNING: &str = "OCR may have misread the versions of struck text";
