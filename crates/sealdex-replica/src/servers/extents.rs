//! Byte strings that are stored as ranges of objects.

use std::ops::Range;

use sealdex_protocol::ObjectId;
use serde::{Deserialize, Serialize};

/// A range of an object's plaintext.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// The object that has the bytes.
    pub object: ObjectId,
    /// Byte offsets into its plaintext.
    pub range: Range<u64>,
}

/// The concatenation of extents.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extents(pub Vec<Extent>);

impl Extent {
    /// Returns the length in bytes.
    #[inline]
    pub fn get_length(&self) -> u64 {
        self.range.end - self.range.start
    }
}

impl Extents {
    /// Returns the total length in bytes.
    #[inline]
    pub fn get_length(&self) -> u64 {
        self.0.iter().map(Extent::get_length).sum()
    }

    /// Iterates over the object of each extent.
    pub fn iter_objects(&self) -> impl Iterator<Item = ObjectId> {
        self.0.iter().map(|extent| extent.object)
    }

    /// Appends `other`, and joins extents that are adjacent in one object.
    pub fn append_extents(&mut self, other: Self) {
        for extent in other.0 {
            match self.0.last_mut() {
                Some(last)
                    if last.object == extent.object && last.range.end == extent.range.start =>
                {
                    last.range.end = extent.range.end;
                }
                _ => self.0.push(extent),
            }
        }
    }

    /// Returns the extents of up to `length` bytes from `offset`.
    pub fn slice(&self, mut offset: u64, mut length: u64) -> Self {
        let mut selected = Vec::new();
        for extent in &self.0 {
            let skipped = offset.min(extent.get_length());
            let taken = length.min(extent.get_length() - skipped);
            if taken > 0 {
                let start = extent.range.start + skipped;
                selected.push(Extent { object: extent.object, range: start..start + taken });
            }
            offset -= skipped;
            length -= taken;
        }
        Self(selected)
    }
}
