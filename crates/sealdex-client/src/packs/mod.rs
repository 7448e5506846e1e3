//! Contents, which are stored outside the runs.
//!
//! A content is a text, the bytes of a file, or the text that was extracted from a file. One of up
//! to 256 bytes stays in its record. Any other is cut into frames of 4 MiB. Each frame is
//! compressed with zstd, padded, and encrypted under a random key that only the record has. A read
//! checks the frames' tags and the record's SHA-256.
//!
//! The record also has the content's **address**: the session of the upload, a writer in that
//! session, and an offset. It never changes, so merges, moves and label changes copy no content. A
//! **pack** is an object with the contents of an interval of addresses, and never has a record. The
//! state maps intervals to packs. A pack that has gaps starts with a directory, which gateways
//! cache. Only that has its exact size.
//!
//! | Step | Rewrites | When |
//! |---|---|---|
//! | Upload | Nothing. An import fills whole packs, and concurrent puts share a small one. An update that fits in the log keeps its contents until the seal. That is 160 KiB divided by the servers, or 1 KiB under load on 16 or more | The command that has the records adds the packs |
//! | Packing | Adjacent packs below 4 MiB. An output that is still that small is packed once more | They fill a pack, number 1,024, or are followed by a larger one |
//! | Purge | Only records and segments. That destroys the keys of deleted contents | Within `purge_deadline_seconds` |
//! | Collection | Packs that are at least 55% dead | Eight times within that deadline, at least hourly, and after uploads of a quarter of the stored bytes |
//! | `compact` | Every pack with a dead byte | On request |
//! | Key rotation | Every pack | On request |
//!
//! A rewrite claims an interval that spans no open upload session, stores one new pack, and swaps
//! it in with one command. After a crash either the old packs or the new one are garbage. A reader
//! whose pack is gone resolves the address again.
//!
//! With as many uniform deletes as puts, a content is written 2.9 times, and packs take 1.44 times
//! the live bytes (simulated). Without deletes a put is written twice, and an import once. `status`
//! shows the stored and the dead bytes, and the write amplification.
//!
//! # Released contents
//!
//! Earlier releases stored contents in the objects of runs. Every such run is merged once, which
//! moves its contents into packs and keeps their versions. Collection starts after that. A
//! relabeled record keeps the old location until its own merge. If a document keeps changing, a
//! gateway *relocates* its content with a conditional update. A merge or a relocation may have
//! copied a content before its deletion, so `compact` waits for those in progress.

mod directory;
mod encoding;
mod inline_contents;
mod live_set;
mod migration;
mod policy;
mod reader;
mod record_uploads;
mod repacking;
mod sizes;
mod uploaded;
mod writer;

pub(crate) use encoding::{FRAME_BYTES, PackedContent};
pub(crate) use inline_contents::InlineContents;
pub(crate) use live_set::{LiveSet, LiveSetBuilder};
pub(crate) use policy::{CollectionScope, list_transient_packs, plan_collection, plan_packing};
pub(crate) use reader::PackReader;
pub(crate) use record_uploads::{check_addresses, select_uploads};
pub(crate) use repacking::rewrite_packs;
pub(crate) use sizes::PackSizeCache;
pub(crate) use uploaded::Uploaded;
pub(crate) use writer::PackWriter;
