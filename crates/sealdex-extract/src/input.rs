//! Tells a failure of the local disk from damage in the file. Parsers make a warning of both.

use std::io::{self, Read, Seek, SeekFrom};

use super::error::{ExtractError, Result};

/// A reader that records its errors.
pub(super) struct MonitoredInput<R> {
    reader: R,
    error_message: Option<String>,
}

impl<R> MonitoredInput<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, error_message: None }
    }

    /// Fails with an interruption if any read has failed.
    pub fn check_reads(self) -> Result {
        self.error_message.map_or(Ok(()), |message| Err(ExtractError::from_interruption(message)))
    }
}

impl<R: Read> Read for MonitoredInput<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reader.read(buffer).inspect_err(|error| {
            if error.kind() != io::ErrorKind::Interrupted {
                self.error_message = Some(format!("cannot read the file: {error}"));
            }
        })
    }
}

impl<R: Seek> Seek for MonitoredInput<R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.reader.seek(position)
    }
}
