//! Stores the rules of this command, and gets the labels of the input's directories.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{
    DirectoryLabels, DirectoryLabelsBody, DirectoryLabelsResponse, DirectoryQuery, DirectoryRule,
    DirectoryRuleList, ErrorCode,
};

use super::input::{Input, InputDirectory};
use super::options::AddOptions;
use super::stored::StoredFiles;
use crate::client::GatewayClient;
use crate::client::error::has_error_code;

const MAX_REQUEST_DIRECTORIES: usize = 100;
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// `None` if the labels are outside the caller's access.
pub(super) type LabelsByDirectory<'a> = HashMap<&'a str, Option<DirectoryLabels>>;

fn build_rule(directory: &InputDirectory, options: &AddOptions) -> DirectoryRule {
    DirectoryRule {
        id: String::new(),
        directory: directory.source.clone(),
        keywords: options.keywords.clone(),
        path_labels: options.path_labels.clone(),
    }
}

pub(super) async fn store_rules(
    gateway: &GatewayClient,
    input: &Input,
    options: &AddOptions,
) -> Result<()> {
    if options.dry_run || (options.keywords.is_empty() && options.path_labels.is_none()) {
        return Ok(());
    }
    for directory in &input.directories {
        let rule = build_rule(directory, options);
        match gateway.send_json::<DirectoryRule>(Method::POST, "/v1/directory-rules", &rule).await {
            Err(error) if has_error_code(&error, ErrorCode::Forbidden) => {
                eprintln!("warning: the labels apply only to this command: {error}");
                break;
            }
            result => drop(result?),
        }
    }
    Ok(())
}

/// Returns the rules of the missing directories under the input's, or `None` if the caller has
/// a restriction and so may not list rules.
pub(super) async fn list_vanished_rules(
    gateway: &GatewayClient,
    input: &Input,
) -> Result<Option<Vec<DirectoryRule>>> {
    if input.directories.is_empty() {
        return Ok(Some(Vec::new()));
    }
    let mut rules = match gateway.get_json::<DirectoryRuleList>("/v1/directory-rules").await {
        Err(error) if has_error_code(&error, ErrorCode::Forbidden) => return Ok(None),
        result => result?.rules,
    };
    rules.retain(|rule| {
        input.scanned_directories.iter().any(|root| {
            rule.directory
                .strip_prefix(&root.source)
                .is_some_and(|path| !root.path.join(path).exists())
        })
    });
    Ok(Some(rules))
}

/// Call this before the first upload, which would change what the stored files have in common.
pub(super) async fn find_directory_labels<'a>(
    gateway: &GatewayClient,
    input: &'a Input,
    stored_files: &StoredFiles<'_>,
    options: &AddOptions,
) -> Result<LabelsByDirectory<'a>> {
    let mut directories = BTreeMap::<_, bool>::new();
    for file in &input.files {
        let is_stored = stored_files.contains_key(&file.id);
        let may_lack_labels = !(is_stored && options.keeps_labels());
        for directory in file.iter_directories() {
            *directories.entry(directory).or_default() |= may_lack_labels;
        }
    }
    let directories = Vec::from_iter(directories);
    let find_labels = async |chunk: &[(&'a str, bool)]| {
        let queries = chunk.iter().map(|&(directory, find_required)| DirectoryQuery {
            directory: directory.to_owned(),
            find_required,
        });
        let roots = input
            .directories
            .iter()
            .filter(|root| chunk.iter().any(|(directory, _)| directory.starts_with(&root.source)));
        let body = DirectoryLabelsBody {
            directories: queries.collect(),
            rules: roots.map(|root| build_rule(root, options)).collect(),
            ..Default::default()
        };
        let reply: DirectoryLabelsResponse =
            gateway.send_json(Method::POST, "/v1/directory-labels", &body).await?;
        ensure!(reply.directories.len() == chunk.len(), "the reply omits directories");
        Ok(Vec::from_iter(chunk.iter().map(|&(directory, _)| directory).zip(reply.directories)))
    };
    let chunks = futures::stream::iter(directories.chunks(MAX_REQUEST_DIRECTORIES));
    let labels = chunks.map(find_labels).buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_concat();
    Ok(labels.await?.into_iter().collect())
}
