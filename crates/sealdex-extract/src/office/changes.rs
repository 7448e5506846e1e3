//! The tracked changes of OpenDocument, which are declared before the text that refers to them.

use foldhash::HashSet;
use indexmap::IndexMap;
use quick_xml::events::BytesStart;

use super::element::get_attribute;
use super::numbering::ListItem;
use crate::readings::{Readings, RunStyle, TextBuilder};

/// The paragraphs of a deletion. The first continues the text before it, and the last that after it.
pub(super) type DeletedParagraphs = Vec<(Option<ListItem>, Readings)>;

#[derive(Default)]
pub(super) struct TrackedChanges {
    /// The identifier of the `changed-region` that is being read.
    region_id: String,
    insertion_ids: HashSet<String>,
    deletion_ids: HashSet<String>,
    /// The deleted text that no `change` element has placed yet.
    deletions: IndexMap<String, DeletedParagraphs>,
    /// The numbers of ranges between a `change-start` and its `change-end`.
    open_insertion_count: usize,
    open_deletion_count: usize,
    /// The number of elements that have delimited a change so far.
    boundary_count: u64,
}

impl TrackedChanges {
    /// Returns the deleted text that `element` refers to, and whether it was an insertion.
    pub(super) fn read_element(
        &mut self,
        element: &BytesStart,
    ) -> Option<(DeletedParagraphs, bool)> {
        let get_id = |name| get_attribute(element, name).unwrap_or_default();
        match element.local_name().into_inner() {
            "changed-region" => self.region_id = get_id("id"),
            "insertion" => _ = self.insertion_ids.insert(self.region_id.clone()),
            "deletion" => _ = self.deletion_ids.insert(self.region_id.clone()),
            name @ ("change" | "change-start" | "change-end") => {
                let id = get_id("change-id");
                let is_inserted = self.open_insertion_count > 0 || self.insertion_ids.contains(&id);
                self.boundary_count += 1;
                let step = isize::from(name == "change-start") - isize::from(name == "change-end");
                for (ids, count) in [
                    (&self.insertion_ids, &mut self.open_insertion_count),
                    (&self.deletion_ids, &mut self.open_deletion_count),
                ] {
                    *count = count.saturating_add_signed(if ids.contains(&id) { step } else { 0 });
                }
                return Some((self.deletions.swap_remove(&id)?, is_inserted));
            }
            _ => {}
        }
        None
    }

    /// Keeps a paragraph of the `text:deletion` that is being read.
    pub(super) fn store_paragraph(&mut self, item: Option<ListItem>, text: Readings) {
        let item = item.map(|item| ListItem { counter_index: None, ..item });
        self.deletions.entry(self.region_id.clone()).or_default().push((item, text));
    }

    pub(super) fn apply_style(&self, style: RunStyle) -> RunStyle {
        RunStyle {
            is_inserted: style.is_inserted || self.open_insertion_count > 0,
            is_deleted: style.is_deleted || self.open_deletion_count > 0,
            deletion_group: style.deletion_group ^ self.boundary_count,
            ..style
        }
    }

    /// Adds each deletion that has no position as a part of its own.
    pub(super) fn flush_deletions(self, text: &mut TextBuilder) {
        for deletion in self.deletions.values() {
            text.begin_aside();
            for (_, paragraph) in deletion {
                text.push_deletion(paragraph, false);
                text.current.push_text("\n");
            }
            text.end_aside();
        }
    }
}
