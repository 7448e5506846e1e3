//! The job that writes a backup to a store.
//!
//! The plan opens a scan, which the job keeps, and stores its parts. Every attempt writes files with
//! new names, and only those of a committed task enter the index. So a paused gateway changes no backup.

use std::collections::HashMap;
use std::sync::Arc;

use sealdex_api::{BackupJobBody, BackupJobResult};
use sealdex_client::{
    BodyKind, Client, JobTask, JobWorker, MasterKey, ScanPart, StoredDocument, Tombstone,
};
use serde::{Deserialize, Serialize};

use crate::backup::format::{BASE_KEY_ERROR, ChainPosition, VersionHash, build_error};
use crate::backup::index::{BackupIndex, DocumentLocation, Generation, StoredPart};
use crate::backup::output::{BackupOutput, get_unix_microseconds, start_document_reads};
use crate::backup::stored_files::{BackupDirectory, StoreAccess, StoredFile};
use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};
use crate::export::scan::{DocumentScan, ScanMemory};
use crate::limits::choose_part_bytes;

/// The output of the plan.
#[derive(Serialize, Deserialize)]
struct PlanFiles {
    settings: StoredFile,
    /// Has a [`Plan`].
    plan: StoredFile,
}

#[derive(Serialize, Deserialize)]
struct Plan {
    snapshot_time: u64,
    bases: Vec<Generation>,
    parts: Vec<ScanPart>,
}

struct BackupTask<'a> {
    state: &'a Arc<GatewayState>,
    worker: &'a JobWorker,
    arguments: BackupJobBody,
    access: StoreAccess,
    directory: BackupDirectory,
}

pub(super) async fn run_task(
    state: &Arc<GatewayState>,
    worker: &JobWorker,
) -> Result<(), ApiError> {
    let arguments: BackupJobBody = worker.job.decode_arguments()?;
    let access = StoreAccess::open(state, &arguments.store).map_err(ApiError::into_unavailable)?;
    access.check_marker().await?;
    let job = Tombstone::new("backup job", &(state.backup_origin, worker.job.id));
    let directory = BackupDirectory::new(&arguments.name, job);
    let task = BackupTask { state, worker, arguments, access, directory };
    let result = match worker.task {
        JobTask::Plan => task.plan_backup().await,
        JobTask::Part(index) => task.write_part(index).await,
        JobTask::Completion => task.write_index().await,
    };
    if result.is_err() {
        // Files that are missing because of a lost mount must not end the job.
        task.access.check_marker().await?;
    }
    result
}

