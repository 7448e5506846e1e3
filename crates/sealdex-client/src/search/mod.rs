//! Searches. Each goes through these stages:
//!
//! 1. [`request`] validates it, and [`outdated`] delays it if documents are not indexed for it yet.
//! 2. [`plan`] orders its terms, and [`scope`] chooses its shards.
//! 3. [`execute`] scans and probes each segment for the terms that are not resident.
//!    The same rounds begin the reads of a [`text_plan`], and [`text`] completes them.
//! 4. [`mask`] evaluates the plan, and drops deleted and walled documents.
//! 5. [`tail`] checks the phrases of unsealed documents, which completes the [`matches`](mod@matches).
//! 6. A [`collector`] counts them, or selects a page, for which [`ranking`] may score them.
//! 7. [`results`] looks up the IDs, or [`versions`] reads the records.
//!
//! [`searcher`] calls them. Concurrent searches share a barrier and all messages: [`dispatch`] forms
//! their batches, and [`batch`] gives each batch its snapshot.
//!
//! [`evaluate`] runs stages 3 to 6 on one part of the snapshot. If gateways divide the runs, [`scatter`]
//! has the owners do that for the other parts.

mod batch;
mod candidates;
mod collector;
mod cursor;
mod dispatch;
mod duplicates;
mod evaluate;
mod execute;
mod many;
mod mask;
mod matched_version;
mod matches;
mod one_snapshot;
mod outdated;
mod pacing;
mod part_queue;
mod permits;
mod plan;
mod prefetch;
mod ranking;
mod replies;
mod request;
mod results;
mod round;
mod samples;
mod scatter;
mod scope;
mod searcher;
mod tail;
mod text;
mod text_plan;
mod trace;
mod versions;
mod word_counts;
mod workload;

use std::sync::Arc;

pub(crate) use batch::{CandidateSource, SearchContext};
pub use collector::{FacetCount, FacetRequest, Facets};
pub use cursor::{FieldOrder, SortOrder};
pub use duplicates::Duplicates;
pub use matched_version::MatchedVersion;
pub(crate) use one_snapshot::{DocumentKey, MatchSet};
pub use permits::LargeSearchLimit;
use request::PreparedSearch;
pub use request::SearchRequest;
pub use results::{IdBatch, SearchResults};
pub(crate) use searcher::Searcher;
pub use trace::TraceMessage;

use crate::{Client, Result};

impl Client {
    /// Returns the number of searches for which this client has sent a scan or a probe.
    pub fn count_server_searches(&self) -> u64 {
        self.0.searcher.server_search_count.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Whether facets and relevance wait for merges that rewrite the segments of an earlier release.
    pub fn has_previous_segments(&self) -> bool {
        let catalog = self.0.snapshots.get_cached_catalog();
        catalog
            .runs
            .iter()
            .any(|run| run.run.has_segment() && !run.has_current_format() && !run.is_outdated())
    }

    /// Finds exactly the documents that match `request` after every update that was acknowledged
    /// before the call.
    pub async fn search(&self, request: SearchRequest) -> Result<SearchResults> {
        self.run_prepared_search(PreparedSearch::new(&self.0.cluster.keys, request)?).await
    }

    async fn run_prepared_search(&self, search: PreparedSearch) -> Result<SearchResults> {
        let _permit = self.0.snapshots.routing.waits.admit_search()?;
        let search = Arc::new(search);
        let epoch = self.0.snapshots.get_migration_epoch();
        let first_attempt = self.0.searcher.run_search(&search);
        outdated::search_current_documents(self, &search, epoch, first_attempt).await
    }
}
