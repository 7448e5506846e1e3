//! Holds the rows of a manifest or a load file until they can be written in their order.
//!
//! A row has labels or recipients of any size, which are unknown when the response begins. So rows
//! cannot be reserved, and all but a fixed number of their bytes are in a file.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;

use tempfile::SpooledTempFile;

const MAX_BUFFERED_BYTES: usize = 4 << 20;

pub(crate) struct RowSpool {
    file: SpooledTempFile,
    byte_count: u64,
}

/// The offsets of some bytes in a [`RowSpool`].
pub(super) struct SpooledRange(Range<u64>);

impl RowSpool {
    pub fn new(spool_directory: &Path) -> Self {
        Self { file: SpooledTempFile::new_in(MAX_BUFFERED_BYTES, spool_directory), byte_count: 0 }
    }

    /// Must not follow [`Self::read_range`].
    pub(super) fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<SpooledRange> {
        self.file.write_all(bytes)?;
        let start = self.byte_count;
        self.byte_count += bytes.len() as u64;
        Ok(SpooledRange(start..self.byte_count))
    }

    /// Appends the bytes of `range` to `output`.
    pub(super) fn read_range(
        &mut self,
        SpooledRange(range): &SpooledRange,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let start = output.len();
        output.resize(start + (range.end - range.start) as usize, 0);
        self.file.seek(SeekFrom::Start(range.start))?;
        self.file.read_exact(&mut output[start..])
    }
}
