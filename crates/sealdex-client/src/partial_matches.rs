//! Mailboxes and archives of which only some members match a query. A deletion leaves them.

use sealdex_text::query::Query;
use sealdex_text::term::HAS_MEMBERS;

use crate::cluster::run_blocking;
use crate::{Client, Restriction, Result, SearchRequest};

/// The record of a mailbox can have tens of megabytes.
const MAX_CONCURRENT_RECORDS: usize = 4;

impl Client {
    /// Returns the ascending IDs of the matches of `query` that have a member which does not match.
    pub async fn list_partial_matches(
        &self,
        query: &Query,
        restriction: Restriction,
    ) -> Result<Vec<String>> {
        let containers = Some(Query::all([query.clone(), Query::from_term(HAS_MEMBERS)]));
        let request = SearchRequest { query: containers, restriction, ..SearchRequest::default() };
        let mut partial_ids = Vec::new();
        for ids in self.search(request).await?.collect_ids().await?.chunks(MAX_CONCURRENT_RECORDS) {
            let mut documents = self.get_documents(ids).await?;
            let query = query.clone();
            let select_partial = move || {
                documents.retain(|document| !document.record.matches_in_all_members(&query));
                Vec::from_iter(documents.into_iter().map(|document| document.id))
            };
            partial_ids.extend(run_blocking(usize::MAX, select_partial).await?);
        }
        partial_ids.sort_unstable();
        Ok(partial_ids)
    }
}
