//! The key-holding side of a segment: building it, and searching it through a server.
//!
//! [`build_segment`] produces the file that `sealdex_segment::Segment` evaluates. A
//! [`SegmentReader`] writes requests for that file, and verifies and decrypts the replies.
//! `docs/internals/scheme.md` defines the terms, and follows an example.
//!
//! # Keys
//!
//! Each segment has seven AES-128 keys, and AES-256-GCM keys for its summary, resident index and
//! text blocks. They derive from its run's key, the cluster ID, a purpose, and a random salt or the
//! random segment ID, which serves one build only. One further key, `choice`, is the same in all
//! segments of a key epoch. `w` is a keyword's secret 128-bit digest. `H(x) = AES(x) ^ x` is
//! public: its key is the segment ID. `m` is the column count.
//!
//! | Value | Definition |
//! |---|---|
//! | list token | `AES_token(w)` |
//! | locator, header mask | `H(token ^ 0)`, `H(token ^ 1)` |
//! | class of an x-term | 12 bits of `w_x` |
//! | column `c` of an x-term | 16 bits of `AES_choice(w_s ^ class / 8)`, scaled to `m` |
//! | its index in the list | `c` plus `AES_token(w_s ^ 1)` scaled to `m`, modulo `m` |
//! | column token, its masks | `AES_token(w_s ^ (2 + c))`; `H(token ^ 2)`, `H(token ^ 3)`... |
//! | posting | a 23-bit ordinal and a padding flag, XOR `AES_posting(w ^ position)` |
//! | tag | the sum of the lowest 64 bits of `AES_tag(statement)` over some statements, modulo `2^64 - 59` |
//! | address, entry | the two halves of a six-round Feistel permutation, under `AES_cross`, of a keyword's number and an ordinal |
//! | address of an absent keyword | `AES_cross(w ^ ordinal)`, scaled to the bucket count |
//! | mask of bucket `j` | `AES_bucket` in counter mode from `j * 2^32` |
//!
//! The sixth key generates the padding and order of lists, and all filler. The seventh locates the
//! text lists.
//!
//! # Tags
//!
//! | Tagged item | Subject | Statements |
//! |---|---|---|
//! | a list's length | `w_s` | `L` |
//! | a posting | `w_s` | its position and its ciphertext |
//! | a chunk | `w_s` | every 12 masked bytes, with their index in the list |
//! | a cross-tag bucket | 0 | every 12 bytes, with their index in the region |
//!
//! # Requests
//!
//! **Plan.** A search orders its terms once, by their counts in the first sixteenth of the shards.
//! Each segment scans the first, unless that is resident there. Then it scans the first term that
//! the resident index cannot test, or nothing. A segment that lacks that term gets no request. An
//! x-term that a segment lacks is treated as in those sampled shards: it is probed unless it is
//! resident there.
//!
//! **Scan.** A scan has a selector for each keyword of the four rarest required clauses with up to
//! three alternatives, in the order of the column indexes. Exclusions have none. An excluded
//! keyword beside resident ones is scanned itself, filtered by their columns.
//!
//! **Probe.** A survivor holds a keyword if its entry is in its bucket. Each x-term that is neither
//! resident nor in a label array gets a probe of all survivors, padding included, in the order of
//! the addresses. All probes travel in one round. Resident lists, labels, walls and deletions apply
//! only afterwards.
//!
//! # Building
//!
//! One pass numbers the keywords (`Vocabulary`). `PreparedSegment` then holds the plaintext lists,
//! and pads, encrypts and writes the file a few MiB at a time. A leaf has at most 460,000 texts of
//! 1,000 words, whose build takes about 8 GiB with its records, or 1.4 million documents of 60
//! labels.
//!
//! # The leakage function
//!
//! For one segment, a server sees no more than these values. Tokens, positions and addresses are
//! not valid in another segment. `docs/reference/security.md` adds what the gateway's choices
//! reveal, and what accumulates.
//!
//! | Event | Leakage function |
//! |---|---|
//! | at rest | the padded sizes: so the counts of pairs and documents to 6%. With text, also the share of the pairs that are words, the size of the text lists to 6%, and so roughly the number of distinct words |
//! | scan | `L`, or by the lack of a request that the s-term is absent; `m`, and so the median pair's document length, or that the heap is full; the sizes of the clauses that are sent; each column's index and bits; through the reply limit, which scans of a batch belong to one search; which earlier scans had the same s-term, or the same s-term and column |
//! | probe | the addresses: for each survivor, a pseudorandom function of it and the keyword, with one value for every 14 stored pairs. Their range shows the share of the pairs that is resident, to a sixteenth |
//! | text read | the block indexes; see `docs/reference/security.md` |
//!
//! Scans and probes do not show whether a probe hit, whether the segment has a probed keyword, a
//! probe's result count, an ordinal, a padding flag, which documents are deleted, or which resident
//! keyword is searched. Text lists ascend by ordinal, so a partial read shows roughly the ordinals
//! of a search's candidates. If those are a resident list, that identifies its keyword. The
//! arguments below treat AES as a pseudorandom function and `H` as a random one. They are not
//! proofs.
//!
//! - Without its token, a list cannot be told from filler. With it, the units are still encrypted,
//!   and the order of the postings is random.
//! - Every bucket has the same size and its own mask, however full it is. Addresses are
//!   pseudorandom for stored and absent pairs alike, and an overflow causes no request.
//!
//! Some facts follow from the function:
//!
//! - `L` gives the s-term's count within a factor of two. Over many segments, the variance of `L`
//!   and the share of absent lists narrow that, most for rare keywords.
//! - A column's density is the share of the s-term's documents with any keyword of that column,
//!   diluted by padding. The other keywords are the same in every segment, so it shows little of an
//!   x-term unless that is in many of those documents. The survivors bound the result count from
//!   above.
//! - Padding is drawn independently of the s-term. So the column of an x-term that always
//!   accompanies it excludes most of the padding, and the survivors are close to the true count.
//! - A rotation keeps the differences between a scan's column indexes. They are equal in all
//!   segments with the same `m`, and proportional in others, so each selector after the first adds
//!   about 8 bits to a fingerprint of the search.
//! - The number of probes shows how many x-terms are neither resident nor labels. A search without
//!   a scan has only resident terms, and labels.
//! - A keyword that joins or leaves the resident set is scanned and probed in some segments only,
//!   until merges have rewritten the older ones. That shows about its count, and links its probes
//!   to its list. The other segments then scan the next term, which links two tokens.
//! - Two probes of one keyword in one document have the same address. So do unrelated probes: with
//!   27 stored keywords a document, a common address is only three times as likely for the same
//!   x-term as for another. Many common addresses still show that two searches share an x-term, and
//!   how their s-terms' lists overlap.
//!
//! # Integrity
//!
//! A gateway accepts a false reply with probability about 2^-64. Independently of the server, each
//! lookup in a segment gives a keyword another's number with probability 2^-62. Only a passed check
//! constructs the type `Postings`.
//!
//! - **Summary, resident index and text blocks.** AES-GCM binds each part or block to its index,
//!   the run and the segment ID, which the gateway takes from the cluster's state.
//! - **Scan.** The gateway derives each statement from its own keywords and the reply. Every reply
//!   asserts `L`, which fixes the size of a chunk, and the gateway selects the survivors itself, so
//!   a server cannot choose which units to send. If all statements are the builder's, the
//!   candidates are right. Otherwise the sum includes the value of an input that the builder never
//!   encrypted. The modulus is prime, so repeating that statement does not cancel it.
//! - **Absence.** The resident index names every list of the segment. The gateway scans no other,
//!   and rejects a claim that a list is absent.
//! - **Decline.** The tagged length and chunks give the size of the full reply, so a server cannot
//!   decline a scan within its limit.
//! - **Probe.** The statements bind each bucket to its address. The check does not depend on the
//!   outcome, so a rejection shows nothing about it.
//!
//! A server can still refuse to answer. The gateway then asks another replica.
//!
//! `cargo test -p sealdex-scheme --test segment lying_server` sends 1.5 million false replies of 17
//! kinds, and requires that each is rejected.

mod attachment;
mod build;
mod ciphers;
mod columns;
mod cross_tags;
mod error;
mod interim;
mod random;
mod reader;
mod scratch;
mod summary;
mod tags;
mod text;

pub use attachment::AttachmentSection;
pub use build::{
    BuildOptions, LabelBound, MAX_DOCUMENT_COUNT, MAX_PAIR_COUNT, PreparedSegment, SegmentSource,
    SourceText, SpillOptions, Vocabulary, build_segment,
};
pub use error::{FailedCheck, SchemeError};
pub use interim::{is_interim_segment, mark_interim_segment};
pub use reader::{
    Clause, Operation, POSTINGS_PER_PROBE, PendingOperation, Postings, SegmentReader,
};
pub use text::{BlockRequest, Blocks, DateKind, StepLimit, TextIndex, TextQuery, TextSearch};
