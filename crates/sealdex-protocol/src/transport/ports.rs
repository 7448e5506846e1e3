//! Port selection for clusters on one machine.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped server.
const PORT_RANGE: Range<u16> = 10_000..32_768;

/// Listens on a free loopback port that a process can bind again after a restart.
///
/// One process gets consecutive ports from a random start, so it never gets the port of one of its
/// own stopped servers.
pub fn bind_free_loopback_port() -> io::Result<TcpListener> {
    static NEXT_OFFSET: LazyLock<AtomicUsize> =
        LazyLock::new(|| rand::random_range(0..PORT_RANGE.len()).into());
    let bind_next_port = || {
        let offset = NEXT_OFFSET.fetch_add(1, Ordering::Relaxed) % PORT_RANGE.len();
        TcpListener::bind((Ipv4Addr::LOCALHOST, PORT_RANGE.start + offset as u16))
    };
    PORT_RANGE.into_iter().find_map(|_| bind_next_port().ok()).map_or_else(bind_next_port, Ok)
}
