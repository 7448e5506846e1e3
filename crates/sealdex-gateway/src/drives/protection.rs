//! Finds the walled and held labels that a new file in a directory must not lack.
//!
//! The searches ignore the caller's restriction, because a writer behind a wall would otherwise find
//! the walled directory empty.

use std::collections::{HashMap, HashSet};

use sealdex_api::{
    DirectoryLabels, RULE_DIRECTORIES_SOURCE, get_source_directory, hash_text, is_label_replaced,
    iter_source_directories, parse_identity_query,
};
use sealdex_client::{
    Client, DocumentRole, EntryAttribute, KeywordSet, QUARANTINE_LABEL, Restriction, SearchRequest,
    build_member_query, build_source_query, build_unverified_label,
};
use sealdex_text::query::Query;
use sealdex_text::term::is_range_term;
use sealdex_text::{
    LabelSelection, UNVERIFIED_PREFIX, list_covering_terms, list_deniable_labels,
    remove_label_quotes,
};

use super::evidence::SharedEvidence;
use super::rules::RuleSet;
use crate::access::DirectoryEntry;
use crate::error::ApiError;
use crate::limits::{MEMORY_PER_JSON_DELIMITER, MEMORY_PER_TEXT_BYTE};

/// The labels and periods that a wall denies or a hold selects.
#[derive(Default)]
pub(crate) struct ProtectedLabels(pub LabelSelection);

impl ProtectedLabels {
    pub fn new(entries: &[DirectoryEntry], holds: &Query) -> Self {
        let walls = Vec::from_iter(
            entries.iter().filter_map(|entry| Some(entry.as_stored_wall()?.parse_denied())),
        );
        let denied = walls.iter().flat_map(KeywordSet::get_queries);
        let mut labels = LabelSelection::from_queries(denied.chain([holds]));
        labels.terms.extend(Self::has_denial(entries).then(|| QUARANTINE_LABEL.to_owned()));
        Self(labels)
    }

    /// Whether a wall or an API key denies anything, and so also the quarantined documents.
    pub fn has_denial(entries: &[DirectoryEntry]) -> bool {
        entries.iter().any(|entry| {
            entry.as_wall().is_some()
                || matches!(entry, DirectoryEntry::ApiKey { description, .. } if !description.deny.is_empty())
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_label(&self, label: &str) -> bool {
        self.0.contains_label(label)
    }
}

/// Whether a document with only `labels` matches `query`.
fn matches_labels(query: &Query, labels: &HashSet<String>) -> bool {
    query.evaluate(&mut |leaf| {
        Some(match leaf {
            Query::Term(term) => labels.contains(term.as_str()),
            Query::Exists(Some(test)) => labels.iter().any(|label| test.accepts_label(label)),
            _ => false,
        })
    }) == Some(true)
}

fn estimate_label_memory<'a>(labels: impl Iterator<Item = &'a String>) -> usize {
    labels.map(|label| label.len() * MEMORY_PER_TEXT_BYTE + 2 * MEMORY_PER_JSON_DELIMITER).sum()
}

/// A directory that has stored files, at any depth.
#[derive(Clone)]
pub(crate) struct StoredDirectory {
    /// The protected labels that all of them have.
    common_labels: Vec<String>,
    /// If all are under one subdirectory, the labels that the rules give to one of them.
    subdirectory_labels: Option<Vec<String>>,
    is_hidden: bool,
}

/// Answers the directories of one request.
pub(crate) struct LabelFinder<'a> {
    pub client: &'a Client,
    pub evidence: SharedEvidence,
    pub restriction: Restriction,
    pub rules: RuleSet,
    pub protected: &'a ProtectedLabels,
    /// The directories that are being added.
    pub roots: HashSet<String>,
    pub cache: HashMap<String, Option<StoredDirectory>>,
    /// What `cache` and the answers so far hold, and what the reply will.
    pub memory_bytes: usize,
}

impl LabelFinder<'_> {
    /// Returns `None` if the labels are those of files that the caller may not access.
    pub async fn find_labels(
        &mut self,
        directory: &str,
        find_required: bool,
    ) -> Result<Option<DirectoryLabels>, ApiError> {
        if let Some((source_hash, identity)) = parse_identity_query(directory) {
            return self.find_former_labels(source_hash, identity).await;
        }
        let labels = self.rules.list_labels(directory)?;
        if !labels.is_empty() && !self.allows_labels(&labels) {
            return Ok(None);
        }
        let required = match find_required && !self.protected.is_empty() {
            true => self.find_required_labels(directory, &labels).await?,
            false => Some(Vec::new()),
        };
        self.memory_bytes += estimate_label_memory(labels.iter().chain(required.iter().flatten()));
        Ok(required.map(|required| DirectoryLabels { labels, required }))
    }

