//! Moves the contents of the tail's records out of objects that must be deleted.
//!
//! A relabeled record keeps its content's location, and supersedes the copy that a merge has made
//! meanwhile. So no merge frees the object of a document that keeps changing. A conditional update
//! does, because every later change derives from its record.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use sealdex_protocol::ObjectId;
use sealdex_protocol::command::Task;
use sealdex_transport::runtimes::get_bulk_runtime;

use super::Indexer;
use super::contents::{Repacking, RunRecords, pack_contents};
use crate::cluster::{SessionGuard, run_concurrently};
use crate::record::{ContentLocation, Record};
use crate::snapshot::{HashedRecord, LoggedOperation};
use crate::update::{Dependency, Records, UpdateRequest, Uploaded};
use crate::{Client, Restriction, Result};

const RELOCATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_UPDATES: usize = 16;

impl Indexer {
    /// Returns the retired objects that are overdue, and that an update in the tail references.
    fn list_objects_to_vacate(&self) -> HashSet<ObjectId> {
        let catalog = self.snapshots.get_cached_catalog();
        let mut retired = self.retired_objects.lock();
        retired.apply_catalog(&catalog);
        self.cluster.read_state(|state| {
            retired.remove_deleted(state);
            let overdue = retired.list_overdue(|time| self.is_overdue(time, 1.0));
            let referenced = state.tail.iter().flat_map(|entry| &entry.records.objects);
            referenced.copied().filter(|object| overdue.contains(object)).collect()
        })
    }
}

impl Client {
    /// Starts the task that vacates overdue objects. It does not keep the client alive while idle.
    pub(crate) fn start_relocation(&self) {
        let (components, indexer) = (Arc::downgrade(&self.0), self.0.indexer.clone());
        if !indexer.config.enabled {
            return;
        }
        self.0.cluster.context.spawn_task_on(get_bulk_runtime(), async move {
            loop {
                tokio::time::sleep(RELOCATION_INTERVAL).await;
                let objects = indexer.list_objects_to_vacate();
                if !objects.is_empty()
                    && let Some(client) = components.upgrade().map(Client)
                    && let Err(error) = client.relocate_contents(&objects).await
                {
                    tracing::warn!(task = "relocation", %error, "failed");
                }
            }
        });
    }

    /// Copies the contents that the tail's documents have in `objects`, and updates their records.
    pub(super) async fn relocate_contents(&self, objects: &HashSet<ObjectId>) -> Result<()> {
        let cluster = &self.0.cluster;
        if self.list_tail_records(objects).await?.is_empty() {
            return Ok(());
        }
        // `compact` waits for the open merges, so the records must be read under such a session.
        let session = Arc::new(cluster.open_session(Task::Merge(Vec::new())).await?);
        cluster.run_barrier().await?;
        let records = self.list_tail_records(objects).await?;
        let run = RunRecords { records, uploads: Vec::new(), has_foreign_content: false };
        let run = pack_contents(cluster, session.id, vec![run], Repacking::All).await?.remove(0);
        let updates = run.records.iter().map(|copy| self.adopt_copy(copy, &run, &session));
        run_concurrently(MAX_CONCURRENT_UPDATES, updates.collect()).await.map(drop)
    }

    /// Returns the tail's latest records that have a content in one of `objects`.
    async fn list_tail_records(&self, objects: &HashSet<ObjectId>) -> Result<Vec<HashedRecord>> {
        let snapshot = self.0.snapshots.lock_snapshot().await?;
        let records = snapshot.tail.versions.0.iter().filter_map(|(&hash, (_, record))| {
            let record = record.as_ref()?;
            let extents = record.get_content_extents();
            let is_affected = extents.iter_objects().any(|object| objects.contains(&object));
            is_affected.then(|| HashedRecord { hash, record: record.clone() })
        });
        Ok(records.collect())
    }

    /// Gives the document the content location of `copy`, unless it has another content by now.
    async fn adopt_copy(
        &self,
        copy: &HashedRecord,
        run: &RunRecords,
        session: &Arc<SessionGuard>,
    ) -> Result<()> {
        let uploaded = Uploaded::from_extents(
            copy.record.get_content_extents(),
            &run.uploads,
            session.clone(),
        );
        let attempt = self.begin_attempt(None, None);
        let update = UpdateRequest {
            hashes: &[copy.hash],
            attempt: &attempt,
            digest: attempt.hash_request(&[]),
            restriction: &Restriction::default(),
            streamed: &[uploaded],
            dependency: Dependency::Analysis,
            cache: &Default::default(),
        };
        let HashedRecord { hash, record: copy } = copy.clone();
        let decide_operations = move |records: &Records| {
            let current = records.get(&hash).filter(|current| has_same_content(current, &copy));
            let operations = current.cloned().map(|mut record| {
                record.set_content(&copy.get_content());
                LoggedOperation::new(hash, Some(record))
            });
            Ok((Vec::from_iter(operations), ()))
        };
        self.modify_records(update, decide_operations).await.map(drop)
    }
}

fn has_same_content(left: &Record, right: &Record) -> bool {
    match (left.get_content(), right.get_content()) {
        (
            ContentLocation::Stored { content_id: left, .. },
            ContentLocation::Stored { content_id: right, .. },
        ) => left == right,
        _ => false,
    }
}
