//! Finishes the pending change of one container: splits its file, and extracts each new member.

use std::mem::take;
use std::path::Path;
use std::sync::Arc;

use sealdex_client::{
    Body, BodyKind, ContainerSplit, Error, MAX_CONCURRENT_MEMBERS, MAX_CONTAINER_ID_BYTES,
    MemoryAccount, SplitMember,
};
use sealdex_extract::FamilyLink;
use sealdex_protocol::limits::{MAX_FILE_NAME_BYTES, MAX_MATCH_BATCH_BYTES};
use sealdex_protocol::version::Version;
use sealdex_text::ExtractedText;
use sealdex_text::limits::MAX_TEXT_BYTES;
use tokio_util::io::ReaderStream;

use super::families::{FamilyTracker, Parent};
use super::members::{MemberReader, SpooledMember, summarize_members};
use crate::admission::{RequestClass, UserShare};
use crate::backup::quarantine::list_protected_labels;
use crate::context::GatewayState;
use crate::drives::{MemberEvidence, MemberOrigin};
use crate::error::ApiError;
use crate::extraction::parsing::{estimate_parser_memory, extract_spooled_file, spool_content};
use crate::limits::{
    MAX_CONTENT_UPLOAD_MEMORY_BYTES, MEMORY_PER_TEXT_BYTE, TRANSFER_MEMORY_TIMEOUT,
};

const READ_BUFFER_BYTES: usize = 1 << 20;

/// Splits containers with the slots of `user` and the memory of `account`.
pub(crate) struct Splitter<'a> {
    pub state: &'a GatewayState,
    pub user: UserShare,
    pub account: MemoryAccount,
}

/// A local copy of a container's bytes, with their SHA-256.
pub(crate) type LocalFile<'a> = (&'a Path, [u8; 32]);

/// Tells a split that another has overtaken from one that has failed.
pub(super) enum SplitError {
    Superseded,
    Failed(ApiError),
}

impl From<Error> for SplitError {
    fn from(error: Error) -> Self {
        if let Error::Superseded = error { Self::Superseded } else { Self::Failed(error.into()) }
    }
}

impl From<ApiError> for SplitError {
    fn from(error: ApiError) -> Self {
        Self::Failed(error)
    }
}

impl<'a> Splitter<'a> {
    pub fn for_user(state: &'a GatewayState, user: UserShare) -> Self {
        Self { state, account: user.get_memory_account().clone(), user }
    }

    pub(super) async fn split_pending_file(
        &self,
        id: &str,
        local_file: Option<LocalFile<'_>>,
    ) -> Result<u64, SplitError> {
        let state = self.state;
        state.client.synchronize().await?;
        let entries = state.access.directory.list_replica_entries()?;
        let denied = Vec::from_iter(entries.iter().flat_map(|entry| entry.list_denied_keywords()));
        let Some(mut split) = state.client.open_split(id, denied).await? else {
            return Ok(0);
        };
        let document = split.get_document().clone();
        let (BodyKind::File { name, .. }, true) =
            (&document.kind, id.len() <= MAX_CONTAINER_ID_BYTES)
        else {
            return Ok(split.keep_single_document().await.map(|()| 0)?);
        };
        let spool;
        let path = match local_file.filter(|&(_, hash)| Some(hash) == document.content_hash) {
            Some((path, _)) => path,
            None => {
                let result = spool_content(state, &document, |_| {}).await;
                spool = result.map_err(ApiError::from_spool_error)??;
                spool.path()
            }
        };
        let (expands_attachments, lists_parts) =
            (document.expands_attachments(), split.has_copy_rules());
        if split.needs_matching() {
            let members = summarize_members(state, (path, name), expands_attachments).await?;
            split.match_members(members, list_protected_labels(state, false)?).await?;
        }
        let reader = MemberReader::start(state, path, name, expands_attachments, lists_parts);
        self.store_members(split, reader, name).await
    }

    async fn store_members(
        &self,
        mut split: ContainerSplit,
        mut reader: MemberReader,
        container_name: &str,
    ) -> Result<u64, SplitError> {
        let mut families = FamilyTracker::default();
        while let Some(mut group) = reader.read_group().await {
            let memory_bytes = estimate_memory(&group).min(self.account.get_max_bytes() / 2);
            let _reservation =
                self.account.reserve_with_timeout(memory_bytes, TRANSFER_MEMORY_TIMEOUT).await?;
            let origins = self.find_origins(&split, &mut group).await?;
            let members =
                Vec::from_iter(group.into_iter().zip(origins).map(|(member, mut origin)| {
                    let parents = families.add_member(&member, &mut origin);
                    SplitMember {
                        summary: member.summarize_member(),
                        is_copy_of_deleted: origin.is_deleted,
                        has_deleted_part: origin.has_deleted_part,
                        inherited_labels: origin.list_labels(),
                        body: self.load_body(member, parents, container_name),
                    }
                }));
            split.store_members(members).await?;
        }
        Ok(match reader.finish().await? {
            Some(summary) => split.finish(summary.is_complete).await?,
            None => split.keep_single_document().await.map(|()| 0)?,
        })
    }

