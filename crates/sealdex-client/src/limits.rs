//! Relates the analyzer's limits to those of a record. Their crates do not depend on each other.

use sealdex_protocol::limits::{MAX_DOCUMENT_KEYWORDS, MAX_KEYWORD_BYTES};
use sealdex_text::limits::{MAX_FIELD_WORDS, MAX_FILE_WORDS, MAX_TERM_BYTES};

const _: () = assert!(MAX_TERM_BYTES == MAX_KEYWORD_BYTES);
const _: () = assert!(MAX_FILE_WORDS + MAX_FIELD_WORDS < MAX_DOCUMENT_KEYWORDS);
