//! Maps segment files, and locks their tiers in memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use memmap2::{Advice, Mmap, MmapOptions};
use sealdex_protocol::SegmentId;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::segment_trailer::{SegmentTrailer, TRAILER_BYTES};
use sealdex_protocol::storage_message::FileKey;
use sealdex_segment::format::layout::{Layout, MIN_FORMAT_VERSION};
use sealdex_segment::{IndexError, MemoryTier, Segment};

use super::directory::{Directory, SegmentState, convert_io_error};
use super::locked_memory::{LockedRange, MemoryBudgets, SegmentTiers};

impl SegmentState {
    /// Returns the mapping of the complete file of `key`, and creates it if necessary.
    pub fn load_mapping(
        &self,
        directory: &Directory,
        key: FileKey,
    ) -> Result<&Segment<Mmap>, ServerError> {
        match self.mapping.get() {
            Some(segment) => Ok(segment),
            None => {
                let segment = map_segment(&directory.open_file(key, false)?, key)?;
                Ok(self.mapping.get_or_init(|| segment))
            }
        }
    }

    /// Whether `tier` and all earlier ones are in memory and stay there.
    pub fn is_locked(&self, tier: MemoryTier) -> bool {
        self.locked_tier_count.load(Ordering::Relaxed) > tier as usize
    }

    /// Whether `tier` and all earlier ones fit in memory. Unless they are locked, they may be evicted.
    pub fn is_cached(&self, tier: MemoryTier) -> bool {
        self.cached_tier_count.load(Ordering::Relaxed) > tier as usize
    }

    /// Locks the first `tier_count` tiers of the file of `key`, and unlocks the others.
    fn lock_tiers(
        &self,
        directory: &Directory,
        key: FileKey,
        tier_count: usize,
    ) -> Result<(), ServerError> {
        let segment = self.load_mapping(directory, key)?;
        let mut locked = self.locked_tiers.lock();
        self.locked_tier_count.fetch_min(tier_count, Ordering::Relaxed);
        locked.truncate(tier_count);
        for index in locked.len()..tier_count {
            let file = directory.open_file(key, false)?;
            let ranges = MemoryTier::ALL[index].list_file_ranges(&Layout::new(segment.header()));
            let preloads =
                self.preloaded_tier_count.fetch_max(index + 1, Ordering::Relaxed) <= index;
            let locks = ranges.iter().map(|range| LockedRange::new(&file, range.clone(), preloads));
            // Even if a lock fails, every tier is preloaded once.
            let locks: Option<Vec<_>> = Vec::from_iter(locks).into_iter().collect();
            let Some(locks) = locks.filter(|_| locked.len() == index) else { continue };
            #[cfg(target_os = "linux")]
            for range in ranges {
                // This saves searches their minor page faults.
                let advice = Advice::PopulateRead;
                _ = segment.get_ref().advise_range(advice, range.start, range.len());
            }
            locked.push(locks);
            self.locked_tier_count.store(locked.len(), Ordering::Relaxed);
        }
        Ok(())
    }
}

/// Maps the complete files of `segments`, and divides the memory among them.
pub(super) fn lock_segments(
    directory: &Directory,
    segments: &[(FileKey, Arc<SegmentState>)],
    budgets: MemoryBudgets,
) {
    // The scrubber reports a file that cannot be mapped.
    let mapped = segments.iter().filter_map(|(key, state)| {
        let layout = Layout::new(state.load_mapping(directory, *key).ok()?.header());
        let sizes = MemoryTier::ALL.map(|tier| {
            tier.list_file_ranges(&layout).iter().map(|range| range.len() as i64).sum()
        });
        let locked_count = state.locked_tier_count.load(Ordering::Relaxed);
        Some(((*key, state), SegmentTiers { sizes, locked_count }))
    });
    let (mapped, tiers): (Vec<_>, Vec<_>) = mapped.unzip();
    let counts = budgets.locks.plan_tiers(&tiers);
    // Unlocking comes first, and then each tier in turn.
    for max_count in 0..=MemoryTier::ALL.len() {
        for ((&(key, state), tiers), &count) in mapped.iter().zip(&tiers).zip(&counts) {
            let is_unlocked = max_count == 0 && count < tiers.locked_count;
            if is_unlocked || (tiers.locked_count + 1..=count).contains(&max_count) {
                _ = state.lock_tiers(directory, key, if is_unlocked { count } else { max_count });
            }
        }
    }
    for ((_, state), count) in mapped.iter().zip(budgets.cache.plan_tiers(&tiers)) {
        state.cached_tier_count.store(count, Ordering::Relaxed);
    }
}

/// Classifies an error of `sealdex-segment`.
pub fn convert_index_error(error: IndexError) -> ServerError {
    match error {
        IndexError::Corrupt { reason } => ServerError::Corrupt { reason: reason.into() },
        // No gateway searches a run of an obsolete format, so one that does has found a false file.
        IndexError::UnsupportedVersion(..MIN_FORMAT_VERSION) => {
            ServerError::Corrupt { reason: error.to_string() }
        }
        IndexError::UnsupportedVersion(_) => ServerError::Internal { reason: error.to_string() },
        IndexError::MalformedRequest(_) => {
            ServerError::InvalidRequest { reason: error.to_string() }
        }
    }
}

/// Returns the length of the segment in `file`, and the trailer that follows it.
pub(super) fn read_trailer(file: &File) -> Result<(u64, Option<SegmentTrailer>), ServerError> {
    let file_length = file.metadata().map_err(convert_io_error)?.len();
    let offset = file_length.saturating_sub(TRAILER_BYTES as u64);
    let mut bytes = vec![0; (file_length - offset) as usize];
    file.read_exact_at(&mut bytes, offset).map_err(convert_io_error)?;
    let trailer = SegmentTrailer::from_bytes(&bytes);
    Ok((if trailer.is_some() { offset } else { file_length }, trailer))
}

pub(super) fn map_segment(file: &File, key: FileKey) -> Result<Segment<Mmap>, ServerError> {
    let (length, _) = read_trailer(file)?;
    // SAFETY: the server never modifies or truncates a file once its chunks are written, and
    // `Segment` checks every byte that it reads.
    let mapping =
        unsafe { MmapOptions::new().len(length as usize).map(file) }.map_err(convert_io_error)?;
    // Read-ahead would multiply the I/O of lookups in a file that is not in memory.
    _ = mapping.advise(Advice::Random);
    let segment = Segment::open(mapping).map_err(convert_index_error)?;
    if FileKey::for_segment(SegmentId(segment.header().segment_id)) != key {
        return Err(ServerError::Corrupt { reason: "the header names another segment".into() });
    }
    Ok(segment)
}
