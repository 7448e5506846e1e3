//! The layouts and reference counts of objects.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ObjectId;
use crate::catalog::{FileId, ObjectLayout};
use crate::command::{Rejection, Upload};

/// The objects that a run, a deletion delta, a tail entry, a setting, a pack or a session references.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ObjectTable(BTreeMap<ObjectId, ObjectEntry>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ObjectEntry {
    layout: Arc<ObjectLayout>,
    reference_count: u32,
}

impl ObjectTable {
    /// Returns the current layout of `object`.
    pub fn get_layout(&self, object: ObjectId) -> Option<&Arc<ObjectLayout>> {
        self.0.get(&object).map(|entry| &entry.layout)
    }

    /// Iterates over the objects whose ID is in `range`, in order.
    pub fn iter_range(
        &self,
        range: impl RangeBounds<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, &Arc<ObjectLayout>)> {
        self.0.range(range).map(|(&object, entry)| (object, &entry.layout))
    }

    /// Returns the number of objects.
    pub fn count_objects(&self) -> usize {
        self.0.len()
    }

    pub(super) fn get_layout_mut(
        &mut self,
        object: ObjectId,
    ) -> Result<&mut Arc<ObjectLayout>, Rejection> {
        Ok(&mut self.0.get_mut(&object).ok_or(Rejection::ObjectMissing(object))?.layout)
    }

    /// Adds the object of `upload` without a reference, unless it is in the table.
    pub(super) fn insert_upload(&mut self, upload: &Upload) {
        let entry = ObjectEntry { layout: upload.layout.clone(), reference_count: 0 };
        self.0.entry(upload.object).or_insert(entry);
    }

    pub(super) fn add_reference(&mut self, object: ObjectId) {
        self.0.get_mut(&object).expect("references were checked").reference_count += 1;
    }

    pub(super) fn release_references<'a>(
        &mut self,
        objects: impl IntoIterator<Item = &'a ObjectId>,
        removed: &mut Vec<FileId>,
    ) {
        for object in objects {
            let entry = self.0.get_mut(object).expect("a referenced object is in the table");
            entry.reference_count -= 1;
            if entry.reference_count == 0 {
                self.0.remove(object);
                removed.push(FileId::Object(*object));
            }
        }
    }
}
