//! The deterministic state machine that servers and gateways both run.
//!
//! Each command is checked completely before it changes anything.

mod encoding;
mod format5;
mod job_table;
mod jobs;
mod key_rotation;
mod members;
mod object_table;
mod objects;
mod pack_table;
mod packs;
mod permissions;
mod placement_code;
mod publication;
mod repair;
mod sessions;
mod version;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

pub use format5::Format5State;
pub use job_table::JobTable;
pub use key_rotation::KeyRotation;
pub use object_table::ObjectTable;
pub use pack_table::PackTable;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, Envelope, FileId, ObjectLayout};
use crate::command::{Command, Rejection, Task, Update, Upload};
use crate::limits::{
    DEDUPLICATION_WINDOW, MAX_BATCH_RECORD_BYTES, MAX_INLINE_TAIL_BYTES, MAX_TAIL_BYTES,
    MAX_TAIL_WITH_RESERVE_BYTES, MIN_DEDUPLICATION_WINDOW,
};
use crate::membership::Membership;
use crate::proposal::{Origin, Proposal, SettingVersion};
use crate::version::Version;
use crate::{ObjectId, SessionId};

/// The result of all accepted commands.
///
/// The fields that serde does not skip, and their types, are frozen: see `encoding.rs`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ClusterState {
    /// The number of accepted commands.
    #[serde(skip)]
    pub index: u64,
    /// The cluster version: the latest version of any accepted proposal.
    #[serde(skip)]
    pub version: Version,
    /// The fields that version 10 has added.
    #[serde(skip)]
    pub added: Version10Fields,
    /// The servers.
    pub membership: Arc<Membership>,
    /// The runs.
    pub catalog: Arc<Catalog>,
    /// The updates that are not yet in a run, oldest first.
    pub tail: VecDeque<Arc<TailEntry>>,
    /// The sum of `record_bytes` over `tail`.
    pub tail_bytes: u64,
    #[serde(skip)]
    inline_tail_bytes: CachedSum,
    /// Every referenced object.
    pub objects: ObjectTable,
    /// The objects whose current layout no gateway has checked.
    pub unverified_changes: BTreeMap<ObjectId, UnverifiedChange>,
    /// Whether there is a checkpoint. The first one vouches for all layouts of its time.
    is_adopted: bool,
    /// The open sessions.
    pub sessions: BTreeMap<SessionId, Session>,
    /// Encrypted values that gateways share.
    pub settings: BTreeMap<String, StoredSetting>,
    /// The sum of the versions of `settings`, except those with [`AUDIT_SETTING_PREFIX`].
    pub setting_write_count: u64,
    /// The index of the last [`Command::RequestPurge`].
    pub purge_index: u64,
    /// The index at which the last seal began or the last import committed.
    pub min_read_index: u64,
}

/// The part of a [`ClusterState`] that keeps its default until the cluster version is 10.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Version10Fields {
    /// The durable jobs.
    pub jobs: JobTable,
    /// See [`Command::SetDeduplicationWindow`].
    deduplication_window: Option<u64>,
    /// Where the contents are.
    pub packs: PackTable,
    /// The index of the [`Command::FixScan`] of each open scan that has had one.
    pub fixed_scans: BTreeMap<SessionId, u64>,
}

/// The sum of [`TailEntry::count_inline_bytes`] over the tail, from its first use until a seal.
#[derive(Clone, Default)]
struct CachedSum(OnceLock<u64>);

/// Omits the value, so that equal states print alike.
impl std::fmt::Debug for CachedSum {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("CachedSum")
    }
}

/// An open session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    /// What the session is for.
    pub task: Task,
    /// The objects that stay in the catalog at least until the session closes.
    pub pinned_objects: BTreeSet<ObjectId>,
}

/// What is kept of an object whose layout a server has changed, until a gateway has checked that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnverifiedChange {
    /// The last layout that a gateway wrote or checked. Its fragments are not garbage.
    pub verified_layout: Arc<ObjectLayout>,
    /// The index of the last change.
    pub index: u64,
    /// The session that wrote the current generation, unless only holders were dropped.
    pub session: Option<SessionId>,
}

/// An update in the tail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TailEntry {
    /// The index of its command.
    pub index: u64,
    /// See [`Update::records`].
    pub records: Envelope,
    /// See [`Update::record_bytes`].
    pub record_bytes: u64,
}

impl TailEntry {
    /// Returns about its encoded size, which excludes records that are stored in objects.
    fn count_inline_bytes(&self) -> u64 {
        let Envelope { ciphertext, objects } = &self.records;
        (4 * size_of::<u64>() + ciphertext.len() + size_of_val(objects.as_slice())) as u64
    }
}

