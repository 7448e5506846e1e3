//! An import that is paused between the build of its runs and their publication.

use sealdex_protocol::command::Task;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::*;

pub(super) struct PausedImport {
    resume_sender: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl PausedImport {
    /// Imports `documents` through a new client, and returns once the runs are built.
    pub async fn start(servers: &InProcessCluster, documents: Vec<Document>) -> Self {
        let client = connect_client(servers).await;
        let importer = client.begin_import().await.unwrap();
        let cluster = client.0.cluster.clone();
        let start_index = cluster.get_index();
        let (resume_sender, resume_receiver) = oneshot::channel();
        let task = tokio::spawn(async move {
            // The publication needs a snapshot that follows `BeginImportPublication`.
            let pause = client.0.snapshots.advancing.lock().await;
            let resume = async {
                _ = resume_receiver.await;
                drop(pause);
            };
            tokio::join!(finish_import(importer, documents), resume);
        });
        wait_until(async || {
            cluster.run_barrier().await.unwrap();
            cluster.read_state(|state| {
                let mut sessions = state.sessions.iter();
                sessions
                    .any(|(id, session)| id.0 > start_index && session.task == Task::PublishImport)
            })
        })
        .await;
        Self { resume_sender, task }
    }

    pub async fn publish_runs(self) {
        self.resume_sender.send(()).unwrap();
        self.task.await.unwrap();
    }
}
