//! Searches given runs without a snapshot, for a caller that caches the results by run.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_text::query::Query;
use tokio::try_join;

use super::batch::{CandidateSource, SearchContext};
use super::request::{PreparedSearch, SearchRequest};
use super::scatter::Scatter;
use crate::Result;
use crate::formula::convert_query;
use crate::snapshot::CatalogView;

impl SearchContext {
    /// Returns the ordinals in each run at `run_indexes` that match `query`, or that need extra steps
    /// to decide that.
    pub async fn find_candidates(
        self: &Arc<Self>,
        query: Query,
        catalog: Arc<CatalogView>,
        run_indexes: Vec<usize>,
        source: CandidateSource,
    ) -> Result<Vec<OrdinalSet>> {
        let request = SearchRequest { query: Some(query), ..SearchRequest::default() };
        let cluster = &self.snapshots.cluster;
        let search = Arc::new(PreparedSearch::new(&cluster.keys, request)?);
        search.check_prefix_lengths(catalog.stored_document_count)?;
        catalog.load_runs(cluster).await?;
        let (local, foreign): (Vec<_>, _) =
            run_indexes.iter().partition(|&&index| catalog.runs[index].is_local());
        let formula = convert_query(&cluster.keys, &search.query);
        let scatter = Scatter::new(self.snapshots.clone());
        let (local_sets, foreign_sets) = try_join!(
            self.clone().list_candidates(formula, catalog.clone(), local.clone(), source),
            scatter.list_candidates(&search, &catalog, foreign, source),
        )?;
        let get_id = |index: usize| catalog.runs[index].run.id;
        let mut sets = HashMap::from_iter(local.into_iter().map(get_id).zip(local_sets));
        sets.extend(foreign_sets);
        let take_set = |index| sets.remove(&get_id(index)).expect("each run is in one part");
        Ok(run_indexes.into_iter().map(take_set).collect())
    }
}
