//! Turns text, files and typed queries into keywords.
//!
//! ```
//! use sealdex_text::{extract_words, normalize_keyword};
//!
//! assert_eq!(normalize_keyword(" Force Majeure "), "force majeure");
//! assert_eq!(extract_words("“Non-compete.”"), ["non-compete", "non", "compete"]);
//! ```

#[cfg(feature = "extract")]
mod extract;
mod normalize;
pub mod query;
mod tokenizer;

#[cfg(feature = "extract")]
pub use extract::{
    ExtractOptions, Extraction, FileDate, FileFields, WORKER_SUBCOMMAND, extract_file,
    run_extraction_worker,
};
pub use normalize::normalize_keyword;
pub use tokenizer::{MAX_WORD_BYTES, TOKENIZER_VERSION, extract_words};

/// Separates the parts of an extracted text, such as a message and its attachment. No phrase spans it.
pub const PART_SEPARATOR: char = '\u{1e}';
