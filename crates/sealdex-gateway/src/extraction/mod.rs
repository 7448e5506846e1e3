//! Extracts the text of new and of stored files.

pub(crate) mod parsing;
pub(crate) mod reindexer;
