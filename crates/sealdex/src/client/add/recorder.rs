//! Writes the fingerprints that outlast a document. Each is stored before the update that would
//! destroy its evidence, except that a version is recorded only once it has a document. Until
//! then, its upload is recorded as pending.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use sealdex_api::{DocumentResponse, get_source_directory, iter_source_directories};

use super::added_files::{
    FileChanges, FileSet, build_host_name_identity, build_name_identity, build_shared_identity,
    build_shared_version,
};
use super::evidence::Evidence;
use super::file_states::{
    FileStates, add_replaced_source, add_upload_sighting, build_inode_identity,
};
use super::input::{Input, InputFile};
use super::move_links::{
    LinkedIds, MoveLink, REFUSED_MOVE_LABEL, add_move_target, reset_links, store_links,
};
use super::pending_uploads::is_outcome_open;
use super::planner::{FilePlan, Plan};
use super::sources::is_file_missing;
use super::stored::{StoredFile, StoredFiles, get_content_identity};
use super::tombstones::add_plan_tombstones;
use crate::client::GatewayClient;

/// Bounds the links among many equal files that cannot be told apart.
pub(super) const MAX_LINKS_PER_FILE: usize = 16;
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// The uploads between two checkpoints take at least this many times as long as the first did.
const CHECKPOINT_INTERVAL_FACTOR: u32 = 20;

/// Adds the labels of `document`, by its bytes and by its source.
pub(super) fn add_document_labels(fingerprints: &mut FileSet, document: &DocumentResponse) {
    for identity in get_content_identity(document).into_iter().chain(document.source.as_deref()) {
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

/// Returns the links in both directions between `documents` and `new_id`, which gets the bytes
/// `sha256` and `labels`.
pub(super) fn list_former_links<'a>(
    new_id: &'a str,
    sha256: &'a str,
    labels: &'a [String],
    documents: impl Iterator<Item = &'a StoredFile<'a>>,
) -> Vec<MoveLink<'a>> {
    let mut links = Vec::new();
    for former in documents.filter(|former| former.is_outdated()).take(MAX_LINKS_PER_FILE) {
        let DocumentResponse { id: old_id, keywords, .. } = &former.document;
        links.push(MoveLink { from_id: old_id, to_id: new_id, sha256, labels: keywords });
        links.push(MoveLink { from_id: new_id, to_id: old_id, sha256, labels });
    }
    links
}

/// A command for a refused file alone sees no former document. These links let a later one copy the
/// labels that the file would have inherited.
async fn link_refused_moves(gateway: &GatewayClient, plan: &Plan<'_>) -> Result<()> {
    let mut moves = Vec::new();
    for file_plan @ FilePlan { file, labels, former_documents, .. } in &plan.files {
        if file_plan.refusal.is_none() || file_plan.is_skipped || file_plan.choice.is_err() {
            continue;
        }
        for StoredFile { document, .. } in former_documents.iter().take(MAX_LINKS_PER_FILE) {
            let replaced = document.keywords.iter().filter(|label| !labels.contains(label));
            let known = replaced.cloned().chain([REFUSED_MOVE_LABEL.to_owned()]);
            moves.push((&document.id, file, Vec::from_iter(known)));
        }
    }
    let links = moves.iter().map(|(from_id, file, labels)| MoveLink {
        from_id,
        to_id: &file.id,
        sha256: &file.sha256,
        labels,
    });
    store_links(gateway, &Vec::from_iter(links)).await
}

pub(super) struct Recorder<'a> {
    roots: HashSet<&'a str>,
    input: &'a Input,
    evidence: &'a Evidence<'a>,
    states: &'a FileStates,
    changes: FileChanges,
    /// The files since the last checkpoint, with the sources of their documents.
    pending_files: Vec<(&'a FilePlan<'a>, Option<String>)>,
    /// The files that have documents, with their labels.
    stored_files: Vec<(&'a InputFile, &'a [String])>,
    /// The files since the last checkpoint whose uploads have certainly not applied.
    failed_files: Vec<&'a FilePlan<'a>>,
    /// The starts of the blocks with an upload whose outcome is unknown.
    open_start_keys: HashSet<u64>,
    checkpoint_time: Instant,
}

impl<'a> Recorder<'a> {
    pub fn new(input: &'a Input, evidence: &'a Evidence<'a>, states: &'a FileStates) -> Self {
        let roots = input.directories.iter().map(|root| &*root.source).collect();
        Self {
            roots,
            input,
            evidence,
            states,
            changes: FileChanges::default(),
            pending_files: Vec::new(),
            stored_files: Vec::new(),
            failed_files: Vec::new(),
            open_start_keys: HashSet::new(),
            checkpoint_time: Instant::now() + MIN_CHECKPOINT_INTERVAL,
        }
    }

