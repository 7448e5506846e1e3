//! The catalog: which runs make up the index, and where their files are.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::SessionId;
use crate::{ObjectId, RunId, SegmentId, ServerId, Shard};

/// The sealed part of the index. A document is live in at most one run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// The number of publications so far.
    pub version: u64,
    /// Updates up to this index have left the tail.
    pub sealed_index: u64,
    /// The version of the last import. Later publications have changed no document.
    pub import_version: u64,
    /// The runs, oldest first.
    pub runs: Vec<Arc<Run>>,
    /// Encrypted deletion deltas, one for each of the last `deletions.len()` versions. Their union
    /// is the deletion set of every run.
    pub deletions: Vec<Envelope>,
}

impl Catalog {
    /// Iterates over the runs that have a segment.
    pub fn iter_segment_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.iter().filter(|run| run.has_segment())
    }

    /// Returns the run that `segment` indexes.
    pub fn find_segment(&self, segment: SegmentId) -> Option<&Arc<Run>> {
        self.iter_segment_runs().find(|run| run.segment.id == segment)
    }
}

/// An immutable set of document versions in one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// Stays the same when the segment is rebuilt.
    pub id: RunId,
    /// Contains the hash of every document in the run.
    pub shard: Shard,
    /// The catalog version that added the run.
    pub version: u64,
    /// Locates the records, and references their objects. It references no pack.
    pub descriptor: Envelope,
    /// The encrypted index of the records, or [`SegmentLayout::ABSENT`].
    pub segment: SegmentLayout,
}

impl Run {
    /// Whether servers store an index of the run. Gateways index a small run in memory instead.
    pub fn has_segment(&self) -> bool {
        self.segment.id != SegmentLayout::ABSENT.id
    }
}

/// An object that a command adds to the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    /// The session under which the fragments were stored. It must still be open.
    pub session: SessionId,
    /// Several commands may add the same object.
    pub object: ObjectId,
    /// Must be durable for the membership at the time of the command.
    pub layout: Arc<ObjectLayout>,
}

/// A message that only gateways can decrypt, with the objects that must exist as long as it does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Envelope {
    /// Padded, authenticated ciphertext.
    pub ciphertext: Bytes,
    /// The objects that the plaintext refers to.
    pub objects: Vec<ObjectId>,
}

impl std::fmt::Debug for Envelope {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (length, object_count) = (self.ciphertext.len(), self.objects.len());
        write!(formatter, "Envelope({length} bytes, {object_count} objects)")
    }
}

/// Where a segment is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentLayout {
    /// The file's name, and the scope of its keys.
    pub id: SegmentId,
    /// The file's size in bytes.
    pub length: u64,
    /// The servers that have fsynced the file. IDs that are no longer members do not count.
    pub replicas: Vec<ServerId>,
}

impl SegmentLayout {
    /// The layout of a run without a segment.
    pub const ABSENT: Self = Self { id: SegmentId([0; 16]), length: 0, replicas: Vec::new() };
}

/// How an object is erasure-coded, and where its fragments are stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectLayout {
    /// The object's size in bytes.
    pub length: u64,
    /// Distinguishes the encodings of one object, so that no fragment is ever overwritten.
    pub generation: u64,
    /// Any this many fragments restore the object.
    pub data_fragments: u16,
    /// For each fragment index, the server that has fsynced it.
    pub holders: Vec<Option<ServerId>>,
}

/// A stored file that the catalog can reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileId {
    /// The fragments of an object.
    Object(ObjectId),
    /// The replicas of a segment.
    Segment(SegmentId),
}
