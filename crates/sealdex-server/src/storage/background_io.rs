//! Decides which requests are background work, and makes those yield the disk and the link.
//!
//! | Work | Waits for the [pacer](sealdex_transport::pacing) | Has a window on the disk |
//! |---|---|---|
//! | The files of updates, seals and rebuilds | no | no |
//! | A chunk of a merge or an import | up to 1 s | yes |
//! | The copy of a segment | for each 256 KiB | yes |
//! | What another server reads from a complete segment | up to 1 s | no |
//! | Any other fragment | no: its writer would leave this server out | yes |
//! | The repair of objects, and `verify` | yes | no |
//! | Deletions | up to 1 s for each 128 files | no |
//!
//! A disk serves its queue in order, so every write in flight delays the log's next fsync. The windows
//! bound that delay at once, and the pacer then lowers the share of fsyncs that have it.

use std::sync::Arc;

use sealdex_protocol::SessionId;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::command::Task;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{CHUNK_BYTES, FileKey, NewFile, StorageRequest};
use tokio::sync::SemaphorePermit;

use super::Storage;
use super::write_window::BACKGROUND_STEP_BYTES;

const DELETION_GROUP_LENGTH: usize = 128;
/// What the pacer counts for each deleted file.
const DELETION_BYTES: u64 = 32 << 10;

/// The right to write a part of a file.
pub(super) struct WritePermit<'a> {
    /// The most bytes between two fsyncs.
    pub step_bytes: usize,
    _window: Option<SemaphorePermit<'a>>,
}

impl Storage {
    /// A session that this server has not seen yet may be that of an update.
    fn is_background_file(&self, file: &NewFile) -> bool {
        file.is_repair
            || self.log.read_state(|state| {
                state.sessions.get(&file.session).is_some_and(|session| {
                    use Task::{Import, Merge, Rebalance, Repack, Repair};
                    matches!(session.task, Import | Merge(_) | Rebalance | Repack(_) | Repair)
                })
            })
    }

    /// Waits until a chunk of `file` may be fetched and written. That of a copy has waited for its reads.
    pub(super) async fn delay_chunk(&self, file: &NewFile, chunk_index: u64) {
        if !file.is_repair && self.is_background_file(file) {
            let range = file.get_chunk_range(chunk_index);
            self.log.get_pacer().delay_request(range.end - range.start).await;
        }
    }

    /// Waits until `byte_count` bytes of `file` may go to the disk.
    pub(super) async fn admit_write(&self, file: &NewFile, byte_count: u64) -> WritePermit<'_> {
        if !self.is_background_file(file) {
            return WritePermit { step_bytes: CHUNK_BYTES as usize, _window: None };
        }
        // A fragment that waited for chunks would make this server the straggler of its object.
        let window = match file.key.id {
            FileId::Segment(_) => &self.chunk_window,
            FileId::Object(_) => &self.fragment_window,
        };
        let _window = Some(window.admit_write(byte_count).await);
        WritePermit { step_bytes: BACKGROUND_STEP_BYTES, _window }
    }

    /// Delays the `request` of another server if it copies a segment. The chunks of a segment that is
    /// still being uploaded have waited for their writes.
    pub async fn delay_peer_request(&self, request: &StorageRequest) {
        if let StorageRequest::Read { key: key @ FileKey { id: FileId::Segment(_), .. }, range } =
            request
            && let Some(entry) = self.directory.get_entry(*key)
            && !entry.is_partial
            && self.log.read_state(|state| state.is_session_closed(entry.session))
        {
            let byte_count = range.end.saturating_sub(range.start).min(CHUNK_BYTES);
            self.log.get_pacer().delay_request(byte_count).await;
        }
    }

    /// Answers `StorageRequest::DeleteFiles`. Fails only if every group of the files has failed.
    pub(super) async fn delete_in_groups(
        self: &Arc<Self>,
        files: Vec<(FileKey, SessionId)>,
    ) -> Result<(), ServerError> {
        let mut groups = files.chunks(DELETION_GROUP_LENGTH);
        let mut result = self.delete_files(groups.next().unwrap_or_default().to_vec()).await;
        for group in groups {
            self.log.get_pacer().delay_request(group.len() as u64 * DELETION_BYTES).await;
            result = result.or(self.delete_files(group.to_vec()).await);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use sealdex_protocol::state::Session;
    use sealdex_protocol::storage_message::ChunkSource;
    use sealdex_protocol::{ObjectId, SegmentId};
    use sealdex_transport::Connections;
    use sealdex_transport::tls::CertificateAuthority;
    use tokio::time::{Instant, timeout};
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::log::tests::start_idle_log;

    #[tokio::test]
    async fn only_background_writes_wait_and_they_end_whatever_the_pacer_owes() {
        let tasks = [Task::Upload, Task::Seal, Task::Merge(Vec::new()), Task::Import, Task::Repair];
        let sessions = tasks.map(|task| Session { task, pinned_objects: Default::default() });
        let (directory, log) = start_idle_log((1..).map(SessionId).zip(sessions).collect()).await;
        let identity = CertificateAuthority::generate().unwrap().issue_server(1).unwrap();
        let (path, connections) =
            (directory.path().join("files"), Connections::new(&identity).unwrap());
        let storage =
            Storage::start(path, None, log.clone(), connections, CancellationToken::new()).unwrap();
        let write_file = async |session: u64, is_chunk: bool| {
            let key = match is_chunk {
                true => FileKey::for_segment(SegmentId::generate()),
                false => FileKey::for_fragment(ObjectId::generate(), 1),
            };
            let (session, server, data) =
                (SessionId(session), log.server_id(), vec![1; 100].into());
            let file = NewFile { key, length: 100, session, server, is_repair: false };
            let request = match is_chunk {
                true => StorageRequest::WriteChunk {
                    file,
                    chunk_index: 0,
                    source: ChunkSource::Inline(data),
                },
                false => StorageRequest::WriteFragment { file, data },
            };
            timeout(Duration::from_secs(60), storage.handle(request)).await.unwrap().unwrap();
        };

        log.get_pacer().wait_for_turn(1 << 50).await;
        let start_time = Instant::now();
        write_file(3, true).await;
        assert!(start_time.elapsed() >= Duration::from_secs(1));

        let permits = join_all(
            [&storage.chunk_window, &storage.fragment_window]
                .map(|window| window.admit_write(CHUNK_BYTES)),
        )
        .await;
        let write_files =
            |session| join_all([true, false].map(|is_chunk| write_file(session, is_chunk)));
        join_all([1, 2].map(write_files)).await;
        let stored_bytes = storage.get_disk_bytes();
        let mut background = join_all([3, 4, 5].map(write_files));
        assert!(timeout(Duration::from_millis(1500), &mut background).await.is_err());
        assert_eq!(storage.get_disk_bytes(), stored_bytes);
        drop(permits);
        background.await;
    }
}
