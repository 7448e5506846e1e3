//! The named drives.

use sealdex_api::{Drive, MAX_COUNTED_DIRECTORIES};
use sealdex_protocol::codec;

use crate::file_entry::{RowKind, decode_value};
use crate::snapshot::Row;
use crate::{Attempt, Client, Result};

pub(super) fn build_drive_row(drive: &Drive) -> Row {
    RowKind::Drive.build_row(drive.name.as_bytes(), drive)
}

impl Client {
    /// Returns all drives in the order of their names.
    pub async fn list_drives(&self) -> Result<Vec<Drive>> {
        Ok(self.load_written_entries().await?.iter_drives().collect())
    }

    /// Stores `drive` without lowering a synchronization counter, and returns the stored one.
    pub async fn put_drive(&self, drive: Drive, attempt: &Attempt) -> Result<Drive> {
        // Earlier releases hash the same request with this flag.
        let digest = attempt.hash_request(&codec::encode(&("drive", &drive, true)));
        let (key, new) = (build_drive_row(&drive).key, drive.clone());
        self.write_rows(attempt, digest, move |view| {
            let stored = view.get_row(&build_drive_row(&new).key);
            let stored = stored.as_ref().map(decode_value).unwrap_or_default();
            vec![build_drive_row(&merge_counters(new.clone(), &stored))]
        })
        .await?;
        let stored = self.load_written_entries().await?.rows.get_row(&key);
        Ok(stored.as_ref().map_or(drive, decode_value))
    }
}

/// An overlapping command may have raised the counters of `stored` since the caller read `drive`.
fn merge_counters(mut drive: Drive, stored: &Drive) -> Drive {
    // Only a caller that has seen every synchronization may attach a copy with an earlier marker.
    if drive.sync_count < stored.sync_count {
        drive.sync_count = stored.sync_count;
        drive.marker_version = drive.marker_version.max(stored.marker_version);
    }
    let counts = &mut drive.directory_sync_counts;
    for &[hash, stored_count] in &stored.directory_sync_counts {
        match counts.iter_mut().find(|[other, _]| *other == hash) {
            Some([_, count]) => *count = stored_count.max(*count),
            None => counts.push([hash, stored_count]),
        }
    }
    counts.truncate(MAX_COUNTED_DIRECTORIES);
    drive
}
