//! The `archive` corpus: synthetic mail, memos and contracts with a vocabulary that keeps growing.
//!
//! A text is a pure function of the seed, its number and its version, whatever the corpus size.

mod format;
mod labels;
mod language;
mod query;
mod random;
mod text;
mod word;

pub use labels::{Field, Label, Labels};
pub use query::{
    ARCHIVE_LIMIT, ArchiveClass, Clause, FACET_FIELDS, MAX_PHRASE_LENGTH, PREFIX_LENGTH, PROXIMITY,
    choose_searched_number,
};
pub use text::ArchiveText;
pub use word::Word;
