//! Which transfers count toward the windows of `Connections`.

use std::future::{poll_fn, ready};
use std::pin::pin;

use futures::FutureExt;
use sealdex_protocol::storage_message::{CHUNK_BYTES, FileKey};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_storage::{read_file, write_object, write_segment};
use sealdex_transport::{BulkWindow, Lane};
use tokio::task::unconstrained;

use crate::mock_cluster::{MockCluster, generate_bytes, generate_placement_key};

/// Runs `transfer`, and returns whether it ever held a part of `window`.
async fn occupies_window<T, E: std::fmt::Debug>(
    window: &BulkWindow,
    transfer: impl Future<Output = Result<T, E>>,
) -> bool {
    window.set_enabled(true);
    let mut transfer = pin!(transfer);
    let mut was_occupied = false;
    let observed = poll_fn(|context| {
        let whole_window = unconstrained(window.run_transfer(u64::MAX, ready(())));
        was_occupied |= whole_window.now_or_never().is_none();
        transfer.as_mut().poll(context)
    });
    observed.await.unwrap();
    was_occupied
}

#[tokio::test]
async fn uploads_and_bulk_reads_occupy_a_window_but_reads_for_searches_do_not() {
    let MockCluster { connections, membership, .. } = &MockCluster::start(1).await;
    let data = generate_bytes(CHUNK_BYTES as usize);
    let session = SessionId(1);
    let key = generate_placement_key();
    let upload = write_object(connections, membership, session, ObjectId::generate(), data.clone());
    assert!(occupies_window(connections.get_upload_window(), upload).await);
    let upload = write_segment(connections, membership, session, key, data, 1);
    assert!(occupies_window(connections.get_upload_window(), upload).await);

    let server = &membership.members[0].address;
    for (lane, expected) in [(Lane::Bulk, true), (Lane::Large, false)] {
        let key = FileKey::for_segment(key.segment);
        let read = read_file(connections, server, key, 0..CHUNK_BYTES, lane);
        assert_eq!(occupies_window(connections.get_download_window(), read).await, expected);
    }
}
