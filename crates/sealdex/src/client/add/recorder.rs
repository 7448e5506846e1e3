//! Writes the fingerprints that outlast a document. Each is stored before the update that would
//! destroy its evidence, except that a version is recorded only once it has a document.

use std::collections::HashSet;

use anyhow::Result;
use sealdex_api::{DocumentResponse, get_source_directory, iter_source_directories};

use super::added_files::{
    FileHistory, FileSet, build_host_name_identity, build_name_identity, build_shared_identity,
};
use super::input::{Input, InputFile};
use super::move_links::{LinkedIds, MoveLink, store_links};
use super::planner::{FilePlan, Plan};
use super::stored::{StoredFile, StoredFiles};
use crate::client::GatewayClient;

/// Bounds the links among many equal files that cannot be told apart.
const MAX_LINKS_PER_FILE: usize = 16;

/// Adds the labels of `document`, by its bytes and by its source.
pub(super) fn add_document_labels(fingerprints: &mut FileSet, document: &DocumentResponse) {
    let content = document.sha256.as_deref().filter(|_| document.content_length > 0);
    for identity in content.into_iter().chain(document.source.as_deref()) {
        fingerprints.add_labels(identity, &document.keywords);
    }
}

/// Adds `labels` by the file name of `source`, which is in the added `directory`.
fn add_host_name(fingerprints: &mut FileSet, directory: &str, source: &str, labels: &[String]) {
    if !labels.is_empty() {
        let identity = build_host_name_identity(source);
        fingerprints.add_labels(&identity, labels);
        fingerprints.add_source_origin(&identity, directory, source);
    }
}

pub(super) struct Recorder<'a> {
    roots: HashSet<&'a str>,
    versions: &'a FileHistory,
    inserted: FileSet,
    removed: FileSet,
}

impl<'a> Recorder<'a> {
    pub fn new(input: &'a Input, versions: &'a FileHistory) -> Self {
        let roots = input.directories.iter().map(|root| &*root.source).collect();
        Self { roots, versions, inserted: FileSet::default(), removed: FileSet::default() }
    }

    /// Stores `fingerprints`, the labels that the uploads give and replace, and the moves.
    pub async fn record_plan(
        &self,
        gateway: &GatewayClient,
        plan: &Plan<'_>,
        stored_files: &StoredFiles<'_>,
        linked_ids: &LinkedIds,
        mut fingerprints: FileSet,
    ) -> Result<()> {
        let mut links = Vec::new();
        for file_plan in plan.files.iter().filter(|file_plan| file_plan.may_store_content()) {
            let FilePlan { file, stored, labels, former_documents, .. } = file_plan;
            self.add_labels(&mut fingerprints, file_plan);
            stored.inspect(|stored| add_document_labels(&mut fingerprints, &stored.document));
            let former_ids = former_documents.iter().map(|former| &former.document.id);
            let earlier_ids = former_ids.clone().filter_map(|id| linked_ids.get(id)).flatten();
            let documents = former_ids.chain(earlier_ids).map(|id| &stored_files[id]);
            for former in documents.filter(|former| former.is_outdated()).take(MAX_LINKS_PER_FILE) {
                let (old_id, new_id, sha256) = (&*former.document.id, &*file.id, &*file.sha256);
                let old_labels = &former.document.keywords;
                links.push(MoveLink { from_id: old_id, to_id: new_id, sha256, labels: old_labels });
                links.push(MoveLink { from_id: new_id, to_id: old_id, sha256, labels });
            }
        }
        fingerprints.insert_into_cluster(gateway).await?;
        store_links(gateway, &links).await
    }

    /// A later wall or hold may name any label, so all are recorded.
    fn add_labels(&self, fingerprints: &mut FileSet, plan: &FilePlan) {
        let FilePlan { file, stored, labels, .. } = plan;
        let directory = self.get_root(file);
        let name = build_name_identity(directory, &file.source);
        let identities = file.iter_sources().chain(file.get_content_identity()).chain([&*name]);
        identities.for_each(|identity| fingerprints.add_labels(identity, labels));
        // A search by name recognizes this origin only in the spelling that its document has.
        let source = stored.map(StoredFile::get_source).filter(|source| file.has_source(source));
        add_host_name(fingerprints, directory, source.unwrap_or(&file.source), labels);
    }

    fn get_root<'b>(&self, file: &'b InputFile) -> &'b str {
        let root = iter_source_directories(&file.source).find(|parent| self.roots.contains(parent));
        root.unwrap_or_else(|| get_source_directory(&file.source))
    }

    /// Notes a file that has not failed. `source` is that of its document, if it has one.
    pub fn add_file(&mut self, plan: &FilePlan, source: Option<&str>) {
        let file = plan.file;
        let mut inserted = std::mem::take(&mut self.inserted);
        self.add_labels(&mut inserted, plan);
        inserted.add_origins(self.get_root(file), &file.source, file.get_content_identity());
        self.inserted = inserted;
        let Some(source) = source else { return };
        // A later command can give the source a second ID without seeing this document.
        self.inserted.add_file(&build_shared_identity(&file.id), &file.sha256);
        if !file.has_source(source) {
            // The other source's synchronization can delete the document, which is no decision
            // about this file.
            self.removed.add_file(&file.source, &file.sha256);
            return;
        }
        self.inserted.add_file(source, &file.sha256);
        for identity in file.iter_sources().chain([&*build_shared_identity(&file.id)]) {
            self.removed.add_versions(identity, self.versions, Some(&file.sha256));
        }
    }

    pub async fn record_files(self, gateway: &GatewayClient) -> Result<()> {
        self.removed.remove_from_cluster(gateway).await?;
        self.inserted.insert_into_cluster(gateway).await
    }
}

/// Call this before `documents` are deleted, so that a file that returns is stored again, and with
/// its labels checked, even after an interruption. `stored_contents` have other documents.
pub(super) async fn record_deletions(
    gateway: &GatewayClient,
    documents: &[&StoredFile<'_>],
    stored_contents: &HashSet<&str>,
) -> Result<()> {
    let (mut inserted, mut removed) = (FileSet::default(), FileSet::default());
    let mut identities = HashSet::new();
    for file in documents {
        let DocumentResponse { id, sha256, keywords, .. } = &file.document;
        let root = file.directory.map_or("", |directory| &directory.root_source);
        add_document_labels(&mut inserted, &file.document);
        // Its file may have been edited and moved out of the given directories.
        let has_moved =
            file.get_content_identity().is_some_and(|hash| stored_contents.contains(hash));
        if !has_moved {
            add_host_name(&mut inserted, root, &file.input_source, keywords);
        }
        for source in [file.get_source(), &file.input_source] {
            // It was added with any of its directories, or by itself.
            for directory in iter_source_directories(source) {
                removed.add_origins(directory, source, sha256.as_deref());
                if has_moved {
                    removed.add_source_origin(&build_host_name_identity(source), directory, source);
                }
            }
            identities.insert(source.to_owned());
        }
        identities.insert(build_shared_identity(id));
    }
    let mut candidates = FileSet::default();
    identities.iter().for_each(|identity| candidates.add_file(identity, ""));
    let versions = candidates.find_in_cluster(gateway).await?;
    identities.iter().for_each(|identity| removed.add_versions(identity, &versions, None));
    inserted.insert_into_cluster(gateway).await?;
    removed.remove_from_cluster(gateway).await
}
