//! Recognizes a log that lacks the addition of a server.
//!
//! Once a cluster has grown, a majority of an earlier configuration is a minority. With old disks,
//! those servers can elect a leader of their own and continue a second log.

use openraft::EntryPayload;
use sealdex_protocol::command::{Command, MembershipCommand};
use serde::{Deserialize, Serialize};

use super::replica::Replica;
use super::types::{Configuration, to_entry_id};
use super::wire;

/// How far one log knows the membership.
#[derive(Serialize, Deserialize)]
pub(super) struct LogSummary {
    /// The latest configuration in the log.
    #[serde(with = "wire")]
    pub configuration: Configuration,
    /// The highest server number in the state and in the entries that are not applied yet.
    highest_number: u16,
    /// The term of the last stored entry.
    last_term: u64,
    /// The Raft index of the last applied entry.
    pub applied_index: u64,
}

impl LogSummary {
    /// Reads `highest_number` last, so that it covers every entry that the other fields reflect.
    pub fn new(replica: &Replica) -> Self {
        let configuration = Configuration::clone(&replica.get_configuration());
        let applied_index = to_entry_id(replica.machine.applied.read().meta.last_log_id).index;
        let (mut highest_number, mut last_term) = (find_highest_number(&configuration), 0);
        replica.store.visit_entries(|entry| {
            last_term = entry.log_id.leader_id.term;
            let EntryPayload::Normal(data) = &entry.payload else { return };
            for proposal in data.proposals.iter().take_while(|_| entry.log_id.index > applied_index)
            {
                if let Command::Membership(
                    MembershipCommand::AddServer(added) | MembershipCommand::AddNewServer(added),
                ) = &*proposal.command
                {
                    highest_number = highest_number.max(added.number);
                }
            }
        });
        let highest_number = highest_number.max(replica.get_membership().highest_number);
        Self { configuration, highest_number, last_term, applied_index }
    }

    /// Whether the log lacks a committed entry, namely the addition of a server of `later`. A leader
    /// puts a server into a configuration only after it has applied that addition.
    pub fn lacks_server_of(&self, later: &Configuration) -> bool {
        later.log_id() > self.configuration.log_id()
            && find_highest_number(later) > self.highest_number
    }

    /// Whether the log lacks such an addition although it has continued beyond it, which Raft rules
    /// out unless a disk has lost writes.
    pub fn is_forked_from(&self, later: &Configuration) -> bool {
        let entry = to_entry_id(*later.log_id());
        self.lacks_server_of(later)
            && (self.last_term > entry.term || self.applied_index >= entry.index)
    }
}

fn find_highest_number(configuration: &Configuration) -> u16 {
    configuration.nodes().map(|(_, address)| address.number).max().unwrap_or(0)
}
