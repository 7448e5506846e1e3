//! Chooses a file's labels, and refuses those that would leave it outside a wall or a hold.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, bail};
use reqwest::Method;
use sealdex_api::{
    DirectoryLabels, DirectoryLabelsBody, DirectoryLabelsResponse, DirectoryRule, DocumentResponse,
    get_source_directory, is_label_replaced, iter_source_directories,
};
use tokio::sync::OnceCell;

use super::added_files::{
    FileHistory, FileSet, IdentitySet, Origin, RecordedLabels, build_name_identity, hash_source,
    list_name_identities,
};
use super::directory_rules::{LabelsByDirectory, find_directory_labels, list_vanished_rules};
use super::input::{Input, InputFile};
use super::options::AddOptions;
use super::stored::{StoredFile, StoredFiles};
use crate::client::GatewayClient;

const MAX_REQUEST_LABELS: usize = 2000;

pub(super) struct Labeler<'a> {
    options: &'a AddOptions,
    directories: LabelsByDirectory<'a>,
    listed_sources: HashSet<&'a str>,
    /// The stored files with labels, by their source.
    files_by_source: HashMap<&'a str, Vec<&'a StoredFile<'a>>>,
    /// Those that are not empty, by their SHA-256.
    files_by_sha256: HashMap<&'a str, EqualFiles<'a>>,
    /// For each directory, the labels of all stored files directly in it.
    sibling_labels: HashMap<&'a str, Vec<&'a String>>,
    /// The vanished files that have each protected label.
    vanished_files: HashMap<&'a String, VanishedFiles<'a>>,
    vanished_rules: Vec<DirectoryRule>,
    /// Those of these files' and rules' labels that a wall denies or a hold selects.
    protected_labels: HashSet<String>,
    /// Whether any wall or hold names a label.
    has_protected_labels: bool,
    pub history: FileHistory,
    /// The recorded labels that a wall denies or a hold selects now.
    label_history: FileHistory,
    /// The sources of the directories that are being added.
    roots: HashSet<&'a str>,
    /// The names of the files in `roots` that have vanished and have no listed document.
    vanished_names: IdentitySet,
    /// The bytes of the files in `roots` that have no listed document, vanished or not.
    unlisted_contents: IdentitySet,
    /// For each directory with a file that was added, the protected labels that were recorded for all
    /// such files under it. None remain if one of them has a listed document.
    directory_history: HashMap<&'a str, RecordedLabels>,
}

/// Stored files with the same bytes.
#[derive(Default)]
struct EqualFiles<'a> {
    files: Vec<&'a StoredFile<'a>>,
    /// One ID for each of their sets of labels, if a new or changed file has the same length.
    ids_by_labels: BTreeMap<&'a [String], &'a str>,
    moved_labels: OnceCell<BTreeSet<Vec<String>>>,
}

impl EqualFiles<'_> {
    /// Returns the labels of each document whose own file no longer has these bytes.
    async fn list_moved_labels(&self, sha256: &str) -> &BTreeSet<Vec<String>> {
        let list_labels = async || {
            let mut labels = BTreeSet::new();
            for file in &self.files {
                let has_moved = match file.input_file {
                    Some(current) => {
                        current.compute_sha256().await.is_ok_and(|hash| hash != sha256)
                    }
                    None => file.has_vanished,
                };
                labels.extend(has_moved.then(|| file.document.keywords.clone()));
            }
            labels
        };
        self.moved_labels.get_or_init(list_labels).await
    }
}

/// The documents of the vanished files that have one label.
#[derive(Default)]
struct VanishedFiles<'a> {
    /// One for each SHA-256, and for each file name with its leading `/`.
    by_identity: HashMap<&'a str, &'a DocumentResponse>,
    /// One for each set of labels that have the name of that label.
    by_labels: BTreeMap<Vec<&'a String>, &'a DocumentResponse>,
}

impl<'a> VanishedFiles<'a> {
    fn add_file(&mut self, label: &str, file: &'a StoredFile) {
        let document = &file.document;
        let keys = document.sha256.as_deref().into_iter().chain([get_file_name(file.get_source())]);
        self.by_identity.extend(keys.map(|key| (key, document)));
        let has_same_name = |other: &&String| other.split(':').next() == label.split(':').next();
        self.by_labels.insert(document.keywords.iter().filter(has_same_name).collect(), document);
    }

