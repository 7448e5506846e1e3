//! Tells how many members of a stored container a changed file has. No I/O.

use super::evidence::{Evidence, KnownEntry};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Overlap {
    Complete,
    Partial,
    Disjoint,
    /// They were not compared, as archives never are.
    Unknown,
}

pub(super) fn is_container(entry: &KnownEntry) -> bool {
    entry.document.as_ref().is_some_and(|document| document.is_container)
}

/// `entry_index` is that of a container.
pub(super) fn get_overlap(evidence: &Evidence, file_index: usize, entry_index: usize) -> Overlap {
    let file = &evidence.files[file_index].file;
    match evidence.message_overlaps.get(&(file_index, entry_index)) {
        _ if file.content == evidence.entries[entry_index].key.content => Overlap::Complete,
        _ if file.length == 0 => Overlap::Disjoint,
        Some(counts) if counts.shared_count == 0 => Overlap::Disjoint,
        Some(counts) if counts.shared_count == counts.stored_count => Overlap::Complete,
        Some(_) => Overlap::Partial,
        None => Overlap::Unknown,
    }
}
