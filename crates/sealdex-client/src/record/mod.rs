//! Records: the stored form of one document version.

mod encode;
mod extracted;
mod layout;
mod matching;
#[cfg(test)]
mod tests;
mod version;

pub use encode::build_source_query;
pub(crate) use layout::{ContentLocation, Record};
