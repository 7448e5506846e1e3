//! Neither a restart nor an unfinished task keeps a deleted content beyond its purge.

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
    let cluster = start_cluster(1).await;
    let connections = Connections::new(&cluster.0.server_identity(0)).unwrap();
    let propose_command = async |command| {
        let (request, seeds) =
            (Request::Propose(Proposal::new(command, 0).into()), cluster.0.seeds());
        connections.call(&seeds[0], Lane::Interactive, &request, Duration::from_secs(60)).await
    };
    let reply = propose_command(Command::OpenSession(Task::Repair)).await;
    let Ok(Response::Committed { index }) = reply else { panic!("the session was not opened") };
    let end_session = async { _ = propose_command(Command::CloseSession(SessionId(index))).await };
    assert_copy_is_purged(&cluster, SessionId(index), end_session).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_purges_the_copy_of_an_import_that_ends_meanwhile() {
    let cluster = start_cluster(1).await;
    let session = cluster.1.0.cluster.open_session(Task::Import).await.unwrap();
    assert_copy_is_purged(&cluster, session.id, async move { drop(session) }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_does_not_extend_the_purge_deadline_of_a_relabeled_object() {
    let (servers, client) = start_cluster(1).await;
    let documents = ["kept", "deleted"].map(|id| Document {
        body: Body::Text(format!("{id}{}", " ".repeat(200_000))),
        ..create_document(id, "all")
    });
    import_documents(&client, documents.into()).await;
    let document = client.get_document("kept").await.unwrap().unwrap();
    let object = document.record.get_content_extents().0[0].object;
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    let original_time = catalog.runs[0].descriptor.purged.unix_seconds;
    // Purge times are in seconds.
    tokio::time::sleep(Duration::from_secs(1)).await;
    client.delete_document("deleted").await.unwrap();
    client.seal().await.unwrap();
    let change = LabelChange::new(&["reviewed".into()], &[]).unwrap();
    let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
    let condition = Condition::default();
    client.change_labels("kept", change, condition, &attempt, &restriction).await.unwrap();
    merge_runs(&client, 0).await;
    drop(client);

    let successor = Client::connect(create_config(&servers)).await.unwrap();
    successor.seal().await.unwrap();
    let catalog = successor.0.indexer.load_latest_catalog().await.unwrap();
    let holder = catalog.runs.iter().find(|view| view.run.descriptor.objects.contains(&object));
    let holder = holder.expect("the relabeled record keeps the object");
    assert!(holder.descriptor.purged.unix_seconds <= original_time);
}
