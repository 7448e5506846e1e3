//! Finds the gateways and the API key: from options, the environment or a local cluster.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use reqwest::Url;
use sealdex_api::is_loopback_host;
use serde::Deserialize;

use super::gateway::{ConnectionSettings, GatewayClient};

#[derive(Clone, clap::Args)]
pub struct ConnectionArguments {
    /// Gateway addresses, separated by commas [default: those of the local cluster]
    #[arg(long, env = "SEALDEX_URL", global = true, help_heading = "Connection")]
    url: Option<String>,
    /// The API key. Prefer the variable: other users of a machine can read arguments
    #[arg(long, env = "SEALDEX_API_KEY", global = true, help_heading = "Connection")]
    #[arg(hide_env_values = true)]
    api_key: Option<String>,
    /// PEM certificates to trust instead of the system's
    #[arg(long, env = "SEALDEX_CA_FILE", global = true, help_heading = "Connection")]
    ca_file: Option<PathBuf>,
    /// The --data-dir of a `sealdex local` cluster to use without --url
    #[arg(long, env = "SEALDEX_CLUSTER_DIR", global = true, help_heading = "Connection")]
    pub cluster_dir: Option<PathBuf>,
    /// How long a failed request is retried [default: 20, but 0 until a gateway has answered, and
    /// 600 if `add` finds it overloaded]
    #[arg(long, env = "SEALDEX_RETRY_SECONDS", global = true, help_heading = "Connection")]
    retry_seconds: Option<u64>,
}

/// The fields of `cluster.json` that a client needs.
#[derive(Deserialize)]
struct LocalCluster {
    api_key_file: PathBuf,
    gateways: Vec<LocalGateway>,
}

#[derive(Deserialize)]
struct LocalGateway {
    url: String,
}

/// The directory of `sealdex local` without `--data-dir`.
pub fn get_default_local_directory() -> Result<PathBuf> {
    let home = std::env::home_dir().context("no home directory\nhint: set HOME")?;
    Ok(home.join(".local/share/sealdex/local"))
}

impl ConnectionArguments {
    pub fn connect(&self) -> Result<GatewayClient> {
        let retry_timeout = self.retry_seconds.map(Duration::from_secs);
        Ok(GatewayClient::new(&self.resolve()?)?.with_retry_timeout(retry_timeout))
    }

    pub fn resolve(&self) -> Result<ConnectionSettings> {
        let given_urls = self.url.iter().flat_map(|urls| urls.split([',', ' ']));
        let mut urls: Vec<String> =
            given_urls.filter(|url| !url.is_empty()).map(parse_url).collect::<Result<_>>()?;
        if urls.is_empty() {
            urls.extend(self.read_local_cluster()?.gateways.into_iter().map(|gateway| gateway.url));
        }
        let api_key = match &self.api_key {
            Some(api_key) if !api_key.is_empty() => api_key.clone(),
            _ => self.read_local_api_key(&urls)?,
        };
        let api_key =
            api_key.trim_start_matches(sealdex_process::files::BYTE_ORDER_MARK).trim().to_owned();
        Ok(ConnectionSettings { urls, api_key, ca_file: self.ca_file.clone() })
    }

    fn read_local_cluster(&self) -> Result<LocalCluster> {
        let directory = self.cluster_dir.clone().map_or_else(get_default_local_directory, Ok)?;
        let path = directory.join("cluster.json");
        let json = fs::read(&path).map_err(|error| {
            anyhow!(
                "no cluster found: cannot read {}: {error}\n\
                 hint: start one with `sealdex local`, or set SEALDEX_URL and SEALDEX_API_KEY",
                path.display()
            )
        })?;
        serde_json::from_slice(&json).with_context(|| format!("cannot parse {}", path.display()))
    }

    /// The local cluster's key is sent only to that cluster's gateways.
    fn read_local_api_key(&self, urls: &[String]) -> Result<String> {
        let cluster = self.read_local_cluster().ok().filter(|cluster| {
            urls.iter().all(|url| cluster.gateways.iter().any(|gateway| gateway.url == *url))
        });
        let path = cluster.context("no API key\nhint: set SEALDEX_API_KEY")?.api_key_file;
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }
}

fn parse_url(text: &str) -> Result<String> {
    let Some(url) = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"))
    else {
        bail!("invalid gateway URL {text:?}\nhint: write it like http://127.0.0.1:7700");
    };
    ensure!(
        url.host_str().is_some_and(is_loopback_host) || url.scheme() == "https",
        "{text} would receive the API key and documents unencrypted\n\
         hint: use https:// for a gateway that is not on loopback"
    );
    ensure!(
        url.query().is_none() && url.fragment().is_none(),
        "the gateway URL {text:?} has a query or a fragment\nhint: remove everything from ? or # on"
    );
    Ok(url.as_str().trim_end_matches('/').to_owned())
}

#[cfg(test)]
mod tests {
    use super::parse_url;

    #[test]
    fn accepts_plain_http_only_on_loopback() {
        assert_eq!(parse_url("HTTP://LocalHost:7700/").unwrap(), "http://localhost:7700");
        assert!(parse_url("http://[::1]:7700").is_ok());
        assert!(parse_url("https://search.example").is_ok());
        assert!(parse_url("http://search.example").is_err());
        assert!(parse_url("localhost:7700").is_err());
    }
}