    /// A file of another client is no rename, unless its name or its bytes say so.
    fn find_former(&self, label: &str, identity: [&str; 2], labels: &[String]) -> Option<&str> {
        let may_be_former =
            |document: &&&DocumentResponse| !is_label_replaced(label, &document.keywords, labels);
        let same_file = identity.iter().find_map(|key| self.by_identity.get(*key));
        Some(&same_file.or_else(|| self.by_labels.values().find(may_be_former))?.id)
    }
}

fn get_file_name(source: &str) -> &str {
    &source[source.rfind('/').unwrap_or(0)..]
}

impl<'a> Labeler<'a> {
    pub async fn new(
        gateway: &GatewayClient,
        options: &'a AddOptions,
        input: &'a Input,
        stored_files: &'a StoredFiles<'a>,
        changed_files: &[&InputFile],
        (history, mut label_history): (FileHistory, FileHistory),
    ) -> Result<Self> {
        let directories = find_directory_labels(gateway, input, stored_files, options).await?;
        let vanished_rules = list_vanished_rules(gateway, input).await?;
        let new_lengths: HashSet<_> = changed_files.iter().map(|file| file.length).collect();
        let mut labels: HashSet<_> =
            vanished_rules.iter().flat_map(|rule| &rule.keywords).collect();
        let mut files_by_source = HashMap::<_, Vec<_>>::new();
        let mut files_by_sha256 = HashMap::<_, EqualFiles>::new();
        let mut sibling_labels = HashMap::<_, Vec<_>>::new();
        let mut vanished_files = HashMap::<_, VanishedFiles>::new();
        for file in stored_files.values() {
            let DocumentResponse { keywords, sha256, content_length, .. } = &file.document;
            let common = sibling_labels.entry(get_source_directory(file.get_source()));
            common
                .or_insert_with(|| keywords.iter().collect())
                .retain(|label| keywords.contains(*label));
            if keywords.is_empty() {
                continue;
            }
            labels.extend(keywords);
            files_by_source.entry(file.get_source()).or_default().push(file);
            if let Some(sha256) = sha256.as_deref().filter(|_| *content_length > 0) {
                let equal_files = files_by_sha256.entry(sha256).or_default();
                equal_files.files.push(file);
                if new_lengths.contains(content_length) {
                    equal_files.ids_by_labels.insert(keywords, &file.document.id);
                }
            }
            for label in keywords.iter().filter(|_| file.has_vanished) {
                vanished_files.entry(label).or_default().add_file(label, file);
            }
        }
        labels.extend(directories.values().flatten().flat_map(|directory| &directory.labels));
        labels.extend(&options.keywords);
        let protected_labels = find_protected_labels(gateway, labels).await?;
        let has_protected_labels = query_labels(gateway, &[]).await?.has_protected_labels;
        vanished_files.retain(|label, _| protected_labels.contains(*label));
        label_history
            .retain_values(&find_protected_hashes(gateway, label_history.list_values()).await?);
        let roots: HashSet<_> = input.directories.iter().map(|root| &*root.source).collect();
        let sources = input.files.iter().map(|file| &*file.source);
        let mut scanned: HashSet<_> = sources.clone().flat_map(iter_source_directories).collect();
        scanned.retain(|path| iter_source_directories(path).any(|parent| roots.contains(parent)));
        let listed_sources: HashSet<_> =
            stored_files.values().map(StoredFile::get_source).collect();
        let mut directory_history = HashMap::new();
        for source in sources.clone().chain(listed_sources.iter().copied()) {
            if listed_sources.contains(source) || history.has_source(source) {
                let recorded = label_history.get_labels(source);
                for parent in iter_source_directories(source).filter(|path| scanned.contains(path))
                {
                    let common =
                        directory_history.entry(parent).or_insert_with(|| recorded.clone());
                    common.retain_common(&recorded);
                }
            }
        }
        let scanned: HashSet<_> = scanned.union(&roots).copied().map(hash_source).collect();
        let existing: HashSet<_> = sources.map(hash_source).collect();
        let listed: HashSet<_> = listed_sources.iter().copied().map(hash_source).collect();
        let is_unlisted = |origin: &Origin| {
            scanned.contains(&origin.directory) && !listed.contains(&origin.source)
        };
        let vanished_names = history
            .select_origins(|origin| is_unlisted(&origin) && !existing.contains(&origin.source));
        let unlisted_contents = history.select_origins(|origin| is_unlisted(&origin));
        Ok(Self {
            options,
            directories,
            listed_sources,
            files_by_source,
            files_by_sha256,
            sibling_labels,
            vanished_files,
            vanished_rules,
            protected_labels,
            has_protected_labels,
            history,
            label_history,
            vanished_names,
            unlisted_contents,
            directory_history,
            roots,
        })
    }

