//! Searches the updates that are not in a run yet.

use foldhash::HashSet;
use sealdex_text::query::Query;

use super::request::PreparedSearch;
use crate::record::Record;
use crate::snapshot::{HashedRecord, Snapshot};

pub(super) fn find_tail_matches(snapshot: &Snapshot, search: &PreparedSearch) -> Vec<HashedRecord> {
    let mut matches = Vec::new();
    snapshot.tail.visit_matches(&search.query, |hash, record| {
        matches.push(HashedRecord { hash, record: record.clone() });
    });
    let mut denied = search.restriction.iter_denied().peekable();
    if !matches.is_empty() && denied.peek().is_some() {
        let is_denied = create_wall_test(denied);
        matches.retain(|hashed| !is_denied(&hashed.record));
    }
    matches
}

/// Returns a test for any of `denied` whose time does not grow with the number of plain terms.
fn create_wall_test<'a>(denied: impl Iterator<Item = &'a Query>) -> impl Fn(&Record) -> bool {
    let mut terms = HashSet::default();
    let mut others = Vec::new();
    for query in denied {
        match query {
            Query::Term(term) => _ = terms.insert(term.as_bytes()),
            _ => others.push(query),
        }
    }
    move |record| {
        record.get_header().iter_keywords().any(|keyword| terms.contains(keyword))
            || others.iter().any(|query| record.matches(query))
    }
}
