//! Checks the puts, moves and records of files against the entries that their writer may not see, and
//! against deletions that it has not seen.

use sealdex_api::{
    CommitEntriesBody, ContentDigest, EntryKey, EntryOperation, FileEntry, FileQuery, FileStatus,
    has_label_hash, hash_labels,
};
use sealdex_client::{Body, Document, EntryAttribute, FilePut, RecordedFile, StoredFile};
use sealdex_text::normalize_keyword;

use super::entry_reader::EntryReader;
use super::evidence::Evidence;
use super::sources::{SourceClaim, build_hidden_file_error};
use crate::context::RequestContext;
use crate::error::{ApiError, ErrorCode};

const UNRESTRICTED_FEATURE: &str = "a change of an entry without a document";

/// Stores the documents of `puts` with their entries, all or nothing.
pub(crate) async fn put_files(
    context: &mut RequestContext,
    mut puts: Vec<FilePut>,
) -> Result<Vec<StoredFile>, ApiError> {
    let mut files = Vec::new();
    for FilePut { document, entry, .. } in &puts {
        let Body::File { source: Some(source), content, .. } = &document.body else {
            return Err(ApiError::invalid_input("the form field `entry` needs the field `source`"));
        };
        files.push(FileQuery {
            source: source.clone(),
            id: document.id.clone(),
            sha256: hex::encode(content.get_hash()),
            birth_time: entry.state.birth_time,
        });
        tokio::task::coop::consume_budget().await;
    }
    context.synchronize_caller().await?;
    let removed_keys = Vec::from_iter(puts.iter().flat_map(|put| put.entry.removes.clone()));
    if !removed_keys.is_empty() {
        context.caller.check_unrestricted(UNRESTRICTED_FEATURE)?;
    }
    let reader = EntryReader::open(context).await?;
    let check = async {
        let synchronized = files.iter().zip(&puts).filter(|(_, put)| put.entry.is_sync);
        let synchronized =
            synchronized.map(|(file, put)| (file.clone(), put.entry.removes.clone()));
        check_not_deleted(&reader, synchronized.collect()).await?;
        let sources = puts.iter().filter_map(|put| SourceClaim::from_document(&put.document));
        reader.check_sources(sources.collect()).await?;
        for (file, put) in files.into_iter().zip(&puts) {
            if !put.entry.allows_missing_labels {
                check_hidden_labels(&reader, file, &put.document.keywords).await?;
            }
        }
        Ok(())
    };
    accept_retry(context, check.await).await?;
    for resolved in reader.resolve_keys(removed_keys).await? {
        if resolved.entry.has_document {
            puts.iter_mut()
                .for_each(|put| put.entry.removes.retain(|key| *key != resolved.entry.key));
        }
    }
    let (attempt, restriction) = (context.get_attempt(), &context.caller.restriction);
    Ok(reader.client.put_files(puts, attempt, restriction).await?)
}

pub(crate) async fn commit_operations(
    context: &mut RequestContext,
    CommitEntriesBody { operations, allows_missing_labels }: CommitEntriesBody,
) -> Result<(), ApiError> {
    let reader = EntryReader::open(context).await?;
    let is_restricted = !reader.restriction.is_empty();
    let claims = operations.iter().filter_map(|operation| match operation {
        EntryOperation::Move { id, source, keywords, .. } => {
            Some(SourceClaim { id, source, keywords })
        }
        _ => None,
    });
    accept_retry(context, reader.check_sources(claims.collect()).await).await?;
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
    let attempt = context.get_attempt();
    Ok(reader.client.commit_entries(operations, is_ignored, attempt, &reader.restriction).await?)
}

/// Fails with 403 if the caller may not give one of `documents` its source.
pub(crate) async fn check_document_sources(
    context: &RequestContext,
    documents: &[Document],
) -> Result<(), ApiError> {
    let claims = Vec::from_iter(documents.iter().filter_map(SourceClaim::from_document));
    if claims.is_empty() || context.caller.restriction.is_empty() {
        return Ok(());
    }
    accept_retry(context, EntryReader::open(context).await?.check_sources(claims).await).await
}

/// A check may fail because of what followed an earlier attempt, whose outcome the commit reports.
async fn accept_retry(
    context: &RequestContext,
    result: Result<(), ApiError>,
) -> Result<(), ApiError> {
    if result.is_err() && context.get_attempt().is_applied().await? { Ok(()) } else { result }
}

/// Fails if someone has deleted the document of one of `files`, each with the keys that its put removes.
async fn check_not_deleted(
    reader: &EntryReader,
    files: Vec<(FileQuery, Vec<EntryKey>)>,
) -> Result<(), ApiError> {
    if files.is_empty() {
        return Ok(());
    }
    let is_restricted = !reader.restriction.is_empty();
    let deleted = reader.shared.inspect_evidence(move |evidence| {
        files.into_iter().find(|(file, keys)| is_deleted(evidence, file, keys, is_restricted))
    });
    let Some((file, _)) = deleted.await? else { return Ok(()) };
    let message = format!(
        "{:?} may be the file of a deleted document; add it without synchronizing to store it",
        file.id
    );
    Err(ApiError::new(ErrorCode::PreconditionFailed, message))
}

/// A caller without a restriction has decided about edited versions and copies, and a restricted one
/// cannot see them.
fn is_deleted(
    evidence: &Evidence,
    file: &FileQuery,
    removed_keys: &[EntryKey],
    is_restricted: bool,
) -> bool {
    let has_document = |file: &RecordedFile| file.entry.has_document;
    let is_deletion = |RecordedFile { entry, .. }: &RecordedFile| {
        !entry.has_document
            && entry.state.status != FileStatus::Retired
            && !removed_keys.contains(&entry.key)
    };
    let content = ContentDigest::from_sha256(&file.sha256);
    let same_path = evidence.list_by_path(file);
    let is_new_path = is_restricted && !same_path.iter().any(has_document);
    let copies = if is_restricted { evidence.list_by_content(&file.sha256) } else { Vec::new() };
    same_path
        .iter()
        .any(|next| is_deletion(next) && (is_new_path || next.entry.key.content == content))
        || copies.iter().any(|next| is_deletion(next) && !next.entry.state.allows_copies)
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
    match reader.resolve_files(unmatched).await?.iter().all(|next| next.document.is_some()) {
        true => Ok(()),
        false => Err(build_hidden_file_error(&file.id)),
    }
}

/// Returns the entries with the path, the birth time or the bytes of `file` that have a protected label
/// which `hashes` lack.
fn list_unmatched(evidence: &Evidence, file: &FileQuery, hashes: &[u64]) -> Vec<RecordedFile> {
    let list_missing = |entry: &FileEntry| {
        let mut missing = evidence.protected.select_hashes(&entry.label_hashes);
        missing.retain(|&hash| !has_label_hash(hashes, hash));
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
