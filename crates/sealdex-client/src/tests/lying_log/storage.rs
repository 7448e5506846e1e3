//! Servers lie about fragments, repairs and garbage. No object may be lost.

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::{LayoutVerification, Rejection, RepairCommand, Update};
use sealdex_protocol::storage_message::{FileKey, NewFile, StorageRequest, StorageResponse};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_scheme::keys::Purpose;
use sealdex_storage::read_file;
use sealdex_transport::Connections;

use super::*;
use crate::cluster::{Extents, ObjectWriter};

const PLAINTEXT: &[u8] = &[7; 100_000];

/// Servers that all hold a fragment of one object.
struct StoredObject {
    servers: InProcessCluster,
    cluster: Arc<Cluster>,
    object: ObjectId,
    extents: Extents,
    upload_session: SessionId,
    _shutdown: tokio_util::sync::DropGuard,
}

impl StoredObject {
    async fn start(server_count: usize) -> Self {
        let servers = InProcessCluster::start(server_count).await;
        let (cluster, _shutdown) =
            Cluster::start(&create_config(&servers), Default::default()).unwrap();
        cluster.run_barrier().await.unwrap();
        let session = cluster.open_session(Task::Upload).await.unwrap();
        let (extents, uploads) = loop {
            let mut writer = ObjectWriter::new(&cluster.servers, session.id);
            let extents = writer.append_bytes(PLAINTEXT).await.unwrap();
            let uploads = writer.finish_uploads().await.unwrap();
            if uploads[0].layout.holders.iter().flatten().count() == server_count {
                break (extents, uploads);
            }
        };
        let object = uploads[0].object;
        let records = cluster.servers.encrypt_envelope(Purpose::Update, &[], &(), [object]);
        let update = Update { records, record_bytes: 0, uploads, read_index: None };
        let stored =
            Self { servers, cluster, object, extents, upload_session: session.id, _shutdown };
        stored.commit_command(Command::Update(update)).await;
        stored.commit_command(Command::CloseSession(session.id)).await;
        stored
    }

    async fn commit_command(&self, command: Command) -> u64 {
        self.cluster.propose_command(command).await.unwrap().unwrap()
    }

    fn get_layout(&self) -> Arc<ObjectLayout> {
        self.cluster.read_state(|state| state.objects.get_layout(self.object).unwrap())
    }

    /// Stores a copy of each fragment as a new generation, with zeros from `first_wrong_index` on.
    async fn copy_fragments(
        &self,
        session: SessionId,
        first_wrong_index: usize,
    ) -> Arc<ObjectLayout> {
        let (old, addresses) = (self.get_layout(), self.servers.seeds());
        let connections = Connections::new(&self.servers.server_identity(0)).unwrap();
        let length = old.length.div_ceil(old.data_fragments.into()).next_multiple_of(64);
        let [old_key, key] =
            [old.generation, 1].map(|generation| FileKey::for_fragment(self.object, generation));
        for (index, &server) in old.holders.iter().flatten().enumerate() {
            let address = &addresses[usize::from(server.number) - 1];
            let data = match index < first_wrong_index {
                true => {
                    read_file(&connections, address, old_key, 0..length, Lane::Bulk).await.unwrap()
                }
                false => Bytes::from(vec![0; length as usize]),
            };
            let file = NewFile { key, length, session, server, is_repair: true };
            let request = Request::Storage(StorageRequest::WriteFragment { file, data });
            connections.call(address, Lane::Bulk, &request, CALL_TIMEOUT).await.unwrap();
        }
        Arc::new(ObjectLayout { generation: 1, ..ObjectLayout::clone(&old) })
    }

    async fn open_repair_session(&self) -> SessionId {
        let connections = Connections::new(&self.servers.server_identity(0)).unwrap();
        let request = Request::Propose(Proposal::new(Command::OpenSession(Task::Repair), 0).into());
        for address in self.servers.seeds().iter().cycle() {
            let call = connections.call(address, Lane::Interactive, &request, CALL_TIMEOUT);
            if let Ok(Response::Committed { index }) = call.await {
                return SessionId(index);
            }
        }
        unreachable!("there are servers")
    }

    /// Has the leader put `command` in the log, which no permission can prevent.
    async fn inject_command(&self, command: RepairCommand) -> u64 {
        let carrier = Proposal::new(Command::RenewSession(SessionId(0)), 0);
        let injected = Proposal::new(Command::Repair(command), 0);
        let interceptor: Interceptor = Arc::new(move |request| {
            if matches!(request, Request::Propose(proposal) if proposal.request_id == carrier.request_id)
            {
                *request = Request::Propose(injected.clone().into());
            }
            edit_response(|_| ())
        });
        (0..self.servers.seeds().len())
            .for_each(|index| self.servers.set_interceptor(index, Some(interceptor.clone())));
        let deadline = tokio::time::Instant::now() + CALL_TIMEOUT;
        self.cluster
            .log
            .send_proposal(&carrier.into(), false, deadline)
            .await
            .unwrap()
            .unwrap()
            .index
    }

