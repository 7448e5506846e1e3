//! Estimates the peak memory of builds and scans. `journal/decisions/updates/imports.md` has the measurements.

use sealdex_protocol::limits::OBJECT_BYTES;

use crate::snapshot::RunView;

/// Bytes that a segment build allocates for each unit of weight, without its output.
pub(super) const BUILD_BYTES_PER_WEIGHT: u64 = 56;
/// Bytes of a segment's file for each unit of weight.
const FILE_BYTES_PER_WEIGHT: u64 = 74;
/// Bytes of the vectors that refer to one record.
const BYTES_PER_DOCUMENT: u64 = 256;
/// The objects that a task is reading, filling, encoding or sending.
const MAX_CONTENT_BYTES: u64 = 24 * OBJECT_BYTES as u64;

/// What a task reads.
#[derive(Clone, Copy, Default)]
pub(super) struct InputSize {
    pub document_count: u64,
    pub weight: u64,
    /// Without the contents that go into objects.
    pub record_bytes: u64,
    pub content_bytes: u64,
}

impl InputSize {
    pub fn from_run(RunView { run, descriptor, .. }: &RunView) -> Self {
        let document_count = descriptor.document_count.into();
        let content_objects = run.descriptor.objects.len().saturating_sub(descriptor.data.0.len());
        Self {
            document_count,
            weight: super::policy::get_weight(document_count, descriptor.count_weighted_pairs()),
            record_bytes: descriptor.count_record_bytes(),
            content_bytes: (content_objects * OBJECT_BYTES) as u64,
        }
    }

    /// Records exist twice while they are joined after a read, or laid out for a write.
    pub fn estimate_record_memory(self) -> u64 {
        2 * self.record_bytes + BYTES_PER_DOCUMENT * self.document_count
    }

    /// The phases of a build add up, because the allocator returns their memory late. At most
    /// `buffer_bytes` of a segment's file are in memory.
    pub fn estimate_build_memory(self, buffer_bytes: u64) -> u64 {
        self.estimate_record_memory()
            + self.record_bytes
            + BUILD_BYTES_PER_WEIGHT * self.weight
            + buffer_bytes.min(FILE_BYTES_PER_WEIGHT * self.weight)
            + MAX_CONTENT_BYTES.min(3 * self.content_bytes)
    }
}

impl std::iter::Sum for InputSize {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |sum, size| Self {
            document_count: sum.document_count + size.document_count,
            weight: sum.weight + size.weight,
            record_bytes: sum.record_bytes + size.record_bytes,
            content_bytes: sum.content_bytes + size.content_bytes,
        })
    }
}
