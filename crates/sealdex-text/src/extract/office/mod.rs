//! Word processing documents, spreadsheets and presentations.

mod cells;
mod changes;
pub(super) mod code_page;
pub(super) mod document;
mod element;
mod lists;
mod numbering;
pub(super) mod object;
pub(super) mod package;
mod pictures;
pub(super) mod records;
mod revisions;
pub(super) mod rtf;
mod rtf_lexer;
mod spreadsheet;
pub(super) mod xml;
