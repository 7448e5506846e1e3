//! Checks the puts, moves and records of files against the entries that their writer may not see, and
//! against deletions that it has not seen.

use sealdex_api::{
    CommitEntriesBody, ContentDigest, EntryKey, EntryOperation, FileEntry, FileQuery, FileStatus,
    PutEntry, get_source_directory, hash_labels,
};
use sealdex_client::{Body, Condition, Document, EntryAttribute, RecordedFile};
use sealdex_text::normalize_keyword;

use super::entry_reader::EntryReader;
use super::evidence::Evidence;
use crate::context::RequestContext;
use crate::error::{ApiError, ErrorCode};

const UNRESTRICTED_FEATURE: &str = "a change of an entry without a document";

/// Stores `document` with its `entry`, and returns its version.
pub(crate) async fn put_file(
    context: &mut RequestContext,
    document: Document,
    mut entry: PutEntry,
    condition: Condition,
) -> Result<String, ApiError> {
    let Body::File { source: Some(source), content, .. } = &document.body else {
        return Err(ApiError::invalid_input("the form field `entry` needs the field `source`"));
    };
    let file = FileQuery {
        source: source.clone(),
        id: document.id.clone(),
        sha256: hex::encode(content.get_hash()),
        birth_time: entry.state.birth_time,
    };
    context.synchronize_caller().await?;
    if !entry.removes.is_empty() {
        context.caller.check_unrestricted(UNRESTRICTED_FEATURE)?;
    }
    let reader = EntryReader::open(context).await?;
    let check = async {
        if entry.is_sync {
            check_not_deleted(&reader, &file, entry.removes.clone()).await?;
        }
        if !entry.allows_missing_labels {
            check_hidden_labels(&reader, file, &document.keywords).await?;
        }
        Ok(())
    };
    accept_retry(context, check.await).await?;
    let resolved = reader.resolve_keys(entry.removes.clone()).await?;
    entry.removes.retain(|key| {
        !resolved.iter().any(|next| next.entry.has_document && next.entry.key == *key)
    });
    context.check_not_revoked()?;
    let (attempt, restriction) = (context.get_attempt(), &context.caller.restriction);
    Ok(reader.client.put_file(document, entry, condition, attempt, restriction).await?)
}

pub(crate) async fn commit_operations(
    context: &mut RequestContext,
    CommitEntriesBody { operations, allows_missing_labels }: CommitEntriesBody,
) -> Result<(), ApiError> {
    let reader = EntryReader::open(context).await?;
    let is_restricted = !reader.restriction.is_empty();
    let mut keys = Vec::new();
    for operation in &operations {
        match operation {
            EntryOperation::Skip { .. } => {
                context.caller.check_unrestricted(UNRESTRICTED_FEATURE)?
            }
            EntryOperation::Remove { key } => {
                context.caller.check_unrestricted(UNRESTRICTED_FEATURE)?;
                keys.push(key.clone());
            }
            EntryOperation::Record { key, .. } if is_restricted => keys.push(key.clone()),
            EntryOperation::Move { id, source, keywords, state, .. }
                if is_restricted && !allows_missing_labels =>
            {
                let Some(document) = reader.client.get_document(id).await? else { continue };
                let sha256 =
                    reader.describe_document(&document).await?.and_then(|visible| visible.sha256);
                if let Some(sha256) = sha256.filter(|_| document.source.as_ref() != Some(source)) {
                    let file = FileQuery {
                        source: source.clone(),
                        id: id.clone(),
                        sha256,
                        birth_time: state.birth_time,
                    };
                    accept_retry(context, check_hidden_labels(&reader, file, keywords).await)
                        .await?;
                }
            }
            _ => {}
        }
    }
    let visible =
        reader.resolve_keys(keys).await?.into_iter().filter(|next| next.document.is_some());
    let visible = std::collections::HashSet::<_>::from_iter(visible.map(|next| next.entry.key));
    let is_ignored = |operation: &EntryOperation| match operation {
        EntryOperation::Remove { key } => visible.contains(key),
        EntryOperation::Record { key, .. } => is_restricted && !visible.contains(key),
        _ => false,
    };
    context.check_not_revoked()?;
    let attempt = context.get_attempt();
    Ok(reader.client.commit_entries(operations, is_ignored, attempt, &reader.restriction).await?)
}

