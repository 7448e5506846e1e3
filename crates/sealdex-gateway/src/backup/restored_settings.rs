//! Restores what a backup has besides documents: protections before them, and access after them.
//!
//! # The rules of a restore
//!
//! - A document of the backup replaces the one with the same ID, but keeps that one's labels that a
//!   wall or an API key denies, or that a hold selects. It loses a `date:` label that would take a
//!   file out of such a period. Other documents stay. A deleted document returns, in quarantine if
//!   the cluster has walls.
//! - Walls, holds, rules and people are installed before the first document, and API keys, groups
//!   and the sign-on provider after the last. A hold that the restore installs does not keep it
//!   from replacing the versions that the cluster had before that hold, nor a rerun after its
//!   failure. A rerun or a restore from a store replaces up to 50,000 of them, and if the backup is
//!   a file, its rerun also counts the unchanged ones. A version that is written under the hold is never replaced:
//!   the restore gets 409.
//! - A held file whose content is unchanged keeps its newer index terms, if the hold needs them and
//!   the backup is of an earlier release.
//! - An entry whose name is taken is skipped, with a warning if it differs. A hold or a wall that
//!   differs is added as `NAME (restored)`, as is an earlier release's hold on words, fields or
//!   dates beside another hold with its name and query.
//! - A person who has signed in to both clusters keeps all names and sign-outs. Only the backup's
//!   first holder of a name has its exceptions. The later groups apply. If earlier releases stored
//!   both, a backup of this release replaces them, and any difference gives a warning.
//! - If the backup's cluster has run `sign-on set` since this one got its provider, everyone is
//!   signed out here too.
//! - A key, group, provider, rule or hold that an admin has removed stays removed, with a warning.
//!   One that was created again is a new entry. If the provider is skipped, so are the keys with
//!   `--person`.
//! - Backups carry those removals to other clusters, where they remove the key, group, provider or
//!   rule that an older backup installed. A group, provider or rule that a release with backup
//!   format 1 to 3 created cannot be told from another cluster's, so it stays, with a warning. A
//!   released hold stays in force there, with a warning, and a removed wall stays too.
//! - Releases with backup format 3 recorded only the name of a removed group or provider, and
//!   nothing for a rule. Such a record blocks every entry of that name from those releases, and
//!   removes none. Both give a warning.
//! - Releases with backup format 1 or 2 recorded no removals. So such a backup's keys, groups and
//!   provider are skipped, each with a warning, if the cluster has other data of those releases,
//!   through an upgrade or a restore. Its holds are installed then, with a warning.
//! - An admin to whom a wall applies gets 403. No wall applies to the built-in key.
//! - A restored key's old secret works again. The built-in `admin` key is not in a backup.

use std::collections::BTreeSet;
use std::sync::Arc;

use sealdex_client::{Attempt, Hold, HoldExemption, RESTORED_SUFFIX, SingleSteps, Tombstone};
use sealdex_text::query::Grammar;

use crate::access::{DirectoryEntry, DirectoryEntryId, DirectoryStore, RestoreOutcome, StoredWall};
use crate::backup::drives::SpooledDrives;
use crate::backup::format::{Entry, build_error};
use crate::backup::manifests::BackupManifests;
use crate::context::GatewayState;
use crate::error::ApiError;

/// The entries that were read and are not installed yet.
pub(crate) struct RestoredSettings {
    state: Arc<GatewayState>,
    pub step: Attempt,
    /// One for each wall.
    wall_steps: SingleSteps,
    /// `None` for a backup of a release without tombstones.
    tombstones: Option<BTreeSet<Tombstone>>,
    holds: Vec<Hold>,
    time_zone: Option<sealdex_text::TimeZone>,
    directory_entries: Vec<DirectoryEntry>,
    drives: SpooledDrives,
    has_pending_protections: bool,
    /// Set for a backup in a store.
    pub manifests: Option<BackupManifests>,
    /// See [`sealdex_client::RestoredHolds::exemptions`].
    pub hold_exemptions: Vec<HoldExemption>,
    /// Whether anything may have been stored.
    pub has_changes: bool,
    pub added_key_names: Vec<String>,
    pub warnings: Vec<String>,
}

impl RestoredSettings {
    pub fn new(state: Arc<GatewayState>, steps: SingleSteps) -> Self {
        Self {
            drives: SpooledDrives::new(&state),
            state,
            step: steps.get_repeatable_step().clone(),
            wall_steps: steps,
            tombstones: None,
            holds: Vec::new(),
            time_zone: None,
            directory_entries: Vec::new(),
            has_pending_protections: false,
            hold_exemptions: Vec::new(),
            manifests: None,
            has_changes: false,
            added_key_names: Vec::new(),
            warnings: Vec::new(),
        }
    }

