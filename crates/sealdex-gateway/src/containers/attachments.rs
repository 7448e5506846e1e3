//! Applies the rules for copies to a message or a compressed file that is a file of its own. Its
//! writer has compared its bytes, but knows neither its other forms nor the files in it.

use std::path::Path;

use sealdex_api::PutEntry;
use sealdex_extract::inspect_file;
use sealdex_text::normalize_keyword;

use super::members::convert_interruption;
use crate::admission::{RequestClass, UserShare};
use crate::context::{GatewayState, RequestContext};
use crate::drives::{MemberEvidence, ProtectedLabels};
use crate::error::ApiError;

/// Adds the protected labels of the messages that equal the file `name` at `path` to `keywords`. Fails
/// if it would return a deleted document, or show a protected one whose label it cannot inherit.
pub(crate) async fn apply_copy_rules(
    context: &RequestContext,
    user: &UserShare,
    (id, path, name): (&str, &Path, &str),
    keywords: &mut Vec<String>,
    entry: &PutEntry,
) -> Result<(), ApiError> {
    let state = &*context.state;
    // A restricted caller can replace no container with a hidden member, and must not learn its labels.
    let is_empty = path.metadata().is_ok_and(|metadata| metadata.len() == 0);
    if !is_empty && !entry.allows_missing_labels && context.caller.restriction.is_empty() {
        check_member_labels(state, id, keywords).await?;
    }
    let (options, file) = (state.extract_options.clone(), (path.to_owned(), name.to_owned()));
    let inspect = move || inspect_file(&file.0, &file.1, &options);
    let inspection = user.run_in_slot(RequestClass::Extraction, inspect).await?;
    let Some((own, parts)) = inspection.map_err(convert_interruption)? else { return Ok(()) };
    let message_keys = own.message_keys.clone();
    let labels = Vec::from_iter(keywords.iter().map(|next| normalize_keyword(next).into_owned()));
    let evidence = MemberEvidence::load(state, None, &labels, false, false).await?;
    let evidence =
        evidence.exclude_content(own.content_hashes.first().copied().unwrap_or_default());
    let origins = evidence.find_origins(&state.client, user, vec![(own, parts)]).await?;
    let Some(mut origin) = origins.into_iter().next() else { return Ok(()) };
    let is_deleted = entry.is_sync && (origin.is_deleted || origin.has_deleted_part);
    if entry.allows_missing_labels {
        (origin.protected_labels, origin.unverified_labels) = Default::default();
    }
    let has_labels = !origin.protected_labels.is_empty() || !origin.unverified_labels.is_empty();
    // A message that is already stored inherits nothing, also if its status headers change.
    if !(is_deleted || has_labels)
        || !state.client.list_equal_messages(&[id.to_owned()], &message_keys).await?.is_empty()
    {
        return Ok(());
    }
    let (kind, alternative) = if is_deleted {
        ("a deleted document", "without `--sync` to store all of it, or with `--skip`")
    } else if !origin.unverified_labels.is_empty() || !context.caller.restriction.is_empty() {
        ("a walled or held document", "with that label or `--allow-missing-labels`")
    } else {
        keywords.extend(origin.protected_labels);
        return Ok(());
    };
    Err(ApiError::invalid_input(format!(
        "{name:?}, another version of it or an attachment equals {kind}; add the file with \
         `--expand-attachments`, or {alternative}"
    )))
}

/// Fails if a file with `keywords` would replace the container `id`, and lack a protected label of one
/// of its members, whose text it may have.
async fn check_member_labels(
    state: &GatewayState,
    id: &str,
    keywords: &[String],
) -> Result<(), ApiError> {
    let entries = state.access.directory.list_replica_entries()?;
    let protected = ProtectedLabels::new(&entries, &state.client.get_hold_query()?);
    let is_missing = |label: &str| {
        protected.contains_label(label)
            && keywords.iter().all(|own| normalize_keyword(own) != label)
    };
    if protected.is_empty() {
        return Ok(());
    }
    state.client.find_member_label(id, is_missing).await?.map_or(Ok(()), |label| {
        Err(ApiError::invalid_input(format!(
            "the file would replace the container {id:?}, and lack the walled or held label {label:?} of \
             a member; add it with that label or `--allow-missing-labels`"
        )))
    })
}
