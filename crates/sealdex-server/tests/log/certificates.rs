//! Servers refuse the certificates that the membership excludes.

use std::time::Duration;

use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::message::{Request, ServerError};
use sealdex_protocol::recovery::HeadReport;
use sealdex_transport::{CallError, Connections, Lane};

use crate::cluster::{Cluster, wait_for_value, wait_until};

const TIMEOUT: Duration = Duration::from_secs(60);

async fn is_refused(cluster: &Cluster, index: usize, caller: &Connections) -> bool {
    let address = &cluster.servers.seeds()[index];
    wait_for_value(async || {
        match caller.call(address, Lane::Interactive, &Request::GetStatus, TIMEOUT).await {
            Ok(_) => Some(false),
            Err(CallError::Server(ServerError::CertificateRefused { .. })) => Some(true),
            Err(_) => None,
        }
    })
    .await
}

#[tokio::test]
async fn removed_server_is_refused_on_open_and_on_new_connections() {
    let cluster = Cluster::start(3).await;
    let connect = || Connections::new(&cluster.servers.server_identity(2)).unwrap();
    let connected = connect();
    assert!(!is_refused(&cluster, 0, &connected).await);

    cluster.commit_command(Command::Membership(MembershipCommand::RemoveServer(3))).await;
    cluster.wait_for_voters(0..2).await;
    wait_until(async || is_refused(&cluster, 0, &connected).await).await;
    assert!(is_refused(&cluster, 0, &connect()).await);
}

#[tokio::test]
async fn second_key_for_a_server_number_is_refused_in_both_directions() {
    let cluster = Cluster::start(2).await;
    let identity = cluster.servers.server_identity(1);
    let other_identity = cluster.servers.issue_server_identity(1);
    for identity in [&identity, &other_identity] {
        let keys = vec![(2, identity.compute_fingerprint().unwrap())];
        cluster.commit_command(Command::Membership(MembershipCommand::PinServerKeys(keys))).await;
    }
    cluster.wait_for_catch_up(0).await;
    assert!(!is_refused(&cluster, 0, &Connections::new(&identity).unwrap()).await);
    assert!(is_refused(&cluster, 0, &Connections::new(&other_identity).unwrap()).await);

    let gateway = Connections::new(&cluster.servers.gateway_identity()).unwrap();
    gateway.require_keys(move |_| other_identity.compute_fingerprint().ok());
    let error = gateway.fetch_server_key(&cluster.servers.seeds()[1]).await.unwrap_err();
    assert!(error.to_string().contains("its key differs"), "{error}");
}

#[tokio::test]
async fn revoked_gateway_cannot_stall_a_server_that_missed_the_revocation() {
    let mut cluster = Cluster::start(3).await;
    let identity = cluster.servers.gateway_identity();
    let revoked = Connections::new(&identity).unwrap();
    cluster.servers.stop_server(2).await;
    let command = MembershipCommand::RevokeGateway(identity.compute_fingerprint().unwrap());
    cluster.commit_command(Command::Membership(command)).await;
    for index in 0..2 {
        cluster.servers.stop_server(index).await;
    }

    cluster.servers.start_server(2).await;
    let address = &cluster.servers.seeds()[2];
    let entry = sealdex_protocol::EntryId { term: u64::MAX, index: 0 };
    let report = Request::ReportHead(HeadReport { entry, ..HeadReport::default() });
    wait_until(async || revoked.call(address, Lane::Interactive, &report, TIMEOUT).await.is_ok())
        .await;
    for index in 0..2 {
        cluster.servers.start_server(index).await;
    }
    wait_until(async || is_refused(&cluster, 2, &revoked).await).await;
}
