//! What a process can wait for, and its report of long waits.

use serde::{Deserialize, Serialize};

macro_rules! define_reasons {
    ($($variant:ident: $name:literal, $description:literal;)*) => {
        /// What a request or a task waits for. One wait can contain others.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum WaitReason {
            $(#[doc = $description] $variant,)*
        }

        impl WaitReason {
            /// Every reason, in the order of its discriminant.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the name in the status, the metrics and the log.
            pub fn get_name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// Returns the object of "waits for".
            pub fn get_description(self) -> &'static str {
                match self { $(Self::$variant => $description,)* }
            }
        }
    };
}

// Those before `Admission` are the servers', whose discriminants are in messages.
define_reasons! {
    LogSync: "log_sync", "the fsync of its log";
    Replication: "replication", "a majority of the servers to store a log entry";
    FileRead: "file_read", "its disk to read a file";
    FileWrite: "file_write", "its disk to write a file";
    Paging: "paging", "its disk to read an index that is not in memory";
    Admission: "admission", "the turn of a request in its queue";
    Memory: "memory", "memory of its budget";
    Batch: "batch", "a batch of searches";
    Barrier: "barrier", "the leader and a majority of the servers to confirm the log";
    Snapshot: "snapshot", "the latest updates to be loaded";
    IndexLoad: "index_load", "the tables and indexes of segments to be loaded";
    SearchRound: "search_round", "servers to answer a search";
    LargeSearchPermit: "large_search_permit", "other large searches to end";
    GatewayCall: "gateway_call", "another gateway to answer";
    Hits: "hits", "the records and excerpts of hits";
    ObjectRead: "object_read", "servers to send records or contents";
    ObjectWrite: "object_write", "servers to store records or contents";
    Commit: "commit", "the leader to commit a command";
    Acknowledgment: "acknowledgment", "its disk and the other gateways to record the log's head";
    AuditLog: "audit_log", "the fsync of its audit log";
    Pause: "pause", "a core, or the end of a pause of the process";
    Other: "other", "the computation of a search, or the body of its request";
}

impl WaitReason {
    /// Returns the reasons of servers, and those of gateways.
    pub fn split_by_role() -> (&'static [Self], &'static [Self]) {
        Self::ALL.split_at(Self::Admission as usize)
    }
}

/// The waits of one process for one reason that have taken a second or more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongWaits {
    pub reason: WaitReason,
    /// Those that have ended since the process started.
    pub ended_count: u64,
    /// Those that have not ended.
    pub running_count: u64,
    /// The duration of the oldest running one. Without any, the longest of those that ended last.
    pub duration_ms: u64,
    /// The time since the end of that one.
    pub age_seconds: u64,
}