    /// Returns the labels for `file`, whose ID has the document `stored`.
    pub async fn choose_labels(
        &self,
        file: &InputFile,
        stored: Option<&DocumentResponse>,
    ) -> Result<Vec<String>> {
        let ruled =
            self.list_directories(file)?.into_iter().flat_map(|directory| &directory.labels);
        let given = Vec::from_iter(self.options.keywords.iter().chain(ruled).cloned());
        let mut labels = Vec::new();
        if self.options.keeps_labels() {
            labels.extend(stored.iter().flat_map(|stored| &stored.keywords));
            let sha256 = file.compute_sha256().await?;
            if stored.is_none_or(|stored| stored.sha256.as_ref() != Some(&sha256)) {
                let other_ids = self.files_by_source.get(&*file.source).into_iter().flatten();
                labels.extend(other_ids.flat_map(|other| &other.document.keywords));
                if let Some(equal_files) = self.files_by_sha256.get(&*sha256) {
                    for moved in equal_files.list_moved_labels(&sha256).await {
                        labels.extend(
                            moved.iter().filter(|label| !is_label_replaced(label, moved, &given)),
                        );
                    }
                }
            }
        }
        let mut distinct = HashSet::new();
        Ok(labels
            .into_iter()
            .chain(&given)
            .filter(|label| distinct.insert(*label))
            .cloned()
            .collect())
    }

    /// Fails if `labels` lacks a walled or held label that `file` evidently needs.
    pub async fn check_labels(
        &self,
        file: &InputFile,
        labels: &[String],
        is_new: bool,
    ) -> Result<()> {
        if self.options.allow_missing_labels {
            return Ok(());
        }
        let directory = get_source_directory(&file.source);
        let siblings = self.sibling_labels.get(directory).into_iter().flatten().copied();
        let siblings = siblings.filter(|label| self.protected_labels.contains(*label));
        let mut required = self
            .list_directories(file)?
            .into_iter()
            .flat_map(|directory| &directory.required)
            .chain(siblings);
        if let Some(label) = required.find(|label| !labels.contains(label)) {
            return refuse_file(label, "every stored file of its nearest stored directory has");
        }
        if !is_new {
            return Ok(());
        }
        let identity = [&file.compute_sha256().await?, get_file_name(&file.source)];
        for (label, files) in
            self.vanished_files.iter().filter(|(label, _)| !labels.contains(label))
        {
            if let Some(id) = files.find_former(label, identity, labels) {
                return refuse_file(label, &format!("the vanished file {id:?} had"));
            }
        }
        self.check_copies(identity[0], labels)?;
        for DirectoryRule { directory, keywords, .. } in &self.vanished_rules {
            if let Some(label) = self.find_missing_label(keywords, labels) {
                return refuse_file(
                    label,
                    &format!("the rule of the vanished directory {directory:?} gives"),
                );
            }
        }
        Ok(())
    }

    fn check_copies(&self, sha256: &str, labels: &[String]) -> Result<()> {
        let copies = self.files_by_sha256.get(sha256).into_iter();
        for (other_labels, id) in copies.flat_map(|files| &files.ids_by_labels) {
            if let Some(label) = self.find_missing_label(other_labels, labels) {
                return refuse_file(label, &format!("the identical file {id:?} has"));
            }
        }
        Ok(())
    }

