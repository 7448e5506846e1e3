//! The job that restores a backup from a store.
//!
//! As in the restore of a file, the plan installs the protections, the parts import the documents,
//! and the completion installs the drives and the access.

use std::collections::HashMap;
use std::sync::Arc;

use sealdex_api::{RestoreJobBody, RestoreResponse};
use sealdex_client::{ImportedContainers, JobTask, JobWorker, MasterKey, Tombstone};
use serde::{Deserialize, Serialize};

use crate::backup::documents::DocumentImporter;
use crate::backup::format::{Entry, RESTORE_KEY_ERROR, VersionHash, build_error};
use crate::backup::index::{BackupIndex, PartId};
use crate::backup::manifests::BackupManifests;
use crate::backup::quarantine::Quarantine;
use crate::backup::restored_settings::RestoredSettings;
use crate::backup::stored_files::StoreAccess;
use crate::containers::expander::finish_imported_containers;
use crate::context::GatewayState;
use crate::error::ApiError;

/// The job's state has the warnings.
const MAX_WARNINGS: usize = 1000;

#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreArguments {
    request: RestoreJobBody,
    /// The ID of the backup's settings, which tells it from a later backup with its name.
    settings_id: [u8; 16],
}

/// The output of the plan.
#[derive(Serialize, Deserialize)]
struct Protections {
    /// See [`Quarantine::is_known`].
    is_known: bool,
    /// See [`Quarantine::was_empty`].
    was_empty: bool,
    /// The holds that do not bind the versions which the cluster had before them.
    exempting_hold_ids: Vec<Tombstone>,
    warnings: Vec<String>,
}

/// For each version that a part must restore, its later labels if they differ.
type NeededVersions = HashMap<VersionHash, Option<Vec<String>>>;

struct RestoreTask<'a> {
    state: &'a Arc<GatewayState>,
    worker: &'a JobWorker,
    access: Arc<StoreAccess>,
    index: Arc<BackupIndex>,
    key: MasterKey,
    quarantine: Quarantine,
}

impl RestoreArguments {
    /// Fails unless this gateway can decrypt the backup, and the store has all its files.
    pub async fn check_request(
        state: &GatewayState,
        request: RestoreJobBody,
    ) -> Result<Self, ApiError> {
        let (access, index, _) = open_backup(state, &request).await?;
        index.check_files(&access).await?;
        Ok(Self { request, settings_id: index.get_newest().settings.id })
    }
}

async fn open_backup(
    state: &GatewayState,
    request: &RestoreJobBody,
) -> Result<(StoreAccess, BackupIndex, MasterKey), ApiError> {
    let access = StoreAccess::open(state, &request.store)?;
    let keys = (state.client.list_master_keys(), RESTORE_KEY_ERROR);
    let (index, key) = BackupIndex::read(&access, &request.name, keys).await?;
    Ok((access, index, key))
}

pub(super) async fn run_task(
    state: &Arc<GatewayState>,
    worker: &JobWorker,
) -> Result<(), ApiError> {
    let RestoreArguments { request, settings_id } = worker.job.decode_arguments()?;
    // Another gateway may have the store or the backup's key.
    let (access, index, key) =
        open_backup(state, &request).await.map_err(ApiError::into_unavailable)?;
    if index.get_newest().settings.id != settings_id {
        return Err(build_error(format!(
            "the backup {:?} was replaced during its restore",
            request.name
        )));
    }
    let quarantine = Quarantine::new(state.clone(), request.trust_labels)?;
    let (access, index) = (Arc::new(access), Arc::new(index));
    let mut task = RestoreTask { state, worker, access, index, key, quarantine };
    match worker.task {
        JobTask::Plan => task.plan_restore().await,
        JobTask::Part(index) => task.import_group(index as usize).await,
        JobTask::Completion => task.complete_restore().await,
    }
}

