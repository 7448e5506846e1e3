//! Extends a search to the families of its matches.

use foldhash::HashSet;
use sealdex_text::query::{Query, Term};

use super::queries::selects_hidden_documents;
use crate::record::relation::{FamilyRole, IS_DELETED};
use crate::{Client, Result, SearchRequest};

/// Returns the query for the document `id`, if it is in a family.
pub fn build_relative_query(id: &str) -> Query {
    let roles = [FamilyRole::Parent, FamilyRole::Attachment].map(FamilyRole::build_query);
    Query::all([Query::Ids([Term::from(id)].into()), Query::any(roles)])
}

impl Client {
    /// Makes `request` also match each document in the family of a match, if its restriction allows
    /// both, and pins its snapshot. `reserve_memory` gets the bytes that this holds, as they grow.
    pub async fn include_families<E: From<crate::Error>>(
        &self,
        request: &mut SearchRequest,
        mut reserve_memory: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<(), E> {
        self.pin_snapshot(request).await?;
        let query = request.take_query()?;
        let template = SearchRequest {
            limit: None,
            cursor: None,
            sort: Default::default(),
            facets: None,
            keeps_hits: false,
            trace: false,
            ..request.clone()
        };
        let search = |query| self.search(SearchRequest { query: Some(query), ..template.clone() });
        let (mut ids, mut memory_bytes) = (HashSet::<Term>::default(), 0);
        let mut add_id = |ids: &mut HashSet<Term>, id: &str| {
            // The query, its plan and this set each have a copy.
            memory_bytes += 3 * (2 * size_of::<Term>() + id.len());
            ids.insert(id.into());
            reserve_memory(memory_bytes)
        };
        for role in [FamilyRole::Parent, FamilyRole::Attachment] {
            let mut matches = search(Query::all([query.clone(), role.build_query()])).await?;
            while let Some(batch) = matches.next_ids().await? {
                batch.iter().try_for_each(|id| add_id(&mut ids, role.get_family_id(id)))?;
            }
        }
        // A search for each family would show servers its documents, and none would show them that
        // nothing matched.
        let mut attachments = search(FamilyRole::Attachment.build_query()).await?;
        while let Some(batch) = attachments.next_ids().await?.filter(|_| !ids.is_empty()) {
            for id in batch.iter() {
                if ids.contains(FamilyRole::Attachment.get_family_id(id)) {
                    add_id(&mut ids, id)?;
                }
            }
        }
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        let is_live = selects_hidden_documents(&query).then(|| !Query::from_term(IS_DELETED));
        let relatives = Query::all([Query::Ids(ids.into())].into_iter().chain(is_live));
        request.query = Some(Query::any([query, relatives]));
        Ok(())
    }
}