    /// Fails if a file with new bytes may lack a label of another document that has or had them. If
    /// `is_new`, its path and its name also identify a deleted, hidden or unlisted former document.
    pub async fn check_history(
        &self,
        file: &InputFile,
        labels: &[String],
        is_new: bool,
    ) -> Result<()> {
        if self.options.allow_missing_labels || !self.has_protected_labels {
            return Ok(());
        }
        let sha256 = &file.compute_sha256().await?;
        self.check_copies(sha256, labels)?;
        let source = is_new.then_some(&file.source);
        let mut vanished_names = list_name_identities(&self.roots, &file.source);
        vanished_names.retain(|name| is_new && self.vanished_names.contains_identity(name));
        // A label that was given after the last `add` is not recorded.
        let is_unprotected = self.options.keywords.is_empty()
            && !labels.iter().any(|label| self.protected_labels.contains(label));
        let mut identities = source.into_iter().chain([sha256]);
        let cause = if identities
            .any(|key| self.label_history.get_labels(key).has_missing_label(labels))
        {
            "it would lack a walled or held label that a document with its path or its bytes had"
        } else if vanished_names
            .iter()
            .any(|name| self.label_history.has_missing_label_name(name, labels))
        {
            "it would lack a walled or held label that a vanished file with its file name had"
        } else if source
            .and_then(|source| {
                iter_source_directories(source)
                    .find_map(|parent| self.directory_history.get(parent))
            })
            .is_some_and(|common| common.has_missing_label(labels))
        {
            "it would lack a walled or held label that all former documents of its nearest directory had"
        } else if is_unprotected
            && (source.is_some_and(|source| {
                self.history.has_source(source) && !self.listed_sources.contains(&**source)
            }) || self.unlisted_contents.contains_identity(sha256)
                || labels.is_empty() && !vanished_names.is_empty())
        {
            "its former document is deleted or hidden, and may have had a walled or held label"
        } else {
            return Ok(());
        };
        bail!(
            "{cause}; add the file with --keyword for each such label, or with \
             --allow-missing-labels if none applies"
        )
    }

    /// Adds the origin and all labels of `file` to `fingerprints`, which outlast its document. A
    /// later wall or hold may name any label.
    pub async fn record_history(
        &self,
        file: &InputFile,
        stored_files: &StoredFiles<'_>,
        fingerprints: &mut FileSet,
    ) -> Result<()> {
        let stored = stored_files.get(&*file.path.to_string_lossy());
        let labels = self.choose_labels(file, stored.map(|stored| &stored.document)).await?;
        let sha256 = file.compute_sha256().await?;
        let sha256 = (file.length > 0).then_some(&*sha256);
        let root = iter_source_directories(&file.source).find(|parent| self.roots.contains(parent));
        let directory = root.unwrap_or_else(|| get_source_directory(&file.source));
        let name = build_name_identity(directory, &file.source);
        for identity in sha256.into_iter().chain([&*file.source, &*name]) {
            fingerprints.add_labels(identity, &labels);
        }
        fingerprints.add_origins(directory, &file.source, sha256);
        Ok(())
    }

    /// Returns a protected one of `other_labels` that `labels` neither has nor replaces.
    fn find_missing_label(&self, other_labels: &[String], labels: &[String]) -> Option<&String> {
        let mut missing = other_labels.iter().filter(|label| {
            !labels.contains(label) && !is_label_replaced(label, other_labels, labels)
        });
        missing.find_map(|label| self.protected_labels.get(label))
    }

    fn list_directories(&self, file: &InputFile) -> Result<Vec<&DirectoryLabels>> {
        let directories = file.iter_directories().map(|source| self.directories[source].as_ref());
        directories.collect::<Option<_>>().context(
            "the labels of its directory are outside the keywords that the caller may access; \
             add it with a key that may read that directory's files",
        )
    }
}

fn refuse_file(label: &str, evidence: &str) -> Result<()> {
    let label = shell_words::quote(label);
    bail!(
        "it would lack the walled or held label {label}, which {evidence}; add the file or its \
         directory with --keyword {label}, or with --allow-missing-labels if that does not apply"
    )
}

async fn find_protected_labels(
    gateway: &GatewayClient,
    labels: HashSet<&String>,
) -> Result<HashSet<String>> {
    let mut protected = HashSet::new();
    for chunk in Vec::from_iter(labels.into_iter().cloned()).chunks(MAX_REQUEST_LABELS) {
        protected.extend(query_labels(gateway, chunk).await?.protected);
    }
    Ok(protected)
}

async fn find_protected_hashes(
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

async fn query_labels(
    gateway: &GatewayClient,
    labels: &[String],
) -> Result<DirectoryLabelsResponse> {
    let body = DirectoryLabelsBody { labels: labels.to_vec(), ..Default::default() };
    gateway.send_json(Method::POST, "/v1/directory-labels", &body).await
}
