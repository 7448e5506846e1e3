//! The labels of the form `name:value` of each document of a run, with their names.
//!
//! A table of *names* has each field, in ascending order, followed by its values. A field that
//! many documents have gets a *column* with one value of each. A document's *row* has the ascending
//! indexes of all its other values, however many (`journal/decisions/search/facets.md`).
//!
//! A client expands the attachment's section (`section.rs`) into an index (`index.rs`), which can be a mapped file.

mod expand;
mod index;
mod packed;
mod section;
#[cfg(test)]
mod tests;

pub use self::expand::expand_facet_section;
pub use self::index::{FacetIndex, NameCipher};
pub use self::section::encode_facet_section;
pub(crate) use self::section::iter_new_labels;
