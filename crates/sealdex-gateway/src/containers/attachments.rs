//! Applies the rules for copies to the attachments of a message that is a file of its own.

use std::path::Path;

use sealdex_api::PutEntry;
use sealdex_extract::{AttachmentDigest, FamilyLink, may_be_container};
use sealdex_text::normalize_keyword;

use super::members::{MemberReader, read_head};
use crate::admission::UserShare;
use crate::context::GatewayState;
use crate::drives::{MemberEvidence, MemberOrigin};
use crate::error::ApiError;

/// Fails if the file `name` at `path` would return a deleted document in an attachment, or show a
/// protected one whose label `keywords` lack.
pub(crate) async fn check_attachments(
    state: &GatewayState,
    user: &UserShare,
    (path, name): (&Path, &str),
    keywords: &[String],
    entry: &PutEntry,
) -> Result<(), ApiError> {
    if !may_be_container(&read_head(path)?, name, true) {
        return Ok(());
    }
    let (mut reader, mut attachments) = (MemberReader::start(state, path, name, true), Vec::new());
    while let Some(group) = reader.read_group().await {
        let attached = group.into_iter().filter(|next| next.family == Some(FamilyLink::Attachment));
        attachments.extend(attached.map(|member| AttachmentDigest {
            path: member.key,
            content_hash: member.content_hash,
        }));
    }
    reader.finish().await?;
    if attachments.is_empty() {
        return Ok(());
    }
    let labels = Vec::from_iter(keywords.iter().map(|next| normalize_keyword(next).into_owned()));
    let evidence = MemberEvidence::load(state, &labels, false, false).await?;
    let mut origins = [MemberOrigin::default()];
    evidence.add_attachments(&state.client, user, vec![attachments], &mut origins).await?;
    let [origin] = origins;
    let (kind, alternative) = if origin.has_deleted_attachment && entry.is_sync {
        ("a deleted document", "without `--sync` to store all of it")
    } else if !origin.protected_labels.is_empty() && !entry.allows_missing_labels {
        ("a walled or held document", "with that label or `--allow-missing-labels`")
    } else {
        return Ok(());
    };
    Err(ApiError::invalid_input(format!(
        "an attachment of {name:?} equals {kind}; add the file with `--expand-attachments`, or {alternative}"
    )))
}
