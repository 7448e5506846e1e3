//! Selects the version of a connection's messages during its TLS handshake (ALPN).

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::{AlertDescription, CommonState};
use sealdex_protocol::version::Version;

const PREFIX: &str = "sealdex/";
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the protocol names of `versions`, latest first. The answering end selects the first of
/// its own names that the calling end has too.
pub(crate) fn list_protocol_names(versions: RangeInclusive<Version>) -> Vec<Vec<u8>> {
    let numbers = (versions.start().0..=versions.end().0).rev();
    numbers.map(|number| format!("{PREFIX}{number}").into_bytes()).collect()
}

/// Returns the version that the handshake of `connection` has selected.
pub(crate) fn get_version(connection: &CommonState) -> io::Result<Version> {
    let name = connection.alpn_protocol().and_then(|name| str::from_utf8(name).ok());
    let number = name.and_then(|name| name.strip_prefix(PREFIX)?.parse().ok());
    number.map(Version).ok_or_else(create_mismatch_error)
}

/// Names the cause if a handshake has failed for lack of a common version.
pub(crate) fn describe_handshake_error(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => create_mismatch_error(),
        _ => error,
    }
}

/// Logs at most one refusal in [`WARNING_INTERVAL`], because the peer retries many times a second.
pub(crate) fn warn_of_refusal(address: SocketAddr, error: &io::Error) {
    static LAST_WARNING: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last_warning = LAST_WARNING.lock();
    if last_warning.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
        *last_warning = Some(Instant::now());
        tracing::warn!("refused the peer at {address}: {error}");
    }
}

fn create_mismatch_error() -> io::Error {
    let (first, last) = Version::SUPPORTED.into_inner();
    let message = format!(
        "it runs another release, which supports none of the protocol versions {first} to {last}"
    );
    io::Error::new(io::ErrorKind::Unsupported, message)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;
    use crate::tls::{CertificateAuthority, get_server_name};

    /// Returns what the calling and the answering end conclude from their handshake.
    async fn negotiate_version(
        caller_names: Vec<Vec<u8>>,
        callee_names: Vec<Vec<u8>>,
    ) -> [Result<u32, String>; 2] {
        let identity = CertificateAuthority::generate().unwrap().issue_server(7).unwrap();
        let mut caller_config = identity.build_client_config().unwrap();
        Arc::make_mut(&mut caller_config).alpn_protocols = caller_names;
        let mut callee_config = identity.build_server_config().unwrap();
        Arc::make_mut(&mut callee_config).alpn_protocols = callee_names;
        let (caller, callee) = tokio::io::duplex(1 << 16);
        let (connected, accepted) = tokio::join!(
            TlsConnector::from(caller_config).connect(get_server_name(7), caller),
            TlsAcceptor::from(callee_config).accept(callee),
        );
        let results = [
            connected.and_then(|stream| get_version(stream.get_ref().1)),
            accepted.and_then(|stream| get_version(stream.get_ref().1)),
        ];
        results.map(|result| match result {
            Ok(version) => Ok(version.0),
            Err(error) => Err(describe_handshake_error(error).to_string()),
        })
    }

    fn list_names(first: u32, last: u32) -> Vec<Vec<u8>> {
        list_protocol_names(Version(first)..=Version(last))
    }

    #[tokio::test]
    async fn handshake_selects_the_latest_common_version() {
        for ((first, last), expected) in [((10, 10), 10), ((10, 11), 11), ((11, 14), 12)] {
            let (own, other) = (list_names(10, 12), list_names(first, last));
            let expected = [Ok(expected), Ok(expected)];
            assert_eq!(negotiate_version(own.clone(), other.clone()).await, expected);
            assert_eq!(negotiate_version(other, own).await, expected);
        }
    }

    #[tokio::test]
    async fn both_ends_name_the_lack_of_a_common_version() {
        let expected = Err(create_mismatch_error().to_string());
        for other in [list_names(9, 9), list_names(13, 14), Vec::new()] {
            for result in negotiate_version(other, list_names(10, 12)).await {
                assert_eq!(result, expected);
            }
        }
    }
}
