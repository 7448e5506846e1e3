//! Extracts the text of new and of stored files.

pub(crate) mod options;
pub(crate) mod parsing;
pub(crate) mod redating;
pub(crate) mod reindexer;
