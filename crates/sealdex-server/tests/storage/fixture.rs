//! Real servers, with a keyless client that stores files and commits them to the catalog.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::prelude::*;
use sealdex_protocol::catalog::{Envelope, Run, SegmentLayout};
use sealdex_protocol::command::{Command, Publication, Task, Update, Upload};
use sealdex_protocol::message::{Changes, Request, Response, ServerError, SyncReply};
use sealdex_protocol::placement::PlacementKey;
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::storage_message::{StorageRequest, StorageResponse};
use sealdex_protocol::version::Version;
use sealdex_protocol::{ObjectId, RunId, SegmentId, SessionId, Shard};
use sealdex_segment::format::blocks::insert_checksums;
use sealdex_segment::format::layout::{Header, Layout};
use sealdex_storage::repair_plan::count_pending_repairs;
use sealdex_storage::{read_object, write_object, write_segment};
use sealdex_testkit::{InProcessCluster, LogOptions};
use sealdex_transport::{CallError, Connections, Lane};

const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Fixture {
    pub cluster: InProcessCluster,
    connections: Connections,
    /// The committed objects.
    objects: Vec<(ObjectId, Bytes)>,
}

impl Fixture {
    /// Starts a cluster that holds 4 runs, each with one segment and one object.
    pub async fn start(server_count: usize) -> Self {
        let options = LogOptions { liveness_timeout_milliseconds: 2000, ..LogOptions::default() };
        Self::start_with_options(server_count, options).await
    }

    pub async fn start_with_options(server_count: usize, options: LogOptions) -> Self {
        let cluster = InProcessCluster::start_with_options(server_count, options).await;
        let connections = Connections::new(&cluster.gateway_identity()).unwrap();
        let mut fixture = Self { cluster, connections, objects: Vec::new() };
        let session = fixture.open_session(Task::Import).await;
        let membership = fixture.get_state().await.membership;
        let (mut runs, mut uploads) = (Vec::new(), Vec::new());
        for (prefix, length) in (0..).zip([10, 5000, 200_000, 5_000_000]) {
            let data = generate_bytes(length);
            let upload = fixture.upload_object(session, &data).await;
            let descriptor = Envelope { ciphertext: Bytes::new(), objects: vec![upload.object] };
            fixture.objects.push((upload.object, data));
            uploads.push(upload);

            let (id, shard) = (SegmentId::generate(), Shard { depth: 2, prefix });
            let data = create_segment(id, length as u32);
            let length = data.len() as u64;
            let key = PlacementKey { segment: id, shard, version: *Version::SUPPORTED.end() };
            let replicas = write_segment(&fixture.connections, &membership, session, key, data, 3);
            let segment = SegmentLayout { id, length, replicas: replicas.await.unwrap() };
            runs.push(Arc::new(Run {
                id: RunId::generate(),
                shard,
                version: 1,
                descriptor,
                segment,
            }));
        }
        fixture.publish_runs(session, runs, uploads).await;
        fixture.wait_for_repair().await;
        fixture
    }

    pub async fn call_server(
        &self,
        index: usize,
        request: &Request,
    ) -> Result<Response, CallError> {
        self.connections
            .call(&self.cluster.seeds()[index], Lane::Interactive, request, TIMEOUT)
            .await
    }

    async fn call_leader(&self, request: Request) -> Response {
        let mut indexes = (0..self.cluster.seeds().len()).cycle();
        wait_until(async || match self.call_server(indexes.next()?, &request).await {
            Err(CallError::Server(ServerError::Rejected(reason))) => panic!("{reason}"),
            result => result.ok(),
        })
        .await
    }

    pub async fn get_state(&self) -> ClusterState {
        match self.call_leader(Request::Sync { after_index: None }).await {
            Response::Synced(SyncReply { changes: Changes::State(log), .. }) => {
                ClusterState::clone(&log.replay_unverified().unwrap())
            }
            response => panic!("unexpected response: {response:?}"),
        }
    }

    pub async fn commit_command(&self, command: Command) -> u64 {
        match self.call_leader(Request::Propose(Proposal::new(command, 0).into())).await {
            Response::Committed { index, .. } => index,
            response => panic!("unexpected response: {response:?}"),
        }
    }

    pub async fn open_session(&self, task: Task) -> SessionId {
        SessionId(self.commit_command(Command::OpenSession(task)).await)
    }

    pub async fn upload_object(&self, session: SessionId, data: &Bytes) -> Upload {
        self.commit_command(Command::RenewSession(session)).await;
        let (membership, object) = (self.get_state().await.membership, ObjectId::generate());
        let layout = write_object(&self.connections, &membership, session, object, data.clone());
        Upload { session, object, layout: Arc::new(layout.await.unwrap()) }
    }

