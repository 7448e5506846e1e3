//! Keeps an export from handing over what its query withholds by a label, as in `NOT tag:privileged`.
//!
//! A label is on one document. So the query still matches that document's copies, of which a
//! deduplicated review has shown only one, and a message that has the label only as an unverified one.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};

use sealdex_api::CUSTODIAN_FIELD;
use sealdex_client::{Client, SearchRequest, build_unverified_label};
use sealdex_text::query::Query;
use sealdex_text::term::is_internal;

use crate::error::ApiError;

/// These say where a copy is, so they differ between copies.
const LOCATION_FIELDS: [&str; 2] = [CUSTODIAN_FIELD, "folder"];

/// Returns the labels by which `query` withholds documents, and the query that does not.
fn remove_withholding_labels(query: &Query) -> (BTreeSet<String>, Query) {
    let labels = RefCell::new(BTreeSet::new());
    let relaxed = query.replace_leaves(&|leaf, is_positive| match leaf {
        Query::Term(term)
            if !is_positive
                && !is_internal(term.as_bytes())
                && term
                    .split_once(':')
                    .is_some_and(|(name, _)| !LOCATION_FIELDS.contains(&name)) =>
        {
            labels.borrow_mut().insert(term.to_string());
            Query::from_constant(false)
        }
        _ => leaf.clone(),
    });
    (labels.into_inner(), relaxed)
}

/// Fails if one of the `exported_ids` may have a label by which `search` withholds documents. If the
/// export `deduplicates`, that includes the labels of its copies. `unselected_ids` are the other matches.
pub(crate) async fn check_withheld_labels(
    client: &Client,
    search: &SearchRequest,
    (exported_ids, unselected_ids): (&HashSet<&str>, &HashSet<String>),
    deduplicates: bool,
) -> Result<(), ApiError> {
    let Some(query) = &search.query else { return Ok(()) };
    let (labels, relaxed) = remove_withholding_labels(query);
    if labels.is_empty() {
        return Ok(());
    }
    let list_versions =
        |query| client.search_versions(SearchRequest { query: Some(query), ..search.clone() });
    // The query does not match these if the unverified labels count.
    let strict = query.replace_leaves(&|leaf, is_positive| match leaf {
        Query::Term(term) if !is_positive && labels.contains(term.as_str()) => {
            Query::any([leaf.clone(), Query::from_label(&build_unverified_label(term))])
        }
        _ => leaf.clone(),
    });
    let unverified =
        Query::any(labels.iter().map(|label| Query::from_label(&build_unverified_label(label))));
    let names = Vec::from_iter(labels.iter().map(String::as_str)).join(" or ");
    for version in list_versions(Query::all([query.clone(), unverified, !strict])).await? {
        let id = version.get_id()?;
        if exported_ids.contains(id.as_str()) {
            return Err(ApiError::invalid_input(format!(
                "the query withholds {names}, which {id:?} has inherited as `unverified LABEL`; give it \
                 the label itself to withhold it, or remove the unverified one"
            )));
        }
    }
    if !deduplicates {
        return Ok(());
    }
    let versions = Vec::from_iter(list_versions(relaxed).await?);
    for group in client.group_versions(versions.iter().collect()).await? {
        let (exported, withheld): (Vec<_>, Vec<_>) = [&group.id]
            .into_iter()
            .chain(&group.duplicate_ids)
            .partition(|id| exported_ids.contains(id.as_str()));
        let withheld = withheld.into_iter().find(|id| !unselected_ids.contains(*id));
        if let Some((exported, withheld)) = exported.first().zip(withheld) {
            return Err(ApiError::invalid_input(format!(
                "the query withholds {withheld:?} by {names}, but matches its copy {exported:?}; give \
                 all copies the same label, or export without deduplication"
            )));
        }
    }
    Ok(())
}
