//! The bytes of a [`ClusterState`], which checkpoints hash. They depend only on the state and its
//! version, never on the release that encodes it.
//!
//! ```text
//! version 9  =                index version_9_fields
//! version 10 = MARKER version index version_9_fields version_10_fields objects
//! ```
//!
//! From version 10, the object table among the version 9 fields is empty.

use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::ClusterState;
use super::object_table::CompactTable;
use crate::codec::{VERSION_MARKER, read_field, read_version};
use crate::version::Version;

const MAX_FIELD_COUNT: usize = 6;

/// Selects the derived encoding, which skips the fields of later versions.
#[derive(Serialize)]
struct BorrowedVersion9Fields<'a>(#[serde(with = "ClusterState")] &'a ClusterState);

#[derive(Deserialize)]
struct Version9Fields(#[serde(with = "ClusterState")] ClusterState);

impl Serialize for ClusterState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.version < Version::V10 {
            return (self.index, BorrowedVersion9Fields(self)).serialize(serializer);
        }
        let mut state = self.clone();
        let objects = CompactTable(std::mem::take(&mut state.objects));
        let fields = BorrowedVersion9Fields(&state);
        (VERSION_MARKER, self.version, self.index, fields, &self.added, objects)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ClusterState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_FIELD_COUNT, StateVisitor)
    }
}

struct StateVisitor;

impl<'de> Visitor<'de> for StateVisitor {
    type Value = ClusterState;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a cluster state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<ClusterState, A::Error> {
        let (version, index) = match read_field(&mut fields)? {
            VERSION_MARKER => (read_version(&mut fields)?, read_field(&mut fields)?),
            index => (Version::V9, index),
        };
        let Version9Fields(state) = read_field(&mut fields)?;
        if version < Version::V10 {
            return Ok(ClusterState { index, version, ..state });
        }
        let added = read_field(&mut fields)?;
        let CompactTable(objects) = read_field(&mut fields)?;
        Ok(ClusterState { index, version, added, objects, ..state })
    }
}
