//! Searches. Each goes through these stages:
//!
//! 1. [`request`] validates it, and [`outdated`] delays it if documents are not indexed for it yet.
//! 2. [`plan`] chooses its s-terms.
//! 3. [`scan`] finds candidates in each run.
//! 4. [`probe`] settles the remaining terms.
//! 5. [`matches`](mod@matches) drops deleted documents, adds the [`tail`], and checks the phrases that
//!    [`prefilter`] leaves open.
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
mod outdated;
mod page;
mod plan;
mod prefilter;
mod probe;
mod request;
mod results;
mod round;
mod scan;
mod searcher;
mod tail;
mod trace;

use std::sync::Arc;

pub(crate) use batch::SearchContext;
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
        let epoch = self.0.snapshots.get_current_epoch();
        let first_attempt = self.0.searcher.run_search(&search);
        outdated::search_current_documents(self, &search, epoch, first_attempt).await
    }
}
