//! `POST /v1/restore`: a full backup, or an incremental one followed by its bases.

use axum::extract::Request;
use sealdex_api::RestoreResponse;
use sealdex_client::{Attempt, JobKind};

use crate::admission::UserShare;
use crate::backup::documents::DocumentImporter;
use crate::backup::format::{BackupReader, ChainPosition, Entry, build_error};
use crate::backup::lineage::LineageCheck;
use crate::backup::quarantine::Quarantine;
use crate::backup::relabeled::RelabeledDocuments;
use crate::backup::restored_settings::RestoredSettings;
use crate::backup::version_set::VersionSet;
use crate::containers::expander::finish_imported_containers;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::read_boolean_parameters;
use crate::response::respond_with_json;

struct Restore {
    user: UserShare,
    reader: BackupReader,
    documents: DocumentImporter,
    settings: RestoredSettings,
    quarantine: Quarantine,
    relabeled: RelabeledDocuments,
}

/// Add the documents, holds and access rules of a backup that has one of this gateway's master keys
#[utoipa::path(post, path = "/v1/restore",
    params(("assume_order" = Option<bool>, Query, description = "Accept backups of formats 2 and 3 that are not one chain, because the first is the newest"),
        ("trust_labels" = Option<bool>, Query, description = "Bring deleted documents back without the label `restored:unreviewed`, because none gained a walled label after the backup"),
        ("Idempotency-Key" = Option<String>, Header)),
    request_body(description = "The backup file. An incremental one is followed by its bases. The manifests of all, in the same order, may precede them",
        content(("application/octet-stream"))),
    responses((status = 200, description = "All is durable and searchable", body = RestoreResponse)))]
pub(crate) async fn restore_backup(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    context.caller.check_unrestricted("restore")?;
    let [assumes_order, trusts_labels] =
        read_boolean_parameters(&request, ["assume_order", "trust_labels"])?;
    let state = context.state.clone();
    let account = context.get_permit().get_memory_account().clone();
    // A user who runs the command again sends a new key.
    context.attempt.iter_mut().for_each(Attempt::enable_repeat_detection);
    context.get_attempt().synchronize().await?;
    // Deletes are tracked from here, which must precede the `100 Continue` of the first read.
    let mut importer = context.begin_import(JobKind::Restore).await?;
    let reader =
        BackupReader::open(state.client.list_master_keys(), request.into_body(), &account).await?;
    let quarantine = Quarantine::new(state.clone(), trusts_labels)?;
    importer.keep_labels(quarantine.build_label_source());
    let steps = importer.begin_steps(&reader.get_backup_id())?;
    let mut restore = Restore {
        settings: RestoredSettings::new(state.clone(), steps),
        quarantine,
        user: context.get_user_share(),
        reader,
        documents: DocumentImporter::new(state.clone(), context.get_user_share(), importer)?,
        relabeled: RelabeledDocuments::new(&account)?,
    };
    let result = restore.store_all(assumes_order).await;
    let has_changes =
        restore.settings.has_changes || restore.documents.importer.may_have_published();
    result.map_err(|error| error.qualify(has_changes))?;
    let importer = restore.documents.importer;
    let containers = importer.get_containers();
    restore.settings.warnings.extend(importer.list_warnings());
    let restored = importer.finish().await;
    let restored = restored.map_err(|error| ApiError::from(error).qualify(has_changes))?;
    finish_imported_containers(&state, restore.user, &containers).await?;
    let RestoredSettings { added_key_names: api_keys, mut warnings, .. } = restore.settings;
    warnings.extend(restore.quarantine.build_warning().await);
    let response = RestoreResponse { restored, api_keys, warnings };
    context.set_audit_target(&response);
    Ok(respond_with_json(&response))
}

impl Restore {
    async fn store_all(&mut self, assumes_order: bool) -> Result<(), ApiError> {
        let (newest, included, mut missing) = self.read_newest_backup().await?;
        let mut lineage = None;
        if let Some(included) =
            Some(included).filter(|_| newest.snapshot_time == 0 && !assumes_order)
        {
            lineage = Some(
                LineageCheck::new(self.user.get_memory_account(), newest.generation, included)
                    .await?,
            );
        }
        if newest.generation == 0 {
            self.reader.expect_end().await?;
        }
        while self.reader.open_next_file().await? {
            let generation = self.read_base_backup(&newest, &mut missing, &mut lineage).await?;
            if let Some(check) = lineage {
                lineage = Some(check.finish_base(generation, &missing).await?);
            }
        }
        drop(lineage);
        let missing_count = missing.iter_versions().count() + self.relabeled.count_documents();
        if missing_count > 0 {
            return Err(build_error(format!(
                "the backup is incremental, and {missing_count} of its documents are in an earlier \
                 backup that was not given"
            )));
        }
        if self.documents.importer.publish_documents().await? {
            self.quarantine.record_origin(&self.settings.step).await?;
            self.settings.install_drives().await?;
            self.settings.install_access().await?;
        }
        Ok(())
    }

