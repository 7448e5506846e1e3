//! The text lists of a segment, which decide phrases, proximity and prefixes.
//!
//! A [`TextSearch`] names the blocks that it needs, and evaluates [`TextQuery`]s on them.
//! `docs/reference/security.md` lists what those reads reveal.
//!
//! # Lists
//!
//! Tokens have consecutive *positions* across a segment's documents, in the order of their
//! ordinals. A *part*, such as a message or a file name, is a range of positions that no match
//! leaves.
//!
//! | List | Exists for | Decides |
//! |---|---|---|
//! | Positions | each word, in three copies unless it has lists of distances | proximity |
//! | Positions | each pair of adjacent words, and each phrase of 3 or 4 words that extends a *common* one, which has 32,768 occurrences and one in 4,096 tokens, or more | phrases |
//! | Positions | the tokens that continue a word after a hyphenated line end or an invisible character, as one word | which tokens a proximity does not count |
//! | Distances | each two of the 32 commonest words, if both have 8 times the occurrences of a common phrase. For each document and order, the fewest words between them | their proximity by itself, up to `w/64` |
//! | Documents | each common phrase | that phrase by itself |
//! | Documents | each prefix of 1 to 6 characters, and each longer word | prefixes |
//! | Words | each stem of 1, 3 or 6 characters | which lists a longer prefix needs, or one in a phrase or proximity |
//!
//! So `"opinion of the court"` reads `opinion of the` and `of the court`, or their extension, but
//! never the positions of `of the`. A posting notes if one of its words spans several tokens, as
//! `U.S.C.` does. The gateway drops the postings that are far from the other operand, turns the
//! rest into occurrences of words, and runs the matcher that also checks records.
//!
//! # A build
//!
//! The builder holds two bytes for each token, and inverts a sixteenth of the tokens at a time. One
//! task encodes a word and the pairs in which it is the rarer word. Lists of 4 KiB or more wait in
//! an encrypted temporary file in the gateway's data directory, or in memory if that cannot be
//! written. A segment has fewer than 2^31 tokens.
//!
//! The lists are in every replica of the segment. Erasure coding would save a quarter of the disk
//! space, but leave no slack while a zone is down
//! (`journal/decisions/storage/text-list-redundancy.md`).
//!
//! # Copies
//!
//! A keyed hash of a pattern's set of words selects the copy of each word, in the same way in every
//! segment. So a copy shows only a third of the queries that share a word. Half of a copy's padding
//! exponent depends on the segment, which adds 10% of noise to its size. Servers can still link two
//! copies by:
//!
//! - **Sizes across segments,** where a word's frequency varies by more than that: for a rare word,
//!   in small segments, or between imports on different subjects.
//! - **Partial reads.** The copies have the same partitions, and select the same parts of a longer
//!   list.
//! - **A list without copies.** A word has only one in a segment where it has lists of distances.
//!   Queries with one prefix share the list of its stem.
//!
//! # A search
//!
//! 1. In the round of the scans, read two blocks for each list. A missing pair ends a phrase's
//!    search of that segment.
//! 2. Choose the smallest lists that cover a phrase's words. Small reads share the round of the
//!    probes, and the others follow outside the batch.
//! 3. Read a list that is over 128 times as long as the smallest only in the parts where the
//!    smallest has postings, and in pseudorandom parts that stand for its padding. Beside a rare
//!    keyword or label, read only the documents of that keyword, with its padding if it was
//!    scanned.
//!
//! Offsets are read a round ahead if they are small, or if most will be needed. A search awaits at
//! most 2 MiB, so that it does not delay others on the gateway's link. A round that takes over 30
//! ms no longer counts.
//!
//! A page without a count searches a range of hashes in steps. The first reads about 60 KB at most,
//! and each further one is 2 to 16 times as wide, or 64 times after whole shards without a match. A
//! step's width depends on padded sizes and on the matches in the lists. Only whether another step
//! follows depends on deletions, walls and probes. If gateways divide the index and the lists
//! exceed 1 MiB, the coordinator sends each step to their owners as a search of its own, which
//! includes the earlier ones.
//!
//! Runs without a segment and unsealed updates are checked against their records in the gateway's
//! memory.
//!
//! # Format
//!
//! The region is a sequence of 512-byte blocks, whose padded count is in the header. Each has 492
//! bytes under AES-256-GCM, with a key of the run and segment and its index as the nonce, and a
//! CRC-32C that the server checks. The request is opcode 5, the first block's index and a count,
//! both in LEB128.
//!
//! | Structure | Content |
//! |---|---|
//! | Heap | The lists whose padded size exceeds 80 bytes, ordered by a pseudorandom function of their names under a key of the segment. A list of over 4 KiB is divided into partitions of equal ranges of values, with about 200 to 400 bytes each, and starts with their offsets |
//! | Dictionary | One entry for each list: an identity, and then a short list itself, or the extent of one in the heap. The identity is the numbers of two or three words, or else a 72-bit fingerprint |
//! | Directory | The numbers of up to 65,534 words, the common phrases, the stash, the parts, and the dates of documents that have several. It is in the attachment, so gateways hold it |
//!
//! **Padding.** A list owns a range of the heap that is longer than it by a secret factor from 1
//! to 2. The factor depends on the name alone, so that many segments do not average it out. The
//! list's bytes are spread evenly over that range, except for the offsets, which get no padding.
//!
//! **The dictionary fills that padding.** A pseudorandom hash of a name selects two blocks, and a
//! lookup reads both, so the reads do not depend on where the room is. The builder balances the
//! entries between their two blocks. Those that fit neither, at most about a thousandth of the
//! region's bytes, form the *stash*. If the padding is too small, as in a small segment, blocks
//! without lists follow the heap.
//!
//! **One size.** A list has the Rice codes of its gaps. Its length and its factor depend on neither
//! the format, the resident set nor the labels, so servers see one padded size for given texts. A
//! second encoding would show them more (`journal/decisions/index/one-size-for-each-text-list.md`),
//! with the same factor or with another.
//!
//! **Integrity.** The two blocks and the stash prove presence or absence. Every later offset comes
//! from an authenticated block. A block of another index, segment or run fails its tag. A lookup
//! finds a wrong entry with probability at most 2^-64.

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
