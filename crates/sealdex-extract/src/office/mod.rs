//! Word processing documents, spreadsheets and presentations.

mod bindings;
mod cell_formats;
mod cells;
mod changes;
pub(super) mod code_page;
pub(super) mod doc;
pub(super) mod document;
mod element;
mod fields;
mod lists;
mod numbering;
mod numerals;
pub(super) mod object;
pub(super) mod package;
mod paragraphs;
mod pictures;
pub(super) mod records;
mod revisions;
pub(super) mod rich_cells;
pub(super) mod rtf;
mod rtf_lexer;
mod run_styles;
mod spreadsheet;
pub(super) mod xml;
