//! Opens the write-ahead log in each state that a crash or a failed write can leave.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::ops::Range;
use std::path::Path;

use tempfile::TempDir;

use super::frame::{decode_frame, encode_frame};
use super::is_corruption;
use super::tests::create_entry;
use super::wal::{Metadata, Wal, WalRecord};
use crate::log::types::{LogId, Vote};

type Files = BTreeMap<OsString, Vec<u8>>;
/// The write count, the metadata and the IDs of the entries.
type Contents = (u64, Metadata, Vec<LogId>);

/// Returns a record with a vote and the entries `indexes` of `term`. `purged` is a term and an index.
fn create_record(term: u64, indexes: Range<u64>, purged: Option<(u64, u64)>) -> WalRecord {
    let purged = purged.map(|(term, index)| create_entry(term, index).log_id);
    let metadata = Metadata { vote: Some(Vote::new(term, 1)), purged, end_index: indexes.end };
    WalRecord { metadata, entries: indexes.map(|index| create_entry(term, index)).collect() }
}

/// Returns the records of a log, each with its `must_rotate` argument.
fn list_writes() -> [(WalRecord, bool); 8] {
    [
        (create_record(1, 0..2, None), false),
        (create_record(1, 2..4, None), false),
        // This replaces a suffix of the previous chunk with one of the same length.
        (create_record(2, 2..4, None), true),
        (create_record(2, 4..7, None), true),
        (create_record(2, 6..6, None), false),
        // This deletes two chunks and keeps one, and the last record deletes all earlier ones.
        (create_record(3, 6..8, Some((2, 4))), true),
        (create_record(3, 8..8, Some((2, 4))), true),
        (create_record(3, 20..20, Some((3, 19))), true),
    ]
}

fn apply_to_model((write_count, metadata, log_ids): &Contents, record: &WalRecord) -> Contents {
    let Metadata { vote, purged, end_index } = record.metadata;
    let is_counted = vote != metadata.vote || !record.entries.is_empty();
    let all_ids = log_ids.iter().chain(record.entries.iter().map(|entry| &entry.log_id));
    let mut log_ids = BTreeMap::from_iter(all_ids.map(|&log_id| (log_id.index, log_id)));
    log_ids.retain(|&index, _| purged.is_none_or(|last| index > last.index) && index < end_index);
    (write_count + u64::from(is_counted), record.metadata, log_ids.into_values().collect())
}

fn read_files(directory: &Path) -> Files {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

fn write_files(files: &Files) -> TempDir {
    let directory = TempDir::new().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directory.path().join(name), bytes).unwrap());
    directory
}

fn open_wal(directory: &TempDir) -> io::Result<(Wal, Contents)> {
    let (wal, WalRecord { metadata, entries }) = Wal::open(directory.path().into())?;
    let write_count = wal.get_write_count();
    Ok((wal, (write_count, metadata, entries.iter().map(|entry| entry.log_id).collect())))
}

/// Returns the files and the expected contents of an empty log, and those after each write.
fn record_history() -> Vec<(Files, Contents)> {
    let directory = TempDir::new().unwrap();
    let (mut wal, _) = open_wal(&directory).unwrap();
    let mut history = vec![(Files::new(), Contents::default())];
    for (record, must_rotate) in list_writes() {
        wal.write_record(&record, must_rotate).unwrap();
        let expected = apply_to_model(&history.last().unwrap().1, &record);
        history.push((read_files(directory.path()), expected));
    }
    history
}

/// Checks that `files` hold `expected`, and that a further write survives the next restart.
fn check_recovery(files: &Files, expected: &Contents) {
    for must_rotate in [false, true] {
        let directory = write_files(files);
        let (mut wal, actual) = open_wal(&directory).unwrap();
        assert_eq!(&actual, expected, "{files:?}");
        let mut record = create_record(9, actual.1.end_index..actual.1.end_index + 1, None);
        record.metadata.purged = actual.1.purged;
        wal.write_record(&record, must_rotate).unwrap();
        assert_eq!(open_wal(&directory).unwrap().1, apply_to_model(expected, &record), "{files:?}");
    }
}

#[test]
fn crash_before_a_record_is_complete_leaves_the_previous_contents() {
    for [(old_files, old_contents), (new_files, _)] in record_history().array_windows() {
        let (name, bytes) = new_files.last_key_value().unwrap();
        let mut files = old_files.clone();
        // In a rotation, the first length is that of the new, empty chunk.
        for length in old_files.get(name).map_or(0, Vec::len)..bytes.len() {
            files.insert(name.clone(), bytes[..length].to_vec());
            check_recovery(&files, old_contents);
            // A sector can start at any such offset of a frame.
            if length % 8 == 0 {
                files.get_mut(name).unwrap().resize(bytes.len(), 0);
                check_recovery(&files, old_contents);
            }
        }
    }
}

