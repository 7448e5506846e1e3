//! Reports the client's head to servers that have no confirmed leader.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::recovery::{Challenge, HeadReport};
use sealdex_transport::{CallError, Lane};
use tokio::time::sleep;

use super::Log;

/// A barrier that takes longer requests reports, and one server's reports are this far apart.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the connections and the memory that a server can cause by naming peers.
const MAX_PEERS: usize = 1024;

impl Log {
    /// Serves report requests. A server that does not answer delays no other server's reports.
    pub(crate) async fn report_heads(self: Arc<Self>) {
        let mut calls = FuturesUnordered::new();
        let mut called = HashSet::new();
        let mut learned = HashSet::new();
        let mut received_challenges = HashMap::new();
        loop {
            tokio::select! {
                () = self.report_requested.notified() => {
                    for address in self.list_addresses().into_iter().chain(learned.drain()) {
                        if called.len() < MAX_PEERS && called.insert(address.clone()) {
                            let challenges = received_challenges.remove(&address.number);
                            calls.push(self.report_head(address, challenges.unwrap_or_default()));
                        }
                    }
                }
                Some((address, response)) = calls.next() => {
                    called.remove(&address);
                    if let Some(Response::HeadRecorded { mut challenges, peers }) = response {
                        learned.extend(peers.into_iter().take(MAX_PEERS));
                        challenges.truncate(MAX_PEERS);
                        self.challenges.record_challenges(&challenges);
                        received_challenges.insert(address.number, challenges);
                    }
                }
            }
        }
    }

    async fn report_head(
        &self,
        address: ServerAddress,
        challenges: Vec<Challenge>,
    ) -> (ServerAddress, Option<Response>) {
        let report = self.head_file.create_report(self.context.fingerprint);
        let request =
            Request::ReportHead(HeadReport { challenges, members: self.list_members(), ..report });
        let call =
            self.context.connections.call(&address, Lane::Interactive, &request, REPORT_TIMEOUT);
        let (response, ()) = tokio::join!(call, sleep(REPORT_INTERVAL));
        if let Err(CallError::Server(error)) = &response
            && matches!(
                error,
                ServerError::CertificateRefused { .. } | ServerError::VersionRefused { .. }
            )
        {
            static LOG_REFUSAL: Once = Once::new();
            LOG_REFUSAL.call_once(|| {
                tracing::error!("server {} refuses this gateway: {error}", address.number)
            });
        }
        (address, response.ok())
    }
}