    /// Stores `fingerprints`, the labels that the uploads give and replace, the pending uploads, and the moves.
    pub async fn record_plan(
        &self,
        gateway: &GatewayClient,
        plan: &Plan<'_>,
        stored_files: &StoredFiles<'_>,
        linked_ids: &LinkedIds,
        fingerprints: FileSet,
    ) -> Result<()> {
        let removed = self.evidence.earlier_uploads.obsolete.clone();
        let mut changes = FileChanges { inserted: fingerprints, removed };
        for file_plan @ FilePlan { file, stored, .. } in &plan.files {
            // An equal file takes over the document of a missing source.
            let is_taken_over = |stored: &StoredFile| {
                !file_plan.is_changed && !file.has_source(stored.get_source())
            };
            if let Some(stored) = stored
                && (file_plan.may_store_content() || is_taken_over(stored))
            {
                let inode_hash = file.inode_hash.filter(|_| file.has_source(stored.get_source()));
                self.states.retire_document(&mut changes, stored, inode_hash);
                if let Some(sha256) = stored.get_content_identity() {
                    add_replaced_source(&mut changes.inserted, sha256, stored.get_source());
                }
            }
        }
        let is_restricted = self.evidence.is_restricted;
        add_plan_tombstones(gateway, &mut changes.inserted, plan, self.states, is_restricted)
            .await?;
        let mut links = Vec::new();
        for file_plan in plan.files.iter().filter(|file_plan| file_plan.may_store_content()) {
            let FilePlan { file, stored, former_documents, .. } = file_plan;
            self.add_labels(&mut changes.inserted, file_plan);
            let source = file_plan.get_new_source();
            add_upload_sighting(&mut changes.inserted, file, source);
            if let Some(upload) = &file_plan.upload {
                upload.add_fingerprints(&mut changes.inserted, file);
                self.states.get_pending_uploads().replace_uploads(&mut changes, upload);
            }
            stored.inspect(|stored| add_document_labels(&mut changes.inserted, &stored.document));
            let former_ids = former_documents.iter().map(|former| &former.document.id);
            let earlier_ids = former_ids.clone().filter_map(|id| linked_ids.get(id)).flatten();
            let documents = former_ids.chain(earlier_ids).map(|id| &stored_files[id]);
            links.extend(list_former_links(&file.id, &file.sha256, &file_plan.labels, documents));
        }
        changes.apply_to_cluster(gateway).await?;
        let stored = plan.files.iter().filter(|file_plan| file_plan.may_store_content());
        let files = Vec::from_iter(stored.map(|file_plan| file_plan.file));
        reset_links(gateway, &files, &links, stored_files).await?;
        store_links(gateway, &links).await?;
        link_refused_moves(gateway, plan).await
    }

    /// A later wall or hold may name any label, so all are recorded.
    fn add_labels(&self, fingerprints: &mut FileSet, plan: &FilePlan) {
        let FilePlan { file, labels, .. } = plan;
        let directory = self.get_root(file);
        let name = build_name_identity(directory, &file.source);
        let inode = file.inode_hash.map(build_inode_identity);
        let identities = file.iter_sources().chain(file.get_content_identity());
        let identities = identities.chain([&*name]).chain(inode.as_deref());
        identities.for_each(|identity| fingerprints.add_labels(identity, labels));
        // A search by name recognizes this origin only in the spelling that its document has.
        add_host_name(fingerprints, directory, plan.get_new_source(), labels);
    }

