//! Changes to the cluster's servers and gateways.

use std::time::Duration;

use sealdex_protocol::command::{Command, MembershipCommand, Rejection};
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::message::Request;
use sealdex_protocol::proposal::SettingVersion;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{KeyFingerprint, ServerAddress, codec};
use sealdex_transport::Lane;

use crate::attempt::{Attempt, Guard};
use crate::limits::MAX_BARRIER_AGE;
use crate::{Client, Error, Result};

/// Each attempt without an idempotency key writes this setting, which invalidates the command of
/// every earlier one.
const ATTEMPTS_SETTING: &str = "membership-attempts";
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// See [`Attempt::add_server`].
    pub async fn add_server(&self, address: ServerAddress) -> Result<()> {
        self.begin_attempt(None, None).add_server(address).await
    }

    /// See [`Attempt::add_server_in_zone`].
    pub async fn add_server_in_zone(&self, address: ServerAddress, zone: Zone) -> Result<()> {
        self.begin_attempt(None, None).add_server_in_zone(address, zone).await
    }

    /// See [`Attempt::set_server_zone`].
    pub async fn set_server_zone(&self, number: u16, zone: Zone) -> Result<()> {
        self.begin_attempt(None, None).set_server_zone(number, zone).await
    }

    /// See [`Attempt::revoke_gateway`].
    pub async fn revoke_gateway(&self, id: KeyFingerprint) -> Result<()> {
        self.begin_attempt(None, None).revoke_gateway(id).await
    }

    /// See [`Attempt::remove_server`].
    pub async fn remove_server(&self, number: u16) -> Result<()> {
        self.begin_attempt(None, None).remove_server(number).await
    }
}

impl Attempt {
    /// Starts adding a server. `membership_change_pending` in the status tells when it is done.
    pub async fn add_server(&self, address: ServerAddress) -> Result<()> {
        let membership = self.get_cluster().get_membership();
        if membership.find_index(address.number).is_err()
            && membership.members.iter().all(|member| member.zone.is_some())
        {
            return Err(Error::from_input("zone", "is required, because every member has one"));
        }
        self.change_membership(MembershipCommand::AddNewServer(address)).await
    }

    /// Like [`Self::add_server`], in `zone`.
    pub async fn add_server_in_zone(&self, address: ServerAddress, zone: Zone) -> Result<()> {
        let number = address.number;
        let set_zone = MembershipCommand::SetZone { number, zone };
        let step = self.begin_step(self.hash_request(&codec::encode(&set_zone)));
        match step.change_membership(MembershipCommand::AddNewServer(address)).await {
            Err(error) if !self.is_applied().await? => Err(error),
            _ => self.change_membership(set_zone).await.map_err(Error::qualify_after_change),
        }
    }

    /// Moves server `number` to `zone`. Repair then spreads each segment's replicas over the zones.
    pub async fn set_server_zone(&self, number: u16, zone: Zone) -> Result<()> {
        self.change_membership(MembershipCommand::SetZone { number, zone }).await
    }

    /// Makes the servers refuse the gateway certificate `id` for good. No gateway sends it a
    /// search that arrives after the return.
    pub async fn revoke_gateway(&self, id: KeyFingerprint) -> Result<()> {
        if id == self.get_cluster().context.fingerprint {
            let reason = "names the gateway that received this request: send it to another one";
            return Err(Error::from_input("id", reason));
        }
        self.change_membership(MembershipCommand::RevokeGateway(id)).await?;
        tokio::join!(self.wait_for_snapshots(), tokio::time::sleep(MAX_BARRIER_AGE));
        Ok(())
    }

    /// Has each server that is up write a snapshot with the last command, without which a restart
    /// forgets that it was applied. A server that fails to does so later, as the log orders.
    async fn wait_for_snapshots(&self) {
        let cluster = self.get_cluster();
        let Ok(()) = cluster.run_barrier().await else { return };
        let (request, membership) =
            (Request::Purge { index: cluster.get_index() }, cluster.get_membership());
        let calls = membership.members.iter().filter(|member| !member.is_down).map(|member| {
            cluster.context.connections.call(
                &member.address,
                Lane::Bulk,
                &request,
                SNAPSHOT_TIMEOUT,
            )
        });
        futures::future::join_all(calls).await;
    }

    /// Starts removing a server, which must keep running until the change is done.
    ///
    /// A leader is deposed first if it has failed a check, refuses its removal, or is leaving already.
    pub async fn remove_server(&self, number: u16) -> Result<()> {
        let cluster = self.get_cluster();
        let is_leader = || cluster.log.get_leader_number() == Some(number);
        let membership = cluster.get_membership();
        let member = membership.get_member_by_number(number);
        let is_repeated = member.is_some_and(|member| member.state == MemberState::Leaving);
        let remove = || self.change_membership(MembershipCommand::RemoveServer(number));
        let mut may_have_applied = false;
        if !is_leader() || !(is_repeated || cluster.context.get_failed_checks(number).is_some()) {
            match remove().await {
                Err(error @ (Error::Superseded | Error::IdempotencyKeyReused)) => {
                    return Err(error);
                }
                Err(error) if is_leader() && membership.members.len() > 1 => {
                    may_have_applied =
                        matches!(error, Error::OutcomeUnknown { .. } | Error::Internal { .. });
                }
                result => return result,
            }
        }
        cluster.log.depose_leader(number).await;
        let result = remove().await;
        if may_have_applied { result.map_err(Error::qualify_after_change) } else { result }
    }

    async fn change_membership(&self, command: MembershipCommand) -> Result<()> {
        let digest = self.hash_request(&codec::encode(&command));
        loop {
            let mut required_setting = None;
            if self.detects_repeats() {
                let name = ATTEMPTS_SETTING;
                let version =
                    self.get_cluster().read_state(|state| state.get_setting_version(name));
                if !self.begin_step(digest).put_setting(&[], name, version, &[]).await? {
                    continue;
                }
                if !self.list_repeats(digest, 0).await?.is_empty() {
                    return Err(Error::Superseded);
                }
                required_setting = Some(SettingVersion { name: name.into(), version: version + 1 });
            }
            let command = Command::Membership(command.clone());
            match self.commit_command(command, (digest, Guard::Absent), required_setting).await? {
                Err(Rejection::Conflict) if self.detects_repeats() => {}
                result => return Ok(result.map(drop)?),
            }
        }
    }
}
