//! Decides which certificates may call this server.

use std::time::Duration;

use sealdex_protocol::message::Role;
use sealdex_transport::Peer;

use super::replica::Replica;
use super::types::to_server_id;

/// After this long without a leader, the state may be missing servers that were added meanwhile.
const MAX_STATE_AGE: Duration = Duration::from_secs(2);

/// Whether `peer` is a gateway that is not revoked, or a member with the recorded key.
pub(super) fn is_admitted(replica: &Replica, peer: &Peer) -> bool {
    let membership = replica.get_membership();
    let Role::Server(number) = peer.role else {
        return !membership.get_gateway(peer.key).is_some_and(|gateway| gateway.is_revoked);
    };
    match membership.get_member_by_number(number) {
        Some(member) => member.key.is_none_or(|key| key == peer.key),
        None if replica.has_node_with_number(number) => true,
        None if membership.is_removed(number) => false,
        None => membership.members.is_empty() || may_be_new_member(replica, number),
    }
}

/// A server that missed several changes may find no peer left that it knows.
fn may_be_new_member(replica: &Replica, number: u16) -> bool {
    let vote = replica.store.get_vote();
    vote.is_some_and(|vote| to_server_id(vote.leader_id.voted_for).number == number)
        || (!replica.raft.is_leader() && replica.timer.get_time_without_leader() > MAX_STATE_AGE)
}
