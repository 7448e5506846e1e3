//! The matches of a query that a deletion leaves: texts with several messages, of which only some may
//! match, and documents whose match depends on content that is not indexed or may be misread.

use sealdex_text::query::Query;
use sealdex_text::term::{HAS_MEMBERS, HAS_WARNING};

use crate::cluster::run_blocking;
use crate::record::exclude_misread_text;
use crate::{Client, Restriction, Result, SearchRequest};

/// A record can have tens of megabytes.
const MAX_CONCURRENT_RECORDS: usize = 4;

impl Client {
    /// Returns the ascending IDs of the matches of `query` that may not match as a whole.
    pub async fn list_partial_matches(
        &self,
        query: &Query,
        restriction: Restriction,
    ) -> Result<Vec<String>> {
        // All members share the labels, which reindexing does not change.
        if !query.has_leaf(Query::depends_on_analysis) {
            return Ok(Vec::new());
        }
        let depends_on_text = exclude_misread_text(query, &[]) != *query;
        let markers = [HAS_MEMBERS].into_iter().chain(depends_on_text.then_some(HAS_WARNING));
        let certain = query.exclude_cut_passages();
        let reasons = markers.map(Query::from_term).chain((certain != *query).then(|| !certain));
        let candidates = Query::all([query.clone(), Query::any(reasons)]);
        let request =
            SearchRequest { query: Some(candidates), restriction, ..SearchRequest::default() };
        let mut partial_ids = Vec::new();
        for ids in self.search(request).await?.collect_ids().await?.chunks(MAX_CONCURRENT_RECORDS) {
            let mut documents = self.get_documents(ids).await?;
            let query = query.clone();
            let select_partial = move || {
                documents.retain(|document| !document.record.certainly_matches(&query));
                Vec::from_iter(documents.into_iter().map(|document| document.id))
            };
            partial_ids.extend(run_blocking(usize::MAX, select_partial).await?);
        }
        partial_ids.sort_unstable();
        Ok(partial_ids)
    }
}
