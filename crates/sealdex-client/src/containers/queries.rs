//! Selects containers and members by their index terms and IDs.

use sealdex_protocol::limits::MAX_ID_BYTES;
use sealdex_text::query::Query;
use sealdex_text::term::HAS_MEMBERS;

use crate::record::relation::{
    HAS_PENDING_CHANGE, HAS_PENDING_SPLIT, IS_CONTAINER, IS_DELETED, IS_MEMBER, MEMBER_SEPARATOR,
    ROLE_TERMS, build_container_term,
};

/// Returns the query for the members of the container `id`.
pub fn build_member_query(id: &str) -> Query {
    select_members(id, &[IS_MEMBER])
}

/// Returns the query for those members of `id`, deleted or not, that have any of `terms`.
pub(super) fn select_members(id: &str, terms: &[&str]) -> Query {
    Query::all([Query::Term(build_container_term(id)), select_any(terms)])
}

/// Returns the IDs that the member `key` may have, in the order of preference. The second is for
/// a key that is too long, or whose first ID belongs to another document.
pub(super) fn list_member_ids(
    container_id: &str,
    key: &str,
) -> impl Iterator<Item = String> + use<> {
    let ids = [key, &format!("{:032x}", hash_member_key(key))]
        .map(|key| format!("{container_id}{MEMBER_SEPARATOR}{key}"));
    ids.into_iter().filter(|id| id.len() <= MAX_ID_BYTES)
}

pub(super) fn hash_member_key(key: &str) -> u128 {
    u128::from_le_bytes(*blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("32 bytes"))
}

pub(super) fn select_any(terms: &[&str]) -> Query {
    Query::any(terms.iter().copied().map(Query::from_term))
}

/// Returns the query for the files with several members that nobody has tried to split.
pub(super) fn select_stored_containers() -> Query {
    Query::all([Query::from_term(HAS_MEMBERS), !select_any(&ROLE_TERMS)])
}

/// Returns the query for the containers whose members have to be stored or changed.
pub(super) fn select_unfinished_containers() -> Query {
    Query::any([select_stored_containers(), Query::from_term(HAS_PENDING_CHANGE)])
}

/// Returns the query for the containers that lack members.
pub(super) fn select_unexpanded_containers() -> Query {
    Query::any([select_stored_containers(), Query::from_term(HAS_PENDING_SPLIT)])
}

/// Returns the query for the containers and deleted members, which a search omits like walled documents.
pub(crate) fn select_hidden_documents() -> Query {
    select_any(&[IS_CONTAINER, IS_DELETED])
}

/// Whether `query` asks for those: it names roles or pending changes, which no user can spell, or
/// only lists a directory, whose files the containers are.
pub(crate) fn selects_hidden_documents(query: &Query) -> bool {
    let has_prefix = |leaf: &Query, prefixes: &[&str]| matches!(leaf, Query::Term(term) if prefixes.iter().any(|prefix| term.starts_with(prefix)));
    has_prefix(query, &["S:"]) || query.has_leaf(|leaf| has_prefix(leaf, &["R:", "Q:"]))
}
