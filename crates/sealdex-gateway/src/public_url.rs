//! The URL under which the cluster lists this gateway.

use std::net::{IpAddr, SocketAddr};

use sealdex_protocol::ServerAddress;
use tokio::net::UdpSocket;

use crate::config::GatewayConfig;

/// Returns the URL at which other machines reach a gateway that is bound to `address`.
pub(crate) async fn build_public_url(config: &GatewayConfig, mut address: SocketAddr) -> String {
    let scheme = if config.https.is_some() { "https" } else { "http" };
    // A loopback listener is reachable only from its own machine, directly or through a relay there.
    let is_reachable = |public_address: &&String| {
        !address.ip().is_loopback()
            || public_address.parse().is_ok_and(|relay: SocketAddr| relay.ip().is_loopback())
    };
    if let Some(public_address) = config.public_address.as_ref().filter(is_reachable) {
        return format!("{scheme}://{public_address}");
    }
    if address.ip().is_unspecified()
        && let Some(source_ip) = find_source_ip(address.ip(), &config.client.seeds).await
    {
        address.set_ip(source_ip);
    }
    format!("{scheme}://{address}")
}

/// Returns this machine's address on the route to the servers. Connecting a UDP socket sends nothing.
async fn find_source_ip(wildcard: IpAddr, seeds: &[ServerAddress]) -> Option<IpAddr> {
    let socket = UdpSocket::bind((wildcard, 0)).await.ok()?;
    for seed in seeds {
        if socket.connect(&seed.address).await.is_ok() {
            return Some(socket.local_addr().ok()?.ip().to_canonical());
        }
    }
    None
}