impl BackupTask<'_> {
    async fn plan_backup(&self) -> Result<(), ApiError> {
        let (state, since) = (self.state, &self.arguments.since);
        let (client, access) = (&state.client, &self.access);
        self.check_name().await?;
        let mut base = None;
        if let Some(since) = since {
            let current_key = client.list_master_keys().drain(..1).collect();
            let (index, key) =
                BackupIndex::read(access, since, (current_key, BASE_KEY_ERROR)).await?;
            if index.origin != state.backup_origin {
                return Err(build_error(format!(
                    "{since:?} is of another cluster; take a full backup"
                )));
            }
            index.check_files(access).await?;
            base = Some((index, key));
        }
        // The tail is one part, which every task reads with the plan.
        client.seal().await?;
        let snapshot_time = get_unix_microseconds();
        let scan = client.plan_scan(choose_part_bytes(client.count_content_bytes())).await?;
        // The key is read after the snapshot, so that a replaced key encrypts no later document.
        let key = client.list_master_keys().swap_remove(0);
        if base.as_ref().is_some_and(|(_, base_key)| base_key.as_bytes() != key.as_bytes()) {
            return Err(build_error(BASE_KEY_ERROR));
        }
        let bases = base.map(|(index, _)| index.generations).unwrap_or_default();
        let position =
            ChainPosition { chain_id: None, generation: bases.len() as u32, snapshot_time };
        let (state, user) = (state.clone(), access.user.clone());
        let snapshot = (scan.settings.clone(), scan.entries.clone());
        let write_settings = async move |mut output: BackupOutput| {
            output.write_settings((&state, &user), position, snapshot).await?;
            Ok((output, ()))
        };
        let (settings, ()) = access.write_file(&self.directory, &key, write_settings).await?;
        let plan = Plan { snapshot_time, bases, parts: scan.parts.clone() };
        let plan = access.write_value(&self.directory, &key, &plan).await?;
        // Of two jobs with one name, at least one now finds the files of the other.
        self.check_name().await?;
        Ok(self
            .worker
            .commit_plan(scan.parts.len(), &PlanFiles { settings, plan }, Some(&scan))
            .await?)
    }

    /// Fails if the store has the files of another job under the backup's name.
    async fn check_name(&self) -> Result<(), ApiError> {
        if !self.access.has_other_backup(&self.directory).await? {
            return Ok(());
        }
        let message = format!(
            "the store already has a backup named {:?}, or the files of an unfinished one; \
             delete that directory, or choose another name",
            self.arguments.name
        );
        Err(ApiError::new(ErrorCode::AlreadyExists, message))
    }

    /// Also returns the backup's key, which a rotation may have replaced.
    async fn read_plan(&self) -> Result<(PlanFiles, Plan, MasterKey), ApiError> {
        let files: PlanFiles = self.worker.job.decode_output(JobTask::Plan)?;
        let keys = self.state.client.list_master_keys();
        let (plan, key) = self.access.read_value(&self.directory, &files.plan, keys).await?;
        Ok((files, plan, key))
    }

    async fn write_part(&self, part_index: u32) -> Result<(), ApiError> {
        let (client, access) = (&self.state.client, &self.access);
        let (_, Plan { bases, mut parts, .. }, key) = self.read_plan().await?;
        let part = parts.swap_remove(part_index as usize);
        drop(parts);
        let (shard, account) = (part.get_shard(), access.user.get_memory_account());
        let memory = ScanMemory::estimate(client, account);
        let _reservation = account.reserve(memory.byte_count).await;
        let (mut records, mut stored) = (client.read_scan_part(part).await?, HashMap::new());
        if let Some(base) = bases.last() {
            let list_bodies =
                move || (records.iter_body_hashes().map(|body| (body, None)).collect(), records);
            (stored, records) = access.user.run_blocking(list_bodies).await?;
            for earlier in base.parts.iter().filter(|earlier| earlier.overlaps_shard(shard)) {
                for location in base.read_manifest(access, earlier, &key).await? {
                    // A restore looks for a part's documents only in the manifests that overlap it,
                    // and a recovery can give each document another shard.
                    let (generation, part) = location.source;
                    if bases[generation as usize].parts[part as usize].overlaps_shard(shard) {
                        stored.entry(location.body).and_modify(|entry| *entry = Some(location));
                    }
                }
            }
        }
        let source = (bases.len() as u32, part_index);
        let locate = move |client: &Client, document: &StoredDocument| {
            let location = locate_document(document, &mut stored, source);
            let reads = (location.source == source).then(|| start_document_reads(client, document));
            Some((location, reads))
        };
        let mut scan =
            DocumentScan::from_stream(client.clone(), records.into_documents(), locate, memory);
        let write_documents = async move |mut output: BackupOutput| {
            let mut locations = Vec::new();
            while let Some((document, Some((location, reads)))) = scan.next_document().await? {
                if let Some(reads) = reads {
                    output.write_document(document, (location.version, None), reads).await?;
                }
                locations.push(location);
            }
            Ok((output, locations))
        };
        let (documents, locations) =
            access.write_file(&self.directory, &key, write_documents).await?;
        let stored_count =
            locations.iter().filter(|location| location.source == source).count() as u64;
        let manifest = access.write_value(&self.directory, &key, &locations).await?;
        let part = StoredPart { shard, documents, stored_count, manifest };
        Ok(self.worker.commit_part(locations.len() as u64, &part).await?)
    }

    async fn write_index(&self) -> Result<(), ApiError> {
        let (PlanFiles { settings, plan }, Plan { snapshot_time, bases, .. }, key) =
            self.read_plan().await?;
        let (job, access) = (&self.worker.job, &self.access);
        let parts: Vec<StoredPart> = job.decode_part_outputs()?;
        let files = parts.iter().flat_map(|part| [part.documents, part.manifest]);
        let files = Vec::from_iter(files.chain([settings, plan]));
        access.remove_other_files(&self.directory, &files).await?;
        let result = BackupJobResult {
            stored_document_count: parts.iter().map(|part| part.stored_count).sum(),
            byte_count: files.iter().map(|file| file.length).sum(),
        };
        let (origin, document_count) = (self.state.backup_origin, job.document_count);
        let mut index = BackupIndex { origin, snapshot_time, document_count, generations: bases };
        index.generations.push(Generation { directory: self.directory.clone(), settings, parts });
        index.check_files(access).await?;
        access.write_index(&self.directory, &key, &index).await?;
        let result = serde_json::to_string(&result).map_err(ApiError::internal)?;
        Ok(self.worker.finish_job(document_count, result).await?)
    }
}

/// Returns where a base has `document`, by the bodies that are `stored`, or else that `source` has it.
fn locate_document(
    document: &StoredDocument,
    stored: &mut HashMap<VersionHash, Option<DocumentLocation>>,
    source: (u32, u32),
) -> DocumentLocation {
    let (version, body) = (document.compute_version_hash(), document.compute_body_hash());
    match stored.remove(&body).flatten() {
        Some(location) if location.version == version => {
            DocumentLocation { keywords: None, ..location }
        }
        // Every later manifest repeats the labels, which are all that a document without content has.
        Some(location) if document.kind != BodyKind::Empty => {
            DocumentLocation { keywords: Some(document.keywords.clone()), ..location }
        }
        _ => DocumentLocation { body, version, source, keywords: None },
    }
}
