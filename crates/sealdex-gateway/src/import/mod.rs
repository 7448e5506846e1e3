//! Turns the body of an import into documents.

pub(crate) mod content_spooler;
pub(crate) mod guard;
pub(crate) mod line_blocks;
pub(crate) mod parser;
