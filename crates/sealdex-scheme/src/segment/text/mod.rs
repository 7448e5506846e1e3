//! The text lists of a segment, which decide phrases, proximity and prefixes.
//!
//! A [`TextSearch`] names the blocks that it needs, and evaluates [`TextQuery`]s on them.
//! `docs/internals/text-lists.md` describes the format and the leakage.

mod bit_writer;
pub(super) mod blocks;
pub(super) mod copies;
pub(super) mod dictionary;
pub(super) mod directory;
pub(super) mod distances;
mod expansions;
pub(super) mod extent;
mod format_8;
mod index;
pub(super) mod list;
mod merged_list;
pub(super) mod names;
mod operands;
pub(super) mod partition;
pub(super) mod postings;
mod query;
mod search;
mod step;
mod step_limit;

pub use self::blocks::{BlockRequest, Blocks};
pub use self::directory::DateKind;
pub use self::index::TextIndex;
pub use self::query::TextQuery;
pub use self::search::TextSearch;
pub use self::step_limit::StepLimit;
