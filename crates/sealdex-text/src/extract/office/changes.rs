//! The tracked changes of OpenDocument, which are declared before the text that refers to them.

use foldhash::HashSet;
use indexmap::IndexMap;
use quick_xml::events::BytesStart;

use super::element::get_attribute;
use crate::extract::readings::{Readings, RunStyle, TextBuilder};

#[derive(Default)]
pub(super) struct TrackedChanges {
    /// The identifier of the `changed-region` that is being read.
    region_id: String,
    insertion_ids: HashSet<String>,
    deletion_ids: HashSet<String>,
    /// The deleted text that no `change` element has placed yet.
    deletions: IndexMap<String, Readings>,
    /// The numbers of ranges between a `change-start` and its `change-end`.
    open_insertion_count: usize,
    open_deletion_count: usize,
    /// The number of elements that have delimited a change so far.
    boundary_count: u64,
}

impl TrackedChanges {
    pub(super) fn read_element(&mut self, element: &BytesStart, text: &mut TextBuilder) {
        let get_id = |name| get_attribute(element, name).unwrap_or_default();
        match element.local_name().into_inner() {
            "changed-region" => self.region_id = get_id("id"),
            "insertion" => _ = self.insertion_ids.insert(self.region_id.clone()),
            "deletion" => _ = self.deletion_ids.insert(self.region_id.clone()),
            name @ ("change" | "change-start" | "change-end") => {
                let id = get_id("change-id");
                if let Some(deletion) = self.deletions.swap_remove(&id) {
                    let is_inserted =
                        self.open_insertion_count > 0 || self.insertion_ids.contains(&id);
                    text.push_deletion(&deletion, is_inserted);
                }
                self.boundary_count += 1;
                let step = isize::from(name == "change-start") - isize::from(name == "change-end");
                for (ids, count) in [
                    (&self.insertion_ids, &mut self.open_insertion_count),
                    (&self.deletion_ids, &mut self.open_deletion_count),
                ] {
                    *count = count.saturating_add_signed(if ids.contains(&id) { step } else { 0 });
                }
            }
            _ => {}
        }
    }

    /// Keeps the content of a `text:deletion`. Its last paragraph continues the text after it.
    pub(super) fn store_deletion(&mut self, deletion: &Readings) {
        let [primary, alternative] = [&deletion.primary, &deletion.alternative]
            .map(|text| text.strip_suffix('\n').unwrap_or(text));
        self.deletions.entry(self.region_id.clone()).or_default().push_choice(primary, alternative);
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
            text.push_deletion(deletion, false);
            text.end_aside();
        }
    }
}
