//! Changes to the cluster's servers and gateways.

use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{KeyFingerprint, ServerAddress};

use crate::{Client, Error, Result};

impl Client {
    /// Starts adding a server. `membership_change_pending` in the status tells when it is done.
    pub async fn add_server(&self, address: ServerAddress) -> Result<()> {
        let membership = self.0.cluster.get_membership();
        if membership.find_index(address.number).is_err()
            && membership.members.iter().all(|member| member.zone.is_some())
        {
            return Err(Error::from_input("zone", "is required, because every member has one"));
        }
        self.change_membership(MembershipCommand::AddServer(address)).await
    }

    /// Like [`Self::add_server`], in `zone`.
    pub async fn add_server_in_zone(&self, address: ServerAddress, zone: Zone) -> Result<()> {
        let number = address.number;
        self.change_membership(MembershipCommand::AddServer(address)).await?;
        self.set_server_zone(number, zone).await
    }

    /// Moves server `number` to `zone`. Repair then spreads each segment's replicas over the zones.
    pub async fn set_server_zone(&self, number: u16, zone: Zone) -> Result<()> {
        self.change_membership(MembershipCommand::SetZone { number, zone }).await
    }

    /// Makes the servers refuse the gateway certificate `id` for good.
    pub async fn revoke_gateway(&self, id: KeyFingerprint) -> Result<()> {
        if id == self.0.cluster.fingerprint {
            let reason = "names the gateway that received this request: send it to another one";
            return Err(Error::from_input("id", reason));
        }
        self.change_membership(MembershipCommand::RevokeGateway(id)).await
    }

    /// Starts removing a server, which must keep running until the change is done.
    ///
    /// A leader is deposed first if it has failed a check, refuses its removal, or is leaving already.
    pub async fn remove_server(&self, number: u16) -> Result<()> {
        let cluster = &self.0.cluster;
        let is_leader = || cluster.get_leader_number() == Some(number);
        let membership = cluster.get_membership();
        let member = membership.get_member_by_number(number);
        let is_repeated = member.is_some_and(|member| member.state == MemberState::Leaving);
        let remove = || self.change_membership(MembershipCommand::RemoveServer(number));
        if !is_leader() || !(is_repeated || cluster.get_failed_checks(number).is_some()) {
            match remove().await {
                Err(_) if is_leader() && membership.members.len() > 1 => {}
                result => return result,
            }
        }
        cluster.depose_leader(number).await;
        remove().await
    }

    async fn change_membership(&self, command: MembershipCommand) -> Result<()> {
        self.0.cluster.propose_command(Command::Membership(command)).await??;
        Ok(())
    }
}
