//! Which cluster version a record needs.

use sealdex_protocol::version::Version;

use super::layout::{Details, Record};
use super::relation::Relation;
use crate::cluster_version::get_analyzer_min_version;

/// The record format of cluster version 10.
const VERSION_10_FORMAT: u8 = 4;

impl Record {
    /// Returns the first version whose processes keep all of this record when they rewrite it.
    pub fn get_min_version(&self) -> Version {
        if self.get_header().format > VERSION_10_FORMAT {
            return Version::V11;
        }
        self.get_details().map_or(Version::V10, |details| details.get_min_version())
    }
}

impl Details<'_> {
    /// A decoder drops the trailing fields that it does not know. So the patterns name every field,
    /// and a new one raises the result unless it has its default.
    fn get_min_version(&self) -> Version {
        let Self {
            analyzer_version,
            word_count: _,
            dates: _,
            labels: _,
            stream: _,
            text_stream_bytes: _,
            fields: _,
            warning: _,
            content_hash: _,
            source: _,
            members: _,
            kept: _,
            mail: _,
            has_ocr: _,
            zoneless_dates: _,
            relation:
                None
                | Some(Relation {
                    role: _,
                    inherited_walls: _,
                    pending: _,
                    expands_attachments: _,
                    family_role: _,
                    later_labels: _,
                }),
            duplicate_key: _,
            version_11,
        } = self;
        match version_11.is_empty() {
            true => get_analyzer_min_version(*analyzer_version),
            false => Version::V11,
        }
    }
}
