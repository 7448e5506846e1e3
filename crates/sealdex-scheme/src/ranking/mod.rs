//! Orders the matches of a search by BM25, with no request to a server.
//!
//! A word is *prominent* in a text if it repeats, or is in the opening words, the file name or the
//! subject. A run's [`RankingIndex`] lists exactly those pairs, whichever keywords are resident. Each
//! other word of a match occurs once.
//!
//! # The score
//!
//! A *term* is a word, the forms of a word, or a prefix. It adds to a document that satisfies it
//! and every part of the query around it, so `a` adds nothing in `(a AND b) OR c` unless the
//! document has `b`. A phrase or a proximity adds its words, and `name:` and `subject:` add theirs
//! as words of the text. Exclusions, dates, labels of fields and addresses add nothing. Only the
//! first 512 terms count.
//!
//! ```text
//! score = sum over the terms of  idf * (2.2 f / (f + 1.2 (0.1 + 0.9 length / mean length)) + bonus)
//! idf   = ln((sampled texts + 1) / (those in which the term is prominent + 0.5))
//! ```
//!
//! The frequency `f` is 1, 2, 3, 4.5, 7, 13, 24 or 60, for at least 1, 2, 3, 4, 6, 10, 18 or 36
//! occurrences. A length is rounded down by less than an eighth. A label that matches counts as one
//! occurrence.
//!
//! | Best location of the term | Bonus of a required term | Further bonus, by the worst location of all required terms | Bonus of an alternative |
//! |---|--:|--:|--:|
//! | File name or subject | 1 | 2 | 1.5 |
//! | First 32 words | 0.25 | 1.5 | 0.75 |
//! | First 64 words | 0.125 | 0.875 | 0.375 |
//! | Body | 0 | 0 | 0 |
//!
//! - Forms and prefixes have the highest frequency and the best location among their words. A
//!   prefix under 4 bytes is ranked like a word.
//! - An alternative inside a phrase or a proximity adds only where it is prominent.
//! - All arithmetic after `idf` is in integers, and ties follow the keyed hash of the ID.
//!
//! # The index
//!
//! A section of each segment's attachment lists every prominent pair, whether its word is resident
//! or not. Any other word of a match occurs once, in the body, and the search has already found
//! which words each match has. A run without a segment gets the same index when it is loaded, and a
//! text of the tail its codes when it is first ranked.
//!
//! | Part | Content |
//! |---|---|
//! | Lengths | A byte for each ordinal |
//! | Lists | For each word, its ordinals, each above a code of 5 bits for the frequency and the location, in bit-packed blocks of 128 deltas |
//! | Dictionary | A finite-state map from each word to its list. It stays in memory when the lists go to a file |
//!
//! # Statistics and walls
//!
//! Required and granted labels are tested only if they have a field, as `client:acme` does. Only
//! servers can test other labels, so a text that needs one is never sampled. If no text is, all
//! terms have the same weight, and the mean length is 1,000.
//!
//! A cursor holds the first page's weights and mean length, so an update changes no other
//! document's score between pages.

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
