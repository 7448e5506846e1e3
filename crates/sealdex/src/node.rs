//! `sealdex node`: changes to the cluster's servers and gateways.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::Method;
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{KeyFingerprint, ServerAddress};
use sealdex_transport::ReservedPort;
use serde::Deserialize;
use serde_json::json;

use crate::client::{ConnectionArguments, GatewayClient};
use crate::deployment::{Address, Deployment};
use crate::local;

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Consecutive failures of `GET /v1/status` after which waiting ends with an error.
const MAX_STATUS_FAILURES: usize = 20;

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Add a running server. Without NUMBER, start a new server in a local cluster and add it
    Add {
        /// The number that `sealdex bundle server` gave the server
        #[arg(requires = "address")]
        number: Option<u16>,
        /// Where the server is reached
        #[arg(value_name = "HOST:PORT", value_parser = Address::parse_advertised)]
        address: Option<Address>,
        /// The server's rack or site. Required if every member has one
        #[arg(long)]
        zone: Option<Zone>,
        #[command(flatten)]
        options: NodeOptions,
    },
    /// Move a server's data to the other servers and remove it
    Remove {
        /// The server's number in `sealdex status`
        number: u16,
        #[command(flatten)]
        options: NodeOptions,
    },
    /// Record a server's rack or site. Each segment's replicas move to different zones
    SetZone {
        /// The server's number in `sealdex status`
        number: u16,
        /// Servers that can fail together have the same zone
        zone: Zone,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Continue without the servers and gateways that `sealdex status` waits for. Acknowledged
    /// updates that only they know of are lost, and deleted documents can return
    AcceptLoss {
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Make the servers refuse a retired or stolen gateway for good
    RevokeGateway {
        /// The gateway's ID in `sealdex status`
        id: KeyFingerprint,
        /// Accept the ID of a bundle that has never run. `deployment.json` lists those
        #[arg(long)]
        unlisted: bool,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

#[derive(clap::Args)]
pub struct NodeOptions {
    /// Return when the change is recorded, before the data has moved
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl NodeOptions {
    /// Returns a client of the cluster, and its directory if it is a known local cluster.
    fn connect(&self) -> Result<(GatewayClient, Option<PathBuf>)> {
        let urls = self.connection.resolve()?.urls;
        let directory = local::resolve_directory(self.connection.cluster_dir.clone()).ok();
        let directory = directory.filter(|directory| {
            local::read_connection_settings(directory)
                .is_ok_and(|local| urls.iter().all(|url| local.urls.contains(url)))
        });
        Ok((self.connection.connect()?, directory))
    }
}

/// The part of `GET /v1/status` that describes membership.
#[derive(Deserialize)]
struct MembershipStatus {
    /// `None` if the gateway has no quorum, and shows the last state that it saw.
    leader: Option<u16>,
    voters: Vec<u16>,
    servers: Vec<MemberStatus>,
}

impl MembershipStatus {
    /// Whether the addition or the removal of server `number` has finished. Fails if another
    /// command has reversed it.
    fn is_change_finished(&self, number: u16, is_addition: bool) -> Result<bool> {
        let member = self.servers.iter().find(|server| server.number == number);
        let state = member.map(|member| member.state);
        match (is_addition, state) {
            _ if self.leader.is_none() => Ok(false),
            (true, None | Some(MemberState::Leaving)) => {
                bail!("another command has removed server {number}")
            }
            (true, _) => Ok(state == Some(MemberState::Active)),
            (false, None) => Ok(!self.voters.contains(&number)),
            (false, Some(MemberState::Leaving)) => Ok(false),
            (false, Some(_)) => bail!("another command has added server {number} again"),
        }
    }
}

#[derive(Deserialize)]
struct MemberStatus {
    number: u16,
    state: MemberState,
    zone: Option<Zone>,
}

pub async fn run_node_command(command: NodeCommand) -> Result<()> {
    match command {
        NodeCommand::Add { number, address, zone, options } => {
            add_server(number.zip(address), zone, &options).await
        }
        NodeCommand::Remove { number, options } => remove_server(number, &options).await,
        NodeCommand::SetZone { number, zone, connection } => {
            let path = format!("/v1/nodes/{number}/zone");
            connection
                .connect()?
                .request_json(Method::PUT, &path, Some(&json!({"zone": zone})))
                .await?;
            println!("Server {number} is in zone {zone}.");
            Ok(())
        }
        NodeCommand::AcceptLoss { connection } => accept_loss(&connection).await,
        NodeCommand::RevokeGateway { id, unlisted, connection } => {
            let path = format!("/v1/gateways/{id}?unlisted={unlisted}");
            connection.connect()?.request_json(Method::DELETE, &path, None).await?;
            println!(
                "Gateway {id} is revoked. Its bundle still holds the master key and the admin API key."
            );
            Ok(())
        }
    }
}

async fn accept_loss(connection: &ConnectionArguments) -> Result<()> {
    let accepted =
        connection.connect()?.request_json(Method::POST, "/v1/accept-loss", None).await?;
    let waits = accepted["servers"].as_array().context("the reply has no `servers`")?;
    let messages = waits.iter().flat_map(|wait| wait["message"].as_str());
    let mut lines = Vec::from_iter(messages.map(|message| format!("Accepted: {message}.")));
    if accepted["heads_discarded"] == true {
        lines.push("Acknowledged updates are lost. The gateways forget them, and restart.".into());
    }
    if accepted["gateway_registered"] == true {
        lines.push("This gateway registers without the others.".into());
    }
    match lines.is_empty() {
        true => println!("Nothing waits, so nothing has changed."),
        false => println!(
            "{}\nRemove lost servers with `sealdex node remove`, and lost gateways with `sealdex node \
             revoke-gateway`.",
            lines.join("\n")
        ),
    }
    Ok(())
}

async fn add_server(
    server: Option<(u16, Address)>,
    mut zone: Option<Zone>,
    options: &NodeOptions,
) -> Result<()> {
    let (gateway, local_directory) = options.connect()?;
    let (server, _reserved_port) = match server {
        Some((number, address)) => (ServerAddress { number, address: address.to_string() }, None),
        None => {
            let directory = local_directory.context(
                "give the server's NUMBER and HOST:PORT, or the --cluster-dir of a local cluster",
            )?;
            if zone.is_none() {
                zone = find_smallest_zone(&gateway).await?;
            }
            let (server, port) = create_local_server(&directory)?;
            (server, Some(port))
        }
    };
    let ServerAddress { number, address } = &server;
    let body = json!({"number": number, "address": address, "zone": zone});
    let result = gateway.request_json(Method::POST, "/v1/nodes", Some(&body)).await;
    result.with_context(|| format!("cannot add server {number} at {address}"))?;
    println!("Adding server {number} at {address}.");
    if !options.no_wait {
        wait_for_membership(&gateway, *number, true).await?;
        println!("Server {number} is a member.");
    }
    Ok(())
}

async fn remove_server(number: u16, options: &NodeOptions) -> Result<()> {
    let (gateway, local_directory) = options.connect()?;
    gateway.request_json(Method::DELETE, &format!("/v1/nodes/{number}"), None).await?;
    println!(
        "Removing server {number}. Keep it running until `sealdex status` no longer lists it."
    );
    if options.no_wait {
        return Ok(());
    }
    wait_for_membership(&gateway, number, false).await?;
    match local_directory {
        Some(directory) => {
            Deployment::open(&directory)?.remove_server(number)?;
            println!("Server {number} is removed, and `sealdex local` stops its process.");
        }
        None => println!("Server {number} is removed. Stop its process and delete its files."),
    }
    Ok(())
}

async fn find_smallest_zone(gateway: &GatewayClient) -> Result<Option<Zone>> {
    let status = gateway.request_json(Method::GET, "/v1/status", None).await?;
    let MembershipStatus { servers, .. } = serde_json::from_value(status)?;
    let zones = servers.iter().filter_map(|server| server.zone.as_ref());
    Ok(zones
        .clone()
        .min_by_key(|&zone| zones.clone().filter(|&other| other == zone).count())
        .cloned())
}

/// Records a new server in the local cluster in `directory`, whose supervisor then starts it.
fn create_local_server(directory: &Path) -> Result<(ServerAddress, ReservedPort)> {
    let mut deployment = Deployment::open(directory)?;
    loop {
        let port = ReservedPort::reserve_any()?;
        let address = Address::from(port.address);
        // The port of a stopped process is free, but that process will need it again.
        if !deployment.inventory.contains_address(&address) {
            return Ok((deployment.add_server(&address)?, port));
        }
    }
}

async fn wait_for_membership(gateway: &GatewayClient, number: u16, is_member: bool) -> Result<()> {
    let mut failure_count = 0;
    loop {
        match gateway.request_json(Method::GET, "/v1/status", None).await {
            Ok(status) => {
                let status: MembershipStatus = serde_json::from_value(status)?;
                if status.is_change_finished(number, is_member)? {
                    return Ok(());
                }
                failure_count = 0;
            }
            // Removing the leader causes an election, during which the status may be unavailable.
            Err(_) if failure_count < MAX_STATUS_FAILURES => failure_count += 1,
            Err(error) => {
                return Err(error).context("the change is recorded, but its progress is unknown");
            }
        }
        tokio::time::sleep(STATUS_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_change(
        leader: Option<u16>,
        voters: &[u16],
        state: Option<&str>,
        is_addition: bool,
    ) -> bool {
        let server = state.map(|state| json!({"number": 2, "state": state}));
        let unrelated_learner = json!({"number": 9, "state": "learner"});
        let servers = Vec::from_iter(server.into_iter().chain([unrelated_learner]));
        let status = json!({"leader": leader, "voters": voters, "servers": servers});
        let status: MembershipStatus = serde_json::from_value(status).unwrap();
        status.is_change_finished(2, is_addition).unwrap()
    }

    #[test]
    fn change_is_finished_only_in_a_confirmed_state_and_whatever_else_is_pending() {
        assert!(!check_change(None, &[1], None, false));
        assert!(!check_change(Some(1), &[1, 2], Some("leaving"), false));
        assert!(!check_change(Some(1), &[1, 2], None, false));
        assert!(check_change(Some(1), &[1], None, false));
        assert!(!check_change(None, &[1, 2], Some("active"), true));
        assert!(!check_change(Some(1), &[1, 2], Some("joining"), true));
        assert!(check_change(Some(1), &[1, 2], Some("active"), true));
    }
}