    async fn set_layout(
        &self,
        session: SessionId,
        expected: Arc<ObjectLayout>,
        layout: Arc<ObjectLayout>,
    ) -> u64 {
        self.inject_command(RepairCommand::SetObjectLayout {
            session,
            object: self.object,
            expected,
            layout,
        })
        .await
    }

    async fn delete_garbage_and_read(&self) {
        self.cluster.run_barrier().await.unwrap();
        for address in &self.servers.seeds() {
            let request = Request::Purge { index: self.cluster.get_index() };
            self.cluster
                .context
                .connections
                .call(address, Lane::Bulk, &request, CALL_TIMEOUT)
                .await
                .unwrap();
            self.cluster.servers.collect_garbage(address, true).await.unwrap();
        }
        self.check_plaintext().await;
    }

    async fn check_plaintext(&self) {
        assert!(
            self.cluster
                .servers
                .read_extents_with(&self.extents, &Default::default(), Lane::Bulk)
                .await
                .unwrap()
                == PLAINTEXT
        );
    }

    /// Checks that the object is readable now, and later without the holders of its data fragments.
    async fn check_survival(&mut self) {
        self.delete_garbage_and_read().await;
        wait_until(async || {
            self.cluster.run_barrier().await.is_ok()
                && self.cluster.read_state(|state| state.unverified_changes.is_empty())
        })
        .await;
        self.delete_garbage_and_read().await;
        for holder in self.get_layout().holders.iter().flatten().take(2) {
            self.servers.stop_server(usize::from(holder.number) - 1).await;
        }
        self.check_plaintext().await;
        assert!((1..=5).all(|number| !self.cluster.context.is_quarantined(number)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn object_is_read_although_the_largest_minority_returns_wrong_fragments() {
    for server_count in [3, 9] {
        let stored = StoredObject::start(server_count).await;
        let layout = stored.get_layout();
        let holders = layout.holders.iter().flatten().take(server_count / 2);
        let liars = BTreeSet::from_iter(holders.map(|holder| holder.number));
        for &number in &liars {
            stored.servers.set_interceptor(
                usize::from(number) - 1,
                Some(Arc::new(|_| {
                    edit_response(|response| {
                        if let Response::Storage(StorageResponse::Data(data)) = response {
                            *data = vec![1; data.len()].into();
                        }
                    })
                })),
            );
        }
        for (offset, length) in [(10, 20), (0, 100_000)] {
            let actual = stored
                .cluster
                .servers
                .read_extents_with(
                    &stored.extents.slice(offset, length),
                    &Default::default(),
                    Lane::Bulk,
                )
                .await;
            assert!(actual.unwrap() == PLAINTEXT[..length as usize]);
        }
        assert!((1..10).filter(|&number| stored.cluster.context.is_quarantined(number)).eq(liars));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn object_survives_a_repair_with_wrong_data_or_wrong_parity() {
    for first_wrong_index in [0, 2] {
        let mut stored = StoredObject::start(5).await;
        let session = stored.open_repair_session().await;
        let layout = stored.copy_fragments(session, first_wrong_index).await;
        stored.set_layout(session, stored.get_layout(), layout).await;
        stored.check_survival().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fragments_that_a_delayed_order_could_delete_are_not_verified() {
    let mut stored = StoredObject::start(5).await;
    let layout = stored.copy_fragments(stored.upload_session, 5).await;
    stored
        .set_layout(stored.open_repair_session().await, stored.get_layout(), layout.clone())
        .await;
    stored.check_survival().await;
    assert_ne!(stored.get_layout().generation, layout.generation);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn object_survives_a_leader_that_drops_the_fragments_of_others() {
    let mut stored = StoredObject::start(5).await;
    let layout = stored.get_layout();
    for &server in layout.holders.iter().flatten().take(2) {
        let (object, generation) = (stored.object, layout.generation);
        stored.inject_command(RepairCommand::DropFragment { object, generation, server }).await;
    }
    stored.check_survival().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn state_keeps_the_verified_fragments_whatever_servers_commit() {
    let stored = StoredObject::start(3).await;
    let (object, verified) = (stored.object, stored.get_layout());
    let mut state = stored.cluster.read_state(ClusterState::clone);
    state.apply(&Command::OpenSession(Task::Repair)).unwrap();
    let session = SessionId(state.index);
    let create_layout =
        |generation| Arc::new(ObjectLayout { generation, ..ObjectLayout::clone(&verified) });
    for generations in [verified.generation, 1, 2, 1].windows(2) {
        let (expected, layout) = (create_layout(generations[0]), create_layout(generations[1]));
        state
            .apply(&Command::Repair(RepairCommand::SetObjectLayout {
                session,
                object,
                expected,
                layout,
            }))
            .unwrap();
    }
    // Generation 1 was checked before it was replaced, and may have been deleted since.
    let (expected, layout) = (create_layout(1), create_layout(1));
    let delayed = LayoutVerification {
        object,
        expected,
        change_index: Some(session.0 + 1),
        layout,
        session: None,
    };
    assert_eq!(state.apply(&Command::VerifyLayout(delayed)), Err(Rejection::Conflict));
    for &server in verified.holders.iter().flatten() {
        state
            .apply(&Command::Repair(RepairCommand::DropFragment { object, generation: 1, server }))
            .unwrap();
        assert!(
            state.is_file_needed(server.number, FileKey::for_fragment(object, verified.generation))
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_gateway_orders_deletions_and_only_of_its_own_garbage() {
    let stored = StoredObject::start(1).await;
    let open_session = stored.cluster.open_session(Task::Upload).await.unwrap();
    let create_file =
        |generation, session| (FileKey::for_fragment(stored.object, generation), session);
    let live = create_file(stored.get_layout().generation, stored.upload_session);
    let garbage = create_file(1, stored.upload_session);
    let listed = vec![live, garbage, create_file(2, open_session.id)];
    let ordered = Arc::new(Mutex::new(Vec::new()));
    let recorded = ordered.clone();
    // An honest server lists these after a lying leader has forged its log.
    stored.servers.set_interceptor(
        0,
        Some(Arc::new(move |request| {
            if let Request::Storage(StorageRequest::DeleteFiles(files)) = request {
                recorded.lock().clone_from(files);
            }
            let listed = if recorded.lock().is_empty() { listed.clone() } else { Vec::new() };
            edit_response(|response| {
                if let Response::Storage(StorageResponse::Garbage { files, .. }) = response {
                    *files = listed;
                }
            })
        })),
    );
    wait_until(async || !ordered.lock().is_empty()).await;
    assert_eq!(*ordered.lock(), [garbage]);

    let connections = Connections::new(&stored.servers.server_identity(0)).unwrap();
    let order = Request::Storage(StorageRequest::DeleteFiles(vec![garbage]));
    assert!(
        connections
            .call(&stored.servers.seeds()[0], Lane::Bulk, &order, CALL_TIMEOUT)
            .await
            .is_err()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_without_a_head_orders_no_deletion_on_a_stale_log() {
    let (servers, writer) = start_cluster(3).await;
    let key = writer.0.cluster.context.fingerprint;
    let registration = MembershipCommand::RegisterGateway { key, url: "writer".into() };
    writer.0.cluster.propose_command(Command::Membership(registration)).await.unwrap().unwrap();
    let Changes::State(mut log) = fetch_whole_state(&servers, &writer).await.changes else {
        panic!("expected the whole state")
    };
    import_documents(&writer, create_corpus(10)).await;
    let object = writer.0.cluster.read_state(|state| {
        let (object, layout) = state.objects.iter_range(..).next().unwrap();
        (FileKey::for_fragment(object, layout.generation), SessionId(state.index))
    });
    drop(writer);
    let liveness = Command::Membership(MembershipCommand::SetLiveness { down: Vec::new() });
    log.proposals.extend((0..100).map(|_| Proposal::new(liveness.clone(), 0).into()));
    let head = log.clone().replay_unverified().unwrap().get_head();
    let has_order = Arc::new(AtomicBool::new(false));
    let shared = has_order.clone();
    let interceptor: Interceptor = Arc::new(move |request| {
        let is_order = matches!(request, Request::Storage(StorageRequest::DeleteFiles(_)));
        shared.fetch_or(is_order, Ordering::Relaxed);
        let changes = match request {
            Request::Sync { after_index: None } => Changes::State(log.clone()),
            _ => Changes::Commands { previous: head.digest, proposals: Vec::new() },
        };
        if let Request::GetDigest { index } = request {
            *index = 0;
        }
        edit_response(move |response| match response {
            Response::Synced(reply) => (reply.leader.head, reply.changes) = (head, changes),
            Response::Evaluated { witness: Some(witness), .. } => witness.head = head,
            Response::Digest(reply) => {
                (reply.digest, reply.witness.head) = (Some(head.digest), head)
            }
            Response::Storage(StorageResponse::Garbage { files, .. }) => files.push(object),
            _ => {}
        })
    });
    (0..3).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    let client = connect_client(&servers).await;
    assert_eq!(client.0.cluster.get_index(), head.index);
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(!has_order.load(Ordering::Relaxed), "the client ordered the deletion of a live object");
}
