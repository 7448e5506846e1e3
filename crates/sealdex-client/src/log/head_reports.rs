//! Reports the gateway's head to servers that have no confirmed leader.

use std::collections::HashSet;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::{EntryId, ServerAddress};
use sealdex_transport::{CallError, Lane};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;

/// A barrier that takes longer requests reports, and one server's reports are this far apart.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(4);
/// Bounds the connections that a server can cause by naming peers.
const MAX_CONCURRENT_REPORTS: usize = 1024;

impl Cluster {
    /// Serves report requests. A server that does not answer delays no other server's reports.
    pub async fn report_heads(self: Arc<Self>) {
        let mut calls = FuturesUnordered::new();
        let mut called = HashSet::new();
        let mut learned = HashSet::new();
        let mut rollback = RollbackMonitor::default();
        loop {
            tokio::select! {
                () = self.log.report_requested.notified() => {
                    for address in self.list_addresses().into_iter().chain(learned.drain()) {
                        if called.len() < MAX_CONCURRENT_REPORTS && called.insert(address.clone()) {
                            calls.push(self.report_head(address));
                        }
                    }
                }
                Some((address, response)) = calls.next() => {
                    called.remove(&address);
                    if let Some(Response::HeadRecorded { last_entry, peers }) = response {
                        learned.extend(peers.into_iter().take(MAX_CONCURRENT_REPORTS));
                        rollback.record_log(self.log.head_file.get_highest_entry(), last_entry);
                    }
                }
            }
        }
    }

    async fn report_head(&self, address: ServerAddress) -> (ServerAddress, Option<Response>) {
        let entry = self.log.head_file.get_highest_entry();
        let request = Request::ReportHead { entry, members: self.list_members() };
        let call = self.connections.call(&address, Lane::Interactive, &request, REPORT_TIMEOUT);
        let (response, ()) = tokio::join!(call, sleep(REPORT_INTERVAL));
        if let Err(CallError::Server(error @ ServerError::CertificateRefused { .. })) = &response {
            static LOG_REFUSAL: Once = Once::new();
            LOG_REFUSAL.call_once(|| {
                tracing::error!("server {} refuses this gateway: {error}", address.number)
            });
        }
        (address, response.ok())
    }
}

/// Tells the operator when no server that answers has the gateway's head.
#[derive(Default)]
struct RollbackMonitor {
    /// The head that every answer has lacked, and the time of the first such answer.
    missing_head: Option<(EntryId, Instant)>,
}

impl RollbackMonitor {
    fn record_log(&mut self, head: EntryId, last_entry: EntryId) {
        match self.missing_head {
            _ if last_entry >= head => self.missing_head = None,
            Some((missing, start_time)) if missing == head => {
                if start_time.elapsed() >= WARNING_INTERVAL {
                    tracing::error!(
                        "no reachable server has {head}, which this gateway has seen. Start the \
                         other servers. To accept the loss of updates instead, stop every process \
                         and delete the file `head` in each gateway's data directory, and \
                         `heads` in each server's"
                    );
                    self.missing_head = None;
                }
            }
            _ => self.missing_head = Some((head, Instant::now())),
        }
    }
}
