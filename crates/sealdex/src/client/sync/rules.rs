//! The directory rules that a command applies and stores, and the labels that they give.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{
    DirectoryLabels, DirectoryLabelsBody, DirectoryLabelsResponse, DirectoryQuery, DirectoryRule,
    DirectoryRuleList, ErrorCode, PathDigest,
};
use serde::{Deserialize, Serialize};

use super::options::AddOptions;
use super::positions::Position;
use crate::client::GatewayClient;
use crate::client::error::has_error_code;

const MAX_REQUEST_DIRECTORIES: usize = 100;
const MAX_REQUEST_LABELS: usize = 2000;
const MAX_CONCURRENT_REQUESTS: usize = 16;

/// A directory under a new path.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Rename {
    pub old_path: PathDigest,
    /// Unknown if no file of the directory has a document.
    pub old_source: Option<String>,
    pub new_source: String,
    /// False if a new directory with equal files, such as those of a template, would look the same.
    pub is_proven: bool,
}

/// What applies to each file of one directory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DirectoryPolicy {
    /// From the command and the rules.
    pub labels: Vec<String>,
    /// The walled or held labels that all files of the nearest recorded directory have.
    pub required_labels: Vec<String>,
    /// Whether a rule states the labels of its files, even if there are none.
    pub has_rule: bool,
    /// Why every file fails: the directory was renamed to a path with another directory's rule.
    pub conflict: Option<String>,
    /// The rules of the vanished directories that it may be, with the protected labels that `labels` lacks.
    pub vanished_rules: Vec<DirectoryRule>,
}

/// `None` if the labels are outside the caller's access.
pub(super) struct LabelsByDirectory(HashMap<String, Option<DirectoryLabels>>);

pub(super) struct Rules<'a> {
    gateway: &'a GatewayClient,
    options: &'a AddOptions,
    /// Empty for a restricted caller.
    stored: Vec<DirectoryRule>,
    /// How many of those this command has found, and not added.
    earlier_count: usize,
    /// Those of this command, which a dry run or a restricted caller does not store. Each given
    /// directory has one, which may be empty.
    given: Vec<DirectoryRule>,
    may_store: bool,
    /// Whether a renamed directory has got a rule, which its unchanged files may lack.
    pub has_followed_rename: bool,
}

impl<'a> Rules<'a> {
    pub async fn load(gateway: &'a GatewayClient, options: &'a AddOptions) -> Result<Self> {
        let stored = list_stored_rules(gateway).await?;
        Ok(Self {
            gateway,
            options,
            earlier_count: stored.len(),
            stored,
            given: Vec::new(),
            may_store: !options.dry_run,
            has_followed_rename: false,
        })
    }

    /// Applies the options of the command to the given directory `source`.
    pub async fn add_given_directory(&mut self, source: &str) -> Result<()> {
        let AddOptions { keywords, path_labels, public, .. } = self.options;
        let (directory, keywords, path_labels) =
            (source.into(), keywords.clone(), path_labels.clone());
        let rule = DirectoryRule { id: String::new(), directory, keywords, path_labels };
        match *public || has_labels(&rule) {
            true => self.add_rule(rule).await?,
            false => self.given.push(rule),
        }
        Ok(())
    }

    async fn add_rule(&mut self, mut rule: DirectoryRule) -> Result<()> {
        if self.may_store {
            let path = "/v1/directory-rules";
            match self.gateway.send_json::<DirectoryRule>(Method::POST, path, &rule).await {
                Err(error) if has_error_code(&error, ErrorCode::Forbidden) => {
                    eprintln!("warning: the labels apply only to this command: {error}");
                    self.may_store = false;
                }
                result => rule = result?,
            }
        }
        self.stored.push(rule.clone());
        if !self.may_store {
            self.given.push(rule);
        } else {
            self.given.push(DirectoryRule { directory: rule.directory, ..Default::default() });
        }
        Ok(())
    }

    /// Returns the rules of the cluster, with those that this command has stored.
    pub fn iter_stored_rules(&self) -> impl Iterator<Item = &DirectoryRule> {
        self.stored.iter().filter(|rule| !rule.id.is_empty())
    }

    /// Returns the rules that were stored before this command.
    pub fn list_earlier_rules(&self) -> &[DirectoryRule] {
        &self.stored[..self.earlier_count]
    }

