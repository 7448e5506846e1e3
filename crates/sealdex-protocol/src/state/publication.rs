//! Commits seals, merges and imports to the catalog.

use std::sync::Arc;

use super::ClusterState;
use crate::catalog::{FileId, SegmentLayout};
use crate::command::{Publication, Rejection, Task};
use crate::{SegmentId, SessionId};

impl ClusterState {
    pub(super) fn publish(
        &mut self,
        index: u64,
        publication: &Publication,
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        let task = self.check_session(publication.session)?.task.clone();
        if publication.version != self.catalog.version + 1 {
            return Err(Rejection::Conflict);
        }
        let descriptors = publication.runs.iter().map(|run| &run.descriptor);
        let envelopes: Vec<_> = descriptors.chain([&publication.deletions]).collect();
        self.commit_objects(&publication.uploads, &envelopes)?;

        let catalog = Arc::make_mut(&mut self.catalog);
        catalog.version = publication.version;
        for run in catalog.runs.extract_if(.., |run| task.get_claimed_runs().contains(&run.id)) {
            self.objects.release_references(&run.descriptor.objects, removed);
            removed.push(FileId::Segment(run.segment.id));
        }
        catalog.runs.extend(publication.runs.iter().cloned());
        if publication.is_cumulative {
            for delta in catalog.deletions.drain(..) {
                self.objects.release_references(&delta.objects, removed);
            }
        }
        catalog.deletions.push(publication.deletions.clone());
        match task {
            Task::Seal => {
                catalog.sealed_index = publication.session.0;
                let count = self.tail.partition_point(|entry| entry.index <= catalog.sealed_index);
                self.inline_tail_bytes.0.take();
                for entry in self.tail.drain(..count) {
                    self.tail_bytes -= entry.record_bytes;
                    self.objects.release_references(&entry.records.objects, removed);
                }
                // Each of the others covers some of the same updates, and would apply them again.
                for seal in
                    Vec::from_iter(self.iter_seals().filter(|&id| id != publication.session))
                {
                    self.close_session(seal, removed).expect("an open seal can be closed");
                }
            }
            Task::Import | Task::PublishImport => {
                catalog.import_version = publication.version;
                self.min_read_index = index;
            }
            _ => {}
        }
        self.close_session(publication.session, removed)
    }

    pub(super) fn begin_import_publication(&mut self, id: SessionId) -> Result<(), Rejection> {
        let session = self.sessions.get_mut(&id).ok_or(Rejection::SessionClosed(id))?;
        if session.task != Task::Import {
            return Err(Rejection::Conflict);
        }
        session.task = Task::PublishImport;
        Ok(())
    }

    pub(super) fn get_segment_mut(
        &mut self,
        segment: SegmentId,
    ) -> Result<&mut SegmentLayout, Rejection> {
        let index = self.catalog.runs.iter().position(|run| run.segment.id == segment);
        let index = index.ok_or(Rejection::Conflict)?;
        Ok(&mut Arc::make_mut(&mut Arc::make_mut(&mut self.catalog).runs[index]).segment)
    }
}
