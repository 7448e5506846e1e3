//! Keeps a server from giving up commands that it has applied.
//!
//! Raft takes the entries of a restarted server for uncommitted, and lets a leader replace them. If an
//! admin has let an old disk help to elect that leader, they can be the last copy
//! of acknowledged updates. The server cannot tell those from updates that no gateway has seen.

use std::cmp::Ordering;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sealdex_protocol::codec;
use sealdex_protocol::message::ServerError;

use super::disk::{LogStore, compute_checksum};
use super::machine::{Position, StateMachine, decode_state};
use super::types::{LogId, SnapshotMeta};

/// Every version of the file has this size, so that a write replaces all of the previous one.
const PAYLOAD_BYTES: usize = 120;

/// A leader that is refused tries again much sooner, so after this time it is gone.
const REFUSAL_PERIOD: Duration = Duration::from_secs(5);

/// The file with the [`Position`] of a recent change. It is never synced: any earlier version is true too.
pub(super) struct AppliedMarker {
    path: PathBuf,
    /// What the file held at the start.
    pub stored: Position,
    /// The applied index and the time of the last refusal, unless a leader has been followed since.
    refusal: Mutex<Option<(u64, Instant)>>,
}

impl AppliedMarker {
    /// A missing or damaged file proves nothing. Blocks.
    pub fn open(path: PathBuf) -> Self {
        let bytes = fs::read(&path).unwrap_or_default();
        let stored = bytes.split_last_chunk().and_then(|(payload, checksum)| {
            codec::decode(payload).ok().filter(|_| *checksum == compute_checksum(&[], payload))
        });
        Self { path, stored: stored.unwrap_or_default(), refusal: Mutex::default() }
    }

    /// Blocks.
    pub fn write_position(&self, position: Position) -> io::Result<()> {
        let mut bytes = codec::encode(&position);
        bytes.resize(PAYLOAD_BYTES, 0);
        bytes.extend(compute_checksum(&[], &bytes));
        let file = File::options().create(true).truncate(false).write(true).open(&self.path)?;
        file.write_all_at(&bytes, 0)
    }

    /// Fails if one of `log_ids`, which are in the current leader's log, replaces an applied entry.
    pub fn check_entries(
        &self,
        machine: &StateMachine,
        store: &LogStore,
        mut log_ids: impl Iterator<Item = LogId>,
    ) -> Result<(), ServerError> {
        let Some(applied) = self.get_position(machine).log_id else { return Ok(()) };
        let is_conflicting = |log_id: LogId| match log_id.index.cmp(&applied.index) {
            Ordering::Greater => log_id.leader_id < applied.leader_id,
            Ordering::Equal => log_id != applied,
            Ordering::Less => {
                log_id > applied
                    || (store.find_log_id(applied.index) == Some(applied)
                        && store.find_log_id(log_id.index).is_some_and(|own| own != log_id))
            }
        };
        match log_ids.any(is_conflicting) {
            true => Err(self.describe_loss(machine)),
            false => Ok(()),
        }
    }

    /// Fails if the current leader's `snapshot` lacks an applied command. Blocks.
    pub fn check_snapshot(
        &self,
        machine: &StateMachine,
        store: &LogStore,
        meta: &SnapshotMeta,
        snapshot: &[u8],
    ) -> Result<(), ServerError> {
        self.check_entries(machine, store, meta.last_log_id.into_iter())?;
        let Position { log_id, head } = self.get_position(machine);
        let get_term = |log_id: Option<LogId>| log_id.map(|log_id| log_id.leader_id.term);
        if head.index > 0
            && get_term(meta.last_log_id) > get_term(log_id)
            && decode_state(snapshot).is_ok_and(|state| state.lacks_head(head))
        {
            return Err(self.describe_loss(machine));
        }
        Ok(())
    }

    fn get_position(&self, machine: &StateMachine) -> Position {
        let current = machine.applied.read().get_position();
        std::cmp::max_by_key(self.stored, current, |position| position.log_id)
    }

    fn describe_loss(&self, machine: &StateMachine) -> ServerError {
        let index = self.get_position(machine).head.index;
        let reason = format!(
            "this server has applied commands up to index {index} that the leader lacks, so the \
             cluster may have lost acknowledged updates. `sealdex node accept-loss` discards this server's log"
        );
        if self.refusal.lock().replace((index, Instant::now())).is_none() {
            tracing::error!("{reason}");
        }
        ServerError::NotReady { reason }
    }

    /// Returns the applied index while a leader is being refused.
    pub fn get_refused_index(&self) -> Option<u64> {
        let (index, time) = (*self.refusal.lock())?;
        (time.elapsed() < REFUSAL_PERIOD).then_some(index)
    }

    /// Records that the log matches the current leader's up to `log_id`.
    pub fn record_match(&self, machine: &StateMachine, log_id: Option<LogId>) {
        if self.get_refused_index().is_some() && log_id >= self.get_position(machine).log_id {
            *self.refusal.lock() = None;
        }
    }
}
