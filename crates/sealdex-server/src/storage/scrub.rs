//! Finds the missing and corrupt files of this server and removes them from the catalog, which
//! starts their repair.

use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::catalog::FileId;
use sealdex_protocol::command::{Command, RepairCommand};
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{FileKey, StorageResponse};
use sealdex_protocol::{ObjectId, SegmentId};
use sealdex_segment::MemoryTier;
use tokio::time::sleep;

use super::locked_memory::{MemoryBudgets, count_locked_bytes};
use super::segment_verifier::{STEP_BYTES, SegmentVerifier};
use super::{Storage, fragment_file};

/// The rate of the background scrub.
const SCRUB_BYTES_PER_SECOND: f64 = 4e6;
/// The least time that the background scrub spends on a file.
const SCRUB_FILE_INTERVAL: Duration = Duration::from_millis(10);
/// The time between two passes of the background scrub.
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(30);
/// The time between two comparisons of a part of the catalog with the directory.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two checks of whether the inaccessible files still are.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Objects visited under one acquisition of the state lock.
const PAGE_OBJECT_COUNT: usize = 1024;
/// Keeps the reply to `StorageRequest::Verify` within its limit.
const MAX_LISTED_PROBLEMS: usize = 1000;

impl Storage {
    /// Schedules the verification of `key` if `error` suggests that the file is damaged.
    pub(super) fn report_file_error(&self, key: FileKey, error: &ServerError) {
        if is_damage(error) {
            self.suspect_files.add_key(key);
        }
    }

    /// Verifies every file among `ids` that the catalog assigns to this server, as background work.
    pub(super) async fn verify_assigned_files(
        self: &Arc<Self>,
        ids: RangeInclusive<[u8; 16]>,
    ) -> Result<StorageResponse, ServerError> {
        let (mut file_count, mut byte_count, mut problems) = (0, 0, Vec::new());
        let (pacer, mut unlisted_count) = (self.log.get_pacer(), 0);
        let mut cursor = Some(Bound::Included(ObjectId(*ids.start())));
        let mut keys = self.list_assigned_segments();
        while let Some(fragments) = self.list_assigned_fragments(&mut cursor, ObjectId(*ids.end()))
        {
            keys.extend(fragments);
            for key in keys.drain(..) {
                let (FileId::Object(ObjectId(id)) | FileId::Segment(SegmentId(id))) = key.id;
                if !ids.contains(&id) {
                    continue;
                }
                file_count += 1;
                match self.scrub_in_steps(key, |byte_count| pacer.wait_for_turn(byte_count)).await {
                    Ok(disk_bytes) => byte_count += disk_bytes,
                    Err(_) if problems.len() == MAX_LISTED_PROBLEMS => unlisted_count += 1,
                    Err(error) => problems.push(format!("{key}: {error}")),
                }
            }
        }
        if unlisted_count > 0 {
            problems.push(format!("{unlisted_count} further files have failed their check"));
        }
        Ok(StorageResponse::Verified { file_count, byte_count, problems })
    }

    /// Answers `StorageRequest::ScrubSegment`.
    pub(super) async fn scrub_segment(
        self: &Arc<Self>,
        segment: SegmentId,
        is_forged: bool,
    ) -> Result<(), ServerError> {
        let key = FileKey::for_segment(segment);
        if is_forged
            && let Some(entry) = self.directory.get_entry(key).filter(|entry| !entry.is_partial)
        {
            self.access_files(move |directory| directory.delete_file(key, entry.session)).await?;
        }
        match self.scrub_file(key).await {
            Err(error) if !is_damage(&error) => Err(error),
            _ => Ok(()),
        }
    }

    pub(super) async fn run_scrubber(self: &Arc<Self>) {
        let scrub_suspects = async {
            loop {
                _ = self.scrub_file(self.suspect_files.take_key().await).await;
            }
        };
        tokio::join!(
            scrub_suspects,
            self.find_missing_files(),
            self.recheck_inaccessible_files(),
            self.scrub_continuously()
        );
    }

    /// Whether the last check of each assigned file could read it, or found it damaged, and every
    /// deletion has succeeded.
    pub fn can_access_files(&self) -> bool {
        !self.failed_files.has_inaccessible_files() && !self.directory.has_undeletable_files()
    }

    async fn recheck_inaccessible_files(self: &Arc<Self>) {
        loop {
            sleep(RECHECK_INTERVAL).await;
            for key in self.failed_files.list_inaccessible_files() {
                if self.scrub_file(key).await.is_err() {
                    break;
                }
            }
        }
    }

