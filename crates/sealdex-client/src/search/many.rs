//! Several searches of one caller, which join batches together.

use std::ops::ControlFlow;
use std::sync::Arc;

use futures::future::{Either, join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use rand::seq::SliceRandom;

use super::dispatch::MAX_BATCH_SEARCHES;
use super::outdated::search_current_documents;
use super::request::{PreparedSearch, SearchRequest};
use super::results::SearchResults;
use crate::client::Components;
use crate::{Client, Result};

impl Client {
    /// Like [`Self::search`] for each of `requests`, but with shared messages.
    ///
    /// If a request is invalid, none runs. Otherwise the stream has one item for each request, in
    /// order. Searches run as the stream is read, so they need not see the same snapshot.
    pub fn search_many(
        &self,
        requests: impl IntoIterator<Item = SearchRequest>,
    ) -> Result<BoxStream<'static, Result<SearchResults>>> {
        let searches = requests.into_iter().enumerate().map(|(index, request)| {
            let search = PreparedSearch::new(&self.0.cluster.keys, request).map(Arc::new);
            search.map_err(|error| error.with_field_prefix(format_args!("searches[{index}]")))
        });
        let steps = stream::iter(searches.collect::<Result<Vec<_>>>()?).chunks(MAX_BATCH_SEARCHES);
        let client = self.clone();
        let results = steps.then(move |searches| run_step(client.clone(), searches)).flatten();
        // Only a running search knows that a prefix is too short for the collection.
        let results = results.enumerate().map(|(index, result)| {
            result.map_err(|error| error.with_field_prefix(format_args!("searches[{index}]")))
        });
        Ok(results.boxed())
    }
}

/// Runs the small ones of `searches` in one batch. The large ones run in turn as the stream is read.
async fn run_step(
    client: Client,
    searches: Vec<Arc<PreparedSearch>>,
) -> impl Stream<Item = Result<SearchResults>> {
    let mut outcomes = Vec::from_iter(searches.iter().map(|_| None));
    let Components { snapshots, searcher, .. } = &*client.0;
    let epoch = snapshots.get_migration_epoch();
    // Servers see the order within a batch, and the caller's order is often that of the keywords.
    let mut indexes =
        Vec::from_iter((0..searches.len()).filter(|&index| searches[index].is_batchable));
    indexes.shuffle(&mut rand::rng());
    // A search that is not admitted here asks again when the stream is read.
    if !indexes.is_empty()
        && let Ok(_permit) = snapshots.routing.waits.admit_search()
    {
        let shuffled = Vec::from_iter(indexes.iter().map(|&index| searches[index].clone()));
        let batched = match searcher.join_batch(&shuffled, None).await {
            // The batch was only a barrier, and the parts share messages if they run together.
            Ok(all) if snapshots.get_cached_catalog().is_partitioned() => {
                let started = shuffled.iter().zip(all);
                join_all(
                    started
                        .map(|(search, next)| searcher.search_in_foreground(search, next).boxed()),
                )
                .await
            }
            Ok(all) => all.into_iter().map(|next| Ok(ControlFlow::Continue(next))).collect(),
            Err(error) => indexes.iter().map(|_| Err(error.clone())).collect(),
        };
        indexes.into_iter().zip(batched).for_each(|(index, next)| outcomes[index] = Some(next));
    }
    stream::iter(searches.into_iter().zip(outcomes)).then(move |(search, outcome)| {
        let client = client.clone();
        async move {
            let _permit = client.0.snapshots.routing.waits.admit_search()?;
            let searcher = &client.0.searcher;
            let first_attempt = match outcome {
                Some(progress) => Either::Left(searcher.finish_search(&search, progress?)),
                None => Either::Right(searcher.run_search(&search).boxed()),
            };
            search_current_documents(&client, &search, epoch, first_attempt).await
        }
    })
}
