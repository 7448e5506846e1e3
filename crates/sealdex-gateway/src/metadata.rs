//! A stored document's metadata, as a get and a hit return it.

use sealdex_api::{ContainerState, DocumentKind, DocumentResponse, HitMetadata};
use sealdex_client::{BodyKind, DocumentRole, StoredDocument};

use crate::conditions::format_etag;

/// A hit has at most this many labels, and addresses of each kind. A get returns all.
const MAX_LISTED_VALUES: usize = 200;

pub(crate) fn describe_document(document: &StoredDocument) -> DocumentResponse {
    let day = document.date.map(|date| date.get_day());
    let utc_date = document.date.map(|date| date.to_utc()).filter(|utc| Some(utc.get_day()) != day);
    let (container_id, container) = match document.get_role() {
        DocumentRole::Member { container_id } => (Some(container_id), None),
        DocumentRole::Unexpanded => (None, Some(ContainerState::Expanding)),
        DocumentRole::Container { has_content: true } => (None, Some(ContainerState::Complete)),
        DocumentRole::Container { has_content: false } => {
            (None, Some(ContainerState::ContentDeleted))
        }
        DocumentRole::Single | DocumentRole::Deleted => (None, None),
    };
    let (kind, file_name, media_type) = match document.kind.clone() {
        BodyKind::Empty => (DocumentKind::Empty, None, None),
        BodyKind::Text => (DocumentKind::Text, None, None),
        BodyKind::File { name, media_type } => (DocumentKind::File, Some(name), Some(media_type)),
    };
    let family_role = document.get_family_role();
    DocumentResponse {
        id: document.id.clone(),
        keywords: document.keywords.clone(),
        kind,
        content_length: document.content_length,
        word_count: document.words.len(),
        file_name,
        media_type,
        etag: format_etag(&document.get_version()),
        sha256: document.content_hash.map(hex::encode),
        source: document.source.clone(),
        container_id,
        container,
        family_id: family_role.map(|role| role.get_family_id(&document.id).into()),
        parent_id: family_role.and_then(|role| role.get_parent_id(&document.id)).map(Into::into),
        warning: document.warning.clone(),
        date: document.date.map(|date| date.to_string()),
        utc_date: utc_date.map(|date| date.to_string()),
        from: document.fields.from.clone(),
        to: document.fields.to.clone(),
    }
}

pub(crate) fn describe_hit(document: &StoredDocument) -> HitMetadata {
    let (described, mail) = (describe_document(document), document.get_mail_fields());
    let mut lists = [described.keywords, described.from, described.to, mail.cc, mail.bcc];
    let truncated = lists.iter().any(|values| values.len() > MAX_LISTED_VALUES);
    for values in &mut lists {
        values.truncate(MAX_LISTED_VALUES);
        values.shrink_to_fit();
    }
    let [labels, from, to, cc, bcc] = lists;
    HitMetadata {
        labels,
        date: described.date,
        utc_date: described.utc_date,
        name: described.file_name,
        subject: mail.subjects.into_iter().next(),
        from,
        to,
        cc,
        bcc,
        truncated,
        kind: described.kind,
        media_type: described.media_type,
        content_length: described.content_length,
        etag: described.etag,
        container_id: described.container_id,
        family_id: described.family_id,
        parent_id: described.parent_id,
        warning: described.warning,
    }
}
