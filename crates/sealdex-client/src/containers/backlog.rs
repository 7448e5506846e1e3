//! Lists the containers whose members have to be stored or changed.
//!
//! A request commits once, to the container, and is acknowledged when all members have followed, in
//! batches. Each member changes atomically, and has its labels from the start. If the gateway fails
//! in between, a retry or, after 5 s and half a minute for each GiB of a new file, any gateway
//! finishes the change.
//!
//! Meanwhile other requests for the container wait or get 503: see [`exclusion`](super::exclusion) and
//! [`query_gate`](super::query_gate). So does one for its bytes, unless the caller has no wall or
//! rule and the bytes can have no deleted member.
//!
//! An import or a restore stores a container and its members in any order. While its job is open,
//! 503 with the job's ID is the reply to a change or a deletion of a container that lacks members,
//! and to the deletion of a member without its container. A restore from a store refuses those for
//! every container. See also [`orphans`](super::orphans).

use std::sync::Arc;

use sealdex_text::query::Query;
use tokio::sync::RwLockReadGuard;

use super::access::build_request;
use super::marks::Marks;
use super::queries::{
    select_stored_containers, select_unexpanded_containers, select_unfinished_containers,
};
use crate::record::relation::{HAS_PENDING_CHANGE, IS_DELETED};
use crate::snapshot::{CapturedSnapshot, CatalogView, Snapshot};
use crate::{Client, Restriction, Result, SearchRequest};

impl Client {
    /// See [`MarkCache::load_marks`](super::MarkCache::load_marks).
    pub(crate) async fn load_marks(&self, catalog: &Arc<CatalogView>) -> Arc<Marks> {
        self.0.marks.load_marks(&self.0.searcher, catalog).await
    }

    /// Returns the number of records in `snapshot`, without those that stand for deleted documents.
    /// It is unknown if the owners of a run do not answer.
    pub(crate) async fn count_documents(
        &self,
        snapshot: RwLockReadGuard<'_, Snapshot>,
    ) -> Option<u64> {
        let (catalog, hidden) = (snapshot.catalog.clone(), snapshot.hidden.clone());
        let tail = snapshot.tail.capture_indexes();
        drop(snapshot);

        let mut count = tail.iter_hashes().count();
        tail.visit_matches(&Query::from_term(IS_DELETED), |_, _| count -= 1);
        let marks = self.load_marks(&catalog).await;
        for (run, hidden) in catalog.runs.iter().zip(hidden.iter()) {
            let deleted = match marks.get_run_marks(run) {
                Some(marks) => &marks.deleted[..],
                None if run.is_outdated()
                    || run.is_local() && run.get_resident_index().is_none() =>
                {
                    &[]
                }
                None => return None,
            };
            count += hidden.count_zeroes(..);
            count -= deleted.iter().filter(|&&ordinal| !hidden.contains(ordinal as usize)).count();
        }
        Some(count as u64)
    }

    /// Returns the IDs of the containers of an earlier release whose expansion has not begun.
    pub async fn list_stored_containers(&self) -> Result<Vec<String>> {
        self.list_unfinished_ids(select_stored_containers()).await
    }

    /// Returns the IDs of the containers that have a pending change.
    pub async fn list_changing_containers(&self) -> Result<Vec<String>> {
        self.list_unfinished_ids(Query::from_term(HAS_PENDING_CHANGE)).await
    }

    pub(crate) async fn count_unexpanded_containers(&self) -> Result<u64> {
        if !self.may_have_unfinished_containers(&self.capture_cached_snapshot().await?, true).await
        {
            return Ok(0);
        }
        let request = build_request(select_unexpanded_containers(), &Restriction::default());
        Ok(self.search(SearchRequest { limit: Some(0), ..request }).await?.count())
    }

    /// Returns a value that differs after each batch of the pending change of `id`, and the length
    /// of the file that the change has to split. Returns `None` if there is none, or it waits for a job.
    pub async fn load_change_progress(&self, id: &str) -> Result<Option<((u64, u64), u64)>> {
        let change = self.load_change(id).await?;
        Ok(change.filter(|change| self.find_owning_job(&change.pending).is_none()).map(|change| {
            let length =
                change.pending.stored_count.map(|_| change.record.get_content().get_length());
            ((change.pending.id, change.pending.batch_count), length.unwrap_or(0))
        }))
    }

    async fn list_unfinished_ids(&self, query: Query) -> Result<Vec<String>> {
        match self
            .may_have_unfinished_containers(&self.capture_cached_snapshot().await?, false)
            .await
        {
            true => self.list_matching_ids(query).await,
            false => Ok(Vec::new()),
        }
    }

    async fn capture_cached_snapshot(&self) -> Result<CapturedSnapshot> {
        Ok(CapturedSnapshot::new(&*self.0.snapshots.lock_snapshot().await?))
    }

    /// Tests `snapshot` without a search, which servers could see. A run that waits for its
    /// upgrade, and that no search can read yet, counts only if `includes_outdated_runs`.
    pub(super) async fn may_have_unfinished_containers(
        &self,
        snapshot: &CapturedSnapshot,
        includes_outdated_runs: bool,
    ) -> bool {
        let mut is_found = false;
        snapshot.tail.visit_matches(&select_unfinished_containers(), |_, _| is_found = true);
        let marks = self.load_marks(&snapshot.catalog).await;
        let mut runs = snapshot.catalog.runs.iter().zip(snapshot.hidden.iter());
        is_found
            || runs.any(|(run, hidden)| match marks.get_run_marks(run) {
                Some(marks) => {
                    marks.unfinished.iter().any(|&ordinal| !hidden.contains(ordinal as usize))
                }
                None => includes_outdated_runs || !run.is_outdated(),
            })
    }
}
