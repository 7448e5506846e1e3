//! Adds the objects of a command to the catalog.

use std::collections::BTreeSet;

use super::ClusterState;
use crate::ObjectId;
use crate::catalog::Envelope;
use crate::command::{Rejection, Task, Upload};

impl ClusterState {
    /// Adds `uploads` and takes a reference to each object of `envelopes`, or changes nothing.
    pub(super) fn commit_objects(
        &mut self,
        uploads: &[Upload],
        envelopes: &[&Envelope],
    ) -> Result<(), Rejection> {
        for upload in uploads {
            self.check_session(upload.session)?;
            let layout = self.objects.get_layout(upload.object);
            if !self.membership.is_durable(layout.as_ref().unwrap_or(&upload.layout)) {
                return Err(Rejection::NotDurable(upload.object));
            }
        }
        let uploaded: BTreeSet<ObjectId> = uploads.iter().map(|upload| upload.object).collect();
        let references = envelopes.iter().flat_map(|envelope| &envelope.objects);
        for &object in references.clone() {
            if !uploaded.contains(&object) && !self.objects.contains_object(object) {
                return Err(Rejection::ObjectMissing(object));
            }
        }
        for upload in uploads {
            self.objects.insert_upload(upload);
            // The uploader's reference keeps a shared object for its commands that arrive later.
            for (&id, session) in &mut self.sessions {
                let is_pinning = id == upload.session || session.task == Task::LegacyScan;
                if is_pinning && session.pinned_objects.insert(upload.object) {
                    self.objects.add_reference(upload.object);
                }
            }
        }
        let scans = self.sessions.iter_mut().filter(|(_, session)| session.task == Task::Scan);
        for (_, scan) in scans.filter(|(id, _)| !self.added.fixed_scans.contains_key(id)) {
            for &object in references.clone() {
                if scan.pinned_objects.insert(object) {
                    self.objects.add_reference(object);
                }
            }
        }
        references.for_each(|&object| self.objects.add_reference(object));
        Ok(())
    }
}
