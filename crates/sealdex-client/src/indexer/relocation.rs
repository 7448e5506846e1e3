//! Moves the released contents of the tail's records into packs.
//!
//! A relabeled record keeps its content's location, and supersedes the copy that a merge has made
//! meanwhile. So no merge migrates a document that keeps changing. A conditional update does,
//! because every later change derives from its record.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use sealdex_protocol::ObjectId;
use sealdex_protocol::command::Task;
use sealdex_transport::runtimes::get_bulk_runtime;

use crate::cluster::run_concurrently;
use crate::packs::PackWriter;
use crate::record::Record;
use crate::snapshot::{HashedRecord, LoggedOperation, RunView};
use crate::update::{Dependency, Records, UpdateRequest, Uploaded};
use crate::{Client, Restriction, Result};

const RELOCATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_UPDATES: usize = 16;

impl Client {
    /// Starts the task that vacates the objects that only the tail keeps. It ends with the
    /// migration, and does not keep the client alive while idle.
    pub(crate) fn start_relocation(&self) {
        if !self.0.indexer.config.enabled {
            return;
        }
        let components = Arc::downgrade(&self.0);
        self.0.cluster.context.spawn_task_on(get_bulk_runtime(), async move {
            loop {
                tokio::time::sleep(RELOCATION_INTERVAL).await;
                let Some(client) = components.upgrade().map(Client) else { return };
                match client.vacate_replaced_objects().await {
                    Ok(true) => {}
                    Ok(false) => return,
                    Err(error) => tracing::warn!(task = "relocation", %error, "failed"),
                }
            }
        });
    }

    /// Returns `false` once no record has a released content, so that no later one can have any.
    async fn vacate_replaced_objects(&self) -> Result<bool> {
        // While a scan keeps a replaced object, a client with an earlier catalog can refer to it.
        let has_scan = self.0.cluster.read_state(|state| state.has_task(&Task::Scan));
        let snapshot = self.0.snapshots.lock_snapshot().await?;
        let extents = snapshot.tail.iter_records().flat_map(|next| next.get_content_extents().0);
        let mut objects = HashSet::from_iter(extents.map(|extent| extent.object));
        let runs = &snapshot.catalog.runs;
        if objects.is_empty() {
            return Ok(has_scan || runs.iter().any(RunView::may_have_unpacked_contents));
        }
        // The merge of such a run is due, and usually suffices.
        let kept = runs.iter().flat_map(|view| &view.run.descriptor.objects);
        kept.for_each(|object| _ = objects.remove(object));
        drop(snapshot);
        self.relocate_contents(&objects).await.map(|()| true)
    }

    /// Packs the contents that the tail's documents have in `objects`, and updates their records.
    pub(super) async fn relocate_contents(&self, objects: &HashSet<ObjectId>) -> Result<()> {
        let cluster = &self.0.cluster;
        if self.list_tail_records(objects).await?.is_empty() {
            return Ok(());
        }
        // `compact` waits for the open merges, so the records must be read under such a session.
        let session = Arc::new(cluster.open_session(Task::Merge(Vec::new())).await?);
        cluster.run_barrier().await?;
        let mut copies = self.list_tail_records(objects).await?;
        let mut writer = PackWriter::new(cluster, session.id);
        writer.pack_stored_contents(cluster, &mut copies).await?;
        let uploaded = [Uploaded::new(writer.finish_uploads().await?, session)];
        let updates = copies.into_iter().map(|copy| self.adopt_copy(copy, &uploaded));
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
    async fn adopt_copy(&self, copy: HashedRecord, uploaded: &[Uploaded]) -> Result<()> {
        let attempt = self.begin_attempt(None, None);
        let HashedRecord { hash, record: copy } = copy;
        let update = UpdateRequest {
            hashes: &[hash],
            attempt: &attempt,
            digest: attempt.hash_request(&[]),
            restriction: &Restriction::default(),
            streamed: uploaded,
            dependency: Dependency::Analysis,
            cache: &Default::default(),
        };
        let decide_operations = move |records: &Records| {
            let get_content_id = |record: &Record| record.get_content().get_content_id();
            let current = records.get(&hash).filter(|current| {
                !current.get_content_extents().0.is_empty()
                    && get_content_id(current) == get_content_id(&copy)
            });
            let operations = current.cloned().map(|mut record| {
                record.set_content(copy.get_content());
                LoggedOperation::new(hash, Some(record))
            });
            Ok((Vec::from_iter(operations), ()))
        };
        self.modify_records(update, decide_operations).await.map(drop)
    }
}
