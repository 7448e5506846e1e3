//! Estimates the peak memory of builds and scans. `journal/decisions/updates/imports.md` has the measurements.

use sealdex_protocol::limits::OBJECT_BYTES;

use crate::snapshot::RunView;

/// Bytes that a segment build allocates for each unit of weight, without its output.
pub(super) const BUILD_BYTES_PER_WEIGHT: u64 = 56;
/// Bytes of a segment's file for each unit of weight.
const FILE_BYTES_PER_WEIGHT: u64 = 74;
/// Bytes of the vectors that refer to one record.
const BYTES_PER_DOCUMENT: u64 = 256;
/// The allocator returns freed memory after a second, in which a build allocates about this much.
const MAX_LINGERING_BYTES: u64 = 256 << 20;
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
        self.estimate_resident_memory() + self.record_bytes
    }

    /// A build first holds two more copies of its records, then its index, and then its file, of
    /// which at most `buffer_bytes` are in memory.
    pub fn estimate_build_memory(self, buffer_bytes: u64) -> u64 {
        let index_bytes = BUILD_BYTES_PER_WEIGHT * self.weight;
        let other_bytes = 2 * self.record_bytes + self.estimate_buffer_memory(buffer_bytes);
        self.estimate_resident_memory()
            + index_bytes.max(other_bytes)
            + index_bytes.min(other_bytes).min(MAX_LINGERING_BYTES)
            + MAX_CONTENT_BYTES.min(3 * self.content_bytes)
    }

    /// Returns what an import's part holds from the end of its builds until its publication.
    pub fn estimate_upload_memory(self, buffer_bytes: u64) -> u64 {
        self.estimate_resident_memory() + self.estimate_buffer_memory(buffer_bytes)
    }

    fn estimate_resident_memory(self) -> u64 {
        self.record_bytes + BYTES_PER_DOCUMENT * self.document_count
    }

    fn estimate_buffer_memory(self, buffer_bytes: u64) -> u64 {
        buffer_bytes.min(FILE_BYTES_PER_WEIGHT * self.weight)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryBudget, MemoryShare};

    #[test]
    fn gateway_of_32_gib_builds_a_leaf_of_texts_while_it_uploads_another() {
        let document_count = 440_000;
        let (weight, record_bytes) = (234 * document_count, 3600 * document_count);
        let leaf = InputSize { document_count, weight, record_bytes, content_bytes: 0 };
        let budget = MemoryBudget::new((32 << 30) / 100 * 85);
        let share_bytes = budget.get_share_bytes(MemoryShare::Background) as u64;
        let [build_bytes, upload_bytes] =
            [InputSize::estimate_build_memory, InputSize::estimate_upload_memory]
                .map(|estimate| estimate(leaf, share_bytes / 16));
        assert!(build_bytes + upload_bytes <= share_bytes, "{build_bytes} + {upload_bytes}");
    }
}
