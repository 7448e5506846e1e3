//! Raft's state machine: the [`Applied`] state in memory, and its snapshot file.

mod applied;
mod base;
mod history;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::{Mutex, RwLock};
use sealdex_protocol::chain::{CheckpointedLog, LogState};
use sealdex_protocol::codec;
use sealdex_protocol::state::ClusterState;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use self::applied::Image;
pub(super) use self::applied::{Applied, Position};
use super::disk::{CheckDepth, check_file, decode_payload, read_file, upgrade_file, write_file};
use super::peer_write_counts::PeerWriteCounts;
use super::types::{Configuration, LogId, RaftSnapshot, SnapshotMeta, Types, to_node_id};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the snapshot with which every founder starts.
pub(super) fn encode_initial_snapshot(state: ClusterState) -> Vec<u8> {
    let members = state.membership.members.iter();
    let voters: BTreeMap<_, _> =
        members.map(|member| (to_node_id(member.id), member.address.clone())).collect();
    let last_log_id = Some(LogId::new(CommittedLeaderId::new(0), 0));
    let last_membership = Configuration::new(last_log_id, voters.into());
    let meta = SnapshotMeta { last_log_id, last_membership };
    let log = CheckpointedLog { base: state.into(), proposals: Vec::new() };
    codec::encode(&Image { meta, log, ..Image::default() })
}

/// Returns the state in `snapshot`. Blocks.
pub(super) fn decode_state(snapshot: &[u8]) -> io::Result<LogState> {
    Ok(Applied::from_image(decode_payload(snapshot)?).map_err(io::Error::other)?.state)
}

#[derive(Default)]
pub(super) struct StateMachine {
    pub applied: RwLock<Applied>,
    /// Follows `applied.state.index`.
    pub index: watch::Sender<u64>,
    pub evidence: Arc<PeerWriteCounts>,
    /// Equals the file. Followers are served from here, so damage to the file cannot spread.
    snapshot: Mutex<Option<RaftSnapshot>>,
    /// `None` once closed. Locked during a write.
    snapshot_path: Mutex<Option<PathBuf>>,
}

impl StateMachine {
    /// Loads the snapshot at `snapshot_path`. A new learner has none. Blocks.
    pub fn open(snapshot_path: PathBuf) -> io::Result<Arc<Self>> {
        let machine = Self::default();
        if snapshot_path.try_exists()? {
            upgrade_file(&snapshot_path, |payload| {
                Ok(codec::encode(&Image::decode_format5(payload).map_err(io::Error::other)?))
            })?;
            let snapshot = read_file(&snapshot_path)?;
            let meta = machine.restore_image(&snapshot)?;
            *machine.snapshot.lock() = Some(RaftSnapshot { meta, snapshot });
        }
        *machine.snapshot_path.lock() = Some(snapshot_path);
        Ok(Arc::new(machine))
    }

    /// Waits for a running write of the snapshot file and prevents further ones. Blocks.
    pub fn close(&self) {
        *self.snapshot_path.lock() = None;
    }

    pub fn get_snapshot_bytes(&self) -> u64 {
        self.snapshot.lock().as_ref().map_or(0, |snapshot| snapshot.snapshot.len() as u64)
    }

    /// Fails if the snapshot file no longer equals the copy in memory. Blocks.
    pub fn check_snapshot(&self, depth: CheckDepth) -> io::Result<()> {
        self.access_snapshot_file(|path, expected| check_file(path, expected, depth))
    }

    /// Writes the snapshot file again if it no longer equals the copy in memory. Blocks.
    pub fn repair_snapshot(&self) -> io::Result<()> {
        self.access_snapshot_file(|path, expected| {
            check_file(path, expected, CheckDepth::Checksums).or_else(|error| {
                tracing::warn!(%error, "the snapshot file is corrupt; writing it again");
                write_file(path, expected)
            })
        })
    }

    fn access_snapshot_file(
        &self,
        access: impl FnOnce(&Path, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let path = self.snapshot_path.lock();
        let expected = self.snapshot.lock().as_ref().map(|saved| saved.snapshot.clone());
        path.as_ref().zip(expected).map_or(Ok(()), |(path, expected)| access(path, &expected))
    }

    fn restore_image(&self, bytes: &[u8]) -> io::Result<SnapshotMeta> {
        let image: Image = decode_payload(bytes)?;
        self.evidence.record_counts(&image.write_counts);
        let meta = image.meta.clone();
        let applied = Applied::from_image(image).map_err(io::Error::other)?;
        *self.applied.write() = applied;
        self.publish_index();
        Ok(meta)
    }

    fn publish_index(&self) {
        let index = self.applied.read().state.index;
        self.index.send_if_modified(|published| std::mem::replace(published, index) != index);
    }

    /// Makes `snapshot`, or a newer one, durable. Retries, because an error would stop Raft.
    fn save_snapshot(&self, snapshot: &RaftSnapshot) -> io::Result<()> {
        loop {
            let guard = self.snapshot_path.lock();
            let path = guard.as_ref().ok_or_else(|| io::Error::other("the log is closed"))?;
            let saved = self.snapshot.lock().as_ref().and_then(|saved| saved.meta.last_log_id);
            if saved > snapshot.meta.last_log_id {
                return Ok(());
            }
            let Err(error) = write_file(path, &snapshot.snapshot) else {
                *self.snapshot.lock() = Some(snapshot.clone());
                return Ok(());
            };
            drop(guard);
            tracing::error!(%error, "cannot write the snapshot; retrying");
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

impl RaftSnapshotBuilder<Types> for Arc<StateMachine> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        let machine = self.clone();
        spawn_blocking(move || {
            machine.applied.write().bytes_since_snapshot = 0;
            let build_image = machine.applied.read().export_image(machine.evidence.get_counts());
            let image = build_image();
            let snapshot =
                RaftSnapshot { snapshot: codec::encode(&image).into(), meta: image.meta };
            machine.save_snapshot(&snapshot)?;
            Ok(snapshot)
        })
        .await?
    }
}

impl RaftStateMachine<Types> for Arc<StateMachine> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Configuration)> {
        let meta = self.applied.read().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            if let EntryPayload::Normal(data) = &entry.payload {
                self.evidence.record_counts(&data.write_counts);
            }
            let results = self.applied.write().apply_entry(entry);
            self.publish_index();
            if let Some(responder) = responder {
                responder.send(results);
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let (machine, snapshot) = (self.clone(), RaftSnapshot { meta: meta.clone(), snapshot });
        spawn_blocking(move || {
            machine.restore_image(&snapshot.snapshot)?;
            machine.save_snapshot(&snapshot)
        })
        .await?
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(self.snapshot.lock().clone())
    }
}
