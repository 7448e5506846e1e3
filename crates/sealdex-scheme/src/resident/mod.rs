//! The part of a run's index that clients hold: the lists of its commonest keywords, its label
//! fields, and a sample of each other keyword.
//!
//! The encoded form is also the form in memory, so it can be a mapped file.

mod encode;
mod field;
mod index;
mod list;
mod sample_section;
mod samples;
mod set;

pub use self::encode::encode_resident_index;
pub(crate) use self::encode::{get_max_field_bytes, replace_samples};
pub use self::field::KeywordList;
pub(crate) use self::field::{FieldName, LabelField, get_field_name};
pub(crate) use self::index::FieldCoverage;
pub use self::index::ResidentIndex;
pub(crate) use self::sample_section::{encode_sample_section, expand_sample_section};
pub(crate) use self::set::has_long_documents;
pub use self::set::{KeywordCounts, ResidentLimits, ResidentSet};
