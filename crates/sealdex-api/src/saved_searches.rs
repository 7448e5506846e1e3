//! The requests and the replies of `/v1/saved-searches`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SaveSearchBody {
    /// Its present matches count as seen, unless the search already has this query and `include_family`.
    pub query: String,
    /// Also selects each document that is in the family of a match.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_family: bool,
    /// How many seen matches it can record: 10,000 by default, and at most 100,000.
    pub max_matches: Option<u32>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SavedSearchResponse {
    pub name: String,
    pub query: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_family: bool,
    pub max_matches: u32,
    /// When its matches were last marked as seen, in RFC 3339.
    pub seen_at: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SavedSearchListResponse {
    /// Ascending by name.
    pub saved_searches: Vec<SavedSearchResponse>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMatchesBody {
    /// The most IDs to return. The default and the maximum is the search's `max_matches`.
    pub limit: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewMatchesResponse {
    /// Some or all of the new matches, ascending. A match is new unless it was seen with its present file.
    pub ids: Vec<String>,
    /// The number of all new matches.
    pub new_count: u64,
    /// The number of all matches. Those beyond `max_matches` stay new.
    pub count: u64,
    pub max_matches: u32,
    /// Marks exactly `ids` as seen, once it is sent to `/v1/saved-searches/{name}/seen`.
    pub receipt: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MarkSeenBody {
    /// From a listing of the new matches.
    pub receipt: String,
}