    /// Whether this command has stored the earlier `rule` again.
    pub fn is_restated(&self, rule: &DirectoryRule) -> bool {
        self.stored[self.earlier_count..].iter().any(|other| is_equal_rule(other, rule))
    }

    /// Whether the command has labels, or the directory `source` has a rule of its own.
    pub fn states_labels(&self, source: &str) -> bool {
        !self.options.keywords.is_empty() || self.stored.iter().any(|rule| rule.directory == source)
    }

    /// Whether the directory `source` has a rule without labels.
    pub fn is_public(&self, source: Option<&String>) -> bool {
        self.stored.iter().any(|rule| !has_labels(rule) && Some(&rule.directory) == source)
    }

    /// Whether the directory `source` has a rule. If `is_given_rule`, only those of this command count.
    pub fn has_own_rule(&self, source: &str, is_given_rule: bool) -> bool {
        let start = if is_given_rule { self.earlier_count } else { 0 };
        self.stored[start..].iter().any(|rule| rule.directory == source)
    }

    /// Whether a rule without labels covers the directory `source`, but not `other_source`.
    pub fn is_public_apart_from(&self, source: &str, other_source: &str) -> bool {
        self.stored.iter().any(|rule| {
            !has_labels(rule)
                && source.starts_with(&rule.directory)
                && !other_source.starts_with(&rule.directory)
        })
    }

    /// Returns the protected labels that the rules gave to each of `renames`, by its new source.
    pub async fn fetch_protected_labels(
        &self,
        renames: impl Iterator<Item = &Rename>,
    ) -> Result<BTreeMap<String, Vec<String>>> {
        let pairs = renames.filter_map(|own| Some((own.old_source.as_ref()?, &own.new_source)));
        let pairs = Vec::from_iter(pairs.filter(|_| self.may_give_labels()));
        let labels =
            self.fetch_labels(pairs.iter().map(|(old_source, _)| *old_source), false).await?;
        let protected = self.select_protected(labels.iter_labels()).await?;
        let selected = pairs.into_iter().map(|(old_source, new_source)| {
            let keywords = labels.get_labels(old_source).iter();
            (
                new_source.clone(),
                Vec::from_iter(keywords.filter(|own| protected.contains(*own)).cloned()),
            )
        });
        Ok(selected.filter(|(_, keywords)| !keywords.is_empty()).collect())
    }

    /// Stores rules so that each renamed directory of `labels_by_source` gets its labels.
    pub async fn add_missing_labels(
        &mut self,
        labels_by_source: BTreeMap<String, Vec<String>>,
    ) -> Result<()> {
        let labels = self.fetch_labels(labels_by_source.keys(), false).await?;
        let mut added_rules = Vec::<DirectoryRule>::new();
        for (directory, mut keywords) in labels_by_source {
            let outer_rules =
                added_rules.iter().filter(|rule| directory.starts_with(&rule.directory));
            let new_labels = outer_rules.flat_map(|rule| &rule.keywords);
            let new_labels = Vec::from_iter(new_labels.chain(labels.get_labels(&directory)));
            keywords.retain(|label| !new_labels.contains(&label));
            if !keywords.is_empty() {
                added_rules.push(DirectoryRule { directory, keywords, ..Default::default() });
            }
        }
        for rule in added_rules {
            self.add_renamed_rule(rule).await?;
        }
        Ok(())
    }

    pub async fn add_renamed_rule(&mut self, rule: DirectoryRule) -> Result<()> {
        if self.stored.iter().any(|other| is_equal_rule(other, &rule)) {
            return Ok(());
        }
        self.has_followed_rename = true;
        let labels = Vec::from_iter(rule.keywords.iter().chain(&rule.path_labels));
        eprintln!("note: the renamed directory {:?} keeps a rule with {labels:?}", rule.directory);
        self.add_rule(rule).await
    }

    /// Whether a file can get any label. Only an unrestricted caller can tell.
    pub fn may_give_labels(&self) -> bool {
        self.stored.iter().any(has_labels) || !self.options.keywords.is_empty()
    }

