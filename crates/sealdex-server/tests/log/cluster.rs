//! A cluster with a minimal gateway.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::command::{Command, MembershipCommand, Rejection, Update};
use sealdex_protocol::message::{Changes, Request, Response, ServerError, SyncReply, Witness};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::recovery::{HeadReport, RecoveryWait};
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{EntryId, KeyFingerprint, ServerId};
use sealdex_server::LogOptions;
use sealdex_testkit::InProcessCluster;
use sealdex_transport::{CallError, Connections, Lane};

/// Ends a test that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub servers: InProcessCluster,
    connections: Connections,
    pub gateway_key: KeyFingerprint,
    /// `None` until the gateway has acknowledged an update with its current data directory.
    head: Mutex<Option<EntryId>>,
    pub reports_head: bool,
    /// The records of every acknowledged update.
    acknowledged: Vec<Vec<u8>>,
}

impl Cluster {
    pub async fn start(server_count: usize) -> Self {
        Self::start_with_options(server_count, LogOptions::default()).await
    }

    /// Returns when every server has applied a first update.
    pub async fn start_with_options(server_count: usize, options: LogOptions) -> Self {
        let servers = InProcessCluster::start_with_options(server_count, options).await;
        let identity = servers.gateway_identity();
        let connections = Connections::new(&identity).unwrap();
        let mut cluster = Self {
            servers,
            connections,
            gateway_key: identity.compute_fingerprint().unwrap(),
            head: Mutex::default(),
            reports_head: true,
            acknowledged: Vec::new(),
        };
        let (key, url) = (cluster.gateway_key, "gateway".to_owned());
        cluster
            .commit_command(Command::Membership(MembershipCommand::RegisterGateway { key, url }))
            .await;
        cluster.write_updates(1).await;
        for index in 0..server_count {
            cluster.wait_for_catch_up(index).await;
        }
        cluster
    }

    /// Acts as a gateway that has lost its data directory.
    pub fn forget_head(&self) {
        *self.head.lock() = None;
    }

    /// Fetches the challenges of the server at `index`, and answers them.
    pub async fn report_head(&self, index: usize) {
        let mut report = HeadReport::default();
        for _ in 0..2 {
            let head = *self.head.lock();
            report.entry = head.unwrap_or_default();
            report.witness = head.map(|_| self.gateway_key);
            let response = self.call_server(index, Request::ReportHead(report.clone())).await;
            let Ok(Response::HeadRecorded { challenges, .. }) = response else { return };
            report.challenges = challenges;
        }
    }

    /// Returns why the server at `index` follows no leader.
    pub async fn get_wait(&self, index: usize) -> Option<RecoveryWait> {
        match self.call_server(index, Request::DescribeState { includes_deposits: false }).await {
            Ok(Response::StateDescribed(description)) => description.wait,
            _ => None,
        }
    }

    pub async fn call_server(&self, index: usize, request: Request) -> Result<Response, CallError> {
        let address = &self.servers.seeds()[index];
        self.connections.call(address, Lane::Interactive, &request, TIMEOUT).await
    }

    pub async fn get_witness(&self, index: usize) -> Option<Witness> {
        match self.call_server(index, Request::Evaluate(Vec::new())).await {
            Ok(Response::Evaluated { witness, .. }) => witness,
            _ => None,
        }
    }

    /// Runs the read barrier once, and returns the reply of the leader that it confirms.
    pub async fn try_barrier(&self, after_index: Option<u64>) -> Option<SyncReply> {
        let (mut replies, mut witnesses) = (Vec::new(), Vec::new());
        for index in 0..self.servers.seeds().len() {
            if self.reports_head {
                self.report_head(index).await;
            }
            witnesses.extend(self.get_witness(index).await);
            let mut response = self.call_server(index, Request::Sync { after_index }).await;
            if let (Err(CallError::Server(ServerError::BacklogTooLarge)), Some(after_index)) =
                (&response, after_index)
            {
                response = self.call_server(index, Request::DownloadBacklog { after_index }).await;
            }
            if let Ok(Response::Synced(reply)) = response {
                let call_server = async |request| self.call_server(index, request).await.ok();
                replies.extend(sealdex_testkit::read_chunks(reply, call_server).await);
            }
        }
        replies.into_iter().find(|reply| {
            reply.voter_sets.iter().all(|voters| {
                let confirming = witnesses.iter().filter(|witness| {
                    voters.contains(&witness.server) && witness.term <= reply.leader.term
                });
                2 * confirming.count() > voters.len()
            })
        })
    }

