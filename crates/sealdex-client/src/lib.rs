//! The Rust API of Sealdex. A [`Client`] holds the master key, talks to the servers directly, and
//! keeps no durable state. The gateway is this library behind HTTP.
//!
//! ```
//! use sealdex_client::{Body, Client, ClientConfig, Document, MasterKey, SearchRequest};
//!
//! # #[tokio::main]
//! # async fn main() -> sealdex_client::Result<()> {
//! // In a deployment, these values come from a gateway's bundle.
//! let servers = sealdex_testkit::InProcessCluster::start(3).await;
//! let client = Client::connect(ClientConfig {
//!     cluster_id: servers.cluster_id(),
//!     seeds: servers.seeds(),
//!     tls: servers.gateway_identity(),
//!     memory_budget_bytes: None,
//!     master_key: MasterKey::generate(),
//!     indexer: Default::default(),
//! })
//! .await?;
//!
//! let body = Body::Text("The supplier invokes force majeure.".into());
//! let keywords = vec!["client:acme".into()];
//! client.put_document(Document { id: "letter-1".into(), keywords, body }).await?;
//!
//! let keywords = vec!["Client:Acme".into(), "majeure".into()];
//! let mut results = client.search(SearchRequest { keywords, ..Default::default() }).await?;
//! assert_eq!(results.collect_ids().await?, ["letter-1"]);
//! # Ok(())
//! # }
//! ```

mod access_check;
mod arrival;
mod attempt;
mod client;
mod cluster;
mod cluster_version;
mod compression;
mod config;
mod containers;
mod content_check;
mod content_reads;
mod document;
mod drives;
mod error;
mod file_entry;
mod formula;
mod gateway_list;
mod gateway_services;
mod holds;
mod indexer;
mod jobs;
mod key_rotation;
mod limits;
mod membership;
mod memory;
mod ownership;
mod packs;
mod partial_matches;
mod peers;
mod read;
mod record;
mod reindex;
mod report;
mod restore;
mod restriction;
mod saved_searches;
mod scan;
mod search;
mod settings;
mod snapshot;
mod status;
mod task_failures;
#[cfg(test)]
mod tests;
mod time_zone;
mod tombstones;
mod update;
mod update_cache;
mod upgrade;
mod verify;

pub use arrival::Arrival;
pub use attempt::{Attempt, NextStep, RequestDigest};
pub use client::{Client, GatewayOptions, StartingGateway};
pub use cluster::HeadTransport;
pub use config::{ClientConfig, IndexerConfig};
pub use containers::{
    ContainerSplit, ContentAccess, DocumentRole, ImportedContainers, MAX_CONCURRENT_MEMBERS,
    MemberSummary, SplitMember, build_member_query, build_relative_query,
};
pub use content_check::ContentCheck;
pub use document::{
    Body, BodyKind, Content, Document, Operation, QUARANTINE_LABEL, StoredAnalysis,
    build_unverified_label,
};
pub use drives::{EntrySource, FileEntries, FilePut, RecordedFile, StoredFile};
pub use error::{Error, Result};
pub use file_entry::EntryAttribute;
pub use gateway_list::GatewaySummary;
pub use holds::{Format1Hold, Format3Hold, Hold, HoldExemption, RESTORED_SUFFIX, RestoredHolds};
pub use indexer::{BatchImporter, EncodedDocuments, Importer, KeptLabels, StalledTask};
pub use jobs::{
    BackgroundJob, Job, JobKind, JobStatus, JobSummary, JobTask, JobWorker, Progress, SingleSteps,
};
pub use key_rotation::KeyStatus;
pub use memory::{MemoryAccount, MemoryBudget, MemoryReservation, MemoryShare};
pub use ownership::GatewayIndexStatus;
pub use peers::{PeerCall, PeerRequest};
pub use read::StoredDocument;
pub use record::build_source_query;
pub use record::relation::{FamilyRole, MAX_CONTAINER_ID_BYTES, MAX_FAMILY_CONTAINER_ID_BYTES};
pub use reindex::Reindexing;
pub use report::{GroupedCounts, HitCounts, TermReport};
pub use restriction::{KeywordSet, Restriction, SharedSets, WallLabels};
pub use saved_searches::{MatchDigest, NewMatches, SavedSearch, SavedSearchName};
pub use scan::{Scan, ScanPart, ScannedRecords};
pub use sealdex_replica::{AcceptedLoss, Error as ReplicaError, Recovery, WaitingServer};
pub use sealdex_scheme::keys::MasterKey;
pub use search::{
    Duplicates, FacetCount, FacetRequest, Facets, FieldOrder, IdBatch, LargeSearchLimit,
    MatchedVersion, SearchRequest, SearchResults, SortOrder, TraceMessage,
};
pub use settings::{Setting, SettingsSnapshot};
pub use snapshot::CapturedSnapshot;
pub use status::{
    ClusterStatus, ContentStatus, PendingRebalancing, PendingRepairs, ServerSummary, WaitSummary,
};
pub use task_failures::{FailingTask, TaskFailures};
pub use tombstones::Tombstone;
pub use update::{Condition, LabelChange, MatchChange, QueryUpdate, Relabeled, VersionSet};
pub use verify::VerifyReport;