    /// Keeps `entry` if it is a setting. Returns any other, once the protections that precede it in
    /// the backup are installed.
    pub async fn consume_entry(&mut self, entry: Entry) -> Result<Option<Entry>, ApiError> {
        match entry {
            Entry::Tombstones(tombstones) => {
                self.has_pending_protections |= !tombstones.is_empty();
                self.tombstones.get_or_insert_default().extend(tombstones);
                return Ok(None);
            }
            Entry::Format1Hold(hold) => self.holds.push(hold.into()),
            Entry::Format3Hold(hold) => self.holds.push(hold.into()),
            Entry::TimeZone(time_zone) => self.time_zone = Some(time_zone),
            Entry::Hold(hold) => self.holds.push(hold),
            Entry::ApiKeys(keys) => self.directory_entries.extend(keys.into_iter().map(Into::into)),
            Entry::Directory(json) => {
                self.directory_entries.push(serde_json::from_str(&json).map_err(build_error)?);
            }
            Entry::Drive(_) | Entry::Files(_) | Entry::AddedFiles(..) => {
                self.drives.add_entry(&entry)?;
                return Ok(None);
            }
            entry => {
                if std::mem::take(&mut self.has_pending_protections) {
                    let result = self.install_protections().await;
                    self.ignore_error_after_retry(result).await?;
                }
                return Ok(Some(entry));
            }
        }
        self.has_pending_protections = true;
        Ok(None)
    }

    /// Adds the groups, the API keys and the sign-on provider, once the documents are published.
    pub async fn install_access(&mut self) -> Result<(), ApiError> {
        let denied_keywords = self.list_denied_keywords();
        let entries = std::mem::take(&mut self.directory_entries);
        let install = async {
            self.state.client.end_hold_exemptions(&self.hold_exemptions, &self.step).await?;
            match self.tombstones {
                Some(_) => self.install_entries(entries).await?,
                None => self.install_legacy_access(entries).await?,
            }
            self.state.client.record_restored_denials(&denied_keywords, true, &self.step).await?;
            self.apply_removal(&DirectoryEntryId::SignOn).await
        };
        let result = install.await;
        self.ignore_error_after_retry(result).await
    }

    fn list_denied_keywords(&self) -> Vec<(String, Grammar)> {
        self.directory_entries.iter().flat_map(DirectoryEntry::list_denied_keywords).collect()
    }

    /// The release that wrote `entries` may have removed them later without a tombstone. So they
    /// are installed only if the cluster has no other state of such a release, which may be newer.
    async fn install_legacy_access(
        &mut self,
        entries: Vec<DirectoryEntry>,
    ) -> Result<(), ApiError> {
        let tombstone = DirectoryStore::get_unrecorded_tombstone();
        if !self.has_unrecorded_removals()? {
            self.has_changes = true;
            self.install_entries(entries).await?;
            return Ok(self.step.add_tombstones(&[tombstone]).await?);
        }
        for id in entries.iter().map(DirectoryEntry::get_id) {
            if !self.state.access.directory.contains_id(&id)? {
                self.warnings.push(format!(
                    "the {id} was not restored, because the release that wrote the backup did not \
                     record removals; create it again if it is still needed"
                ));
            }
        }
        Ok(())
    }

    /// Whether the cluster has state of a release without tombstones.
    fn has_unrecorded_removals(&self) -> Result<bool, ApiError> {
        Ok(self.state.access.directory.is_upgraded()?
            || self.step.has_tombstone(DirectoryStore::get_unrecorded_tombstone())?)
    }

    /// Call this once the documents are published, or their files would count as deleted.
    pub async fn install_drives(&mut self) -> Result<(), ApiError> {
        self.has_changes |= !self.drives.is_empty();
        let result = self.drives.install_entries(&self.state.client, &self.step).await;
        self.ignore_error_after_retry(result).await
    }

    async fn install_protections(&mut self) -> Result<(), ApiError> {
        self.has_changes = true;
        let holds = std::mem::take(&mut self.holds);
        if let Some(tombstones) = &mut self.tombstones {
            // An entry has a tombstone if it was added again, or if its removal was interrupted.
            let live =
                self.directory_entries.iter().flat_map(DirectoryEntry::iter_blocking_tombstones);
            for tombstone in live.chain(holds.iter().map(Hold::get_tombstone)) {
                tombstones.remove(&tombstone);
            }
            self.step.add_tombstones(&Vec::from_iter(tombstones.iter().copied())).await?;
        }
        self.install_holds(&holds).await?;
        if let Some(time_zone) = self.time_zone.take() {
            self.state.client.restore_time_zone(&time_zone, &self.step).await?;
        }
        self.apply_removals().await?;
        let is_protection = |entry: &mut DirectoryEntry| {
            matches!(
                entry,
                DirectoryEntry::Wall(_) | DirectoryEntry::Person(_) | DirectoryEntry::Rule(_)
            )
        };
        let protections = self.directory_entries.extract_if(.., is_protection).collect();
        self.install_entries(protections).await?;
        let denied_keywords = self.list_denied_keywords();
        Ok(self.state.client.record_restored_denials(&denied_keywords, false, &self.step).await?)
    }

