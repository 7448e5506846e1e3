//! Lists the containers whose members have to be stored or changed.

use sealdex_protocol::command::Task;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_text::query::Query;

use super::access::build_request;
use super::queries::{select_stored_containers, select_unexpanded_containers};
use crate::formula::{convert_query, retain_possible};
use crate::record::relation::HAS_PENDING_CHANGE;
use crate::{Client, Restriction, Result, SearchRequest};

impl Client {
    /// Returns the IDs of the containers of an earlier release whose expansion has not begun.
    pub async fn list_stored_containers(&self) -> Result<Vec<String>> {
        self.list_unfinished_ids(select_stored_containers()).await
    }

    /// Returns the IDs of the containers that have a pending change.
    pub async fn list_changing_containers(&self) -> Result<Vec<String>> {
        self.list_unfinished_ids(Query::from_term(HAS_PENDING_CHANGE)).await
    }

    pub(crate) async fn count_unexpanded_containers(&self) -> Result<u64> {
        if !self.may_have_unfinished_containers(true).await? {
            return Ok(0);
        }
        let request = build_request(select_unexpanded_containers(), &Restriction::default());
        Ok(self.search(SearchRequest { limit: Some(0), ..request }).await?.count())
    }

    /// Returns a value that differs after each batch of the pending change of `id`, if it has one.
    pub async fn load_change_progress(&self, id: &str) -> Result<Option<(u64, u64)>> {
        Ok(self
            .load_change(id)
            .await?
            .map(|change| (change.pending.id, change.pending.batch_count)))
    }

    /// Whether an import or a restore is in progress, as of the last read barrier.
    pub fn is_importing(&self) -> bool {
        self.0.cluster.read_state(|state| state.has_task(&Task::Import))
    }

    async fn list_unfinished_ids(&self, query: Query) -> Result<Vec<String>> {
        match self.may_have_unfinished_containers(false).await? {
            true => self.list_matching_ids(query).await,
            false => Ok(Vec::new()),
        }
    }

    /// Tests the replica without a search, which servers could see. A run that waits for its
    /// upgrade, and that no search can read yet, counts only if `includes_outdated_runs`.
    pub(super) async fn may_have_unfinished_containers(
        &self,
        includes_outdated_runs: bool,
    ) -> Result<bool> {
        let query = Query::any([select_stored_containers(), Query::from_term(HAS_PENDING_CHANGE)]);
        let snapshot = self.0.snapshots.lock_snapshot().await?;
        let mut is_found = false;
        snapshot.tail.visit_matches(&query, |_, _| is_found = true);
        let (catalog, hidden) = (snapshot.catalog.clone(), snapshot.hidden.clone());
        drop(snapshot);

        let formula = convert_query(&self.0.cluster.keys, &query);
        let cache = &mut *self.0.container_backlog.0.lock();
        cache.retain(|&id, _| catalog.get_run(id).is_some());
        for (run, hidden) in catalog.runs.iter().zip(hidden.iter()) {
            let Some(index) = run.get_resident_index() else {
                is_found |= includes_outdated_runs || !run.is_outdated();
                continue;
            };
            let ordinals = cache.entry(run.run.id).or_insert_with(|| {
                let mut ordinals = OrdinalSet::from_all_documents(run.descriptor.document_count);
                retain_possible(&formula, index, &mut ordinals, true);
                OrdinalSet::Sparse(ordinals.iter_from(0).collect())
            });
            is_found |= ordinals.iter_from(0).any(|ordinal| !hidden.contains(ordinal as usize));
        }
        Ok(is_found)
    }
}
