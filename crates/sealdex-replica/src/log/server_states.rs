//! Asks every known server about the log before the client accepts its first state.
//!
//! That state names the servers that confirm it. So does the state of servers that returned with
//! disks from before a membership change and elected a leader of their own. Only the others can
//! contradict it.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::chain::LogState;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::{Request, Response, StateDescription};
use sealdex_protocol::recovery::RecoveryWait;
use sealdex_transport::Lane;

use super::Log;
use super::head_exchange::{decrypt_deposits, decrypt_later_deposits};

const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the connections that a server can cause by naming peers.
const MAX_SURVEYED_SERVERS: usize = 1024;

/// What the servers stated before a sync began, by their numbers.
pub(super) struct ServerStates(BTreeMap<u16, (ServerAddress, StateDescription)>);

impl Log {
    /// Asks the seeds, and all servers that their answers name.
    pub(super) async fn survey_servers(&self, includes_deposits: bool) -> ServerStates {
        let mut addresses = self.list_addresses();
        let mut contacted = HashSet::new();
        let mut calls = FuturesUnordered::new();
        let mut descriptions = BTreeMap::new();
        loop {
            for address in addresses.drain(..) {
                if contacted.len() < MAX_SURVEYED_SERVERS && contacted.insert(address.clone()) {
                    calls.push(async move {
                        let request = Request::DescribeState { includes_deposits };
                        let call = self.context.connections.call(
                            &address,
                            Lane::Interactive,
                            &request,
                            SURVEY_TIMEOUT,
                        );
                        let response = call.await;
                        (address, response)
                    });
                }
            }
            match calls.next().await {
                Some((address, Ok(Response::StateDescribed(description)))) => {
                    addresses.extend(description.addresses.iter().cloned());
                    descriptions.insert(address.number, (address, description));
                }
                Some(_) => {}
                None => return ServerStates(descriptions),
            }
        }
    }
}

impl ServerStates {
    pub fn iter_addresses(&self) -> impl Iterator<Item = &ServerAddress> {
        self.0.values().map(|(address, _)| address)
    }

    pub fn list_waits(&self) -> Vec<(u16, RecoveryWait)> {
        let descriptions = self.0.iter();
        descriptions.flat_map(|(&number, (_, found))| Some((number, found.wait.clone()?))).collect()
    }

    /// Returns the index of a head that `state` lacks, and that a gateway has deposited or that
    /// follows a change of the members of `state`.
    pub fn find_missing_head(&self, state: &LogState, log: &Log) -> Option<u64> {
        let keys = &log.context.keys;
        let mut superseding = Vec::from_iter(self.0.iter().filter(|(_, (_, description))| {
            state.lacks_head(description.head)
                && supersedes(&description.membership, &state.membership)
        }));
        // Such a claim is not authenticated, so one server needs a certificate that `state` never had.
        if matches!(superseding[..], [(&number, _)] if number <= state.membership.highest_number) {
            superseding.clear();
        }
        let deposits = self.0.values().flat_map(|(_, description)| &description.deposits);
        let data_keys = keys.open_state(state);
        let deposited = data_keys.iter().flat_map(|keys| decrypt_deposits(keys, deposits.clone()));
        let later = decrypt_later_deposits(keys, state.get_key_epoch(), deposits.clone());
        let missing = log
            .select_current_heads(deposited.chain(later).collect(), &state.membership)
            .filter(|head| head.is_missing_from(state))
            .map(|head| head.seen);
        superseding
            .into_iter()
            .map(|(_, (_, description))| description.head)
            .chain(missing)
            .map(|head| head.index)
            .max()
    }
}

/// Whether `later` has added a server to `earlier`, or has removed one of its members.
fn supersedes(later: &Membership, earlier: &Membership) -> bool {
    later.highest_number > earlier.highest_number
        || earlier.members.iter().any(|member| later.is_removed(member.id.number))
}
