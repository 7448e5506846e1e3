use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{EntryPayload, StorageError};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_protocol::ServerAddress;
use sealdex_transport::waits::{LONG_WAIT, LongWaits, WaitReason, list_long_waits};
use tempfile::TempDir;

use super::*;
use crate::log::machine::StateMachine;
use crate::log::types::{Entry, LogId, Types, Vote};

struct TemporaryStores;

impl StoreBuilder<Types, Arc<LogStore>, Arc<StateMachine>, TempDir> for TemporaryStores {
    async fn build(
        &self,
    ) -> Result<(TempDir, Arc<LogStore>, Arc<StateMachine>), StorageError<Types>> {
        let (directory, store) = create_store();
        let machine = StateMachine::open(directory.path().join("snapshot")).unwrap();
        Ok((directory, store, machine))
    }
}

fn create_store() -> (TempDir, Arc<LogStore>) {
    let directory = TempDir::new().unwrap();
    fs::create_dir(directory.path().join("wal")).unwrap();
    let store = open_store(&directory).unwrap();
    (directory, store)
}

fn open_store(directory: &TempDir) -> io::Result<Arc<LogStore>> {
    LogStore::open(directory.path().join("wal"))
}

pub(super) fn create_entry(term: u64, index: u64) -> Entry {
    Entry { log_id: LogId::new(CommittedLeaderId::new(term), index), payload: EntryPayload::Blank }
}

fn list_log_ids(store: &LogStore) -> Vec<LogId> {
    let mut log_ids = Vec::new();
    store.visit_entries(|entry| log_ids.push(entry.log_id));
    log_ids
}

#[tokio::test]
async fn stores_pass_the_openraft_suite() {
    Suite::test_all(TemporaryStores).await.unwrap();
}

#[tokio::test]
async fn reopened_store_equals_the_model() {
    let mut random = StdRng::seed_from_u64(1);
    let (directory, mut store) = create_store();
    let (mut expected, mut term, mut next_index) = (Vec::<LogId>::new(), 1, 0);
    for _ in 0..400 {
        match random.random_range(0..12) {
            0 if expected.len() > 1 => {
                expected.truncate(random.random_range(1..expected.len()));
                store.truncate_after(expected.last().copied()).await.unwrap();
                (term, next_index) = (term + 1, expected.last().unwrap().index + 1);
            }
            1 if !expected.is_empty() => {
                let count = random.random_range(1..=expected.len());
                store.purge(expected.drain(..count).next_back().unwrap()).await.unwrap();
            }
            // A snapshot from the leader that is ahead of the whole log.
            2 => {
                store.purge(create_entry(term, next_index + 5).log_id).await.unwrap();
                (expected, next_index) = (Vec::new(), next_index + 6);
            }
            3 => {
                store.save_vote(&Vote::new(term, 1)).await.unwrap();
                store.close();
                let describe_store = |store: &LogStore| {
                    (store.get_vote(), store.get_last_log_id(), store.get_write_count())
                };
                let closed = std::mem::replace(&mut store, open_store(&directory).unwrap());
                assert_eq!(list_log_ids(&store), expected);
                assert_eq!(describe_store(&store), describe_store(&closed));
            }
            _ => {
                let entry = create_entry(term, next_index);
                expected.push(entry.log_id);
                store.append([entry], openraft::storage::IOFlushed::noop()).await.unwrap();
                next_index += 1;
            }
        }
    }
}

