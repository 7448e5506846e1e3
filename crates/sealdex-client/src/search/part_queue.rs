//! Combines the rounds of the parts of all coordinators' searches.
//!
//! The parts of a batch share their messages, but each ends with its own last reply
//! (`journal/decisions/search/independent-parts.md`).

use std::sync::Arc;

use futures::TryStreamExt;
use itertools::Itertools;
use sealdex_transport::Lane;
use sealdex_transport::waits::Timeline;
use smallvec::smallvec;
use tokio::sync::oneshot;

use super::batch::SearchContext;
use super::dispatch::{BatchQueue, PendingOutcomes};
use super::plan::SearchPlan;
use super::replies::{PartBatch, PartOutcome, QueuedPart};
use crate::Result;
use crate::snapshot::CatalogView;

pub(super) struct PartQueue(BatchQueue<QueuedPart, ()>);

/// A part in the queue or in a batch. Dropping this abandons it.
pub(super) struct PendingPart {
    pub outcome: oneshot::Receiver<(PartOutcome, Timeline)>,
    /// Has the error of a batch that ends without the outcome.
    pub batch: PendingOutcomes<()>,
}

impl PartQueue {
    pub fn start(context: Arc<SearchContext>) -> Self {
        let snapshots = context.snapshots.clone();
        Self(BatchQueue::start(&snapshots, move |parts: Vec<QueuedPart>| {
            let context = context.clone();
            // After an error the coordinators retry, perhaps with other runs.
            async move { execute_parts(&context, parts).await }
        }))
    }

    /// Queues the rounds of `plan` on the runs of `catalog` for the next batch.
    pub fn submit_part(
        &self,
        catalog: Arc<CatalogView>,
        plan: Arc<SearchPlan>,
    ) -> Result<PendingPart> {
        let (sender, outcome) = oneshot::channel();
        let batch = self.0.submit_searches(smallvec![QueuedPart { catalog, plan, sender }])?;
        Ok(PendingPart { outcome, batch })
    }
}

impl PendingPart {
    pub async fn receive_outcome(mut self) -> Result<PartOutcome> {
        let (outcome, timeline) = tokio::select! {
            biased;
            Ok(reply) = &mut self.outcome => reply,
            result = self.batch.receive_outcomes() => {
                result?;
                self.outcome.await?
            }
        };
        timeline.add_to_current();
        Ok(outcome)
    }
}

async fn execute_parts(context: &SearchContext, parts: Vec<QueuedPart>) -> Result<Vec<()>> {
    let catalogs = parts.iter().map(|part| &part.catalog).unique_by(|part| Arc::as_ptr(part));
    let runs = catalogs.flat_map(|part| &part.runs).filter(|view| view.run.has_segment());
    let runs = runs.unique_by(|view| view.run.segment.id).cloned();
    let union = Arc::new(parts[0].catalog.create_subset(runs.collect()));
    if !union.is_loaded() {
        Box::pin(union.load_runs(&context.snapshots.cluster)).await?;
    }
    let timeline = Timeline::default();
    let plans = parts.iter().map(|part| part.plan.clone()).collect();
    let mut executor = context.create_executor(plans, Lane::Interactive, false);
    Arc::get_mut(&mut executor).expect("the executor is new").parts =
        Some(PartBatch::new(&union, parts, timeline.clone()));
    let groups = executor.partition_runs(&union, 0..union.runs.len());
    if let (Some(batch), true) = (&executor.parts, groups.is_empty()) {
        (0..executor.plans.len()).for_each(|index| batch.finish_group(index, &mut [], 1));
    }
    timeline.observe_future(executor.search_groups(&union, groups, None).try_concat()).await?;
    Ok(vec![(); executor.plans.len()])
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use sealdex_protocol::message::{Request, ServerError};

    use super::*;
    use crate::search::request::PreparedSearch;
    use crate::search::scope::Scope;
    use crate::tests::start_cluster;
    use crate::{Body, Document, Operation, SearchRequest};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn part_without_probes_ends_although_the_second_round_of_its_batch_fails() {
        let (servers, client) = start_cluster(1).await;
        let keywords = ["left", "right"].map(String::from);
        let document = Document { id: "d".into(), keywords: keywords.to_vec(), body: Body::Empty };
        client.apply_batch(vec![Operation::Put(document)], None).await.unwrap();
        client.seal().await.unwrap();
        let catalog = client.0.snapshots.load_catalog().await.unwrap();
        catalog.load_runs(&client.0.cluster).await.unwrap();
        let has_scanned = AtomicBool::new(false);
        let refuse_second_round: sealdex_testkit::Interceptor = Arc::new(move |request| {
            let is_round = matches!(request, Request::Evaluate(requests) if !requests.is_empty());
            match is_round && has_scanned.swap(true, Ordering::Relaxed) {
                true => Box::new(|result| *result = Err(ServerError::NotFound)),
                false => Box::new(|_| {}),
            }
        });
        servers.set_interceptor(0, Some(refuse_second_round));

        let context = SearchContext::new(client.0.snapshots.clone());
        let create_part = |keyword_count: usize| {
            let keywords = keywords[..keyword_count].to_vec();
            let request = SearchRequest { keywords, ..SearchRequest::default() };
            let search = PreparedSearch::new(&client.0.cluster.keys, request).unwrap();
            let plan = context.plan_search(&search, Scope::ALL, &catalog);
            assert_eq!(plan.formula.may_need_probes(), keyword_count == 2);
            let (sender, outcome) = oneshot::channel();
            (QueuedPart { catalog: catalog.clone(), plan, sender }, outcome)
        };
        let (parts, outcomes): (Vec<_>, Vec<_>) = [1, 2].map(create_part).into_iter().unzip();
        let plan = parts[0].plan.clone();
        assert!(execute_parts(&context, parts).await.is_err());
        let [scanned, probed] = outcomes.try_into().ok().unwrap();
        let fetched = scanned.await.expect("the part waited for the second round").0.unwrap();
        assert_eq!(plan.evaluate_run(&catalog.runs[0], fetched.first()).count_ordinals(), 1);
        assert!(probed.await.is_err());
    }
}
