//! The facets of a search, in the request and in the reply.

use std::collections::BTreeMap;

use sealdex_api::{FacetValue, FieldCount, SearchBody};
use sealdex_client::{FacetCount, FacetRequest, Facets};

use crate::error::ApiError;

const DEFAULT_FACET_LIMIT: usize = 100;

/// Returns `None` if `body` asks for no count besides that of the matches.
pub(crate) fn build_facet_request(body: &SearchBody) -> Result<Option<FacetRequest>, ApiError> {
    let lists_fields = body.list_fields == Some(true);
    match (&body.facets, body.facet_limit) {
        (None, Some(_)) => Err(ApiError::invalid_input("facet_limit needs facets")),
        (_, Some(0)) => Err(ApiError::invalid_input("facet_limit must be at least 1")),
        (None, None) if !lists_fields => Ok(None),
        (fields, limit) => Ok(Some(FacetRequest {
            fields: fields.clone().unwrap_or_default(),
            limit: limit.unwrap_or(DEFAULT_FACET_LIMIT),
            lists_fields,
        })),
    }
}

/// Which counts a reply has.
pub(crate) struct FacetNames {
    /// As the request spells them.
    fields: Option<Vec<String>>,
    lists_fields: bool,
}

impl FacetNames {
    pub fn new(body: &SearchBody) -> Self {
        Self { fields: body.facets.clone(), lists_fields: body.list_fields == Some(true) }
    }

    pub fn format_values(&self, facets: &Facets) -> Option<BTreeMap<String, Vec<FacetValue>>> {
        let convert =
            |next: &FacetCount| FacetValue { value: next.name.clone(), count: next.count };
        let values = facets.values.iter().map(|counts| counts.iter().map(convert).collect());
        Some(self.fields.as_ref()?.iter().cloned().zip(values).collect())
    }

    pub fn format_fields(&self, facets: &Facets) -> Option<Vec<FieldCount>> {
        let convert = |next: &FacetCount| FieldCount { name: next.name.clone(), count: next.count };
        self.lists_fields.then(|| facets.fields.iter().map(convert).collect())
    }
}
