//! Replies whose commands pass through a key epoch that the gateway cannot open.

use parking_lot::RwLock;
use sealdex_protocol::ClusterId;
use sealdex_protocol::command::Command;
use sealdex_protocol::message::{Changes, SyncReply, Witness};
use sealdex_protocol::proposal::Proposal;
use sealdex_scheme::keys::MasterKey;

use super::chains::Chains;
use crate::keyring::Keyring;
use crate::log::heads::GatewayHead;
use crate::log::verified_sync::VerifiedSync;

/// Two gateways have proposed different next keys. A lying majority shows both proposals to one.
#[test]
fn invalid_command_leaves_no_replica_in_an_epoch_without_keys() {
    let Chains { mut keys, key, mut points, .. } = Chains::new(Vec::new());
    let state = points.swap_remove(0).state;
    let next_keys = [2, 3].map(|byte| {
        Keyring::new(&MasterKey::from_bytes([byte; 32]), ClusterId([0; 16]), 0).installed.remove(0)
    });
    let start = state.get_head();
    let proposals = Vec::from_iter(next_keys.iter().map(|next| {
        let rotation = Proposal::new(Command::RotateKey(keys.create_epoch(&state, next)), 0);
        key.authenticate_proposal(&rotation.into(), start)
    }));
    let [_, installed] = next_keys;
    keys.installed.push(installed);
    let hashed = proposals.iter();
    let head = hashed.fold(start, |head, hashed| hashed.extend_chain(head));
    let reply = SyncReply {
        leader: Witness { head, ..Witness::default() },
        voter_sets: Default::default(),
        changes: Changes::Commands { previous: start.digest, proposals },
    };

    let mut sync = VerifiedSync::verify_reply(&keys, 0, Some(start.index), reply).unwrap();
    let replica = RwLock::new(state);
    assert!(sync.apply_to_replica(&replica, GatewayHead::default, |_| (), |_| ()).is_err());
    assert!(keys.open_state(&replica.read()).is_some());
}
