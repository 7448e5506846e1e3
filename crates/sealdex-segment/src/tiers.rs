//! Groups the regions of a segment by how much a byte of memory saves them in disk reads.

use std::ops::Range;

use crate::format::blocks::{BLOCK_BYTES, PAYLOAD_BYTES, get_file_length};
use crate::format::layout::Layout;
use crate::request::Request;

/// Regions of a segment. A server keeps earlier tiers in memory first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryTier {
    /// The dictionary and the cross-tags, of which each lookup or probe reads a random block.
    Lookups,
    /// The heap, of which a scan reads a few ranges.
    Lists,
    /// The attachment and the text lists.
    Reads,
}

impl MemoryTier {
    /// Every tier, in order.
    pub const ALL: [Self; 3] = [Self::Lookups, Self::Lists, Self::Reads];

    /// Returns the ranges of the file of `layout` that form this tier.
    pub fn list_file_ranges(self, layout: &Layout) -> Vec<Range<usize>> {
        let locate = |payload: Range<usize>| {
            payload.start / PAYLOAD_BYTES * BLOCK_BYTES..get_file_length(payload.end)
        };
        let ranges = match self {
            Self::Lookups => [locate(0..layout.heap.start), locate(layout.cross_tags.clone())],
            Self::Lists => [locate(layout.heap.start..layout.cross_tags.start), 0..0],
            Self::Reads => {
                [locate(layout.attachment.clone()).start..layout.get_file_length(), 0..0]
            }
        };
        ranges.into_iter().filter(|range| !range.is_empty()).collect()
    }

    /// Returns the last tier that any of the concatenated `requests` reads.
    pub fn from_requests(mut requests: &[u8]) -> Self {
        // An evaluation stops at a malformed request too.
        let requests = std::iter::from_fn(|| Request::parse(&mut requests).ok());
        let tiers = requests.map(|request| match request {
            Request::Summary | Request::Probe(_) => Self::Lookups,
            Request::Scan(_) => Self::Lists,
            _ => Self::Reads,
        });
        tiers.max().unwrap_or(Self::Lookups)
    }
}