#[tokio::test]
async fn failed_write_is_retried_and_acknowledged_only_when_durable() {
    let (directory, mut store) = create_store();
    store.blocking_append([create_entry(1, 0)]).await.unwrap();

    // Without its directory the store cannot create the next chunk.
    let (path, moved_path) = (directory.path().join("wal"), directory.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    let rotator = store.clone();
    tokio::spawn(async move { rotator.rotate_chunk().await });
    while store.check_writable().is_ok() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let mut appender = store.clone();
    let mut append = Box::pin(appender.blocking_append([create_entry(1, 1)]));
    assert!(tokio::time::timeout(Duration::from_millis(600), &mut append).await.is_err());

    fs::rename(&moved_path, &path).unwrap();
    append.await.unwrap();
    assert_eq!(store.check_writable(), Ok(()));
    store.close();
    assert_eq!(list_log_ids(&open_store(&directory).unwrap()).len(), 2);
    assert_eq!(fs::read_dir(path).unwrap().count(), 2, "the rotation was not retried");
}

#[tokio::test]
async fn purge_deletes_a_chunk_whose_remaining_entries_were_truncated() {
    let (directory, mut store) = create_store();
    let first_id = create_entry(1, 0).log_id;
    store.blocking_append([create_entry(1, 0), create_entry(1, 1)]).await.unwrap();
    store.rotate_chunk().await.unwrap();
    store.truncate_after(Some(first_id)).await.unwrap();
    store.purge(first_id).await.unwrap();
    store.wait_for_writes().await.unwrap();
    store.close();
    assert_eq!(fs::read_dir(directory.path().join("wal")).unwrap().count(), 1);
}

#[tokio::test]
async fn flipped_bit_in_the_log_is_corruption_and_never_a_shorter_log() {
    let (directory, mut store) = create_store();
    store.save_vote(&Vote::new(1, 1)).await.unwrap();
    store.blocking_append([create_entry(1, 0), create_entry(1, 1)]).await.unwrap();
    store.close();
    let paths = fs::read_dir(directory.path().join("wal")).unwrap();
    let mut paths = paths.map(|entry| entry.unwrap().path());
    let chunk_path = paths.find(|path| path.extension() == Some("wal".as_ref())).unwrap();
    let original = fs::read(&chunk_path).unwrap();
    for bit_index in 0..original.len() * 8 {
        let mut bytes = original.clone();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let copy = TempDir::new().unwrap();
        fs::write(copy.path().join(chunk_path.file_name().unwrap()), bytes).unwrap();
        let result = LogStore::open(copy.path().into());
        assert!(result.is_err_and(|error| is_corruption(&error)), "bit {bit_index}");
    }
}

#[tokio::test]
async fn purge_deletes_an_entry_that_was_pending_at_the_rotation() {
    let (directory, mut store) = create_store();
    let entry = create_entry(u64::MAX, 0);
    let encoded_entry = codec::encode(&(1u8, &entry));
    let rotator = store.clone();
    let mut rotation = Box::pin(rotator.rotate_chunk());
    {
        // The writer blocks in an earlier write, so the entry and the rotation are pending together.
        let _wal = rotator.wal.lock();
        rotator.count_start();
        while !rotator.is_flushing() {
            std::thread::yield_now();
        }
        let append = store.append([entry.clone()], openraft::storage::IOFlushed::noop());
        append.now_or_never().unwrap().unwrap();
        assert!(rotation.as_mut().now_or_never().is_none());
    }
    rotation.await.unwrap();
    let chunks = fs::read_dir(directory.path().join("wal")).unwrap();
    let last_chunk = fs::read(chunks.map(|chunk| chunk.unwrap().path()).max().unwrap()).unwrap();
    assert!(!last_chunk.windows(encoded_entry.len()).any(|window| window == encoded_entry));

    store.purge(entry.log_id).await.unwrap();
    store.wait_for_writes().await.unwrap();
    store.close();
    assert_eq!(fs::read_dir(directory.path().join("wal")).unwrap().count(), 1);
}

#[tokio::test]
#[should_panic(expected = "does not follow entry")]
async fn append_that_leaves_a_hole_panics() {
    let (_directory, mut store) = create_store();
    _ = store.blocking_append([create_entry(1, 0), create_entry(1, 2)]).await;
}

#[test]
fn unreadable_payload_under_a_valid_checksum_is_not_corruption() {
    let data_directory = TempDir::new().unwrap();
    let directory = LogDirectory::lock(data_directory.path()).unwrap();
    directory.clear_log().unwrap();
    let payload = [0xff_u8; 16];
    write_file(&directory.get_identity_path(), &payload).unwrap();
    write_file(&directory.get_snapshot_path(), &payload).unwrap();
    let chunk_path = directory.get_wal_path().join(format!("{:020}.wal", 0));
    fs::write(chunk_path, frame::encode_frame(&payload).unwrap()).unwrap();
    for error in [
        directory.read_identity().err(),
        StateMachine::open(directory.get_snapshot_path()).err(),
        LogStore::open(directory.get_wal_path()).err(),
    ] {
        assert!(!is_corruption(&error.unwrap()));
    }
}

#[test]
fn damaged_or_truncated_file_is_corruption() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("snapshot");
    write_file(&path, b"payload").unwrap();
    assert_eq!(read_file(&path).unwrap(), b"payload".as_slice());
    let original = fs::read(&path).unwrap();
    for index in 0..original.len() {
        let mut flipped = original.clone();
        flipped[index] ^= 1;
        for bytes in [&flipped, &original[..index]] {
            fs::write(&path, bytes).unwrap();
            assert!(is_corruption(&read_file(&path).unwrap_err()));
        }
    }
}

