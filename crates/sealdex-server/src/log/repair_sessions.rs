//! Bounds the repair sessions of each server, and keeps other servers from renewing or closing them.
//!
//! The log does not record who opened a session, so only the leader of that term knows. The next
//! leader gives a session to the first server that renews or closes it.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::limits::SESSION_TIMEOUT;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::state::ClusterState;

/// An honest server has two, and those that it failed to close. All of 100 servers together stay far
/// below [`MAX_SESSIONS`](sealdex_protocol::limits::MAX_SESSIONS).
const MAX_SERVER_SESSIONS: usize = 16;

#[derive(Default)]
pub(super) struct RepairSessions(Mutex<Owners>);

#[derive(Default)]
struct Owners {
    term: u64,
    /// Sessions up to this index may be of an earlier term.
    start_index: u64,
    /// The server number of each session.
    sessions: BTreeMap<SessionId, u16>,
    /// Proposals that may have opened a session. They count even if their caller has disconnected.
    openings: Vec<(u16, RequestId, Instant)>,
    /// The servers that were reported in this term.
    reported_servers: Vec<u16>,
}

impl RepairSessions {
    /// Call this as the leader of `term`, before the server `number` may commit `proposal`.
    pub fn admit_proposal(
        &self,
        state: &ClusterState,
        term: u64,
        number: u16,
        proposal: &Proposal,
    ) -> Result<(), ServerError> {
        self.0.lock().admit_proposal(state, term, number, proposal)
    }

    /// Records that the `proposal` of the server `number` has applied at `index`.
    pub fn record_commit(&self, number: u16, proposal: &Proposal, index: u64) {
        if let Command::OpenSession(_) = *proposal.command {
            let mut owners = self.0.lock();
            owners
                .openings
                .retain(|&(server, id, _)| (server, id) != (number, proposal.request_id));
            owners.sessions.entry(SessionId(index)).or_insert(number);
        }
    }
}

impl Owners {
    fn admit_proposal(
        &mut self,
        state: &ClusterState,
        term: u64,
        number: u16,
        proposal: &Proposal,
    ) -> Result<(), ServerError> {
        if self.term != term {
            *self = Self { term, start_index: state.index, ..Self::default() };
        }
        match *proposal.command {
            Command::OpenSession(_) => {
                self.openings.retain(|(.., time)| time.elapsed() < SESSION_TIMEOUT);
                let key = (number, proposal.request_id);
                if self.openings.iter().all(|&(server, id, _)| (server, id) != key) {
                    self.check_session_count(state, number)?;
                    self.openings.push((number, proposal.request_id, Instant::now()));
                }
            }
            Command::RenewSession(id) | Command::CloseSession(id)
                if state.sessions.contains_key(&id) =>
            {
                match self.sessions.get(&id) {
                    Some(&owner) if owner == number => {}
                    None if id.0 <= self.start_index => {
                        self.check_session_count(state, number)?;
                        self.sessions.insert(id, number);
                    }
                    _ => return Err(ServerError::Forbidden),
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Fails unless the server `number` may have another session.
    fn check_session_count(&mut self, state: &ClusterState, number: u16) -> Result<(), Rejection> {
        self.sessions.retain(|&id, _| !state.is_session_closed(id));
        let owners = self.sessions.values().chain(self.openings.iter().map(|(server, ..)| server));
        if owners.filter(|&&owner| owner == number).count() < MAX_SERVER_SESSIONS {
            return Ok(());
        }
        if !self.reported_servers.contains(&number) {
            self.reported_servers.push(number);
            tracing::warn!("server {number} exceeds the limit of {MAX_SERVER_SESSIONS} sessions");
        }
        Err(Rejection::TooManySessions)
    }
}
