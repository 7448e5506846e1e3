//! Tells how common words are among the texts that a caller may see, without a request to servers.

use std::sync::Arc;

use futures::FutureExt;
use sealdex_text::query::Query;
use sealdex_text::term::Term;

use super::ranking::MIN_SAMPLE_TEXTS;
use super::{LargeSearchLimit, PreparedSearch, SearchRequest, SortOrder};
use crate::snapshot::run_on_large_runtime;
use crate::{Client, Restriction, Result};

/// Unlike the weights of a ranking, a suggestion needs to tell rare words from absent ones.
const MIN_COUNTED_TEXTS: u64 = 16 * MIN_SAMPLE_TEXTS;

impl Client {
    /// Returns, for each of the folded `words`, the sampled texts that have it twice, early or in a
    /// title. The sample is from a recent snapshot, and follows from the texts that `restriction`
    /// allows alone.
    pub async fn count_sampled_texts(
        &self,
        words: Vec<Term>,
        restriction: Restriction,
        caller_limit: Option<Arc<LargeSearchLimit>>,
    ) -> Result<Vec<u64>> {
        let request = SearchRequest {
            query: Some(Query::from_constant(false)),
            sort: SortOrder::Relevance,
            restriction,
            caller_limit,
            ..SearchRequest::default()
        };
        let mut search = PreparedSearch::new(&self.0.cluster.keys, request)?;
        search.ranked.as_mut().and_then(Arc::get_mut).expect("the search is new").set_words(words);
        let (searcher, search) = (self.0.searcher.clone(), Arc::new(search));
        let counts =
            async move { searcher.count_prominent_texts(&search, MIN_COUNTED_TEXTS).await };
        run_on_large_runtime(counts.boxed()).await
    }
}