#[test]
fn formatting_refuses_an_existing_log() {
    let directory = TempDir::new().unwrap();
    let founders = [ServerAddress { number: 1, address: "127.0.0.1:1".into() }];
    let format = || {
        format_data_directory(directory.path(), ClusterId([1; 16]), 1, ClusterState::new(&founders))
    };
    format().unwrap();
    assert!(format().unwrap_err().to_string().contains("already holds a log"));
}

#[test]
fn fuzz_log_records() {
    use super::frame::{decode_frame, encode_frame};

    let frame = encode_frame(&[7u8; 20]).unwrap();
    sealdex_fuzz::fuzz_decoder(&[frame.repeat(2), vec![0; 96]], |input| {
        if let Ok(Some((_, length))) = decode_frame::<u8>(input, 0) {
            assert!(super::frame::are_frames_intact(&input[..length]));
        }
        // A mutation fails the checksum, so payloads are decoded directly too.
        _ = sealdex_protocol::codec::decode::<(u64, super::wal::WalRecord)>(input);
    });
}

#[test]
fn directory_lock_ends_although_a_forked_process_has_its_descriptor() {
    let path = tempfile::TempDir::new().unwrap();
    let directory = super::LogDirectory::lock(path.path()).unwrap();
    let _inherited = directory.lock.lock().try_clone().unwrap();
    drop(directory);
    assert!(super::LogDirectory::lock(path.path()).is_ok());
}

#[cfg(target_os = "linux")]
#[test]
fn snapshot_is_not_replaced_if_only_its_fsync_fails() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("snapshot");
    file::write_file(&path, b"first").unwrap();
    let expected = fs::read(&path).unwrap();
    // This device accepts every write and no fsync.
    std::os::unix::fs::symlink("/dev/null", path.with_extension("new")).unwrap();
    let error = file::write_file(&path, b"second").unwrap_err();
    assert_eq!((error.kind(), fs::read(&path).unwrap()), (io::ErrorKind::InvalidInput, expected));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_write_is_reported_as_a_wait_and_counted_after_its_end() {
    let directory = tempfile::tempdir().unwrap();
    let store = LogStore::open(directory.path().into()).unwrap();
    {
        let _stall = store.block_writes();
        store.count_start();
        let is_reported =
            |waits: &LongWaits| waits.reason == WaitReason::LogSync && waits.running_count > 0;
        let deadline = std::time::Instant::now() + 30 * LONG_WAIT;
        while store.get_flush_latency() < LONG_WAIT || !list_long_waits().iter().any(is_reported) {
            assert!(std::time::Instant::now() < deadline, "the wait is not reported");
            std::thread::sleep(LONG_WAIT / 10);
        }
    }
    store.wait_for_writes().await.unwrap();
    let syncs = store.get_sync_counters();
    assert!(syncs.count > 0 && u128::from(syncs.total_micros) >= LONG_WAIT.as_micros());
    store.close();
}
