//! No unfinished task keeps a deleted content beyond its purge.

use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::proposal::Proposal;
use sealdex_transport::{Connections, Lane};

use super::*;
use crate::cluster::ObjectWriter;

const COPY_BYTES: usize = 1 << 20;

/// Stores a file that only `session` keeps, and calls `compact` while `end_session` is pending.
async fn assert_copy_is_purged(
    (servers, client): &(InProcessCluster, Client),
    session: SessionId,
    end_session: impl Future<Output = ()>,
) {
    let has_copy = || {
        let mut files = servers.data_directory(0).join("files").read_dir().unwrap().flatten();
        files.any(|file| file.metadata().is_ok_and(|file| file.len() >= COPY_BYTES as u64))
    };
    let mut writer = ObjectWriter::new(&client.0.cluster.servers, session);
    writer.append_bytes(&vec![7; COPY_BYTES]).await.unwrap();
    writer.finish_uploads().await.unwrap();
    assert!(has_copy());
    client.put_document(create_document("letter", "all")).await.unwrap();
    let compact = async {
        client.compact().await.unwrap();
        assert!(!has_copy());
    };
    tokio::join!(compact, async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        end_session.await;
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_purges_the_copy_of_a_running_repair() {
    for is_endless in [false, true] {
        assert_repair_is_purged(is_endless).await;
    }
}

/// With `is_endless`, the server renews the session for as long as it can.
async fn assert_repair_is_purged(is_endless: bool) {
    let cluster = start_cluster(1).await;
    let connections = Connections::new(&cluster.0.server_identity(0)).unwrap();
    let propose_command = async |command| {
        let (request, seeds) =
            (Request::Propose(Proposal::new(command, 0).into()), cluster.0.seeds());
        connections.call(&seeds[0], Lane::Interactive, &request, Duration::from_secs(60)).await
    };
    let reply = propose_command(Command::OpenSession(Task::Repair)).await;
    let Ok(Response::Committed { index }) = reply else { panic!("the session was not opened") };
    let session = SessionId(index);
    let end_session = async {
        while is_endless && propose_command(Command::RenewSession(session)).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        _ = propose_command(Command::CloseSession(session)).await;
    };
    let purge = assert_copy_is_purged(&cluster, session, end_session);
    tokio::time::timeout(Duration::from_secs(120), purge).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_purges_the_copy_of_an_import_that_ends_meanwhile() {
    let cluster = start_cluster(1).await;
    let session = cluster.1.0.cluster.open_session(Task::Import).await.unwrap();
    assert_copy_is_purged(&cluster, session.id, async move { drop(session) }).await;
}
