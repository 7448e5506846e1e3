use std::ops::Range;

use bytes::Bytes;
use rand::prelude::*;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::limits::MAX_OBJECT_BYTES;
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_storage::{StorageError, read_fragments, read_object, write_object};
use sealdex_transport::Lane;
use sealdex_transport::pacing::Pacer;

use crate::mock_cluster::{Fault, MockCluster, generate_bytes};

const OBJECT: ObjectId = ObjectId([1; 16]);

async fn write_data(cluster: &MockCluster, data: &Bytes) -> Result<ObjectLayout, StorageError> {
    let MockCluster { connections, membership, .. } = cluster;
    let layout = write_object(connections, membership, SessionId(1), OBJECT, data.clone()).await?;
    assert!(membership.is_durable(&layout));
    Ok(layout)
}

async fn read_range(
    cluster: &MockCluster,
    layout: &ObjectLayout,
    range: Range<usize>,
) -> Result<Bytes, StorageError> {
    let range = range.start as u64..range.end as u64;
    read_object(&cluster.connections, &cluster.membership, OBJECT, layout, range, Lane::Bulk).await
}

/// Returns the server numbers of the first `count` holders, which include the data fragments'.
fn list_holders(layout: &ObjectLayout, count: usize) -> Vec<u16> {
    layout.holders.iter().flatten().take(count).map(|holder| holder.number).collect()
}

#[tokio::test]
async fn every_range_is_readable_with_and_without_a_minority() {
    let mut random = StdRng::seed_from_u64(1);
    for server_count in [1, 2, 3, 4, 5, 9, 40] {
        let cluster = MockCluster::start(server_count).await;
        for length in [0, 1, 129, 5000, 300_001] {
            let data = generate_bytes(length);
            let layout = write_data(&cluster, &data).await.unwrap();
            for failed_count in [usize::from(server_count - 1) / 2, 0] {
                cluster.set_fault(&list_holders(&layout, failed_count), Fault::Refuse);
                assert_eq!(read_range(&cluster, &layout, 0..length).await.unwrap(), data);
                for max_length in [1, 70, length / 15, length / 3, length].repeat(4) {
                    let start = random.random_range(0..=length);
                    let range = start..length.min(start + max_length);
                    let actual = read_range(&cluster, &layout, range.clone()).await.unwrap();
                    assert_eq!(actual, data[range]);
                }
            }
        }
    }
}

#[tokio::test]
async fn a_small_range_needs_only_its_data_fragment() {
    let cluster = MockCluster::start(9).await;
    let data = generate_bytes(30_000);
    let layout = write_data(&cluster, &data).await.unwrap();
    let index = layout.holders.iter().position(Option::is_some).unwrap();
    cluster.set_fault(&list_holders(&layout, 9)[1..], Fault::Refuse);
    let start = data.len() / usize::from(layout.data_fragments) * index + 1000;
    let range = start..start + 500;
    assert_eq!(read_range(&cluster, &layout, range.clone()).await.unwrap(), data[range]);
}

#[tokio::test]
async fn a_read_decodes_around_stalled_holders() {
    let cluster = MockCluster::start(9).await;
    let data = generate_bytes(10_000);
    let layout = write_data(&cluster, &data).await.unwrap();
    cluster.set_fault(&list_holders(&layout, 4), Fault::Stall);
    assert_eq!(read_range(&cluster, &layout, 0..data.len()).await.unwrap(), data);
}

#[tokio::test]
async fn a_write_succeeds_without_a_minority_and_later_writes_avoid_it() {
    for fault in [Fault::Refuse, Fault::Stall] {
        let cluster = MockCluster::start(9).await;
        let data = generate_bytes(10_000);
        cluster.set_fault(&[1, 2, 3, 4], fault);
        let layout = write_data(&cluster, &data).await.unwrap();
        assert_eq!(layout.data_fragments, 1);
        assert_eq!(read_range(&cluster, &layout, 0..data.len()).await.unwrap(), data);

        cluster.take_request_counts();
        write_data(&cluster, &data).await.unwrap();
        assert_eq!(cluster.take_request_counts(), [0, 0, 0, 0, 1, 1, 1, 1, 1], "{fault:?}");

        // The remembered failures must not block a write when another minority fails instead.
        cluster.set_fault(&[6, 7, 8, 9], fault);
        write_data(&cluster, &data).await.unwrap();
    }
}

#[tokio::test]
async fn a_write_is_durable_for_both_sets_of_a_membership_change() {
    let mut cluster = MockCluster::start(9).await;
    for (index, member) in cluster.membership.members.iter_mut().enumerate() {
        member.state = if index < 3 { MemberState::Leaving } else { MemberState::Joining };
    }
    let layout = write_data(&cluster, &generate_bytes(1000)).await.unwrap();
    assert_eq!(layout.data_fragments, 1);
}

#[tokio::test]
async fn errors_name_their_cause() {
    let cluster = MockCluster::start(5).await;
    let data = generate_bytes(1000);
    let layout = write_data(&cluster, &data).await.unwrap();
    let result = read_range(&cluster, &layout, 0..1001).await;
    assert!(matches!(result, Err(StorageError::InvalidRange { .. })));
    let result = write_data(&cluster, &vec![0; MAX_OBJECT_BYTES + 1].into()).await;
    assert!(matches!(result, Err(StorageError::ObjectTooLarge { .. })));

    cluster.set_fault(&[1, 2, 3], Fault::Refuse);
    let message = write_data(&cluster, &data).await.unwrap_err().to_string();
    assert!(message.contains("3 servers failed") && message.contains("disk is full"), "{message}");
    cluster.set_fault(&[1, 2, 3, 4, 5], Fault::Refuse);
    let result = read_range(&cluster, &layout, 0..1000).await;
    assert!(matches!(result, Err(StorageError::ObjectUnreadable { .. })));
}

#[tokio::test]
async fn a_small_object_has_a_data_fragment_for_each_disk_block() {
    let cluster = MockCluster::start(40).await;
    for (length, max_count) in [(300, 2), (12_000, 3), (300_000, 14)] {
        let layout = write_data(&cluster, &generate_bytes(length)).await.unwrap();
        assert!(layout.data_fragments <= max_count, "{length} bytes: {layout:?}");
    }
}

#[tokio::test]
async fn paced_check_reads_each_fragment_in_small_parts() {
    let cluster = MockCluster::start(3).await;
    let MockCluster { connections, membership, .. } = &cluster;
    let (object, data) = (ObjectId::generate(), generate_bytes((2 << 20) + 12_345));
    let layout = write_object(connections, membership, SessionId(1), object, data.clone());
    let (layout, pacer) = (layout.await.unwrap(), Pacer::default());
    let index = usize::from(layout.holders.iter().flatten().next().unwrap().number) - 1;
    for (pacer, expected_count) in [(None, 1), (Some(&pacer), 8)] {
        cluster.take_request_counts();
        let fragments = read_fragments(connections, membership, object, &layout, None, pacer).await;
        assert_eq!(cluster.take_request_counts()[index], expected_count);
        assert!(fragments.find_object(|_| false, |_| true).unwrap() == data);
    }
}
