//! Which commands the leader accepts from another server.

use super::ClusterState;
use crate::SessionId;
use crate::command::{Command, MembershipCommand, RepairCommand, Task};

impl ClusterState {
    /// Whether the server with the certificate `number` may send `command` to the leader.
    ///
    /// It must be a member, and may change only its own files, its own incarnation and repair
    /// sessions. The leader's own decisions, such as liveness, are never sent.
    pub fn is_permitted_for_server(&self, number: u16, command: &Command) -> bool {
        let is_repair_or_closed = |id: &SessionId| match self.sessions.get(id) {
            Some(session) => session.task == Task::Repair,
            None => self.is_session_closed(*id),
        };
        let is_own = match command {
            Command::OpenSession(task) => *task == Task::Repair,
            Command::RenewSession(session)
            | Command::CloseSession(session)
            | Command::Repair(RepairCommand::SetObjectLayout { session, .. }) => {
                is_repair_or_closed(session)
            }
            Command::Repair(
                RepairCommand::DropFragment { server, .. }
                | RepairCommand::AddReplica { server, .. }
                | RepairCommand::DropReplica { server, .. },
            )
            | Command::Membership(MembershipCommand::ReplaceServer { previous: server, .. }) => {
                server.number == number
            }
            _ => false,
        };
        is_own && self.membership.get_member_by_number(number).is_some()
    }
}