#[test]
fn unwritten_sectors_are_a_crash_in_the_last_record_and_corruption_before_it() {
    const SECTOR_BYTES: usize = 512;
    let directory = TempDir::new().unwrap();
    let (mut wal, empty) = open_wal(&directory).unwrap();
    let records = [0..2, 2..500, 500..502].map(|indexes| create_record(1, indexes, None));
    let [start, end, _] = records.each_ref().map(|record| {
        wal.write_record(record, false).unwrap();
        wal.get_disk_bytes() as usize
    });
    let (name, intact) = read_files(directory.path()).pop_last().unwrap();
    let sector_count = end.div_ceil(SECTOR_BYTES);
    assert!(sector_count >= 4);
    for mask in 1..1 << sector_count {
        let mut bytes = intact.clone();
        for offset in (start..end).filter(|offset| mask >> (offset / SECTOR_BYTES) & 1 == 1) {
            bytes[offset] = 0;
        }
        for allocated_bytes in [0, 2000] {
            let chunk = [&bytes[..end], &vec![0; allocated_bytes]].concat();
            check_recovery(
                &Files::from([(name.clone(), chunk)]),
                &apply_to_model(&empty, &records[0]),
            );
        }
        let directory = write_files(&Files::from([(name.clone(), bytes)]));
        assert!(open_wal(&directory).is_err_and(|error| is_corruption(&error)), "mask {mask}");
    }
}

#[test]
fn zeros_after_the_records_of_large_chunks_change_no_contents() {
    let directory = TempDir::new().unwrap();
    let (mut wal, mut expected) = open_wal(&directory).unwrap();
    for index in 0..16 {
        let record = create_record(1, index * 10_000..(index + 1) * 10_000, None);
        wal.write_record(&record, index == 8).unwrap();
        expected = apply_to_model(&expected, &record);
    }
    let files = read_files(directory.path());
    assert!(files.len() == 2 && files.values().all(|bytes| bytes.ends_with(&[0; 4096])));
    assert!(open_wal(&directory).unwrap().1 == expected);
}

#[test]
fn crash_after_any_subset_of_the_deletions_leaves_the_new_contents() {
    let mut deletion_counts = Vec::new();
    for [(old_files, _), (new_files, new_contents)] in record_history().array_windows() {
        let mut deleted = old_files.clone();
        deleted.retain(|name, _| !new_files.contains_key(name));
        deletion_counts.push(deleted.len());
        for mask in 0..1 << deleted.len() {
            let restored =
                deleted.clone().into_iter().zip(0..).filter(|(_, bit)| mask >> bit & 1 == 1);
            let files = restored.map(|(file, _)| file).chain(new_files.clone()).collect();
            check_recovery(&files, new_contents);

            let directory = write_files(&files);
            let unchanged = WalRecord { metadata: new_contents.1, ..WalRecord::default() };
            open_wal(&directory).unwrap().0.write_record(&unchanged, false).unwrap();
            assert_eq!(&read_files(directory.path()), new_files, "mask {mask}");
        }
    }
    assert_eq!(deletion_counts, [0, 0, 0, 0, 0, 2, 0, 3]);
}

#[test]
fn missing_or_truncated_chunk_before_the_last_is_corruption() {
    let (intact_files, _) = &record_history()[4];
    assert_eq!(intact_files.len(), 3);
    for (name, bytes) in intact_files.iter().take(2) {
        for length in (0..bytes.len()).map(Some).chain([None]) {
            let mut files = intact_files.clone();
            files.remove(name);
            files.extend(length.map(|length| (name.clone(), bytes[..length].to_vec())));
            let directory = write_files(&files);
            let is_detected = open_wal(&directory).is_err_and(|error| is_corruption(&error));
            assert!(is_detected, "{name:?} with length {length:?}");
            assert_eq!(read_files(directory.path()), files);
        }
    }
}

#[test]
fn retry_replaces_the_bytes_of_a_failed_write() {
    let history = record_history();
    let directory = TempDir::new().unwrap();
    let (mut wal, _) = open_wal(&directory).unwrap();
    for ((record, must_rotate), (expected_files, _)) in list_writes().iter().zip(&history[1..]) {
        let (name, bytes) = read_files(directory.path()).pop_last().unwrap();
        let path = directory.path().join(name);
        wal.replace_file(fs::File::open(&path).unwrap());
        wal.write_record(&create_record(9, 0..1, None), false).unwrap_err();
        fs::write(path, [bytes, vec![7; 100]].concat()).unwrap();

        wal.write_record(record, *must_rotate).unwrap();
        assert_eq!(&read_files(directory.path()), expected_files);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn write_fails_if_only_its_fsync_fails() {
    let directory = TempDir::new().unwrap();
    let (mut wal, _) = open_wal(&directory).unwrap();
    // This device accepts every write and no fsync.
    wal.replace_file(fs::File::options().write(true).open("/dev/null").unwrap());
    let error = wal.write_record(&create_record(1, 0..1, None), false).unwrap_err();
    assert_eq!((error.kind(), wal.get_write_count()), (io::ErrorKind::InvalidInput, 0));
}

#[test]
fn flipped_bit_in_a_last_record_with_a_sector_of_zeros_is_corruption() {
    let mut frame = encode_frame(&vec![0_u8; 2000]).unwrap();
    assert_eq!(decode_frame(&frame, 0).unwrap(), Some((vec![0_u8; 2000], frame.len())));
    frame[100] ^= 1;
    let result = decode_frame::<Vec<u8>>(&frame, 0);
    assert!(result.is_err(), "the damaged record passed for an interrupted write");
}
