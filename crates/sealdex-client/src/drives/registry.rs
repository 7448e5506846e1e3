//! The named drives.

use sealdex_api::Drive;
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

    /// Stores `drive`, unless one has its name and `may_replace` is false. Returns the stored one.
    pub async fn put_drive(
        &self,
        drive: Drive,
        may_replace: bool,
        attempt: &Attempt,
    ) -> Result<Drive> {
        let digest = attempt.hash_request(&codec::encode(&("drive", &drive, may_replace)));
        let row = build_drive_row(&drive);
        let key = row.key.clone();
        self.write_rows(attempt, digest, move |view| {
            Vec::from_iter((may_replace || view.get_row(&row.key).is_none()).then(|| row.clone()))
        })
        .await?;
        let stored = self.load_written_entries().await?.rows.get_row(&key);
        Ok(stored.as_ref().map_or(drive, decode_value))
    }
}