    /// Commits an update that references a new object.
    pub async fn append_object(&mut self, data: Bytes) {
        let session = self.open_session(Task::Upload).await;
        let upload = self.upload_object(session, &data).await;
        let records = Envelope { ciphertext: Bytes::new(), objects: vec![upload.object] };
        self.objects.push((upload.object, data));
        let update = Update { records, record_bytes: 0, uploads: vec![upload], read_index: None };
        self.commit_command(Command::Update(update)).await;
        self.commit_command(Command::CloseSession(session)).await;
    }

    pub async fn publish_runs(
        &self,
        session: SessionId,
        runs: Vec<Arc<Run>>,
        uploads: Vec<Upload>,
    ) {
        let (version, deletions) =
            (self.get_state().await.catalog.version + 1, Envelope::default());
        let publication =
            Publication { session, version, runs, deletions, is_cumulative: true, uploads };
        self.commit_command(Command::Publish(publication)).await;
    }

    pub async fn wait_for_state(&self, predicate: impl Fn(&ClusterState) -> bool) -> ClusterState {
        wait_until(async || Some(self.get_state().await).filter(&predicate)).await
    }

    /// Waits until every object is durable and every segment has exactly its preferred replicas.
    pub async fn wait_for_repair(&self) -> ClusterState {
        self.wait_for_state(|state| {
            let has_surplus = state.catalog.runs.iter().any(|run| {
                let replicas =
                    run.segment.replicas.iter().filter_map(|&id| state.membership.get_member(id));
                replicas.filter(|member| !member.is_down).count() > 3
            });
            !has_surplus
                && !state.membership.is_changing()
                && count_pending_repairs(state, |_, _| true) == (0, 0)
        })
        .await
    }

    /// Checks that every committed object reads back unchanged.
    pub async fn check_objects(&self) {
        let state = self.get_state().await;
        for (object, expected) in &self.objects {
            let layout = state.objects.get_layout(*object).unwrap();
            let actual = read_object(
                &self.connections,
                &state.membership,
                *object,
                &layout,
                0..layout.length,
                Lane::Bulk,
            );
            assert!(actual.await.unwrap() == expected, "object {object} changed");
        }
    }

    /// Returns the problems that the server at `index` finds in its files.
    pub async fn verify_server(&self, index: usize) -> Vec<String> {
        let request = StorageRequest::Verify { ids: [0; 16]..=[u8::MAX; 16], min_index: 0 };
        match self.call_server(index, &Request::Storage(request)).await.unwrap() {
            Response::Storage(StorageResponse::Verified { problems, .. }) => problems,
            response => panic!("unexpected response: {response:?}"),
        }
    }

    /// Makes every server delete its garbage.
    pub async fn purge_servers(&self) {
        let request = Request::Purge { index: self.get_state().await.index };
        let calls = (0..self.cluster.seeds().len()).map(|index| self.call_server(index, &request));
        futures::future::try_join_all(calls).await.unwrap();
        self.delete_garbage(true).await;
    }

    /// Orders every server that answers to delete the files that it lists as garbage.
    pub async fn delete_garbage(&self, includes_recent: bool) {
        let listing = Request::Storage(StorageRequest::ListGarbage {
            includes_recent,
            deposit: Default::default(),
        });
        for index in 0..self.cluster.seeds().len() {
            if let Ok(Response::Storage(StorageResponse::Garbage { files, .. })) =
                self.call_server(index, &listing).await
            {
                let order = Request::Storage(StorageRequest::DeleteFiles(files));
                self.call_server(index, &order).await.unwrap();
            }
        }
    }

    /// Returns the paths of the fragments and segments of the server at `index`.
    pub fn list_files(&self, index: usize) -> BTreeSet<PathBuf> {
        let entries = self.cluster.data_directory(index).join("files").read_dir().unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// Counts the files of all servers whose path contains `text`.
    pub fn count_files(&self, text: &str) -> usize {
        let paths = (0..self.cluster.seeds().len()).flat_map(|index| self.list_files(index));
        paths.filter(|path| path.to_str().unwrap().contains(text)).count()
    }
}

pub async fn wait_until<T>(mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll().await {
            return value;
        }
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub fn generate_bytes(length: usize) -> Bytes {
    let mut data = vec![0; length];
    StdRng::seed_from_u64(length as u64).fill_bytes(&mut data);
    data.into()
}

/// Returns a well-formed segment whose regions hold random bytes.
pub fn create_segment(id: SegmentId, heap_bytes: u32) -> Bytes {
    let header = Header {
        version: sealdex_segment::format::layout::FORMAT_VERSION,
        segment_id: id.0,
        entry_count: 16,
        heap_pages: heap_bytes.div_ceil(480),
        attachment_bytes: 0,
        text_block_count: 0,
        bucket_count: 12,
        summary_bytes: 1000,
    };
    let mut data = Vec::from(generate_bytes(Layout::new(&header).get_file_length()));
    let header = header.encode();
    data[..header.len()].copy_from_slice(&header);
    insert_checksums(&mut data, 0);
    data.into()
}
