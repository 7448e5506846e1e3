//! Port selection for clusters on one machine.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::net::TcpSocket;

const MIN_PORT: u16 = 10_000;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// Covers the defaults of the systems without that file.
const DEFAULT_EPHEMERAL_RANGE: RangeInclusive<u16> = 32_768..=u16::MAX;

/// A loopback TCP port that no other Sealdex process chooses while this value exists, even if the
/// port's server is stopped or does not listen yet.
pub struct ReservedPort {
    /// Where the server may listen.
    pub address: SocketAddr,
    /// The UDP port of the same number is a machine-wide lock that does not block a TCP listener.
    _lock: UdpSocket,
}

impl ReservedPort {
    /// Reserves a free port. One process gets consecutive ports from a random start, so it does
    /// not reuse a port that it has just released.
    pub fn reserve_any() -> io::Result<Self> {
        static PORTS: LazyLock<Vec<u16>> = LazyLock::new(|| {
            list_stable_ports(&std::fs::read_to_string(EPHEMERAL_RANGE_PATH).unwrap_or_default())
        });
        static NEXT_INDEX: LazyLock<AtomicUsize> =
            LazyLock::new(|| rand::random_range(0..PORTS.len()).into());
        let take_next_port = |_| PORTS[NEXT_INDEX.fetch_add(1, Ordering::Relaxed) % PORTS.len()];
        let mut ports = PORTS.iter().map(take_next_port);
        let reserved = ports.find_map(|port| Self::reserve_number(port).ok());
        reserved.map_or_else(|| Self::reserve_number(0), Ok)
    }

    /// Reserves `port`. Fails if it is reserved already or has a listener.
    pub fn reserve_number(port: u16) -> io::Result<Self> {
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
        let address = lock.local_addr()?;
        // The probe does not listen, so its copy in a process being spawned blocks no server.
        let probe = TcpSocket::new_v4()?;
        probe.set_reuseaddr(true)?;
        probe.bind(address)?;
        Ok(Self { address, _lock: lock })
    }
}

/// Returns the ports outside `ephemeral_range`, which no outgoing connection takes while their
/// server is stopped or starting.
fn list_stable_ports(ephemeral_range: &str) -> Vec<u16> {
    let mut bounds = ephemeral_range.split_whitespace().flat_map(str::parse::<u16>);
    let ephemeral = match (bounds.next(), bounds.next()) {
        (Some(first), Some(last)) => first..=last,
        _ => DEFAULT_EPHEMERAL_RANGE,
    };
    (MIN_PORT..=u16::MAX).filter(|port| !ephemeral.contains(port)).collect()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn port_is_unavailable_while_it_has_a_reservation_or_a_listener() {
        let reserved = ReservedPort::reserve_any().unwrap();
        let address = reserved.address;
        assert!(ReservedPort::reserve_number(address.port()).is_err());
        let _listener = TcpListener::bind(address).unwrap();
        drop(reserved);
        assert!(ReservedPort::reserve_number(address.port()).is_err());
    }

    #[test]
    fn ports_are_outside_the_configured_ephemeral_range() {
        assert_eq!(list_stable_ports("10002\t65534\n"), [10_000, 10_001, 65_535]);
        assert_eq!(list_stable_ports(""), Vec::from_iter(10_000..32_768));
    }
}