    /// Call this before the first upload if `find_required`, because an upload changes what the
    /// files of a directory have in common.
    pub async fn fetch_labels(
        &self,
        directories: impl IntoIterator<Item = &String>,
        find_required: bool,
    ) -> Result<LabelsByDirectory> {
        let directories = Vec::from_iter(BTreeSet::from_iter(directories));
        let fetch_chunk = async |chunk: &[&String]| {
            let sources = chunk.iter().map(|&directory| directory.clone());
            let queries =
                sources.clone().map(|directory| DirectoryQuery { directory, find_required });
            let applies = |rule: &&DirectoryRule| {
                chunk.iter().any(|directory| directory.starts_with(&rule.directory))
            };
            let rules = self.given.iter().filter(applies).cloned().collect();
            let body =
                DirectoryLabelsBody { directories: queries.collect(), rules, ..Default::default() };
            let reply = self.send_query(&body).await?;
            ensure!(reply.directories.len() == chunk.len(), "the reply omits directories");
            Ok(Vec::from_iter(sources.zip(reply.directories)))
        };
        let chunks = futures::stream::iter(directories.chunks(MAX_REQUEST_DIRECTORIES));
        let labels = chunks.map(fetch_chunk).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_concat();
        Ok(LabelsByDirectory(labels.await?.into_iter().collect()))
    }

    /// Returns `None` if the labels of `directory` are outside the caller's access.
    pub fn build_policy(
        &self,
        directory: &Position,
        labels: &LabelsByDirectory,
    ) -> Option<DirectoryPolicy> {
        let mut policy = DirectoryPolicy::default();
        extend_labels(&mut policy.labels, &self.options.keywords);
        for source in directory.iter_sources() {
            let found = labels.0[source].as_ref()?;
            extend_labels(&mut policy.labels, &found.labels);
            extend_labels(&mut policy.required_labels, &found.required);
        }
        let is_public = |rule: &DirectoryRule| {
            !has_labels(rule)
                && directory.iter_sources().any(|source| source.starts_with(&rule.directory))
        };
        policy.has_rule = !policy.labels.is_empty() || self.stored.iter().any(is_public);
        Some(policy)
    }

    /// Returns those of `labels` that a wall denies or a hold selects.
    pub async fn select_protected(
        &self,
        labels: impl Iterator<Item = &String>,
    ) -> Result<HashSet<String>> {
        let labels = Vec::from_iter(BTreeSet::from_iter(labels).into_iter().cloned());
        let mut protected = HashSet::new();
        for chunk in labels.chunks(MAX_REQUEST_LABELS) {
            let body = DirectoryLabelsBody { labels: chunk.to_vec(), ..Default::default() };
            protected.extend(self.send_query(&body).await?.protected);
        }
        Ok(protected)
    }

    async fn send_query(&self, body: &DirectoryLabelsBody) -> Result<DirectoryLabelsResponse> {
        self.gateway.send_json(Method::POST, "/v1/directory-labels", body).await
    }
}

impl LabelsByDirectory {
    /// Returns none if they are outside the caller's access.
    pub fn get_labels(&self, directory: &str) -> &[String] {
        self.0[directory].as_ref().map_or(&[], |found| &found.labels)
    }

    /// Returns `None` if the labels are outside the caller's access.
    pub fn get_required_labels(&self, directory: &str) -> Option<&[String]> {
        Some(&self.0[directory].as_ref()?.required)
    }

    pub fn iter_labels(&self) -> impl Iterator<Item = &String> {
        self.0.values().flatten().flat_map(|found| &found.labels)
    }
}

/// Returns none for a restricted caller.
pub(super) async fn list_stored_rules(gateway: &GatewayClient) -> Result<Vec<DirectoryRule>> {
    match gateway.get_json::<DirectoryRuleList>("/v1/directory-rules").await {
        Err(error) if has_error_code(&error, ErrorCode::Forbidden) => Ok(Vec::new()),
        result => Ok(result?.rules),
    }
}

pub(super) fn is_equal_rule(left: &DirectoryRule, right: &DirectoryRule) -> bool {
    (&left.directory, &left.keywords, &left.path_labels)
        == (&right.directory, &right.keywords, &right.path_labels)
}

pub(super) fn has_labels(rule: &DirectoryRule) -> bool {
    !rule.keywords.is_empty() || rule.path_labels.is_some()
}

/// Appends those of `additions` that `labels` lacks.
pub(super) fn extend_labels<'a>(
    labels: &mut Vec<String>,
    additions: impl IntoIterator<Item = &'a String>,
) {
    let mut distinct: HashSet<_> = labels.iter().cloned().collect();
    labels.extend(additions.into_iter().filter(|&label| distinct.insert(label.clone())).cloned());
}
