//! Restores the drives and the file entries of a backup.

use std::io::{BufReader, Read, Seek, Write};

use sealdex_client::{Attempt, Client, RecordedFile};
use tempfile::SpooledTempFile;

use super::format::{Entry, FRAME_BYTES};
use crate::context::GatewayState;
use crate::error::ApiError;

/// The files or fingerprints that a restore commits at once.
const ITEMS_PER_UPDATE: usize = 10_000;

/// The entries about drives that a restore has read. They wait for their documents, whose files would
/// otherwise count as deleted.
pub(crate) struct SpooledDrives {
    /// Encoded entries, each after its length.
    file: SpooledTempFile,
    entry_count: usize,
}

impl SpooledDrives {
    pub fn new(state: &GatewayState) -> Self {
        Self {
            file: SpooledTempFile::new_in(FRAME_BYTES, state.prepare_spool_directory()),
            entry_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    pub fn add_entry(&mut self, entry: &Entry) -> Result<(), ApiError> {
        let bytes = postcard::to_stdvec(entry).expect("backup entries serialize");
        self.entry_count += 1;
        self.file
            .write_all(&[&bytes.len().to_le_bytes()[..], &bytes].concat())
            .map_err(ApiError::from_spool_error)
    }

    pub async fn install_entries(
        &mut self,
        client: &Client,
        step: &Attempt,
    ) -> Result<(), ApiError> {
        self.file.rewind().map_err(ApiError::from_spool_error)?;
        let mut reader = BufReader::new(&mut self.file);
        let (mut drives, mut fingerprints, mut files) =
            (Vec::new(), Vec::new(), Vec::<RecordedFile>::new());
        for remaining_count in (0..self.entry_count).rev() {
            match read_entry(&mut reader).map_err(ApiError::from_spool_error)? {
                Entry::Drive(drive) => drives.push(drive),
                Entry::AddedFiles(_, chunk) => fingerprints.extend(chunk),
                Entry::Files(chunk) => files.extend(chunk),
                _ => {}
            }
            if remaining_count == 0
                || drives.len() + fingerprints.len() + files.len() >= ITEMS_PER_UPDATE
            {
                client.restore_drives(&std::mem::take(&mut drives), step).await?;
                client.restore_fingerprints(&std::mem::take(&mut fingerprints), step).await?;
                client.restore_files(std::mem::take(&mut files), step).await?;
            }
        }
        Ok(())
    }
}

fn read_entry(reader: &mut impl Read) -> std::io::Result<Entry> {
    let mut length = [0; size_of::<usize>()];
    reader.read_exact(&mut length)?;
    let mut bytes = vec![0; usize::from_le_bytes(length)];
    reader.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(std::io::Error::other)
}
