//! What the leader accepts from a holder of a server certificate.

use std::time::Duration;

use sealdex_protocol::command::{Command, MembershipCommand, RepairCommand, Task};
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::{ObjectId, SegmentId, ServerId, SessionId};
use sealdex_transport::{CallError, Connections, Lane};

use crate::cluster::Cluster;

/// Whether `command` reaches the state machine when the server at `index` proposes it.
async fn is_admitted(cluster: &Cluster, index: usize, command: Command) -> bool {
    let connections = Connections::new(&cluster.servers.server_identity(index)).unwrap();
    let request = Request::Propose(Proposal::new(command, 0).into());
    loop {
        let leader = &cluster.servers.seeds()[cluster.find_leader().await];
        match connections.call(leader, Lane::Interactive, &request, Duration::from_secs(60)).await {
            Ok(_) | Err(CallError::Server(ServerError::Rejected(_))) => return true,
            Err(CallError::Server(ServerError::NotLeader { .. } | ServerError::OutcomeUnknown)) => {
            }
            Err(_) => return false,
        }
    }
}

fn create_drops(number: u16) -> [Command; 2] {
    let server = ServerId { number, incarnation: 0 };
    [
        RepairCommand::DropFragment { object: ObjectId([1; 16]), generation: 1, server },
        RepairCommand::DropReplica { segment: SegmentId([1; 16]), server, min_remaining: 0 },
    ]
    .map(Command::Repair)
}

#[tokio::test]
async fn server_changes_only_its_own_files_and_only_while_it_is_a_member() {
    let cluster = Cluster::start(3).await;
    let upload = SessionId(cluster.commit_command(Command::OpenSession(Task::Upload)).await);
    let other = ServerId { number: 1, incarnation: 0 };
    let forbidden = [
        Command::CloseSession(upload),
        Command::CloseSession(SessionId(u64::MAX)),
        Command::Membership(MembershipCommand::ReplaceServer { previous: other, incarnation: 9 }),
        Command::Membership(MembershipCommand::SetLiveness { down: vec![other] }),
    ];
    for command in create_drops(1).into_iter().chain(forbidden) {
        assert!(!is_admitted(&cluster, 2, command.clone()).await, "{command:?}");
    }
    for command in create_drops(3) {
        assert!(is_admitted(&cluster, 2, command).await);
    }

    cluster.commit_command(Command::Membership(MembershipCommand::RemoveServer(3))).await;
    cluster.wait_for_voters(0..2).await;
    assert!(!is_admitted(&cluster, 2, Command::OpenSession(Task::Repair)).await);
}

#[tokio::test]
async fn server_has_few_repair_sessions_and_cannot_close_those_of_another() {
    let cluster = Cluster::start(3).await;
    let leader = &cluster.servers.seeds()[cluster.find_leader().await];
    let [honest, liar] =
        [0, 1].map(|index| Connections::new(&cluster.servers.server_identity(index)).unwrap());
    let propose_command = async |connections: &Connections, command| {
        let request = Request::Propose(Proposal::new(command, 0).into());
        connections.call(leader, Lane::Interactive, &request, Duration::from_secs(60)).await
    };
    let openings = (0..100).map(|_| propose_command(&liar, Command::OpenSession(Task::Repair)));
    let opened_count = futures::future::join_all(openings).await.into_iter().flatten().count();
    assert!((1..=16).contains(&opened_count), "{opened_count}");

    let reply = propose_command(&honest, Command::OpenSession(Task::Repair)).await;
    let Ok(Response::Committed { index }) = reply else { panic!("the session was not opened") };
    let close = Command::CloseSession(SessionId(index));
    assert!(propose_command(&liar, close.clone()).await.is_err());
    assert!(propose_command(&honest, close).await.is_ok());
}
