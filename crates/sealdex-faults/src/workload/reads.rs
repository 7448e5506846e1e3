//! Gets and searches, and the translation of their replies into observations.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use reqwest::Method;
use sealdex_api::{DocumentResponse, SearchResponse};
use serde_json::Value;

use super::Context;
use crate::gateway_client::{RequestError, send_request};
use crate::history::{Access, Operation, RequestKind};
use crate::model::{DocumentSet, Filter, GROUP_SIZE, TAG_COUNT, TagSet, Version};

/// A well-formed search reply, with an entry for each group that was searched.
#[derive(Default)]
struct Page {
    groups: BTreeMap<usize, DocumentSet>,
    count: u64,
    cursor: Option<String>,
}

impl Context {
    pub(super) async fn send_random_read(
        &self,
        gateway: usize,
        generator: &mut SmallRng,
    ) -> Result<(), RequestError> {
        let mut group = self.choose_group(generator);
        let mut document = generator.random_range(0..GROUP_SIZE);
        let mut filter = generate_filter(generator);
        // A stale read is likeliest just after an acknowledgment, which often came from another gateway.
        if generator.random_bool(0.3)
            && let Some(&(latest_group, Access::Write(update) | Access::Import(update))) =
                self.history.lock().last().and_then(|operation| operation.accesses.first())
        {
            group = latest_group;
            document = (update.puts | update.deletes).trailing_zeros() as usize;
            filter = Filter {
                version: generator.random_bool(0.5).then_some(update.version),
                ..Filter::default()
            };
        }
        let small_limit = generator.random_range(2..12);
        match generator.random_range(0..1000) {
            0..200 => self.get_document(RequestKind::Get, gateway, group, document).await,
            200..400 => self.get_document(RequestKind::GetContent, gateway, group, document).await,
            400..500 => self.search_pages(gateway, Some(group), filter, small_limit).await,
            500 => {
                self.search_pages(gateway, None, filter, small_limit * self.options.group_count / 2)
                    .await
            }
            501..506 => self.search_documents(gateway, None, filter).await,
            _ => self.search_documents(gateway, Some(group), filter).await,
        }
    }

    /// Gets a document's keywords or its content, according to `kind`.
    pub(super) async fn get_document(
        &self,
        kind: RequestKind,
        gateway: usize,
        group: usize,
        document: usize,
    ) -> Result<(), RequestError> {
        let id = self.namespace.format_id(group, document);
        let suffix = if kind == RequestKind::GetContent { "/content" } else { "" };
        let mut operation = self.begin_operation(kind, gateway);
        let observe_version = |version| Access::Document { document, version };
        let access =
            match self.gateways[gateway].get_bytes(&format!("/v1/documents/{id}{suffix}")).await {
                Err(error) if error.status == Some(404) => Ok(observe_version(Version::ABSENT)),
                Err(error) => return self.record_operation(operation, Err(error)),
                Ok(body) if kind == RequestKind::Get => {
                    (serde_json::from_slice::<DocumentResponse>(&body).ok())
                        .filter(|reply| reply.id == id)
                        .and_then(|mut reply| {
                            self.namespace.identify_keywords(group, document, &mut reply.keywords)
                        })
                        .map(observe_version)
                        .with_context(|| format!("no client wrote {id} as {body:?}"))
                }
                Ok(body) if body.is_empty() => Ok(Access::EmptyContent { document }),
                Ok(body) => Version::identify_content(&body, document)
                    .map(observe_version)
                    .with_context(|| format!("no client wrote these {} bytes to {id}", body.len())),
            };
        let access = record_defect(&mut operation, access);
        operation.accesses.extend(access.map(|access| (group, access)));
        self.record_operation(operation, Ok(()))
    }

    /// Searches `group`, or all groups, without a limit.
    pub(super) async fn search_documents(
        &self,
        gateway: usize,
        group: Option<usize>,
        filter: Filter,
    ) -> Result<(), RequestError> {
        self.fetch_page(gateway, group, filter, &self.namespace.build_search(group, &filter))
            .await
            .map(drop)
    }

