//! Tests of the transport on loopback sockets.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_protocol::ServerAddress;
use sealdex_protocol::limits::MAX_FRAME_BYTES;
use sealdex_protocol::message::{Request, Response, Role, ServerError};
use sealdex_transport::tls::{CertificateAuthority, TlsIdentity};
use sealdex_transport::{CallError, Connections, Handler, Lane, ReservedPort, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

const TIMEOUT: Duration = Duration::from_secs(60);
const SERVER_NUMBER: u16 = 1;
const CALLER_NUMBER: u16 = 2;

/// Echoes the body of a `Consensus` request. Some bodies select another behavior.
#[derive(Default)]
struct EchoHandler {
    callers: Mutex<Vec<(Role, Lane)>>,
}

impl Handler for EchoHandler {
    async fn handle(
        self: &Arc<Self>,
        peer: Role,
        lane: Lane,
        request: Request,
    ) -> Result<Response, ServerError> {
        self.callers.lock().push((peer, lane));
        let body = match request {
            Request::Consensus(body) => body,
            Request::Purge { index } if index > 1 << 20 => {
                return Ok(Response::Consensus(vec![0; index as usize].into()));
            }
            _ => return Ok(Response::Purged),
        };
        match &*body {
            b"panic" => panic!("the test requested a panic"),
            b"block" => std::future::pending().await,
            b"slow" => tokio::time::sleep(Duration::from_secs(4)).await,
            b"oversize" => return Ok(Response::Consensus(vec![0; MAX_FRAME_BYTES].into())),
            b"list" => return Ok(Response::PublishedHeads(vec![Bytes::new(); 1 << 20])),
            [delay @ 1..=40, ..] => {
                tokio::time::sleep(Duration::from_millis((*delay).into())).await
            }
            _ => {}
        }
        Ok(Response::Consensus(body))
    }
}

struct TestServer {
    address: ServerAddress,
    handler: Arc<EchoHandler>,
    shutdown: CancellationToken,
    task: JoinHandle<()>,
    port: ReservedPort,
}

impl TestServer {
    fn start(identity: TlsIdentity) -> Self {
        Self::start_on(ReservedPort::reserve_any().unwrap(), identity)
    }

    fn start_on(port: ReservedPort, identity: TlsIdentity) -> Self {
        let address = ServerAddress { number: SERVER_NUMBER, address: port.address.to_string() };
        let listener = std::net::TcpListener::bind(port.address).unwrap();
        listener.set_nonblocking(true).unwrap();
        let listener = TcpListener::from_std(listener).unwrap();
        let (handler, shutdown) = (Arc::<EchoHandler>::default(), CancellationToken::new());
        let task = tokio::spawn({
            let (handler, shutdown) = (handler.clone(), shutdown.clone());
            async move { serve(listener, &identity, handler, shutdown).await.unwrap() }
        });
        Self { address, handler, shutdown, task, port }
    }

    async fn stop(self) -> (Arc<EchoHandler>, ReservedPort) {
        self.shutdown.cancel();
        self.task.await.unwrap();
        (self.handler, self.port)
    }
}

fn start_pair() -> (CertificateAuthority, TestServer, Connections) {
    let authority = CertificateAuthority::generate().unwrap();
    let server = TestServer::start(authority.issue_server(SERVER_NUMBER).unwrap());
    let connections = Connections::new(&authority.issue_server(CALLER_NUMBER).unwrap()).unwrap();
    (authority, server, connections)
}

async fn call_echo(
    connections: &Connections,
    server: &ServerAddress,
    body: impl Into<Bytes>,
) -> Result<Bytes, CallError> {
    let request = Request::Consensus(body.into());
    match connections.call(server, Lane::Consensus, &request, TIMEOUT).await? {
        Response::Consensus(body) => Ok(body),
        other => panic!("expected a Consensus response, got {other:?}"),
    }
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_condition).await.expect("the condition stayed false");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_get_their_own_responses_while_others_are_cancelled() {
    let (_, server, connections) = start_pair();
    let mut random = StdRng::seed_from_u64(1);
    let calls = (0..1000).map(|index| {
        let max_length = 1 << if index % 100 < 2 { 24 } else { random.random_range(0..17) };
        let mut body = vec![0; random.random_range(0..max_length)];
        random.fill(body.as_mut_slice());
        let cancel_delay = Duration::from_millis(random.random_range(0..50));
        let (connections, address) = (connections.clone(), server.address.clone());
        tokio::spawn(async move {
            let call = call_echo(&connections, &address, body.clone());
            let timeout = if index % 2 == 0 { 2 * TIMEOUT } else { cancel_delay };
            if let Ok(response) = tokio::time::timeout(timeout, call).await {
                assert!(response.unwrap() == body, "call {index} got another body");
            }
        })
    });
    join_all(calls).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn the_certificate_decides_which_requests_are_allowed() {
    let (authority, server, as_server) = start_pair();
    let as_gateway = Connections::new(&authority.issue_gateway().unwrap()).unwrap();
    let (address, search) = (&server.address, Request::Evaluate(Vec::new()));
    let forbidden = CallError::Server(ServerError::Forbidden);

    assert_eq!(
        as_server.call(address, Lane::Large, &search, TIMEOUT).await.unwrap_err(),
        forbidden
    );
    assert_eq!(call_echo(&as_gateway, address, "vote").await, Err(forbidden));
    as_gateway.call(address, Lane::Large, &search, TIMEOUT).await.unwrap();
    call_echo(&as_server, address, "vote").await.unwrap();
    let expected = [(Role::Gateway, Lane::Large), (Role::Server(CALLER_NUMBER), Lane::Consensus)];
    assert_eq!(*server.handler.callers.lock(), expected);
}

#[tokio::test]
async fn no_request_is_sent_to_a_server_with_the_wrong_certificate() {
    let (authority, _, connections) = start_pair();
    for identity in [
        authority.issue_server(SERVER_NUMBER + 10),
        authority.issue_gateway(),
        CertificateAuthority::generate().unwrap().issue_server(SERVER_NUMBER),
    ] {
        let server = TestServer::start(identity.unwrap());
        let result = call_echo(&connections, &server.address, "vote").await;
        assert!(
            matches!(&result, Err(CallError::NotSent { reason }) if reason.contains("certificate")),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn callers_without_a_role_in_this_cluster_are_refused() {
    let (authority, server, _) = start_pair();
    assert!(authority.issue_https(&["server-1.sealdex.invalid".into()]).is_err());
    for identity in [
        authority.issue_https(&["localhost".into()]),
        CertificateAuthority::generate().unwrap().issue_server(CALLER_NUMBER),
    ] {
        let connections = Connections::new(&identity.unwrap()).unwrap();
        assert!(call_echo(&connections, &server.address, "vote").await.is_err());
    }
    assert_eq!(*server.handler.callers.lock(), []);
}

#[tokio::test]
async fn a_stopped_server_fails_calls_and_is_reached_after_a_restart() {
    let (authority, server, connections) = start_pair();
    let address = server.address.clone();
    let stop_during_call = async {
        wait_until(async || !server.handler.callers.lock().is_empty()).await;
        server.stop().await
    };
    let (result, (handler, port)) =
        tokio::join!(call_echo(&connections, &address, "block"), stop_during_call);
    assert!(matches!(result, Err(CallError::Disconnected { .. })), "{result:?}");
    assert_eq!(Arc::strong_count(&handler), 1, "serve returned before its tasks had stopped");
    let result = call_echo(&connections, &address, "vote").await;
    assert!(matches!(result, Err(CallError::NotSent { .. })), "{result:?}");

    let _server = TestServer::start_on(port, authority.issue_server(SERVER_NUMBER).unwrap());
    wait_until(async || call_echo(&connections, &address, "vote").await.is_ok()).await;
}

#[tokio::test]
async fn a_silent_connection_is_replaced() {
    let (_, server, connections) = start_pair();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address =
        ServerAddress { number: SERVER_NUMBER, address: relay.local_addr().unwrap().to_string() };
    let partition = CancellationToken::new();
    // The first connection stops forwarding, but stays open. The second one always forwards.
    let stop_tokens = [partition.clone(), CancellationToken::new()];
    tokio::spawn(async move {
        let mut open_sockets = Vec::new();
        for stop in stop_tokens {
            let (mut caller, _) = relay.accept().await.unwrap();
            let mut callee = TcpStream::connect(&server.address.address).await.unwrap();
            stop.run_until_cancelled(tokio::io::copy_bidirectional(&mut caller, &mut callee)).await;
            open_sockets.push((caller, callee));
        }
    });

    call_echo(&connections, &address, "vote").await.unwrap();
    partition.cancel();
    tokio::task::yield_now().await;
    let result = call_echo(&connections, &address, "vote").await;
    assert!(matches!(result, Err(CallError::Disconnected { .. })), "{result:?}");
    wait_until(async || call_echo(&connections, &address, "vote").await.is_ok()).await;
}

#[tokio::test]
async fn a_server_reads_again_after_a_large_response_was_received_slowly() {
    let (_, server, connections) = start_pair();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address =
        ServerAddress { number: SERVER_NUMBER, address: relay.local_addr().unwrap().to_string() };
    tokio::spawn(async move {
        let (mut caller, _) = relay.accept().await.unwrap();
        let mut callee = TcpStream::connect(&server.address.address).await.unwrap();
        let (mut requests, mut to_caller) = caller.split();
        let (mut responses, mut to_callee) = callee.split();
        let forward_responses = async {
            let mut first_part = tokio::io::AsyncReadExt::take(&mut responses, 1 << 20);
            tokio::io::copy(&mut first_part, &mut to_caller).await?;
            tokio::time::sleep(Duration::from_millis(800)).await;
            tokio::io::copy(&mut responses, &mut to_caller).await
        };
        _ = tokio::join!(tokio::io::copy(&mut requests, &mut to_callee), forward_responses);
        drop(server);
    });
    call_echo(&connections, &address, "x".repeat(32 << 20)).await.unwrap();
    call_echo(&connections, &address, "next").await.unwrap();
}

#[tokio::test]
async fn heartbeats_keep_a_slow_call_alive() {
    let (_, server, connections) = start_pair();
    assert_eq!(call_echo(&connections, &server.address, "slow").await.unwrap(), "slow");
}

#[tokio::test]
async fn a_timeout_tells_whether_the_request_was_sent() {
    let (_, server, connections) = start_pair();
    let (request, timeout) = (Request::Consensus("block".into()), Duration::from_millis(20));
    call_echo(&connections, &server.address, "vote").await.unwrap();
    let result = connections.call(&server.address, Lane::Consensus, &request, timeout).await;
    assert_eq!(result.unwrap_err(), CallError::Timeout);

    let unresponsive = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address =
        ServerAddress { number: 3, address: unresponsive.local_addr().unwrap().to_string() };
    let result = connections.call(&address, Lane::Consensus, &request, timeout).await;
    assert!(matches!(result, Err(CallError::NotSent { .. })), "{result:?}");
}

#[tokio::test]
async fn reply_beyond_the_limits_of_its_request_is_not_decoded() {
    let (authority, server, connections) = start_pair();
    let result = call_echo(&connections, &server.address, "list").await;
    assert!(matches!(result, Err(CallError::Disconnected { .. })), "{result:?}");

    let gateway = Connections::new(&authority.issue_gateway().unwrap()).unwrap();
    let request = Request::Purge { index: 2 << 20 };
    let result = gateway.call(&server.address, Lane::Bulk, &request, TIMEOUT).await;
    assert!(
        matches!(result, Err(CallError::Disconnected { reason }) if reason.contains("frame limit"))
    );
}

#[tokio::test]
async fn oversize_messages_and_panics_fail_only_their_own_call() {
    let (_, server, connections) = start_pair();
    let result = call_echo(&connections, &server.address, vec![0; MAX_FRAME_BYTES]).await;
    assert!(matches!(result, Err(CallError::NotSent { reason }) if reason.contains("frame limit")));
    for body in ["oversize", "panic"] {
        let result = call_echo(&connections, &server.address, body).await;
        assert!(matches!(result, Err(CallError::Server(ServerError::Internal { .. }))), "{body}");
    }
    assert_eq!(call_echo(&connections, &server.address, "vote").await.unwrap(), "vote");
}

/// Returns the address of a proxy to `server` for one connection, with 2 MiB/s in each direction.
async fn start_slow_link(server: &ServerAddress) -> ServerAddress {
    async fn copy_slowly(
        mut source: ReadHalf<'_>,
        mut target: WriteHalf<'_>,
    ) -> std::io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        while let length @ 1.. = source.read(&mut buffer).await? {
            target.write_all(&buffer[..length]).await?;
            tokio::time::sleep(Duration::from_micros(length as u64 / 2)).await;
        }
        Ok(())
    }
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(128 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(1).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut callee = TcpStream::connect(&server.address).await.unwrap();
    tokio::spawn(async move {
        let mut caller = listener.accept().await.unwrap().0;
        let ((requests, to_caller), (responses, to_callee)) = (caller.split(), callee.split());
        _ = tokio::join!(copy_slowly(requests, to_callee), copy_slowly(responses, to_caller));
    });
    ServerAddress { number: server.number, address }
}

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

#[tokio::test]
async fn transfers_that_share_a_slow_link_outlast_their_idle_timeout() {
    let (_, server, connections) = start_pair();
    let address = start_slow_link(&server.address).await;
    let requests = [6 << 20, 100].map(|length| Request::Consensus(vec![0; length].into()));
    let transfers = requests
        .iter()
        .map(|request| connections.run_transfer(&address, Lane::Bulk, request, IDLE_TIMEOUT));
    for result in join_all(transfers).await {
        result.unwrap();
    }
}

#[tokio::test]
async fn withheld_reply_fails_despite_heartbeats_and_other_traffic() {
    let (_, server, connections) = start_pair();
    let (blocked, other) = (Request::Consensus("block".into()), vec![40; 1 << 20]);
    let other = Request::Consensus(other.into());
    let run_transfer =
        |lane| connections.run_transfer(&server.address, lane, &blocked, IDLE_TIMEOUT);
    let send_others = async {
        loop {
            connections.call(&server.address, Lane::Bulk, &other, TIMEOUT).await.unwrap();
        }
    };
    tokio::select! {
        results = join_all([Lane::Large, Lane::Bulk].map(run_transfer)) => {
            assert!(matches!(results[..], [Err(CallError::Timeout), Err(CallError::Timeout)]), "{results:?}");
        }
        _ = tokio::time::timeout(TIMEOUT, send_others) => panic!("a transfer did not fail"),
    }
}
