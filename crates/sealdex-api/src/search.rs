//! The request and the reply of `POST /v1/search`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::hits::{Hit, HitPart};

/// All given conditions must hold, and at least one must select documents without excluding them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchBody {
    /// A document must have all of these. Each is one label or word, with no operators.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keywords: Option<Vec<String>>,
    /// A document must have all of these as labels. No text matches one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub labels: Option<Vec<String>>,
    /// A document must have at least one keyword of each group.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub any_of: Option<Vec<Vec<String>>>,
    /// A document must have none of these.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exclude: Option<Vec<String>>,
    /// The query language: `client:acme (lease OR rent) -draft "force majeure" indemn* a w/5 b`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub query: Option<String>,
    /// Lets every word match its other forms, as `lease~` does in `query`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stemming: Option<bool>,
    /// The language of those forms: `english`, the default, `french`, `german` or `spanish`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub language: Option<String>,
    /// A document must be a file whose source is under this directory, such as `host:/cases/`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// A document must be a member of the mailbox or archive with this ID.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub container_id: Option<String>,
    /// Only the family of this message or attachment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub family_id: Option<String>,
    /// Also returns each document that is in the family of a match: its message and all attachments.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub include_family: Option<bool>,
    /// Only these of the results. It applies after `include_family`, and before `deduplicate`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ids: Option<Vec<String>>,
    /// Of the matches that are equal files or messages, returns and counts only one,
    /// and lists the others in `duplicates`. Not in a multi-search.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deduplicate: Option<bool>,
    /// The page size. Without it, every ID is returned.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    /// The cursor of the previous page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// With `false`, the total is not computed, so a page of a phrase reads fewer documents.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<bool>,
    /// `relevance` for the best match first, `date` for the newest, or a label field with its direction,
    /// as in `amount:desc`. Without it, pages follow a fixed order that has no meaning.
    #[schema(value_type = Option<String>, pattern = "^(relevance|date|.+:(asc|desc))$")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sort: Option<SortKey>,
    /// Adds `hits` to the reply, with these parts. A page then has at most 1,000 matches.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub include: Option<Vec<HitPart>>,
    /// The most excerpts of each hit: 2 by default, and at most 10.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excerpt_count: Option<usize>,
    /// Label fields, such as `client`, whose commonest values among all matches are counted in
    /// `facets`. `date.year` and `date.month` count the documents' dates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets: Option<Vec<String>>,
    /// The most values of each facet: 100 by default, and at most 10,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facet_limit: Option<usize>,
    /// Also list the label fields of all matches in `fields`. The query `*` matches every document.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub list_fields: Option<bool>,
    /// If nothing matches, search for each required term by itself, to fill `unmatched_terms`.
    /// Also fill `suggested_query` and `hints`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub explain: Option<bool>,
    /// After an upgrade, search whole words among those that the older version read from each file,
    /// instead of waiting until the files are indexed again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allow_outdated: Option<bool>,
    /// Also return the messages that the servers saw.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace: Option<bool>,
}

/// What a search's results are ordered by.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum SortKey {
    /// Newest first, and documents without a date last.
    Date,
    /// The best match first, by BM25 with more weight for the file name, the subject and the opening words.
    Relevance,
    /// By the values of a label field.
    Field { name: String, is_descending: bool },
}

impl TryFrom<String> for SortKey {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.rsplit_once(':').unwrap_or((&text, "")) {
            ("date", "desc") | ("date", "") => Ok(Self::Date),
            ("relevance", "desc") | ("relevance", "") => Ok(Self::Relevance),
            (name, direction @ ("asc" | "desc")) if name != "relevance" => {
                Ok(Self::Field { name: name.into(), is_descending: direction == "desc" })
            }
            _ => Err(format!(
                "unknown sort {text:?}, expected `relevance`, `date`, or a label field with its \
                 direction, as in `amount:desc` or `amount:asc`"
            )),
        }
    }
}

impl From<SortKey> for String {
    fn from(key: SortKey) -> Self {
        match key {
            SortKey::Date => "date".into(),
            SortKey::Relevance => "relevance".into(),
            SortKey::Field { name, is_descending: true } => name + ":desc",
            SortKey::Field { name, is_descending: false } => name + ":asc",
        }
    }
}

/// The result of a search.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SearchResponse {
    /// The matches on this page.
    pub ids: Vec<String>,
    /// The other fields.
    #[serde(flatten)]
    pub summary: ReplySummary,
}

/// The fields of a reply that follow its IDs.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplySummary {
    /// The exact number of matches on all pages; null if the request set `count` to false.
    #[schema(required)]
    #[serde(deserialize_with = "Option::deserialize")]
    pub count: Option<u64>,
    /// Requests the next page; null on the last one.
    #[schema(required)]
    pub cursor: Option<String>,
    /// One for each of `ids`, in the same order. Present if the request has `include`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hits: Option<Vec<Hit>>,
    /// One for each of `ids` that stands for other matches, by ID. Present if the request set `deduplicate`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub duplicates: Option<Vec<DuplicateGroup>>,
    /// The commonest values of each field in the request's `facets`, by descending count and then by value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets: Option<BTreeMap<String, Vec<FacetValue>>>,
    /// The fields that the matches have, by descending count and then by name. Present if the
    /// request set `list_fields`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fields: Option<Vec<FieldCount>>,
    /// The required terms that match no document that the caller may read. Present if the request
    /// set `explain` and nothing matches.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unmatched_terms: Option<Vec<String>>,
    /// `query` with other spellings of words in `unmatched_terms`. Present if the caller may read
    /// texts in which those spellings are common.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub suggested_query: Option<String>,
    /// Parts of `query` that were searched as text, but may have been meant as operators. Present
    /// if the request set `explain` and there are any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hints: Vec<String>,
    /// Present if the request set `trace`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace: Option<Vec<serde_json::Value>>,
}

/// The label field whose values a [`DuplicateGroup`] lists.
pub const CUSTODIAN_FIELD: &str = "custodian";

/// The matches that are copies of one file or message.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DuplicateGroup {
    /// The copy that stands for all.
    pub id: String,
    /// The others, ascending.
    pub duplicate_ids: Vec<String>,
    /// The values of the labels `custodian:` of all, ascending.
    pub custodians: Vec<String>,
}

/// One value of a label field.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FacetValue {
    /// What follows the colon of the label.
    pub value: String,
    /// The exact number of matches with that label.
    pub count: u64,
}

/// One label field.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FieldCount {
    /// What precedes the colon of its labels.
    pub name: String,
    /// The exact number of matches with such a label.
    pub count: u64,
}
