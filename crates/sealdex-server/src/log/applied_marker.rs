//! Keeps a server from giving up commands that it has applied.
//!
//! Raft takes the entries of a restarted server for uncommitted, and lets a leader replace them. If an
//! old disk has helped to elect that leader while every witness was down, they can be the last copy
//! of acknowledged updates.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Once;

use sealdex_protocol::codec;
use sealdex_protocol::message::ServerError;

use super::disk::compute_checksum;
use super::machine::{Position, StateMachine, decode_state};
use super::types::{LogId, SnapshotMeta};

/// Every version of the file has this size, so that a write replaces all of the previous one.
const PAYLOAD_BYTES: usize = 120;

/// The file with the [`Position`] of a recent change. It is never synced: any earlier version is true too.
pub(super) struct AppliedMarker {
    path: PathBuf,
    /// What the file held at the start.
    pub stored: Position,
    log_refusal: Once,
}

impl AppliedMarker {
    /// A missing or damaged file proves nothing. Blocks.
    pub fn open(path: PathBuf) -> Self {
        let bytes = fs::read(&path).unwrap_or_default();
        let stored = bytes.split_last_chunk().and_then(|(payload, checksum)| {
            codec::decode(payload).ok().filter(|_| *checksum == compute_checksum(&[], payload))
        });
        Self { path, stored: stored.unwrap_or_default(), log_refusal: Once::new() }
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
        mut log_ids: impl Iterator<Item = LogId>,
    ) -> Result<(), ServerError> {
        let Some(applied) = self.get_position(machine).log_id else { return Ok(()) };
        match log_ids.any(|log_id| log_id.index <= applied.index && log_id > applied) {
            true => Err(self.describe_loss(machine)),
            false => Ok(()),
        }
    }

    /// Fails if the current leader's `snapshot` lacks an applied command. Blocks.
    pub fn check_snapshot(
        &self,
        machine: &StateMachine,
        meta: &SnapshotMeta,
        snapshot: &[u8],
    ) -> Result<(), ServerError> {
        self.check_entries(machine, meta.last_log_id.into_iter())?;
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
        let reason = format!(
            "this server has applied commands up to index {} that the leader lacks, so the cluster has \
         lost updates. To accept the loss, stop this server, delete {} and start it. If this message \
         returns, empty its data directory",
            self.get_position(machine).head.index,
            self.path.display(),
        );
        self.log_refusal.call_once(|| tracing::error!("{reason}"));
        ServerError::NotReady { reason }
    }
}
