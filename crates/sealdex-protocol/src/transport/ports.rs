//! Port selection for clusters on one machine.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

const MIN_PORT: u16 = 10_000;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// Covers the defaults of the systems without that file.
const DEFAULT_EPHEMERAL_RANGE: RangeInclusive<u16> = 32_768..=u16::MAX;

/// Listens on a free loopback port that a process can bind again after a restart.
///
/// One process gets consecutive ports from a random start, so it never gets the port of one of its
/// own stopped servers.
pub fn bind_free_loopback_port() -> io::Result<TcpListener> {
    static PORTS: LazyLock<Vec<u16>> = LazyLock::new(|| {
        list_stable_ports(&std::fs::read_to_string(EPHEMERAL_RANGE_PATH).unwrap_or_default())
    });
    static NEXT_INDEX: LazyLock<AtomicUsize> =
        LazyLock::new(|| rand::random_range(0..PORTS.len()).into());
    let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let take_next_port = |_| PORTS[NEXT_INDEX.fetch_add(1, Ordering::Relaxed) % PORTS.len()];
    let listener = PORTS.iter().map(take_next_port).find_map(|port| bind_port(port).ok());
    listener.map_or_else(|| bind_port(0), Ok)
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
    use super::*;

    #[test]
    fn ports_are_outside_the_configured_ephemeral_range() {
        assert_eq!(list_stable_ports("10002\t65534\n"), [10_000, 10_001, 65_535]);
        assert_eq!(list_stable_ports(""), Vec::from_iter(10_000..32_768));
    }
}
