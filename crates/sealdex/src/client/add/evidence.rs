//! What the cluster knows about the labels that the changed files may need.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use sealdex_api::{
    DirectoryLabelsResponse, DirectoryRule, DocumentResponse, ErrorCode, SearchBody,
};

use super::added_files::{
    FileHistory, FileSet, build_host_name_identity, build_shared_identity, get_file_name,
    hash_source, list_name_identities,
};
use super::common_labels::CommonLabels;
use super::directory_rules::{LabelsByDirectory, find_directory_labels, list_vanished_rules};
use super::file_states::build_inode_identity;
use super::input::{Input, InputFile};
use super::labeler::{find_protected_hashes, find_protected_labels, query_labels};
use super::options::AddOptions;
use super::pending_uploads::{EarlierUploads, KeyScope, PendingUploads};
use super::stored::{StoredFile, StoredFiles, find_documents, search_ids};
use crate::client::GatewayClient;
use crate::client::error::has_error_code;

/// An origin among more documents with one file name may stay unknown, which fails its file.
const MAX_DOCUMENTS_PER_NAME: usize = 1000;
const MAX_CONCURRENT_NAMES: usize = 4;

pub(super) struct Evidence<'a> {
    pub directories: LabelsByDirectory<'a>,
    pub vanished_rules: Vec<DirectoryRule>,
    /// Whether documents of the given directories may be hidden from the caller.
    pub is_restricted: bool,
    pub common_labels: CommonLabels,
    /// The versions and the origins that earlier commands recorded.
    pub history: FileHistory,
    /// The recorded labels that a wall denies or a hold selects now.
    pub label_history: FileHistory,
    /// Documents with a changed file's name, by the [`hash_source`] of their sources. They tell the
    /// present labels of origins outside the given directories.
    pub outside_documents: HashMap<u32, Vec<DocumentResponse>>,
    /// Those labels of all these documents and rules that a wall denies or a hold selects.
    pub protected_labels: HashSet<String>,
    /// Whether any wall or hold names a label.
    pub has_protected_labels: bool,
    pub key_scope: KeyScope,
    /// Empty without `--sync`, which alone keeps a document deleted.
    pub earlier_uploads: EarlierUploads<'a>,
}

impl<'a> Evidence<'a> {
    pub async fn fetch(
        gateway: &GatewayClient,
        options: &AddOptions,
        input: &'a Input,
        stored_files: &StoredFiles<'_>,
        changed_files: &[&InputFile],
        pending_uploads: PendingUploads<'_>,
    ) -> Result<Self> {
        let DirectoryLabelsResponse { has_protected_labels, may_share_keys, .. } =
            query_labels(gateway, &[]).await?;
        let key_scope = if may_share_keys { KeyScope::Shared } else { KeyScope::Caller };
        let earlier_uploads = match options.sync {
            true => pending_uploads.fetch_outcomes(gateway, key_scope, input, stored_files).await?,
            false => EarlierUploads::default(),
        };
        let (history, mut label_history) = find_file_history(gateway, input, changed_files).await?;
        let directories = find_directory_labels(gateway, input, stored_files, options).await?;
        let vanished_rules = list_vanished_rules(gateway, input).await?;
        let is_restricted = vanished_rules.is_none();
        let vanished_rules = vanished_rules.unwrap_or_default();
        let common_labels = CommonLabels::fetch(gateway, input).await?;
        label_history
            .retain_values(&find_protected_hashes(gateway, label_history.list_values()).await?);

        let listed = stored_files.values().flat_map(StoredFile::iter_sources);
        let listed: HashSet<_> = listed.map(hash_source).collect();
        let unlisted = history.select_origins(|origin| !listed.contains(&origin.source));
        let needs_search = |file: &&&InputFile| {
            let host_name = build_host_name_identity(&file.source);
            let inode = file.inode_hash.map(build_inode_identity);
            file.get_content_identity().is_some_and(|sha256| unlisted.contains_identity(sha256))
                || inode.is_some_and(|inode| unlisted.contains_identity(&inode))
                || unlisted.contains_identity(&host_name) && label_history.has_labels(&host_name)
        };
        let files = changed_files.iter().filter(|_| has_protected_labels).filter(needs_search);
        let names = BTreeSet::from_iter(files.map(|file| get_file_name(&file.source)));
        let outside_documents = find_documents_by_name(gateway, names).await?;

        let documents = stored_files.values().map(|stored| &stored.document);
        let documents = documents.chain(outside_documents.values().flatten());
        let mut labels: HashSet<_> = documents.flat_map(|document| &document.keywords).collect();
        labels.extend(vanished_rules.iter().flat_map(|rule| &rule.keywords));
        labels.extend(directories.values().flatten().flat_map(|directory| &directory.labels));
        labels.extend(&options.keywords);
        let protected_labels = find_protected_labels(gateway, labels).await?;
        Ok(Self {
            directories,
            vanished_rules,
            is_restricted,
            common_labels,
            history,
            label_history,
            outside_documents,
            protected_labels,
            has_protected_labels,
            key_scope,
            earlier_uploads,
        })
    }
}

/// Returns what earlier commands recorded about `files`: their versions and origins, and then their
/// labels.
async fn find_file_history(
    gateway: &GatewayClient,
    input: &Input,
    files: &[&InputFile],
) -> Result<(FileHistory, FileHistory)> {
    let mut candidates = FileSet::default();
    let mut labels = FileSet::default();
    let roots = input.list_scanned_sources();
    for file in files {
        candidates.add_file(&build_shared_identity(&file.id), "");
        for source in file.iter_sources() {
            candidates.add_file(source, "");
            labels.add_label(source, "");
        }
        let names = file.iter_sources().flat_map(|source| list_name_identities(&roots, source));
        let names = names.chain(file.inode_hash.map(build_inode_identity));
        for identity in names.chain([file.sha256.clone(), build_host_name_identity(&file.source)]) {
            candidates.add_origin(&identity, 0);
            labels.add_label(&identity, "");
        }
    }
    tokio::try_join!(candidates.find_in_cluster(gateway), labels.find_in_cluster(gateway))
}

async fn find_documents_by_name(
    gateway: &GatewayClient,
    names: BTreeSet<&str>,
) -> Result<HashMap<u32, Vec<DocumentResponse>>> {
    let search_name = async |name: &str| {
        let is_syntax = |character: char| character.is_control() || "/\\\"“”„*".contains(character);
        let search = SearchBody {
            query: Some(format!("name:\"{}\"", name.replace(is_syntax, " ").trim())),
            limit: Some(MAX_DOCUMENTS_PER_NAME),
            count: Some(false),
            ..SearchBody::default()
        };
        match search_ids(gateway, search).await {
            // The name has no words.
            Err(error) if has_error_code(&error, ErrorCode::InvalidInput) => Ok(Vec::new()),
            result => result,
        }
    };
    let searches = futures::stream::iter(names).map(search_name);
    let ids: Vec<_> = searches.buffer_unordered(MAX_CONCURRENT_NAMES).try_concat().await?;
    let mut documents = HashMap::<_, Vec<_>>::new();
    for document in find_documents(gateway, BTreeSet::from_iter(&ids)).await? {
        if let Some(hash) = document.source.as_deref().map(hash_source) {
            documents.entry(hash).or_default().push(document);
        }
    }
    Ok(documents)
}
