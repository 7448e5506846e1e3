//! Times the start of an additional gateway process.

use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use super::interface::{Call, Interface, create_command};
use crate::http::GatewayPool;
use crate::{BenchError, GatewaySettings};

pub(super) const FIRST_SEARCH: Call =
    Call::Search { keywords: &["client:100", "term100"], limit: None };

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Starts a gateway from `bundle` on a free loopback port, and stops it after its first answer.
pub(super) async fn time_gateway_start(
    bundle: &Path,
    settings: &GatewaySettings,
    data_directory: &Path,
) -> Result<Duration, BenchError> {
    let describe_error = |error: std::io::Error| BenchError::Command(error.to_string());
    let address = TcpListener::bind("127.0.0.1:0").and_then(|listener| listener.local_addr());
    let address = address.map_err(describe_error)?.to_string();
    let scheme = if settings.urls[0].starts_with("https:") { "https" } else { "http" };
    let settings =
        GatewaySettings { urls: vec![format!("{scheme}://{address}")], ..settings.clone() };
    let interface = Interface::Http(GatewayPool::new(&settings, 1)?);
    let mut command = create_command()?;
    command
        .arg("gateway")
        .arg(bundle)
        .args(["--listen", &address, "--data-dir"])
        .arg(data_directory);
    command.env("SEALDEX_LOG", "error").stdout(Stdio::null()).kill_on_drop(true);

    let start = Instant::now();
    let mut child = command.spawn().map_err(describe_error)?;
    while let Err(error) = interface.execute_call(FIRST_SEARCH).await {
        if start.elapsed() > START_TIMEOUT || child.try_wait().map_err(describe_error)?.is_some() {
            return Err(error);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(start.elapsed())
}
