//! Runs a command through a proxy that can act before each request, or refuse it.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::harness::{Cluster, CommandOutput, capture_output};

const METHODS: [&str; 5] = ["GET /", "PUT /", "POST /", "PATCH /", "DELETE /"];

/// Calls `is_forwarded` with each request line, one at a time, and closes the connection if it
/// returns false. The command does not retry.
pub fn run_through_proxy(
    cluster: &Cluster,
    arguments: &str,
    is_forwarded: impl FnMut(&str) -> bool + Send,
) -> CommandOutput {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let key = std::fs::read_to_string(cluster.manifest["api_key_file"].as_str().unwrap()).unwrap();
    let mut command = cluster.build_command(&format!(
        "{arguments} --url http://{address} --api-key {key} --retry-seconds 0"
    ));
    let (gateway, is_forwarded) = (cluster.get_gateway_address(0), &Mutex::new(is_forwarded));
    let has_exited = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for client in listener.incoming().take_while(|_| !has_exited.load(SeqCst)) {
                let client = client.unwrap();
                scope.spawn(move || relay_connection(&client, gateway, is_forwarded));
            }
        });
        let output = capture_output(&mut command);
        has_exited.store(true, SeqCst);
        TcpStream::connect(address).unwrap();
        output
    })
}

/// Returns only when the gateway has answered each forwarded request.
fn relay_connection(
    mut client: &TcpStream,
    gateway: &str,
    is_forwarded: &Mutex<impl FnMut(&str) -> bool>,
) {
    let server = &TcpStream::connect(gateway).unwrap();
    [client, server].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
    let awaits_reply = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let (mut server, mut buffer) = (server, [0; 1 << 16]);
            while let Ok(length @ 1..) = server.read(&mut buffer) {
                awaits_reply.store(false, SeqCst);
                let _ = client.write_all(&buffer[..length]);
            }
            awaits_reply.store(false, SeqCst);
        });
        let (mut server, mut buffer) = (server, [0; 1 << 16]);
        let mut is_upload = false;
        while let Ok(length @ 1..) = client.read(&mut buffer) {
            // The client does not pipeline, so a request starts a read.
            let text = String::from_utf8_lossy(&buffer[..length]);
            if METHODS.iter().any(|method| text.starts_with(method)) {
                if !is_forwarded.lock().unwrap()(text.lines().next().unwrap()) {
                    break;
                }
                is_upload = text.starts_with("PUT");
            }
            // An upload whose chunked body does not end gets no reply.
            awaits_reply.store(!is_upload || text.ends_with("0\r\n\r\n"), SeqCst);
            let _ = server.write_all(&buffer[..length]);
        }
        let _ = client.shutdown(Shutdown::Both);
        crate::process::wait_until("the gateway replies", || !awaits_reply.load(SeqCst));
        let _ = server.shutdown(Shutdown::Both);
    });
}

/// Runs `action` before the first request that starts with `request_start`.
pub fn run_with_action(
    cluster: &Cluster,
    arguments: &str,
    request_start: &str,
    action: impl FnOnce() + Send,
) -> CommandOutput {
    let mut action = Some(action);
    let output = run_through_proxy(cluster, arguments, |request| {
        action.take_if(|_| request.starts_with(request_start)).into_iter().for_each(|run| run());
        true
    });
    assert!(action.is_none(), "no request started with {request_start:?}: {}", output.stderr);
    output
}
