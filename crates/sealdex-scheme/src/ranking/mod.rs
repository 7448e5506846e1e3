//! Orders the matches of a search by BM25, with no request to a server.
//!
//! A word is *prominent* in a text if it repeats, or is in the opening words, the file name or the
//! subject. A run's [`RankingIndex`] lists exactly those pairs, whichever keywords are resident. Each
//! other word of a match occurs once. `docs/internals/ranking.md` describes the score.

mod codes;
mod encode;
mod index;
mod list;
mod scorer;
mod selection;
mod statistics;
mod text;

pub use self::codes::RankedTerm;
pub use self::encode::{PartialIndex, RankingEncoder, encode_ranking_index};
pub use self::index::RankingIndex;
pub use self::scorer::{Score, Scorer};
pub use self::selection::{Presence, TopSelector};
pub use self::statistics::{MAX_RANKED_TERMS, Statistics, TextSums, Weights};
pub use self::text::TextCodes;
