//! Remembers which servers failed this process's writes, so that later writes avoid them.
//!
//! The leader's liveness flags arrive late, and miss a full disk or a partition that separates
//! only the writer from a server. Like those flags, this is a hint that safety does not depend on.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::membership::Member;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_transport::{CallError, Connections};

use super::call_storage;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A failure is forgotten after this long. It exceeds the timeout of a probe, which renews it.
const FAILURE_LIFETIME: Duration = Duration::from_secs(8);
/// A probe is too small to show that a slow server has recovered, so it stays slow for this long.
const SLOWNESS_LIFETIME: Duration = Duration::from_secs(30);

/// The expiry of each server's slowness.
static SLOW_SERVERS: LazyLock<Mutex<HashMap<ServerAddress, Instant>>> =
    LazyLock::new(Mutex::default);

static FAILED_SERVERS: LazyLock<Mutex<HashMap<ServerAddress, Failure>>> =
    LazyLock::new(Mutex::default);

struct Failure {
    expiry: Instant,
    next_probe: Instant,
    /// Whether the last error was a lack of space.
    is_full: bool,
}

/// Makes writes avoid `server` until it answers a probe.
pub fn record_write_failure(server: &ServerAddress) {
    insert_failure(server, is_full(server));
}

/// Like [`record_write_failure`], for a write that has ended with `error`.
pub fn record_write_error(server: &ServerAddress, error: &CallError) {
    insert_failure(server, *error == CallError::Server(ServerError::DiskFull));
}

fn insert_failure(server: &ServerAddress, is_full: bool) {
    let now = Instant::now();
    let failure =
        Failure { expiry: now + FAILURE_LIFETIME, next_probe: now + PROBE_INTERVAL, is_full };
    let mut servers = FAILED_SERVERS.lock();
    servers.retain(|_, failure| failure.expiry > now);
    servers.insert(server.clone(), failure);
}

/// Notes that the upload of a segment has ended without the replica of `server`.
pub fn record_slow_upload(server: &ServerAddress) {
    let (mut servers, now) = (SLOW_SERVERS.lock(), Instant::now());
    servers.retain(|_, expiry| *expiry > now);
    servers.insert(server.clone(), now + SLOWNESS_LIFETIME);
}

/// Whether [`record_slow_upload`] was recently called for `server`.
pub fn is_slow(server: &ServerAddress) -> bool {
    SLOW_SERVERS.lock().get(server).is_some_and(|expiry| *expiry > Instant::now())
}

/// Whether writes avoid `server` only because it lacks space.
pub fn is_full(server: &ServerAddress) -> bool {
    let servers = FAILED_SERVERS.lock();
    servers.get(server).is_some_and(|failure| failure.is_full && failure.expiry > Instant::now())
}

/// Whether `member` is expected to accept a write. Probes a failed server in the background.
pub fn is_writable(connections: &Connections, member: &Member) -> bool {
    let now = Instant::now();
    let mut servers = FAILED_SERVERS.lock();
    let Some(failure) = servers.get_mut(&member.address).filter(|failure| failure.expiry > now)
    else {
        return !member.is_down;
    };
    if failure.next_probe <= now {
        failure.next_probe = now + PROBE_INTERVAL;
        tokio::spawn(probe_server(connections.clone(), member.address.clone()));
    }
    false
}

async fn probe_server(connections: Connections, server: ServerAddress) {
    let result = call_storage(&connections, &server, StorageRequest::CheckSpace, 0).await;
    let mut servers = FAILED_SERVERS.lock();
    if result.is_ok() {
        servers.remove(&server);
    } else if let Some(failure) = servers.get_mut(&server) {
        failure.expiry = Instant::now() + FAILURE_LIFETIME;
        failure.is_full = matches!(result, Err(CallError::Server(ServerError::DiskFull)));
    }
}