/// Starts the names of the settings in which gateways keep the ends of their audit logs. These change
/// every few seconds, so they are left out of the count that invalidates cached access rules.
pub const AUDIT_SETTING_PREFIX: &str = "/audit/";

/// An encrypted setting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredSetting {
    /// The number of writes so far.
    pub version: u64,
    /// The ciphertext.
    pub value: Envelope,
}

impl ClusterState {
    /// Checks the precondition of `proposal`, and then calls [`Self::apply`].
    pub fn apply_proposal(&mut self, proposal: &Proposal) -> Result<Vec<FileId>, Rejection> {
        self.check_version(proposal)?;
        if let Some(required) = &proposal.required_setting
            && self.get_current_version(required) != required.version
        {
            return Err(Rejection::Conflict);
        }
        if let Some(contents) = &proposal.contents {
            self.check_content_uploads(contents, &proposal.command)?;
        }
        let removed = match &proposal.job {
            Some(condition) => self.apply_in_job(&proposal.command, condition)?,
            None => self.apply(&proposal.command)?,
        };
        proposal.contents.iter().for_each(|contents| self.add_packs(contents));
        self.version = self.version.max(proposal.version);
        if proposal.origin == Origin::Format5 {
            self.initialize_format6_fields();
        }
        Ok(removed)
    }

    /// Whether this state and every later one rejects `proposal` with [`Rejection::Conflict`] or
    /// [`Rejection::JobChanged`].
    pub fn is_outdated(&self, proposal: &Proposal) -> bool {
        let required = proposal.required_setting.as_ref();
        required.is_some_and(|required| required.version < self.get_current_version(required))
            || self.has_outdated_envelope(&proposal.command)
            || self.has_outdated_job(proposal)
            || match &*proposal.command {
                Command::Update(update) | Command::ReserveUpdate(update) => {
                    update.read_index.is_some_and(|index| index < self.min_read_index)
                }
                Command::Publish(publication) => publication.version <= self.catalog.version,
                Command::PutSetting { name, expected_version, .. }
                | Command::PutLargeSetting { name, expected_version, .. } => {
                    *expected_version < self.get_setting_version(name)
                }
                _ => false,
            }
    }

    fn get_current_version(&self, required: &SettingVersion) -> u64 {
        match required.name.as_str() {
            SettingVersion::ALL_SETTINGS => self.setting_write_count,
            name => self.get_setting_version(name),
        }
    }

    /// Returns the number of commands for which a request ID is remembered.
    pub fn get_deduplication_window(&self) -> u64 {
        self.added.deduplication_window.unwrap_or(DEDUPLICATION_WINDOW)
    }

    /// Returns the number of writes to the setting `name`.
    pub fn get_setting_version(&self, name: &str) -> u64 {
        self.settings.get(name).map_or(0, |setting| setting.version)
    }

    /// Applies `command` at `self.index + 1` and returns the files that left the catalog.
    /// A rejected command changes nothing and takes no index.
    pub fn apply(&mut self, command: &Command) -> Result<Vec<FileId>, Rejection> {
        if self.has_outdated_envelope(command) {
            return Err(Rejection::Conflict);
        }
        let index = self.index + 1;
        let mut removed = Vec::new();
        match command {
            Command::Update(update) | Command::ReserveUpdate(update) => {
                self.check_tail_space(command)?;
                self.append_update(index, update)?
            }
            Command::Publish(publication) => self.publish(index, publication, &mut removed)?,
            Command::ReplaceSegment { session, previous, segment } => {
                self.check_session(*session)?;
                *self.get_segment_mut(*previous)? = segment.clone();
                removed.push(FileId::Segment(*previous));
            }
            Command::OpenSession(task) => self.open_session(index, task)?,
            Command::RenewSession(session) => _ = self.check_session(*session)?,
            Command::BeginImportPublication(session) => self.begin_import_publication(*session)?,
            Command::FixScan(session) => self.fix_scan(index, *session)?,
            Command::CloseSession(session) => self.close_session(*session, &mut removed)?,
            Command::PutSetting { name, expected_version, value } => {
                self.put_setting(name, *expected_version, value, &[], &mut removed)?
            }
            Command::PutLargeSetting { name, expected_version, value, uploads } => {
                self.put_setting(name, *expected_version, value, uploads, &mut removed)?
            }
            Command::RotateKey(epoch) => self.rotate_key(index, epoch)?,
            Command::FinishKeyRotation(number) => self.finish_key_rotation(*number)?,
            Command::Noop | Command::SetClusterVersion(_) => {}
            Command::Job(command) => self.change_jobs(command, &mut removed)?,
            Command::SetDeduplicationWindow(length) => {
                let length = (*length).clamp(MIN_DEDUPLICATION_WINDOW, DEDUPLICATION_WINDOW);
                self.added.deduplication_window = Some(length);
            }
            Command::ReplacePacks(replacement) => self.replace_packs(replacement, &mut removed)?,
            Command::RequestPurge => self.purge_index = index,
            Command::Checkpoint(_) => self.is_adopted = true,
            Command::VerifyLayout(verification) => {
                self.verify_layout(verification, &mut removed)?
            }
            Command::Restore { .. } => return Err(Rejection::Conflict),
            Command::Membership(command) => self.change_membership(command)?,
            Command::Repair(command) => self.record_repair(command, &mut removed)?,
        }
        self.discard_unverified_changes(&removed);
        self.index = index;
        Ok(removed)
    }

