//! Counts the hits of many search terms in one snapshot.

mod tally;

use futures::StreamExt;
use sealdex_text::field_values::{FieldTest, ValueRange};
use sealdex_text::fields::parse_field_name;
use sealdex_text::query::Query;

use self::tally::Tally;
pub use self::tally::{GroupedCounts, HitCounts};
use crate::cluster::run_blocking;
use crate::limits::MAX_REPORT_GROUPS;
use crate::record::relation::FamilyRole;
use crate::search::MatchSet;
use crate::{Client, Error, FacetRequest, Result, SearchRequest};

/// Each further attempt needs a value of the field that is new since the previous one began.
const MAX_ATTEMPTS: usize = 4;

/// The result of [`Client::report_terms`].
pub struct TermReport {
    /// The index of the snapshot.
    pub log_index: u64,
    /// The values of the field, ascending. The group after the last has the documents without any.
    pub group_values: Vec<String>,
    /// The searched documents, as if each were a hit of one term.
    pub documents: GroupedCounts,
    /// The hits of any term. Its unique hits are those of only one.
    pub total: GroupedCounts,
    /// For each term. Only [`Error::InvalidInput`] and [`Error::TooLarge`] are a term's own error.
    pub terms: Vec<Result<GroupedCounts>>,
}

impl Client {
    /// Counts the matches of each of `terms` among those of `scope`, also for each value of the label
    /// field `group_by`. If it `deduplicates`, copies count as one document that has the matches and the
    /// values of all. `reserve_memory` gets the bytes that this holds.
    pub async fn report_terms<E: From<Error>>(
        &self,
        mut scope: SearchRequest,
        terms: &[Query],
        group_by: Option<&str>,
        deduplicates: bool,
        mut reserve_memory: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<TermReport, E> {
        let query = scope.take_query()?;
        if deduplicates {
            self.check_duplicate_keys().await?;
        }
        let field = group_by.map(parse_field_name).transpose();
        let field =
            field.map_err(|error| Error::from_input("group_by", format!("is invalid: {error}")))?;
        let search = |query| SearchRequest { query: Some(query), ..scope.clone() };
        let narrow = |condition| search(Query::all([query.clone(), condition]));
        for _ in 0..MAX_ATTEMPTS {
            let mut values = Vec::new();
            let mut group_searches = Vec::new();
            if let Some(field) = &field {
                values = self.list_group_values(field, search(query.clone())).await?;
                group_searches
                    .extend(values.iter().map(|value| narrow(build_group_query(field, value))));
            }
            let facets = field.as_ref().map(|field| request_facet(field));
            let documents = SearchRequest { facets, ..search(query.clone()) };
            let families =
                [FamilyRole::Parent, FamilyRole::Attachment].map(|role| search(role.build_query()));
            let searches = [documents]
                .into_iter()
                .chain(families)
                .chain(group_searches)
                .chain(terms.iter().cloned().map(narrow));
            let (snapshot, sets) = self.search_one_snapshot(searches.collect()).await?;
            let (log_index, snapshot) = (snapshot.index, Some(snapshot));
            self.check_idle_matches(&mut SearchRequest { snapshot, ..search(query.clone()) })
                .await?;
            let mut sets = std::pin::pin!(sets);
            let mut read_set = async || sets.next().await.expect("each search has a result");

            let documents: MatchSet = read_set().await?;
            let mut facets =
                documents.facets.iter().flat_map(|facets| facets.values.iter().flatten());
            if facets.any(|facet| values.binary_search(&facet.name).is_err()) {
                continue;
            }
            reserve_memory(Tally::estimate_memory(
                documents.count_matches() * (1 + usize::from(deduplicates)),
                terms.len(),
                values.len(),
            ))?;
            let (parents, attachments) = (read_set().await?, read_set().await?);
            let create = move || Tally::new(&documents, &parents, &attachments, deduplicates);
            let mut tally = run_blocking(usize::MAX, create).await?;
            for _ in &values {
                let set = read_set().await?;
                tally = run_blocking(usize::MAX, move || tally.add_group(&set)).await?;
            }
            let mut errors = Vec::new();
            for _ in terms {
                let (set, error) = match read_set().await {
                    Err(error @ (Error::InvalidInput { .. } | Error::TooLarge { .. })) => {
                        (None, Some(error))
                    }
                    result => (Some(result?), None),
                };
                errors.push(error);
                tally = run_blocking(usize::MAX, move || tally.add_term(set.as_ref())).await?;
            }
            let (documents, total, counts) =
                run_blocking(usize::MAX, move || tally.finish()).await?;
            let terms =
                errors.into_iter().zip(counts).map(|(error, counts)| error.map_or(Ok(counts), Err));
            return Ok(TermReport {
                log_index,
                group_values: values,
                documents,
                total,
                terms: terms.collect(),
            });
        }
        Err(Error::Overloaded { reason: "updates keep adding values to the field group_by".into() }
            .into())
    }

    /// Returns the ascending values of `field` among the matches of `search`.
    async fn list_group_values(&self, field: &str, search: SearchRequest) -> Result<Vec<String>> {
        let search = SearchRequest { limit: Some(0), facets: Some(request_facet(field)), ..search };
        let results = self.search(search).await?;
        let facets = results.facets().into_iter().flat_map(|facets| facets.values.iter().flatten());
        let mut values = Vec::from_iter(facets.map(|facet| facet.name.clone()));
        if values.len() > MAX_REPORT_GROUPS {
            let reason = format!(
                "has over {MAX_REPORT_GROUPS} values; narrow the query, or use another field"
            );
            return Err(Error::from_input("group_by", reason));
        }
        values.sort_unstable();
        Ok(values)
    }
}

fn request_facet(field: &str) -> FacetRequest {
    FacetRequest { fields: vec![field.into()], limit: MAX_REPORT_GROUPS + 1, lists_fields: false }
}

/// Returns the query for the documents that the facet of `field` counts under `value`.
fn build_group_query(field: &str, value: &str) -> Query {
    Query::Exists(Some(
        FieldTest { name: field.into(), range: Some(ValueRange::Equal(value.into())) }.into(),
    ))
}
