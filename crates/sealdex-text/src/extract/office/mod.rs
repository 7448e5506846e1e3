//! Word processing documents, spreadsheets and presentations.

pub(super) mod document;
mod element;
mod numbering;
pub(super) mod object;
pub(super) mod package;
pub(super) mod rtf;
mod rtf_lexer;
mod spreadsheet;
pub(super) mod xml;
