//! Requests for the entries, in which the cluster records each added file.

use std::collections::VecDeque;

use anyhow::Result;
use futures::Stream;
use reqwest::Method;
use sealdex_api::{
    CommitEntriesBody, EntryKey, EntryOperation, FileEntry, FindEntriesBody, FindEntriesResponse,
    ListEntriesBody, ListEntriesResponse, MAX_ENTRY_OPERATIONS, MAX_LISTED_ENTRIES, PathDigest,
};

use crate::client::GatewayClient;

/// Many callers need only the first few entries.
const INITIAL_PAGE_SIZE: usize = 32;

/// Reads the entries under one path, in the order of their keys.
pub(super) struct EntryCursor<'a> {
    gateway: &'a GatewayClient,
    /// The request for the next page, if there is one.
    request: Option<ListEntriesBody>,
    page: VecDeque<FileEntry>,
}

impl<'a> EntryCursor<'a> {
    pub fn new(gateway: &'a GatewayClient, prefix: PathDigest) -> Self {
        let request = ListEntriesBody { prefix, after: None, limit: INITIAL_PAGE_SIZE };
        Self { gateway, request: Some(request), page: VecDeque::new() }
    }

    pub async fn peek_entry(&mut self) -> Result<Option<&FileEntry>> {
        while let Some(request) = self.request.take_if(|_| self.page.is_empty()) {
            let reply: ListEntriesResponse =
                self.gateway.send_json(Method::POST, "/v1/file-entries/list", &request).await?;
            self.page = reply.entries.into();
            let limit = MAX_LISTED_ENTRIES.min(request.limit * 4);
            self.request =
                reply.next.map(|key| ListEntriesBody { after: Some(key), limit, ..request });
        }
        Ok(self.page.front())
    }

    /// Removes and returns the next entry if its key satisfies `predicate`.
    pub async fn pop_entry_if(
        &mut self,
        predicate: impl FnOnce(&EntryKey) -> bool,
    ) -> Result<Option<FileEntry>> {
        let is_match = self.peek_entry().await?.is_some_and(|entry| predicate(&entry.key));
        Ok(if is_match { self.page.pop_front() } else { None })
    }
}

/// Returns all entries under `prefix`.
pub(super) fn stream_entries(
    gateway: &GatewayClient,
    prefix: PathDigest,
) -> impl Stream<Item = Result<FileEntry>> {
    futures::stream::try_unfold(EntryCursor::new(gateway, prefix), async |mut cursor| {
        Ok(cursor.pop_entry_if(|_| true).await?.map(|entry| (entry, cursor)))
    })
}

pub(super) async fn find_entries(
    gateway: &GatewayClient,
    body: &FindEntriesBody,
) -> Result<FindEntriesResponse> {
    gateway.send_json(Method::POST, "/v1/file-entries/find", body).await
}

/// Applies `operations` atomically.
pub(super) async fn commit_operations(
    gateway: &GatewayClient,
    operations: Vec<EntryOperation>,
    allows_missing_labels: bool,
) -> Result<()> {
    if !operations.is_empty() {
        let body = CommitEntriesBody { operations, allows_missing_labels };
        let path = "/v1/file-entries/commit";
        gateway.send_json::<serde::de::IgnoredAny>(Method::POST, path, &body).await?;
    }
    Ok(())
}

/// Applies `operations`, which are independent of each other and change no document.
pub(super) async fn commit_records(
    gateway: &GatewayClient,
    operations: &[EntryOperation],
) -> Result<()> {
    for chunk in operations.chunks(MAX_ENTRY_OPERATIONS) {
        commit_operations(gateway, chunk.to_vec(), false).await?;
    }
    Ok(())
}
