//! Obtains the incarnation under which a server rejoins.

use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::membership::Membership;
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::{ServerAddress, ServerId};

use super::local_log::{Log, NOT_A_MEMBER};
use super::recovery::reports::{Report, Reports, Subject};
use super::rpc::forward_proposal;

impl Log {
    /// Returns a new ID once the cluster has committed it as this server's.
    pub(super) async fn obtain_incarnation(&self) -> ServerId {
        let timeout = self.config.log.get_call_timeout();
        loop {
            // A counter could repeat after the server is removed and added again.
            let incarnation = rand::random_range(1..=u32::MAX);
            let server = ServerId { number: self.config.number, incarnation };
            let contacts = self.list_contacts(&Membership::default());
            let subject = Subject { server, address: None, challenge: None };
            let reports = Reports::collect(&self.connections, &subject, contacts, timeout).await;
            let reason = match reports.find_leader() {
                Some((_, report)) if report.is_member_running => {
                    "the leader still hears from another process with its number"
                }
                Some((leader, report @ Report { member: Some(_), .. })) => {
                    if self.propose_incarnation(leader, report, server).await {
                        return server;
                    }
                    "the leader has not committed its new incarnation"
                }
                None if !reports.is_refused => {
                    "its log is missing, corrupt or stale, and it finds no leader to copy from"
                }
                _ => NOT_A_MEMBER,
            };
            self.wait_for_retry(reason).await;
        }
    }

    /// Returns whether `leader` has committed `server` in place of another member in its `report`.
    pub(super) async fn propose_incarnation(
        &self,
        leader: &ServerAddress,
        report: &Report,
        server: ServerId,
    ) -> bool {
        let Some(previous) = report.member.filter(|&member| member != server) else { return false };
        let command =
            MembershipCommand::ReplaceServer { previous, incarnation: server.incarnation };
        let proposal = Proposal::from_server(Command::Membership(command), report.index);
        forward_proposal(&self.connections, leader, proposal.into()).await.is_ok()
    }
}