    /// Requires the protected labels of the rules of the directory with `identity`, unless a rule has
    /// followed it to the source with `source_hash`, or was given to it there.
    async fn find_former_labels(
        &self,
        source_hash: u64,
        identity: u64,
    ) -> Result<Option<DirectoryLabels>, ApiError> {
        let id_hashes = self.evidence.inspect_evidence(move |evidence| {
            let files = evidence.entries.iter_matches(EntryAttribute::BirthTime(identity));
            Vec::from_iter(files.filter_map(|file| match file.entry.key.path[..] {
                [root, id_hash] if root == hash_text(RULE_DIRECTORIES_SOURCE) => Some(id_hash),
                _ => None,
            }))
        });
        let (id_hashes, mut required) = (id_hashes.await?, Vec::new());
        let rules = || self.rules.iter_rules();
        if !id_hashes.is_empty() && rules().all(|rule| hash_text(&rule.directory) != source_hash) {
            for rule in rules().filter(|rule| id_hashes.contains(&hash_text(&rule.id))) {
                let mut labels = self.rules.list_labels(&rule.directory)?;
                if !self.allows_labels(&labels) {
                    return Ok(None);
                }
                labels.retain(|label| self.protected.contains_label(label));
                required.append(&mut labels);
            }
        }
        Ok(Some(DirectoryLabels { labels: Vec::new(), required }))
    }

    /// Whether a file with `labels` in `directory` lacks no label that [`Self::find_labels`] would hide.
    pub async fn allows_file(
        &mut self,
        directory: &str,
        labels: &[String],
    ) -> Result<bool, ApiError> {
        let rule_labels = self.rules.list_labels(directory)?;
        Ok((rule_labels.is_empty() || self.allows_labels(&rule_labels))
            && self.find_required_labels(directory, labels).await?.is_some())
    }

    fn allows_labels(&self, labels: &[String]) -> bool {
        let deniable =
            HashSet::from_iter(labels.iter().flat_map(|label| list_deniable_labels(label)));
        let unquoted = labels.iter().filter_map(|label| remove_label_quotes(label));
        let labels = &HashSet::from_iter(labels.iter().cloned().chain(unquoted));
        self.restriction.iter_required().all(|query| matches_labels(&query, labels))
            && !self.restriction.iter_denied().any(|query| matches_labels(query, &deniable))
    }

    async fn find_required_labels(
        &mut self,
        directory: &str,
        labels: &[String],
    ) -> Result<Option<Vec<String>>, ApiError> {
        for parent in iter_source_directories(directory) {
            if !self.cache.contains_key(parent) {
                let stored = self.inspect_directory(parent).await?;
                let labels = stored.iter().flat_map(|stored| {
                    stored.common_labels.iter().chain(stored.subdirectory_labels.iter().flatten())
                });
                let parent = parent.to_owned();
                self.memory_bytes += estimate_label_memory(labels.chain([&parent]));
                self.cache.insert(parent, stored);
            }
            let Some(stored) = self.cache[parent].clone() else { continue };
            let mut required = stored.common_labels;
            if let Some(subdirectory_labels) = stored.subdirectory_labels {
                // The only stored directory of a host would otherwise protect the whole host.
                let is_added =
                    iter_source_directories(parent).any(|root| self.roots.contains(root));
                required.retain(|label| is_added && !subdirectory_labels.contains(label));
            }
            let parent_labels = self.rules.list_labels(parent)?;
            required.retain(|label| !is_label_replaced(label, &parent_labels, labels));
            required.retain(|label| !stored.is_hidden || !labels.contains(label));
            return Ok((required.is_empty() || !stored.is_hidden).then_some(required));
        }
        Ok(Some(Vec::new()))
    }