/// A check may fail because of what followed an earlier attempt, whose outcome the commit reports.
async fn accept_retry(
    context: &RequestContext,
    result: Result<(), ApiError>,
) -> Result<(), ApiError> {
    if result.is_err() && context.get_attempt().is_applied().await? { Ok(()) } else { result }
}

/// Fails if someone has deleted the document of `file`. A caller without a restriction has decided
/// about edited versions and copies, and a restricted one cannot see them.
async fn check_not_deleted(
    reader: &EntryReader,
    file: &FileQuery,
    removed_keys: Vec<EntryKey>,
) -> Result<(), ApiError> {
    let (query, is_restricted) = (file.clone(), !reader.restriction.is_empty());
    let is_deleted = reader.shared.inspect_evidence(move |evidence| {
        let has_document = |file: &RecordedFile| file.entry.has_document;
        let is_deletion = |RecordedFile { entry, .. }: &RecordedFile| {
            !entry.has_document
                && entry.state.status != FileStatus::Retired
                && !removed_keys.contains(&entry.key)
        };
        let content = ContentDigest::from_sha256(&query.sha256);
        let same_path = evidence.list_by_path(&query);
        let is_new_path = is_restricted && !same_path.iter().any(has_document);
        let copies =
            if is_restricted { evidence.list_by_content(&query.sha256) } else { Vec::new() };
        same_path
            .iter()
            .any(|next| is_deletion(next) && (is_new_path || next.entry.key.content == content))
            || copies.iter().any(|next| is_deletion(next) && !next.entry.state.allows_copies)
    });
    if is_deleted.await? {
        let message = format!(
            "{:?} may be the file of a deleted document; add it without synchronizing to store it",
            file.id
        );
        return Err(ApiError::new(ErrorCode::PreconditionFailed, message));
    }
    Ok(())
}

/// Fails if `keywords` lack a protected label that follows from what a restricted caller cannot see.
async fn check_hidden_labels(
    reader: &EntryReader,
    file: FileQuery,
    keywords: &[String],
) -> Result<(), ApiError> {
    if reader.restriction.is_empty() || reader.protected.is_empty() {
        return Ok(());
    }
    let labels =
        Vec::from_iter(keywords.iter().map(|keyword| normalize_keyword(keyword).into_owned()));
    let (query, hashes) = (file.clone(), hash_labels(&labels));
    let unmatched = reader
        .shared
        .inspect_evidence(move |evidence| list_unmatched(evidence, &query, &hashes))
        .await?;
    let mut finder = reader.create_label_finder(Vec::new());
    if reader.resolve_files(unmatched).await?.iter().all(|next| next.document.is_some())
        && finder.allows_file(get_source_directory(&file.source), &labels).await?
    {
        return Ok(());
    }
    let message = format!(
        "{:?} may belong behind a wall or under a hold, because of files that the caller may not \
         see; a user without a restriction can add it",
        file.id
    );
    Err(ApiError::new(ErrorCode::Forbidden, message))
}

/// Returns the entries with the path, the birth time or the bytes of `file` that have a protected label
/// which `hashes` lack.
fn list_unmatched(evidence: &Evidence, file: &FileQuery, hashes: &[u64]) -> Vec<RecordedFile> {
    let list_missing = |entry: &FileEntry| {
        let mut missing = evidence.protected.select_hashes(&entry.label_hashes);
        missing.retain(|hash| !hashes.contains(hash));
        missing
    };
    let mut unmatched = evidence.list_by_path(file);
    unmatched.extend(evidence.list_by_hint(EntryAttribute::BirthTime(file.birth_time)));
    unmatched.retain(|next| !list_missing(&next.entry).is_empty());
    let copies = evidence.list_by_content(&file.sha256);
    // A copy needs no label if an equal document has none, or if it has another of the same name.
    if !copies.iter().any(|copy| copy.entry.has_document && list_missing(&copy.entry).is_empty()) {
        unmatched.extend(copies.into_iter().filter(|RecordedFile { entry, .. }| {
            let own = hashes.iter().filter(|hash| !entry.label_hashes.contains(hash));
            list_missing(entry)
                .into_iter()
                .any(|old| !own.clone().any(|new| new >> 48 == old >> 48))
        }));
    }
    unmatched
}
