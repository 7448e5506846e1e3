//! What an upload of a mailbox or an archive does before and after the put of its container.

use std::io::Read;

use sealdex_api::UpdateResponse;
use sealdex_client::{Body, Document, DocumentRole, SearchRequest, build_member_query};
use sealdex_text::query::Query;
use sealdex_text::term::HAS_WARNING;
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use super::members::summarize_members;
use super::splitting::Splitter;
use crate::admission::RequestPermit;
use crate::context::RequestContext;
use crate::error::ApiError;

/// The number of members whose warnings a response quotes.
const MAX_QUOTED_WARNINGS: usize = 3;

/// A container that is being uploaded.
pub(crate) struct ContainerUpload {
    id: String,
    name: String,
    content_hash: [u8; 32],
    spool: NamedTempFile,
    expands_attachments: bool,
    /// Limits the number of concurrent splits.
    _permit: RequestPermit,
}

impl ContainerUpload {
    /// `spool` has the bytes of the file `body`.
    pub fn new(
        id: &str,
        body: &Body,
        spool: NamedTempFile,
        expands_attachments: bool,
        _permit: RequestPermit,
    ) -> Self {
        let Body::File { name, content, .. } = body else { panic!("`body` is not a file") };
        Self {
            id: id.to_owned(),
            name: name.clone(),
            content_hash: content.get_hash(),
            spool,
            expands_attachments,
            _permit,
        }
    }

    /// Fails if the file lacks or changes a held member of the container that it replaces. Records in
    /// `document` that it does not.
    pub async fn check_replacement(
        &self,
        context: &RequestContext,
        Document { keywords, body, .. }: &mut Document,
    ) -> Result<(), ApiError> {
        let (state, restriction) = (&*context.state, &context.caller.restriction);
        let client = &state.client;
        let Some(stored) = client.get_document(&self.id).await? else { return Ok(()) };
        // The put reports a forbidden replacement.
        if !restriction.allows_document(&stored)? || context.get_attempt().is_applied().await? {
            return Ok(());
        }
        // The members of an earlier release's container must first inherit its walls and holds.
        if stored.get_role() == DocumentRole::Unexpanded {
            let splitter = Splitter::for_user(state, context.get_user_share());
            splitter
                .finish_container(&self.id, Some((self.spool.path(), self.content_hash)))
                .await?;
        }
        let has_same_members = stored.content_hash == Some(self.content_hash)
            && stored.expands_attachments() == self.expands_attachments;
        if has_same_members || client.list_holds().await?.is_empty() {
            return Ok(());
        }
        let file = (self.spool.path(), self.name.as_str());
        let members = summarize_members(state, file, self.expands_attachments).await?;
        let is_extension = stored.get_role() == DocumentRole::Container { has_content: false }
            || Some(self.hash_prefix(context, stored.content_length).await?) == stored.content_hash;
        client
            .check_surviving_members(&stored, (members, keywords), is_extension, restriction)
            .await?;
        stored.content_hash.into_iter().for_each(|hash| body.mark_as_successor(hash, is_extension));
        Ok(())
    }

    /// Returns the SHA-256 of the first `length` bytes of the file.
    async fn hash_prefix(
        &self,
        context: &RequestContext,
        length: u64,
    ) -> Result<[u8; 32], ApiError> {
        let mut prefix = self.spool.reopen().map_err(ApiError::from_spool_error)?.take(length);
        let hash_prefix = move || {
            let mut hasher = Sha256::new();
            std::io::copy(&mut prefix, &mut hasher).map(|_| hasher.finalize().into())
        };
        context
            .get_user_share()
            .run_blocking(hash_prefix)
            .await?
            .map_err(ApiError::from_spool_error)
    }

    /// Stores the members once the put has applied, and describes them in `response`.
    pub async fn store_members(
        &self,
        context: &RequestContext,
        response: &mut UpdateResponse,
    ) -> Result<(), ApiError> {
        let splitter = Splitter::for_user(&context.state, context.get_user_share());
        let store_members = async {
            let local_file = Some((self.spool.path(), self.content_hash));
            let deleted_count = splitter.finish_container(&self.id, local_file).await?;
            context.state.client.check_complete_changes(std::slice::from_ref(&self.id)).await?;
            self.describe_members(context, deleted_count, response).await
        };
        store_members.await.map_err(|error| error.qualify(true))
    }

    async fn describe_members(
        &self,
        context: &RequestContext,
        deleted_count: u64,
        response: &mut UpdateResponse,
    ) -> Result<(), ApiError> {
        let client = &context.state.client;
        let search_members = |condition| {
            client.search(SearchRequest {
                query: Some(Query::all([build_member_query(&self.id), condition])),
                restriction: context.caller.restriction.clone(),
                limit: Some(MAX_QUOTED_WARNINGS),
                ..SearchRequest::default()
            })
        };
        response.member_count = Some(search_members(Query::from_constant(true)).await?.count());
        let mut results = search_members(Query::from_term(HAS_WARNING)).await?;
        let mut warnings = Vec::new();
        for id in results.collect_ids().await? {
            let warning = client.get_document(&id).await?.and_then(|member| member.warning);
            warnings.extend(warning.map(|warning| format!("member {id:?}: {warning}")));
        }
        let further_count = results.count().saturating_sub(MAX_QUOTED_WARNINGS as u64);
        warnings.extend(
            (further_count > 0).then(|| format!("further members with a warning: {further_count}")),
        );
        warnings.extend((deleted_count > 0).then(|| {
            format!("members, or copies of documents, that stay deleted: {deleted_count}")
        }));
        response.warning = Some((!warnings.is_empty()).then(|| warnings.join("; ")));
        Ok(())
    }
}
