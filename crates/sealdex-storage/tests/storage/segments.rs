use std::time::Duration;

use sealdex_protocol::storage_message::{CHUNK_BYTES, FileKey};
use sealdex_protocol::{SegmentId, SessionId};
use sealdex_storage::{ReplicaReader, StorageError, write_segment};

use crate::mock_cluster::{Fault, MockCluster, generate_bytes, generate_placement_key};

const LARGE_LENGTH: usize = CHUNK_BYTES as usize * 2 + 1000;

/// Writes a segment, checks every replica's copy and returns their server numbers in order.
async fn write_and_check(cluster: &MockCluster, length: usize) -> Result<Vec<u16>, StorageError> {
    write_and_check_replicas(cluster, length, 3).await
}

async fn write_and_check_replicas(
    cluster: &MockCluster,
    length: usize,
    replica_count: usize,
) -> Result<Vec<u16>, StorageError> {
    let MockCluster { connections, membership, servers } = cluster;
    let (key, data) = (generate_placement_key(), generate_bytes(length));
    let segment = key.segment;
    let replicas =
        write_segment(connections, membership, SessionId(1), key, data.clone(), replica_count);
    let mut numbers: Vec<u16> = replicas.await?.iter().map(|replica| replica.number).collect();
    for &number in &numbers {
        assert!(
            servers.lock()[usize::from(number) - 1].files[&FileKey::for_segment(segment)] == data
        );
    }
    numbers.sort_unstable();
    Ok(numbers)
}

#[tokio::test]
async fn the_writer_sends_a_large_segment_once() {
    let cluster = MockCluster::start(6).await;
    assert_eq!(write_and_check(&cluster, LARGE_LENGTH).await.unwrap().len(), 3);
    let sent_bytes: usize =
        cluster.servers.lock().iter().map(|server| server.inline_chunk_bytes).sum();
    assert_eq!(sent_bytes, LARGE_LENGTH);
}

#[tokio::test]
async fn single_replica_moves_to_a_substitute_if_its_server_fails_stalls_or_is_slow() {
    // The slow server would finish before it counts as stalled.
    for fault in [Fault::Refuse, Fault::Stall, Fault::Delay(Duration::from_secs(3))] {
        let cluster = MockCluster::start(6).await;
        let preferred = write_and_check_replicas(&cluster, LARGE_LENGTH, 1).await.unwrap();
        assert_eq!(preferred.len(), 1);
        cluster.set_fault(&preferred, fault);
        let substitute = write_and_check_replicas(&cluster, LARGE_LENGTH, 1).await.unwrap();
        assert!(substitute.len() == 1 && substitute != preferred, "{fault:?}: {substitute:?}");
    }
}

#[tokio::test]
async fn replicas_that_cannot_reach_each_other_get_their_chunks_from_the_writer() {
    let cluster = MockCluster::start(6).await;
    cluster.set_fault(&[1, 2, 3, 4, 5, 6], Fault::Isolate);
    assert_eq!(write_and_check(&cluster, LARGE_LENGTH).await.unwrap().len(), 3);
}

#[tokio::test]
async fn replica_that_receives_a_false_trailer_gets_every_chunk_from_the_writer() {
    let cluster = MockCluster::start(3).await;
    cluster.set_fault(&[1, 2, 3], Fault::Forge);
    assert_eq!(write_and_check(&cluster, LARGE_LENGTH).await.unwrap().len(), 3);
}

#[tokio::test]
async fn failed_and_stalled_servers_are_substituted() {
    for (fault, length) in
        [(Fault::Refuse, LARGE_LENGTH), (Fault::Stall, 1000), (Fault::Stall, LARGE_LENGTH)]
    {
        let cluster = MockCluster::start(5).await;
        cluster.set_fault(&[1, 3], fault);
        assert_eq!(write_and_check(&cluster, length).await.unwrap(), [2, 4, 5], "{fault:?}");
    }
}

#[tokio::test]
async fn fewer_replicas_are_accepted_only_without_substitutes() {
    let cluster = MockCluster::start(3).await;
    cluster.set_fault(&[2], Fault::Stall);
    assert_eq!(write_and_check(&cluster, 1000).await.unwrap(), [1, 3]);
    cluster.set_fault(&[1, 2, 3], Fault::Refuse);
    let result = write_and_check(&cluster, 1000).await;
    assert!(matches!(result, Err(StorageError::SegmentNotStored { .. })));
}

#[tokio::test]
async fn a_copy_continues_from_another_replica_and_stays_with_it() {
    for fault in [Fault::Refuse, Fault::Stall] {
        let cluster = MockCluster::start(2).await;
        let (key, data) = (FileKey::for_segment(SegmentId::generate()), generate_bytes(400_000));
        for server in cluster.servers.lock().iter_mut() {
            server.files.insert(key, data.to_vec());
        }
        let reader = ReplicaReader::new(&cluster.connections, cluster.membership.members.iter());
        cluster.set_fault(&[1], fault);
        assert!(reader.read_range(key, 0..200_000).await.unwrap() == data[..200_000]);
        cluster.set_fault(&[], fault);
        cluster.take_request_counts();
        assert!(reader.read_range(key, 200_000..400_000).await.unwrap() == data[200_000..]);
        assert_eq!(cluster.take_request_counts()[1], 1, "{fault:?}");
    }
}

#[tokio::test]
async fn segment_makes_no_server_nearly_full_while_another_has_space() {
    let cluster = MockCluster::start(5).await;
    // Such a disk is nearly full with less than 200,000 free bytes.
    for (free_bytes, expected) in [
        ([201_000, 201_000, 201_000, 900_000, 900_000], [1, 2, 3]),
        ([200_999, 201_000, 100_000, 900_000, 900_000], [2, 4, 5]),
        ([100_000, 130_000, 110_000, 140_000, 120_000], [2, 4, 5]),
    ] {
        for (server, free_bytes) in cluster.servers.lock().iter_mut().zip(free_bytes) {
            server.disk_space = Some((free_bytes, 1_000_000));
        }
        assert_eq!(write_and_check(&cluster, 1000).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn slow_server_is_left_to_repair_and_gets_nothing_of_the_next_segment() {
    let cluster = MockCluster::start(5).await;
    cluster.set_fault(&[2], Fault::Delay(Duration::from_secs(4)));
    assert_eq!(write_and_check(&cluster, 1000).await.unwrap(), [1, 3]);
    cluster.set_fault(&[2], Fault::Delay(Duration::ZERO));
    assert_eq!(write_and_check(&cluster, LARGE_LENGTH).await.unwrap(), [1, 3]);
    // The replicas that an upload needs do not depend on that hint.
    cluster.set_fault(&[1, 4, 5], Fault::Refuse);
    assert_eq!(write_and_check(&cluster, 1000).await.unwrap(), [2, 3]);
}