    async fn find_missing_files(self: &Arc<Self>) {
        loop {
            let mut cursor = Some(Bound::Unbounded);
            while let Some(mut keys) = self.list_assigned_files(&mut cursor) {
                let missing = self.access_files(move |directory| {
                    directory.recreate_directory()?;
                    keys.retain(|&key| directory.check_presence(key).is_err());
                    Ok(keys)
                });
                for key in missing.await.unwrap_or_default() {
                    self.suspect_files.add_key(key);
                }
                sleep(COMPARISON_INTERVAL).await;
            }
        }
    }

    async fn scrub_continuously(self: &Arc<Self>) {
        self.load_segments().await;
        loop {
            sleep(SCRUB_PASS_INTERVAL).await;
            let mut cursor = Some(Bound::Unbounded);
            while let Some(keys) = self.list_assigned_files(&mut cursor) {
                for key in keys {
                    _ = self.scrub_in_steps(key, wait_for_scrub_rate).await;
                }
            }
        }
    }

    /// Verifies the segments if they all fit in memory. That fills the page cache much faster than
    /// searches do. Otherwise it would only take the disk from them.
    async fn load_segments(self: &Arc<Self>) {
        let mut keys = self.directory.list_keys(None, usize::MAX);
        keys.retain(|key| matches!(key.id, FileId::Segment(_)));
        let entries = keys.iter().filter_map(|&key| self.directory.get_entry(key));
        let total_bytes: u64 = entries.map(|entry| entry.disk_bytes).sum();
        let budget = MemoryBudgets::measure(self.memory_budget_bytes).cache;
        if !budget.has_room(total_bytes.saturating_sub(count_locked_bytes())) {
            return;
        }
        for key in keys {
            if let Err(error) = self.verify_segment(key, false).await {
                self.report_file_error(key, &error);
            }
        }
    }

    /// Like [`Self::scrub_file`], and awaits `wait_for_step` with the size of each read before it. A
    /// segment has gigabytes, whose reads at full speed would delay those of searches.
    async fn scrub_in_steps<F: Future<Output = ()>>(
        self: &Arc<Self>,
        key: FileKey,
        wait_for_step: impl Fn(u64) -> F,
    ) -> Result<u64, ServerError> {
        let disk_bytes = self.directory.get_entry(key).map_or(0, |entry| entry.disk_bytes);
        if let FileId::Object(_) = key.id {
            wait_for_step(disk_bytes).await;
        } else if let Ok(verifier) = self.start_verifier(key, self.exceeds_memory(key)).await {
            let verify_step = |verifier: SegmentVerifier| {
                self.access_files(|directory| verifier.verify_step(directory))
            };
            // The segment may be replaced between two steps, so a failure is checked again.
            if run_paced_steps(verifier, wait_for_step, verify_step).await.is_ok() {
                self.failed_files.forget_file(key);
                return Ok(disk_bytes);
            }
        }
        self.scrub_file(key).await
    }

    async fn verify_segment(
        self: &Arc<Self>,
        key: FileKey,
        evicts_text_lists: bool,
    ) -> Result<(), ServerError> {
        let Some(verifier) = self.start_verifier(key, evicts_text_lists).await? else {
            return Ok(());
        };
        self.access_files(|directory| verifier.verify_rest(directory)).await
    }

    async fn start_verifier(
        self: &Arc<Self>,
        key: FileKey,
        evicts_text_lists: bool,
    ) -> Result<Option<SegmentVerifier>, ServerError> {
        let FileId::Segment(segment) = key.id else { unreachable!("{key} is a segment") };
        let length =
            self.log.read_state(|state| Some(state.catalog.find_segment(segment)?.segment.length));
        self.access_files(move |directory| {
            SegmentVerifier::start(directory, key, length, evicts_text_lists)
        })
        .await
    }

    fn exceeds_memory(&self, key: FileKey) -> bool {
        let state = self.directory.get_entry(key).and_then(|entry| entry.segment);
        state.is_some_and(|state| !state.is_cached(MemoryTier::Reads))
    }

    /// Returns the next page of the files that the catalog assigns to this server, and advances
    /// `cursor`. The first page, at `Bound::Unbounded`, includes the segments.
    fn list_assigned_files(&self, cursor: &mut Option<Bound<ObjectId>>) -> Option<Vec<FileKey>> {
        let segments = (*cursor == Some(Bound::Unbounded)).then(|| self.list_assigned_segments());
        let fragments = self.list_assigned_fragments(cursor, ObjectId([u8::MAX; 16]))?;
        Some([segments.unwrap_or_default(), fragments].concat())
    }

