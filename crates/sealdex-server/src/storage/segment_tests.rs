//! The verification and the residency of one segment file.

use std::os::unix::fs::FileExt;

use sealdex_protocol::SegmentId;
use sealdex_protocol::chain::Digest;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::segment_trailer::{SegmentHasher, SegmentTrailer};
use sealdex_protocol::storage_message::FileKey;
use sealdex_segment::MemoryTier;
use sealdex_segment::format::blocks::insert_checksums;
use sealdex_segment::format::layout::{FORMAT_VERSION, Header, Layout};
use sealdex_segment::format::text_blocks::write_checksum;
use tempfile::TempDir;
use tokio::time::Instant;

use super::directory::Directory;
use super::locked_memory::MemoryBudgets;
use super::scrub::{run_paced_steps, wait_for_scrub_rate};
use super::segment_mapping::lock_segments;
use super::segment_verifier::{STEP_BYTES, SegmentVerifier};

const HEADER: Header = Header {
    version: FORMAT_VERSION,
    segment_id: [7; 16],
    summary_bytes: 100,
    entry_count: 16,
    heap_pages: 3000,
    bucket_count: 12,
    attachment_bytes: 1000,
    text_block_count: 4000,
};

/// Stores a segment of 3.4 MiB, of which the heap is 1.5 MiB.
fn store_segment(is_hash_right: bool) -> (TempDir, Directory, FileKey) {
    let layout = Layout::new(&HEADER);
    let mut bytes = HEADER.encode();
    bytes.resize(layout.get_file_length(), 1);
    let (blocks, text) = bytes.split_at_mut(layout.text_blocks.start);
    insert_checksums(blocks, 0);
    for (index, block) in text.as_chunks_mut().0.iter_mut().enumerate() {
        write_checksum(block, index);
    }
    let hash = SegmentHasher::new().update(&bytes[usize::from(!is_hash_right)..]).finalize();
    bytes.extend(SegmentTrailer { hash: Digest(hash.into()), tag: [0; _] }.to_bytes());
    let root = tempfile::tempdir().unwrap();
    let name = format!("{}-0-1.segment", hex::encode(HEADER.segment_id));
    std::fs::write(root.path().join(name), bytes).unwrap();
    let directory = Directory::open(root.path().into()).unwrap();
    (root, directory, FileKey::for_segment(SegmentId(HEADER.segment_id)))
}

/// Returns the number of steps that a verification in steps takes, and its result.
fn count_steps(directory: &Directory, key: FileKey) -> (usize, Result<(), ServerError>) {
    let (mut step_count, mut result) = (0, SegmentVerifier::start(directory, key, None, true));
    while let Ok(Some(verifier)) = result {
        (step_count, result) = (step_count + 1, verifier.verify_step(directory));
    }
    let verifier = SegmentVerifier::start(directory, key, None, false).unwrap().unwrap();
    let result = result.map(drop);
    assert_eq!(verifier.verify_rest(directory), result);
    (step_count, result)
}

#[test]
fn verification_finds_damage_in_the_step_that_has_it() {
    let (_root, directory, key) = store_segment(true);
    assert_eq!(count_steps(&directory, key), (4, Ok(())));
    let (file, text) = (directory.open_file(key, true).unwrap(), Layout::new(&HEADER).text_blocks);
    let boundaries = [STEP_BYTES, text.start, 2 * STEP_BYTES].map(|offset| [offset - 1, offset]);
    for &offset in boundaries.as_flattened().iter().chain(&[text.end - 1]) {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset as u64).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset as u64).unwrap();
        let (step_count, result) = count_steps(&directory, key);
        assert_eq!(step_count, offset / STEP_BYTES + 1);
        assert!(result.unwrap_err().to_string().contains("checksum"), "{offset}");
        file.write_all_at(&byte, offset as u64).unwrap();
    }
}

#[test]
fn verification_finds_a_wrong_hash_of_valid_blocks() {
    let (_root, directory, key) = store_segment(false);
    let (step_count, result) = count_steps(&directory, key);
    assert_eq!(step_count, 4);
    assert!(result.unwrap_err().to_string().contains("hash"));
}

#[tokio::test(start_paused = true)]
async fn background_scrub_pauses_before_each_step() {
    let (_root, directory, key) = store_segment(true);
    let (start_time, mut step_millis) = (Instant::now(), Vec::new());
    let verify_step = |verifier: SegmentVerifier| {
        step_millis.push(start_time.elapsed().as_millis());
        std::future::ready(verifier.verify_step(&directory))
    };
    let verifier = SegmentVerifier::start(&directory, key, None, false).unwrap();
    run_paced_steps(verifier, wait_for_scrub_rate, verify_step).await.unwrap();
    // 1 MiB takes 263 ms at 4 MB a second.
    assert_eq!(step_millis, [263, 526, 789, 1052]);
}

#[test]
fn tiers_beyond_the_memory_budget_are_not_taken_for_cached() {
    let (_root, directory, key) = store_segment(true);
    let state = directory.get_entry(key).unwrap().segment.unwrap();
    let list_cached_tiers = || MemoryTier::ALL.map(|tier| state.is_cached(tier));
    assert_eq!(list_cached_tiers(), [false; 3]);
    for (budget_bytes, expected) in [
        (2 << 20, [true, true, false]),
        (4 << 20, [true; 3]),
        (1 << 20, [true, false, false]),
        (0, [false; 3]),
    ] {
        lock_segments(&directory, &[(key, state.clone())], MemoryBudgets::from_limit(budget_bytes));
        assert_eq!(list_cached_tiers(), expected, "{budget_bytes}");
        assert!(
            MemoryTier::ALL.iter().all(|&tier| state.is_cached(tier) || !state.is_locked(tier))
        );
    }
}
