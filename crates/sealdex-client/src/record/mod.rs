//! Records: the stored form of one document version.

mod analysis;
mod containers;
mod contents;
mod encode;
mod escaped_words;
mod extracted;
#[cfg(test)]
mod field_tests;
mod fields;
pub(crate) mod history;
mod layout;
mod matching;
mod min_version;
mod reanalysis;
pub(crate) mod relation;
mod renaming;
mod stored;
mod stored_analysis;
#[cfg(test)]
mod tests;
mod unindexed_text;
mod version;

pub(crate) use contents::ContentLocation;
pub(crate) use encode::build_kept_hold_term;
pub use encode::build_source_query;
pub(crate) use layout::{HoldId, Record, deserialize_later_field};
pub(crate) use stored::MAX_RECORD_EXPANSION;
pub(crate) use unindexed_text::{exclude_misread_text, include_unindexed_text};
pub(crate) use version::VersionId;