    fn get_root<'b>(&self, file: &'b InputFile) -> &'b str {
        let root = iter_source_directories(&file.source).find(|parent| self.roots.contains(parent));
        root.unwrap_or_else(|| get_source_directory(&file.source))
    }

    /// Notes a file that has not failed. `source` is that of its document, unless that is deleted
    /// and its version needs no recording.
    pub fn add_file(&mut self, plan: &'a FilePlan, source: Option<String>, has_document: bool) {
        self.stored_files.extend(has_document.then_some((plan.file, &*plan.labels)));
        self.pending_files.push((plan, source));
    }

    /// Notes that the upload of `plan`, if it has one, has failed with `error`.
    pub fn add_failure(&mut self, plan: &'a FilePlan, error: &anyhow::Error) {
        let Some(upload) = &plan.upload else { return };
        match is_outcome_open(error) {
            true => self.open_start_keys.extend(upload.find_start_key()),
            false => self.failed_files.push(plan),
        }
    }

    /// A concurrent command may have deleted the document of `plan` because its file vanished. Recording
    /// its version again would make that look like a user's decision.
    fn add_version(&self, changes: &mut FileChanges, plan: &FilePlan, source: Option<&str>) {
        let file = plan.file;
        self.add_labels(&mut changes.inserted, plan);
        if !plan.former_documents.is_empty() && source.is_some() {
            add_move_target(&mut changes.inserted, file);
        }
        let is_missing = is_file_missing(&file.path);
        if !is_missing || plan.is_changed {
            changes.inserted.add_name_origin(self.get_root(file), &file.source);
            changes.inserted.add_content_origins(&file.sha256, &file.source);
            // The modification time is recorded in the spelling that the document has.
            if let Some(alias) = source.filter(|own| *own != file.source && file.has_source(own)) {
                changes.inserted.add_content_origins(&file.sha256, alias);
            }
        }
        if is_missing {
            return;
        }
        let is_stored = plan.stored.map_or(source.is_some(), |stored| {
            plan.is_changed || !file.has_source(stored.get_source())
        });
        let own_source = source.or(Some(&file.source)).filter(|source| file.has_source(source));
        // The document of a moved file may only be hidden from this caller, so it gets no version.
        if plan.has_moved_since_deletion && source.is_none() {
            self.states.instances.add_skipped_file(&mut changes.inserted, file);
        } else if let Some(own_source) = own_source {
            self.states.add_file(changes, file, own_source, is_stored);
            let has_document = source.is_some();
            self.states.remove_earlier_states(
                changes,
                file,
                own_source,
                &plan.labels,
                has_document,
            );
        }
        let Some(source) = source else { return };
        let FileChanges { inserted, removed } = changes;
        // A later command can give the source a second ID without seeing this document.
        let shared_identity = build_shared_identity(&file.id);
        let shared_version = build_shared_version(&file.source, &file.sha256);
        let own_version = own_source.map(|source| (source, &file.sha256));
        for (identity, version) in
            own_version.into_iter().chain([(&*shared_identity, &shared_version)])
        {
            if is_stored || !self.states.has_version(identity, version) {
                inserted.add_file(identity, version);
            }
        }
        if !file.has_source(source) {
            // The other source's synchronization can delete the document, which is no decision
            // about this file.
            removed.add_file(&file.source, &file.sha256);
            return;
        }
        let history = &self.evidence.history;
        removed.add_versions(&shared_identity, history, Some(&shared_version));
        file.iter_sources().for_each(|own| removed.add_versions(own, history, Some(&file.sha256)));
    }

    pub fn is_checkpoint_due(&self) -> bool {
        Instant::now() >= self.checkpoint_time
    }

    /// Stores what has been noted since the last call.
    pub async fn record_checkpoint(&mut self, gateway: &GatewayClient) -> Result<()> {
        self.record_outcomes(gateway, FileSet::default()).await
    }

    /// Also removes `finished_blocks`.
    async fn record_outcomes(
        &mut self,
        gateway: &GatewayClient,
        finished_blocks: FileSet,
    ) -> Result<()> {
        let start_time = Instant::now();
        let mut changes = std::mem::take(&mut self.changes);
        let mut upload_changes = FileChanges { removed: finished_blocks, ..FileChanges::default() };
        let mut plans = std::mem::take(&mut self.failed_files);
        for (plan, source) in std::mem::take(&mut self.pending_files) {
            self.add_version(&mut changes, plan, source.as_deref());
            plans.push(plan);
        }
        for FilePlan { file, upload, .. } in plans {
            self.states.get_pending_uploads().remove_file_uploads(&mut upload_changes, file);
            if let Some(upload) = upload {
                upload.add_fingerprints(&mut upload_changes.removed, file);
            }
        }
        changes.removed.remove_from_cluster(gateway).await?;
        changes.inserted.insert_into_cluster(gateway).await?;
        // The versions have taken their place.
        upload_changes.apply_to_cluster(gateway).await?;
        let interval = start_time.elapsed() * CHECKPOINT_INTERVAL_FACTOR;
        self.checkpoint_time = Instant::now() + interval.max(MIN_CHECKPOINT_INTERVAL);
        Ok(())
    }

    pub async fn record_files(mut self, gateway: &GatewayClient, plan: &Plan<'_>) -> Result<()> {
        self.evidence.common_labels.add_files(&mut self.changes, self.input, &self.stored_files);
        let start_keys =
            plan.files.iter().filter_map(|plan| plan.upload.as_ref()?.find_start_key());
        let finished_keys = &HashSet::from_iter(start_keys) - &self.open_start_keys;
        self.record_outcomes(gateway, FileSet::from_keys(finished_keys)).await
    }
}

/// Call this before `documents` are deleted, so that a file that returns is stored again, and with
/// its labels checked, even after an interruption. `stored_contents` have other documents.
pub(super) async fn record_deletions(
    gateway: &GatewayClient,
    documents: &[&StoredFile<'_>],
    stored_contents: &HashSet<&str>,
    states: &FileStates,
) -> Result<()> {
    let mut changes = FileChanges::default();
    for stored in documents {
        states.retire_document(&mut changes, stored, None);
    }
    let FileChanges { inserted, removed } = &mut changes;
    let mut identities = HashSet::new();
    for file in documents {
        let DocumentResponse { id, sha256, keywords, .. } = &file.document;
        let root = file.directory.map_or("", |directory| &directory.root_source);
        add_document_labels(inserted, &file.document);
        // Its file may have been edited and moved out of the given directories.
        let has_moved =
            file.get_content_identity().is_some_and(|hash| stored_contents.contains(hash));
        if !has_moved {
            add_host_name(inserted, root, &file.input_source, keywords);
        }
        for source in [file.get_source(), &file.input_source] {
            sha256.iter().for_each(|sha256| removed.add_content_origins(sha256, source));
            // It was added with any of its directories, or by itself.
            for directory in iter_source_directories(source) {
                removed.add_name_origin(directory, source);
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
    changes.apply_to_cluster(gateway).await
}
