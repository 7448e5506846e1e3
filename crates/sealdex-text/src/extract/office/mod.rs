//! Word processing documents, spreadsheets and presentations.

mod code_page;
pub(super) mod document;
mod element;
mod lists;
mod numbering;
pub(super) mod object;
pub(super) mod package;
pub(super) mod records;
pub(super) mod rtf;
mod rtf_lexer;
mod spreadsheet;
pub(super) mod xml;
