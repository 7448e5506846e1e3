//! The configuration of a client.

use std::num::NonZeroUsize;

use sealdex_protocol::{ClusterId, ServerAddress};
use sealdex_scheme::keys::MasterKey;
use sealdex_scheme::segment::BuildOptions;
use sealdex_transport::tls::TlsIdentity;
use serde::{Deserialize, Serialize};

/// Everything that a client needs to use a cluster.
#[derive(Clone)]
pub struct ClientConfig {
    /// The cluster's ID, which is an input of every key.
    pub cluster_id: ClusterId,
    /// Some of the servers. The client learns the others from them.
    pub seeds: Vec<ServerAddress>,
    /// A gateway certificate of the cluster.
    pub tls: TlsIdentity,
    /// The memory for requests and background work. `None` is 60% of what the process may use.
    pub memory_budget_bytes: Option<usize>,
    /// The key under which the cluster's data is encrypted.
    pub master_key: MasterKey,
    /// Settings of the background seals and merges.
    pub indexer: IndexerConfig,
}

/// Settings of the background work.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IndexerConfig {
    /// Whether this client seals, merges and rebuilds by itself. At least one client must.
    pub enabled: bool,
    /// A deleted or replaced document leaves the servers' files within this time.
    pub purge_deadline_seconds: u64,
    /// An import spools up to this many bytes to the disk before it builds and publishes them.
    pub import_chunk_bytes: u64,
    /// A seal, merge or import of fewer keyword-document pairs builds no segment. Every client
    /// indexes its documents in memory instead.
    pub min_segment_pairs: u64,
    /// Every client holds the lists of at least this many of the commonest keywords, and servers see no
    /// search of them. Fewer need less memory, and make searches move more bytes and reveal more.
    /// A large collection of texts has twice as many. With 0, servers hold every list.
    pub resident_keyword_count: usize,
    /// Clients also hold the list of each keyword with this many documents. A list on the servers can
    /// grow to twice as many before it moves.
    pub max_stored_list_documents: u64,
    /// An interrupted job expires once this client has seen no attempt of it for this long.
    pub job_expiry_seconds: u64,
    /// The bytes that this client reads and writes to give replaced disks and added servers their fragments.
    pub rebalancing_bytes_per_second: u64,
    /// For tests: gateways divide the indexes above this size, instead of above their share of the
    /// memory budget.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition_threshold_bytes: Option<u64>,
    /// For tests: makes the whole cluster remember only this many commands, until a client sets
    /// another number. Under load, a small one refuses many updates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deduplication_window: Option<u64>,
    /// For tests: a container's change commits at most this many members at once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_batch_members: Option<NonZeroUsize>,
}

impl Default for IndexerConfig {
    fn default() -> Self {
        Self {
            enabled: true,
            purge_deadline_seconds: 24 * 3600,
            import_chunk_bytes: 128 << 30,
            min_segment_pairs: 1_000_000,
            resident_keyword_count: BuildOptions::default().resident_keyword_count,
            max_stored_list_documents: BuildOptions::default().max_stored_list_documents,
            job_expiry_seconds: 24 * 3600,
            rebalancing_bytes_per_second: 100_000_000,
            partition_threshold_bytes: None,
            deduplication_window: None,
            max_batch_members: None,
        }
    }
}

impl IndexerConfig {
    /// Returns how long a reader can keep the files of a replaced catalog. That is half of the least
    /// time that the schedule of merges leaves before the purge deadline.
    pub(crate) fn get_max_pin_age(&self) -> std::time::Duration {
        std::time::Duration::from_secs(self.purge_deadline_seconds) / 16
    }

    pub(crate) fn get_build_options(&self) -> BuildOptions {
        BuildOptions {
            resident_keyword_count: self.resident_keyword_count,
            max_stored_list_documents: self.max_stored_list_documents,
            ..BuildOptions::default()
        }
    }
}
