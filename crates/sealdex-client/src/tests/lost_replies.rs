//! How the client reports a proposal after each sequence of errors from a scripted leader.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use sealdex_protocol::catalog::{Envelope, ObjectLayout};
use sealdex_protocol::command::{Command, Rejection, Task, Update, Upload};
use sealdex_protocol::message::{Changes, Request, Response, Role};
use sealdex_protocol::message::{ServerError, SyncReply, Witness};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::{ClusterId, ObjectId, ServerAddress, ServerId, SessionId};
use sealdex_transport::tls::CertificateAuthority;
use sealdex_transport::{Handler, Lane, serve};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, OPERATION_TIMEOUT};
use crate::{ClientConfig, Error, IndexerConfig, MasterKey, Result};

const SESSION: SessionId = SessionId(5);

/// Answers the first proposal with `first_error`, and the others with `later_error`. After it has
/// committed a `CloseSession`, it answers with `fenced_result`.
struct ScriptedLeader {
    first_error: Mutex<Option<ServerError>>,
    later_error: ServerError,
    is_fenced: AtomicBool,
    fenced_result: Result<u64, Rejection>,
}

impl Handler for ScriptedLeader {
    async fn handle(
        self: &Arc<Self>,
        _: Role,
        _: Lane,
        request: Request,
    ) -> Result<Response, ServerError> {
        if let Request::Propose(proposal) = request {
            if let Command::CloseSession(SESSION) = *proposal.command {
                self.is_fenced.store(true, Ordering::Relaxed);
                return Ok(Response::Committed { index: 9 });
            } else if self.is_fenced.load(Ordering::Relaxed) {
                return Ok(Response::Committed { index: self.fenced_result.clone()? });
            }
            return Err(self.first_error.lock().take().unwrap_or(self.later_error.clone()));
        }
        Ok(Response::Synced(SyncReply {
            leader: Witness {
                server: ServerId { number: 1, incarnation: 0 },
                term: 1,
                ..Witness::default()
            },
            voter_sets: Arc::default(),
            changes: Changes::Commands { previous: Default::default(), proposals: Vec::new() },
        }))
    }
}

async fn submit_to_scripted_leader(
    first_error: ServerError,
    later_error: ServerError,
) -> Result<Result<u64, Rejection>> {
    let command = Command::OpenSession(Task::Upload);
    submit_command(command, first_error, later_error, Ok(0)).await
}

async fn submit_command(
    command: Command,
    first_error: ServerError,
    later_error: ServerError,
    fenced_result: Result<u64, Rejection>,
) -> Result<Result<u64, Rejection>> {
    let authority = CertificateAuthority::generate().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let identity = authority.issue_server(1).unwrap();
    let leader = Arc::new(ScriptedLeader {
        first_error: Some(first_error).into(),
        later_error,
        is_fenced: false.into(),
        fenced_result,
    });
    tokio::spawn(async move { serve(listener, &identity, leader, CancellationToken::new()).await });
    let (cluster, _shutdown) = Cluster::start(
        &ClientConfig {
            memory_budget_bytes: None,
            cluster_id: ClusterId([1; 16]),
            seeds: vec![ServerAddress { number: 1, address }],
            tls: authority.issue_gateway().unwrap(),
            master_key: MasterKey::from_bytes([1; 32]),
            indexer: IndexerConfig::default(),
        },
        Default::default(),
    )?;
    let deadline = tokio::time::Instant::now() + OPERATION_TIMEOUT;
    let claim = cluster.send_proposal(&Proposal::new(command, 0).into(), false, deadline).await?;
    Ok(claim.map(|claim| claim.index))
}

#[tokio::test]
async fn every_failure_after_an_ambiguous_attempt_has_an_unknown_outcome() {
    let later_errors = [
        ServerError::Rejected(Rejection::Expired),
        ServerError::Rejected(Rejection::TailFull),
        ServerError::Overloaded,
        ServerError::NotLeader { leader: None },
    ];
    let submissions =
        later_errors.map(|error| submit_to_scripted_leader(ServerError::OutcomeUnknown, error));
    for result in futures::future::join_all(submissions).await {
        assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn rejection_after_a_refused_attempt_is_definite() {
    let refusal = ServerError::NotLeader { leader: None };
    let result = submit_to_scripted_leader(refusal, Rejection::Expired.into()).await;
    assert_eq!(result.unwrap(), Err(Rejection::Expired));
}

#[tokio::test]
async fn ambiguous_update_that_is_not_durable_is_decided_after_its_session_closes() {
    let object = ObjectId::generate();
    let layout =
        Arc::new(ObjectLayout { length: 1, generation: 0, data_fragments: 1, holders: Vec::new() });
    let uploads = vec![Upload { session: SESSION, object, layout }];
    let update =
        Update { records: Envelope::default(), record_bytes: 0, uploads, read_index: None };
    let submit_update = |fenced_result| {
        let (command, rejection) = (Command::Update(update.clone()), Rejection::NotDurable(object));
        submit_command(command, ServerError::OutcomeUnknown, rejection.into(), fenced_result)
    };
    let result = submit_update(Err(Rejection::SessionClosed(SESSION))).await;
    assert_eq!(result.unwrap(), Err(Rejection::NotDurable(object)));
    // The delayed first attempt applied just before the session closed.
    assert_eq!(submit_update(Ok(8)).await.unwrap(), Ok(8));
    assert!(matches!(
        submit_update(Err(Rejection::Expired)).await,
        Err(Error::OutcomeUnknown { .. })
    ));
}
