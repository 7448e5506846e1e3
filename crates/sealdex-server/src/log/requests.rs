//! The requests that a server answers whether or not its log is verified.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use sealdex_protocol::message::{Response, Role, ServerError, StateDescription};
use sealdex_protocol::recovery::HeadReport;
use sealdex_protocol::{KeyFingerprint, ServerAddress, codec};

use super::entry_relay;
use super::handle::LogHandle;
use super::latency::measure_latency;
use super::local_log::Log;
use super::recovery::reports::Report;
use super::rpc::Message;
use super::types::{list_addresses, to_server_id};

impl Log {
    /// Checks the leader if it is server `number`, whose connection has ended.
    pub fn record_disconnection(&self, number: u16) {
        if let Ok(replica) = self.get_replica()
            && replica.find_leader().is_some_and(|leader| leader.number == number)
        {
            replica.timer.check_requested.notify_one();
        }
    }

    /// Answers `Request::ReportHead`, also before the log is verified.
    pub fn record_gateway_head(&self, report: HeadReport) -> Result<Response, ServerError> {
        let challenges = self.gateway_heads.record_report(&report);
        for address in report.members.into_iter().filter(|address| !self.has_address(address)) {
            if self.announced_peers.record_address(address) {
                self.announced_peers.verification_requested.notify_one();
            }
        }
        let replica = self.get_replica()?;
        replica.timer.check_requested.notify_one();
        Ok(Response::HeadRecorded {
            challenges,
            peers: list_addresses(&replica.get_configuration()),
        })
    }

    /// Answers `Request::ExchangePublishedHeads`.
    pub fn exchange_published_heads(&self, head: Option<(KeyFingerprint, Bytes)>) -> Vec<Bytes> {
        let Some((key, ciphertext)) = head else {
            return self.gateway_heads.list_published_heads();
        };
        self.gateway_heads.publish_head(key, ciphertext);
        Vec::new()
    }

    /// Answers `Request::AcceptLoss`. A replica that has refused the leader stops, and so rejoins.
    pub fn accept_loss(&self) {
        let Ok(replica) = self.get_replica() else { return };
        if let Some(wait) = replica.get_recovery_wait() {
            tracing::warn!("an admin accepts a loss of updates while this server {wait}");
        }
        self.gateway_heads.accept_loss();
        self.announced_peers.verification_requested.notify_one();
        if replica.marker.get_refused_index().is_some() {
            replica.stop.cancel();
        }
    }

    /// Returns the log's part of the answer to `Request::DescribeState`.
    pub fn describe_state(&self) -> StateDescription {
        let Ok(replica) = self.get_replica() else { return StateDescription::default() };
        let addresses = list_addresses(&replica.get_newest_configuration());
        let wait = replica.get_recovery_wait();
        let state = &replica.machine.applied.read().state;
        let (head, membership) = (state.get_head(), state.membership.clone());
        StateDescription { head, membership, addresses, deposits: Vec::new(), wait }
    }

    /// Answers a message from the log of the server `peer`.
    pub async fn handle_message(&self, peer: Role, message: &[u8]) -> Result<Bytes, ServerError> {
        let reply = match Message::decode(message)? {
            Message::Raft { sender, receiver, call } => {
                if peer != Role::Server(to_server_id(sender.node).number) {
                    return Err(ServerError::Forbidden);
                }
                self.require_member(peer)?;
                // Boxing keeps the future of every other request small.
                Box::pin(self.get_handle()?.0.answer_call(sender, receiver, call)).await?
            }
            // An unverified replica reports too, so that a whole cluster can restart.
            Message::GetReport(subject) => {
                if peer != Role::Server(subject.server.number) {
                    return Err(ServerError::Forbidden);
                }
                if let Some(address) = subject.address.clone().filter(|own| !self.has_address(own))
                {
                    self.record_announcement(peer, address)?;
                }
                match self.get_replica() {
                    Err(_) if self.has_lost_log.load(Ordering::SeqCst) => {
                        codec::encode(&None::<Report>)
                    }
                    replica => codec::encode(&Some(Report::new(&*replica?, &subject))),
                }
            }
            Message::Announce { address, is_leader } => {
                if is_leader || !self.has_address(&address) {
                    self.record_announcement(peer, address)?;
                }
                codec::encode(&())
            }
            Message::GetCommittedEntries { applied, snapshot_offset } => {
                self.require_member(peer)?;
                let LogHandle(replica) = self.get_handle()?;
                let reply = entry_relay::create_reply(&replica, applied, snapshot_offset);
                codec::encode(&Box::pin(reply).await)
            }
            Message::Ping => codec::encode(&()),
            Message::MeasureLatency => {
                self.require_member(peer)?;
                let LogHandle(replica) = self.get_handle()?;
                replica.store.check_writable()?;
                codec::encode(&Box::pin(measure_latency(&replica)).await)
            }
        };
        Ok(reply.into())
    }

    /// Whether the configuration in the local log has `address`.
    fn has_address(&self, address: &ServerAddress) -> bool {
        let configuration = self.get_replica().map(|replica| replica.get_configuration());
        configuration.is_ok_and(|found| found.nodes().any(|(_, known)| known == address))
    }

    fn record_announcement(&self, peer: Role, address: ServerAddress) -> Result<(), ServerError> {
        if peer != Role::Server(address.number) {
            return Err(ServerError::Forbidden);
        }
        self.announced_peers.record_address(address);
        self.announced_peers.verification_requested.notify_one();
        Ok(())
    }
}
