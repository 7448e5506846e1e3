//! The options of a test cluster.

use std::path::PathBuf;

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
    /// The gateways' setting. The workloads are too small to get a segment with the product's default.
    pub min_segment_pairs: u64,
    /// Whether the relays keep everything that servers receive.
    pub is_recording: bool,
    /// Whether to try tmpfs and libfaketime, which full disks and clock jumps need.
    pub has_host_faults: bool,
    /// The size of each tmpfs.
    pub tmpfs_gib: u32,
    /// The master key, if not a new one.
    pub master_key_file: Option<PathBuf>,
    /// The gateways' `indexer.import_chunk_bytes`, if not the default.
    pub import_chunk_bytes: Option<u64>,
}

impl ClusterOptions {
    /// Returns options for `server_count` servers and two gateways.
    pub fn new(binary: impl Into<PathBuf>, server_count: u16) -> Self {
        Self {
            binary: binary.into(),
            server_count,
            gateway_count: 2,
            liveness_timeout_millis: None,
            min_segment_pairs: 0,
            is_recording: false,
            has_host_faults: false,
            tmpfs_gib: 1,
            master_key_file: None,
            import_chunk_bytes: None,
        }
    }
}
