//! The options of a test cluster.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result};
use serde_json::Value;

/// A value in a process's configuration file, written as `indexer.min_segment_pairs=0`.
#[derive(Clone, Debug)]
pub struct Setting {
    path: String,
    value: Value,
}

impl Setting {
    /// Creates the setting at `path`, whose field names are separated by periods.
    pub fn new(path: &str, value: impl Into<Value>) -> Self {
        Self { path: path.into(), value: value.into() }
    }

    pub(super) fn apply_to(&self, settings: &mut Value) {
        *self.path.split('.').fold(settings, |object, name| &mut object[name]) = self.value.clone();
    }
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (path, json) = text.split_once('=').context("expected PATH=JSON")?;
        Ok(Self::new(path, json.parse::<Value>()?))
    }
}

/// The shape of a cluster.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `sealdex` executable.
    pub binary: PathBuf,
    /// The number of founding servers.
    pub server_count: u16,
    /// The number of gateways.
    pub gateway_count: u16,
    /// How long a server is silent before its files are repaired elsewhere, if not the default.
    pub liveness_timeout_millis: Option<u64>,
    /// Changes to each server's `server.json`.
    pub server_settings: Vec<Setting>,
    /// Changes to each gateway's `gateway.json`. The last one for a path applies.
    pub gateway_settings: Vec<Setting>,
    /// Whether the gateways divide the indexes however small they are. That needs 4 servers and 3 gateways.
    pub is_partitioned: bool,
    /// Whether the relays keep everything that servers receive.
    pub is_recording: bool,
    /// Whether to try tmpfs and libfaketime, which full disks and clock jumps need.
    pub has_host_faults: bool,
    /// The size of each tmpfs.
    pub tmpfs_gib: u32,
    /// The master key, if not a new one.
    pub master_key_file: Option<PathBuf>,
}

impl ClusterOptions {
    /// Returns options for `server_count` servers and two gateways, with settings under which a small
    /// workload searches the servers' segments, truncates the log and installs snapshots.
    pub fn new(binary: impl Into<PathBuf>, server_count: u16) -> Self {
        Self {
            binary: binary.into(),
            server_count,
            gateway_count: 2,
            liveness_timeout_millis: None,
            server_settings: vec![Setting::new("log.snapshot_interval_bytes", 1 << 20)],
            gateway_settings: vec![
                Setting::new("indexer.min_segment_pairs", 0),
                Setting::new("indexer.resident_keyword_count", 2),
            ],
            is_partitioned: false,
            is_recording: false,
            has_host_faults: false,
            tmpfs_gib: 1,
            master_key_file: None,
        }
    }
}
