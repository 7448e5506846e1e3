//! How the client reports a proposal after each sequence of errors from a scripted leader.

use std::sync::Arc;

use parking_lot::Mutex;
use sealdex_protocol::command::{Command, Rejection, Task};
use sealdex_protocol::message::{Changes, Request, Response, Role};
use sealdex_protocol::message::{ServerError, SyncReply, Witness};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::{ClusterId, ServerAddress, ServerId};
use sealdex_transport::tls::CertificateAuthority;
use sealdex_transport::{Handler, Lane, serve};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, OPERATION_TIMEOUT};
use crate::{ClientConfig, Error, IndexerConfig, MasterKey, Result};

/// Answers the first proposal with `first_error`, and the others with `later_error`.
struct ScriptedLeader {
    first_error: Mutex<Option<ServerError>>,
    later_error: ServerError,
}

impl Handler for ScriptedLeader {
    async fn handle(
        self: &Arc<Self>,
        _: Role,
        _: Lane,
        request: Request,
    ) -> Result<Response, ServerError> {
        if let Request::Propose(_) = request {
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
    let authority = CertificateAuthority::generate().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let identity = authority.issue_server(1).unwrap();
    let leader = Arc::new(ScriptedLeader { first_error: Some(first_error).into(), later_error });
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
    let claim =
        cluster.log.send_proposal(&Proposal::new(command, 0).into(), false, deadline).await?;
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
