//! The encodings of a segment file and of its requests and replies, and the steps of a search that
//! a client repeats to verify a reply.
//!
//! # File
//!
//! The file is a sequence of 64-byte blocks: 60 bytes of payload and a CRC-32C combined with the
//! block's index. Only the text blocks at its end have 512 bytes. Every read checks the blocks that
//! it touches, so a server reports a damaged disk instead of sending a false reply.
//!
//! | Region | Content | Payload |
//! |---|---|---|
//! | header | magic number, format version 9, segment ID, region sizes | 52 bytes |
//! | summary | the dimensions | 289 bytes |
//! | dictionary | locator to masked heap offset; filler entries | 6 bytes an entry |
//! | heap | the lists that are not resident, in random order, with random filler between them | 44 bytes a pair |
//! | cross-tags | buckets of 52 encrypted bytes and a tag, then filler | 4.3 bytes a pair |
//! | attachment | the resident index and the sections for text, ranking and facets, in encrypted parts of 1 MiB | about 1 byte a pair, padded to the length of its label plus 4, or with content to 14 and its facet |
//! | text blocks | the lists for phrases, proximity and prefixes | none without text |
//!
//! The pair count `P` is rounded up to one of 16 values in each power of two. The heap is a
//! multiple of `2P` bytes. The cross-tags' pairs and the resident index's bytes are multiples of
//! `P / 16`, and the dictionary has `P / 16` entries times a power of two. A segment holds at most
//! 2^23 documents and 234 million pairs. For the pairs of labels, each region has the size in the
//! table, which suffices if all labels are distinct. For the pairs of words it has only what they
//! need. A server also evaluates format 8, whose heap is followed by unused tags. It stores and
//! copies a file of an earlier format, and a gateway rebuilds that from the run's records.
//!
//! **Resident index.** A gateway reads all of it before it searches the segment. It has four parts:
//!
//! - The resident keywords' lists: a bitmap from one document in 32, and otherwise bit-packed
//!   blocks of 128 deltas.
//! - For each label field, an array from ordinal to label, with a side list for documents that have
//!   several, and the documents of each label that is not resident. Fields take up to 24 bytes a
//!   document, those with the most shared labels first. The labels of a field without an array are
//!   searched like other keywords.
//! - For each other keyword, a 65-bit fingerprint, its approximate count and one of its documents,
//!   in a hash table. Its index there is its *number*. The file has the name instead if that is
//!   shorter or among the facets, and the gateway hashes it.
//! - The cross-tags that did not fit their buckets: under 1% up to 20 bits an entry, and 7.5% at
//!   27.
//!
//! **Lists.** A list of `n` documents is padded to `L = floor((n + r) * u)` postings, and from 5 to
//! a multiple of 8. `r` is random below 1. `u` is between 1 and 2 and depends only on `w`, so
//! averaging many segments does not remove it. A padding posting is another document of the
//! segment, and sets that document's columns. A list has a masked header of 8 zero bytes, `L` and
//! `m`, the tag of `L`, its columns if `L` is 8 or more, and its postings. Columns are tagged in
//! *chunks* of at least 16 bytes.
//!
//! **Columns.** `m` is four times the keyword count of the median pair's document, so a column
//! passes about 22% of the documents that lack the x-term, and all that have it. It is a multiple
//! of 32 up to 1,024, and is reduced to keep the heap and the cross-tags within 49 bytes a pair,
//! and the heap within 44. If that leaves fewer than two columns for each keyword, the columns hold
//! only x-terms that are not resident. So they do for *long documents*, from 192 keywords in the
//! mean, whose limit is 26 bytes. With fewer than 4,096 resident keywords the limit grows, to at
//! most 112 bytes for the heap, and a file is up to three times as large.
//!
//! **Cross-tags.** There is a bucket for every 14 pairs. A pair is stored as its entry, of 18 to 27
//! bits, in the bucket at its address. The permutation gives no two pairs the same address and
//! entry, so a lookup is exact.
//!
//! # Protocol
//!
//! Requests and replies are self-delimiting and can be concatenated. Counts are LEB128.
//!
//! | Opcode | Request | Reply |
//! |---|---|---|
//! | 1 summary | | length, ciphertext |
//! | 2 scan | token, reply limit in KiB or 0, selector count, (16 bits of column index and clause flag, column token) each | `L`, a chunk for each selector, the survivors' postings, the sum of all their tags |
//! | | if the list is absent | 0, which a gateway rejects |
//! | | if the reply would exceed the limit | `L`, the chunks if they fit, and the sum of their tags |
//! | 3 probe | candidate count, a 3-byte address each | the bucket at each address, and the sum of their tags |
//! | 4 read | offset and length in the attachment | those bytes |
//! | 5 read text | first block and block count | those blocks, 508 bytes each |

pub mod bits;
pub mod blocks;
pub mod cipher;
mod crc;
pub mod cross_tags;
pub mod filter;
pub mod layout;
pub mod list;
pub mod loops;
pub mod modular;
pub mod table;
pub mod text_blocks;
pub mod wire;
