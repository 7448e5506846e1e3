//! What a container or a member records about its earlier versions, so that nothing has to infer it.
//! `containers/history.rs` maintains it.

use serde::{Deserialize, Serialize};

/// It needs cluster version 11.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    /// The `folder:` labels that a request has given to this member, and not its file.
    pub given_folders: Vec<String>,
    /// Whether this expanded message was stored whole before, so that its attachments are not new.
    pub was_whole: bool,
    /// The earlier bytes of this container whose held members it still has, oldest first. A restore
    /// keeps them, and an import does not.
    pub predecessors: Vec<Predecessor>,
    pub local: LocalHistory,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    /// The start of the SHA-256 of the earlier bytes.
    pub hash_prefix: [u8; 8],
    /// Whether the present bytes begin with those.
    pub is_extended: bool,
}

/// Refers to the log and the jobs of one cluster, so no export or backup has it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LocalHistory {
    /// The labels that requests added to this container while a job was open, each with the log
    /// index at which its request read the container.
    pub label_indexes: Vec<(String, u64)>,
    /// The protected labels that a restore has added to this container, until its members have them.
    pub gained_labels: Vec<String>,
    /// The job of the restore that stored this member below a stored container, or 0.
    pub restore_id: u64,
}

impl History {
    /// Returns the value for [`Version11Details::history`](super::layout::Version11Details).
    pub fn into_stored(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }
}