    fn list_assigned_segments(&self) -> Vec<FileKey> {
        let server = self.log.server_id();
        self.log.read_state(|state| {
            let segments = state.catalog.runs.iter().map(|run| &run.segment);
            let assigned = segments.filter(|segment| segment.replicas.contains(&server));
            assigned.map(|segment| FileKey::for_segment(segment.id)).collect()
        })
    }

    /// Like [`Self::list_assigned_files`], for the objects up to `last`.
    fn list_assigned_fragments(
        &self,
        cursor: &mut Option<Bound<ObjectId>>,
        last: ObjectId,
    ) -> Option<Vec<FileKey>> {
        let (start, server) = (cursor.take()?, self.log.server_id());
        let mut keys = Vec::new();
        self.log.read_state(|state| {
            let objects = state.objects.iter_range((start, Bound::Included(last)));
            for (object, layout) in objects.take(PAGE_OBJECT_COUNT) {
                *cursor = Some(Bound::Excluded(object));
                if layout.holders.contains(&Some(server)) {
                    keys.push(FileKey::for_fragment(object, layout.generation));
                }
            }
        });
        Some(keys)
    }

    /// If the file of `key` is assigned to this server, verifies it and returns its size.
    /// Removes a damaged file from the catalog.
    async fn scrub_file(self: &Arc<Self>, key: FileKey) -> Result<u64, ServerError> {
        let is_assigned = || {
            let holder = self.log.read_state(|state| self.find_listed_incarnation(state, key));
            holder == Some(self.log.server_id())
        };
        if !is_assigned() {
            self.failed_files.forget_file(key);
            return Ok(0);
        }
        let result = self.verify_file(key).await;
        match result {
            Err(error) if is_assigned() => {
                let is_new = self.failed_files.record_failure(key, &error);
                if is_damage(&error)
                    && let Some(command) = self.create_drop_command(key, &error)
                {
                    match self.log.propose(Command::Repair(command)).await {
                        Ok(_) => self.failed_files.forget_file(key),
                        Err(error) if is_new => {
                            tracing::warn!(%key, %error, "cannot remove a damaged file from the catalog");
                        }
                        Err(_) => {}
                    }
                }
                Err(error)
            }
            _ => {
                self.failed_files.forget_file(key);
                Ok(self.directory.get_entry(key).map_or(0, |entry| entry.disk_bytes))
            }
        }
    }

    /// Checks the whole file of `key`.
    pub(super) async fn verify_file(self: &Arc<Self>, key: FileKey) -> Result<(), ServerError> {
        match key.id {
            FileId::Segment(_) => self.verify_segment(key, self.exceeds_memory(key)).await,
            FileId::Object(_) => {
                self.access_files(move |directory| fragment_file::verify(directory, key)).await
            }
        }
    }

    /// Returns `None` for a corrupt fragment whose intact blocks the object cannot be read without.
    fn create_drop_command(&self, key: FileKey, damage: &ServerError) -> Option<RepairCommand> {
        let server = self.log.server_id();
        match key.id {
            FileId::Segment(segment) => {
                Some(RepairCommand::DropReplica { segment, server, min_remaining: 0 })
            }
            FileId::Object(object) => {
                let layout = self.log.read_state(|state| state.objects.get_layout(object))?;
                let holder_count = layout.holders.iter().flatten().count();
                let is_redundant = holder_count > usize::from(layout.data_fragments);
                let generation = key.generation;
                (is_redundant || *damage == ServerError::NotFound)
                    .then_some(RepairCommand::DropFragment { object, generation, server })
            }
        }
    }
}

/// Calls `wait_for_step` and `verify_step` in turn, until that returns no verifier.
pub(super) async fn run_paced_steps<W, F>(
    mut next: Option<SegmentVerifier>,
    wait_for_step: impl Fn(u64) -> W,
    mut verify_step: impl FnMut(SegmentVerifier) -> F,
) -> Result<(), ServerError>
where
    W: Future<Output = ()>,
    F: Future<Output = Result<Option<SegmentVerifier>, ServerError>>,
{
    while let Some(verifier) = next {
        wait_for_step(STEP_BYTES as u64).await;
        next = verify_step(verifier).await?;
    }
    Ok(())
}

/// Keeps the background scrub to its rate, which is too low to need the pacer.
pub(super) async fn wait_for_scrub_rate(byte_count: u64) {
    let duration = Duration::from_secs_f64(byte_count as f64 / SCRUB_BYTES_PER_SECOND);
    sleep(duration.max(SCRUB_FILE_INTERVAL)).await;
}

/// Whether `error` shows that a file is lost, rather than briefly inaccessible.
pub fn is_damage(error: &ServerError) -> bool {
    matches!(error, ServerError::NotFound | ServerError::Corrupt { .. })
}
