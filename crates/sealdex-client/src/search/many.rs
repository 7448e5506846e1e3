//! Several searches of one caller, which run in consecutive steps of bounded cost.

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};

use super::dispatch::SearchGroup;
use super::request::PreparedSearch;
use super::{SearchRequest, SearchResults};
use crate::{Client, Result};

enum Step {
    Batched(SearchGroup),
    Large(PreparedSearch),
}

impl Client {
    /// Like [`Self::search`] for each of `requests`, but with shared messages.
    ///
    /// If a request is invalid, none runs. Otherwise the stream has one item for each request, in
    /// order. Searches run as the stream is read, so they need not see the same snapshot.
    pub fn search_many(
        &self,
        requests: impl IntoIterator<Item = SearchRequest>,
    ) -> Result<BoxStream<'static, Result<SearchResults>>> {
        let (cluster, catalog) = (&self.0.cluster, self.0.snapshots.get_cached_catalog());
        let (server_count, mut steps) = (cluster.count_scaling_servers(), Vec::new());
        for (index, request) in requests.into_iter().enumerate() {
            let search = PreparedSearch::new(&cluster.keys, request)
                .map_err(|error| error.with_field_prefix(format_args!("searches[{index}]")))?;
            match (search.estimate_batched_cost(&catalog, server_count), steps.last_mut()) {
                (None, _) => steps.push(Step::Large(search)),
                (Some(cost), Some(Step::Batched(group))) if !group.is_full(server_count) => {
                    group.add_search(search, cost);
                }
                (Some(cost), _) => steps.push(Step::Batched(SearchGroup::new(search, cost))),
            }
        }
        let client = self.clone();
        let run_step = move |step| run_step(client.clone(), step).map(stream::iter);
        Ok(stream::iter(steps).then(run_step).flatten().boxed())
    }
}

/// Returns one result for each search of `step`, also if it fails.
async fn run_step(client: Client, step: Step) -> Vec<Result<SearchResults>> {
    let mut group = match step {
        Step::Batched(group) => group,
        Step::Large(search) => return vec![client.run_large_search(search).await],
    };
    let swap_targets = shuffle_items(&mut group.searches);
    let mut results: Vec<_> = match async { client.0.searcher.queue_group(group)?.await? }.await {
        Ok(results) => results.into_iter().map(Ok).collect(),
        Err(error) => std::iter::repeat_n(error, swap_targets.len()).map(Err).collect(),
    };
    restore_order(&mut results, &swap_targets);
    results
}

/// Servers see the order within a batch, and the caller's order is often that of the keywords.
/// Returns the index with which each item was swapped.
fn shuffle_items<T>(items: &mut [T]) -> Vec<usize> {
    let swap_targets = Vec::from_iter((0..items.len()).map(|index| rand::random_range(0..=index)));
    swap_targets.iter().enumerate().for_each(|(index, &target)| items.swap(index, target));
    swap_targets
}

fn restore_order<T>(items: &mut [T], swap_targets: &[usize]) {
    swap_targets.iter().enumerate().rev().for_each(|(index, &target)| items.swap(index, target));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shuffle_changes_the_order_reversibly() {
        let mut items = Vec::from_iter(0..100);
        let swap_targets = shuffle_items(&mut items);
        assert!(!items.is_sorted());
        restore_order(&mut items, &swap_targets);
        assert_eq!(items, Vec::from_iter(0..100));
    }
}
