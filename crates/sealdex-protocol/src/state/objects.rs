//! Reference counts of objects.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::ClusterState;
use crate::ObjectId;
use crate::catalog::{Envelope, FileId, ObjectLayout};
use crate::command::{Rejection, Task, Upload};

/// The objects that a run, a deletion delta, a tail entry or a session references.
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

impl ClusterState {
    /// Adds `uploads` and takes a reference to each object of `envelopes`, or changes nothing.
    pub(super) fn commit_objects(
        &mut self,
        uploads: &[Upload],
        envelopes: &[&Envelope],
    ) -> Result<(), Rejection> {
        for upload in uploads {
            self.check_session(upload.session)?;
            let layout = self.objects.get_layout(upload.object).unwrap_or(&upload.layout);
            if !self.membership.is_durable(layout) {
                return Err(Rejection::NotDurable(upload.object));
            }
        }
        let uploaded: BTreeSet<ObjectId> = uploads.iter().map(|upload| upload.object).collect();
        let references = envelopes.iter().flat_map(|envelope| &envelope.objects);
        for &object in references.clone() {
            if !uploaded.contains(&object) && self.objects.get_layout(object).is_none() {
                return Err(Rejection::ObjectMissing(object));
            }
        }
        for upload in uploads {
            let entry = ObjectEntry { layout: upload.layout.clone(), reference_count: 0 };
            self.objects.0.entry(upload.object).or_insert(entry);
            // The uploader's reference keeps a shared object for its commands that arrive later.
            for (&id, session) in &mut self.sessions {
                let is_pinning = id == upload.session || session.task == Task::Scan;
                if is_pinning && session.pinned_objects.insert(upload.object) {
                    self.objects.add_reference(upload.object);
                }
            }
        }
        references.for_each(|&object| self.objects.add_reference(object));
        Ok(())
    }
}