    async fn search_pages(
        &self,
        gateway: usize,
        group: Option<usize>,
        filter: Filter,
        limit: usize,
    ) -> Result<(), RequestError> {
        let mut operation = self.begin_operation(RequestKind::PageSequence, gateway);
        let mut search = self.namespace.build_search(group, &filter);
        search["limit"] = limit.into();
        let mut omitted = BTreeMap::new();
        while operation.defect.is_none() {
            let page = self.fetch_page(gateway, group, filter, &search).await?;
            for (group, documents) in page.groups {
                let omitted = omitted.entry(group).or_insert(DocumentSet::MAX);
                if documents & !*omitted != 0 {
                    operation.defect = Some(format!("a document of group {group} is on two pages"));
                }
                *omitted &= !documents;
            }
            let Some(cursor) = page.cursor else { break };
            search["cursor"] = cursor.into();
        }
        operation.accesses.extend(
            omitted
                .into_iter()
                .map(|(group, documents)| (group, Access::Omitted { filter, documents })),
        );
        self.record_operation(operation, Ok(()))
    }

    async fn fetch_page(
        &self,
        gateway: usize,
        group: Option<usize>,
        filter: Filter,
        search: &Value,
    ) -> Result<Page, RequestError> {
        let limit = search["limit"].as_u64();
        let kind = if limit.is_some() { RequestKind::SearchPage } else { RequestKind::Search };
        let mut operation = self.begin_operation(kind, gateway);
        let result = send_request(
            self.gateways[gateway].build_request(Method::POST, "/v1/search").json(search),
        )
        .await;
        let result = result.map(|body| {
            let page = record_defect(&mut operation, self.parse_page(&body, group, limit))
                .unwrap_or_default();
            let count = group.map(|_| page.count);
            operation.accesses.extend(page.groups.iter().map(|(&group, &documents)| match limit {
                Some(_) => (group, Access::Page { filter, documents, count }),
                None => (group, Access::Matches { filter, documents }),
            }));
            page
        });
        self.record_operation(operation, result)
    }

    fn parse_page(&self, body: &[u8], group: Option<usize>, limit: Option<u64>) -> Result<Page> {
        let SearchResponse { ids, summary } = serde_json::from_slice(body)?;
        let count = summary.count.context("the reply has no count")?;
        let cursor = summary.cursor;
        let id_count = ids.len() as u64;
        let is_consistent = limit
            .map_or(id_count == count && cursor.is_none(), |limit| id_count <= limit.min(count));
        ensure!(
            is_consistent,
            "{id_count} IDs with count {count}, limit {limit:?} and cursor {cursor:?}"
        );
        let searched_groups = group.map_or(0..self.options.group_count, |group| group..group + 1);
        let mut groups = BTreeMap::from_iter(searched_groups.map(|group| (group, 0)));
        for id in &ids {
            let (group, document) =
                self.namespace.parse_id(id).with_context(|| format!("no client wrote {id:?}"))?;
            let documents = groups
                .get_mut(&group)
                .with_context(|| format!("{id} is outside the searched group"))?;
            ensure!(*documents & 1 << document == 0, "{id} occurs twice");
            *documents |= 1 << document;
        }
        Ok(Page { groups, count, cursor })
    }
}

fn record_defect<T>(operation: &mut Operation, result: Result<T>) -> Option<T> {
    result.map_err(|error| operation.defect = Some(format!("{error:#}"))).ok()
}

fn generate_filter(generator: &mut SmallRng) -> Filter {
    let mut choose_tags = |probability, max_count| -> TagSet {
        let count = if generator.random_bool(probability) {
            generator.random_range(1..=max_count)
        } else {
            0
        };
        (0..count).fold(0, |tags, _| tags | 1 << generator.random_range(0..TAG_COUNT))
    };
    Filter {
        required: choose_tags(0.85, 3),
        any_of: choose_tags(0.15, 3),
        excluded: choose_tags(0.15, 2),
        version: None,
    }
}
