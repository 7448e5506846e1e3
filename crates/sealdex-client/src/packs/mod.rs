//! Contents, which are stored outside the runs. See "Contents" in `docs/internals/storage.md`.

mod directory;
mod encoding;
mod inline_contents;
mod live_set;
mod migration;
mod policy;
mod reader;
mod record_uploads;
mod repacking;
mod uploaded;
mod writer;

pub(crate) use encoding::{FRAME_BYTES, PackedContent};
pub(crate) use inline_contents::InlineContents;
pub(crate) use live_set::{LiveSet, LiveSetBuilder};
pub(crate) use policy::{CollectionScope, plan_collection, plan_packing};
pub(crate) use reader::PackReader;
pub(crate) use record_uploads::{check_addresses, select_uploads};
pub(crate) use repacking::rewrite_packs;
pub(crate) use uploaded::Uploaded;
pub(crate) use writer::PackWriter;