    /// Returns what the entries of equal files and members say about each of `group`.
    async fn find_origins(
        &self,
        split: &ContainerSplit,
        group: &mut [SpooledMember],
    ) -> Result<Vec<MemberOrigin>, ApiError> {
        if !split.has_copy_rules() {
            return Ok(group.iter().map(|_| MemberOrigin::default()).collect());
        }
        let container = split.get_document();
        let is_held = self.state.client.is_held(container)?;
        let evidence = MemberEvidence::load(
            self.state,
            Some(&container.id),
            &container.keywords,
            is_held,
            split.inherits_only_own_labels(),
        )
        .await?;
        let files =
            group.iter_mut().map(|member| (member.fingerprints.clone(), take(&mut member.parts)));
        evidence.find_origins(&self.state.client, &self.user, files.collect()).await
    }

    async fn load_body(
        &self,
        member: SpooledMember,
        parents: Vec<Arc<Parent>>,
        container_name: &str,
    ) -> Result<Body, SplitError> {
        let full_name = format!("{container_name}/{}", member.get_path());
        let SpooledMember {
            file_name: name,
            path,
            size_bytes,
            warning,
            family,
            duplicate_key,
            fingerprints,
            ..
        } = member;
        let start =
            full_name.ceil_char_boundary(full_name.len().saturating_sub(MAX_FILE_NAME_BYTES));
        let file = tokio::fs::File::open(&*path).await.map_err(ApiError::from_spool_error)?;
        let buffer_bytes = READ_BUFFER_BYTES.min(size_bytes as usize + 1);
        let content =
            self.state.client.upload_content(ReaderStream::with_capacity(file, buffer_bytes));
        let mut body = Body::from_extracted_file(
            full_name[start..].into(),
            content.await?,
            Default::default(),
        );
        let mut messages = Vec::new();
        for parent in &parents {
            let extract = || self.extract_member(&parent.path, parent.file_name.clone());
            messages.push(parent.extraction.get_or_try_init(extract).await?);
        }
        let (mut extracted, media_type) = match (family, messages.first()) {
            (Some(FamilyLink::Parent), Some((extracted, media_type))) => {
                (extracted.clone(), Some(media_type.clone()))
            }
            _ if size_bytes == 0 && warning.is_some() => (ExtractedText::default(), None),
            _ => self
                .extract_member(&path, name)
                .await
                .map(|(text, media_type)| (text, Some(media_type)))?,
        };
        if let Some(FamilyLink::Attachment) = family {
            // The last date replaces the others, and the first subject is the displayed one.
            messages.iter().rev().for_each(|(message, _)| extracted.inherit_envelope(message));
        }
        extracted.duplicate_key = duplicate_key;
        if self.state.client.has_cluster_version(Version::V11) {
            // The first key is that of the whole message, which each copy computes.
            let whole_key =
                fingerprints.message_keys.first().filter(|&&key| Some(key) != duplicate_key);
            extracted.copy_keys =
                whole_key.copied().into_iter().chain(fingerprints.version_key).collect();
        }
        let warnings = warning.into_iter().chain(extracted.warning.take());
        extracted.warning = warnings.reduce(|first, second| format!("{first}; {second}"));
        body.add_extraction(extracted, media_type);
        Ok(body)
    }

    /// Returns the text and the media type of the file `name`.
    async fn extract_member(
        &self,
        path: &Path,
        name: String,
    ) -> Result<(ExtractedText, String), ApiError> {
        let (class, options) = (RequestClass::Extraction, self.state.extract_options.clone());
        let mut extraction = extract_spooled_file(&self.user, class, path, name, options).await?;
        let media_type = take(&mut extraction.media_type);
        Ok((extraction.into(), media_type))
    }
}

/// Returns the memory for one batch, and for the largest members of `group` at once.
fn estimate_memory(group: &[SpooledMember]) -> usize {
    let mut sizes = Vec::from_iter(group.iter().map(|member| member.size_bytes as usize));
    sizes.sort_unstable();
    let estimate_member = |&bytes: &usize| {
        MAX_CONTENT_UPLOAD_MEMORY_BYTES.min(4 * bytes)
            + bytes.min(MAX_TEXT_BYTES) * MEMORY_PER_TEXT_BYTE
            + estimate_parser_memory(bytes)
    };
    let batch_bytes = 4 * sizes.iter().sum::<usize>().min(MAX_MATCH_BATCH_BYTES);
    batch_bytes
        + sizes.iter().rev().take(MAX_CONCURRENT_MEMBERS).map(estimate_member).sum::<usize>()
}