    pub async fn run_barrier(&self, after_index: Option<u64>) -> SyncReply {
        wait_for_value(async || self.try_barrier(after_index).await).await
    }

    pub async fn find_leader(&self) -> usize {
        usize::from(self.run_barrier(Some(u64::MAX)).await.leader.server.number) - 1
    }

    pub async fn read_state(&self) -> ClusterState {
        match self.run_barrier(None).await.changes {
            Changes::State(log) => ClusterState::clone(&log.replay_unverified().unwrap()),
            _ => panic!("expected the whole state"),
        }
    }

    pub async fn commit_proposal(&self, proposal: &Proposal) -> Result<u64, Rejection> {
        wait_for_value(async || {
            let request = Request::Propose(proposal.clone().into());
            match self.call_server(self.find_leader().await, request).await {
                Ok(Response::Committed { index }) => {
                    let entry = self.run_barrier(Some(u64::MAX)).await.leader.entry;
                    let mut head = self.head.lock();
                    *head = Some(entry).max(*head);
                    Some(Ok(index))
                }
                Err(CallError::Server(ServerError::Rejected(rejection))) => Some(Err(rejection)),
                _ => None,
            }
        })
        .await
    }

    pub async fn commit_command(&self, command: Command) -> u64 {
        self.commit_proposal(&Proposal::new(command, 0)).await.unwrap()
    }

    pub async fn write_updates(&mut self, count: usize) {
        for _ in 0..count {
            let records = self.acknowledged.len().to_le_bytes().repeat(128);
            self.commit_command(create_update(&records)).await;
            self.acknowledged.push(records);
        }
    }

    /// Asserts that the state holds each acknowledged update exactly once, in order.
    pub async fn check_updates(&self) {
        let tail = self.read_state().await.tail;
        assert_eq!(tail.len(), self.acknowledged.len());
        assert!(tail.iter().map(|entry| &entry.records.ciphertext).eq(&self.acknowledged));
    }

    /// Waits until the server at `index` has applied the current state, and returns its ID.
    pub async fn wait_for_catch_up(&self, index: usize) -> ServerId {
        let state_index = self.run_barrier(Some(u64::MAX)).await.leader.head.index;
        wait_for_value(async || match self.call_server(index, Request::GetStatus).await {
            Ok(Response::Status(status)) if status.applied_index >= state_index => status.server,
            _ => None,
        })
        .await
    }

    /// Waits until exactly the servers at `indexes`, in ascending order, are members and voters.
    pub async fn wait_for_voters(&self, indexes: impl IntoIterator<Item = usize> + Clone) {
        wait_until(async || {
            let mut expected = Vec::new();
            for index in indexes.clone() {
                expected.push(self.wait_for_catch_up(index).await);
            }
            let membership = self.read_state().await.membership;
            !membership.is_changing()
                && membership.members.iter().map(|member| &member.id).eq(&expected)
                && *self.run_barrier(None).await.voter_sets == [expected.clone()]
        })
        .await;
    }

    pub fn get_log_directory(&self, index: usize) -> PathBuf {
        self.servers.data_directory(index).join("log")
    }
}

pub fn create_envelope(ciphertext: &[u8]) -> Envelope {
    Envelope { ciphertext: ciphertext.to_vec().into(), objects: Vec::new() }
}

pub fn create_update(records: &[u8]) -> Command {
    let (records, record_bytes) = (create_envelope(records), records.len() as u64);
    Command::Update(Update { records, record_bytes, uploads: Vec::new(), read_index: None })
}

pub async fn wait_for_value<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            if let Some(value) = attempt().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, attempts).await.expect("the condition was never met")
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    wait_for_value(async || condition().await.then_some(())).await;
}

/// Returns the path and the contents of each file below `directory`, which may be in use.
pub fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut files = Vec::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files.extend(read_files(&path));
        } else if let Ok(bytes) = fs::read(&path) {
            files.push((path, bytes));
        }
    }
    files.sort();
    files
}
