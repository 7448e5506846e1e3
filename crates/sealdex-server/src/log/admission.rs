//! Decides which peers may call this server.
//!
//! | Certificate | Is refused |
//! |---|---|
//! | of a server | unless it is a member. The first gateway that reaches a server records its key, and from then on no other key may use that number |
//! | of a gateway | after `sealdex node revoke-gateway ID`, which must go through another gateway and cannot be undone |
//!
//! A server learns of a removal from the log, so one with an empty disk or no leader can accept an
//! excluded certificate until it has caught up. A server that 0.1.0 removed is always refused if a
//! member has a higher number. Otherwise servers refuse it only while they have a leader, until a
//! server is added.

use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::{Role, ServerError};
use sealdex_transport::Peer;

use super::replica::Replica;
use super::types::to_server_id;

/// Fails unless `peer` supports the cluster version and has an admitted certificate.
pub(super) fn check_peer(replica: &Replica, peer: &Peer) -> Result<(), ServerError> {
    let (required, membership) = {
        let state = &replica.machine.applied.read().state;
        (state.version, state.membership.clone())
    };
    if peer.version < required {
        return Err(ServerError::VersionRefused { required, supported: peer.version });
    }
    match is_admitted(replica, &membership, peer) {
        true => Ok(()),
        false => Err(ServerError::CertificateRefused { key: peer.key }),
    }
}

/// Whether `peer` is a gateway that is not revoked, a member with the recorded key, or a server
/// that a later state may have added. That one may only announce itself until [`is_member`].
fn is_admitted(replica: &Replica, membership: &Membership, peer: &Peer) -> bool {
    let Role::Server(number) = peer.role else {
        return !membership.is_gateway_revoked(peer.key);
    };
    match membership.get_member_by_number(number) {
        Some(member) => member.key.is_none_or(|key| key == peer.key),
        None => !membership.is_removed(number) || replica.has_node_with_number(number),
    }
}

/// Whether the admitted server `number` is a member as far as this server knows.
pub(super) fn is_member(replica: &Replica, number: u16) -> bool {
    let membership = replica.get_membership();
    let vote = replica.store.get_vote();
    membership.members.is_empty()
        || membership.get_member_by_number(number).is_some()
        || replica.has_node_with_number(number)
        || vote.is_some_and(|vote| to_server_id(vote.leader_id.voted_for).number == number)
}
