//! The `host:port` of a server or gateway.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// A validated DNS name or IP address with a port.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    /// An IPv6 address has no brackets here.
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    /// Returns what a process that is reached at this address listens on by default.
    pub fn to_listen_address(&self) -> Self {
        match self.host.parse() {
            _ if self.is_loopback() => self.clone(),
            Ok(IpAddr::V6(_)) => SocketAddr::from((Ipv6Addr::UNSPECIFIED, self.port)).into(),
            _ => SocketAddr::from((Ipv4Addr::UNSPECIFIED, self.port)).into(),
        }
    }

    /// Returns the URL of a gateway at this address. Off loopback, gateways serve HTTPS.
    pub fn to_gateway_url(&self) -> String {
        format!("{}://{self}", if self.is_loopback() { "http" } else { "https" })
    }

    /// Parses an address that other machines connect to.
    pub fn parse_advertised(text: &str) -> Result<Self> {
        let address: Self = text.parse()?;
        let is_wildcard = address.host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified());
        ensure!(!is_wildcard, "peers cannot connect to {}: use the machine's name", address.host);
        Ok(address)
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim().to_ascii_lowercase();
        let (host, port) = text.rsplit_once(':').context("expected HOST:PORT")?;
        let port: NonZeroU16 = port.parse().context("expected a port from 1 to 65535")?;
        if let Ok(address) = text.parse::<SocketAddr>() {
            return Ok(address.into());
        }
        let is_name =
            host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        ensure!(is_name && !host.is_empty(), "{host:?} is neither a DNS name nor an IP address");
        Ok(Self { host: host.into(), port: port.get() })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.parse() {
            Ok(ip) => SocketAddr::new(ip, self.port).fmt(formatter),
            Err(_) => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_string(), port: address.port() }
    }
}

impl TryFrom<String> for Address {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_addresses_use_http() -> Result<()> {
        for (text, expected_listen_address, expected_url) in [
            ("127.0.0.1:80", "127.0.0.1:80", "http://127.0.0.1:80"),
            ("[::1]:80", "[::1]:80", "http://[::1]:80"),
            (" Host1.Example:80", "0.0.0.0:80", "https://host1.example:80"),
            ("[2001:db8::1]:80", "[::]:80", "https://[2001:db8::1]:80"),
        ] {
            let address = Address::parse_advertised(text)?;
            assert_eq!(address.to_listen_address().to_string(), expected_listen_address);
            assert_eq!(address.to_gateway_url(), expected_url);
        }
        Ok(())
    }

    #[test]
    fn malformed_addresses_are_rejected() {
        for text in ["host1", "host1:0", "host1:70000", ":80", "http://host1:80", "0.0.0.0:80"] {
            assert!(Address::parse_advertised(text).is_err(), "{text} was accepted");
        }
    }
}
