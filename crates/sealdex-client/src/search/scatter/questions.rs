//! Gives questions about runs the same choice of owners, hedging and failover as searches.

use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use sealdex_protocol::KeyFingerprint;
use tokio::sync::SetOnce;

use super::call::PartCaller;
use super::latency::TaskSize;
use super::parts::{PartTask, Scatter};
use crate::Result;
use crate::search::scope::Scope;
use crate::snapshot::{CatalogView, RunView};

/// Asks one gateway about the runs at some indexes, and stores its answer.
pub(crate) type AskPart<'a> =
    dyn Fn(KeyFingerprint, Vec<usize>) -> BoxFuture<'a, Result<()>> + Sync + 'a;

struct Question<'a> {
    catalog: Arc<CatalogView>,
    ask_part: &'a AskPart<'a>,
}

impl PartTask for Question<'_> {
    type Output = ();

    fn get_catalog(&self) -> &Arc<CatalogView> {
        &self.catalog
    }

    fn get_size(&self) -> TaskSize {
        TaskSize::Large
    }

    async fn call_owner(&self, caller: &Arc<PartCaller>) -> Result<()> {
        (self.ask_part)(caller.owner.key, caller.run_indexes.clone()).await
    }
}

impl Scatter {
    /// Calls `ask_part` until it has succeeded for each of the foreign `runs`, or no holder of that run
    /// is left. It may succeed more than once for a run.
    pub async fn ask_parts<'a>(&self, runs: Vec<RunView>, ask_part: &'a AskPart<'a>) {
        let run_indexes = Vec::from_iter(0..runs.len());
        let question =
            Question { catalog: CatalogView::default().create_subset(runs).into(), ask_part };
        let division = self.divide_runs(&question.catalog, &run_indexes, &[]);
        join_all(self.start_parts(&division, &question, Scope::ALL, &SetOnce::new())).await;
    }
}
