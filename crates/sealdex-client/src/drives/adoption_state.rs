//! The row that records how far the adoption of earlier documents and fingerprints has come.

use serde::{Deserialize, Serialize};

use crate::file_entry::{RowKind, decode_value};
use crate::snapshot::{Row, RowView};

const RESTART_KEY: &[u8] = &[11];

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Adoption {
    /// Whether the settings that hold the fingerprints of earlier releases have become rows.
    pub has_fingerprint_rows: bool,
    /// The documents of the catalog with this version have their entries.
    pub catalog_version: Option<u64>,
    /// Counts the additions of fingerprints and of restored entries, each of which needs a new pass over all documents.
    pub generation: u64,
    /// When fingerprints were last added, in milliseconds since 1970. Their files are older.
    pub fingerprint_time: u64,
}

impl Adoption {
    pub fn from_view(view: &RowView) -> Self {
        let row = view.get_row(&RowKind::Adoption.build_key(&[]));
        row.as_ref().map(decode_value).unwrap_or_default()
    }

    pub fn has_restarted(view: &RowView) -> bool {
        view.get_row(&RowKind::Adoption.build_key(RESTART_KEY)).is_some()
    }

    /// Returns the rows that make the next pass read all documents, once for cluster version 11.
    pub fn list_restart_rows(view: &RowView) -> Vec<Row> {
        if Self::has_restarted(view) {
            return Vec::new();
        }
        let old = Self::from_view(view);
        let new = Self { catalog_version: None, generation: old.generation + 1, ..old };
        vec![new.to_row(), RowKind::Adoption.build_row(RESTART_KEY, &())]
    }

    pub fn to_row(self) -> Row {
        RowKind::Adoption.build_row(&[], &self)
    }
}