    async fn inspect_directory(
        &self,
        directory: &str,
    ) -> Result<Option<StoredDirectory>, ApiError> {
        let unrestricted = &Restriction::default();
        let files = build_source_query(directory);
        // A repeat means that the match was deleted or replaced after the search.
        let (labels, source) = loop {
            let Some(id) = self.find_match(files.clone(), unrestricted).await? else {
                return self.inspect_former_files(directory).await;
            };
            if let Some(document) = self.client.get_document(&id).await?
                && let is_container = matches!(document.get_role(), DocumentRole::Container { .. })
                && let Some(source) = document.source.filter(|path| path.starts_with(directory))
            {
                // A change by query labels the members of a container, and not the container.
                let member = match is_container {
                    true => self.find_match(build_member_query(&id), unrestricted).await?,
                    false => None,
                };
                let Some(member_id) = member else { break (document.keywords, source) };
                if let Some(member) = self.client.get_document(&member_id).await? {
                    break (member.keywords, source);
                }
            }
        };
        let is_common = async |query: Query| {
            let exceptions = self.client.include_containers(Query::all([files.clone(), !query]));
            Ok::<_, ApiError>(self.find_match(exceptions, unrestricted).await?.is_none())
        };
        let is_common_label = async |query: Query| {
            let files =
                self.client.include_members(Query::all([files.clone(), !query.clone()])).await?;
            Ok::<_, ApiError>(
                self.find_match(Query::all([files, !query]), unrestricted).await?.is_none(),
            )
        };
        let mut common_labels = Vec::new();
        for label in labels {
            // An attachment says nothing about the directory of its message.
            if !self.protected.contains_label(&label) || label.starts_with(UNVERIFIED_PREFIX) {
                continue;
            }
            if is_common_label(Query::from_term(&*label)).await? {
                common_labels.push(label);
                continue;
            }
            // Each file may have another spelling of a protected label.
            for meaning in list_deniable_labels(&label).into_iter().rev() {
                let is_listed = |common: &String| list_deniable_labels(common).contains(&meaning);
                let spellings = list_covering_terms(&meaning).into_iter().map(Query::Term);
                let unverified = Query::from_label(&build_unverified_label(&meaning));
                if self.protected.0.terms.contains(&meaning)
                    && !is_range_term(&meaning)
                    && !common_labels.iter().any(is_listed)
                    && is_common_label(Query::all([Query::any(spellings), !unverified])).await?
                {
                    common_labels.push(meaning);
                }
            }
        }
        let mut stored =
            StoredDirectory { common_labels, subdirectory_labels: None, is_hidden: false };
        if stored.common_labels.is_empty() {
            return Ok(Some(stored));
        }
        if let Some(length) = source[directory.len()..].find('/')
            && is_common(build_source_query(&source[..=directory.len() + length])).await?
        {
            stored.subdirectory_labels =
                Some(self.rules.list_labels(get_source_directory(&source))?);
        }
        let files = self.client.exclude_hidden_containers(files, &self.restriction).await?;
        stored.is_hidden = self.find_match(files, &self.restriction).await?.is_none();
        Ok(Some(stored))
    }

    /// Describes a `directory` without documents by its entries.
    async fn inspect_former_files(
        &self,
        directory: &str,
    ) -> Result<Option<StoredDirectory>, ApiError> {
        let directory = directory.to_owned();
        let common =
            self.evidence.inspect_evidence(move |evidence| evidence.find_common_labels(&directory));
        Ok(common.await?.map(|(common_labels, has_one_subdirectory)| StoredDirectory {
            common_labels,
            subdirectory_labels: has_one_subdirectory.then(Vec::new),
            is_hidden: !self.restriction.is_empty(),
        }))
    }

    async fn find_match(
        &self,
        query: Query,
        restriction: &Restriction,
    ) -> Result<Option<String>, ApiError> {
        let search = SearchRequest {
            query: Some(query),
            restriction: restriction.clone(),
            limit: Some(1),
            skip_count: true,
            allow_outdated: true,
            ..SearchRequest::default()
        };
        Ok(self.client.search(search).await?.collect_ids().await?.pop())
    }
}