    async fn install_holds(&mut self, holds: &[Hold]) -> Result<(), ApiError> {
        let manifests = &self.manifests;
        let select_changed = |mut bodies| async move {
            if let Some(manifests) = manifests {
                manifests.remove_bodies(&mut bodies).await?;
            }
            Ok::<_, ApiError>(bodies)
        };
        let restored = self.state.client.restore_holds(holds, select_changed, &self.step).await?;
        self.hold_exemptions = restored.exemptions;
        self.warnings.extend(restored.skipped_names.iter().map(|name| {
            format!("the hold {name:?} was not restored, because an admin has released it")
        }));
        if self.tombstones.is_none() && self.has_unrecorded_removals()? {
            self.warnings.extend(restored.added_names.iter().map(|name| {
                format!(
                    "the hold {name:?} was placed, but the release that wrote the backup did not \
                     record whether it was released later"
                )
            }));
        }
        for hold in self.state.client.list_holds().await? {
            let id = hold.get_tombstone();
            if self.get_tombstones().contains(&id) && !restored.matching_ids.contains(&id) {
                self.warnings.push(format!(
                    "the backup records the release of the hold {:?}, which stays in force until \
                     an admin releases it here",
                    hold.name
                ));
            }
        }
        Ok(())
    }

    fn get_tombstones(&self) -> &BTreeSet<Tombstone> {
        self.tombstones.as_ref().unwrap_or(const { &BTreeSet::new() })
    }

    /// Removes the stored entries that the backup records as removed. The provider stays until its
    /// successor replaces it, because a key's unknown person is refused only while there is one.
    async fn apply_removals(&mut self) -> Result<(), ApiError> {
        for entry in self.state.access.directory.list_entries().await? {
            let (id, tombstones) = (entry.get_id(), self.get_tombstones());
            if entry.is_removed_by(tombstones) {
                if id != DirectoryEntryId::SignOn {
                    self.apply_removal(&id).await?;
                }
            } else if entry.iter_blocking_tombstones().any(|next| tombstones.contains(&next)) {
                self.warnings.push(format!(
                    "the backup records the removal of a {id}, but not whether it is this \
                     cluster's; remove it if it is no longer needed"
                ));
            }
        }
        Ok(())
    }

    async fn apply_removal(&mut self, id: &DirectoryEntryId) -> Result<(), ApiError> {
        let directory = &self.state.access.directory;
        if directory.restore_removal(id, self.get_tombstones(), &self.step).await? {
            self.warnings.push(format!("the {id} was removed, as in the backup's cluster"));
        }
        Ok(())
    }

    /// `entries` are sorted by ID, so the provider precedes the keys.
    async fn install_entries(&mut self, entries: Vec<DirectoryEntry>) -> Result<(), ApiError> {
        let state = self.state.clone();
        let directory = &state.access.directory;
        let people = Vec::from_iter(entries.iter().filter_map(DirectoryEntry::as_person));
        self.warnings.extend(directory.restore_people(&people, &self.step).await?);
        let mut lacks_provider = false;
        for entry in entries {
            let id = entry.get_id();
            let reason = match entry {
                DirectoryEntry::Person(_) => continue,
                DirectoryEntry::Wall(wall) => {
                    self.install_wall(wall).await?;
                    continue;
                }
                DirectoryEntry::ApiKey { description, .. }
                    if description.person.is_some()
                        && lacks_provider
                        && !directory.contains_id(&id)? =>
                {
                    "its person needs the sign-on provider"
                }
                _ => {
                    match directory.restore_entry(&entry, self.get_tombstones(), &self.step).await?
                    {
                        RestoreOutcome::Added if let DirectoryEntryId::ApiKey(name) = &id => {
                            self.added_key_names.push(name.clone());
                            continue;
                        }
                        RestoreOutcome::Added | RestoreOutcome::Present => continue,
                        RestoreOutcome::Conflicting => "this cluster has another one",
                        RestoreOutcome::Removed => {
                            lacks_provider |= id == DirectoryEntryId::SignOn;
                            "an admin has removed it"
                        }
                    }
                }
            };
            self.warnings.push(format!("the {id} was not restored, because {reason}"));
        }
        Ok(())
    }

    /// Another wall of the same name does not protect the restored documents.
    async fn install_wall(&mut self, mut wall: StoredWall) -> Result<(), ApiError> {
        let directory = &self.state.access.directory;
        // An admin may have removed the wall since an earlier attempt installed or found it.
        let Some(step) = self.wall_steps.begin_next_step().await? else {
            return Ok(());
        };
        loop {
            let entry = DirectoryEntry::Wall(wall.clone());
            match directory.restore_entry(&entry, self.get_tombstones(), &step).await? {
                RestoreOutcome::Conflicting => wall.settings.name += RESTORED_SUFFIX,
                RestoreOutcome::Present => return Ok(step.commit_noop().await?),
                RestoreOutcome::Added | RestoreOutcome::Removed => return Ok(()),
            }
        }
    }

    async fn ignore_error_after_retry(&self, result: Result<(), ApiError>) -> Result<(), ApiError> {
        if result.is_err() && self.step.is_applied().await? { Ok(()) } else { result }
    }
}