    /// Returns the backup's position, the versions that it includes, and those that its bases must supply.
    async fn read_newest_backup(
        &mut self,
    ) -> Result<(ChainPosition, VersionSet, VersionSet), ApiError> {
        let mut position = ChainPosition::default();
        let mut included = VersionSet::new(self.user.get_memory_account())?;
        let mut manifest = VersionSet::new(self.user.get_memory_account())?;
        while let Some(entries) = self.documents.read_frame(&mut self.reader).await? {
            for entry in entries {
                self.quarantine.observe_entry(&entry, &self.settings.step)?;
                let Some(entry) = self.settings.consume_entry(entry).await? else { continue };
                position.apply_entry(&entry);
                match entry {
                    Entry::Version(version) if position.generation > 0 => {
                        included.add_versions(&[version]).await?;
                        self.set_version_bytes(included.get_reserved_bytes());
                    }
                    Entry::Relabeled { version, body, keywords } => {
                        included.add_versions(&[version]).await?;
                        self.relabeled.add_labels(body, &keywords).await?;
                        self.set_version_bytes(included.get_reserved_bytes());
                    }
                    Entry::StoreFile { .. } => {
                        return Err(build_error(
                            "the file is one part of a backup in a store; restore that backup by its name, with --store",
                        ));
                    }
                    Entry::Manifest(versions) if position.generation > 0 => {
                        manifest.add_versions(&versions).await?;
                    }
                    entry => self.documents.add_entry(entry).await?,
                }
            }
            if !self.settings.hold_exemptions.is_empty() {
                self.documents.importer.exempt_from_holds(&self.settings.hold_exemptions);
            }
            self.documents.end_frame().await?;
        }
        self.documents.import_encoded(0).await?;
        let mut missing = manifest.into_sorted().await?;
        let subtract = move || {
            included.iter_versions().for_each(|version| _ = missing.remove_version(version));
            (position, included, missing)
        };
        self.user.run_blocking(subtract).await
    }

    /// Returns the generation of the base.
    async fn read_base_backup(
        &mut self,
        newest: &ChainPosition,
        missing: &mut VersionSet,
        lineage: &mut Option<LineageCheck>,
    ) -> Result<u32, ApiError> {
        self.set_version_bytes(missing.get_reserved_bytes());
        let (mut position, mut is_needed) = (ChainPosition::default(), false);
        while let Some(entries) = self.documents.read_frame(&mut self.reader).await? {
            for entry in entries {
                position.apply_entry(&entry);
                if let Some(check) = lineage {
                    check.apply_entry(&entry, position.generation, missing).await?;
                    self.set_version_bytes(
                        missing.get_reserved_bytes() + check.get_reserved_bytes(),
                    );
                }
                match entry {
                    Entry::Generation(_) | Entry::SnapshotTime(_) => {
                        newest.check_base(&position)?
                    }
                    Entry::Version(version) => is_needed = missing.remove_version(version),
                    Entry::Body(body) => {
                        self.documents.later_keywords = self.relabeled.remove_labels(body);
                        is_needed |= self.documents.later_keywords.is_some();
                    }
                    Entry::Relabeled { version, body, keywords }
                        if missing.remove_version(version) =>
                    {
                        self.relabeled.add_labels(body, &keywords).await?;
                        self.set_version_bytes(missing.get_reserved_bytes());
                    }
                    entry if is_needed => self.documents.add_entry(entry).await?,
                    _ => {}
                }
            }
            self.documents.end_frame().await?;
        }
        self.documents.import_encoded(0).await?;
        Ok(position.generation)
    }

    fn set_version_bytes(&mut self, byte_count: usize) {
        self.documents.version_bytes = byte_count + self.relabeled.get_reserved_bytes();
    }
}
