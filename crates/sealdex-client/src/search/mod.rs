//! Searches. Each goes through these stages:
//!
//! 1. [`request`] validates it.
//! 2. [`plan`] chooses its s-terms.
//! 3. [`scan`] finds candidates in each run.
//! 4. [`probe`] settles the remaining terms.
//! 5. [`matches`](mod@matches) drops deleted documents, adds the [`tail`], and checks phrases.
//! 6. [`page`] selects a page.
//! 7. [`results`] looks up the IDs.
//!
//! [`searcher`] calls them. Concurrent searches share a barrier and all messages: [`dispatch`] forms
//! their batches, and [`batch`] runs stages 3 and 4 on every run.

mod batch;
mod cursor;
mod dispatch;
mod formula;
mod list_cache;
mod many;
mod matches;
mod page;
mod plan;
mod probe;
mod request;
mod results;
mod round;
mod scan;
mod searcher;
mod tail;
mod trace;

use std::sync::Arc;

pub use cursor::SortOrder;
use request::PreparedSearch;
pub use request::SearchRequest;
pub use results::{IdBatch, SearchResults};
pub(crate) use searcher::Searcher;
pub use trace::TraceMessage;

use crate::{Client, Result};

impl Client {
    /// Finds exactly the documents that match `request` after every update that was acknowledged
    /// before the call.
    pub async fn search(&self, request: SearchRequest) -> Result<SearchResults> {
        let search = Arc::new(PreparedSearch::new(&self.0.cluster.keys, request)?);
        let batched = match search.runs_alone {
            true => None,
            false => {
                self.0.searcher.join_batch(std::slice::from_ref(&search)).await?.swap_remove(0)
            }
        };
        self.0.searcher.finish_search(&search, batched).await
    }
}
