//! Port selection for clusters on one machine.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped server.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const MAX_ATTEMPTS: usize = 1000;

/// Listens on a free loopback port that a process can bind again after a restart.
pub fn bind_free_loopback_port() -> io::Result<TcpListener> {
    let bind_random_port =
        || TcpListener::bind((Ipv4Addr::LOCALHOST, rand::random_range(PORT_RANGE)));
    (1..MAX_ATTEMPTS).find_map(|_| bind_random_port().ok()).map_or_else(bind_random_port, Ok)
}
