//! A server's false rejection or claim must not pass for the success of another command.

use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::command::Rejection;
use sealdex_transport::Connections;

use super::*;

fn reject_commands(predicate: fn(&Command) -> bool, rejection: Rejection) -> Interceptor {
    Arc::new(move |request| {
        if !matches!(request, Request::Propose(proposal) if predicate(&proposal.command)) {
            return edit_response(|_| ());
        }
        *request = Request::Evaluate(Vec::new());
        let rejection = rejection.clone();
        Box::new(|result| *result = Err(rejection.into()))
    })
}

fn is_update(command: &Command) -> bool {
    matches!(command, Command::Update(_))
}

fn is_setting(command: &Command) -> bool {
    matches!(command, Command::PutSetting { .. })
}

fn list_refusals() -> [ServerError; 5] {
    [
        ServerError::Overloaded,
        Rejection::TailFull.into(),
        Rejection::Conflict.into(),
        Rejection::Expired.into(),
        Rejection::SessionClosed(sealdex_protocol::SessionId(1)).into(),
    ]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn checkpoint_does_not_count_as_committed_on_the_word_of_the_leader() {
    let (servers, client) = start_cluster(1).await;
    client.delete_document("absent").await.unwrap();
    let is_checkpoint = |command: &Command| matches!(command, Command::Checkpoint(_));
    servers.set_interceptor(0, Some(reject_commands(is_checkpoint, Rejection::Conflict)));
    assert!(client.0.indexer.purge_servers().await.is_err());
    servers.set_interceptor(0, None);
    client.0.indexer.purge_servers().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn step_does_not_count_as_superseded_on_the_word_of_the_leader() {
    let (servers, client) = start_cluster(1).await;
    for rejection in [Rejection::Superseded, Rejection::JobChanged] {
        servers.set_interceptor(0, Some(reject_commands(is_setting, rejection)));
        for key in [None, Some("unused")] {
            let step = client.begin_attempt(key, None).begin_step(None);
            let result = step.put_setting(&[], "tombstones", 0, &[]).await;
            assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rotation_that_the_leader_applies_and_refuses_succeeds() {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.master_key = config.master_key.with_next(crate::MasterKey::from_bytes([99; 32]));
    let client = Client::connect(config).await.unwrap();
    let refuse_rotation: Interceptor = Arc::new(|request| match request {
        Request::Propose(proposal) if matches!(*proposal.command, Command::RotateKey(_)) => {
            Box::new(|result| *result = Err(ServerError::Overloaded))
        }
        _ => edit_response(|_| ()),
    });
    servers.set_interceptor(0, Some(refuse_rotation));
    client.start_key_rotation().await.unwrap();
    assert_eq!(client.get_key_status().epoch, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_that_claims_the_highest_term_and_then_refuses_is_quarantined() {
    let Scenario { servers, writer, .. } = Scenario::start(3).await;
    let leader = wait_for_leader_index(&writer).await;
    let liar = (leader + 1) % 3;
    let mut claim = fetch_whole_state(&servers, &writer).await;
    claim.leader.term = u64::MAX;
    let lie: Interceptor = Arc::new(move |request| match *request {
        Request::Sync { after_index: Some(u64::MAX) } => {
            let claim = claim.clone();
            Box::new(|result| *result = Ok(Response::Synced(claim)))
        }
        Request::Sync { .. } | Request::Propose(_) => {
            Box::new(|result| *result = Err(ServerError::NotReady { reason: String::new() }))
        }
        _ => edit_response(|_| ()),
    });
    servers.set_interceptor(liar, Some(lie));
    let (cluster, _shutdown) =
        Cluster::start(&create_config(&servers), Default::default()).unwrap();
    wait_until(async || {
        cluster.log.wait_for_discovery().await;
        cluster.run_barrier().await.is_ok() && cluster.context.is_quarantined(liar as u16 + 1)
    })
    .await;
    wait_until(async || cluster.open_session(Task::Scan).await.is_ok()).await;
    assert!(!cluster.context.is_quarantined(leader as u16 + 1));
}

/// No server lies here, but only the leader answers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn log_of_another_key_is_not_adopted_without_a_second_opinion() {
    let servers = InProcessCluster::start(3).await;
    let connections = Connections::new(&servers.gateway_identity()).unwrap();
    // The first byte is the message version of log format 5.
    let value = Envelope { ciphertext: vec![1; 300].into(), objects: Vec::new() };
    let name = "master-key-check".into();
    let check = Proposal::new(Command::PutSetting { name, expected_version: 0, value }, 0);
    let call_leader = async |request: Request| {
        for address in servers.seeds().iter().cycle() {
            let call = connections.call(address, Lane::Interactive, &request, CALL_TIMEOUT);
            if let Ok(response) = call.await {
                return response;
            }
        }
        unreachable!("there are servers")
    };
    call_leader(Request::Propose(check.into())).await;
    let refusal = refuse_requests(|request| matches!(request, Request::GetDigest { .. }));
    (0..3).for_each(|index| servers.set_interceptor(index, Some(refusal.clone())));
    assert!(Client::connect(create_config(&servers)).await.is_err());

    let Response::Synced(SyncReply { changes: Changes::State(log), .. }) =
        call_leader(Request::Sync { after_index: None }).await
    else {
        panic!("expected the whole state")
    };
    assert!(log.replay_unverified().unwrap().get_checkpoint().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn update_that_the_leader_applies_and_reports_as_refused_is_acknowledged() {
    let (servers, client) = start_cluster(1).await;
    for refusal in list_refusals() {
        client.put_document(create_document("deleted", "case")).await.unwrap();
        let commit_and_refuse: Interceptor = Arc::new(move |request| match request {
            Request::Propose(proposal) if is_update(&proposal.command) => {
                let refusal = refusal.clone();
                Box::new(|result| *result = Err(refusal))
            }
            _ => edit_response(|_| ()),
        });
        servers.set_interceptor(0, Some(commit_and_refuse));
        client.delete_document("deleted").await.unwrap();
        servers.set_interceptor(0, None);
        assert!(search_ids(&client, "case").await.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_cannot_apply_a_command_after_its_refusal() {
    let (servers, client) = start_cluster(1).await;
    for (number, refusal) in list_refusals().into_iter().enumerate() {
        for (is_keyed, is_step) in [(false, false), (true, false), (true, true)] {
            let withheld = Arc::new(parking_lot::Mutex::new(Vec::new()));
            let (refusal, requests) = (refusal.clone(), withheld.clone());
            let withhold: Interceptor = Arc::new(move |request| match request {
                Request::Propose(proposal) if is_setting(&proposal.command) => {
                    requests.lock().push(std::mem::replace(request, Request::Evaluate(Vec::new())));
                    let refusal = refusal.clone();
                    Box::new(|result| *result = Err(refusal))
                }
                _ => edit_response(|_| ()),
            });
            servers.set_interceptor(0, Some(withhold));
            let name = format!("setting {number} {is_keyed} {is_step}");
            let put_setting = async || {
                let attempt = client.begin_attempt(is_keyed.then_some(&name), None);
                let attempt = if is_step { attempt.begin_step(None) } else { attempt };
                attempt.put_setting(&[], &name, 0, b"value").await
            };
            let result = put_setting().await;
            assert!(!matches!(result, Ok(true) | Err(Error::OutcomeUnknown { .. })), "{result:?}");

            servers.set_interceptor(0, None);
            let request = withheld.lock().pop().unwrap();
            let (connections, leader) =
                (&client.0.cluster.context.connections, &servers.seeds()[0]);
            let replay = connections.call(leader, Lane::Interactive, &request, CALL_TIMEOUT).await;
            assert!(replay.is_err(), "{name} applied after its refusal");
            assert!(put_setting().await.unwrap(), "the retry of {name} failed");
        }
    }
}

/// Only the first update reaches a leader that refuses its cancellation too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refusal_that_the_log_does_not_confirm_has_an_unknown_outcome() {
    let (servers, client) = start_cluster(1).await;
    let is_proposal = |request: &Request| matches!(request, Request::Propose(_));
    servers.set_interceptor(0, Some(refuse_requests(is_proposal)));
    let result = client.delete_document("first").await;
    assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
    let result = client.delete_document("second").await;
    assert!(matches!(result, Err(Error::Overloaded { .. })), "{result:?}");
    servers.set_interceptor(0, None);
    client.delete_document("third").await.unwrap();
}

/// The reply to an update is lost, and its retry is rejected as not durable.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ambiguous_update_that_is_not_durable_is_decided_by_the_log() {
    for (is_applied, is_cancellation_refused) in [(true, false), (false, false), (false, true)] {
        let (servers, client) = start_cluster(1).await;
        client.put_document(create_document("deleted", "case")).await.unwrap();
        let sent = Arc::new(parking_lot::Mutex::new(Vec::new()));
        let requests = sent.clone();
        let lose_and_reject: Interceptor = Arc::new(move |request| {
            let mut requests = requests.lock();
            let error = match &*request {
                Request::Propose(proposal) if is_update(&proposal.command) => {
                    requests.push(Request::Propose(proposal.clone()));
                    match requests.len() {
                        1 => ServerError::OutcomeUnknown,
                        _ => Rejection::NotDurable(sealdex_protocol::ObjectId::generate()).into(),
                    }
                }
                Request::Propose(_) if is_cancellation_refused && !requests.is_empty() => {
                    Rejection::Expired.into()
                }
                _ => return edit_response(|_| ()),
            };
            if !is_applied || requests.len() > 1 {
                *request = Request::Evaluate(Vec::new());
            }
            Box::new(|result| *result = Err(error))
        });
        servers.set_interceptor(0, Some(lose_and_reject));
        let result = client.delete_document("deleted").await;
        servers.set_interceptor(0, None);
        if is_cancellation_refused {
            assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
            continue;
        }
        assert!(is_applied == result.is_ok(), "{result:?}");
        assert!(matches!(result, Ok(_) | Err(Error::Unavailable { .. })), "{result:?}");

        let first_attempt = sent.lock().swap_remove(0);
        let (connections, leader) = (&client.0.cluster.context.connections, &servers.seeds()[0]);
        _ = connections.call(leader, Lane::Interactive, &first_attempt, CALL_TIMEOUT).await;
        assert_eq!(search_ids(&client, "case").await.is_empty(), is_applied);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rejection_after_a_lost_reply_is_definite() {
    let (servers, client) = start_cluster(1).await;
    let rejection = Rejection::NotDurable(sealdex_protocol::ObjectId::generate());
    let errors = parking_lot::Mutex::new(vec![rejection.into(), ServerError::OutcomeUnknown]);
    let answer_in_order: Interceptor = Arc::new(move |request| match request {
        Request::Propose(proposal) if is_setting(&proposal.command) => {
            *request = Request::Evaluate(Vec::new());
            let error = errors.lock().pop().unwrap();
            Box::new(|result| *result = Err(error))
        }
        _ => edit_response(|_| ()),
    });
    servers.set_interceptor(0, Some(answer_in_order));
    let result = client.begin_attempt(None, None).put_setting(&[], "name", 0, b"value").await;
    assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_member_cannot_stop_new_clients_by_describing_a_later_membership() {
    let (servers, _client) = start_cluster(3).await;
    let describe_growth = |response: &mut Response| {
        if let Response::StateDescribed(description) = response {
            description.head.index = 1 << 40;
            Arc::make_mut(&mut description.membership).highest_number = 100;
        }
    };
    servers.set_interceptor(0, Some(Arc::new(move |_| edit_response(describe_growth))));
    let client = Client::connect(create_config(&servers)).await;
    assert!(!matches!(client, Err(Error::LogDiverged { .. })));
}