impl RestoreTask<'_> {
    async fn plan_restore(&mut self) -> Result<(), ApiError> {
        // Only sealed versions can be exempt from the backup's holds.
        self.state.client.seal().await?;
        let RestoredSettings { hold_exemptions, mut warnings, .. } =
            self.install_protections().await?;
        warnings.truncate(MAX_WARNINGS);
        let exempting_hold_ids =
            hold_exemptions.into_iter().flat_map(|next| next.hold_ids).collect();
        let protections = Protections {
            is_known: self.quarantine.is_known(),
            was_empty: self.quarantine.was_empty,
            exempting_hold_ids,
            warnings,
        };
        Ok(self.worker.commit_plan(self.index.group_parts().len(), &protections, None).await?)
    }

    /// Returns the settings that follow the documents. A repetition brings back nothing that an admin has removed.
    async fn install_protections(&mut self) -> Result<RestoredSettings, ApiError> {
        let newest = self.index.get_newest();
        let keys = vec![self.key.clone()];
        let mut reader = self.access.open_file(&newest.directory, &newest.settings, keys).await?;
        let mut settings =
            RestoredSettings::new(self.state.clone(), self.worker.begin_single_steps());
        let (access, index, key) = (self.access.clone(), self.index.clone(), self.key.clone());
        settings.manifests = Some(BackupManifests { access, index, key });
        while let Some(entries) = reader.read_entries().await? {
            for entry in entries {
                self.quarantine.observe_entry(&entry, &settings.step)?;
                settings.consume_entry(entry).await?;
            }
        }
        Ok(settings)
    }

    async fn import_group(&mut self, group_index: usize) -> Result<(), ApiError> {
        let protections: Protections = self.worker.job.decode_output(JobTask::Plan)?;
        self.quarantine.set_known(protections.is_known);
        self.quarantine.was_empty = protections.was_empty;
        let sources =
            self.list_needed_versions(self.index.group_parts().swap_remove(group_index)).await?;
        if sources.is_empty() {
            return Ok(self.worker.commit_part(0, &()).await?);
        }
        let (state, user) = (self.state, &self.access.user);
        let importer =
            self.worker.begin_importer(state.prepare_spool_directory().to_owned()).await?;
        let _buffer = user.get_memory_account().try_reserve(importer.get_buffer_bytes())?;
        importer.keep_labels(self.quarantine.build_label_source());
        importer.exempt_from_holds(
            &state.client.load_hold_exemptions(&protections.exempting_hold_ids)?,
        );
        let mut documents = DocumentImporter::new(state.clone(), user.clone(), importer)?;
        for (id, mut needed) in sources {
            let (generation, part) = self.index.get_part(id);
            let keys = vec![self.key.clone()];
            let mut reader =
                self.access.open_file(&generation.directory, &part.documents, keys).await?;
            let mut is_needed = false;
            while let Some(entries) = documents.read_frame(&mut reader).await? {
                for entry in entries {
                    if let Entry::Version(version) = entry {
                        let keywords = needed.remove(&version);
                        is_needed = keywords.is_some();
                        documents.later_keywords = keywords.flatten();
                    } else if is_needed {
                        documents.add_entry(entry).await?;
                    }
                }
                documents.end_frame().await?;
            }
            if !needed.is_empty() {
                return Err(build_error(format!(
                    "part {id:?} lacks {} of its documents",
                    needed.len()
                )));
            }
        }
        documents.import_encoded(0).await?;
        documents.importer.publish_documents().await?;
        let warnings = documents.importer.list_warnings();
        let document_count = documents.importer.finish().await?;
        Ok(self.worker.commit_part(document_count, &warnings).await?)
    }

    /// Returns those of `group` that have a document of the newest snapshot, in their order.
    async fn list_needed_versions(
        &self,
        group: Vec<PartId>,
    ) -> Result<Vec<(PartId, NeededVersions)>, ApiError> {
        let mut sources =
            HashMap::<_, NeededVersions>::from_iter(group.iter().map(|&id| (id, HashMap::new())));
        let newest = self.index.get_newest();
        for (part_index, part) in (0..).zip(&newest.parts) {
            let own_id = (self.index.generations.len() as u32 - 1, part_index);
            // A manifest lists the documents of its own part, and those of the bases in its shard.
            let may_list = |&id: &PartId| {
                id == own_id
                    || id.0 < own_id.0 && self.index.get_part(id).1.overlaps_shard(part.shard)
            };
            if group.iter().any(may_list) {
                for location in newest.read_manifest(&self.access, part, &self.key).await? {
                    if let Some(needed) = sources.get_mut(&location.source) {
                        needed.insert(location.version, location.keywords);
                    }
                }
            }
        }
        let sources = group.into_iter().filter_map(|id| sources.remove_entry(&id));
        Ok(sources.filter(|(_, needed)| !needed.is_empty()).collect())
    }

    async fn complete_restore(&mut self) -> Result<(), ApiError> {
        let Protections { is_known, mut warnings, .. } =
            self.worker.job.decode_output(JobTask::Plan)?;
        let (restored, expected_count) =
            (self.worker.job.document_count, self.index.document_count);
        if restored != expected_count {
            return Err(build_error(format!(
                "the backup's parts have {restored} of its {expected_count} documents"
            )));
        }
        let mut settings = self.install_protections().await?;
        self.quarantine.set_known(is_known);
        self.quarantine.record_origin(&settings.step).await?;
        settings.install_drives().await?;
        settings.install_access().await?;
        // The expander takes the containers of an earlier release.
        let job = &self.worker.job;
        let containers = ImportedContainers {
            job_id: job.id,
            may_own_changes: true,
            unexpanded_ids: Vec::new(),
        };
        finish_imported_containers(self.state, self.access.user.clone(), &containers).await?;
        // A part without documents, or of an earlier release, has no output.
        let parts = (0..job.count_parts().unwrap_or(0)).map(JobTask::Part);
        settings
            .warnings
            .extend(parts.flat_map(|part| job.decode_output::<Vec<String>>(part)).flatten());
        settings.warnings.retain(|warning| !warnings.contains(warning));
        warnings.extend(settings.warnings.into_iter().take(MAX_WARNINGS));
        warnings.extend(self.quarantine.build_warning().await);
        let result = RestoreResponse { restored, api_keys: settings.added_key_names, warnings };
        let result = serde_json::to_string(&result).map_err(ApiError::internal)?;
        Ok(self.worker.finish_job(restored, result).await?)
    }
}
