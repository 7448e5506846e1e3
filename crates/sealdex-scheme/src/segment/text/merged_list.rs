//! Joins the short lists of a prefix's words, such as Bates numbers, into one.
//!
//! A list of its own would take hundreds of bytes for each word (`journal/bugs/fixed/queries/prefix-exceeds-memory-budget.md`).

use std::sync::Arc;

use super::blocks::BlockCache;
use super::list::{List, ListSource, MergedPostings};
use super::partition::ListFormat;

/// Collects lists of one kind and word count.
#[derive(Default)]
pub(super) struct ListMerger {
    merged: MergedPostings,
    format: Option<ListFormat>,
    padded_bytes: usize,
}

impl ListMerger {
    /// Adds the loaded `list`, whose padding stands for `padding_positions`.
    pub fn add_list(&mut self, list: &List, padding_positions: &[u32]) {
        let all_values = 0..list.format.value_bound;
        let postings = list.decode_postings(&BlockCache::default(), &[all_values]);
        self.merged.postings.plain.extend(postings.plain);
        self.merged.postings.shaped.extend(postings.shaped);
        self.merged.padding_positions.extend(padding_positions);
        self.format = Some(list.format);
        self.padded_bytes += list.padded_bytes;
    }

    /// Returns `None` if no list was added.
    pub fn finish_list(self) -> Option<List> {
        let Self { mut merged, format, padded_bytes } = self;
        merged.postings.plain.sort_unstable();
        merged.postings.shaped.sort_unstable_by_key(|posting| posting.value);
        let source = ListSource::Merged(Arc::new(merged));
        Some(List { format: format?, padded_bytes, source })
    }
}
