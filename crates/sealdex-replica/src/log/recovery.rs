//! Whom the servers wait for after a restart, and the admin's acceptance that those are gone.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures::future::join_all;
use sealdex_protocol::message::Request;
use sealdex_protocol::recovery::RecoveryWait;
use sealdex_transport::Lane;
use serde::Serialize;
use utoipa::ToSchema;

use super::Log;
use super::heads::MissingDeposit;
use crate::{Error, Result};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A process that resumes has read the requests in its sockets within this time.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(5);

/// A server that takes no part in the log, because it cannot rule out a loss of updates.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct WaitingServer {
    /// Its number.
    pub server: u16,
    /// The servers whose answers it lacks.
    pub awaited_servers: Vec<u16>,
    /// The IDs of the gateways whose heads together would replace those answers.
    pub awaited_gateways: Vec<String>,
    /// The same as a sentence.
    pub message: String,
}

impl WaitingServer {
    fn new((server, wait): &(u16, RecoveryWait)) -> Self {
        Self {
            server: *server,
            awaited_servers: wait.get_servers().to_vec(),
            awaited_gateways: wait.get_gateways().iter().map(ToString::to_string).collect(),
            message: format!("server {server} {wait}"),
        }
    }
}

/// What [`Recovery::accept_loss`] has done.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AcceptedLoss {
    /// The servers that no longer wait.
    pub servers: Vec<WaitingServer>,
    /// Whether gateways had seen updates that no server has. Each then forgets its head and restarts.
    pub heads_discarded: bool,
    /// Whether this gateway becomes a witness without the confirmation of one or of all servers.
    pub gateway_registered: bool,
}

/// The operations that need no leader, and no state.
#[derive(Clone)]
pub struct Recovery(Arc<Log>);

impl Recovery {
    /// Returns the operations on `log`.
    pub fn new(log: Arc<Log>) -> Self {
        Self(log)
    }

    /// Asks every known server whom it waits for.
    pub async fn list_waiting_servers(&self) -> Vec<WaitingServer> {
        self.0.survey_servers(false).await.list_waits().iter().map(WaitingServer::new).collect()
    }

    /// Lets the cluster continue from the longest log that answers. The updates that only absent
    /// servers or gateways know of are lost. Fails, and changes nothing, unless a majority answers.
    ///
    /// Also fails soon after a pause of this process: the request may then be about an earlier outage,
    /// and without a log nothing shows whether its retry has ended that.
    pub async fn accept_loss(&self) -> Result<AcceptedLoss> {
        let (log, start_time) = (&*self.0, Instant::now());
        let barrier = log.run_barrier().await;
        let states = log.survey_servers(false).await;
        if log.stalls.find_last_stall_end().is_some_and(|end| start_time < end + BACKLOG_TIMEOUT) {
            let reason = "the request may have waited while the gateway was paused; check whom \
                the servers wait for now, and send it again";
            return Err(Error::Unavailable { reason: reason.into() });
        }
        let mut waits = states.list_waits();
        let is_missing = |(_, wait): &(_, _)| matches!(wait, RecoveryWait::MissingEntry { .. });
        let is_authentic = |found: &_| matches!(found, MissingDeposit::Authentic { .. });
        let heads_discarded = match &barrier {
            Ok(()) => log.logged_deposits.lock().values().any(is_authentic),
            Err(Error::LogDiverged { .. }) => true,
            Err(_) => waits.iter().any(is_missing),
        };
        waits.retain(|(_, wait)| !matches!(wait, RecoveryWait::Majority { .. }));
        if waits.is_empty() && !heads_discarded {
            barrier?;
        } else {
            let request = &Request::AcceptLoss;
            let calls = states.iter_addresses().map(|address| {
                log.context.connections.call(address, Lane::Interactive, request, CALL_TIMEOUT)
            });
            join_all(calls).await;
        }
        log.is_registration_accepted.store(true, Ordering::Relaxed);
        let gateway_registered = log.has_state()
            && log.peers.transport.get().is_some()
            && !log.is_listed_witness(log.context.fingerprint);
        if heads_discarded {
            // The clock usually exceeds the generations that a gateway with a new disk does not know.
            let seconds = UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
            let head_file = &log.head_file;
            head_file.adopt_generation(seconds.max(head_file.get_generation() + 1));
            head_file.flush().await;
        }
        let servers = waits.iter().map(WaitingServer::new).collect();
        Ok(AcceptedLoss { servers, heads_discarded, gateway_registered })
    }

    /// Returns when an accepted loss has voided the head of this gateway, which must then connect again.
    pub async fn wait_for_discarded_head(&self) {
        self.0.head_file.wait_for_discard().await;
    }
}
