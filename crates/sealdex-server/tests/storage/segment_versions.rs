//! A server keeps segments of earlier formats until a gateway has rebuilt them.

use sealdex_protocol::SegmentId;
use sealdex_protocol::command::Task;
use sealdex_protocol::message::Request;
use sealdex_protocol::storage_message::{ChunkSource, FileKey, NewFile, StorageRequest};
use sealdex_segment::format::blocks::{BLOCK_BYTES, insert_checksums};
use sealdex_segment::format::layout::{FORMAT_VERSION, MIN_FORMAT_VERSION};

use crate::fixture::{Fixture, create_segment};

const VERSION_OFFSET: usize = 8;

#[tokio::test]
async fn copy_of_an_earlier_format_is_stored_and_of_a_later_one_refused() {
    let fixture = Fixture::start(1).await;
    let session = fixture.open_session(Task::Import).await;
    let server = fixture.get_state().await.membership.members[0].id;
    for (version, is_stored) in [(MIN_FORMAT_VERSION - 1, true), (FORMAT_VERSION + 1, false)] {
        let id = SegmentId::generate();
        let mut data = Vec::from(create_segment(id, 100));
        data[VERSION_OFFSET] = version as u8;
        insert_checksums(&mut data[..BLOCK_BYTES], 0);
        let length = data.len() as u64;
        let file =
            NewFile { key: FileKey::for_segment(id), length, session, server, is_repair: true };
        let source = ChunkSource::Inline(data.into());
        let write = Request::Storage(StorageRequest::WriteChunk { file, chunk_index: 0, source });
        fixture.call_server(0, &write).await.unwrap();
        let finish = Request::Storage(StorageRequest::FinishSegment(file));
        let result = fixture.call_server(0, &finish).await;
        assert_eq!(result.is_ok(), is_stored, "version {version}: {result:?}");
    }
}
