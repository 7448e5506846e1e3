//! Chooses a file's labels, and asks the gateway which labels a wall denies or a hold selects.

use std::collections::HashSet;

use anyhow::Result;
use reqwest::Method;
use sealdex_api::{
    DirectoryLabelsBody, DirectoryLabelsResponse, DocumentResponse, is_label_replaced,
};

use super::directory_rules::LabelsByDirectory;
use super::input::InputFile;
use super::options::AddOptions;
use super::stored::StoredFile;
use crate::client::GatewayClient;

const MAX_REQUEST_LABELS: usize = 2000;
const MAX_REQUEST_IDS: usize = 100;

/// The labels of a file that do not depend on the document with its ID, which can change.
pub(super) struct LabelChoice {
    keeps_labels: bool,
    /// From the other documents of its source, and those that its bytes have moved from.
    inherited: Vec<String>,
    /// From the command and the rules.
    given: Vec<String>,
}

impl LabelChoice {
    /// Returns the labels for `file`, whose ID has the document `stored`.
    pub fn list_labels(&self, file: &InputFile, stored: Option<&DocumentResponse>) -> Vec<String> {
        let mut labels = Vec::new();
        if self.keeps_labels {
            labels.extend(stored.iter().flat_map(|stored| &stored.keywords));
            if stored.is_none_or(|stored| stored.sha256.as_ref() != Some(&file.sha256)) {
                labels.extend(&self.inherited);
            }
        }
        let mut distinct = HashSet::new();
        let labels = labels.into_iter().chain(&self.given);
        labels.filter(|label| distinct.insert(*label)).cloned().collect()
    }
}

/// `other_ids` have the source of `file`, and `former_documents` had its bytes.
pub(super) fn choose_labels<'a>(
    file: &InputFile,
    options: &AddOptions,
    directories: &LabelsByDirectory,
    other_ids: impl Iterator<Item = &'a StoredFile<'a>>,
    former_documents: &[&'a StoredFile<'a>],
) -> Result<LabelChoice, String> {
    let mut given = options.keywords.clone();
    for directory in file.iter_directories() {
        let labels = directories[directory].as_ref().ok_or(
            "the labels of its directory are outside the keywords that the caller may access; \
             add it with a key that may read that directory's files",
        )?;
        given.extend_from_slice(&labels.labels);
    }
    let moved = former_documents.iter().flat_map(|former| {
        let labels = &former.document.keywords;
        labels.iter().filter(|label| !is_label_replaced(label, labels, &given))
    });
    let mut distinct = HashSet::new();
    let inherited = other_ids.flat_map(|other| &other.document.keywords).chain(moved);
    let inherited = inherited.filter(|label| distinct.insert(*label)).cloned().collect();
    Ok(LabelChoice { keeps_labels: options.keeps_labels(), inherited, given })
}

pub(super) async fn find_protected_labels(
    gateway: &GatewayClient,
    labels: HashSet<&String>,
) -> Result<HashSet<String>> {
    let mut protected = HashSet::new();
    for chunk in Vec::from_iter(labels.into_iter().cloned()).chunks(MAX_REQUEST_LABELS) {
        protected.extend(query_labels(gateway, chunk).await?.protected);
    }
    Ok(protected)
}

pub(super) async fn find_protected_hashes(
    gateway: &GatewayClient,
    hashes: HashSet<u64>,
) -> Result<HashSet<u64>> {
    let mut protected = HashSet::new();
    for chunk in Vec::from_iter(hashes).chunks(MAX_REQUEST_LABELS) {
        let label_hashes = chunk.iter().map(|hash| format!("{hash:016x}")).collect();
        let body = DirectoryLabelsBody { label_hashes, ..Default::default() };
        let reply: DirectoryLabelsResponse =
            gateway.send_json(Method::POST, "/v1/directory-labels", &body).await?;
        for hash in reply.protected_hashes {
            protected.insert(u64::from_str_radix(&hash, 16)?);
        }
    }
    Ok(protected)
}

/// Returns those of `ids` whose documents a hold keeps from being replaced.
pub(super) async fn find_held_ids(
    gateway: &GatewayClient,
    ids: &[String],
) -> Result<HashSet<String>> {
    let mut held_ids = HashSet::new();
    for chunk in ids.chunks(MAX_REQUEST_IDS) {
        let body = DirectoryLabelsBody { ids: chunk.to_vec(), ..Default::default() };
        let reply: DirectoryLabelsResponse =
            gateway.send_json(Method::POST, "/v1/directory-labels", &body).await?;
        held_ids.extend(reply.held_ids);
    }
    Ok(held_ids)
}

pub(super) async fn query_labels(
    gateway: &GatewayClient,
    labels: &[String],
) -> Result<DirectoryLabelsResponse> {
    let body = DirectoryLabelsBody { labels: labels.to_vec(), ..Default::default() };
    gateway.send_json(Method::POST, "/v1/directory-labels", &body).await
}
