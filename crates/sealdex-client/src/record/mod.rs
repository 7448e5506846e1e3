//! Records: the stored form of one document version.

mod encode;
mod extracted;
mod layout;
mod matching;
#[cfg(test)]
mod tests;
mod unindexed_text;
mod version;

pub use encode::build_source_query;
pub(crate) use layout::{ContentLocation, Record};
pub(crate) use unindexed_text::exclude_unindexed_text;
