//! Checks the checksums and the hash of a segment file in one pass, which can pause between steps.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use sealdex_protocol::message::ServerError;
use sealdex_protocol::segment_trailer::{SegmentHasher, SegmentTrailer};
use sealdex_protocol::storage_message::FileKey;
use sealdex_segment::format::blocks::BLOCK_BYTES;
use sealdex_segment::format::layout::{Layout, MIN_FORMAT_VERSION};
use sealdex_segment::{IndexError, Segment, verify_range};

use super::directory::{Directory, convert_io_error};
use super::segment_mapping::{convert_index_error, map_segment, read_trailer};

/// The size of one read.
pub const STEP_BYTES: usize = 1 << 20;

/// The progress of one verification. It keeps no file open, so it does not delay a deletion.
pub struct SegmentVerifier {
    key: FileKey,
    /// `None` for an obsolete format, of which only the hash is checked.
    layout: Option<Layout>,
    trailer: Option<SegmentTrailer>,
    hasher: SegmentHasher,
    /// The bytes that have yet to be checked.
    remaining: Range<usize>,
    /// Whether the text lists leave the page cache again, where they would displace what searches read.
    evicts_text_lists: bool,
}

impl SegmentVerifier {
    /// Checks the header, and the length of the file, which shows a lost trailer. Returns `None` for
    /// a file of an obsolete format without a trailer. That is stored and copied like any other, but never evaluated,
    /// until a gateway has rebuilt its run from the records.
    pub fn start(
        directory: &Directory,
        key: FileKey,
        expected_length: Option<u64>,
        evicts_text_lists: bool,
    ) -> Result<Option<Self>, ServerError> {
        let file = directory.open_file(key, false)?;
        let length = file.metadata().map_err(convert_io_error)?.len();
        if let Some(expected) = expected_length.filter(|&expected| expected != length) {
            let reason = format!("the file has {length} bytes, expected {expected}");
            return Err(ServerError::Corrupt { reason });
        }
        let mut header = [0; BLOCK_BYTES];
        let is_obsolete = file.read_exact_at(&mut header, 0).is_ok()
            && matches!(
                Segment::open(header),
                Err(IndexError::UnsupportedVersion(..MIN_FORMAT_VERSION))
            );
        let (segment_bytes, trailer) = read_trailer(&file)?;
        let layout = match (is_obsolete, trailer) {
            (true, None) => return Ok(None),
            (true, Some(_)) => None,
            (false, _) => Some(Layout::new(map_segment(&file, key)?.header())),
        };
        let remaining = 0..layout.as_ref().map_or(segment_bytes as usize, Layout::get_file_length);
        let hasher = SegmentHasher::new();
        Ok(Some(Self { key, layout, trailer, hasher, remaining, evicts_text_lists }))
    }

    /// Checks the rest of the file at full speed.
    pub fn verify_rest(mut self, directory: &Directory) -> Result<(), ServerError> {
        let (file, mut buffer) = (directory.open_file(self.key, false)?, Vec::new());
        while !self.remaining.is_empty() {
            self.verify_next_bytes(&file, &mut buffer)?;
        }
        Ok(())
    }

    /// Checks the next [`STEP_BYTES`], and reads no others. Returns `None` after the last.
    pub fn verify_step(mut self, directory: &Directory) -> Result<Option<Self>, ServerError> {
        let file = directory.open_file(self.key, false)?;
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        self.verify_next_bytes(&file, &mut Vec::new())?;
        Ok((!self.remaining.is_empty()).then_some(self))
    }

    fn verify_next_bytes(&mut self, file: &File, buffer: &mut Vec<u8>) -> Result<(), ServerError> {
        let offset = self.remaining.start;
        buffer.resize(self.remaining.len().min(STEP_BYTES), 0);
        file.read_exact_at(buffer, offset as u64).map_err(convert_io_error)?;
        self.remaining.start += buffer.len();
        if let Some(layout) = &self.layout {
            if self.evicts_text_lists {
                evict_unmapped_pages(file, layout.text_blocks.start..self.remaining.start);
            }
            verify_range(layout, offset, buffer).map_err(convert_index_error)?;
        }
        let Some(trailer) = self.trailer else { return Ok(()) };
        self.hasher.update(buffer);
        if self.remaining.is_empty() && !trailer.matches_hasher(&self.hasher) {
            let reason = "the segment does not match its hash".into();
            return Err(ServerError::Corrupt { reason });
        }
        Ok(())
    }
}

/// Evicts the pages of the last steps in `range`. Those that a search has read are mapped, and stay.
#[cfg(target_os = "linux")]
fn evict_unmapped_pages(file: &File, range: Range<usize>) {
    // The kernel keeps a huge page unless the advice covers all of it.
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    let start = range.start.max(range.end.saturating_sub(STEP_BYTES + HUGE_PAGE_BYTES));
    if let length @ Some(_) = std::num::NonZero::new(range.end.saturating_sub(start) as u64) {
        _ = rustix::fs::fadvise(file, start as u64, length, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(not(target_os = "linux"))]
fn evict_unmapped_pages(_: &File, _: Range<usize>) {}