    /// Returns the tail entries whose index is greater than `index`.
    pub fn get_tail_after(&self, index: u64) -> impl Iterator<Item = &Arc<TailEntry>> {
        self.tail.range(self.tail.partition_point(|entry| entry.index <= index)..)
    }

    /// Returns the bytes that [`Command::ReserveUpdate`] may still add to a full tail.
    pub fn count_free_reserve_bytes(&self) -> u64 {
        let max_batch_bytes = MAX_BATCH_RECORD_BYTES as u64;
        // The label change of an imported record can exceed a batch. A tail has at most one such entry.
        let excess_bytes = match self.tail_bytes > MAX_TAIL_BYTES + max_batch_bytes {
            true => self.tail.iter().find_map(|entry| {
                (entry.record_bytes > max_batch_bytes).then(|| entry.record_bytes - max_batch_bytes)
            }),
            false => None,
        };
        let sum_inline_bytes = || self.tail.iter().map(|entry| entry.count_inline_bytes()).sum();
        let inline_bytes = *self.inline_tail_bytes.0.get_or_init(sum_inline_bytes);
        MAX_TAIL_WITH_RESERVE_BYTES
            .saturating_sub(self.tail_bytes - excess_bytes.unwrap_or(0))
            .min(MAX_INLINE_TAIL_BYTES.saturating_sub(inline_bytes))
    }

    fn put_setting(
        &mut self,
        name: &str,
        expected_version: u64,
        value: &Envelope,
        uploads: &[Upload],
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        Self::check_setting_name(name)?;
        if self.get_setting_version(name) != expected_version {
            return Err(Rejection::Conflict);
        }
        self.commit_objects(uploads, &[value])?;
        let setting = StoredSetting { version: expected_version + 1, value: value.clone() };
        if let Some(previous) = self.settings.insert(name.to_owned(), setting) {
            self.objects.release_references(&previous.value.objects, removed);
        }
        self.setting_write_count += u64::from(!name.starts_with(AUDIT_SETTING_PREFIX));
        Ok(())
    }

    /// Fails with [`Rejection::TailFull`] if the tail has no space for `command`.
    pub fn check_tail_space(&self, command: &Command) -> Result<(), Rejection> {
        let (update, reserve_bytes) = match command {
            Command::Update(update) => (update, 0),
            Command::ReserveUpdate(update) => (update, self.count_free_reserve_bytes()),
            _ => return Ok(()),
        };
        let is_full = self.tail_bytes >= MAX_TAIL_BYTES && update.record_bytes >= reserve_bytes;
        if is_full || update.record_bytes > u32::MAX.into() {
            return Err(Rejection::TailFull);
        }
        Ok(())
    }

    fn append_update(&mut self, index: u64, update: &Update) -> Result<(), Rejection> {
        if update.read_index.is_some_and(|read_index| {
            read_index < self.min_read_index || self.has_task(&Task::PublishImport)
        }) {
            return Err(Rejection::Conflict);
        }
        self.commit_objects(&update.uploads, &[&update.records])?;
        let Update { records, record_bytes, .. } = update;
        self.tail_bytes += record_bytes;
        let entry = TailEntry { index, records: records.clone(), record_bytes: *record_bytes };
        if let Some(inline_bytes) = self.inline_tail_bytes.0.get_mut() {
            *inline_bytes += entry.count_inline_bytes();
        }
        self.tail.push_back(Arc::new(entry));
        Ok(())
    }
}
